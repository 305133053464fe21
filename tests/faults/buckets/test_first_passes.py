"""The first pass of new lifecycle rules, in an outage and before the switch."""

import os
import time

import pytest
from support.harness import each, eventually, need, slow, with_control
from support.steps import EVENLY_APART, FOUR_SITES, done, kill, texts

RULES = (
    b"<LifecycleConfiguration><Rule><ID>r</ID><Filter/><Status>Enabled</Status>"
    b"<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"
)


@slow
@with_control
def test_new_rules_are_applied_once_their_buckets_have_a_quorum_again(new_cluster, control):
    """Two of five sites are away for 100 s, or one in the control. Most sites are up, so rules can be put."""
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(5,) * 5)
    lyon, away = cluster.nodes[0], cluster.nodes[-1 if control else -2 :]
    buckets = [f"bucket{number}" for number in range(24)]
    for bucket in buckets:
        done(lyon.s3("PUT", f"/{bucket}"))
        each(lambda number: done(lyon.s3("PUT", f"/{bucket}/{number}", b"x")), range(20))
    kill(*away)
    time.sleep(8)
    ruled = need([it for it in buckets if lyon.s3("PUT", f"/{it}?lifecycle", RULES).status == 200], "some rules")
    time.sleep(100)
    for node in away:
        node.start()
    need(eventually(cluster.is_whole, 60), "the sites to return")
    left = lambda: [done(lyon.s3("GET", f"/{it}")).body.count(b"<Key>") for it in ruled]
    assert eventually(lambda: not any(left()), 60), f"of 20 objects each, {left()} are left"


@slow
@with_control
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_new_rules_are_applied_although_their_node_restarts_before_the_switch(new_cluster, monkeypatch, control):
    """All nodes run this release. In the control the upgrade is finished, too."""
    with monkeypatch.context() as older:
        older.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
        cluster = new_cluster(delays_ms=EVENLY_APART)
    lyon, gent, _ = cluster.nodes
    for node in cluster.nodes:
        node.restart()
    if control:
        need(eventually(lambda: lyon.cli("upgrade", "finish", "--yes"), 60), "the switch")
        time.sleep(3)
    lyon.store("t/", 300, 100)
    done(lyon.s3("PUT", "/photos?lifecycle", RULES))
    lyon.restart()
    left = lambda: len(texts(gent.s3("GET", "/photos?list-type=2"), "Key"))
    assert eventually(lambda: not left(), 60), f"{left()} objects have not expired"
