"""The owner of every node's files is set again while the nodes run, as a tool for configuration does."""

import os
import time
from contextlib import suppress

import pytest
from support.harness import Node, each, eventually, slow
from support.steps import kill


@pytest.mark.parametrize("end", ["stop", "power_cut", pytest.param("control", marks=slow)])
def test_a_cluster_whose_files_got_their_owner_again_starts_without_a_command(new_cluster, end):
    """No file is moved or changed. The control has the power cut alone."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    objects = lyon.store("note", 20, 1000)
    for node in cluster.nodes if end != "control" else []:
        # As `chown -R`, which would fail if the node renamed a file meanwhile.
        for path in [node.dir, *node.dir.rglob("*")]:
            with suppress(FileNotFoundError):
                os.lchown(path, os.getuid(), -1)
    time.sleep(3)
    objects |= lyon.store("later", 20, 1000)
    if end == "stop":
        each(Node.stop, cluster.nodes)
    else:
        kill(*cluster.nodes)
    each(Node.start, cluster.nodes)
    assert eventually(cluster.is_whole, 45), f"it waits for an operator: {lyon.wrong_reads(objects)} {lyon.headline()}"
    assert not lyon.wrong_reads(objects)
