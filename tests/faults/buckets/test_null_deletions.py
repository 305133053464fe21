"""Deleting the `null` version of a key that others keep replacing."""

import time

from support.harness import each, slow
from support.steps import settle_versioning, timed


@slow
def test_a_deletion_of_the_null_version_gets_its_turn_among_writers(new_cluster):
    """Each site has one client that writes and one that deletes, 220 to 270 ms apart. The deadline is a tool's."""
    nodes = new_cluster(delays_ms=(100, 120, 150)).nodes
    settle_versioning(nodes[0], "Suspended")
    end = time.monotonic() + 45

    def keep_sending(client):
        (node, request), outcomes = client, []
        while time.monotonic() < end:
            outcomes.append(timed(lambda: node.s3(*request).status))
        return outcomes

    requests = [("PUT", "/photos/k", b"x"), ("DELETE", "/photos/k?versionId=null")]
    outcomes = each(keep_sending, [(node, request) for request in requests for node in nodes])
    assert {status for writes in outcomes[:3] for status, _ in writes} == {200}
    starved = [(status, wait) for some in outcomes[3:] for status, wait in some if status != 204 or wait > 30]
    assert not starved, f"deletions starved: {starved}"
