"""Full nodes free what members delete, whatever part they have in the layout."""

import shutil
import subprocess
import time
from contextlib import contextmanager

from support.absences import await_stand_ins, row_of
from support.checked_load import Load, fill
from support.folders import use_up
from support.harness import each, eventually, known_issue, need, slow, with_control
from support.injector import hold_the_same
from support.layouts import await_absence, join, stand_ins_after
from support.losses import id_of
from support.steps import cut_off, delete_in_batches, entries, failures, kill, run


COPY_FIRST = "copy_first_from = 0"  # Every change counts as large.


def free_mb(node):
    return shutil.disk_usage(node.dir).free >> 20


@slow
@known_issue(2162, "it still holds", by_chance=True)
@with_control
def test_a_node_that_is_full_of_small_objects_frees_them_and_returns(new_cluster, control):
    """Small objects fill the disk of one of porto's nodes. It is cut off until it has stand-ins, and members delete
    everything. In the control it gets no stand-ins."""
    tuning = f'collection_delay = "2s"\n{stand_ins_after(900 if control else 8)}'
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), partitions=8, tuning=tuning, disk="400M")
    lyon = cluster.nodes[0]
    fill(lyon, ["photos"], 500, 16_000)
    small = max(cluster.nodes[2:], key=lambda node: len(entries(node)))
    run("mount", "-o", f"remount,size={shutil.disk_usage(small.dir).used * 3 // 2}", small.dir)
    fill(lyon, ["photos"], 5000, 16_000)
    need(eventually(lambda: "is full" in lyon.headline(), 20), "a full node")
    time.sleep(5)
    with cut_off(small):
        await_absence(small, lyon) if control else await_stand_ins(small, lyon)
        delete_in_batches(lyon, [f"k{number:09}" for number in range(5000)])
    held = lambda: sum(not entry["deleted"] for entry in entries(small))
    stand_ins = lambda: row_of(small, lyon)["partitions_with_stand_ins"]
    assert eventually(lambda: not held() and not stand_ins(), 60), (
        f"it still holds {held()} deleted objects, has {free_mb(small)} MB free, "
        f"and stand-ins in {stand_ins()} partitions.\n{lyon.cli('status')}"
    )


@slow
@known_issue(2163, "the newcomer still holds", by_chance=True)
@with_control
def test_a_change_that_has_filled_its_newcomer_ends_once_members_have_deleted(new_cluster, control):
    """A new machine is to replace porto's, and has too small a disk. Members delete everything.
    In the control the change does not count as large."""
    tuning = f'collection_delay = "2s"\n{"" if control else COPY_FIRST}'
    cluster = new_cluster(partitions=1, tuning=tuning)
    lyon, _, porto = cluster.nodes
    fill(lyon, ["photos"], 7000, 16_000)
    (disk := cluster.root / "porto-3").mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=80M,mode=700", "disk", disk)
    try:
        new = join(cluster, "porto", tuning=tuning)
        need(lyon.cli("layout", "remove", id_of(porto)), "the removal")
        need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "a new layout")
        need(eventually(lambda: free_mb(new) < 21, 40), "a full newcomer")
        time.sleep(10)
        delete_in_batches(lyon, [f"k{number:09}" for number in range(7000)])
        assert eventually(lambda: not lyon.status()["moving_partitions"], 60), (
            f"the newcomer still holds {len(entries(new))} deleted objects.\n{lyon.cli('status')}"
        )
    finally:
        run("umount", "--lazy", disk)


@contextmanager
def with_a_disk_for_meta(node):
    """It has about 400 MB, on ext4."""
    image, disk = node.dir.with_suffix(".image"), node.dir.with_suffix(".mount")
    disk.mkdir()
    run("truncate", "-s", "450M", image)
    run("mkfs.ext4", "-b4096", "-m0", "-q", image)
    run("mount", "-o", "loop", image, disk)
    try:
        node.stop()
        node.wipe("meta")
        (disk / "meta").mkdir(0o700)
        (node.dir / "meta").symlink_to(disk / "meta")
        node.start()
        need(eventually(node.cluster.is_whole, 60), "a whole cluster")
        yield disk
    finally:
        kill(node)
        subprocess.run(["umount", disk], check=False)


@slow
@known_issue(2131, "deletions get .507", by_chance=True)
@with_control
def test_a_node_whose_disk_for_meta_is_full_goes_on_deleting(new_cluster, control):
    """Another program fills that disk once. Members then upload about 100 thumbnails a second, of 60 kB, or in the
    control of 70 kB."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    with with_a_disk_for_meta(porto) as volume:
        old = list(lyon.store("old", 300, 5000))
        need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
        time.sleep(3)
        use_up(volume / "other-program")
        time.sleep(5)
        load = Load(
            [lyon], clients=8, pause=0.06, sizes=(70_000 if control else 60_000,), keys=10**8, hot=0, mix=(1, 0, 0, 0)
        )
        time.sleep(50)
        load.stop()
        time.sleep(30)

        gent.stop()
        eventually(lambda: lyon.s3("DELETE", old[0]).status == 204, 30)
        failed = failures(each(lambda path: lyon.s3("DELETE", path), old[:16]))
        free = shutil.disk_usage(volume).free >> 10
        assert not failed, f"deletions get {failed}, and {free} kB are free; {lyon.headline()}"
