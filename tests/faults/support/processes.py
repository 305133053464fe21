# mypy: allow-untyped-defs, no-check-untyped-defs
"""Pausing a node, waiting for its exit, and watching its memory."""

import os
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from support.harness import eventually, need

CEILING_MIB = 1024  # The guide plans half of the limit for a node without clients, its caches included.


def exit_code(node, seconds, *args):
    """None if the command had to be interrupted."""
    command = [os.environ["COBBLE"], *map(str, args), "--dir", node.dir]
    try:
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=seconds).returncode
    except subprocess.TimeoutExpired:
        return None


@contextmanager
def paused(node):
    node.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        node.process.send_signal(signal.SIGCONT)


def until_done(node, *request):
    need(eventually(lambda: node.s3(*request).status in (200, 204), 60), request[:2])


def memory(node):
    """The MiB that it holds besides the page cache, or None once it has ended."""
    with suppress(OSError, TypeError):
        return node.memory_mib("RssAnon") if node.process.poll() is None else None


def growth(node, seconds):
    """Its MiB every 5 s, until the time is up or it has ended."""
    seen, deadline = [memory(node)], time.monotonic() + seconds
    while seen[-1] and time.monotonic() < deadline:
        time.sleep(5)
        seen.append(memory(node))
    return seen


def assert_bounded(node, seen):
    assert seen[-1], (
        f"{node.zone} ended with {node.process.returncode} after {5 * len(seen) - 5} s. Its MiB every 5 s: {seen[:-1]}"
    )
    assert max(seen) < CEILING_MIB, f"{node.zone}'s MiB every 5 s: {seen}"


@contextmanager
def repeatedly(requests, pause):
    """Each request has a thread, which sends it again and again. Counts the statuses."""
    stop, statuses = threading.Event(), Counter()

    def repeat(request):
        while not stop.is_set():
            statuses[request().status] += 1
            stop.wait(pause)

    with ThreadPoolExecutor(len(requests)) as pool:
        try:
            for request in requests:
                pool.submit(repeat, request)
            yield statuses
        finally:
            stop.set()
