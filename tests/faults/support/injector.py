"""Drives injector.c, and checks every answer that clients get meanwhile."""

import ctypes
import hashlib
import json
import mmap
import os
import random
import re
import subprocess
import threading
from collections import Counter
from contextlib import suppress
from pathlib import Path

FAULTS = "read_error write_error sync_error no_space flipped_write lost_write torn_write bad_sector".split()
PAGE, SAMPLE = 4096, 16


class Control(ctypes.Structure):
    _fields_ = [
        ("dice", ctypes.c_int64),
        ("chance", ctypes.c_int64 * len(FAULTS)),
        ("struck", ctypes.c_int64 * len(FAULTS)),
        ("cut_ports", ctypes.c_int64 * 2),
        ("bad", ctypes.c_int64 * 3 * 64),
        ("hits", ctypes.c_int64),
        ("hit", ctypes.c_ubyte * SAMPLE * 4096),
    ]


class Disk:
    """The disk under one node, from that node's next start on."""

    def __init__(self, node, seed):
        self.node, self.bad, self.flipped, self.spoiled = node, 0, 0, []
        path = node.dir.with_suffix(".control")
        path.write_bytes(bytes(Control(dice=seed)))
        with path.open("r+b") as file:
            self.control = Control.from_buffer(mmap.mmap(file.fileno(), 0))
        library = Path(os.environ["COBBLE_SHIM"]).with_name("injector.so")
        node.env |= {"LD_PRELOAD": library, "INJECTOR_ROOT": node.dir, "INJECTOR_CONTROL": path}

    def set(self, fault, chance):
        self.control.chance[FAULTS.index(fault)] = int(chance * 1e6)

    def cut_off_from(self, nodes):
        self.control.cut_ports[:] = ([node.port + 2 for node in nodes] + [0, 0])[:2]

    def calm(self):
        """Flipped bits and bad sectors stay."""
        self.cut_off_from([])
        for fault in FAULTS:
            self.set(fault, 0)

    def struck(self):
        return +Counter(dict(zip(FAULTS, self.control.struck), flipped_bit=self.flipped))

    def spoil(self, fault, dice):
        """Flips a bit, or makes a sector bad. Each kind of file is as likely as any other, however small."""
        kinds = {}
        for folder, _, names in (found for top in ("meta", "blocks") for found in os.walk(self.node.dir / top)):
            # A write to a mark from here would change its time, as rot does not, and so make the folder a copy.
            for path in (Path(folder, name) for name in names if fault != "flipped_bit" or not name.startswith("mark-")):
                kinds.setdefault(re.sub(r"\d+", "", str(path)), []).append(path)
        path = dice.choice(sorted(kinds[dice.choice(sorted(kinds))]))
        with suppress(FileNotFoundError), path.open("r+b") as file:
            if not (used := used_length(file.read())):
                return None
            at = dice.randrange(used)
            self.spoiled.append(os.pread(file.fileno(), SAMPLE, at))
            if fault == "flipped_bit":
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << dice.randrange(8)]), at)
                self.flipped += 1
            else:
                if not path.name.startswith("mark-"):  # So would a link.
                    os.link(path, self.node.cluster.root / os.urandom(8).hex())  # No later file may get the same inode.
                self.control.bad[self.bad][:] = os.fstat(file.fileno()).st_ino, at - at % PAGE, at - at % PAGE + PAGE
                self.bad += 1
            return f"{path.relative_to(self.node.dir)} at {at} of {used}"

    def has_hit(self, body):
        """Whether a flipped bit or a bad sector was put into these random bytes."""
        samples = [*map(bytes, self.control.hit[: self.control.hits]), *self.spoiled]
        return any(len(sample) == SAMPLE and sample in body for sample in samples)

    def holds_intact(self, body):
        for folder, _, names in os.walk(self.node.dir):
            for path in (Path(folder, name) for name in names):
                with suppress(OSError):
                    inode, at = path.stat().st_ino, path.read_bytes().rfind(body)
                    is_bad = any(it == inode and start < at + len(body) and at < end for it, start, end in self.control.bad)
                    if at >= 0 and not is_bad:
                        return True
        return False


def used_length(content):
    """Of a file, without the zeros or the filler at its end, which are room for later writes."""
    end, unused = len(content), b"(not yet used) \n" * (PAGE // 16)
    while content.endswith(unused, 0, end):
        end -= PAGE
    return len(content[:end].rstrip(b"\0"))


def findings(node):
    command = [os.environ["COBBLE"], "doctor", "--json", "--dir", node.dir]
    return json.loads(subprocess.run(command, capture_output=True, text=True).stdout or "[]")


def hold_the_same(nodes):
    """Whether each node's own disk has every live object, with its body and its blocks."""
    outputs = [node.cli("inspect", "entries") for node in nodes]
    if None in outputs:
        return False
    entries = [[json.loads(line) for line in output.splitlines() if line.startswith("{")] for output in outputs]
    held = [[it for it in some if not it["deleted"]] for some in entries]
    return all(entries == held[0] for entries in held) and not any(entry["blocks_missing"] for entry in held[0])


def digest(body):
    return hashlib.md5(body).hexdigest()


class Client(threading.Thread):
    """Puts, gets, deletes and lists keys that no other client touches, each time through any node.

    A key must read as it last did or was last written, or as a write that failed and has not been seen yet."""

    SIZES = (100, 3000, 3000, 3000, 15_000, 40_000, 200_000)

    def __init__(self, nodes, name, seed):
        super().__init__(daemon=True)
        self.nodes, self.name, self.dice, self.done = nodes, name, random.Random(seed), threading.Event()
        self.current = {f"{name}-{number}": None for number in range(80)}
        self.failed = {key: [] for key in self.current}
        self.ever = {key: {None} for key in self.current}
        self.answers, self.wrong, self.bodies = Counter(), [], {}
        self.is_any_cut, self.sent_in_a_cut = lambda: False, set()

    def run(self):
        while not self.done.wait(0.01):
            node, key = self.dice.choice(self.nodes), self.dice.choice(list(self.current))
            self.dice.choices([self.put, self.get, self.delete, self.list], [8, 8, 2, 1])[0](node, key)

    def ask(self, node, method, path, body=b""):
        reply = node.s3(method, f"/photos{path}", body)
        is_answer = reply.status in (200, 204) or (reply.status == 404 and b"NoSuchKey" in reply.body)
        self.answers["answered" if is_answer else "failed"] += 1
        if 400 <= reply.status < 500 and not is_answer:
            self.wrong.append(f"{method} {path} through {node.zone}: {reply}")
        return reply if is_answer else None

    def write(self, key, value, reply):
        self.ever[key].add(value)
        if reply:
            self.current[key] = value
        else:
            self.failed[key].append(value)

    def put(self, node, key):
        body = self.dice.randbytes(self.dice.choice(self.SIZES))
        self.bodies[digest(body)] = body
        was_cut = self.is_any_cut()
        self.write(key, digest(body), reply := self.ask(node, "PUT", f"/{key}", body))
        if was_cut or self.is_any_cut():
            self.sent_in_a_cut.add(digest(body))
        return bool(reply)

    def delete(self, node, key):
        self.write(key, None, self.ask(node, "DELETE", f"/{key}"))

    def get(self, node, key):
        if reply := self.ask(node, "GET", f"/{key}"):
            self.saw(node, key, digest(reply.body) if reply.status == 200 else None)
        return bool(reply)

    def list(self, node, _=None):
        if reply := self.ask(node, "GET", f"?list-type=2&prefix={self.name}-"):
            entries = re.findall("<Contents>.*?</Contents>", reply.body.decode())
            listed = {re.search("<Key>(.*?)<", it)[1]: re.search(r"<ETag>.*?(\w{32})", it)[1] for it in entries}
            for key in self.current:
                self.saw(node, key, listed.get(key))
        return bool(reply)

    def saw(self, node, key, value):
        if value != self.current[key]:
            if value in self.failed[key]:
                self.failed[key].remove(value)
            else:
                what = "an earlier value" if value in self.ever[key] else "bytes that nobody wrote"
                self.wrong.append(f"{key} through {node.zone}: {value}, {what}, instead of {self.current[key]}")
            self.current[key] = value

    def destroyed(self, disks):
        """The keys whose bytes the injector has hit on all disks that could have them, while none has them intact and no node serves them."""
        copies = lambda body: 2 if digest(body) in self.sent_in_a_cut else 3
        is_all_hit = lambda body: sum(disk.has_hit(body) for disk in disks) >= copies(body)
        is_gone = lambda body: is_all_hit(body) and not any(disk.holds_intact(body) for disk in disks)
        may_hold = lambda key: [self.bodies[value] for value in (self.current[key], *self.failed[key]) if value]
        keys = [key for key in self.current if any(map(is_gone, may_hold(key)))]
        return [key for key in keys if not any(self.get(node, key) for node in self.nodes)]

    def unreadable(self):
        """The keys that fail through some node, and `None` for a listing."""
        keys = [key for key in self.current if not self.get(self.dice.choice(self.nodes), key)]
        return keys + [None for node in self.nodes if not self.list(node)]
