"""`status` while a node of the last release refills a disk, beside an upgraded one whose third copies are late."""

import os
import time

import pytest
from support.checked_load import fill
from support.harness import eventually, need, slow
from support.injector import hold_the_same
from support.layouts import await_absence
from support.operators import holders_of
from support.steps import add_setting, kill

MIB = 1 << 20


@slow
@pytest.mark.parametrize("upgraded", ["gent", "", "lyon gent porto"], ids=["fault", "control", "control_all_upgraded"])
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_no_site_is_called_spare_that_has_the_only_copy_amid_an_upgrade(new_cluster, monkeypatch, upgraded):
    """gent has a thin line, and has yet to fetch a video. porto's disk of blocks is replaced, so only lyon has that."""
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]
    monkeypatch.setenv("COBBLE", old)
    cluster = new_cluster(partitions=1)
    lyon, gent, porto = cluster.nodes

    def start(node):
        monkeypatch.setenv("COBBLE", new if node.zone in upgraded else old)
        node.start()
        need(eventually(node.status, 60), "a start")

    fill(lyon, ["photos"], 4000, 20_000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 120), "three copies")
    add_setting(gent, "site_receive_mbit = 1")
    for node in cluster.nodes:
        node.stop()
        start(node)
        need(eventually(cluster.is_whole, 90), "a whole cluster")
    time.sleep(15)
    (body,) = (video := lyon.store("video", 1, 12 * MIB)).values()
    time.sleep(12)
    porto.stop()
    porto.wipe("blocks")
    add_setting(porto, "site_receive_mbit = 8")
    start(porto)
    need(eventually(lambda: all(node["up"] for node in lyon.status()["nodes"]), 30), "porto to return")
    time.sleep(5)

    def count_only_copies():
        return sum(holders_of(body[at:], cluster.nodes) == ["lyon"] for at in range(0, len(body), MIB))

    need(count_only_copies(), "a block that only lyon has")
    if eventually(lambda: lyon.status()["safety"] == "safe", 45):
        verdict = lyon.headline()
        kill(lyon)
        await_absence(lyon, porto)
        lost = count_only_copies()
        assert not lost, f"after `{verdict}` {lost} blocks are lost with lyon: {porto.wrong_reads(video)}"
