"""Backups of a running node, put back by tools that each leave something else untouched."""

import shutil
import subprocess
import time

import pytest
from support.harness import each, eventually, need, slow, with_control
from support.injector import hold_the_same
from support.power import cut_power, on_disks  # noqa: F401
from support.steps import kill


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


@slow
@with_control
def test_a_backup_from_the_last_moment_before_a_power_cut_is_noticed(on_disks, control):
    """porto is backed up, takes a deletion and loses power, all within a moment. In the control some seconds pass before
    the cut. gent is away from before the backup until after the deletion, and lyon from then on."""
    cluster = on_disks()
    lyon, gent, porto = cluster.nodes
    doomed, rows = lyon.store("doomed", 20, 1000), porto.dir / "meta/rows"
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    gent.stop()

    def read(names):
        return {name: (rows / name).read_bytes() for name in names}

    def touched():
        return [mark.stat().st_ctime_ns for mark in sorted(rows.glob("mark-*"))]

    for path in doomed:
        need(eventually(lambda: lyon.s3("PUT", "/photos/other", b"first").status == 200, 60), "two nodes to serve")
        time.sleep(3)
        backup = read(files(rows))
        need(lyon.s3("PUT", "/photos/other", b"second").status == 200, "a write to succeed")
        backup, before = backup | read(it.relative_to(rows) for it in [max(rows.glob("values/*.log")), *rows.glob("mark-*")]), touched()
        need(lyon.s3("DELETE", path).status == 204, "the deletion to succeed")
        time.sleep(3 if control else 0)
        cut_power(porto)
        porto.disk.mount()
        if control or path == list(doomed)[-1] or all(now <= then for now, then in zip(touched(), before)):
            break
        porto.start()
    lyon.stop()
    for name, content in backup.items():
        (target := cluster.root / "backup" / name).parent.mkdir(parents=True, exist_ok=True)
        target.write_bytes(content)
    restore(cluster.root / "backup", rows)
    gent.start()
    porto.start()
    need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
    time.sleep(8)
    assert gent.s3("GET", path).status != 200, "the deleted object is back"


def replace_folders(node, backup=None):
    node.stop()
    node.wipe("meta", "blocks")
    if backup:
        subprocess.run(["tar", "-x", "-C", node.dir], input=backup, check=True)
    node.start()


@with_control
def test_a_backup_that_ran_during_uploads_costs_no_copy_once_wait_has_returned(new_cluster, control):
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("old", 20, 300_000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    # By name, as rsync, restic and borg go: the packs come before blocks/index.
    tar = ["tar", "--sort=name", "-cS", "--exclude=ballast", "blocks", "meta"]
    tars = [subprocess.Popen(tar, cwd=node.dir, stdout=subprocess.PIPE) for node in (lyon, gent)]
    # The backups are in the middle of the pack when the uploads come. The control's have ended by then.
    starts = [tar.stdout.read(-1 if control else 1_000_000) for tar in tars]
    objects |= lyon.store("new", 20, 300_000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    backups = [start + tar.stdout.read() for start, tar in zip(starts, tars)]

    for node, backup in zip((lyon, gent), backups):
        replace_folders(node, backup)
        need(node.cli("wait", "--timeout", "100s"), "`wait` to return")
    need(eventually(cluster.is_whole, 60), "a safe cluster")

    replace_folders(porto)
    assert eventually(lambda: not lyon.wrong_reads(objects), 60), f"after one dead disk: {lyon.wrong_reads(objects)}"


@pytest.mark.parametrize("lacking", ["files", "bytes"])
def test_a_backup_whose_index_is_newer_than_its_values_is_mended_before_it_counts_as_safe(new_cluster, lacking):
    """lyon's backup lacks its files of values, or they are still empty. No read comes upon that."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    objects = lyon.store("small", 100, 15_000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    lyon.restart()
    values = lyon.dir / "meta/rows/values"
    need(eventually(lambda: len(list(values.glob("*.log"))) == 1 and any(values.glob("*.values")), 60), "sorted values")
    lyon.stop()
    backup = subprocess.run(["tar", "-cS", "--exclude=ballast", "blocks", "meta"], cwd=lyon.dir, capture_output=True, check=True)
    lyon.wipe("meta", "blocks")
    subprocess.run(["tar", "-x", "-C", lyon.dir], input=backup.stdout, check=True)
    for file in values.glob("*.values"):
        file.unlink() if lacking == "files" else file.write_bytes(bytes(file.stat().st_size))
    lyon.start()
    need(eventually(lambda: lyon.cli("wait", "--timeout", "100s"), 60), "`wait` to return")
    kill(*cluster.nodes)
    held = b"".join(file.read_bytes() for file in values.iterdir())
    assert (lost := sum(body[:64] not in held for body in objects.values())) == 0, f"lyon lacks {lost} bodies"
