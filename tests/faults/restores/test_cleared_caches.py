"""A clean-up deletes the cache folder under a running node, whose disk is later rolled back."""

import shutil
import subprocess
import time
from contextlib import ExitStack

import pytest
from support.harness import each, eventually, need, slow, with_control
from support.injector import hold_the_same
from support.snapshots import move_to_image, roll_back, take_snapshot
from support.steps import kill


@slow
@with_control
@pytest.mark.parametrize("end", ["stop", "crash"])
def test_a_cache_folder_that_was_cleared_hides_no_snapshot(new_cluster, end, control):
    """porto's cache folder is deleted, or in the control only its files. Then its disk has a snapshot taken. With gent
    away, objects are deleted and uploaded. porto reboots into the snapshot, and gent returns as lyon leaves. This needs
    real root."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    with ExitStack() as cleanup:
        move_to_image(porto)
        cleanup.callback(subprocess.run, ["umount", porto.dir])
        cleanup.callback(kill, porto)
        porto.start()
        need(eventually(cluster.is_whole, 60), "porto to count on its new disk")
        cache = porto.env["XDG_CACHE_HOME"] / "cobble"
        if control:
            each(lambda file: file.unlink(), list(cache.iterdir()))
        else:
            shutil.rmtree(cache)
        doomed = lyon.store("doomed", 30, 1000)
        need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
        gent.stop()
        take_snapshot(porto)
        need(set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}, "its deletions")
        saved = lyon.store("saved", 30, 1000)
        time.sleep(12)
        kill(porto) if end == "crash" else porto.stop()
        lyon.stop()
        porto.lose_memory()
        roll_back(porto)
        each(lambda node: node.start(), (gent, porto))
        need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
        time.sleep(8)
        wrong = gent.wrong_reads(dict.fromkeys(doomed)), gent.wrong_reads(saved)
        assert all(it.keys() <= {503} for it in wrong), f"deleted objects get {wrong[0]}, and saved ones {wrong[1]}"
