"""A client whose clock is ahead gives up its requests on a broken line, behind the guide's proxy."""

import time
from functools import partial

import pytest
from support.broken_lines import (
    STORIES,
    arrive_late,
    check_requests_that_come_late,
    check_that_nothing_is_undone,
    given_up,
    write_later,
)
from support.harness import known_issue, need, slow, with_control
from support.proxies import proxy_to
from support.raw_requests import status_of, wire


@slow
@with_control
@pytest.mark.parametrize("earlier", ["GET", "PUT"])
def test_a_request_from_a_clock_that_is_ahead_undoes_no_later_write(lyon, control, earlier):
    """Each connection has served one request, with the same clock: a minute ahead, or right in the control."""
    gent, sign = lyon.cluster.nodes[1], partial(wire, clock=0 if control else 60)
    with proxy_to(lyon, "guide") as new_connection:
        lines = [new_connection() for _ in STORIES]
        for number, line in enumerate(lines):
            line.sendall(sign(lyon, earlier, f"/photos/other{number}"))
            need(status_of(line) in (200, 404), "a request through the proxy")
        requests = given_up(lyon, sign)
        time.sleep(15)
        write_later(gent)
        arrive_late(lines, requests)
        check_that_nothing_is_undone(gent)


@slow
@pytest.mark.parametrize("ahead", [60, pytest.param(15, marks=known_issue(950, "writes were undone"))])
def test_nor_does_one_through_a_proxy_that_speaks_http(lyon, ahead):
    """The requests lie on the line for 15 s."""
    check_requests_that_come_late(lyon, "haproxy_http", 15, partial(wire, clock=ahead))
