"""A shared link with more visitors than a node has room for."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

from support.harness import each, need, slow, with_control
from support.steps import MB
from support.visitors import shared_film

BYTES_A_SECOND = 32_000


@slow
@with_control
def test_a_visitor_who_keeps_reading_his_one_download_is_not_cut_off_for_a_newcomer(lyon, control):
    """Visitors fill the room. Each has his own address and one download, and reads four times what the guide asks.
    Then forty more come at once, or in the control one."""
    film, hurry = shared_film(lyon, "photos", lyon.cluster.key), threading.Event()
    request = f"GET {film} HTTP/1.1\r\nHost: 127.0.0.1:{lyon.port}\r\nConnection: close\r\n\r\n".encode()

    def begin(address):
        connection = held.enter_context(socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        connection.bind((address, 0))
        connection.settimeout(30)
        connection.connect(("127.0.0.1", lyon.port))
        connection.sendall(request)
        return connection.recv(12) == b"HTTP/1.1 200" and connection

    def comes_whole(connection):
        count, began = 0, time.monotonic()
        with suppress(OSError):
            while piece := connection.recv(MB if hurry.is_set() else 4096):
                count += len(piece)
                hurry.wait(began + count / BYTES_A_SECOND - time.monotonic())
        return count > 8 * MB

    with ExitStack() as held, ThreadPoolExecutor(250) as pool:
        downloads = []
        while len(downloads) < 250 and (connection := begin(f"127.0.1.{len(downloads) + 1}")):
            downloads.append(pool.submit(comes_whole, connection))
        time.sleep(1.5)
        each(begin, [f"127.0.2.{number + 1}" for number in range(1 if control else 40)], 40)
        hurry.set()
    need(0 < len(downloads) < 250, "a full room")
    broken = sum(not download.result() for download in downloads)
    assert not broken, f"{broken} of {len(downloads)} downloads were broken off while they were read"
