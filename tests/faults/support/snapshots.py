"""Steps that take a node's folder back in time. Those with an image need real root."""

import shutil

from support.harness import Node, each, eventually, need
from support.steps import run


def move_to_image(node: Node, size: str = "1G", *mkfs_flags: str, options: str = "loop") -> None:
    """Stops the node, and mounts a file system of its own at its folder."""
    node.stop()
    folder, image = node.dir.rename(node.dir.with_suffix(".folder")), node.dir.with_suffix(".image")
    node.dir.mkdir()
    run("mkfs.ext4", "-q", *mkfs_flags, "-d", folder, image, size)
    run("mount", "-o", options, image, node.dir)
    node.dir.chmod(0o700)


def take_snapshot(node: Node) -> None:
    run("fsfreeze", "--freeze", node.dir)
    try:
        run("cp", "--sparse=always", node.dir.with_suffix(".image"), node.dir.with_suffix(".snapshot"))
    finally:
        run("fsfreeze", "--unfreeze", node.dir)


def roll_back(node: Node) -> None:
    run("umount", node.dir)
    run("mount", "-o", "loop", node.dir.with_suffix(".snapshot"), node.dir)


def store_and_restore(first: Node, second: Node) -> dict[str, bytes]:
    """All nodes stop. These two are backed up, take uploads, stop, and get their backups back. Returns the uploads."""
    each(Node.stop, first.cluster.nodes)
    backups = {node: shutil.copytree(node.dir / "meta", node.cluster.root / node.zone) for node in (first, second)}
    each(Node.start, backups)
    need(eventually(lambda: first.s3("PUT", "/photos/probe").status == 200, 60), "two sites to serve")
    newer: dict[str, bytes] = first.store("newer", 20, 1000)
    each(Node.stop, backups)
    for node, backup in backups.items():
        node.wipe("meta")
        backup.rename(node.dir / "meta")
    return newer
