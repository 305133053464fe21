"""A running node's disk is snapshotted. Later it hangs or fails, and is rolled back after the node was told to stop."""

import subprocess
import time
from contextlib import suppress

import pytest
from support.data_disks import BadDisk
from support.harness import eventually, need, slow
from support.snapshots import move_to_image, roll_back, take_snapshot
from support.steps import done, kill


@slow
@pytest.mark.parametrize("case", ["hangs", "syncs_hang", "errors", "well"])
def test_a_stop_on_a_hung_disk_exposes_an_earlier_snapshot(new_cluster, case):
    """porto misses the changes, and lyon is away afterwards. `well` is the control. This needs real root."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    try:
        move_to_image(gent, "600M", "-m0")
        # The shim takes every path that begins like its folder, and the log and the cache are on the system's disk.
        gent.log = cluster.root / "system.log"
        gent.env["XDG_CACHE_HOME"] = cluster.root / "system-cache"
        disk = BadDisk(gent, gent.dir)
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
        disk.set(case)
        time.sleep(25)
        gent.process.terminate()
        with suppress(subprocess.TimeoutExpired):
            gent.process.wait(90)  # Then systemd kills it.
        ending = gent.process.poll()
        kill(gent)
        lyon.stop()
        roll_back(gent)
        disk.set("well")
        gent.start()
        porto.start()
        are_wrong = eventually(lambda: {200, 404} & set(porto.wrong_reads(objects)), 20)
        assert not are_wrong, f"after exit {ending}, objects are back (200) or gone (404): {porto.wrong_reads(objects)}"
    finally:
        kill(gent)
        subprocess.run(["umount", gent.dir])
