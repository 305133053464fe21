"""Rights that are taken away while a node is paused or cut off, and commands for all accounts on a node that is behind."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.harness import STRANGER, Node, each, eventually, finish, need, slow
from support.processes import paused, until_done
from support.steps import FAR_APART, FOUR_SITES, cut_off

OPEN_TO_ALL = json.dumps({"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "*"}}).encode()


@pytest.mark.parametrize("away", [paused, cut_off])
def test_requests_that_wait_for_a_nodes_return_are_judged_by_the_rights_of_now(new_cluster, away):
    """The first read is sent while it is still allowed, but the object that it asks for was never public."""
    cluster = new_cluster(delays_ms=FAR_APART)
    (lyon, _, porto), stolen = cluster.nodes, cluster.new_member("victim")
    until_done(lyon, "PUT", "/photos?policy", OPEN_TO_ALL)
    need(eventually(lambda: porto.s3("GET", "/photos/diary", key=STRANGER).status == 404, 60), "a public bucket")
    requests = [
        ("GET", "/photos/diary", STRANGER),
        ("GET", "/photos", STRANGER),
        ("PUT", "/photos/diary", STRANGER),
        ("DELETE", "/photos/diary", STRANGER),
        ("GET", "/", stolen),
        ("PUT", "/victim/ransom", stolen),
    ]
    with away(porto):
        early = porto.begin("GET", "/photos/diary", 0, key=STRANGER)
        until_done(lyon, "DELETE", "/photos?policy")
        until_done(lyon, "PUT", "/photos/diary", b"secret")
        need(eventually(lambda: lyon.cli("key", "revoke", stolen.access_key), 60), "a revocation")
        waiting = [porto.begin(method, path, 0, key=key) for method, path, key in requests]
    with ThreadPoolExecutor(len(requests) + 1) as pool:
        statuses = [reply.status for reply in pool.map(lambda it: finish(it, b""), [early, *waiting])]
    for _ in range(5):
        statuses += [porto.s3(method, path, key=key).status for method, path, key in requests]
    assert not {200, 204} & set(statuses), statuses
    assert eventually(lambda: porto.s3("GET", "/photos/diary") == (200, b"secret"), 60)


def test_a_node_that_knows_no_account_yet_does_not_claim_to_have_rotated_all_keys(new_cluster):
    """graz cannot join while the node that invited it is off. Once it has, the command ends every key."""
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    graz = Node(cluster, "graz")
    need(graz.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
    lyon.stop()
    graz.start()
    need(eventually(graz.status, 60), "graz to run")
    assert not graz.cli("key", "rotate", "--all", "--overlap", "0s", "--json")

    lyon.start()
    began = time.monotonic()
    while not graz.cli("key", "rotate", "--all", "--overlap", "0s", "--json"):
        assert time.monotonic() - began < 120, "the command keeps failing"
    assert gent.s3("GET", "/").status != 200


@slow
def test_half_of_the_sites_that_are_cut_off_with_a_stolen_node_obey_no_revoked_key(new_cluster):
    """Without graz, the other half is a majority. porto has not heard of that."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, gent, porto, graz = cluster.nodes
    keys = {f"member{number}": cluster.new_member(f"member{number}") for number in range(12)}
    stolen = next(node["id"] for node in lyon.status()["nodes"] if graz.zone in node.values())
    time.sleep(5)  # Until every node has caught up after its start.
    one, other = (f"{{ {first.port + 2}, {second.port + 2} }}" for first, second in ((lyon, gent), (porto, graz)))
    rules = f"type filter hook input priority 0; udp sport {one} udp dport {other} drop; udp sport {other} udp dport {one} drop;"
    subprocess.run(["nft", f"table inet line {{ chain cut {{ {rules} }}; }}"], check=True)
    need(eventually(lambda: lyon.cli("expel", stolen, "--yes"), 60), "an expulsion")
    time.sleep(6)
    outcomes = each(lambda key: lyon.cli("key", "revoke", key.access_key), keys.values())
    revoked = need([bucket for bucket, outcome in zip(keys, outcomes) if outcome], "a revocation")
    time.sleep(6)
    reads = [(bucket, number) for bucket in revoked for number in range(4)]
    statuses = each(lambda it: porto.s3("GET", f"/{it[0]}/{it[1]}", key=keys[it[0]]).status, reads)
    assert 404 not in statuses, statuses
