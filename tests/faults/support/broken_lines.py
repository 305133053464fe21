# mypy: allow-untyped-defs, no-check-untyped-defs
"""Requests that are given up on a broken line, and arrive after a later write."""

import fcntl
import struct
import termios
import time

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest

from support.failed_writes import held
from support.harness import each, eventually, need
from support.proxies import proxy_to
from support.raw_requests import status_of, wire
from support.steps import answered, done, move, run, stage

STORIES = {  # What is given up, what is acknowledged afterwards, and what the key must then hold.
    "/photos/put_put": (("PUT", b"given up"), ("PUT", b"later"), b"later"),
    "/photos/block_put": (("PUT", b"given up" * 3000), ("PUT", b"later"), b"later"),
    "/photos/delete_put": (("DELETE", b""), ("PUT", b"later"), b"later"),
    "/photos/put_delete": (("PUT", b"given up"), ("DELETE", b""), 404),
}


def drop(table, rules):
    run("nft", f"table ip {table} {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}")


def break_lines(connections):
    """What these clients have sent still arrives. The ends of their connections do not, and they hear nothing more."""
    ports = "{" + ", ".join(str(connection.getsockname()[1]) for connection in connections) + "}"
    drop("lines", f"tcp sport {ports} tcp flags fin drop; tcp dport {ports} drop;")


def arrive_late(lines, requests):
    break_lines(lines)
    for line, request in zip(lines, requests, strict=True):
        line.sendall(request)
        line.close()


def presigned(node, method, path, body):
    request = AWSRequest(method, f"http://127.0.0.1:{node.port}{path}")
    S3SigV4QueryAuth(node.cluster.key, "s3", "us-east-1", 3600).add_auth(request)
    fields = f"Host: 127.0.0.1:{node.port}\r\nContent-Length: {len(body)}"
    return f"{method} /{request.url.split('/', 3)[3]} HTTP/1.1\r\n{fields}\r\n\r\n".encode() + body


def given_up(node, sign=wire):
    return [sign(node, method, path, body) for path, ((method, body), _, _) in STORIES.items()]


def write_later(node):
    each(lambda path: done(answered(lambda: node.s3(STORIES[path][1][0], path, STORIES[path][1][1]))), STORIES)


def check_that_nothing_is_undone(node):
    def undone():
        return [path for path, (_, _, right) in STORIES.items() if held(node, path) != right]

    assert not eventually(undone, 6), f"acknowledged writes were undone: {undone()}"


def move_to_the_end(node, shards, bucket="photos"):
    need(eventually(lambda: move(node, shards, bucket), 20), "a move to begin")
    need(eventually(lambda: stage(node, bucket) is None, 80), "the move to end")


def check_requests_that_come_late(node, kind, seconds, sign=wire):
    other = node.cluster.nodes[1]
    with proxy_to(node, kind) as connect:
        with connect() as line:
            line.sendall(wire(node, "GET", "/photos/none"))
            need(status_of(line) == 404, "a read through the proxy")
        time.sleep(5)
        lines, requests = [connect() for _ in STORIES], given_up(node, sign)
        time.sleep(seconds)
        write_later(other)
        arrive_late(lines, requests)
        check_that_nothing_is_undone(other)


def unsent(line):
    return struct.unpack("i", fcntl.ioctl(line, termios.TIOCOUTQ, bytes(4)))[0]
