"""More strangers than a node has room for."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from support.harness import each, need, slow
from support.memory_limits import restart_with_memory
from support.steps import MB
from support.visitors import shared_film


def broken_downloads(lyon, is_public, at_once, bytes_a_second, buffer=None, after=1.5):
    """Visitors, each with his own address, fill the room and keep reading. Then ten more come, one a second."""
    film, hurry = shared_film(lyon, "photos", lyon.cluster.key, is_public), threading.Event()
    request = f"GET {film} HTTP/1.1\r\nHost: 127.0.0.1:{lyon.port}\r\nConnection: close\r\n\r\n".encode()

    def begin(address):
        connection = held.enter_context(socket.socket())
        if buffer:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        connection.bind((address, 0))
        connection.settimeout(30)
        connection.connect(("127.0.0.1", lyon.port))
        connection.sendall(request)
        with suppress(OSError):
            if connection.recv(12) == b"HTTP/1.1 200":
                downloads.append(pool.submit(comes_whole, connection))
                return True

    def comes_whole(connection):
        count, began = 0, time.monotonic()
        with suppress(OSError):
            while piece := connection.recv(MB if hurry.is_set() else 4096):
                count += len(piece)
                hurry.wait(began + count / bytes_a_second - time.monotonic())
        return count > 8 * MB

    downloads = []
    with ExitStack() as held, ThreadPoolExecutor(100) as pool:
        while len(downloads) < 70 and begin(f"127.0.1.{len(downloads) // at_once + 1}"):
            pass
        time.sleep(after)
        each(lambda number: time.sleep(number) or begin(f"127.0.2.{number + 1}"), range(10))
        hurry.set()
    need(downloads, "downloads")
    return sum(not it.result() for it in downloads), len(downloads)


@slow
@pytest.mark.parametrize("is_public", [True, False], ids=["fault", "control"])
@pytest.mark.parametrize(("mib", "at_once"), [(2048, 3), (4096, 6)])
def test_a_stranger_who_reads_a_few_downloads_briskly_is_not_cut_off(lyon, mib, at_once, is_public):
    """The guide spares up to six large transfers. The control's visitors come by a shared link."""
    restart_with_memory(lyon, mib)
    broken, count = broken_downloads(lyon, is_public, at_once, 300_000, 8192)
    assert not broken, f"{broken} of {count} downloads were broken off while they were read"
