"""`accept-loss` applies the layout to which the operator has agreed."""

import json
import os
import time

from support.harness import need, slow, with_control
from support.layouts import await_absence, join
from support.losses import id_of, remove
from support.operators import Question
from support.steps import kill


@slow
@with_control
def test_accept_loss_applies_only_the_plan_that_it_has_shown(new_cluster, control):
    """The plan keeps lyon, the only survivor. Just after the operator has agreed, another stages its removal, except in
    the control."""
    cluster = new_cluster(delays_ms=(100,) * 3)
    lyon, gent, porto = cluster.nodes
    for zone in ("graz", "oslo", "bern"):
        join(cluster, zone, delay_ms=200)
    kill(gent, porto)
    await_absence(gent, lyon)
    await_absence(porto, lyon)
    own = id_of(lyon)
    question = Question(lyon, "layout", "accept-loss", *remove(lyon, gent, porto))
    os.write(question.terminal, b"y\n")
    time.sleep(1.1)
    need(control or lyon.cli("layout", "remove", own), "a staged removal")
    said = question.agree()
    sites = {node["zone"] for node in json.loads(lyon.cli("layout", "show", "--json"))["nodes"]}
    assert "lyon" in sites, f"the plan that was shown kept lyon, and the layout has only {sites}. {said}"
    assert "Accepted" in said or not control, said
