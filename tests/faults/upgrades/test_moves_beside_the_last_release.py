"""A bucket with versions does not move beside a gateway of the last release."""

import os
import time

import pytest
from support.harness import eventually, known_issue, need, slow
from support.losses import accept_loss
from support.steps import enable_versioning, kill, move, stage, versions

BEGUN_BY_0_5 = pytest.param("begun_by_0_5", marks=known_issue(2653, "versions are lost", by_chance=True))


@slow
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="no earlier release is named")
@pytest.mark.parametrize("case", ["fault", BEGUN_BY_0_5, "control"])
def test_a_gateway_of_0_5_takes_no_old_version_along_into_a_loss_amid_a_move(new_cluster, monkeypatch, case):
    """Six nodes. All but one in lyon have been upgraded, and in the control that one too. One in porto dies as the
    bucket begins to move, and each note is written twice more through lyon. That node's disk and one in gent are then
    lost, and porto's returns."""
    newest, control = os.environ["COBBLE"], case == "control"
    monkeypatch.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
    cluster = new_cluster(zones=("lyon", "gent", "porto") * 2, delays_ms=(20,) * 6, partitions=64)
    lyon, gent, porto = cluster.nodes[:3]
    enable_versioning(lyon)
    lyon.store("note", 150, 10)
    first = {key: ids[0] for key, ids in versions(lyon).items()}
    time.sleep(10)
    monkeypatch.setenv("COBBLE", newest)
    for node in cluster.nodes[0 if control else 1 :]:
        node.restart()
    if case == "begun_by_0_5":
        need(eventually(lambda: move(lyon, 40), 60), "the node of 0.5 to begin the move")
    elif not control and not move(gent, 40):
        # The refusal lasts only while a node runs 0.5.
        lyon.restart()
    assert eventually(lambda: stage(gent) or move(gent, 40), 60), "the move is refused although every node is upgraded"
    need(eventually(lambda: stage(gent) == "draining", 60), "a move")
    kill(porto)
    for _ in range(2):
        lyon.store("note", 150, 11)
    need(stage(gent) == "draining", "a move that waits")
    kill(lyon, gent)
    porto.start()
    for node in lyon, gent:
        node.wipe("meta", "blocks")
        node.start()
    time.sleep(8)
    accept_loss(porto)
    need(eventually(cluster.is_whole, 120), "a whole cluster")
    listed = versions(lyon)
    lost = [key for key, version in first.items() if version not in listed.get(key, [])]
    assert not lost, f"{len(lost)} of 150 first versions are lost, although a disk that has held each was not"
