"""Saved timers of a silence that has ended unseen."""

import os
import subprocess
import time

import pytest
from support.absences import row_of
from support.harness import each, eventually, need, slow, with_control
from support.steps import kill


def has_left(node, seen_from):
    return seen_from.status().get("layout_version", 1) > 1 and not row_of(node, seen_from).get("in_layout")


def return_and_restart_without(late, monkeypatch, release):
    """All nodes run `release` until `late` has served for a while. Then the others start with this release."""
    cluster, others = late.cluster, late.cluster.nodes[:-1]
    with monkeypatch.context() as older:
        older.setenv("COBBLE", release)
        each(lambda node: node.stop(), others)
        for node in cluster.nodes:
            node.start()
        need(eventually(lambda: cluster.is_whole() and row_of(late, others[0]).get("up"), 40), "the node to serve")
        time.sleep(10)
        need(not has_left(late, others[0]), "the node to have its places")
    each(lambda node: node.stop(), cluster.nodes)
    for node in others:
        node.start()


@slow
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
@with_control
def test_a_silence_that_ended_under_the_last_release_is_not_added_to_the_next(new_cluster, monkeypatch, control):
    """A node is off for most of the delay amid an upgrade. All go back, except in the control, and it serves again.
    When all start with the new release, it stays off for half of the delay."""
    with monkeypatch.context() as older:
        older.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
        cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), tuning='replace_node_after = "60s"')
    *others, late = cluster.nodes
    for node in others:
        node.restart()
    kill(late)
    time.sleep(56)
    return_and_restart_without(late, monkeypatch, os.environ["COBBLE" if control else "COBBLE_PREVIOUS"])
    is_retired = eventually(lambda: has_left(late, others[0]), 30)
    assert not is_retired, "the node was retired after less than half of the delay"


@slow
@with_control
def test_a_silence_that_ended_beside_full_disks_is_not_added_to_the_next(new_cluster, control):
    """A node is off for most of the delay. It returns while another program has filled the others' disks, except in
    the control. All stop, room is made, and it stays off for half of the delay."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), tuning='replace_node_after = "60s"', disk="400m")
    *others, late = cluster.nodes
    kill(late)
    time.sleep(50)
    for _ in range(3):
        for node in [] if control else others:
            with (node.dir / "filler").open("ab") as filler:
                subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL, check=False)
        time.sleep(1)
    late.start()
    need(eventually(lambda: all(row_of(late, node).get("up") for node in others), 20), "the node to return")
    time.sleep(15)
    need(not has_left(late, others[0]), "the node to have its places")
    kill(*cluster.nodes)
    for node in others:
        (node.dir / "filler").unlink(missing_ok=True)
        node.start()
    is_retired = eventually(lambda: has_left(late, others[0]), 30)
    assert not is_retired, "the node was retired after less than half of the delay"


@slow
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
@with_control
def test_a_silence_is_not_added_to_the_next_where_the_format_is_held_back(new_cluster, monkeypatch, control):
    """As in the first test, but the nodes have `newest_format`, except in the control."""
    tuning = 'replace_node_after = "60s"\n' + ("" if control else "newest_format = 9")
    with monkeypatch.context() as older:
        older.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
        cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), tuning=tuning)
    *others, late = cluster.nodes
    for node in others:
        node.restart()
    kill(late)
    time.sleep(52)
    return_and_restart_without(late, monkeypatch, os.environ["COBBLE_PREVIOUS"])
    is_retired = eventually(lambda: has_left(late, others[0]), 40)
    assert not is_retired, "the node was retired after two thirds of the delay or less"
