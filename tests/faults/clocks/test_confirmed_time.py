"""Clocks were a year ahead after a blackout, and have been set right. `doctor` then advises `confirm-time`."""

import os
import time

from support.harness import Node, eventually, need, with_control
from support.machine import Machine
from support.steps import kill

YEAR = 365 * 24 * 3600


def blackout(cluster, machines, shift):
    def has_noticed(node):
        return node.status().get("unproven_seconds", 0) > YEAR / 2 or not shift

    kill(*cluster.nodes)
    for node, machine in zip(cluster.nodes, machines):
        machine.shift_clock(shift)
        node.start()
    need(eventually(cluster.is_whole, 60), "the nodes to restart")
    need(eventually(lambda: all(has_noticed(node) for node in cluster.nodes), 30), "the nodes to compare clocks")
    need(cluster.nodes[0].cli("key", "create", os.urandom(4).hex()), "a write, with which the calendar is saved")


@with_control
def test_an_invitation_runs_out_in_time(new_cluster, control):
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]
    blackout(cluster, machines, 0 if control else YEAR)
    blackout(cluster, machines, 0)
    invitation = need(lyon.cli("invite", "--valid-for", "2s"), "an invitation").strip()
    need(eventually(lambda: lyon.cli("confirm-time", "--yes"), 30), "the time to be confirmed")
    time.sleep(6)
    graz = Node(cluster, "graz")
    if graz.init("--capacity", "100GB", "--join", invitation):
        graz.start()
    assert not eventually(lambda: len(lyon.status()["nodes"]) == 4, 8), "it was valid for 2 s, and worked after 6"


@with_control
def test_a_rotated_key_stays_dead(new_cluster, control):
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]
    blackout(cluster, machines, 0 if control else YEAR)
    need(lyon.cli("key", "rotate", "--account", "photos", "--overlap", "1s"), "a rotation")
    time.sleep(2)
    blackout(cluster, machines, 0)
    first = lyon.s3("GET", "/photos").status
    need(eventually(lambda: lyon.cli("confirm-time", "--yes"), 30), "the time to be confirmed")
    time.sleep(3)
    second = lyon.s3("GET", "/photos").status
    assert (first, second) == (403, 403), f"the old key gets {first}, and after `confirm-time` {second}"
