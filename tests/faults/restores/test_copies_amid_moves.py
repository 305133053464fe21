"""A folder that counts as a copy, beside an emptied disk, while the layout or a bucket is moving."""

import shutil

import pytest
from support.harness import Node, each, eventually, need, slow
from support.layouts import join
from support.losses import confirm_folders, move_folder
from support.steps import answered, done, move, stage

amid_either_move = pytest.mark.parametrize("moving", ["layout", "bucket"])


def change_amid_a_move(cluster, moving):
    """Porto is off, which holds the move up. The others take deletions and uploads, and stop. Gent loses its disk."""
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("old", 60, 3000)
    if moving == "layout":
        join(cluster, "graz")
    porto.stop()
    need(lyon.cli("layout", "apply", "--yes") if moving == "layout" else move(lyon, 3), "a move to begin")
    deleted = dict.fromkeys(list(objects)[:30])
    each(lambda path: done(answered(lambda: lyon.s3("DELETE", path))), deleted)
    objects |= deleted | lyon.store("new", 30, 3000)
    each(Node.stop, [lyon, gent])
    gent.wipe("meta", "blocks")
    return objects


@slow
@amid_either_move
def test_a_moved_folder_needs_only_its_confirmation(new_cluster, moving):
    cluster = new_cluster(partitions=8)
    lyon, gent, porto = cluster.nodes
    objects = change_amid_a_move(cluster, moving)
    move_folder(lyon)
    each(Node.start, [lyon, gent, porto])
    assert eventually(lambda: confirm_folders(lyon) and cluster.is_whole(), 120), porto.headline()
    assert eventually(lambda: not stage(lyon), 120), stage(lyon)
    assert not porto.wrong_reads(objects)


@slow
@amid_either_move
def test_a_backup_gives_no_wrong_answer(new_cluster, moving):
    cluster = new_cluster(partitions=8)
    lyon, gent, porto = cluster.nodes
    lyon.stop()
    backup = shutil.copytree(lyon.dir / "meta", cluster.root / "backup")
    lyon.start()
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    objects = change_amid_a_move(cluster, moving)
    lyon.wipe("meta")
    backup.rename(lyon.dir / "meta")
    each(Node.start, [lyon, gent, porto])
    need(eventually(lambda: all(node.status() for node in cluster.nodes), 60), "all to start")
    wrong = eventually(lambda: set(porto.wrong_reads(objects)) & {200, 404}, 20)
    assert not wrong, f"reads of deleted or uploaded objects got {wrong}"
