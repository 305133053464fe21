"""`layout apply` while its question is open."""

import json
import time

from support.harness import need, with_control
from support.layouts import join
from support.losses import id_of
from support.operators import Question
from support.steps import FOUR_SITES


@with_control
def test_layout_apply_applies_only_the_plan_that_it_has_shown(new_cluster, control):
    """Lyon's operator is shown that oslo will be added. Before he agrees, gent's operator stages the removal of graz to
    look at what it would move, and a node of an unknown site joins. In the control nothing happens meanwhile."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, gent, _, graz = cluster.nodes
    join(cluster, "oslo")
    question = Question(lyon, "layout", "apply")
    if not control:
        need(gent.cli("layout", "remove", id_of(graz)), "a staged removal")
        join(cluster, "unknown")
        time.sleep(2)
    said = question.agree()
    sites = {node["zone"] for node in json.loads(lyon.cli("layout", "show", "--json"))["nodes"]}
    assert sites - {"oslo"} == set(FOUR_SITES) and ("oslo" in sites or not control), (
        f"it has {sites}. {question.asked}{said}"
    )
