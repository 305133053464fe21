"""Amid an upgrade, `accept-loss` refuses a survivor that runs the last release."""

import os
import time

import pytest
from support.harness import each, eventually, need, slow, with_control
from support.injector import hold_the_same
from support.losses import accept_loss, try_to_accept
from support.steps import add_setting, answered, done, enable_versioning, kill, versions


def all_of(by_key):
    return {version for ids in by_key.values() for version in ids}


@pytest.mark.parametrize("seconds", [6, 12])
@slow
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="no earlier release is named")
@with_control
def test_accept_loss_refuses_a_survivor_of_the_last_release_or_loses_none_of_its_versions(
    new_cluster, monkeypatch, seconds, control
):
    """The steps of losses/test_versions_above_an_old_head.py, with lyon and gent upgraded. Only in the control is porto
    too."""
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]

    def start(node, release):
        with monkeypatch.context() as patch:
            patch.setenv("COBBLE", release)
            node.start()

    with monkeypatch.context() as older:
        older.setenv("COBBLE", old)
        cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    for node in (lyon, gent):
        node.restart()
    enable_versioning(lyon)
    lyon.store("note", 150, 10)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    add_setting(porto, "site_receive_mbit = 1")
    porto.stop()
    for name in ("note", "news", "note", "news"):
        lyon.store(name, 150, 6000)
    made = versions(lyon)
    start(porto, new if control else old)
    time.sleep(seconds)
    kill(lyon, gent)
    for node in (lyon, gent):
        node.wipe("meta", "blocks")
        node.start()
    time.sleep(8)
    if "Accepted" not in try_to_accept(lyon).stdout:
        porto.stop()
        porto.start()
        accept_loss(lyon)
    need(eventually(cluster.is_whole, 120), "a whole cluster")

    listed = all_of(versions(lyon))
    lost = {ids[-1] for key, ids in made.items() if key.startswith("note")} - listed
    doomed = {key: ids[1] for key, ids in list(made.items())[::2]}
    each(lambda key: done(answered(lambda: lyon.s3("DELETE", f"/photos/{key}?versionId={doomed[key]}"))), doomed)
    for name in ("note", "news"):
        lyon.store(name, 150, 10)
    later, expected = all_of(versions(lyon)) & all_of(made), listed - set(doomed.values())
    assert not lost and later == expected, (
        f"{len(lost)} first versions are lost. After the next write {len(later - expected)} versions have appeared, "
        f"of which {len(later & set(doomed.values()))} were deleted, and {len(expected - later)} have vanished"
    )
