"""A connection of HTTP/2 that the node ends in order, as it does after a minute and at a stop."""

import socket
import ssl
import time
from contextlib import suppress

from support.harness import need, with_control
from support.steps import PUBLIC, done
from support.visitors import give_certificate

DATA, HEADERS, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 4, 6, 8
SIZE = 900_000


def frame(kind, flags, stream, payload):
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


@with_control
def test_a_download_that_outlasts_its_connections_time_comes_whole(lyon, control):
    """The client reads slowly, and widens its window as it does. The node is stopped, unless it is the control."""
    tls = ssl.create_default_context(cafile=give_certificate(lyon))
    tls.set_alpn_protocols(["h2"])
    lyon.restart()
    need(lyon.cli("settings", "set", "website_domains=web.test"), "a domain for websites")
    index = b"<WebsiteConfiguration><IndexDocument><Suffix>index.html</Suffix></IndexDocument></WebsiteConfiguration>"
    done(lyon.s3("PUT", "/photos?website", index))
    done(lyon.s3("PUT", "/photos/film", bytes(SIZE), PUBLIC))
    fields = {":method": "GET", ":scheme": "https", ":path": "/film", ":authority": "photos.web.test"}
    head = "".join(f"\0{chr(len(name))}{name}{chr(len(value))}{value}" for name, value in fields.items()).encode()
    got, window = 0, (2 * SIZE).to_bytes(4)
    with tls.wrap_socket(socket.socket(), server_hostname=fields[":authority"]) as line:
        line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        line.settimeout(60)
        line.connect(("127.0.0.1", lyon.port))
        line.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, b"\0\4" + window))
        line.sendall(frame(WINDOW_UPDATE, 0, 0, window) + frame(HEADERS, 5, 1, head))
        with suppress(OSError), line.makefile("rb") as frames:
            while got < SIZE and (start := frames.read(9)):
                payload = frames.read(int.from_bytes(start[:3]))
                if start[3] == PING:
                    line.sendall(frame(PING, 1, 0, payload))
                if start[3] == DATA and payload:
                    if not got and not control:
                        lyon.process.terminate()
                    got += len(payload)
                    line.sendall(frame(WINDOW_UPDATE, 0, 0, len(payload).to_bytes(4)))
                    time.sleep(len(payload) / 500_000)
    assert got == SIZE, f"{got} of {SIZE} bytes came"
