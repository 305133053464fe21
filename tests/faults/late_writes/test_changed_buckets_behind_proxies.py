"""A lone client on 20 Mbit/s uploads a new key through the guide's proxy, while its bucket's record changes."""

import os
import threading
import time
from contextlib import closing

import pytest
from support.cuts import new_key
from support.harness import eventually, known_issue, need, slow
from support.proxies import proxy_to
from support.raw_requests import connect, status_of, wire
from support.steps import MB, done, move, run, stage


def limit_line_to(port):
    run("ip", "link", "set", "lo", "mtu", 1500)
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 1514",
        "qdisc add dev lo parent 1:2 tbf rate 20mbit burst 8k latency 100ms",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:2",
    ):
        run("tc", *command.split())


@slow
@pytest.mark.parametrize(
    "case",
    [
        "grant",
        "grant_after_a_move",
        pytest.param("move", marks=known_issue(957, "it got .503")),
        "control_no_change",
        "control_no_proxy",
    ],
)
def test_a_new_key_is_stored_although_its_bucket_changes_meanwhile(new_cluster, case):
    """The bucket has the name of a deleted one, or has moved, or moves."""
    lyon = new_cluster(delays_ms=(20,) * 3).nodes[0]
    if case == "grant_after_a_move":
        need(move(lyon, 4) and eventually(lambda: stage(lyon) is None, 120), "a move to end")
    elif case != "move":
        done(lyon.s3("DELETE", "/photos"))
        done(lyon.s3("PUT", "/photos"))
    guest = new_key(lyon, "guest")
    lyon.store("photo", 50, 100)
    limit_line_to(lyon.port if case == "control_no_proxy" else lyon.port + 5)
    time.sleep(10)
    grant = lambda: lyon.cli("bucket", "grant", "photos", guest.access_key, "--write")
    change = {"move": lambda: move(lyon, 4), "control_no_change": lambda: None}.get(case, grant)
    statuses = []
    with proxy_to(lyon, "guide") as proxy:
        threading.Timer(7, change).start()
        while 200 not in statuses and len(statuses) < 5:
            with closing(connect(lyon) if case == "control_no_proxy" else proxy()) as line:
                line.sendall(wire(lyon, "PUT", "/photos/film", os.urandom(30 * MB)))
                statuses.append(status_of(line))
    assert statuses == [200], f"it got {statuses}"
