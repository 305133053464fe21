"""The layout changes while others stand in for a dead node."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.absences import await_stand_ins, kill_and_await_stand_ins, row_of
from support.broken_lines import move_to_the_end
from support.harness import each, eventually, need, slow, with_control
from support.layouts import apply_and_wait, await_absence, join
from support.losses import id_of
from support.steps import FOUR_SITES, add_setting, failures, kill

QUICK_STAND_INS = 'stand_in_after = "5s"'


@with_control
def test_a_change_of_layout_takes_no_quorum_while_others_stand_in(new_cluster, control):
    """Porto is dead, and others stand in for it. Gent is away, except in the control. Then oslo is removed."""
    cluster = new_cluster(
        zones=(*FOUR_SITES, "oslo", "bern"), delays_ms=(0,) * 6, partitions=128, tuning=QUICK_STAND_INS
    )
    lyon, gent, porto, _, oslo, _ = cluster.nodes
    kill(porto)
    await_stand_ins(porto, lyon)
    if not control:
        kill(gent)
        await_absence(gent, lyon)
    need(not lyon.status()["partitions"]["unavailable"] and not lyon.failed_writes(), "every request to succeed")
    need(lyon.cli("layout", "remove", id_of(oslo)), "the removal")
    is_applied = eventually(lambda: lyon.cli("layout", "apply", "--yes"), 15)
    assert is_applied or not control, "a harmless change is refused"
    time.sleep(10)
    assert not lyon.status()["partitions"]["unavailable"], f"failed writes {lyon.failed_writes()}. {lyon.headline()}"


@slow
@with_control
def test_adding_a_node_takes_no_quorum_away_while_others_stand_in(new_cluster, control):
    """Oslo is dead and has stand-ins, except in the control. Graz is away. A second machine is added in lyon."""
    zones = ("lyon", "gent", "porto", "graz", "oslo")
    cluster = new_cluster(zones=zones, delays_ms=(0,) * 5, partitions=240, tuning='stand_in_after = "3s"')
    lyon, _, _, graz, oslo = cluster.nodes
    move_to_the_end(lyon, 240)
    objects = lyon.store("photo", 240, 1000)
    join(cluster, "lyon")
    if not control:
        kill_and_await_stand_ins(oslo, lyon)
        need(eventually(lambda: lyon.status()["safety"] == "safe", 60), "`status` to say that a site can be lost")
    kill(graz)
    need(eventually(lambda: "graz" in lyon.headline(), 30) and not lyon.wrong_reads(objects), "all to be served")
    is_applied = eventually(lambda: lyon.cli("layout", "apply", "--yes"), 10)  # It may be refused.
    assert is_applied or not control
    time.sleep(20)
    assert not (failed := lyon.wrong_reads(objects)), f"20 s after the change, of 240 reads {failed}: {lyon.headline()}"


@slow
@with_control
def test_replacing_a_dead_node_takes_no_quorum_away(new_cluster, control):
    """Two of porto's four nodes die in turn, and get stand-ins. The control loses only the first. Gent is away when
    the first one's time is up."""
    zones, tuning = ("lyon", "gent") + ("porto",) * 4, 'stand_in_after = "40s"\nreplace_node_after = "100s"'
    cluster = new_cluster(zones=zones, delays_ms=(0,) * 6, partitions=96, tuning=tuning)
    lyon, gent, first, second, *_ = cluster.nodes
    move_to_the_end(lyon, 96)
    paths = list(lyon.store("photo", 96, 1000))
    dead = [first] if control else [first, second]
    kill(first)
    if not control:
        time.sleep(25)
        kill(second)
    each(lambda node: await_stand_ins(node, lyon), dead)
    is_relieved = lambda: lyon.status()["safety"] == "safe"
    need(eventually(is_relieved, 80), "stand-ins")
    kill(gent)
    is_in_layout = lambda: row_of(first, lyon).get("in_layout")
    need(is_in_layout(), "gent to go before the replacement")
    with ThreadPoolExecutor(200) as pool:
        reads, unavailable = [], 0

        def read_on():
            nonlocal unavailable
            reads.extend(pool.submit(lyon.s3, "GET", path) for path in random.sample(paths, 20))
            unavailable = max(unavailable, lyon.status()["partitions"]["unavailable"])

        need(eventually(lambda: read_on() or not is_in_layout(), 90), "the first node to be replaced")
        eventually(read_on, 10)
    failed = failures(read.result() for read in reads)
    assert not failed and not unavailable, f"{unavailable} of 96 partitions had no quorum, and reads failed: {failed}"


@slow
@with_control
@pytest.mark.parametrize("by", ["itself", "operator"])
def test_a_dead_node_is_not_replaced_by_a_stand_in_that_has_no_room(new_cluster, by, control):
    """Lyon has two nodes of 60 MB, and members store 63 MB. One dies. In the control nobody stands in for it."""
    tuning = ("" if control else QUICK_STAND_INS) + ('\nreplace_node_after = "25s"' if by == "itself" else "")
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
    await_absence(second, lyon) if control else await_stand_ins(second, lyon)
    if by == "operator":
        need(lyon.cli("layout", "remove", dead), "the removal")
        lyon.cli("layout", "apply", "--yes")
    is_out = lambda: all(node["id"] != dead for node in json.loads(lyon.cli("layout", "show", "--json"))["nodes"])
    if eventually(is_out, 35 if by == "itself" else 1):
        eventually(lambda: "full" in lyon.headline() or "unable" in lyon.headline(), 20)
    assert not is_out(), f"63 MB are stored, and lyon is left with 60 MB. {lyon.headline()}"


@slow
@with_control
def test_a_new_node_elsewhere_does_not_fill_a_stand_in(new_cluster, control):
    """Porto's large node is dead, and its small one stands in. In the control that has room. Then a node joins in
    gent."""
    cluster = new_cluster(capacity="1GB", tuning=QUICK_STAND_INS)
    lyon, _, dead = cluster.nodes
    join(cluster, "porto", "60MB" if control else "15MB", tuning=QUICK_STAND_INS)
    apply_and_wait(lyon)
    lyon.store("photo", 160, 250_000)
    need(lyon.cli("wait", "--timeout", "60s"), "three copies")
    kill(dead)
    await_stand_ins(dead, lyon)
    need(eventually(lambda: lyon.status()["safety"] == "safe", 30), "any one site to be expendable")
    join(cluster, "gent", "1GB", tuning=QUICK_STAND_INS)
    is_applied = eventually(lambda: lyon.cli("layout", "apply", "--yes"), 10)
    assert is_applied or not control, "a harmless change is refused"
    assert lyon.cli("wait", "--timeout", "30s"), (
        f"{lyon.status()['moving_partitions']} partitions still move. {lyon.headline()}"
    )


@slow
@with_control
def test_a_trust_list_leaves_no_stand_in_with_the_stolen_nodes_share(new_cluster, control):
    """Porto's large node is stolen, and its small one stands in. In the control the operators act before it does."""
    tuning = "" if control else QUICK_STAND_INS
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(0,) * 5, partitions=64, tuning=tuning)
    lyon, _, stolen, *_ = cluster.nodes
    small = join(cluster, "porto", "10GB", tuning=tuning)
    apply_and_wait(lyon)
    kill(stolen)
    await_absence(stolen, lyon) if control else await_stand_ins(stolen, lyon)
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
    share = row_of(small, lyon)["partitions"]
    assert room > 100, f"410 GB of nodes have room for {room:.0f} GB, and the small one has {share} partitions"


@slow
@with_control
def test_a_change_of_layout_takes_no_quorum_while_a_disk_refills(new_cluster, control):
    """Porto is dead, and others stand in for it. Gent refills a new disk over a thin line, except in the control. Then
    graz and oslo are removed, which leaves no site to stand in."""
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(0,) * 5, tuning=QUICK_STAND_INS)
    lyon, gent, porto, *leavers = cluster.nodes
    move_to_the_end(lyon, 16)
    lyon.store("note", 2000, 16_000)
    kill_and_await_stand_ins(porto, lyon)
    if not control:
        kill(gent)
        gent.wipe("meta", "blocks")
        add_setting(gent, "site_receive_mbit = 1")
        gent.start()
        need(eventually(lambda: gent.status().get("recovering_partitions"), 30), "gent to refill")
    need(not lyon.status()["partitions"]["unavailable"], "every partition to have a quorum")
    need(lyon.cli("layout", "remove", *map(id_of, leavers)), "the removals")
    is_applied = eventually(lambda: lyon.cli("layout", "apply", "--yes"), 15)
    assert is_applied or not control, "a harmless change is refused"
    time.sleep(10)
    assert not lyon.status()["partitions"]["unavailable"], lyon.headline()
