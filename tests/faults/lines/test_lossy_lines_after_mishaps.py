"""An idle line that loses some packets does not pass for a choked one after a mishap."""

import itertools
import os
import struct
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from support.harness import Node, each, finish, slow, with_control
from support.raw_requests import frozen
from support.steps import failures, kill, timed

LOSS = 0.01


class Lines:
    """See support/changing_line.c."""

    def __init__(self, file):
        self.file = file
        file.write_bytes(bytes(4096))

    def write(self, at, *numbers):
        with self.file.open("r+b") as file:
            file.seek(at)
            file.write(struct.pack(f"{len(numbers)}q", *map(int, numbers)))

    def set(self, node, up_ms, down_ms, loss=0):
        self.write(48 * node, up_ms * 1000, 0, loss * 1e6, down_ms * 1000, 0, loss * 1e6)

    def miss_time(self, node, seconds):
        self.write(48 * 8 + 8 * node, seconds * 1e6)


@pytest.fixture
def lines(tmp_path_factory, monkeypatch):
    library = Path(os.environ["COBBLE_SHIM"]).with_name("changing_line.so")
    lines, start = Lines(tmp_path_factory.mktemp("lines") / "lines"), Node.start

    def start_on_a_line(node):
        node.env |= {"LD_PRELOAD": library, "LINE_FILE": lines.file, "LINE_OWN": str(node.cluster.nodes.index(node))}
        start(node)

    monkeypatch.setattr(Node, "start", start_on_a_line)
    return lines


@contextmanager
def light_use(nodes):
    """Ten small uploads a second at each node."""
    ended, numbers = threading.Event(), itertools.count()

    def use(node):
        while not ended.wait(0.1):
            node.s3("PUT", f"/photos/note{next(numbers)}", b"x" * 300)

    threads = [threading.Thread(target=use, args=(node,)) for node in nodes]
    [thread.start() for thread in threads]
    try:
        yield
    finally:
        ended.set()
        [thread.join() for thread in threads]


def patiently(node, method, path, body=b"", headers=None, seconds=60):
    connection = node.begin(method, path, len(body), headers)
    connection.sock and connection.sock.settimeout(seconds)
    return finish(connection, body)


def upload_an_album(node, name):
    """Sixty photos of 900 kB, twenty at a time, by a client that waits for a minute. Returns the failures and the
    time."""
    upload = lambda number: patiently(node, "PUT", f"/photos/{name}{number}", os.urandom(900_000))
    return timed(lambda: failures(each(upload, range(60), threads=20)))


def check_album(node):
    failed, seconds = upload_an_album(node, "later")
    print(f"the album took {seconds} s")
    assert not failed and seconds < 60, (
        f"on an idle line the album took {seconds} s, and of its uploads failed: {failed}"
    )


@slow
@with_control
def test_uploads_work_after_a_route_has_become_longer(new_cluster, lines, control):
    """Lyon's line loses 1%, has no limit of rate, and its round trips go from 60 to 180 ms. In the control they always
    were."""
    lines.set(0, *[70 if control else 10] * 2, LOSS)
    lines.set(1, 20, 20), lines.set(2, 20, 20)
    nodes = new_cluster().nodes
    with light_use(nodes):
        time.sleep(10)
        lines.set(0, 70, 70, LOSS)
        time.sleep(20)
        check_album(nodes[0])


@slow
@with_control
def test_uploads_work_after_a_clock_was_slewed_by_a_second(new_cluster, lines, control):
    """Lyon's clock runs a twelfth slower until it has given up a second, as under chrony. Only porto's line loses
    packets."""
    lines.set(0, 30, 30), lines.set(1, 20, 20), lines.set(2, 20, 20, 3 * LOSS)
    nodes = new_cluster().nodes
    with light_use(nodes):
        time.sleep(10)
        for step in range(0 if control else 2400):
            lines.miss_time(0, step / 2400)
            time.sleep(0.005)
        time.sleep(20)
        check_album(nodes[0])


@slow
@with_control
def test_a_node_that_stood_still_for_twelve_seconds_takes_uploads_again(new_cluster, lines, monkeypatch, control):
    """Lyon's line loses 1%, and its socket has Linux's usual size. Later porto goes away. In the control it stands for
    5 s."""
    monkeypatch.setenv("LINE_STOCK_BUFFER", "1")
    lines.set(0, 0, 0, LOSS), lines.set(1, 100, 0), lines.set(2, 100, 0)
    lyon, gent, porto = nodes = new_cluster().nodes

    def write(worker):
        while time.monotonic() < until:
            nodes[1 + worker % 2].s3("PUT", f"/photos/thumbnail{worker}", os.urandom(15_000))

    with light_use([lyon, gent]):
        until = time.monotonic() + 8
        (writers := threading.Thread(target=each, args=(write, range(60), 60))).start()
        time.sleep(6)
        with frozen(lyon):
            time.sleep(5 if control else 12)
        writers.join()
        time.sleep(20)
        kill(porto)
        time.sleep(10)
        check_album(gent)
