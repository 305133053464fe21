"""Backups of a running node, put back by tools that each leave something else untouched."""

import shutil
import time

import pytest
from harness import each, eventually, need


def files(folder):
    return {path.relative_to(folder) for path in folder.rglob("*") if path.is_file()}


def restore(backup, folder, in_place=True, deletes=True, keeps_times=True, only=""):
    """Rewrites the files whose bytes differ, as `rsync --checksum` does."""
    for name in files(folder / only) - files(backup / only) if deletes else ():
        (folder / only / name).unlink()
    for name in files(backup / only):
        source, target = backup / only / name, folder / only / name
        if not target.exists() or target.read_bytes() != source.read_bytes():
            target.parent.mkdir(parents=True, exist_ok=True)
            if not in_place:
                target.unlink(missing_ok=True)
            (shutil.copy2 if keeps_times else shutil.copyfile)(source, target)


TOOLS = {
    "replacing": {"in_place": False},
    "in_place_without_times_or_deleting": {"deletes": False, "keeps_times": False},
    "only_the_rows": {"only": "meta/rows"},
}


@pytest.mark.parametrize("tool,ending", [*((tool, "kill") for tool in TOOLS), ("only_the_rows", "stop"), ("replacing", "late_stop")])
def test_a_backup_of_a_running_node_is_noticed(new_cluster, tool, ending):
    """gent is away from before the backup until after the deletions, and lyon from then on."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    doomed = lyon.store("doomed", 10, 1000)
    need(eventually(lambda: all(node.cli("inspect", "entries").count("doomed") == 10 for node in cluster.nodes), 60), "three copies")
    gent.stop()
    backup = cluster.root / "backup"
    need(eventually(lambda: not porto.wrong_reads(doomed), 60), "two nodes to serve")
    while True:
        shutil.rmtree(backup, ignore_errors=True)
        before = files(porto.dir)
        try:
            shutil.copytree(porto.dir, backup)
        except shutil.Error:  # A file went away meanwhile.
            continue
        if files(porto.dir) == before:
            break
    need(set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}, "its deletions to succeed")
    lyon.stop()
    if ending == "kill":
        porto.process.kill()
        porto.process.communicate()
    elif ending == "stop":
        porto.stop()
    restore(backup, porto.dir, **TOOLS[tool])
    if ending == "late_stop":
        porto.stop()

    # The second start must not forget what the first has found.
    porto.start()
    need(eventually(porto.status, 60), "porto to start")
    porto.process.kill()
    porto.process.communicate()
    gent.start()
    porto.start()
    need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
    time.sleep(5)
    assert 200 not in gent.wrong_reads(dict.fromkeys(doomed))
    lyon.start()
    assert eventually(lambda: not porto.wrong_reads(dict.fromkeys(doomed)), 90)
