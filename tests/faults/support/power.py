"""Disks that lose power.

`kill -9` leaves the page cache, and so shows no missing sync. With `on_disks`, each node has ext4 on a loop device, which is backed by a
one-file FUSE server: a disk with a write cache. A power cut keeps what was flushed, and a random part of the sectors that were not.
That needs real root, for the loop devices.

If the file `.samples` beside a disk's image lists some bytes in hex, the power fails amid the first write that holds any of them.
The place of those bytes on the disk then goes into `.under-way`.
"""

import ctypes
import errno
import mmap
import os
import random
import struct
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from support.harness import each, eventually, need
from support.losses import confirm_folders
from support.steps import kill, run

# The bytes of a disk's switch. Those for failing are chances, in 255. A disk that is lying flushes nothing.
POWER, FAILING_WRITES, FAILING_READS, LYING = range(4)
SECTOR = 512


def serve_disk(image, mountpoint, switch):
    """Shows `image` at `mountpoint` until that is unmounted. It runs in a process of its own."""
    GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT = 3, 14, 15, 16, 17, 18, 20, 25, 26, 36
    fuse, disk = os.open("/dev/fuse", os.O_RDWR), os.open(image, os.O_RDWR)
    switch, size, unflushed = mmap.mmap(os.open(switch, os.O_RDWR), 0), os.fstat(disk).st_size, []
    options = f"fd={fuse},rootmode=100600,user_id=0,group_id=0".encode()
    assert ctypes.CDLL(None).mount(b"disk", mountpoint.encode(), b"fuse", 0, options) == 0
    print("mounted", flush=True)

    def lose_the_cache():
        for offset, old, _ in reversed(unflushed):
            os.pwrite(disk, old, offset)
        share, step = 0 if switch[LYING] else random.choice((0, 0.5, 0.9, 1)), random.choice((SECTOR, 8 * SECTOR))
        for offset, _, new in unflushed:
            for at in range(0, len(new), step):
                if offset + at >= 4096 and random.random() < share:  # No file system survives a torn superblock.
                    os.pwrite(disk, new[at : at + step], offset + at)
        unflushed.clear()

    samples = Path(image).with_suffix(".samples")

    def fail_amid(data, offset):
        for sample in samples.read_text().split() if samples.exists() else ():
            if (at := data.find(bytes.fromhex(sample))) >= 0:
                samples.unlink()
                samples.with_suffix(".under-way").write_text(str(offset + at))
                switch[POWER] = 0
                return

    def answer(opcode, body):
        if opcode == FSYNC:
            time.sleep(0.003)
        if opcode in (READ, WRITE, FSYNC, RELEASE) and not switch[POWER]:
            lose_the_cache()
            return errno.EIO
        if opcode in (READ, WRITE):
            offset, length = struct.unpack_from("QI", body, 8)
            if random.randrange(255) < switch[FAILING_READS if opcode == READ else FAILING_WRITES]:
                return errno.EIO
            if opcode == READ:
                return os.pread(disk, length, offset)
            fail_amid(body[40:], offset)
            unflushed.append((offset, os.pread(disk, length, offset), body[40:]))
            return struct.pack("II", os.pwrite(disk, body[40:], offset), 0)
        if opcode == FSYNC and not switch[LYING]:
            unflushed.clear()
        return {
            INIT: struct.pack("4I2H2IH34x", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256),
            GETATTR: struct.pack("Q8x3Q36x2I12xI4x", 3600, 1, size, size // SECTOR, 0o100600, 1, 4096),
            OPEN: struct.pack("QII", 0, 1, 0),  # Without a page cache.
            STATFS: bytes(80),
            **dict.fromkeys((FSYNC, FLUSH, RELEASE), b""),
        }.get(opcode, errno.ENOSYS)

    with suppress(OSError):
        while request := os.read(fuse, (1 << 20) + 4096):
            _, opcode, unique = struct.unpack_from("IIQ", request)
            if opcode != INTERRUPT:
                error, reply = (reply, b"") if isinstance(reply := answer(opcode, request[40:]), int) else (0, reply)
                os.write(fuse, struct.pack("IiQ", 16 + len(reply), -error, unique) + reply)


class Disk:
    """A disk with a file system, mounted at `folder`."""

    def __init__(self, folder, cleanup, megabytes=700):
        self.folder, self.is_mounted = folder, False
        image, self.device, switch = (folder.with_suffix(suffix) for suffix in (".image", ".device", ".switch"))
        folder.mkdir(exist_ok=True), self.device.touch(), switch.write_bytes(bytes([1, 0, 0, 0]))
        with switch.open("r+b") as file:
            self.switch = mmap.mmap(file.fileno(), 0)
        run("truncate", "--size", f"{megabytes}M", image)
        kind = os.environ.get("POWER_FS", "ext4")
        run(f"mkfs.{kind}", "-q", *(["-b4096", "-m0", "-Elazy_itable_init=0"] if kind == "ext4" else []), image)
        self.server = server = subprocess.Popen([sys.executable, __file__, image, self.device, switch], stdout=subprocess.PIPE)
        cleanup.callback(lambda: (server.kill(), server.wait()))
        need(server.stdout.readline(), "FUSE")
        cleanup.callback(subprocess.run, ["umount", "--lazy", self.device])
        cleanup.callback(self.unmount)
        self.mount()

    def mount(self):
        self.switch[:] = bytes([1, 0, 0, 0])
        run("mount", "-o", "loop", self.device, self.folder)
        self.is_mounted = True

    def unmount(self):
        if self.is_mounted:
            run("umount", self.folder)
            attached = lambda: subprocess.run(["losetup", "-j", self.device], capture_output=True).stdout
            need(eventually(lambda: not attached(), 30), "the loop device to go")
        self.is_mounted = False


@pytest.fixture
def on_disks(new_cluster):
    """Makes a cluster in which each node's folder is a `Disk`."""
    with ExitStack() as cleanup:

        def new(megabytes=700, **options):
            cluster = new_cluster(**options)
            each(lambda node: node.stop(), cluster.nodes)
            for node in cluster.nodes:
                before = node.dir.rename(node.dir.with_suffix(".before"))
                node.disk = Disk(node.dir, cleanup, megabytes)
                run("cp", "-a", f"{before}/.", node.dir)
                run("sync", "-f", node.dir)
                cleanup.callback(kill, node)
                node.start()
            need(eventually(lambda: confirm_folders(*cluster.nodes) and cluster.is_whole(), 90), "a whole cluster")
            for node in cluster.nodes:
                os.truncate(node.log, 0)
            return cluster

        yield new


def cut_power(*nodes):
    nodes = [node for node in nodes if node.disk.is_mounted]
    logged = [node.log.stat().st_size for node in nodes]
    for node in nodes:
        node.disk.switch[POWER] = 0
    for node in nodes:
        node.process.kill()
    each(lambda node: (kill(node), node.lose_memory(), node.disk.unmount()), nodes)
    # A process outlives its disk by a moment, and what it says then does not count.
    for node, length in zip(nodes, logged):
        os.truncate(node.log, length)


def power_on(*nodes):
    each(lambda node: node.disk.mount(), nodes)
    for node in nodes:
        node.start()


if __name__ == "__main__":
    serve_disk(*sys.argv[1:])
