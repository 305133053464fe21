# mypy: allow-untyped-defs, no-check-untyped-defs
"""What befalls a node's folder and disks: damage, mounts, copies and a lack of inodes."""

import os
import shutil
import subprocess
from contextlib import ExitStack, contextmanager, suppress

import pytest

from support.harness import eventually, need
from support.steps import add_setting, kill, run


def spoil(node, path, offset, fault):
    if fault == "bad_sector":
        return node.make_unreadable(path, offset - offset % 4096, 4096)
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def packed(folder):
    """The bytes of blocks in a folder."""
    return sum(pack.stat().st_blocks * 512 for pack in folder.glob("*.pack"))


@contextmanager
def on_a_disk_with_few_inodes(node):
    node.stop()
    node.dir.rename(folder := node.cluster.root / "folder")
    node.dir.mkdir()
    run("mkfs.ext4", "-q", "-N", 2000, "-d", folder, image := node.cluster.root / "image", "3G")
    run("mount", "-o", "loop", image, node.dir)
    try:
        node.dir.chmod(0o700)
        node.start()
        need(eventually(node.cluster.is_whole, 60), f"{node.zone} to count on its new disk")
        yield
    finally:
        kill(node)
        subprocess.run(["umount", node.dir])


def fill_up(folder, with_bytes):
    """As another program on that disk would."""
    with suppress(OSError):
        while not with_bytes:
            (folder / os.urandom(8).hex()).touch()
    for size in (1 << 28, 1 << 24, 1 << 20) if with_bytes else ():
        with suppress(OSError), (folder / os.urandom(8).hex()).open("wb") as file:
            for step in range(1000):
                os.posix_fallocate(file.fileno(), step * size, size)


def use_up(path):
    """Writes to this file until not a page is left, under a quota too."""
    with open(path, "ab", buffering=0) as file:
        for size in (4 << 20, 256 << 10, 4 << 10):
            with suppress(OSError):
                while file.write(b"x" * size):
                    pass


@pytest.fixture
def mount(new_cluster):
    """Mounts a folder, which stands for a disk. It needs `new_cluster` so as to unmount before that deletes."""
    with ExitStack() as cleanup:

        def mount(disk, point):
            disk.mkdir(0o700, exist_ok=True)
            point.mkdir(0o700, exist_ok=True)
            run("mount", "--bind", disk, point)
            cleanup.callback(subprocess.run, ["umount", "--lazy", "--quiet", point])

        yield mount


def copy(source, destination):
    subprocess.run(["cp", "-a", f"{source}/.", destination], check=True)


def only_what_differs(backup, folder):
    """As `rsync -a --delete --inplace` would: no file that stays gets a new inode, and equal ones are not touched."""
    for path in folder.rglob("*"):
        if path.is_file() and not (backup / path.relative_to(folder)).exists():
            path.unlink()
    for path in filter(lambda path: path.is_file(), backup.rglob("*")):
        target = folder / path.relative_to(backup)
        if not target.exists() or target.read_bytes() != path.read_bytes():
            shutil.copy2(path, target)


def show_a_generation(node):
    """Returns the file in which the node's machine shows its generation id."""
    (file := node.dir.with_suffix(".generation")).write_bytes(os.urandom(16))
    add_setting(node, f'generation_file = "{file}"')
    return file
