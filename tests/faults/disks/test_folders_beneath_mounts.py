"""A data disk that is not mounted, where its folder's earlier contents lie beneath the mount point."""

import shutil

from support.harness import eventually, need, with_control
from support.injector import findings
from support.steps import run


@with_control
def test_an_absent_disk_is_named_although_its_old_folder_lies_beneath(new_cluster, control):
    """A folder of blocks is copied to a disk, which is mounted over it. In the control it is emptied first."""
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    (folder := cluster.root / "second").mkdir()
    need(porto.cli("disk", "add", folder), "a second folder")
    porto.stop()
    blocks, disk = porto.dir / "blocks", cluster.root / "disk"
    run("cp", "-a", blocks, disk)
    if control:
        shutil.rmtree(blocks)
        blocks.mkdir()
    run("mount", "--bind", disk, blocks)
    try:
        porto.start()
        need(eventually(cluster.is_whole, 60), "a start from the new disk")
        lyon.store("photo", 20, 200_000)
        porto.stop()
    finally:
        run("umount", "--lazy", blocks)
    porto.start()
    need(eventually(porto.status, 60), "a start without the disk")
    is_named = eventually(lambda: "not mounted" in str(findings(lyon)), 30)
    assert is_named, f"nothing names the absent disk: {lyon.headline()}"
