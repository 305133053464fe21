"""Backups that the last release has begun to run on are still backups after the upgrade."""

import os

import pytest
from support.harness import Node, each, eventually, need
from support.snapshots import store_and_restore
from support.steps import add_setting


@pytest.mark.parametrize("case", ["plain", "doubting", "control"])
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_an_upgrade_does_not_vouch_for_backups_that_were_waiting(new_cluster, monkeypatch, case):
    """porto misses the uploads. In the control the restored folders are first started by this release."""
    new = os.environ["COBBLE"]
    monkeypatch.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    backups, newer = (lyon, gent), store_and_restore(lyon, gent)
    if case != "control":
        each(Node.start, backups)
        are_waiting = lambda: all("was copied" in node.log.read_text() and node.status() for node in backups)
        need(eventually(are_waiting, 60), "both to start as copies")
        each(Node.stop, backups)
    monkeypatch.setenv("COBBLE", new)
    for node in backups if case == "doubting" else []:
        add_setting(node, "doubt_every_start = true")
    each(Node.start, cluster.nodes)
    are_lost = eventually(lambda: 404 in porto.wrong_reads(newer), 20)
    assert not are_lost, f"acknowledged objects read as absent: {porto.wrong_reads(newer)}. {porto.headline()}"
