"""Requests that are given up behind a proxy, which takes the node's probes in their clients' place."""

import time
from collections import Counter

import pytest
from support.broken_lines import STORIES, arrive_late, check_that_nothing_is_undone, given_up, presigned, write_later
from support.failed_writes import held
from support.harness import each, eventually, known_issue, need, slow, with_control
from support.proxies import proxy_to
from support.raw_requests import connect, frozen, status_of, wire
from support.steps import done, enable_versioning


@pytest.fixture
def proxy(lyon):
    """Connects to lyon through the guide's HAProxy."""

    def served_connection():
        line = new_connection()
        line.sendall(wire(lyon, "GET", "/photos/none"))
        need(status_of(line) == 404, "a read through the proxy")
        return line

    with proxy_to(lyon, "guide") as new_connection:
        yield served_connection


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
    each(lambda name: done(lyon.s3("PUT", f"/photos/{name}", b"later")), names)
    for line, request in late:
        line.sendall(request)
    assert [status_of(line) for line, _ in late] == [503] * 4 + [200]
    assert [held(lyon, f"/photos/{name}") for name in names] == [b"later"] * 4 + [b"late"]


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


@slow
@with_control
def test_a_link_replaces_its_own_object_after_a_pause_behind_the_guides_proxy(lyon, proxy, control):
    """The control has no proxy."""
    time.sleep(5)
    line, statuses = connect(lyon) if control else proxy(), []
    for _ in range(4):
        line.sendall(presigned(lyon, "PUT", "/photos/draft", b"saved"))
        statuses.append(status_of(line))
        time.sleep(4)
    assert statuses == [200] * 4, f"the saves got {statuses}"


@slow
@known_issue(533, "the writes got", by_chance=True)
@with_control
def test_writers_of_one_versioned_key_take_turns_behind_the_guides_proxy(new_cluster, control):
    """Round trips take 300 ms. The control has no proxy."""
    lyon, gent, _ = new_cluster(delays_ms=(150,) * 3).nodes
    enable_versioning(lyon)
    time.sleep(5)

    def put(number):
        node = gent if number % 2 else lyon
        with connect(node) if control or node is gent else proxy() as line:
            line.sendall(presigned(node, "PUT", "/photos/k", b"x"))
            return status_of(line)

    with proxy_to(lyon, "guide") as proxy:
        statuses = Counter(each(put, range(16), threads=8))
    assert set(statuses) == {200}, f"the writes got {statuses}"
