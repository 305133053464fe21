"""Folders that are put back from a copy, or only moved."""

import shutil
import time

import pytest
from support.folders import copy, only_what_differs
from support.harness import Node, each, eventually, known_issue, need, slow, with_control
from support.losses import accept_loss, confirm_folders, move_folder
from support.snapshots import store_and_restore
from support.steps import add_setting, kill


def into_a_new_folder(backup, folder):
    shutil.rmtree(folder)
    copy(backup, folder)


@pytest.mark.parametrize("restore", [into_a_new_folder, only_what_differs, None], ids=["new", "in_place", "control"])
def test_a_folder_restored_while_its_only_witness_is_away_brings_nothing_back(new_cluster, restore):
    """gent is away from before the copy until after the deletions, and lyon from then on."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    kept, doomed = lyon.store("kept", 30, 1000), lyon.store("doomed", 30, 1000)
    time.sleep(3)
    gent.stop()
    porto.stop()
    copy(porto.dir, backup := cluster.root / "backup")
    porto.start()
    need(eventually(lambda: not porto.wrong_reads(kept), 60), "porto to restart")
    need(set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}, "its deletions to succeed")
    lyon.stop()
    porto.stop()
    if restore:
        restore(backup, porto.dir)
    gent.start()
    porto.start()
    need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
    time.sleep(8)

    objects = kept | dict.fromkeys(doomed)
    for node in (gent, porto):
        wrong = node.wrong_reads(objects)
        assert wrong.keys() <= ({503} if restore else set()), f"wrong reads through {node.zone}: {wrong}"
    lyon.start()
    assert eventually(cluster.is_whole, 60)
    lyon.stop()
    assert not porto.wrong_reads(objects)


@pytest.mark.parametrize(("moved", "to"), [(1, "machine"), (2, "disk"), (3, "disk"), (3, "machine")])
def test_moved_folders_lose_nothing_and_only_several_need_a_command(new_cluster, moved, to):
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    objects = lyon.store("small", 50, 1000) | lyon.store("large", 5, 100_000)
    for node in cluster.nodes[:moved]:
        node.stop()
        node.dir.rename(old := cluster.root / f"old-{node.zone}")
        copy(old, node.dir)
        if to == "machine":
            node.env["XDG_CACHE_HOME"] = cluster.root / f"new-{node.zone}"
    for node in cluster.nodes[:moved]:
        node.start()
    asked = cluster.nodes[:moved] if moved > 1 else []
    assert eventually(lambda: confirm_folders(*asked) and cluster.is_whole(), 60), lyon.headline()
    assert not lyon.wrong_reads(objects) and not lyon.failed_writes()

    # From now on they are ordinary folders, which count after a power cut even with a site away.
    for node in cluster.nodes:
        node.process.kill()
        node.process.wait()
    for node in cluster.nodes[:2]:
        node.start()
    assert eventually(lambda: not lyon.wrong_reads(objects), 60)


@slow
@known_issue(575, "it waits for an operator")
@with_control
def test_three_folders_that_are_moved_at_once_need_no_command(new_cluster, control):
    """In the control they stay where they are."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    objects = lyon.store("note", 20, 1000)
    kill(*cluster.nodes)
    for node in [] if control else cluster.nodes:
        move_folder(node)
    each(Node.start, cluster.nodes)
    assert eventually(cluster.is_whole, 60), f"it waits for an operator: {lyon.headline()}"
    assert not lyon.wrong_reads(objects)


def restore_at_once(cluster, count):
    """porto misses some uploads, and the whole run of the others. Returns the older objects, and those."""
    lyon, gent, _ = cluster.nodes
    older = lyon.store("older", 20, 1000)
    each(Node.stop, cluster.nodes)
    backups = {node: shutil.copytree(node.dir / "meta", cluster.root / node.zone) for node in cluster.nodes[:count]}
    each(Node.start, [lyon, gent])
    need(eventually(lambda: lyon.s3("PUT", "/photos/probe").status == 200, 60), "two sites to serve")
    newer = lyon.store("newer", 20, 1000)
    each(Node.stop, [lyon, gent])
    for node, backup in backups.items():
        node.wipe("meta")
        backup.rename(node.dir / "meta")
    each(Node.start, cluster.nodes)
    need(eventually(lambda: all(node.status() for node in cluster.nodes), 60), "all to start")
    eventually(cluster.is_whole, 20)
    return older, newer


@pytest.mark.parametrize("count", [2, 3])
def test_folders_that_are_restored_at_once_lose_no_write_in_silence(new_cluster, count):
    cluster = new_cluster()
    older, newer = restore_at_once(cluster, count)
    porto = cluster.nodes[2]
    assert 404 not in porto.wrong_reads(newer)
    assert porto.status()["safety"] != "safe"
    accept_loss(porto)
    assert eventually(cluster.is_whole, 60)
    assert not porto.wrong_reads(older)


@slow
def test_machines_that_are_restored_with_their_notes_lose_no_write_in_silence(new_cluster):
    """They are then stopped and moved, which must not make them pass for the latest."""
    cluster = new_cluster()
    each(Node.stop, cluster.nodes)
    folders = [folder for node in cluster.nodes for folder in (node.dir, node.env["XDG_CACHE_HOME"])]
    for folder in folders:
        copy(folder, f"{folder}-backup")
    each(Node.start, cluster.nodes)
    need(eventually(cluster.is_whole, 60), "a restart")
    newer = cluster.nodes[0].store("newer", 10, 1000)
    each(Node.stop, cluster.nodes)
    for folder in folders:
        into_a_new_folder(f"{folder}-backup", folder)
    for _ in range(2):
        each(Node.start, cluster.nodes)
        need(eventually(lambda: all(node.status() for node in cluster.nodes), 60), "all to start")
        assert not eventually(lambda: 404 in cluster.nodes[2].wrong_reads(newer), 30), "objects read as absent"
        each(Node.stop, cluster.nodes)
        for node in cluster.nodes:
            move_folder(node)


@with_control
def test_backups_from_before_a_run_on_other_machines_lose_no_write_in_silence(new_cluster, control):
    """lyon and gent take uploads on other machines, or in the control on their own, while porto is off. Then their own
    machines get back the folders as they had left them."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    each(Node.stop, cluster.nodes)
    homes = {node: node.env["XDG_CACHE_HOME"] for node in (lyon, gent)}
    for node, home in homes.items():
        copy(node.dir, f"{node.dir}-backup")
        node.env["XDG_CACHE_HOME"] = home if control else cluster.root / f"other-{node.zone}"
    each(Node.start, homes)
    need(eventually(lambda: lyon.s3("PUT", "/photos/probe").status == 200, 60), "two sites to serve")
    newer = lyon.store("newer", 10, 1000)
    each(Node.stop, homes)
    for node, home in homes.items():
        into_a_new_folder(f"{node.dir}-backup", node.dir)
        node.env["XDG_CACHE_HOME"] = home
    each(Node.start, cluster.nodes)
    need(eventually(lambda: all(node.status() for node in cluster.nodes), 60), "all to start")
    assert not eventually(lambda: 404 in porto.wrong_reads(newer), 20), "objects read as absent"


@pytest.mark.parametrize("case", ["doubt_every_start", "moved", "control"])
def test_a_restart_beside_a_replaced_disk_needs_no_accepted_loss(new_cluster, case):
    """Porto's disk is replaced by an empty one. Lyon stops cleanly and starts again, and has lost nothing."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("photo", 100, 30_000)
    kill(porto)
    porto.wipe("meta", "blocks")
    lyon.stop()
    if case == "doubt_every_start":
        add_setting(lyon, "doubt_every_start = true")
    if case == "moved":
        move_folder(lyon)
    each(Node.start, [lyon, porto])
    asked = [] if case == "control" else [lyon]
    assert eventually(lambda: confirm_folders(*asked) and cluster.is_whole(), 60), gent.headline()
    lyon.stop()
    assert not porto.wrong_reads(objects)


def test_a_backup_beside_a_replaced_disk_loses_no_write_in_silence(new_cluster):
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    newer = store_and_restore(lyon, gent)
    gent.wipe("meta", "blocks")
    each(Node.start, cluster.nodes)
    need(eventually(lambda: all(node.status() for node in cluster.nodes), 60), "all to start")
    assert not eventually(lambda: 404 in porto.wrong_reads(newer), 15), "objects read as absent"
