"""Nodes whose share has gone with their only data disk."""

import os
import time

from support.absences import kill_and_await_stand_ins, row_of
from support.data_disks import BadDisk
from support.harness import each, eventually, need, slow, with_control
from support.steps import FOUR_SITES, enable_versioning, failures, kill, move, outcome, stage


def is_safe(node):
    return (status := node.status()).get("safety") == "safe" and not status["moving_partitions"]


@slow
@with_control
def test_buckets_are_made_after_a_power_cut_with_dead_idle_nodes_in_two_sites(new_cluster, control):
    """Two nodes lose their data disks and so their shares, except in the control, and are switched off."""
    zones = ("lyon", "lyon", "gent", "gent", "porto", "porto")
    cluster = new_cluster(zones=zones, delays_ms=(0,) * 6, tuning='stand_in_after = "6s"\nshrink_after = "5s"')
    lyon, first, gent, second, *porto = cluster.nodes
    disks = {node: BadDisk(node, node.dir / "blocks") for node in (first, second)}
    for node in disks:
        node.restart()
    objects = lyon.store("photo", 40, 50_000)
    for node, disk in disks.items():
        if not control:
            disk.set("errors")
            need(eventually(lambda: row_of(node, lyon)["partitions"] == 0 and is_safe(lyon), 60), "its share to go")
    for node in disks:
        kill_and_await_stand_ins(node, lyon)
        time.sleep(40)
        need(eventually(lambda: is_safe(lyon), 90), "`status` to say that a site can be lost")
    living = [lyon, gent, *porto]
    kill(*living)
    for node in living:
        node.start()
    made = eventually(lambda: lyon.s3("PUT", "/another").status == 200, 90)
    got = bool(made), bool(lyon.cli("key", "create", "new")), lyon.wrong_reads(objects)
    assert got == (True, True, {}), f"{got}: {outcome(lyon.s3('PUT', '/another'))}\n{lyon.cli('status')}"


@slow
@with_control
def test_a_share_follows_its_disk_beside_a_dead_node_that_had_no_share(new_cluster, control):
    """Gent's data disk dies, except in the control, and it is switched off. Then Porto's dies."""
    tuning = 'stand_in_after = "6s"\nshrink_after = "5s"'
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(0,) * 5, tuning=tuning)
    lyon, gent, porto, *_ = cluster.nodes
    first, second = (BadDisk(node, node.dir / "blocks") for node in (gent, porto))
    gent.restart(), porto.restart()
    lyon.store("photo", 40, 50_000)
    if not control:
        first.set("errors")
        need(eventually(lambda: row_of(gent, lyon)["partitions"] == 0 and is_safe(lyon), 60), "its share to go")
    kill_and_await_stand_ins(gent, lyon)
    time.sleep(10)
    need(eventually(lambda: is_safe(lyon), 90), "`status` to say that a site can be lost")
    second.set("errors")
    assert eventually(lambda: row_of(porto, lyon)["partitions"] == 0, 90), lyon.cli("status")


@slow
@with_control
def test_a_site_can_go_away_beside_a_dead_node_that_had_no_share(new_cluster, control):
    """Gent's data disk dies, except in the control, and its share goes. It is switched off for the repair."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='stand_in_after = "6s"\nshrink_after = "5s"')
    lyon, gent, porto, _ = cluster.nodes
    disk = BadDisk(gent, gent.dir / "blocks")
    gent.restart()
    objects = lyon.store("photo", 40, 50_000)
    if not control:
        disk.set("errors")
        need(
            eventually(lambda: row_of(gent, lyon)["partitions"] == 0 and not lyon.status()["moving_partitions"], 60),
            "its share to go",
        )
    kill(gent)
    time.sleep(10)
    eventually(lambda: lyon.status()["safety"] == "safe", 60)
    before = lyon.headline()
    kill(porto)
    time.sleep(8)
    got = (
        lyon.wrong_reads(objects),
        lyon.s3("PUT", "/another").status,
        bool(lyon.cli("key", "revoke", cluster.key.access_key)),
    )
    assert got == ({}, 200, True), f"reads, CreateBucket and a revocation: {got}. Before: {before}"


@slow
@with_control
def test_a_node_without_a_data_disk_is_no_stand_in(new_cluster, control):
    """A node's only data disk dies, except in the control, and its share goes. Then its mate dies, and a site."""
    zones = ("lyon", "gent", "porto", "porto", "graz")
    cluster = new_cluster(zones=zones, delays_ms=(0,) * 5, tuning='stand_in_after = "6s"\nshrink_after = "5s"')
    lyon, gent, ailing, dead, _ = cluster.nodes
    disk = BadDisk(ailing, ailing.dir / "blocks")
    ailing.restart()
    enable_versioning(lyon)
    need(move(lyon, 16) and eventually(lambda: not stage(lyon), 60), "a move")
    objects = lyon.store("photo", 60, 50_000)
    if not control:
        disk.set("errors")
        need(eventually(lambda: row_of(ailing, lyon)["partitions"] == 0, 60), "its share to go")
    is_safe = lambda: (status := lyon.status())["safety"] == "safe" and not status["moving_partitions"]
    need(eventually(is_safe, 60), "`status` to say that a site can be lost")
    kill_and_await_stand_ins(dead, lyon)
    eventually(is_safe, 30)
    before = lyon.headline()
    upload = lambda: each(lambda path: lyon.s3("PUT", path, os.urandom(50_000)), objects, 60)
    need(not failures(upload()), "its uploads")
    kill(gent)
    time.sleep(1)
    failed = failures(upload() + upload())
    assert not failed and "any one site" in before, f"uploads get {failed}. Before: {before}"


@slow
def test_a_dead_site_gets_stand_ins_beside_another_that_had_no_share(new_cluster):
    tuning = 'stand_in_after = "6s"\nshrink_after = "5s"'
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(0,) * 5, tuning=tuning)
    lyon, gent, porto, *_ = cluster.nodes
    disk = BadDisk(gent, gent.dir / "blocks")
    gent.restart()
    lyon.store("photo", 40, 50_000)
    disk.set("errors")
    need(eventually(lambda: row_of(gent, lyon)["partitions"] == 0, 60), "its share to go")
    need(eventually(lambda: not lyon.status()["moving_partitions"], 60), "the move to end")
    kill(gent, porto)
    assert eventually(lambda: row_of(porto, lyon)["partitions_with_stand_ins"], 60), lyon.cli("status")
