"""Nodes whose disk has btrfs."""

import shutil
import time
from contextlib import ExitStack

from support import power
from support.data_disks import packed
from support.harness import eventually, need, slow, with_control
from support.injector import hold_the_same
from support.packages import needs_program
from support.steps import delete_in_batches, kill, run


def give_disk(node, cleanup, monkeypatch, kind, megabytes):
    """Puts the node's blocks/ on a file system of this kind."""
    monkeypatch.setenv("POWER_FS", kind)
    disk = power.Disk(node.dir.with_suffix(".second"), cleanup, megabytes)
    cleanup.callback(kill, node)
    node.stop()
    node.wipe("blocks")
    (disk.folder / "blocks").mkdir(0o700)
    (node.dir / "blocks").symlink_to(disk.folder / "blocks")
    node.start()
    need(eventually(node.cluster.is_whole, 60), "a whole cluster")
    return disk


@slow
@needs_program("mkfs.btrfs")
@with_control
def test_an_idle_node_notices_a_dead_disk_under_btrfs(new_cluster, monkeypatch, control):
    """The device fails every read and write. The control has ext4."""
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    with ExitStack() as cleanup:
        disk = give_disk(porto, cleanup, monkeypatch, "ext4" if control else "btrfs", 2000)
        lyon.store("large", 10, 200_000)
        need(eventually(lambda: hold_the_same(cluster.nodes) and cluster.is_whole(), 60), "three copies")
        for _ in range(2):  # The disk has been idle for a while, so nothing is left to write.
            time.sleep(2)
            run("sync", "-f", disk.folder)
        disk.switch[power.POWER] = 0
        assert eventually(lambda: lyon.status()["safety"] != "safe", 45), f"`status` still says: {lyon.headline()}"


@slow
@needs_program("mkfs.btrfs")
@with_control
def test_deleted_objects_give_their_room_back_under_btrfs(new_cluster, monkeypatch, control):
    """Three of every four objects are deleted. The control has ext4."""
    cluster = new_cluster(tuning='collection_delay = "2s"')
    lyon, _, porto = cluster.nodes
    with ExitStack() as cleanup:
        disk = give_disk(porto, cleanup, monkeypatch, "ext4" if control else "btrfs", 2000)

        def free_mb():
            run("sync", "-f", disk.folder)
            return shutil.disk_usage(disk.folder).free // 10**6

        packed_mb = lambda: packed(disk.folder / "blocks") // 10**6
        objects = lyon.store("photo", 1000, 60_000)
        need(eventually(lambda: packed_mb() >= 61, 60), "a third copy")
        before = free_mb()
        delete_in_batches(lyon, [f"photo{number}" for number in range(1000) if number % 4])
        need(eventually(lambda: packed_mb() < 18, 90), "the blocks to be freed")
        assert eventually(lambda: free_mb() - before > 30, 20), (
            f"45 MB were deleted, and {free_mb() - before} MB came back"
        )
        assert not porto.wrong_reads({path: objects[path] for path in list(objects)[::4]})
