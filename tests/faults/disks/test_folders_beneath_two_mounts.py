"""A disk is mounted over a folder that already lay on a disk of its own."""

import shutil

from support.harness import eventually, need, with_control
from support.injector import findings
from support.steps import run


@with_control
def test_an_absent_disk_is_named_although_its_old_folder_lies_on_another_disk_beneath(new_cluster, control):
    """The folder is on a partition such as /srv, and is copied to a new disk. In the control it is then emptied."""
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    srv, disk = cluster.root / "srv", cluster.root / "disk"
    for point in (srv, disk):
        point.mkdir()
        run("mount", "-t", "tmpfs", "-o", "mode=700", "disk", point)
    try:
        (folder := srv / "cobble").mkdir()
        need(porto.cli("disk", "add", folder), "a second folder")
        porto.stop()
        run("cp", "-a", f"{folder}/.", disk)
        if control:
            shutil.rmtree(folder)
            folder.mkdir()
        run("mount", "--bind", disk, folder)
        porto.start()
        need(eventually(cluster.is_whole, 60), "a start from the new disk")
        lyon.store("photo", 20, 200_000)
        porto.stop()
        run("umount", folder)
        porto.start()
        need(eventually(porto.status, 60), "a start without the disk")
        is_named = eventually(lambda: "not mounted" in str(findings(lyon)), 30)
        assert is_named, f"nothing names the absent disk: {lyon.headline()}"
    finally:
        run("umount", "--lazy", srv, disk)
