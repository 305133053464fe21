"""A loss is accepted while the survivor catches up, and has archived versions that are newer than their heads."""

import time

import pytest
from support.harness import each, eventually, need, slow
from support.injector import hold_the_same
from support.losses import accept_loss, move_folder
from support.steps import add_setting, answered, done, enable_versioning, kill, versions


def lose_two_while_porto_catches_up(new_cluster, is_moved, seconds):
    """Porto has each note's first version. While it is off, notes are written twice more, and news twice.
    Returns a gateway, and all versions by key."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    enable_versioning(lyon)
    lyon.store("note", 150, 10)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    add_setting(porto, "site_receive_mbit = 1")
    porto.stop()
    if is_moved:
        move_folder(porto)
    for name in ("note", "news", "note", "news"):
        lyon.store(name, 150, 6000)
    made = versions(lyon)
    porto.start()
    time.sleep(seconds)
    kill(lyon, gent)
    for node in (lyon, gent):
        node.wipe("meta", "blocks")
        node.start()
    time.sleep(8)
    accept_loss(porto)
    need(eventually(cluster.is_whole, 120), "a whole cluster")
    return lyon, made


def all_of(by_key):
    return {version for ids in by_key.values() for version in ids}


@slow
@pytest.mark.parametrize("seconds", [6, 12, 24])
@pytest.mark.parametrize("is_moved", [False, True], ids=["repair", "join"])
def test_an_accepted_loss_takes_no_old_version_and_hides_none(new_cluster, is_moved, seconds):
    """The next write of a key would uncover a hidden version, although it has been deleted."""
    lyon, made = lose_two_while_porto_catches_up(new_cluster, is_moved, seconds)
    listed = all_of(versions(lyon))
    lost = {ids[-1] for key, ids in made.items() if key.startswith("note")} - listed
    doomed = {key: ids[1] for key, ids in list(made.items())[::2]}
    each(lambda key: done(answered(lambda: lyon.s3("DELETE", f"/photos/{key}?versionId={doomed[key]}"))), doomed)
    for name in ("note", "news"):
        lyon.store(name, 150, 10)
    later, expected = all_of(versions(lyon)) & all_of(made), listed - set(doomed.values())
    assert not lost and later == expected, (
        f"{len(lost)} first versions are lost. After the next write {len(later - expected)} versions have appeared, "
        f"of which {len(later & set(doomed.values()))} were deleted, and {len(expected - later)} have vanished"
    )
