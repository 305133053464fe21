"""Giving another disk to a node whose own is full."""

import os
import subprocess
import threading
import time
from contextlib import contextmanager, suppress

from support.harness import slow, with_control
from support.steps import MB


@contextmanager
def kept_full(folder):
    """Another program takes every byte of that disk that becomes free, as a runaway log does."""
    is_over = threading.Event()

    def write():
        with open(folder / "hog", "wb", buffering=0) as hog:
            while not is_over.is_set():
                with suppress(OSError):
                    hog.write(bytes(MB))

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield
    finally:
        is_over.set()
        writer.join()


@slow
@with_control
def test_a_disk_can_be_added_to_a_node_that_another_program_has_filled(new_cluster, control):
    """In the control, that program fills another node."""
    cluster = new_cluster(disk="300m")
    lyon, gent, _ = cluster.nodes
    (second := cluster.root / "second").mkdir()
    with kept_full((gent if control else lyon).dir):
        time.sleep(15)  # The node gives up its ballast meanwhile, and the program takes that room too.
        command = [os.environ["COBBLE"], "disk", "add", second, "--dir", lyon.dir]
        added = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert added.returncode == 0, added.stderr
