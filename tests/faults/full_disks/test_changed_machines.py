"""Nodes that start among new peers, or on a disk without inodes."""

from support.absences import row_of
from support.folders import fill_up, on_a_disk_with_few_inodes
from support.harness import eventually, need, slow, with_control
from support.injector import hold_the_same
from support.layouts import apply_and_wait, join
from support.losses import id_of
from support.steps import FOUR_SITES


def token_of(node):
    return need(eventually(lambda: node.cli("invite"), 60), "an invitation").strip()


def retire(seen_from, *nodes):
    """As in "Shrinking"."""
    need(seen_from.cli("layout", "remove", *map(id_of, nodes)), "the removal")
    apply_and_wait(seen_from)
    for node in nodes:
        need(eventually(lambda: row_of(node, seen_from)["safe_to_stop"], 60), f"{node.zone} to be safe to stop")
        node.stop()


@slow
@with_control
def test_a_node_returns_after_the_others_were_exchanged(new_cluster, control):
    """graz is away and is removed. The other sites get new machines, all but one in the control. Then graz returns."""
    cluster = new_cluster(zones=FOUR_SITES)
    *old, graz = cluster.nodes
    objects = graz.store("note", 50, 2000)
    graz.stop()
    need(old[0].cli("layout", "remove", id_of(graz)), "the removal")
    apply_and_wait(old[0])
    new = [join(cluster, node.zone) for node in old]
    retire(new[0], *old[control:])
    graz.start()
    is_back = lambda: eventually(lambda: graz.status().get("layout_version") == 3, 30)
    assert is_back() or (graz.cli("join", token_of(new[0])) and is_back()), f"it is not back: {graz.headline()}"
    assert eventually(lambda: not graz.wrong_reads(objects), 30)


@slow
@with_control
def test_a_node_starts_on_a_disk_without_inodes(new_cluster, control):
    """While gent is stopped, another program uses up its disk's inodes, or in the control its bytes."""
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    with on_a_disk_with_few_inodes(gent):
        objects = lyon.store("note", 40, 2000) | lyon.store("photo", 10, 100_000)
        need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
        gent.stop()
        (junk := gent.dir / "junk").mkdir()
        fill_up(junk, with_bytes=control)
        gent.start()
        assert eventually(lambda: gent.status() and not gent.wrong_reads(objects), 20), (
            f"it does not serve: {gent.log.read_text().splitlines()[-1]}"
        )
