"""Members' connections at a node that has stood still for so long that its leases have ended."""

import time
from collections import Counter

from support.harness import finish
from support.memory_limits import restart_with_memory
from support.raw_requests import frozen
from support.steps import put


def test_connections_that_pile_up_during_a_stall_are_not_closed_as_strangers(new_cluster):
    """A node of 2 GB has room for 512 connections of strangers, and four times as many of members."""
    lyon = new_cluster(delays_ms=(150, 150, 150)).nodes[0]
    restart_with_memory(lyon, 2048)
    put(lyon, "/photos/note")
    with frozen(lyon):
        connections = [lyon.begin("GET", "/photos/note", 0) for _ in range(800)]
        time.sleep(5)
    statuses = Counter(finish(connection, b"").status for connection in connections)
    assert statuses == {200: 800}, f"the requests got {statuses}"
