"""A load whose every answer is recorded and checked."""

import bisect
import hashlib
import multiprocessing
import os
import random
import re
import threading
import time
from collections import Counter, defaultdict, namedtuple
from collections.abc import Sequence
from dataclasses import dataclass

from support.harness import Cluster, Node, each, eventually, need
from support.kept_connections import Link
from support.steps import answered

NEVER = float("inf")


Op = namedtuple("Op", "port kind path value size began ended status why")


def why(body: bytes) -> str:
    return ": ".join(re.findall(r"<(?:Code|Message)>([^<]*)", body.decode(errors="replace")))[:110]


@dataclass
class Load:
    """Clients that put, get, delete and list, and never retry. A share `hot` of all requests goes to three keys."""

    nodes: Sequence[Node]
    clients: int = 8
    pause: float = 0.05
    sizes: Sequence[int] = (100, 3000, 15_000, 100_000)
    mix: Sequence[int] = (10, 8, 1, 1)
    keys: int = 2000
    hot: float = 0.3
    buckets: Sequence[str] = ("photos",)

    def __post_init__(self) -> None:
        context = multiprocessing.get_context("fork")
        self.done, self.results = context.RawValue("b", 0), context.Queue()
        self.workers = [context.Process(target=self.work, args=(node,), daemon=True) for node in self.nodes]
        for worker in self.workers:
            worker.start()

    def work(self, node: Node) -> None:
        record: list[Op] = []
        threads = [threading.Thread(target=self.client, args=(node, record)) for _ in range(self.clients)]
        for step in (threading.Thread.start, threading.Thread.join):
            list(map(step, threads))
        self.results.put(record)

    def client(self, node: Node, record: list[Op]) -> None:
        link, dice = Link(node.port, node.cluster.key), random.Random(os.urandom(8))
        while not self.done.value:
            time.sleep(dice.random() * 2 * self.pause)
            is_hot = dice.random() < self.hot
            bucket = self.buckets[0] if is_hot else dice.choice(self.buckets)
            name = f"k{dice.randrange(3 if is_hot else self.keys):09}"
            record.append(
                op := request(
                    link,
                    dice.choices(("PUT", "GET", "DELETE", "LIST"), self.mix)[0],
                    bucket,
                    name,
                    dice.choice(self.sizes),
                )
            )
            if not op.status:
                time.sleep(0.2)

    def stop(self) -> list[Op]:
        self.done.value = 1
        return [op for _ in self.workers for op in self.results.get()]


def request(link: Link, kind: str, bucket: str, name: str, size: int = 0) -> Op:
    path, body = f"/{bucket}/{name}", os.urandom(size) if kind == "PUT" else b""
    began = time.monotonic()
    status, answer = (
        link.ask("GET", f"/{bucket}?list-type=2&prefix={name}") if kind == "LIST" else link.ask(kind, path, body)
    )
    ended, value = time.monotonic(), None
    if kind == "PUT" or (kind == "GET" and status == 200):
        value = hashlib.md5(body or answer).hexdigest()
    elif kind == "LIST" and (found := re.search(rb"<ETag>.*?([0-9a-f]{32})", answer)):
        value = found[1].decode()
    is_answer = status in (200, 204) or b"NoSuchKey" in answer
    return Op(
        link.port,
        kind,
        path,
        value,
        len(body),
        began,
        ended,
        200 if is_answer else status,
        "" if is_answer else why(answer),
    )


def wrong_answers(record: list[Op]) -> list[Op]:
    """Reads that show what nobody had written, or what was known to be replaced before they began."""
    by_key, wrong = defaultdict(list), []
    for op in record:
        by_key[op.path].append(op)
    for ops in by_key.values():
        reads = [op for op in ops if op.kind in ("GET", "LIST") and op.status == 200]
        # For each write, the earliest and the latest moment at which it can have taken effect.
        spans = lambda kind: [
            (op.value, [op.began, op.ended if op.status == 200 else NEVER]) for op in ops if op.kind == kind
        ]
        puts, absences = dict(spans("PUT")), [[-NEVER, -NEVER]] + [span for _, span in spans("DELETE")]
        for read in filter(lambda read: read.value in puts, reads):
            puts[read.value][1] = min(puts[read.value][1], read.ended)
        certain = sorted((latest, earliest) for earliest, latest in [*puts.values(), *absences])
        floors = [-NEVER]
        for _, earliest in certain:
            floors.append(max(floors[-1], earliest))
        for read in reads:
            floor = floors[bisect.bisect_left(certain, (read.began,))]
            sources = absences if read.value is None else [puts.get(read.value, (NEVER, NEVER))]
            if not any(earliest < read.ended and latest >= floor for earliest, latest in sources):
                wrong.append(read)
    return wrong


def summary(record: list[Op], since: float = 0, until: float = NEVER) -> str:
    """For each node: how many requests began in that time, how long they took, and how they failed."""
    rows = []
    for port in sorted({op.port for op in record}):
        if ops := [op for op in record if op.port == port and since <= op.began < until]:
            times = sorted(op.ended - op.began for op in ops)
            failed = Counter(f"{op.kind} {op.status} {op.why}" for op in ops if op.status != 200)
            slow = Counter(f"{op.kind}{op.size or ''}" for op in ops if op.ended - op.began > 3)
            rows.append(
                f"{port}: {len(ops)} p50 {times[len(ops) // 2]:.2f} p99 {times[len(ops) * 99 // 100]:.2f}"
                f" max {times[-1]:.1f} {dict(slow) or ''} {dict(failed) or ''}"
            )
    return "\n".join(rows)


def make_buckets(cluster: Cluster, count: int) -> list[str]:
    names = [f"bucket{number}" for number in range(count)]
    nodes = cluster.nodes * count
    need(
        {it.status for it in each(lambda at: answered(lambda: nodes[at].s3("PUT", f"/{names[at]}")), range(count))}
        == {200},
        "buckets",
    )
    return names


def fill(node: Node, buckets: Sequence[str], count: int, size: int) -> None:
    """Stores this many objects, which go to the buckets in turn, under the names that `Load` uses."""

    def client(first: int) -> None:
        link = Link(node.port, node.cluster.key)
        for number in range(first, count, 200):
            bucket, name = buckets[number % len(buckets)], f"k{number // len(buckets):09}"
            need(eventually(lambda: request(link, "PUT", bucket, name, size).status == 200, 60), "its uploads")

    each(client, range(200), 200)
