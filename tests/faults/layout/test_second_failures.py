"""A node or a disk is dead, and something else fails."""

import time

import pytest
from support.absences import id_of, kill_and_await_stand_ins
from support.cuts import settings_fail
from support.harness import Node, each, eventually, need, slow, with_control
from support.injector import Disk
from support.layouts import await_absence, stand_ins_after
from support.steps import cut_off, kill, move, stage


def stood_in(asked, node_id):
    """In how many partitions another node stands in for that one."""
    return next(row for row in asked.status()["nodes"] if row["id"] == node_id)["partitions_with_stand_ins"]


def has_stand_ins(asked, node_id):
    return stood_in(asked, node_id) > 0 and asked.status()["moving_partitions"] == 0


@slow
@with_control
def test_buckets_can_be_made_with_a_site_away_and_a_node_dead(new_cluster, control):
    """One of lyon's two nodes is dead, and the other stands in for it. Porto is away. Gent reboots, except in the
    control."""
    lyon, gent, porto, second = new_cluster(zones=("lyon", "gent", "porto", "lyon"), tuning=stand_ins_after(5)).nodes
    kill_and_await_stand_ins(second, lyon)
    need(eventually(lambda: lyon.status()["safety"] == "safe", 60), "any one site to be expendable")
    kill(porto)
    await_absence(porto, lyon)
    if not control:
        gent.stop()
        time.sleep(6)
        gent.start()
    need(eventually(lambda: not lyon.failed_writes(), 30), "uploads to succeed")
    reply = eventually(lambda: (reply := lyon.s3("PUT", "/another")).status == 200 and reply, 25) or lyon.s3(
        "PUT", "/another"
    )
    assert reply.status == 200, f"CreateBucket gets {reply}"
    assert lyon.cli("account", "create", "ada")


@slow
@with_control
def test_buckets_are_made_with_a_dead_node_and_a_site_away_after_a_short_cut(new_cluster, control):
    """Others stand in for one of porto's nodes, and gent is away. Lyon's line drops for 5 s, except in the control."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), tuning=stand_ins_after(3))
    lyon, gent, porto, second = cluster.nodes
    objects = lyon.store("photo", 20, 1000)
    kill_and_await_stand_ins(second, lyon)
    need(eventually(lambda: lyon.status()["safety"] == "safe", 60), "`status` to say that a site can be lost")
    kill(gent)
    need(eventually(lambda: not settings_fail(lyon, "before"), 30), "settings to work with gent away")
    if not control:
        with cut_off(lyon):
            time.sleep(5)
    need(eventually(lambda: not lyon.wrong_reads(objects), 20), "the cut to be over")
    for node in (lyon, porto):
        works = eventually(lambda: not settings_fail(node, "after"), 45)
        assert works, f"45 s after the cut, through {node.zone}: {settings_fail(node, 'after')}; {node.headline()}"


@slow
@with_control
def test_buckets_are_made_after_a_power_cut_with_dead_nodes_in_two_sites(new_cluster, control):
    """No site is away. Others stand in for one node of porto and, except in the control, for one of gent."""
    cluster = new_cluster(
        zones=("lyon", "gent", "porto", "gent", "porto"), delays_ms=(0,) * 5, tuning=stand_ins_after(3)
    )
    lyon = cluster.nodes[0]
    objects = lyon.store("photo", 20, 1000)
    for node in cluster.nodes[4 if control else 3 :]:
        kill_and_await_stand_ins(node, lyon)
    running = [node for node in cluster.nodes if node.process.poll() is None]
    kill(*running)
    each(lambda node: node.start(), running)
    need(eventually(lambda: not lyon.wrong_reads(objects), 40), "the nodes to start")
    works = eventually(lambda: not settings_fail(lyon, "after"), 45)
    assert works, f"45 s after the start: {settings_fail(lyon, 'after')}; {lyon.headline()}"


@slow
@with_control
def test_a_buckets_move_goes_on_when_the_disk_of_the_node_that_began_it_dies(new_cluster, control):
    """In the control the whole node dies."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), tuning=stand_ins_after(3))
    lyon, _, porto, _ = cluster.nodes
    disk, own = Disk(porto, seed=0), id_of(porto)
    porto.restart()
    need(
        eventually(lambda: not stood_in(lyon, own) and not lyon.status()["moving_partitions"], 60), "a cluster at rest"
    )
    objects = lyon.store("photo", 50, 1000)
    need(move(porto, 8), "a move to begin")
    need(eventually(lambda: stage(lyon) == "draining", 20), "the move's second stage")
    kill(porto) if control else disk.set("write_error", 1)
    lyon.store("more", 20, 1000)
    need(eventually(lambda: has_stand_ins(lyon, own) and lyon.status()["safety"] == "safe", 60), "stand-ins")
    assert eventually(lambda: stage(lyon) is None, 120), (
        f"after 120 s the move is still {stage(lyon)}: {lyon.headline()}"
    )
    assert not lyon.wrong_reads(objects)


def add_nodes(cluster, *zones, tuning=""):
    """The nodes that were there before remain their sites' voters."""
    first = cluster.nodes[0]
    for zone in zones:
        node = Node(cluster, zone)
        need(node.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
        with (node.dir / "cobble.toml").open("a") as settings:
            print(f"\n[tuning]\n{tuning}", file=settings)
        node.start()
    need(
        eventually(lambda: sum(row["up"] for row in first.status()["nodes"]) == len(cluster.nodes), 30), "them to join"
    )
    need(eventually(lambda: first.cli("layout", "apply", "--yes"), 30), "a layout")
    need(eventually(lambda: not first.status()["moving_partitions"] and cluster.is_whole(), 60), "its moves to end")


@slow
@with_control
def test_a_dead_node_gets_stand_ins_after_a_disk_has_died_in_another_site(new_cluster, control):
    """The disk of one of porto's two nodes dies, or in the control that node. Later one of gent's two nodes dies."""
    cluster = new_cluster(tuning=stand_ins_after(3))
    lyon, gent, porto = cluster.nodes
    disk, porto_id, gent_id = Disk(porto, seed=0), id_of(porto), id_of(gent)
    porto.restart()
    add_nodes(cluster, "gent", "porto", tuning=stand_ins_after(3))
    kill(porto) if control else disk.set("write_error", 1)
    objects = lyon.store("photo", 50, 1000)
    need(eventually(lambda: has_stand_ins(lyon, porto_id) and lyon.status()["safety"] == "safe", 60), "stand-ins")
    kill(gent)
    assert eventually(lambda: has_stand_ins(lyon, gent_id), 45), f"none after 15 times the delay: {lyon.headline()}"
    kill(cluster.nodes[4])
    assert not lyon.wrong_reads(objects)


@slow
@with_control
def test_a_second_dead_node_gets_stand_ins_where_each_site_has_one(new_cluster, control):
    """Seven homes have one machine each. One is dead and has stand-ins, except in the control. Then another dies."""
    zones = ("lyon", "gent", "porto", "graz", "oslo", "bern", "cork")
    cluster = new_cluster(zones=zones, delays_ms=(0,) * 7, partitions=35, tuning=stand_ins_after(3))
    lyon, *_, bern, cork = cluster.nodes
    if not control:
        kill_and_await_stand_ins(cork, lyon)
        need(eventually(lambda: lyon.status()["safety"] == "safe", 60), "`status` to say that a site can be lost")
    bern_id = id_of(bern)
    kill(bern)
    assert eventually(lambda: has_stand_ins(lyon, bern_id), 45), f"none after 15 times the delay: {lyon.headline()}"


@slow
@with_control
@pytest.mark.parametrize("day", [20, 8])
def test_a_dead_node_is_replaced_although_the_others_restart_every_night(new_cluster, day, control):
    """Each night the three living nodes restart, one after another, except in the control. A day takes seconds here."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), tuning=f'replace_node_after = "{3 * day}s"')
    *living, dead = cluster.nodes
    first, dead_id = living[0].status()["layout_version"], id_of(dead)
    kill(dead)
    began = time.monotonic()

    def is_replaced():
        """`status` lists a silent node until it is retired."""
        status = living[0].status()
        return status.get("layout_version", first) > first and all(row["id"] != dead_id for row in status["nodes"])

    for night in range(1, 10):
        if eventually(is_replaced, began + night * day - time.monotonic()):
            break
        for node in [] if control else living:
            node.stop()
            node.start()
            need(eventually(lambda: node.s3("HEAD", "/photos").status == 200, 30), f"{node.zone} to restart")

    assert is_replaced(), f"after {(time.monotonic() - began) / day:.0f} days the dead node is still in the layout"
