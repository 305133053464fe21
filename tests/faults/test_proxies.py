"""Requests that are given up behind a proxy, which takes the node's probes in their clients' place."""

import re
import socket
import subprocess
import time
from contextlib import closing
from pathlib import Path

import pytest
from harness import eventually, known_issue, need, slow, with_control
from steps import done
from test_broken_lines import STORIES, arrive_late, check_that_nothing_is_undone, given_up, presigned, write_later
from test_failed_writes_and_clocks import held
from test_last_look import connect, frozen, status_of, wire

GUIDE = Path(__file__).parents[2] / "docs/one-name.md"


@pytest.fixture
def proxy(lyon, tmp_path):
    """Connects to lyon through the guide's HAProxy. Its checks of health, which only end connections, are left out."""
    port, settings = lyon.port + 5, tmp_path / "haproxy.cfg"
    recipe = re.search(r"```haproxy\n(.*?)```", GUIDE.read_text(), re.DOTALL)[1]
    recipe = recipe.replace(":8443", f":{port}").replace("192.0.2.1:443", f"127.0.0.1:{lyon.port} no-check")
    settings.write_text(re.sub(r".* backup\n", "", recipe))

    def listens():
        with closing(socket.socket()) as attempt:
            return attempt.connect_ex(("127.0.0.1", port)) == 0

    def served_connection():
        line = socket.create_connection(("127.0.0.1", port), 60)
        line.sendall(wire(lyon, "GET", "/photos/none"))
        need(status_of(line) == 404, "a read through the proxy")
        return line

    with subprocess.Popen(["haproxy", "-db", "-f", settings]) as process:
        try:
            need(eventually(listens, 30), "HAProxy to listen")
            yield served_connection
        finally:
            process.kill()


@pytest.mark.parametrize("seconds", [5, 15])
def test_behind_the_guides_proxy_a_request_that_was_given_up_at_a_frozen_node_undoes_nothing(lyon, proxy, seconds):
    gent, lines = lyon.cluster.nodes[1], [proxy() for _ in STORIES]
    with frozen(lyon):
        for line, request in zip(lines, given_up(lyon), strict=True):
            line.sendall(request)
        time.sleep(seconds)
        arrive_late(lines, [b""] * len(lines))
        write_later(gent)
    check_that_nothing_is_undone(gent)


@pytest.mark.parametrize("sign", [wire, presigned], ids=["signed", "presigned"])
def test_nor_does_one_that_was_held_up_on_its_way_to_the_proxy(lyon, proxy, sign):
    gent, lines, requests = lyon.cluster.nodes[1], [proxy() for _ in STORIES], given_up(lyon, sign)
    time.sleep(5)
    write_later(gent)
    arrive_late(lines, requests)
    check_that_nothing_is_undone(gent)


def test_behind_the_guides_proxy_a_put_whose_node_froze_amid_its_body_is_refused_whatever_its_key(lyon, proxy):
    line, request = proxy(), wire(lyon, "PUT", "/photos/k", b"held up")
    line.sendall(request[:-1])
    time.sleep(1)
    with frozen(lyon):
        line.sendall(request[-1:])
        time.sleep(6)
    assert (status_of(line), held(lyon, "/photos/k")) == (503, 404)


def test_a_client_behind_the_guides_proxy_replaces_its_own_object_after_a_pause(lyon, proxy):
    line = proxy()
    for body in (b"one", b"two"):
        time.sleep(4)
        began = time.monotonic()
        line.sendall(wire(lyon, "PUT", "/photos/k", body))
        status = status_of(line)
        assert (status, held(lyon, "/photos/k")) == (200, body) or (status == 503 and time.monotonic() > began + 2)


def test_a_proxy_is_also_known_by_its_headers(lyon):
    names = ["X-Forwarded-For", "X-Forwarded-Proto", "Forwarded", "Via", "From"]
    late = [(connect(lyon), wire(lyon, "PUT", f"/photos/{name}", b"late", {name: "any"})) for name in names]
    time.sleep(5)
    for line, request in late:
        line.sendall(request)
    assert [status_of(line) for line, _ in late] == [503] * 4 + [200]
    assert [held(lyon, f"/photos/{name}") for name in names] == [404] * 4 + [b"late"]


@slow
@known_issue(530, "the later write was undone", by_chance=True)
@with_control
def test_behind_a_proxy_a_request_that_was_given_up_after_a_second_undoes_nothing(lyon, proxy, control):
    """It shows only if the later write ends within two seconds. In the control the client waits for five."""
    gent, line, request = lyon.cluster.nodes[1], proxy(), wire(lyon, "PUT", "/photos/k", b"given up")
    time.sleep(5 if control else 1)
    done(gent.s3("PUT", "/photos/k", b"later"))
    arrive_late([line], [request])
    assert not eventually(lambda: held(gent, "/photos/k") != b"later", 6), "the later write was undone"
