"""Scenarios of few sites with 25 nodes each. A site that returns must soon carry the quorum, with every one of its nodes."""

import contextlib
from time import sleep

from clients import Client
from editors import Editor
from scenarios import CALM, scenario

NODES_IN_SITE = 25


def thin_crew(number):
    """Two clients at each node. One node in ten also gets large objects, and one in thirty rules."""
    rare = [Client.large_step] * (number % 10 == 0) + [Editor.rule_step] * (number % 30 == 0)
    return [Client.small_step, Editor.edit_step if number % 2 else Client.small_step, *rare]


def large(sites):
    return scenario([site for site in range(sites) for _ in range(NODES_IN_SITE)], crew=thin_crew)


def cut_off(rig, site, seconds):
    with rig.cut(site):
        rig.alone([site], seconds)


@large(3)
def large_cuts(rig):
    """Each site must carry the quorum three seconds after its own return."""
    for site, seconds in zip([0, 1, 2] * 2, [60, 10, 35, 5, 20, 12]):
        cut_off(rig, site, seconds)
        sleep(3)


@large(4)
def large_returns(rig):
    """A site's nodes come back one by one: first after a crash, and then after a freeze that outlasts a cut."""
    with rig.down(rig.live(0)):
        sleep(30)
    sleep(CALM)
    cut_off(rig, 1, 15)
    sleep(CALM)
    with contextlib.ExitStack() as frozen:
        for node in rig.live(2):
            frozen.enter_context(rig.paused([node]))
            frozen.callback(sleep, 0.6)
        with rig.cut(2):
            sleep(40)
    sleep(3)
    cut_off(rig, 3, 15)
