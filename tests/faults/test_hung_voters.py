"""A voter whose disk hangs, and a second failure."""

import os
import time
from collections import Counter

import pytest
from harness import each, known_issue, slow, with_control
from machine import restarted_on_a_machine
from steps import kill
from test_partial_cuts import new_key, rank_as_voter


@slow
@known_issue(895, "0 of 16 keys were revoked")
@with_control
@pytest.mark.parametrize("then", ["site", "node"])
def test_keys_are_revoked_after_a_second_failure_long_after_a_voters_disk_hung(new_cluster, then, control):
    """Three sites of two nodes. In the control porto's voter dies instead of its disk."""
    cluster = new_cluster(zones=("lyon", "gent", "porto") * 2, delays_ms=(10,) * 6)
    lyon, gent, porto = (sorted(cluster.nodes[site::3], key=rank_as_voter, reverse=True) for site in range(3))
    machine = restarted_on_a_machine(porto[0])
    keys = each(lambda number: new_key(lyon[0], f"guest{number}"), range(16), 4)
    time.sleep(20)
    kill(porto[0]) if control else machine.hang_disk()
    time.sleep(150)
    version = lyon[0].status()["layout_version"]
    kill(*(gent if then == "site" else gent[:1]))
    time.sleep(70)
    revoked = sum(map(bool, each(lambda key: lyon[0].cli("key", "revoke", key.access_key), keys)))
    made = Counter(each(lambda _: lyon[0].s3("PUT", f"/b{os.urandom(4).hex()}").status, range(16)))
    seen = f"new buckets got {dict(made)}, the layout was {version}: {lyon[0].headline()}"
    assert revoked, f"{revoked} of 16 keys were revoked, {seen}"
