"""A node with no place left for connections closes idle ones before busy ones."""

import os
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection, HTTPException

from support.harness import finish, known_issue, need, slow, with_control
from support.homes import MIB
from support.memory_limits import restart_with_memory
from support.steps import PUBLIC, done


NODE_MIB = 1900  # What the guide asks for a full node.


def allow_many_files():
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def visit(node, number, path):
    """A visitor from an address of his own. His connection is still open."""
    address = f"127.1.{number // 250}.{number % 250 + 1}"
    connection = HTTPConnection("127.0.0.1", node.port, timeout=20, source_address=(address, 0))
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    connection.request("GET", path)
    return connection, connection.getresponse()


@slow
@known_issue(2000, "the download at 4 Mbit/s was cut", by_chance=True)
@with_control
def test_a_download_outlasts_visitors_who_have_left_their_connections_idle(lyon, control):
    """Fifty visitors a second each fetch one page. They keep the connection, as browsers do. In the control they close
    it."""
    allow_many_files()
    restart_with_memory(lyon, NODE_MIB)
    done(lyon.s3("PUT", "/photos/film", os.urandom(8 * MIB), PUBLIC))
    done(lyon.s3("PUT", "/photos/page", b"hello", PUBLIC))

    def download():
        (connection, response), got = visit(lyon, 0, "/photos/film"), 0
        with closing(connection), suppress(OSError, HTTPException):
            while piece := response.read(50_000):
                got += len(piece)
                time.sleep(0.1)
        return got

    with ThreadPoolExecutor(1) as pool, ExitStack() as kept:
        film = pool.submit(download)
        for number in range(1, 600):
            time.sleep(0.02)
            connection, response = visit(lyon, number, "/photos/page")
            need(response.read() == b"hello", "each visitor to get the page")
            connection.close() if control else kept.callback(connection.close)
        got = film.result()

    assert got == 8 * MIB, f"the download at 4 Mbit/s was cut after {got} bytes"


@slow
@known_issue(2000, "the upload got no answer", by_chance=True)
@with_control
def test_an_upload_outlasts_members_who_have_left_their_connections_idle(lyon, control):
    """Forty members each use fifty connections once, and keep them in their pools. In the control they close them."""
    allow_many_files()
    keys = {f"member-{number}": lyon.cluster.new_member(f"member-{number}") for number in range(40)}
    restart_with_memory(lyon, NODE_MIB)

    def upload():
        connection = lyon.begin("PUT", "/photos/backup", 200 * 40_000)
        with suppress(OSError):
            for _ in range(199):
                connection.send(os.urandom(40_000))
                time.sleep(0.1)
        return finish(connection, bytes(40_000)).status

    with ThreadPoolExecutor(1) as pool, ExitStack() as kept:
        backup = pool.submit(upload)
        time.sleep(1)
        for bucket, key in list(keys.items()) * 50:
            connection = lyon.begin("HEAD", f"/{bucket}", 0, key=key)
            need(connection.getresponse().status == 200, "each member to get an answer")
            connection.close() if control else kept.callback(connection.close)
        status = backup.result()

    assert status == 200, f"the upload got {status or 'no answer'}"
