"""The files by which a node tells its folder from a backup or a snapshot cannot be read."""

import os
import subprocess
import time

import pytest
from support.harness import Node, each, eventually, need, slow
from support.injector import PAGE, Disk
from support.snapshots import move_to_image, roll_back, take_snapshot
from support.steps import done, kill, run


def test_a_failed_write_and_a_bad_sector_do_not_make_a_folder_a_backup(new_cluster):
    """A stop cannot write `lineage-spare`, and the next start cannot read `lineage`. Porto is away."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects, meta = lyon.store("photo", 100, 2000), lyon.dir / "meta"
    # A folder under the name of its draft fails that one write.
    (obstacle := meta / "lineage-spare.new").mkdir()
    spare = (meta / "lineage-spare").read_bytes()
    lyon.stop()
    need((meta / "lineage-spare").read_bytes() == spare, "that write to fail")
    obstacle.rmdir()
    porto.stop()
    os.link(meta / "lineage", cluster.root / "old-lineage")  # No later file may get the same inode.
    Disk(lyon, 0).control.bad[0][:] = (meta / "lineage").stat().st_ino, 0, PAGE
    lyon.start()
    assert eventually(lambda: not gent.wrong_reads(objects), 40), gent.headline()


@slow
@pytest.mark.parametrize("unreadable", ["lineage", "note", "note_is_read_only", "control"])
def test_a_snapshot_is_noticed_although_the_evidence_is_unreadable_for_a_while(new_cluster, unreadable):
    """Lyon's disk goes back to before some deletions that porto has missed, and gent is away. It needs real root."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    move_to_image(lyon, "500M")
    try:
        lyon.start()
        need(eventually(cluster.is_whole, 60), "a whole cluster")
        objects = lyon.store("photo", 50, 2000)
        time.sleep(2)
        porto.stop()
        take_snapshot(lyon)
        each(lambda path: done(lyon.s3("DELETE", path)), objects)
        each(Node.stop, [lyon, gent])
        roll_back(lyon)
        disk, [note] = Disk(lyon, 0), (lyon.env["XDG_CACHE_HOME"] / "cobble").glob("?" * 64)
        for at, file in enumerate(lyon.dir.glob("meta/lineage*") if unreadable == "lineage" else []):
            disk.control.bad[at][:] = file.stat().st_ino, 0, PAGE
        if unreadable == "note":
            note.rename(aside := cluster.root / "note")
            note.mkdir()  # The injector does not reach it, and a folder cannot be read either.
        if unreadable == "note_is_read_only":
            run("mount", "--bind", "-o", "ro", note.parent, note.parent)
        lyon.start()
        time.sleep(5)
        need(unreadable != "lineage" or disk.struck(), "a read to fail")
        disk.control.bad[0][:] = disk.control.bad[1][:] = 0, 0, 0
        if unreadable == "note":
            note.rmdir()
            aside.rename(note)
        porto.start()
        returned = lambda: each(lambda path: porto.s3("GET", path).status, objects, threads=50).count(200)
        count = eventually(returned, 25)
        gent.start()
        need(eventually(cluster.is_whole, 60), "a whole cluster")
        assert not count, f"{count} deleted objects came back"
    finally:
        kill(lyon)
        run("umount", lyon.dir)
        subprocess.run(["umount", "--quiet", lyon.env["XDG_CACHE_HOME"] / "cobble"], check=False)
