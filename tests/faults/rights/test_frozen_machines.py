"""A revocation while a node stands still with all its clocks."""

import time

from support.harness import eventually, finish, known_issue, need, slow, with_control
from support.machine import restarted_on_a_machine
from support.processes import paused, until_done
from support.steps import cut_off


@slow
@known_issue(720, "a revoked key read")
@with_control
def test_a_machine_that_was_frozen_with_its_clocks_obeys_no_revoked_key(new_cluster, control):
    """In the control its clocks run on."""
    cluster = new_cluster(delays_ms=(50,) * 3)
    lyon, _, porto = cluster.nodes
    machine = restarted_on_a_machine(porto)
    until_done(porto, "PUT", "/photos/diary", b"secret")
    time.sleep(10)
    with paused(porto), cut_off(porto):
        time.sleep(0.1)
        began = time.monotonic()
        need(eventually(lambda: lyon.cli("key", "revoke", cluster.key.access_key), 60), "a revocation")
        time.sleep(5)
        waiting = [porto.begin("GET", "/photos/diary", 0) for _ in range(8)]
        seconds = int(time.monotonic() - began) + 1
        time.sleep(max(0, began + seconds - time.monotonic()))
        control or machine.lose_time(seconds)
    assert (200, b"secret") not in [finish(request, b"") for request in waiting], "a revoked key read the object"
