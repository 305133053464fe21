"""A client's line breaks before the last packet of its handshake with the guide's proxy."""

import time
from functools import partial

import pytest
from support.broken_lines import (
    STORIES,
    break_lines,
    check_that_nothing_is_undone,
    drop,
    given_up,
    presigned,
    write_later,
)
from support.harness import known_issue, slow
from support.proxies import proxy_to
from support.raw_requests import connect, wire
from support.steps import run


@slow
@pytest.mark.parametrize(
    ("sign", "control"),
    [
        pytest.param(wire, False, id="signed"),
        pytest.param(partial(wire, clock=60), False, id="ahead"),
        pytest.param(presigned, False, id="presigned", marks=known_issue(950, "writes were undone")),
        pytest.param(presigned, True, id="control"),
    ],
)
def test_a_request_that_reaches_the_proxy_with_its_handshake_undoes_no_later_write(lyon, sign, control):
    """The client waits for 8 s, and leaves. The control has no proxy."""
    gent = lyon.cluster.nodes[1]
    with proxy_to(lyon, "guide") as proxy:
        drop("first", f"tcp dport {lyon.port + (0 if control else 5)} tcp flags & syn == 0 drop;")
        lines = [connect(lyon) if control else proxy() for _ in STORIES]
        for line, request in zip(lines, given_up(lyon, sign), strict=True):
            line.sendall(request)
        time.sleep(8)
        break_lines(lines)
        for line in lines:
            line.close()
        write_later(gent)
        run("nft", "delete table ip first")
        time.sleep(10)
        check_that_nothing_is_undone(gent)
