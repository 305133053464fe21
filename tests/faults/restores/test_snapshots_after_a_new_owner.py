"""Two nodes' files get their owner again. Later in that run their disks are snapshotted, and then rolled back."""

import os
import subprocess
import time

from support.harness import Node, each, eventually, need, slow, with_control
from support.snapshots import move_to_image, roll_back, take_snapshot
from support.steps import kill, run


@slow
@with_control
def test_a_stop_exposes_a_snapshot_that_was_taken_after_a_new_owner(new_cluster, control):
    """porto misses the uploads. The control has no `chown`. This needs real root."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    both = [lyon, gent]
    try:
        for node in both:
            move_to_image(node)
            node.start()
            need(eventually(cluster.is_whole, 60), "it to count on its new disk")
        for node in [] if control else both:
            run("chown", "-R", os.getuid(), node.dir)
        time.sleep(3)
        lyon.store("older", 20, 1000)
        porto.stop()
        time.sleep(2)
        for node in both:
            take_snapshot(node)
        newer = lyon.store("newer", 20, 1000)
        each(Node.stop, both)
        for node in both:
            roll_back(node)
        each(Node.start, cluster.nodes)
        are_lost = eventually(lambda: 404 in porto.wrong_reads(newer), 20)
        assert not are_lost, f"acknowledged objects read as absent: {porto.wrong_reads(newer)}. {porto.headline()}"
    finally:
        kill(*both)
        subprocess.run(["umount", *(node.dir for node in both)])
