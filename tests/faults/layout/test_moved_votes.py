"""Votes that follow failures, beside a further mishap. And many changes of buckets at once."""

import json
import os
import time
from collections import Counter

import pytest
from support.absences import kill_and_await_stand_ins
from support.cuts import apart
from support.harness import each, eventually, known_issue, need, slow, with_control
from support.kept_connections import Link
from support.layouts import join
from support.losses import remove, try_to_accept
from support.processes import paused
from support.steps import FAR_APART, FOUR_SITES, kill


def version(node):
    return node.status().get("layout_version", 0)


@slow
@with_control
def test_a_loss_is_accepted_on_a_site_that_has_no_votes(new_cluster, control):
    """Lyon is off and has stand-ins (in the control it is just off). It returns, and then the others are destroyed."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='stand_in_after = "15s"\nstand_in_for_site_after = "15s"')
    lyon, *rest = cluster.nodes
    lyon.store("o", 40, 100)
    time.sleep(2)
    kill(lyon) if control else kill_and_await_stand_ins(lyon, rest[0])
    latest = version(rest[0])
    lyon.start()
    need(eventually(lambda: version(lyon) >= latest, 20), "lyon to learn the layout")
    kill(*rest)
    time.sleep(8)
    for zone in ("oslo", "bern"):
        join(cluster, zone)
    flags = remove(lyon, *rest)
    accepted = eventually(lambda: "Accepted" in try_to_accept(lyon, *flags).stdout, 20)
    assert accepted or lyon.cli("layout", "apply", "--yes"), try_to_accept(lyon, *flags).stderr


@slow
@pytest.mark.parametrize(
    "then", [*(pytest.param(it, marks=known_issue(640, "no new bucket")) for it in ("pause", "cut_restart")), "restart"]
)
def test_a_hiccup_does_no_lasting_harm_beside_a_site_away_and_a_dead_node(new_cluster, then):
    cluster = new_cluster(zones=("lyon", "gent", "porto") * 2, delays_ms=(0,) * 6)
    lyon, gent, porto = (cluster.nodes[site::3] for site in range(3))
    members = {f"member-{number}": cluster.new_member(f"member-{number}") for number in range(12)}
    objects = [(f"/{bucket}/{number}", key) for bucket, key in members.items() for number in range(4)]
    need(set(each(lambda it: lyon[0].s3("PUT", it[0], b"x", key=it[1]).status, objects)) == {200}, "uploads")

    def served():
        asked = [("GET", *it) for it in objects] + [("PUT", f"/b{os.urandom(4).hex()}", it[1]) for it in objects]
        got = each(lambda it: lyon[0].s3(*it[:2], key=it[2]).status, asked, 96)
        return got[:48].count(200), got[48:].count(200)

    kill(*gent)
    eventually(lambda: version(lyon[0]) > 1, 50)
    time.sleep(6)
    kill(porto[0])
    eventually(lambda: version(lyon[0]) > 2, 50)
    time.sleep(5)
    before = served()
    if then == "pause":
        with paused(porto[1]):
            time.sleep(8)
    if "cut" in then:
        with apart((lyon, porto)):
            time.sleep(8)
        time.sleep(10)
    if "restart" in then:
        porto[1].stop()
        porto[1].start()
    time.sleep(35)
    after = served()
    seen = f"{then}: of 48 reads and 48 new buckets, {before} worked before and {after} after"
    assert after[0] >= before[0], f"fewer reads, {seen}"
    assert after[1] or not before[1], f"no new bucket, {seen}"


@with_control
def test_policies_within_the_limits_are_put_on_many_buckets_at_once(new_cluster, control):
    """40 policies of 17 kB. The control sends ten at a time."""
    cluster = new_cluster(delays_ms=FAR_APART)
    porto, buckets = cluster.nodes[2], [f"site{number}" for number in range(40)]
    need(set(each(lambda it: porto.s3("PUT", f"/{it}").status, buckets, 8)) == {200}, "buckets")

    def put(bucket):
        files = [f"arn:aws:s3:::{bucket}/public/page-{number:04}.html" for number in range(380)]
        policy = {"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": files}]}
        return Link(porto.port, cluster.key, 90).ask("PUT", f"/{bucket}?policy", json.dumps(policy).encode(), {})[0]

    got = Counter(each(put, buckets, 10 if control else 40))
    assert set(got) == {204}, dict(got)
