"""Bug 793's cuts, while some nodes still run the last release."""

import os
import time
from collections import Counter

import pytest
from support.cuts import apart, new_key, put_behind_routers, rank_as_voter
from support.harness import each, eventually, need, slow


@slow
@pytest.mark.parametrize("upgraded", ["stray", "stray+porto", "nobody"])
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_a_node_that_reaches_only_a_site_of_the_last_release_serves_good_keys(new_cluster, monkeypatch, upgraded):
    """The last two cases are controls."""
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]
    monkeypatch.setenv("COBBLE", old)
    cluster = new_cluster(zones=("lyon", "gent", "gent", "porto"), delays_ms=(20, 20, 20, 20))
    lyon, *in_gent, porto = cluster.nodes
    stray, gent = sorted(in_gent, key=rank_as_voter)
    keys = [new_key(lyon, f"guest{number}") for number in range(8)]
    for key in keys:
        need(lyon.cli("bucket", "grant", "photos", key.access_key, "--write"), "a grant")
    objects = lyon.store("diary", 16, 100)
    put_behind_routers(gent, stray, porto)
    monkeypatch.setenv("COBBLE", new)
    for name, node in {"stray": stray, "porto": porto}.items():
        if name in upgraded:
            node.stop()
            node.start()
            need(eventually(cluster.is_whole, 60), "the upgrade")
    time.sleep(12)
    with apart(([stray], [lyon, gent]), ([lyon], [porto])):
        time.sleep(15)
        ask = lambda key: dict(Counter(each(lambda path: stray.s3("PUT", path, b"new", key=key).status, objects)))
        got = each(ask, keys)
    assert all(200 in statuses for statuses in got), f"some good keys are served for no object: {got}"
