"""A removed relay is safe to stop only on evidence that no site needs it."""

import os
import time

import pytest
from support.absences import id_of, row_of
from support.harness import eventually, need, slow, with_control
from support.steps import FOUR_SITES, run


def put_behind_a_relay(home, others):
    own, ports = home.port + 2, "{ " + ", ".join(str(node.port + 2) for node in others) + " }"
    rules = f"udp sport {own} udp dport {ports} drop; udp sport {ports} udp dport {own} drop;"
    run("nft", f"table inet line {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}")
    time.sleep(10)
    need(eventually(lambda: not home.failed_writes(), 60), f"{home.zone} to be relayed")


def remove(node, operator):
    need(operator.cli("layout", "remove", id_of(node)), "the removal")
    need(eventually(lambda: operator.cli("layout", "apply", "--yes"), 30), "a new layout")
    need(eventually(lambda: operator.status()["moving_partitions"] == 0, 60), "the move to end")


def stop_if_told_so(node, operator):
    if is_spare := eventually(lambda: row_of(node, operator).get("safe_to_stop"), 30):
        node.stop()
    return is_spare


@slow
@with_control
def test_a_removed_relay_is_not_safe_to_stop_while_the_site_behind_it_restarts(new_cluster, control):
    """Porto reaches lyon and gent only through graz, except in the control. Graz is removed, and porto restarts."""
    lyon, gent, porto, graz = new_cluster(zones=FOUR_SITES).nodes
    objects = lyon.store("photo", 20, 50_000)
    if not control:
        put_behind_a_relay(porto, [lyon, gent])
    remove(graz, lyon)
    assert bool(eventually(lambda: row_of(graz, lyon)["safe_to_stop"], 20)) == control
    porto.stop()
    stop_if_told_so(graz, lyon)
    porto.start()
    eventually(lambda: not porto.wrong_reads(objects), 30)
    wrong = porto.wrong_reads(objects)
    assert not wrong, f"graz was safe to stop, and without it reads at porto get {wrong}"


@slow
@with_control
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_a_removed_relay_is_not_safe_to_stop_for_a_site_of_the_last_release(new_cluster, monkeypatch, control):
    """The same lines. All nodes are up, and all but porto are upgraded."""
    with monkeypatch.context() as older:
        older.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
        lyon, gent, porto, graz = new_cluster(zones=FOUR_SITES).nodes
    objects = lyon.store("photo", 20, 50_000)
    for node in lyon, gent, graz:
        node.restart()
    if not control:
        put_behind_a_relay(porto, [lyon, gent])
    remove(graz, lyon)
    stop_if_told_so(graz, lyon)
    eventually(lambda: not porto.wrong_reads(objects), 30)
    wrong = porto.wrong_reads(objects)
    assert not wrong, f"graz was safe to stop, and without it reads at porto get {wrong}"
