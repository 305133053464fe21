"""Room, copies and changes of layout while others stand in for a dead node."""

import json
import time

import pytest
from absences import id_of, kill_and_await_stand_ins, row_of
from data_disks import BadDisk
from harness import eventually, known_issue, need, slow, with_control
from layouts import apply_and_wait, await_absence, join, stand_ins_after
from steps import FOUR_SITES, kill


@slow
@known_issue(404, "lyon is left with 60 MB")
@with_control
@pytest.mark.parametrize("by", ["itself", "operator"])
def test_a_dead_node_is_not_replaced_by_a_stand_in_that_has_no_room(new_cluster, by, control):
    """Lyon has two nodes of 60 MB, and members store 63 MB. One dies. In the control nobody stands in for it."""
    tuning = ("" if control else stand_ins_after(5)) + ('\nreplace_node_after = "25s"' if by == "itself" else "")
    cluster = new_cluster(capacity="60MB", tuning=tuning)
    lyon = cluster.nodes[0]
    second, *_ = [
        join(cluster, zone, size, tuning=tuning)
        for zone, size in [("lyon", "60MB"), ("gent", "60MB"), ("porto", "60MB")]
    ]
    apply_and_wait(lyon)
    lyon.store("photo", 252, 250_000)
    need(lyon.cli("wait", "--timeout", "60s"), "three copies")
    dead = id_of(second)
    kill(second)
    await_absence(second, lyon) if control else kill_and_await_stand_ins(second, lyon)
    if by == "operator":
        need(lyon.cli("layout", "remove", dead), "the removal")
        lyon.cli("layout", "apply", "--yes")
    is_out = lambda: all(node["id"] != dead for node in json.loads(lyon.cli("layout", "show", "--json"))["nodes"])
    if eventually(is_out, 35 if by == "itself" else 1):
        eventually(lambda: "full" in lyon.headline() or "unable" in lyon.headline(), 20)
    assert not is_out(), f"63 MB are stored, and lyon is left with 60 MB. {lyon.headline()}"


@slow
@known_issue(404, "partitions still move")
@with_control
def test_a_new_node_elsewhere_does_not_fill_a_stand_in(new_cluster, control):
    """Porto's large node is dead, and its small one stands in. In the control that has room. Then a node joins in
    gent."""
    cluster = new_cluster(capacity="1GB", tuning=stand_ins_after(5))
    lyon, _, dead = cluster.nodes
    join(cluster, "porto", "60MB" if control else "15MB", tuning=stand_ins_after(5))
    apply_and_wait(lyon)
    lyon.store("photo", 160, 250_000)
    need(lyon.cli("wait", "--timeout", "60s"), "three copies")
    kill_and_await_stand_ins(dead, lyon)
    need(eventually(lambda: lyon.status()["safety"] == "safe", 30), "any one site to be expendable")
    join(cluster, "gent", "1GB", tuning=stand_ins_after(5))
    is_applied = eventually(lambda: lyon.cli("layout", "apply", "--yes"), 10)
    assert is_applied or not control, "a harmless change is refused"
    assert lyon.cli("wait", "--timeout", "30s"), (
        f"{lyon.status()['moving_partitions']} partitions still move. {lyon.headline()}"
    )


@slow
@known_issue(404, "410 GB of nodes have room for")
@with_control
def test_a_trust_list_leaves_no_stand_in_with_the_stolen_nodes_share(new_cluster, control):
    """Porto's large node is stolen, and its small one stands in. In the control the operators act before it does."""
    tuning = "" if control else stand_ins_after(5)
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(0,) * 5, partitions=64, tuning=tuning)
    lyon, _, stolen, *_ = cluster.nodes
    small = join(cluster, "porto", "10GB", tuning=tuning)
    apply_and_wait(lyon)
    kill(stolen)
    await_absence(stolen, lyon) if control else kill_and_await_stand_ins(stolen, lyon)
    need(lyon.cli("expel", id_of(stolen), "--yes"), "step 1")
    (trust_list := cluster.root / "trust-list.toml").write_text(
        need(lyon.cli("reclaim", "draft", id_of(stolen)), "a draft")
    )
    need(
        all(node.cli("reclaim", "accept", trust_list, "--yes") for node in cluster.nodes if node is not stolen),
        "step 2",
    )
    time.sleep(6)
    apply_and_wait(lyon)
    room = json.loads(lyon.cli("layout", "show", "--json"))["usable_capacity"] / 1e9
    assert room > 100, (
        f"410 GB of nodes have room for {room:.0f} GB, and the small one has "
        f"{row_of(small, lyon)['partitions']} partitions"
    )


@slow
@known_issue(508, "reads of 40 photos get")
@with_control
def test_a_stand_in_copies_blocks_that_have_one_copy_left(new_cluster, control):
    """A node in gent dies, and the other stands in. Porto's data disk dies. A minute later, or ten times the delay for
    stand-ins, lyon is lost. In the control the dead node is removed after porto's disk has died."""
    cluster = new_cluster(zones=("lyon", "gent", "gent", "porto"), tuning='stand_in_after = "6s"')
    lyon, gent, dead, porto = cluster.nodes
    disk = BadDisk(porto, porto.dir / "blocks")
    porto.restart()
    photos = lyon.store("photo", 40, 200_000)
    time.sleep(3)
    kill_and_await_stand_ins(dead, lyon)
    disk.set("errors")
    need(eventually(lambda: lyon.status()["safety"] == "endangered", 30), "the dead disk to be noticed")
    if control:
        need(lyon.cli("layout", "remove", id_of(dead)), "a removal")
        need(lyon.cli("layout", "apply", "--yes"), "a layout")
    eventually(lambda: lyon.status()["safety"] != "endangered", 60)
    headline = lyon.headline()
    kill(lyon)
    time.sleep(5)
    assert not (wrong := gent.wrong_reads(photos)), f"reads of 40 photos get {wrong}, after: {headline}"


@slow
@known_issue(416, "no stand-ins")
@with_control
def test_a_delay_with_a_capital_m_is_not_taken_for_months(new_cluster, control):
    """`stand_in_after` is "1M", or in the control "1m". A node that refuses to start with it is right too."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, *_, graz = cluster.nodes
    for node in cluster.nodes:
        with (node.dir / "cobble.toml").open("a") as settings:
            print(f'stand_in_after = "1{"m" if control else "M"}"', file=settings)
        node.stop()
        node.start()
        need(eventually(lambda: node.process.poll() is not None or cluster.is_whole(), 60), "a restart")
        if node.process.poll() is not None:
            assert not control and "1M" in node.log.read_text()
            return
    kill(graz)
    assert eventually(lambda: row_of(graz, lyon)["partitions_with_stand_ins"], 120), (
        f"no stand-ins. The log: {lyon.log.read_text()}"
    )


@slow
@known_issue(563, "oslo must keep running")
@with_control
def test_a_removed_node_becomes_safe_to_stop_beside_stand_ins(new_cluster, control):
    """Oslo is removed, and is off when its partitions have moved. Graz dies and gets stand-ins, but not in the
    control. Oslo starts again."""
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(0,) * 5, tuning='stand_in_after = "6s"')
    lyon, _, _, graz, oslo = cluster.nodes
    lyon.store("photo", 100, 200_000)
    time.sleep(3)
    kill(oslo)
    need(lyon.cli("layout", "remove", id_of(oslo)) and lyon.cli("layout", "apply", "--yes"), "a layout")
    need(eventually(lambda: not lyon.status()["moving_partitions"], 60), "the move to end")
    if not control:
        kill_and_await_stand_ins(graz, lyon)
    oslo.start()
    need(eventually(lambda: len(lyon.status()["nodes"]) == 5, 30), "oslo to return")
    assert eventually(lambda: row_of(oslo, lyon)["safe_to_stop"], 50), f"oslo must keep running: {lyon.cli('status')}"
