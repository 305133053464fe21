"""Disks that refuse writes although `df` shows room: for a while, or at a quota."""

import os
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from support.data_disks import packed
from support.folders import use_up
from support.harness import Node, each, eventually, need, slow, with_control
from support.injector import hold_the_same
from support.packages import needs_program
from support.steps import delete_in_batches, kill, run

# A flush writes a table, and then does this to the manifest.
STEPS_OF_A_FLUSH = ["first_record", "second_record", "sync", "name"]


def fill_amid_a_flush(node, step, end):
    """A start flushes the index. See filling_disk.c."""
    full, met = map(node.dir.with_suffix, (".full", ".full-met"))
    node.stop()
    full.touch()
    node.env["LD_PRELOAD"] = Path(os.environ["COBBLE_SHIM"]).with_name("filling_disk.so")
    node.env |= {"FULL": full, "FULL_MET": met, "FULL_AT": str(STEPS_OF_A_FLUSH.index(step) + 1)}
    node.start()
    need(eventually(met.exists, 60), "the disk to fill")
    time.sleep(4)  # RocksDB clears up a second after a failure.
    end(node)
    full.unlink()
    node.start()


@pytest.mark.parametrize(
    ("step", "end"), [*((step, kill) for step in STEPS_OF_A_FLUSH), ("second_record", Node.stop)]
)
def test_two_disks_that_fill_amid_a_flush_cost_no_replica(new_cluster, step, end):
    lyon, gent, _ = new_cluster(partitions=8).nodes
    objects = lyon.store("photo", 100, 2000)
    time.sleep(2)

    each(lambda node: fill_amid_a_flush(node, step, end), [lyon, gent])

    assert eventually(lambda: not gent.wrong_reads(objects), 60), f"{gent.wrong_reads(objects)}: {gent.headline()}"
    assert not any("salvaged" in node.log.read_text() for node in (lyon, gent))


@contextmanager
def on_btrfs(node, folders, with_quota):
    """Gives these folders of the node about 200 MB: by the quota of a subvolume on a large disk, or by a small disk."""
    image, mount = node.dir.with_suffix(".image"), node.dir.with_suffix(".mount")
    mount.mkdir()
    run("truncate", "-s", "2G" if with_quota else "380M", image)
    run("mkfs.btrfs", "-q", image)
    run("mount", "-o", "loop", image, mount)
    try:
        run("btrfs", "-q", "subvolume", "create", volume := mount / "cobble")
        if with_quota:
            run("btrfs", "quota", "enable", mount)
            run("btrfs", "qgroup", "limit", "200M", volume)
        node.stop()
        node.wipe(*folders)
        for folder in folders:
            (volume / folder).mkdir(0o700)
            (node.dir / folder).symlink_to(volume / folder)
        node.start()
        need(eventually(node.cluster.is_whole, 60), "a whole cluster")
        yield volume
    finally:
        kill(node)
        subprocess.run(["umount", mount], check=False)


on_either_layout = pytest.mark.parametrize("folders", [["blocks"], ["blocks", "meta"]], ids=["blocks", "all"])
is_safe = lambda node: node.status()["safety"] == "safe"


@slow
@needs_program("mkfs.btrfs")
@on_either_layout
def test_a_disk_is_full_from_its_quota_until_that_is_raised(new_cluster, folders):
    lyon, _, porto = new_cluster().nodes
    with on_btrfs(porto, folders, with_quota=True) as volume:
        lyon.store("film", 70, 4_000_000)

        assert eventually(lambda: not is_safe(lyon), 60), lyon.headline()
        porto.stop()
        porto.start()
        need(eventually(porto.status, 60), "the node to start")
        time.sleep(15)
        assert not eventually(lambda: is_safe(lyon), 15), lyon.headline()

        run("btrfs", "qgroup", "limit", "1500M", volume)
        assert eventually(lambda: is_safe(lyon), 120), lyon.headline()


@slow
@needs_program("mkfs.btrfs")
@on_either_layout
@with_control
def test_deleting_makes_room_on_a_disk_at_its_quota(new_cluster, folders, control):
    """The node has restarted at the limit. In the control the disk itself is full."""
    lyon, _, porto = new_cluster(tuning='collection_delay = "2s"').nodes
    with on_btrfs(porto, folders, with_quota=not control) as volume:
        lyon.store("film", 70, 4_000_000)
        time.sleep(10)
        lyon.store("photo", 60, 100_000)  # These take what room is left.
        time.sleep(5)
        porto.stop()
        porto.start()
        need(eventually(porto.status, 60), "the node to start")
        need((before := packed(blocks := volume / "blocks")) > 50_000_000, "blocks on the disk")

        delete_in_batches(lyon, [f"film{number}" for number in range(70)])

        assert eventually(lambda: packed(blocks) < before / 2 and is_safe(lyon), 90), (
            f"{packed(blocks) >> 20} MiB stay: {lyon.headline()} {porto.cli('disk', 'list')}"
        )


@slow
@needs_program("mkfs.btrfs")
@with_control
def test_a_disk_that_was_at_its_quota_takes_blocks_again(new_cluster, control):
    """Another program uses up porto's quota for 25 s, while members delete and upload a little. In the control it fills
    the disk itself."""
    cluster = new_cluster(tuning='collection_delay = "2s"')
    lyon, gent, porto = cluster.nodes
    with on_btrfs(porto, ["blocks"], with_quota=not control) as volume:
        old = lyon.store("old", 300, 100_000)
        need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
        each(lambda _: lyon.s3("DELETE", old.popitem()[0]), range(100))
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            use_up(volume / "other-program")
            lyon.s3("DELETE", old.popitem()[0])
            lyon.s3("PUT", f"/photos/new{len(old)}", os.urandom(100_000))
            time.sleep(0.15)
        (volume / "other-program").unlink()
        time.sleep(40)

        gent.stop()
        status = eventually(lambda: lyon.s3("PUT", "/photos/later", os.urandom(100_000)).status == 200, 30)
        taken = packed(volume / "blocks") // 10**6
        assert status and taken < 50, f"uploads {'work' if status else 'fail'}, and 20 MB of blocks take {taken} MB"
        assert "is made again" not in porto.log.read_text()
        held = b"".join(pack.read_bytes() for pack in volume.glob("blocks/*.pack"))
        assert all(body in held for body in old.values()), "porto has lost blocks"
