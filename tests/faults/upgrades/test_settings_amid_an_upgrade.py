"""Amid an upgrade, with no fault, changes of a bucket's settings succeed at every node."""

import os
import random
import time

import pytest
from support.harness import each, known_issue, slow, with_control
from support.steps import FAR_APART, done, failures

TAGS = "<Tagging><TagSet><Tag><Key>turn</Key><Value>{}</Value></Tag></TagSet></Tagging>"


@slow
@known_issue(2602, "changes some failed.*503", by_chance=True)
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="no earlier release is named")
@with_control
def test_a_change_that_meets_one_through_an_older_node_is_not_refused(new_cluster, monkeypatch, control):
    """A client at each of six nodes changes each bucket's tags every second or so. Two nodes have been upgraded, and in
    the control all."""
    newest = os.environ["COBBLE"]
    monkeypatch.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
    nodes = new_cluster(zones=("lyon", "gent", "porto") * 2, delays_ms=FAR_APART * 2).nodes
    buckets = [f"/bucket{number}" for number in range(6)]
    each(lambda bucket: done(nodes[0].s3("PUT", bucket)), buckets)
    monkeypatch.setenv("COBBLE", newest)
    for node in nodes[: 6 if control else 2]:
        node.restart()
    time.sleep(10)
    end = time.monotonic() + 30

    def change(client):
        (node, bucket), replies = client, []
        while time.monotonic() < end:
            time.sleep(random.random())
            replies.append(node.s3("PUT", f"{bucket}?tagging", TAGS.format(os.urandom(8).hex()).encode()))
        return replies

    clients = [(node, bucket) for node in nodes for bucket in buckets]
    replies = [reply for some in each(change, clients, len(clients)) for reply in some]
    assert not (failed := failures(replies)), f"with no fault, of {len(replies)} changes some failed: {failed}"
