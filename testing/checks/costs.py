#!/usr/bin/env python3
"""Prints the CPU that three nodes on the loopback spend on each kind of request, for each program in turn.

The figures are the user and system time of all nodes until they are idle again, so they include the third copies.
They are in microseconds for a request, or for a megabyte where a row says so. Every answer is checked.
"""

import argparse
import os
import re
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

from clients import MIB, Client, Endpoint, Refusal, md5, tags
from stores import OTHERS, Store, cobble

NOISE = os.urandom(MIB)
SMALL, PHOTO, LARGE = 5000, 450_000, 64 * MIB
PAGE = 1000
# Nodes that use less than this share of a core have finished their work.
IDLE = 0.06
# In seconds. On a crowded machine an idle node may use more.
LONGEST_WAIT = 6
START_TIME = 60


@dataclass
class Row:
    name: str
    requests: int
    clients: int
    request: Callable[[Client, int], None]
    units: float = 1


def body(number: int, size: int) -> bytes:
    """Every block differs from all others, and none compresses."""
    starts = range(0, size, MIB)
    return b"".join(f"{number:08}{start:012}".encode() + NOISE[20 : min(MIB, size - start)] for start in starts)


def put(size: int) -> Callable[[Client, int], None]:
    def request(client: Client, number: int) -> None:
        sent = body(number, size)
        assert client.send("PUT", f"{size}/{number:08}", body=sent)[0] == md5(sent)

    return request


def get(size: int, stored: int) -> Callable[[Client, int], None]:
    def request(client: Client, number: int) -> None:
        assert client.send("GET", f"{size}/{number % stored:08}")[1] == body(number % stored, size)

    return request


def list_page(client: Client, number: int) -> None:
    names = [f"{SMALL}/{it:08}" for it in range(number, number + PAGE + 1)]
    page = client.send("GET", "", {"list-type": 2, "prefix": f"{SMALL}/", "start-after": names[0]})[1]
    assert tags("Key", page.decode()) == names[1:]


ROWS = [
    Row("PUT 5 kB", 4000, 8, put(SMALL)),
    Row("GET 5 kB", 8000, 8, get(SMALL, 4000)),
    Row("list 1,000", 200, 2, list_page),
    Row("PUT 450 kB", 400, 4, put(PHOTO)),
    Row("GET 450 kB", 1600, 4, get(PHOTO, 400)),
    Row("PUT 64 MiB, a MB", 4, 2, put(LARGE), LARGE / 1e6),
    Row("GET 64 MiB, a MB", 16, 2, get(LARGE, 4), LARGE / 1e6),
]


class Cluster(Store):
    def client(self, number: int) -> Client:
        endpoint = Endpoint("", "", self.addresses[number % len(self.addresses)])
        return Client(SimpleNamespace(key=self.key, timeout=60), endpoint)

    def wait_until_ready(self) -> None:
        """Makes the bucket, and writes an object through each node."""
        steps = [(0, ""), *((node, "ready") for node in range(len(self.addresses)))]
        deadline = time.monotonic() + START_TIME
        while steps:
            node, key = steps[0]
            try:
                self.client(node).send("PUT", key, body=key.encode())
                steps.pop(0)
            except (OSError, Refusal):
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)

    def cpu(self) -> float:
        # Linux numbers the CPU clock of a process so.
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids)

    def cpu_once_idle(self) -> float:
        for _ in range(LONGEST_WAIT):
            before = self.cpu()
            time.sleep(1)
            if self.cpu() - before < IDLE:
                break
        return before

    def cost(self, row: Row) -> float:
        def work(first: int) -> None:
            client = self.client(first)
            for number in range(first, row.requests, row.clients):
                row.request(client, number)

        before = self.cpu()
        with ThreadPoolExecutor(row.clients) as pool:
            list(pool.map(work, range(row.clients)))
        return (self.cpu_once_idle() - before) * 1e6 / row.requests / row.units

    def memory(self) -> int:
        """The most that any process has held, in MiB."""
        states = [Path(f"/proc/{pid}/status").read_text() for pid in self.pids]
        return max(int(state.split("VmHWM:")[1].split()[0]) for state in states) >> 10


@contextmanager
def start(program: Path, scratch: Path, port: int) -> Iterator[Cluster]:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=scratch)))
        store = OTHERS.get(program.name, cobble)(stack, str(program.absolute()), folder, port)
        cluster = Cluster(store.addresses, store.pids, store.key)
        cluster.wait_until_ready()
        cluster.cpu_once_idle()
        yield cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path, help="builds of cobble, and perhaps minio and weed")
    parser.add_argument("--scratch", type=Path, default=Path("/dev/shm"), help="needs 1.6 GB for each program")
    parser.add_argument("--port", type=int, default=19000, help="the first of 20 for each program")
    parser.add_argument("--only", default="", help="a regular expression for rows. A read needs the row of its PUT")
    options = parser.parse_args()
    with ExitStack() as stack:
        programs = enumerate(options.programs)
        clusters = [stack.enter_context(start(it, options.scratch, options.port + 20 * n)) for n, it in programs]
        for row in (row for row in ROWS if re.search(options.only, row.name)):
            print(f"{row.name:20}", *(f"{cluster.cost(row):8.0f}" for cluster in clusters), flush=True)
        print(f"{'most memory, MiB':20}", *(f"{cluster.memory():8}" for cluster in clusters))


if __name__ == "__main__":
    main()
