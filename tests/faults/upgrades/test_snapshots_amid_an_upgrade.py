"""A running node's disk is snapshotted amid an upgrade, and rolled back after a clean stop."""

import os
import subprocess
import time

import pytest
from support.harness import each, eventually, need, slow, with_control
from support.injector import hold_the_same
from support.snapshots import move_to_image, roll_back, take_snapshot


@slow
@with_control
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_a_stop_exposes_an_earlier_snapshot_before_the_switch_too(new_cluster, monkeypatch, control):
    """All nodes run this release. In the control the upgrade is finished, too. This needs real root."""
    new = os.environ["COBBLE"]
    monkeypatch.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    monkeypatch.setenv("COBBLE", new)
    for node in cluster.nodes:
        node.restart()
    if control:
        need(eventually(lambda: lyon.cli("upgrade", "finish", "--yes"), 60), "the switch")
    move_to_image(porto)
    try:
        porto.start()
        need(eventually(cluster.is_whole, 60), "porto to count on its new disk")
        doomed = lyon.store("doomed", 30, 1000)
        need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
        gent.stop()
        take_snapshot(porto)
        need(set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}, "its deletions to succeed")
        lyon.stop()
        porto.stop()
        roll_back(porto)
        porto.start()
        gent.start()
        need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
        time.sleep(8)
        wrong = gent.wrong_reads(dict.fromkeys(doomed))
        assert wrong.keys() <= {503}, f"deleted objects were read with {wrong}"
    finally:
        porto.process.kill()
        porto.process.wait()
        subprocess.run(["umount", porto.dir])
