"""A write that has failed may lie on one replica. It undoes no later change, even one that keeps the object's bytes."""

import json
import time
from collections import Counter

import pytest
from botocore.credentials import Credentials
from support.harness import each, eventually, finish, need
from support.steps import answered, cut_off, done, settle_versioning

TAGS = b"<Tagging><TagSet><Tag><Key>kept</Key><Value>yes</Value></Tag></TagSet></Tagging>"


def readings(nodes, paths, key=None):
    """Counts the answers, once the first node is back. A read through it meets its own replica, and spreads what that holds."""
    need(eventually(lambda: nodes[0].s3("GET", "/photos/none").status == 404, 30), "the node to return")

    def read(node, path):
        status, body = answered(lambda: node.s3("GET", path, key=key))
        return body if status == 200 else status

    return Counter(answer for node in nodes for answer in each(lambda path: read(node, path), paths))


@pytest.mark.parametrize("later", ["tags", "the same bytes"])
def test_a_write_that_had_failed_undoes_no_change_that_keeps_the_bytes(new_cluster, later):
    """lyon is cut off, and its PUTs and DELETEs fail. Then the objects get tags through gent, or an add-only key sends them again."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    owner = cluster.new_member("backups")
    made = json.loads(need(lyon.cli("key", "create", "adder", "--account", owner.access_key, "--add-only", "--json"), "an add-only key"))
    adder = Credentials(made["access_key_id"], made["secret_access_key"])
    paths = [f"/backups/k{number}" for number in range(20)]
    each(lambda path: done(gent.s3("PUT", path, b"older", key=owner)), paths)
    need(eventually(lambda: all(lyon.s3("GET", path, key=owner).status == 200 for path in paths), 20), "lyon to serve")
    time.sleep(1.5)  # Only a key that has been quiet is written in one trip, and so reaches lyon's own replica.
    with cut_off(lyon):
        fail = lambda it: lyon.s3("DELETE", paths[it], key=owner) if it % 2 else lyon.s3("PUT", paths[it], b"failed", key=owner)
        need({reply.status for reply in each(fail, range(20), threads=20)} == {503}, "the writes to fail")
        if later == "tags":
            each(lambda path: done(gent.s3("PUT", f"{path}?tagging", TAGS, key=owner)), paths)
        else:
            each(lambda path: done(gent.s3("PUT", path, b"older", key=adder)), paths)
    assert set(found := readings([lyon, porto], paths, owner)) == {b"older"}, dict(found)


def test_a_write_that_had_failed_leaves_no_null_version_after_its_deletion(new_cluster):
    """Versioning is suspended. PUTs fail as lyon is cut off, and their clients clean up through gent. Then lyon returns."""
    lyon, gent, porto = new_cluster(delays_ms=(60, 60, 60)).nodes
    settle_versioning(lyon, "Suspended")
    paths, connections = [f"/photos/draft{number}" for number in range(100)], []
    for path in paths:
        connections.append(lyon.begin("PUT", path, 6))
        connections[-1].send(b"failed")
        time.sleep(0.004)  # So the cut meets each at another step.
    with cut_off(lyon):
        each(lambda connection: finish(connection, b""), connections, threads=100)
        each(lambda path: done(answered(lambda: gent.s3("DELETE", f"{path}?versionId=null"))), paths)
    assert set(found := readings([lyon, porto], paths)) == {404}, dict(found)
