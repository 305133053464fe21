"""A power cut on ZFS at all sites, while one node still runs the last release."""

import os

import pytest
from support.harness import eventually, slow, with_control
from support.steps import EVENLY_APART, add_setting, kill

pytestmark = pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no release")


@slow
@with_control
def test_three_copies_need_no_command_amid_an_upgrade(new_cluster, monkeypatch, control):
    """`doubt_every_start` takes the path of a power cut on ZFS. In the control no node is upgraded yet. It is a race,
    so the power fails often."""
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]
    monkeypatch.setenv("COBBLE", old)
    cluster = new_cluster(delays_ms=EVENLY_APART)
    lyon = cluster.nodes[0]
    objects = lyon.store("note", 20, 1000)

    def start(node):
        monkeypatch.setenv("COBBLE", old if control or node is lyon else new)
        node.start()

    for node in cluster.nodes:
        node.stop()
        add_setting(node, "doubt_every_start = true")
        start(node)
        assert eventually(cluster.is_whole, 60)
    for _ in range(6):
        kill(*cluster.nodes)
        for node in cluster.nodes:
            start(node)
        assert eventually(cluster.is_whole, 60), f"it waits for an operator: {lyon.headline()}"
    assert not lyon.wrong_reads(objects)
