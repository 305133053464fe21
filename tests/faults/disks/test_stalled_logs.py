"""A logger that has stopped reading."""

import os
import subprocess

from support.harness import eventually, need


def test_a_node_serves_while_nobody_reads_its_log(new_cluster):
    """gent logs into a pipe that is full. One request then fails, which is logged."""
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    objects = lyon.store("note", 50, 2000)
    gent.stop()
    os.mkfifo(pipe := cluster.root / "pipe")
    with pipe.open("r+b", buffering=0) as logger, pipe.open("wb") as log:
        command = [os.environ["COBBLE"], "serve", "--supervised", "--dir", gent.dir]
        gent.process = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log)
        need(eventually(cluster.is_whole, 60), "gent to restart")
        os.set_blocking(logger.fileno(), False)
        while logger.write(b"x"):
            pass
        assert gent.s3("PUT", "/photos?accelerate", b"<AccelerateConfiguration/>").status == 501
        assert not gent.wrong_reads(objects)
        assert eventually(lambda: (logger.read(1 << 20) or b"").endswith(b"\n"), 30), "the queued line never comes"
