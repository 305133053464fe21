"""Revoked keys, where a cut goes through a site or two partial cuts meet."""

import time
from collections import Counter
from contextlib import contextmanager

import pytest
from support.cuts import apart, new_key, put_behind_routers, rank_as_voter
from support.harness import each, need, slow, with_control


@contextmanager
def stray_node(new_cluster, is_voter, porto_reaches_lyon):
    """One of gent's nodes reaches only porto. Porto reaches both of gent's nodes.
    Only lyon can be reached from outside, so no other node is a relay."""
    cluster = new_cluster(zones=("lyon", "gent", "gent", "porto"), delays_ms=(20, 20, 20, 20))
    lyon, *in_gent, porto = cluster.nodes
    stray, gent = sorted(in_gent, key=rank_as_voter, reverse=is_voter)
    keys = [new_key(lyon, f"guest{number}") for number in range(10)]
    for key in keys:
        need(lyon.cli("bucket", "grant", "photos", key.access_key, "--write"), "a grant")
    objects = lyon.store("diary", 16, 100)
    put_behind_routers(gent, stray, porto)
    time.sleep(8)
    with apart(([stray], [lyon, gent]), *([] if porto_reaches_lyon else [([lyon], [porto])])):
        time.sleep(15)
        yield lyon, stray, keys, objects


@slow
@with_control
def test_a_node_that_reaches_one_other_site_serves_the_objects_that_the_two_hold(new_cluster, control):
    """In the control it is its site's voter."""
    with stray_node(new_cluster, is_voter=control, porto_reaches_lyon=False) as (_, stray, keys, objects):
        for key in keys:
            got = Counter(each(lambda path: stray.s3("PUT", path, b"new", key=key).status, objects, 16))
            assert got[200], f"a good key is served for no object: {dict(got)}"


@slow
@with_control
@pytest.mark.parametrize("is_voter", [True, False], ids=["voter", "other"])
def test_a_node_that_reaches_one_other_site_obeys_no_revoked_key(new_cluster, is_voter, control):
    with stray_node(new_cluster, is_voter, porto_reaches_lyon=control) as (lyon, stray, keys, objects):
        need(200 in each(lambda path: stray.s3("GET", path).status, objects, 16), "an object that it can read")
        got = Counter()
        for key in keys:
            if lyon.cli("key", "revoke", key.access_key):  # Lyon has a quorum of about half of the accounts.
                got.update(each(lambda path: stray.s3("PUT", path, b"defaced", key=key).status, objects, 16))
            time.sleep(0.7)
    assert 200 not in got, f"the PUTs with each key, sent after its revocation had succeeded, got {dict(got)}"
    assert got or not control, "no revocation has succeeded"


@slow
@with_control
def test_no_side_of_a_cut_through_a_site_obeys_a_revoked_key(new_cluster, control):
    """One of porto's two nodes is on gent's side of a cut. In the control both are on lyon's."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"))
    lyon, gent, porto, second = cluster.nodes
    stolen = new_key(lyon, "laptop", "--account", "photos")
    objects = lyon.store("diary", 20, 100)
    time.sleep(5)
    island = [gent] if control else [gent, second]
    with apart((island, [node for node in cluster.nodes if node not in island])):
        time.sleep(15)
        # Only one side has a quorum of the account's register.
        other = next((b for a, b in ((lyon, gent), (gent, lyon)) if a.cli("key", "revoke", stolen.access_key)), None)
        time.sleep(10)
        got = Counter(each(lambda path: other.s3("DELETE", path, key=stolen).status, objects if other else [], 20))
    assert not got[204], f"10 s after its revocation, the key's DELETEs get {dict(got)} at {other.zone}"
    assert other or not control, "no revocation has succeeded"
