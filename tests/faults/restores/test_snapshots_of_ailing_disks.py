"""A running node's disk is snapshotted. Later it fills up or turns read-only, and is rolled back after a stop."""

import subprocess
import time

import pytest
from support.data_disks import BadDisk
from support.harness import eventually, need, slow
from support.snapshots import move_to_image, roll_back, take_snapshot
from support.steps import done, kill, run


@slow
@pytest.mark.parametrize("case", ["no_inodes", "read_only", "aborted", "full_cache", "control"])
def test_a_stop_on_an_ailing_disk_exposes_an_earlier_snapshot(new_cluster, case):
    """porto misses the changes, and lyon is away afterwards. This needs real root."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    cache = gent.dir.with_suffix(".cache")
    try:
        move_to_image(gent, "600M", "-m0", options="loop,errors=remount-ro")
        run("mount", "-t", "tmpfs", "-o", "size=1M", "system", cache)
        disk = BadDisk(gent, gent.dir / "meta") if case == "read_only" else None
        gent.start()
        need(eventually(cluster.is_whole, 60), "it to count on its new disk")
        objects = lyon.store("older", 20, 1000)
        time.sleep(2)
        porto.stop()
        time.sleep(2)
        take_snapshot(gent)
        for path in objects:
            done(lyon.s3("DELETE", path))
        objects = dict.fromkeys(objects) | lyon.store("newer", 20, 1000)
        if case == "full_cache":
            gent.stop()
            gent.start()
            need(eventually(gent.status, 30), "a restart, which is noted")
            subprocess.run(f"cat /dev/zero > {cache}/logs", shell=True, capture_output=True)
        if disk:
            disk.set("read_only")
        if case == "aborted":  # What ext4 does after an error, with errors=remount-ro.
            run("mount", "-o", "remount,abort", gent.dir)
        for turn in range(6 if case == "no_inodes" else 0):
            subprocess.run(f"seq -f {turn}-%g 50000 | xargs touch", shell=True, cwd=gent.dir, capture_output=True)
            time.sleep(1)
        gent.stop()
        need(gent.process.returncode == 0, "a clean stop")
        lyon.stop()
        roll_back(gent)
        if disk:
            disk.set("well")
        gent.start()
        porto.start()
        are_wrong = eventually(lambda: {200, 404} & set(porto.wrong_reads(objects)), 20)
        assert not are_wrong, f"deleted objects are back (200), saved ones absent (404): {porto.wrong_reads(objects)}"
    finally:
        kill(gent)
        subprocess.run(["umount", gent.dir, cache])
