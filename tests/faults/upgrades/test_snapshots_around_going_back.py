"""A node's disk is snapshotted amid an upgrade, the last release runs on it at some time, and it is rolled back."""

import os
import subprocess
import time

import pytest
from support.harness import each, eventually, need, slow
from support.injector import hold_the_same
from support.snapshots import move_to_image, roll_back, take_snapshot
from support.steps import kill


@slow
@pytest.mark.parametrize(
    "case",
    [
        "went_back_meanwhile",
        "first_started_by_the_last_release",
        "restarted_only_with_the_last_release",
        "control",
        "control_from_the_last_release",
    ],
)
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_a_run_of_the_last_release_hides_no_snapshot(new_cluster, monkeypatch, case):
    """gent misses the changes, and lyon is away afterwards. In the controls the same restarts use this release. This
    needs real root."""
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]
    monkeypatch.setenv("COBBLE", old)
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes

    def start(node, release):
        monkeypatch.setenv("COBBLE", release)
        node.start()
        need(eventually(node.status, 60), "a start")

    def install(node, release):
        node.stop()
        start(node, release)
        need(node.cli("wait", "--allow-absent", "--timeout", "60s"), "it to serve")

    def take_snapshot_without_gent():
        need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
        gent.stop()
        time.sleep(2)
        take_snapshot(porto)

    move_to_image(porto)
    try:
        porto.start()
        need(eventually(cluster.is_whole, 60), "porto to count on its new disk")
        doomed = lyon.store("doomed", 20, 1000)
        if case.endswith("last_release"):
            take_snapshot_without_gent()
            install(porto, old if case == "restarted_only_with_the_last_release" else new)
        else:
            for node in (*cluster.nodes, porto):
                install(node, new)
            take_snapshot_without_gent()
            install(porto, old if case == "went_back_meanwhile" else new)
            install(porto, new)
        need(set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}, "its deletions to succeed")
        objects = dict.fromkeys(doomed) | lyon.store("newer", 20, 1000)
        lyon.stop()
        porto.stop()
        roll_back(porto)
        if case.endswith("last_release"):
            start(porto, old if case == "first_started_by_the_last_release" else new)
            porto.stop()
        start(porto, new)
        start(gent, new)
        are_wrong = eventually(lambda: {200, 404} & set(gent.wrong_reads(objects)), 20)
        assert not are_wrong, f"deleted objects are back (200), saved ones absent (404): {gent.wrong_reads(objects)}"
    finally:
        kill(porto)
        subprocess.run(["umount", porto.dir])
