"""`doctor` reports only what is wrong, and its advice ends a report."""

import json

from support.harness import eventually, need, with_control
from support.injector import findings, hold_the_same
from support.layouts import apply_and_wait, await_absence, join
from support.losses import id_of, move_folder
from support.steps import kill


def problems(node):
    """But for the disks and links of the machine that runs the test."""
    return [
        it["problem"]
        for it in findings(node)
        if not it["name"].startswith(("disk_", "slow_disk", "sites_share", "link_cut"))
    ]


@with_control
def test_doctors_advice_clears_a_node_that_never_got_into_the_layout(new_cluster, control):
    """In the control it did get in."""
    cluster = new_cluster()
    lyon, node = cluster.nodes[0], join(cluster, "gent")
    if control:
        apply_and_wait(lyon)
    kill(node)
    await_absence(node, lyon)
    found = json.dumps(findings(lyon))
    need("cobble layout remove" in found, f"that advice, and got {found}")
    need(lyon.cli("layout", "remove", id_of(node)), "the removal")
    apply_and_wait(lyon)
    assert eventually(lambda: not problems(lyon), 15), f"`doctor` finds {problems(lyon)}"


@with_control
def test_a_folder_that_was_moved_is_not_called_damaged(new_cluster, control):
    """In the control it is only restarted."""
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    lyon.store("note", 100, 8000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    porto.stop()
    if not control:
        move_folder(porto)
    porto.start()
    need(porto.cli("wait", "--timeout", "60s"), "`wait` to return")
    assert eventually(lambda: not problems(lyon), 15), f"`doctor` finds {problems(lyon)}"
