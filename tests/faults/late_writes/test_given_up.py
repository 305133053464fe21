"""Requests that were given up while the end of their connection could not get through."""

import os
import socket
import ssl
import time
from contextlib import nullcontext, suppress
from pathlib import Path

import pytest
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from support.harness import each, eventually, need, slow
from support.names import nft
from support.raw_requests import connect, frozen, status_of, wire
from support.steps import answered, done, run

PATIENCE = 11  # A client that gives up sooner is not covered.
WAYS = ["signed", "expecting", "presigned", "browser", "delete", "clock_ahead", "kept"]
ENDS = ["waits", "line_broke", "end_was_lost"]


def request_of(node, way, path):
    if way in ("presigned", "browser", "kept"):
        request = AWSRequest("PUT", f"http://127.0.0.1:{node.port}{path}")
        S3SigV4QueryAuth(node.cluster.key, "s3", "us-east-1").add_auth(request)
        origin = "Origin: http://ada.example\r\n" * (way == "browser")
        head = f"Host: 127.0.0.1:{node.port}\r\n{origin}Content-Length: 5"
        return f"PUT {request.url.split(str(node.port), 1)[1]} HTTP/1.1\r\n{head}\r\n\r\nfirst".encode()
    if way == "delete":
        return wire(node, "DELETE", path)
    headers = {"Expect": "100-continue"} if way == "expecting" else {}
    return wire(node, "PUT", path, b"first", headers, clock=PATIENCE * (way == "clock_ahead"))


def hide_the_end(connection, end):
    """Where only that is lost, the client's machine goes on answering TCP's own probes."""
    host, port = connection.getsockname()
    rules = f"ip saddr {host} tcp sport {port} tcp flags fin drop;"
    rules += f"ip daddr {host} tcp dport {port} drop;" * (end == "line_broke")
    nft(f"table ip line_{port} {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}")


def check_given_up(node, other, new_connection, ways, is_frozen):
    """Each request is held up in a frozen node, or else its last byte is, while its key is written elsewhere."""
    cases = {(way, end): f"/photos/{way}-{end}-{os.urandom(4).hex()}" for way in ways for end in ENDS}
    connections = {case: new_connection() for case in cases if case[0] == "kept"}
    for connection in connections.values():
        connection.sendall(wire(node, "GET", "/photos/none"))
        need(status_of(connection), "the connection to be served")
    requests = {case: request_of(node, case[0], path) for case, path in cases.items()}
    with frozen(node) if is_frozen else nullcontext():
        began = time.monotonic()
        for case, request in requests.items():
            connections[case] = connections.get(case) or new_connection()
            connections[case].sendall(request if is_frozen else request[:-1])
        time.sleep(PATIENCE)
        each(lambda path: done(answered(lambda: other.s3("PUT", path, b"later"))), cases.values())
        for case, request in requests.items():
            if case[1] != "waits":
                hide_the_end(connections[case], case[1])
            connections[case].sendall(b"" if is_frozen else request[-1:])
            if case[1] != "waits":
                connections.pop(case).close()
    statuses = {case: status_of(connection) for case, connection in connections.items()}
    is_overdue = time.monotonic() > began + 28  # Only on a very busy machine.

    def held(case):
        status, body = answered(lambda: other.s3("GET", cases[case]))
        return body if status == 200 else status

    def undone():
        return [case for case in cases if case[1] != "waits" and held(case) != b"later"]

    assert not eventually(undone, 6), f"these replaced a later write: {undone()}"
    for case, status in statuses.items():
        served = (204, 404) if case[0] == "delete" else (200, b"first")
        assert (status, held(case)) == served or (is_overdue and status == 503), f"{case} got {status}"


def test_a_request_that_waited_in_a_frozen_node_replaces_a_later_write_only_if_its_client_waits(new_cluster):
    lyon, gent, _ = new_cluster().nodes
    check_given_up(lyon, gent, lambda: connect(lyon), WAYS, is_frozen=True)


def test_the_same_holds_over_tls(new_cluster, tmp_path):
    lyon, gent, _ = new_cluster().nodes
    chain, key = tmp_path / "chain.pem", tmp_path / "key.pem"
    new_key = "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-keyout", key
    subject = "-subj", "/CN=lyon", "-addext", "subjectAltName=IP:127.0.0.1"
    run("openssl", "req", "-x509", *new_key, "-out", chain, *subject)
    with (lyon.dir / "cobble.toml").open("a") as settings:
        print(f'\n[[s3.certificates]]\nchain = "{chain}"\nkey = "{key}"', file=settings)
    lyon.restart()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    ready = [context.wrap_socket(connect(lyon)) for _ in WAYS * len(ENDS)]
    # Closing with a session ticket unread would send a reset, which `hide_the_end` lets through.
    time.sleep(1)
    for connection in ready:
        timeout = connection.gettimeout()
        connection.setblocking(False)
        with suppress(ssl.SSLWantReadError):
            connection.recv(1)
        connection.settimeout(timeout)
    check_given_up(lyon, gent, ready.pop, WAYS, is_frozen=True)


@pytest.mark.parametrize("is_frozen", [False, True], ids=["held_back", "frozen"])
def test_the_same_holds_for_connections_that_are_handed_on_within_a_site(named_cluster, is_frozen):
    """They all arrive at the first node, which gives every other one to the second."""
    first, gent, _, second = named_cluster(zones=("lyon", "gent", "porto", "lyon")).nodes
    ways, staying, handed_on = ["presigned", "delete", "kept"], [], []

    def arrive():
        return socket.create_connection((first.address, 80), 60)

    def at_second():
        lines = Path("/proc/thread-self/net/tcp").read_text().splitlines()[1:]
        return {it[2] for it in map(str.split, lines) if it[1].endswith(f":{second.port:04X}") and it[3] == "01"}

    def has_enough():
        before, connection = at_second(), arrive()
        time.sleep(0.2)
        (handed_on if at_second() - before else staying).append(connection)
        return len(handed_on) == len(ENDS) * (1 if is_frozen else len(ways))

    need(eventually(has_enough, 40), "connections to be handed on")
    # In a frozen node, all but the kept ones wait to be accepted.
    check_given_up(first, gent, lambda: handed_on.pop() if handed_on else arrive(), ways, is_frozen)


@slow
@pytest.mark.parametrize("way", ["signed", "presigned"])
def test_behind_a_proxy_that_hides_the_end_a_request_of_over_30_seconds_replaces_no_later_write(new_cluster, way):
    """To the node such a proxy is a client that waits."""
    lyon, gent, _ = new_cluster().nodes
    with frozen(lyon):
        (proxy := connect(lyon)).sendall(request_of(lyon, way, "/photos/k"))
        time.sleep(32)
        done(gent.s3("PUT", "/photos/k", b"later"))
    assert (status_of(proxy), gent.s3("GET", "/photos/k").body) == (503, b"later")
