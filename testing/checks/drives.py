"""Nodes on disks of their own that can fill, rot and fail, and a rig that holds `status` to its word."""

import contextlib
import mmap
import os
import random
import shutil
import subprocess
import threading
import time

from clients import Client
from rig import SETTINGS, ZONES, Node, Rig, Stuck, wait_for

# The `struct control` of tests/faults/support/injector.c, in words of 8 bytes.
FAULTS = ("read error", "write error", "sync error", "no space", "flipped write", "lost write", "torn write")
CHANCE, STRUCK, BAD, MAX_BAD = 1, 9, 19, 64
DISK, SECTOR, PAGE = 8 << 30, 512, 4096
# A page of a log that is not in use yet.
FILLER = b"(not yet used) \n" * 256
ON_EXT4 = ("full_", "bad_month")  # These need a disk of a real size, which a sparse image fills at no cost.
SCRUB = 10  # seconds
NOTICE = 5  # seconds in which `status` must have heard of a site that is away
ALL_WELL = "any one site can be lost"
# Repair gives way on a busy machine as on a full line, so uploads over 30 kB rest while an operator waits for it.
CATCHING_UP = threading.Event()


@contextlib.contextmanager
def catching_up():
    CATCHING_UP.set()
    yield
    CATCHING_UP.clear()


def unhurried_step(client):
    if not CATCHING_UP.is_set():
        client.large_step()
    time.sleep(2)


def middle_step(client):
    """Bodies on both sides of 16 and 64 KiB, under the keys that the small ones race on."""
    body = os.urandom(random.choice([16000, 17000, 48000, 65536, 65537, 150_000]))
    if not CATCHING_UP.is_set():
        client.put(random.choice([f"warm/{random.randrange(100)}", client.load.new_key()]), body)
    time.sleep(0.4)


def light_crew(_):
    return [Client.small_step] * 4 + [middle_step, unhurried_step]


def mount(*words):
    return subprocess.run(["mount", *words], capture_output=True).returncode == 0


class DiskNode(Node):
    capacity, founding = "4GB", ("--partitions", "128")  # Few, so that frequent scrubs cost little.

    def __init__(self, rig, site):
        super().__init__(rig, site)
        self.disk, self.dir = self.dir, self.dir / self.dir.name
        self.disk.mkdir()
        assert mount("-t", "tmpfs", "tmpfs", self.disk)
        if rig.out.name.startswith(ON_EXT4):
            with open(image := self.disk / "image", "wb") as file:
                file.truncate(DISK)
            subprocess.run(["mkfs.ext4", "-q", "-m0", "-N2000", "-Jsize=4", image], check=True)
            assert mount("-o", "loop", image, self.disk)
        self.set_clock(0)
        self.control_file = self.disk.with_suffix(".control")
        self.control_file.write_bytes(bytes(8 * (BAD + 3 * MAX_BAD)))
        with open(self.control_file, "r+b") as file:
            self.control = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.control[0], self.sectors = rig.dice.getrandbits(60), 0

    def environment(self):
        base = super().environment()
        preload = f"{os.environ['INJECTOR']} {base.get('LD_PRELOAD', '')}".strip()
        injector = {"INJECTOR_ROOT": str(self.dir), "INJECTOR_CONTROL": str(self.control_file)}
        return base | injector | {"LD_PRELOAD": preload}

    def start(self):
        self.rig.note(f"start {self.endpoint.name}")
        log = self.rig.out / f"{self.endpoint.name}.log"
        with open(log, "a") as file:
            self.process = subprocess.Popen(self.command("serve"), stdout=file, stderr=file, env=self.environment())
        wait_for(f"{log.stem} to start", lambda: self.process.poll() is not None or not self.run("status").returncode)
        if self.process.poll() is not None:
            raise Stuck(f"{log.stem} does not start: {log.read_text().splitlines()[-1]}")

    def kill(self, *how):
        if self.process.poll() is not None:
            self.rig.note(f"{self.endpoint.name} had already exited, with {self.process.returncode}")
        super().kill(*how)

    def bytes_sent(self):
        """By its whole site, to the others."""
        command = ["nsenter", f"--net={self.endpoint.namespace}", "cat", "/proc/net/dev"]
        rows = [row.split() for row in subprocess.check_output(command, text=True).splitlines()[2:]]
        return sum(int(row[9]) for row in rows if row[0] != "lo:")

    def written(self, pattern):
        """The files that match, each with the offsets of its pages that are in use, and its last byte that is."""
        found = []
        for path in sorted(self.dir.glob(pattern)):
            if path.is_file() and not path.name.startswith(("LOG", "ballast", "spare")):
                with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                    pages, end = [], 0
                    for number, page in enumerate(iter(lambda: file.read(PAGE), b"")):
                        if page not in (bytes(len(page)), FILLER):
                            pages.append(number * PAGE)
                            end = number * PAGE + len(page.rstrip(b"\0"))
                    found += [(path, pages, end)] * bool(pages)
        return found

    def damage(self, how, pattern, count, last=None):
        """Flips a bit, zeroes a sector or makes one unreadable, `count` times. `last` aims at a file's last bytes."""
        dice, files = self.rig.dice, self.written(pattern)
        if last:
            files = files[-1:]
        for _ in range(count if files else 0):
            [(path, pages, end)] = dice.choices(files, [len(pages) ** 0.5 for _, pages, _ in files])
            page = dice.choice(pages)
            at = dice.randrange(max(0, end - last), end) if last else dice.randrange(page, min(page + PAGE, end))
            with contextlib.suppress(FileNotFoundError, IndexError), open(path, "r+b", buffering=0) as file:
                start, fd = at - at % SECTOR, file.fileno()
                if how == "flip":
                    os.pwrite(fd, bytes([os.pread(fd, 1, at)[0] ^ 1 << dice.randrange(8)]), at)
                elif how == "zero":
                    os.pwrite(fd, bytes(min(SECTOR, end - start)), start)
                else:
                    slot, self.sectors = BAD + 3 * (self.sectors % MAX_BAD), self.sectors + 1
                    for offset, value in enumerate([os.fstat(fd).st_ino, start, start + SECTOR]):
                        self.control[slot + offset] = value
                self.rig.note(f"{how} at {self.endpoint.name}: {path.relative_to(self.dir)} byte {at} of {end}")
                self.rig.tally[f"damage by {how}"] += 1

    def set_chance(self, fault, in_a_million):
        self.rig.note(f"{fault} at {self.endpoint.name}: {in_a_million} in a million")
        self.control[CHANCE + FAULTS.index(fault)] = in_a_million

    def fill(self, free=0):
        """Takes the rest of the disk, as another program might."""
        self.rig.note(f"fill {self.endpoint.name}, leaving {free}")
        with open(self.disk / "filler", "ab") as file:
            for step in (1 << 28, 1 << 24, 1 << 20, 1 << 16, PAGE):
                with contextlib.suppress(OSError):
                    while shutil.disk_usage(self.disk).free >= free + step:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)

    def make_room(self):
        self.rig.note(f"room at {self.endpoint.name}")
        (self.disk / "filler").unlink()


class DiskRig(Rig):
    node_class = DiskNode
    settings = f'{SETTINGS}row_scrub_interval = "{SCRUB}s"\nblock_scrub_interval = "{SCRUB}s"\n'

    def __init__(self, cobble, out, false_clocks):
        super().__init__(cobble, out, false_clocks)
        self.dice = random.Random(f"{os.environ['SEED']} {out.name}")

    def entries(self):
        """`inspect` stops at a damaged row, which the scrub must then mend in time."""
        began = time.monotonic()
        while True:
            try:
                return super().entries()
            except Stuck as error:
                self.tally["inspections that met damage"] += 1
                if "damaged" not in str(error) or time.monotonic() > began + 6 * SCRUB:
                    raise
                time.sleep(2)

    def breach(self, kind, evidence):
        self.breaches.append((kind, f"at {self.load.now():.1f} s: {evidence}"))

    def expect_warning(self, nodes, why):
        for node in nodes:
            self.tally["warnings asked for"] += 1
            if ALL_WELL in (summary := node.status()["summary"]):
                self.breach("status says that all is well", f"{node.endpoint.name}, while {why}: {summary}")

    def alone(self, sites, seconds):
        """Meanwhile no node that runs may say that all is well."""
        asking = self.load.at(self.nodes[0].endpoint, lambda _: self._ask_after_notice(sites)) if seconds > 9 else None
        super().alone(sites, seconds)
        if asking:
            asking.result()

    def _ask_after_notice(self, sites):
        time.sleep(NOTICE)
        self.expect_warning(self.live(sites[0]), "it reaches no other site")

    def finish_move(self):
        with catching_up():
            super().finish_move()

    def recover(self, nodes=None):
        with catching_up():
            super().recover(nodes)

    def until_all_is_well(self, node, seconds=90):
        deadline = time.monotonic() + seconds
        with catching_up():
            while ALL_WELL not in (summary := node.status()["summary"]):
                if time.monotonic() > deadline:
                    self.note(node.run("doctor").stdout)
                    raise Stuck(f"after {seconds} s, {node.endpoint.name} says: {summary}")
                time.sleep(0.4)
        self.note("all is well")

    @contextlib.contextmanager
    def mending(self, node, seconds=2 * SCRUB + 2):
        """The node counts as away until two scrubs have had their time, and another site says that all is well."""
        with self.away(node.site):
            yield
            time.sleep(seconds)
            self.until_all_is_well(next(other for other in self.live() if other.site != node.site))

    def read_newest(self, nodes, before, seconds):
        """Reads for a time the keys that were last changed before a moment, newest first."""
        changes = [r for r in list(self.load.requests) if r.verb in ("PUT", "DELETE") and r.ok and r.end < before]
        keys, deadline = list(dict.fromkeys(r.key for r in reversed(changes))), time.monotonic() + seconds

        def read(index):
            return lambda client: [client.get(key) for key in keys[index::24] if time.monotonic() < deadline]

        for work in [self.load.at(nodes[index % len(nodes)].endpoint, read(index)) for index in range(24)]:
            work.result()

    def must_succeed(self, verbs, start, end, why, zones=ZONES):
        """Holds these kinds of request to success at every node of these zones, whatever counts as away."""
        for request in list(self.load.requests):
            if request.verb in verbs and request.zone in zones and start <= request.start and request.end <= end:
                self.tally[f"had to succeed {why}"] += 1
                if not request.ok:
                    self.breaches.append((f"failure {why}", str(request)))
