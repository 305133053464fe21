"""A lone writer behind the guide's proxy replaces a file over a line of 20 Mbit/s, after nodes have restarted."""

import os
import time
from contextlib import closing

import pytest
from support.harness import eventually, known_issue, need, slow
from support.proxies import proxy_to
from support.raw_requests import connect, status_of, wire
from support.small_machines import limit_uplinks
from support.steps import MB, done, kill


@slow
@pytest.mark.parametrize(
    "case",
    [
        *(
            pytest.param(case, marks=known_issue(953, "it got .503"))
            for case in ("site_away", "site_back", "power_cut", "one_restart")
        ),
        "control_no_restart",
        "control_no_proxy",
    ],
)
def test_a_file_that_was_written_half_a_minute_ago_can_be_replaced(new_cluster, case):
    lyon, gent, porto = nodes = new_cluster(delays_ms=(30,) * 3).nodes
    limit_uplinks(lyon.cluster, ("lyon", "gent", "porto"), 20)
    time.sleep(5)
    kill(gent)
    time.sleep(0 if case == "power_cut" else 5)
    restarted = {"power_cut": nodes, "one_restart": [lyon], "control_no_restart": []}.get(case, [lyon, porto])
    kill(*(it for it in restarted if it is not gent))
    for node in restarted:
        node.start()
    need(eventually(lambda: lyon.s3("PUT", "/photos/other").status == 200, 60), "writes to work")
    if case == "site_back":
        gent.start()
    time.sleep(10)
    done(lyon.s3("PUT", "/photos/film", b"old"))
    time.sleep(30)
    statuses, began = [], time.monotonic()
    with proxy_to(lyon, "guide") as proxy:
        while 200 not in statuses and time.monotonic() < began + 45:
            with closing(connect(lyon) if case == "control_no_proxy" else proxy()) as line:
                line.sendall(wire(lyon, "PUT", "/photos/film", os.urandom(16 * MB)))
                statuses.append(status_of(line))
    assert 200 in statuses[:3], f"the AWS CLI would have given up: {statuses}"
    assert statuses == [200], f"it got {statuses} in {time.monotonic() - began:.0f} s"
