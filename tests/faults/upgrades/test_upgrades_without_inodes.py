"""A node is upgraded while its disk has no free inode."""

import os
import subprocess
import time

import pytest
from support.harness import eventually, known_issue, need, slow, with_control


@slow
@known_issue(2442, "the disk is full", by_chance=True)
@with_control
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_a_node_without_inodes_starts_after_its_upgrade(new_cluster, monkeypatch, control):
    """In the control it was upgraded before the inodes ran out."""
    with monkeypatch.context() as older:
        older.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
        lyon = new_cluster(disk="512m,nr_inodes=2000").nodes[0]
    lyon.store("old", 20, 1000)
    if control:
        lyon.restart()
        time.sleep(5)
    subprocess.run("seq -f hog%g 3000 | xargs touch", shell=True, cwd=lyon.dir, capture_output=True)
    time.sleep(3)
    need(lyon.s3("GET", "/photos/old1").status == 200, "it to serve")
    lyon.stop()
    lyon.start()
    assert eventually(lyon.status, 20), lyon.log.read_text().splitlines()[-1]
