"""An invitation that was made, and ran out, while the clocks were ahead."""

import time

from support.harness import Node, eventually, need, slow, with_control
from support.machine import Machine
from support.steps import kill

YEAR = 365 * 24 * 3600


def blackout(cluster, machines, shift):
    kill(*cluster.nodes)
    for node, machine in zip(cluster.nodes, machines):
        machine.shift_clock(shift)
        node.start()
    need(eventually(cluster.is_whole, 60), "the nodes to restart")
    time.sleep(4)


@slow
@with_control
def test_an_invitation_that_ran_out_stays_so(new_cluster, control):
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]
    blackout(cluster, machines, 0 if control else YEAR)
    invitation = need(lyon.cli("invite", "--valid-for", "2s"), "an invitation").strip()
    time.sleep(3)
    blackout(cluster, machines, 0)
    need(eventually(lambda: lyon.cli("confirm-time", "--yes"), 30), "the time to be confirmed")
    time.sleep(2)
    graz = Node(cluster, "graz")
    if graz.init("--capacity", "100GB", "--join", invitation):
        graz.start()
    assert not eventually(lambda: len(lyon.status()["nodes"]) == 4, 8), "it was valid for 2 s, and worked long after"
