"""A power cut on ZFS at all sites, while one node still runs the last release."""

import os

import pytest
from support.harness import eventually, known_issue, slow, with_control
from support.losses import move_folder
from support.steps import EVENLY_APART, add_setting, kill

pytestmark = pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no release")


@slow
@known_issue(575, "it waits for an operator")
@with_control
def test_three_folders_that_are_moved_after_a_crash_need_no_command(new_cluster, monkeypatch, control):
    check_three_copies(new_cluster, monkeypatch, control, are_moved=True)


@slow
@with_control
def test_three_copies_need_no_command_amid_an_upgrade(new_cluster, monkeypatch, control):
    """A power cut on ZFS is to the last release what a move is, and to this one what `doubt_every_start` is.
    In the control no node is upgraded yet. It is a race, so the power fails often."""
    check_three_copies(new_cluster, monkeypatch, control, are_moved=control)


def check_three_copies(new_cluster, monkeypatch, control, are_moved):
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]
    monkeypatch.setenv("COBBLE", old)
    cluster = new_cluster(delays_ms=EVENLY_APART)
    lyon = cluster.nodes[0]
    objects = lyon.store("note", 20, 1000)

    def start(node):
        monkeypatch.setenv("COBBLE", old if control or node is lyon else new)
        node.start()

    for node in cluster.nodes[1:]:
        node.stop()
        if not are_moved:
            add_setting(node, "doubt_every_start = true")
        start(node)
        assert eventually(cluster.is_whole, 60)
    for _ in range(6):
        kill(*cluster.nodes)
        for node in cluster.nodes if are_moved else [lyon]:
            move_folder(node)
        for node in cluster.nodes:
            start(node)
        assert eventually(cluster.is_whole, 60), f"it waits for an operator: {lyon.headline()}"
    assert not lyon.wrong_reads(objects)
