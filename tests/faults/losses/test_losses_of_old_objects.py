"""A loss is accepted after old objects were rewritten, by a bucket's move or under a newer version."""

import time

from support.harness import each, eventually, need, slow, with_control
from support.injector import hold_the_same
from support.layouts import await_absence
from support.losses import accept_loss
from support.steps import (
    FOUR_SITES,
    add_setting,
    answered,
    done,
    enable_versioning,
    entries,
    kill,
    move,
    stage,
    versions,
)


def notes_on(node):
    return {it["key"] for it in entries(node) if it["key"].startswith("note") and not it["deleted"]}


def replace_disks(nodes):
    kill(*nodes)
    for node in nodes:
        node.wipe("meta", "blocks")
        node.start()


def fill_one_shard(cluster, count):
    """Returns the objects, the three nodes that hold them all, and the fourth."""
    first = cluster.nodes[0]
    need(move(first, 1) and eventually(lambda: stage(first) is None, 90), "one shard")
    objects = first.store("note", count, 2000)
    holders = lambda: [node for node in cluster.nodes if len(notes_on(node)) == count]
    need(eventually(lambda: len(holders()) == 3, 60), "three copies")
    replicas = holders()
    return objects, replicas, next(node for node in cluster.nodes if node not in replicas)


@slow
@with_control
def test_accept_loss_keeps_old_objects_whose_bucket_moved_while_the_survivor_was_away(new_cluster, control):
    """The objects have three copies, and never change. In the control their bucket does not move."""
    cluster = new_cluster(zones=FOUR_SITES, delays_ms=(50,) * 4)
    objects, (survivor, *lost), other = fill_one_shard(cluster, 600)
    need(control or (move(other, 16) and eventually(lambda: stage(other) == "copying", 60)), "a move")
    kill(survivor)
    await_absence(survivor, other)
    eventually(lambda: stage(other) is None, 45)
    replace_disks(lost)
    survivor.start()
    need(eventually(survivor.status, 30), "the survivor to start")
    time.sleep(10)
    before = len(notes_on(survivor))
    accept_loss(other)
    eventually(cluster.is_whole, 60)
    eventually(lambda: not other.wrong_reads(objects), 10)
    wrong = other.wrong_reads(objects)
    assert not wrong, (
        f"of 600 old objects {wrong}. The survivor had {before} before the command, "
        f"and has {len(notes_on(survivor))}. {other.headline()}"
    )


@slow
@with_control
def test_nor_are_they_lost_if_the_survivor_runs_behind_a_thin_line(new_cluster, control):
    """Three sites, and nobody is ever away."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("note", 1000, 16_000)
    need(eventually(lambda: len(notes_on(porto)) == len(objects), 60), "three copies")
    add_setting(porto, "site_receive_mbit = 1")
    porto.restart()
    need(control or (move(lyon, 16) and eventually(lambda: stage(lyon) == "copying", 120)), "a move")
    eventually(lambda: stage(lyon) is None, 60)
    replace_disks([lyon, gent])
    time.sleep(10)
    before = len(notes_on(porto))
    accept_loss(porto)
    eventually(cluster.is_whole, 60)
    wrong = lyon.wrong_reads(objects)
    assert 404 not in wrong, f"of 1000 old objects {wrong}. The survivor had {before}. {lyon.headline()}"
    assert eventually(lambda: stage(lyon) is None, 600), "the move does not end"
    assert not lyon.wrong_reads(objects)


@slow
@with_control
def test_a_move_ends_after_accept_loss_and_undoes_no_later_deletion(new_cluster, control):
    """The bucket has one shard. The fourth site is off when it begins to move, except in the control. Two replicas lose
    their disks before anything is copied. The third has every object. Half of the objects are deleted once the
    cluster has recovered."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='collection_delay = "2s"')
    objects, (third, *lost), fourth = fill_one_shard(cluster, 200)
    if not control:
        kill(fourth)
        await_absence(fourth, third)
    need(move(third, 16) and eventually(lambda: stage(third) == "draining", 40), "the move to begin")
    time.sleep(4)
    kill(fourth)
    replace_disks(lost)
    fourth.start()
    time.sleep(20)
    accept_loss(third)
    need(eventually(lambda: not third.wrong_reads(objects), 30), "every object to outlast the loss")
    need(eventually(lambda: stage(third) in ("copying", "clearing", None), 90), "the move to go on")
    deleted = dict.fromkeys(list(objects)[:100])
    each(lambda path: done(answered(lambda: third.s3("DELETE", path))), deleted)
    need(not third.wrong_reads(deleted), "the deleted objects to be gone at first")
    back = eventually(lambda: third.wrong_reads(deleted).get(200), 60)
    time.sleep(5 if back else 0)
    wrong = [node.wrong_reads(objects | deleted) for node in cluster.nodes]
    assert not back, f"deleted objects are back. Wrong at each node: {wrong}. The move's stage is {stage(third)}"
    assert not any(wrong), wrong
    assert stage(third) is None, f"the move does not end. {third.headline()}"


@slow
@with_control
def test_accept_loss_keeps_old_versions_that_were_replaced_while_the_survivor_was_away(new_cluster, control):
    """The survivor returns behind a thin line, and reads bring it the new versions long before repair brings the
    archived ones. In the control nothing is replaced."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    enable_versioning(lyon)
    objects = lyon.store("note", 500, 16_000)
    old = {f"/photos/{key}?versionId={ids[0]}": objects[f"/photos/{key}"] for key, ids in versions(lyon).items()}
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    add_setting(porto, "site_receive_mbit = 1")
    porto.stop()
    newest = objects if control else lyon.store("note", 500, 10)
    porto.start()
    need(eventually(porto.status, 30), "porto to start")
    each(lambda path: porto.s3("HEAD", path), list(newest)[::5], threads=50)
    replace_disks([lyon, gent])
    time.sleep(10)
    accept_loss(porto)
    eventually(cluster.is_whole, 60)
    wrong = lyon.wrong_reads(old)
    assert 404 not in wrong, f"of 500 old versions {wrong}"
