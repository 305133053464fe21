"""A quota that `df` does not show, and that no upload has met yet."""

import os
import time
from collections import Counter
from contextlib import suppress

from support.harness import eventually, need, slow, with_control
from support.packages import needs_program
from support.steps import kill, run


@slow
@needs_program("mkfs.btrfs")
@with_control
def test_status_calls_nothing_safe_beside_a_disk_whose_quota_is_used_up(new_cluster, control):
    """Another program uses up the btrfs quota over porto's `blocks/`, or in the control a whole disk."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    image, disk = porto.dir.with_suffix(".image"), porto.dir.with_suffix(".mount")
    disk.mkdir()
    run("truncate", "-s", "580M" if control else "2G", image)
    run("mkfs.btrfs", "-q", image)
    run("mount", "-o", "loop", image, disk)
    try:
        run("btrfs", "-q", "subvolume", "create", volume := disk / "cobble")
        if not control:
            run("btrfs", "quota", "enable", disk)
            run("btrfs", "qgroup", "limit", "400M", volume)
        porto.stop()
        porto.wipe("blocks")
        (volume / "blocks").mkdir(0o700)
        (porto.dir / "blocks").symlink_to(volume / "blocks")
        porto.start()
        need(eventually(cluster.is_whole, 60), "a whole cluster")
        time.sleep(5)
        with (volume / "other-program").open("ab", buffering=0) as file:
            for size in (4 << 20, 256 << 10, 4 << 10):
                with suppress(OSError):
                    while file.write(b"x" * size):
                        pass
        assert eventually(lambda: not cluster.is_whole(), 30), f"`status` still says: {lyon.headline()}"
        (volume / "other-program").unlink()
        run("sync", "-f", disk)
        assert eventually(cluster.is_whole, 90), f"with room again, `status` says: {lyon.headline()}"
        gent.stop()
        statuses = Counter(lyon.s3("PUT", f"/photos/{number}", os.urandom(2 << 20)).status for number in range(10))
        assert statuses.keys() == {200}, f"uploads then got {dict(statuses)}"
    finally:
        kill(porto)
        run("umount", "--lazy", disk)
