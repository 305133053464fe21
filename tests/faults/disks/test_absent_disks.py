"""Disks of blocks that are only absent for a while must not cost a large object its blocks."""

import os
import re
import time

import pytest
from support.harness import STRANGER, eventually, need, slow, with_control
from support.injector import findings
from support.steps import enable_versioning, move, put, run, stage, version_of


def boot(nodes):
    for node in nodes:
        node.start()
    need(eventually(lambda: all(node.s3("GET", "/_cobble/health", key=STRANGER).status == 200 for node in nodes), 60), "a start")


@slow
@with_control
@pytest.mark.parametrize("step", ["overwrite", "move"])
def test_a_large_object_is_whole_again_once_its_disks_are_mounted(new_cluster, mount, step, control):  # noqa: F811
    """porto is away during the upload. Then lyon and gent boot once without the disk of blocks/, which they have
    never seen mounted, and so cannot miss. In the control the object is small enough for its entry to name its blocks."""
    cluster = new_cluster(tuning='collection_delay = "2s"')
    lyon, gent, porto = cluster.nodes
    if step == "overwrite":
        enable_versioning(lyon)
    porto.stop()
    body = os.urandom((60 if control else 70) << 20)
    put(lyon, "/photos/big", body)
    path = f"/photos/big?versionId={version_of(lyon, 'big')}" if step == "overwrite" else "/photos/big"
    time.sleep(4)
    for node in (lyon, gent):
        node.stop()
        (node.dir / "blocks").rename(node.dir.with_suffix(".disk"))
        (node.dir / "blocks").mkdir()  # The empty folder that the disk is mounted on.
    boot(cluster.nodes)
    time.sleep(3)
    if step == "overwrite":
        lyon.s3("PUT", "/photos/big", b"new")
    else:
        move(lyon, 4)
        eventually(lambda: stage(lyon) is None, 40)
    for node in (lyon, gent):
        node.stop()
        mount(node.dir.with_suffix(".disk"), node.dir / "blocks")
    boot((lyon, gent))

    def sizes():
        return [sum(file.stat().st_blocks for file in node.dir.glob("blocks/*.pack")) >> 11 for node in cluster.nodes]

    eventually(lambda: max(sizes()) < 50, 40)
    reply = lyon.s3("GET", path)
    assert reply == (200, body), f"{reply.status}, MiB of blocks: {sizes()}, status: {lyon.headline()}"


@slow
def test_last_copies_outlast_an_empty_disk_that_was_mounted_over_their_folder(new_cluster, mount):  # noqa: F811
    """porto is away during the upload. The others then miss that disk, and their operator does as they advise."""
    cluster = new_cluster(tuning='collection_delay = "2s"')
    lyon, gent, porto = cluster.nodes
    enable_versioning(lyon)
    porto.stop()
    put(lyon, "/photos/big", body := os.urandom(70 << 20))
    path = f"/photos/big?versionId={version_of(lyon, 'big')}"
    time.sleep(4)
    for node in (lyon, gent):
        node.stop()
        mount(node.dir.with_suffix(".disk"), node.dir / "blocks")
    boot(cluster.nodes)
    time.sleep(3)
    lyon.s3("PUT", "/photos/big", b"new")
    for node in (lyon, gent):
        node.stop()
        run("umount", node.dir / "blocks")
    boot((lyon, gent))

    def notes():
        return set(re.findall(r"or delete (\S+) to use the bare folder", str(findings(porto))))

    assert eventually(lambda: len(notes()) == 2, 60), findings(porto)
    time.sleep(10)  # Several collections.
    run("rm", *notes())
    assert eventually(lambda: lyon.s3("GET", path) == (200, body), 60), lyon.headline()
