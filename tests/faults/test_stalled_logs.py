"""A node whose log is not being read."""

import os
import subprocess

from harness import eventually, known_issue, need, slow, with_control


@slow
@known_issue(415, "of 50 reads")
@with_control
def test_a_node_serves_while_nobody_reads_its_log(new_cluster, control):
    """gent logs into a pipe. That is full, as when the logger has stalled, except in the control. One request then
    fails."""
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    objects = lyon.store("note", 50, 2000)
    gent.stop()
    os.mkfifo(pipe := cluster.root / "pipe")
    with open(pipe, "r+b", buffering=0) as logger, open(pipe, "wb") as log:
        command = [os.environ["COBBLE"], "serve", "--supervised", "--dir", gent.dir]
        gent.process = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log)
        need(eventually(cluster.is_whole, 60), "gent to restart")
        os.set_blocking(logger.fileno(), False)
        while not control and logger.write(b"x"):
            pass
        gent.s3("PUT", "/photos?accelerate", b"<AccelerateConfiguration/>")
        wrong = gent.wrong_reads(objects)
        assert not wrong, f"of 50 reads {wrong}, where 0 is no answer. {lyon.headline()}"
