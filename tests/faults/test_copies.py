"""Folders that are put back from a copy, or only moved."""

import shutil
import subprocess
import time

import pytest
from harness import Node, each, eventually, known_issue, need
from losses import accept_loss


def copy(source, destination):
    subprocess.run(["cp", "-a", f"{source}/.", destination], check=True)


def into_a_new_folder(backup, folder):
    shutil.rmtree(folder)
    copy(backup, folder)


def only_what_differs(backup, folder):
    """As `rsync -a --delete --inplace` would: no file that stays gets a new inode, and equal ones are not touched."""
    for path in folder.rglob("*"):
        if path.is_file() and not (backup / path.relative_to(folder)).exists():
            path.unlink()
    for path in filter(lambda path: path.is_file(), backup.rglob("*")):
        target = folder / path.relative_to(backup)
        if not target.exists() or target.read_bytes() != path.read_bytes():
            shutil.copy2(path, target)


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


@pytest.mark.parametrize("moved", [1, 2, 3])
def test_folders_that_were_only_moved_lose_nothing_and_only_two_need_a_command(new_cluster, moved):
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    objects = lyon.store("small", 50, 1000) | lyon.store("large", 5, 100_000)
    for node in cluster.nodes[:moved]:
        node.stop()
        node.dir.rename(old := cluster.root / f"old-{node.zone}")
        copy(old, node.dir)
    for node in cluster.nodes[:moved]:
        node.start()
    confirmed = lambda: moved != 2 or lyon.cli("layout", "confirm-folder", "--yes")
    assert eventually(lambda: confirmed() and cluster.is_whole(), 60), lyon.headline()
    assert not lyon.wrong_reads(objects) and not lyon.failed_writes()

    # From now on they are ordinary folders, which count after a power cut even with a site away.
    for node in cluster.nodes:
        node.process.kill()
        node.process.wait()
    for node in cluster.nodes[:2]:
        node.start()
    assert eventually(lambda: not lyon.wrong_reads(objects), 60)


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


def test_two_folders_that_are_restored_at_once_lose_no_write_in_silence(new_cluster):
    cluster = new_cluster()
    older, newer = restore_at_once(cluster, 2)
    porto = cluster.nodes[2]
    assert 404 not in porto.wrong_reads(newer)
    assert porto.status()["safety"] != "safe"
    accept_loss(porto)
    assert eventually(cluster.is_whole, 60)
    assert not porto.wrong_reads(older)


@known_issue(520, "acknowledged objects read as absent")
def test_three_folders_that_are_restored_at_once_lose_no_write_in_silence(new_cluster):
    cluster = new_cluster()
    _, newer = restore_at_once(cluster, 3)
    assert not eventually(lambda: 404 in cluster.nodes[2].wrong_reads(newer), 60), "acknowledged objects read as absent"
