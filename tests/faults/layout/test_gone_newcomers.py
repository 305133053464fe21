"""A node that joined once and is gone, as after a first attempt at setting a machine up."""

import time

from support.harness import Node, eventually, need, with_control
from support.steps import kill


@with_control
def test_a_change_of_layout_takes_no_quorum_away(new_cluster, control):
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("photo", 60, 1000)
    newcomer = Node(cluster, "gent")
    need(newcomer.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
    newcomer.start()
    need(eventually(lambda: len(lyon.status()["nodes"]) == 4, 30), "the node to join")
    kill(porto, *([] if control else [newcomer]))
    need(eventually(lambda: sum(node["up"] for node in lyon.status()["nodes"]) == 2 + control, 60), "them to be missed")
    need(lyon.wrong_reads(objects) == {}, "all objects to be served with porto away")
    lyon.cli("layout", "apply", "--yes")  # It may be refused.
    time.sleep(3)
    assert (failed := lyon.wrong_reads(objects)) == {}, f"{failed}: {lyon.headline()}"


def test_a_node_that_has_only_just_gone_is_not_added(new_cluster):
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    objects = lyon.store("photo", 60, 1000)
    newcomer = Node(cluster, "gent")
    need(newcomer.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
    newcomer.start()
    need(eventually(lambda: len(lyon.status()["nodes"]) == 4, 30), "the node to join")
    kill(porto)
    need(eventually(lambda: sum(node["up"] for node in lyon.status()["nodes"]) == 3, 60), "porto to be missed")
    kill(newcomer)
    lyon.cli("layout", "apply", "--yes")  # It may be refused.
    time.sleep(3)
    assert (failed := lyon.wrong_reads(objects)) == {}, f"{failed}: {lyon.headline()}"
