"""A node that joined once and is gone, as after a first attempt at setting a machine up."""

import time

from support.harness import Node, eventually, need, slow, with_control
from support.layouts import await_absence, join, stand_ins_after
from support.losses import id_of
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


@slow
@with_control
def test_a_dead_newcomer_takes_no_redundancy_away(new_cluster, control):
    """A new machine is to replace porto's only one, and dies at once. All three old nodes run, and hold everything. Later gent
    goes away. In the control, the time for stand-ins has not come by then."""
    tuning = f"copy_first_from = 0\n{stand_ins_after(900 if control else 10)}"
    cluster = new_cluster(partitions=64, tuning=tuning)
    lyon, gent, porto = cluster.nodes
    photos = lyon.store("photo", 50, 1000)
    new = join(cluster, "porto", tuning=tuning)
    need(lyon.cli("layout", "remove", id_of(porto)), "the removal")
    need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "a new layout")
    kill(new)
    need(lyon.status()["moving_partitions"] == 64, "the newcomer to die before any move has ended")
    time.sleep(30)
    kill(gent)
    await_absence(gent, lyon)
    assert (failed := lyon.wrong_reads(photos)) == {}, f"with only gent away, reads get {failed}: {lyon.headline()}"
