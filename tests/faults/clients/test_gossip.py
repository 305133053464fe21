"""What one member's buckets can do to the gossip that every node depends on. Any hostile request may be refused."""

import itertools
import json
import os
import time

from blake3 import blake3
from support.harness import each, eventually, need, with_control


def make_fat_bucket(node, name):
    """Asks for an empty bucket with four documents, each within the limit of 20 KiB."""
    pad = os.urandom(9700).hex()
    cors = f"<CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>{pad}</AllowedOrigin></CORSRule>"
    expiry = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
    rule = f"<Rule><Filter><Prefix>{pad}</Prefix></Filter>{expiry}</Rule>"
    index = f"<IndexDocument><Suffix>{pad}</Suffix></IndexDocument>"
    node.s3("PUT", f"/{name}")
    node.s3("PUT", f"/{name}?policy", json.dumps({"Id": pad, "Statement": []}).encode())
    node.s3("PUT", f"/{name}?cors", f"<CORSConfiguration>{cors}</CORSConfiguration>".encode())
    node.s3("PUT", f"/{name}?website", f"<WebsiteConfiguration>{index}</WebsiteConfiguration>".encode())
    node.s3("PUT", f"/{name}?lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode())


@with_control
def test_one_members_buckets_do_not_stop_gossip(new_cluster, control):
    """70 fat buckets whose names fall in one leaf of the bulletin outgrow a message. The control's names are ordinary.
    A node that was off must still learn of a revocation, and an emptied one must still find its cluster."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    leaked = cluster.new_member("victim")
    need(porto.s3("GET", "/victim", key=leaked).status == 200, "the key to work at first")

    def leaf(name):
        return int.from_bytes(blake3(f"bucket/{name}".encode()).digest()[:2], "little") % 4096

    names = (name for name in map("fat-{}".format, itertools.count()) if control or leaf(name) == 0)
    names = list(itertools.islice(names, 70))
    each(lambda name: make_fat_bucket(lyon, name), names, threads=4)
    porto.stop()
    lyon.s3("PUT", f"/{names[0]}?acl", headers={"x-amz-acl": "public-read"})
    need(lyon.cli("key", "revoke", leaked.access_key), "a revocation")
    time.sleep(30)  # By now, nobody is still trying to tell porto.
    porto.start()
    refused = eventually(lambda: porto.s3("GET", "/victim", key=leaked).status == 403, 45)
    gent.stop()
    gent.wipe("meta", "blocks")
    gent.start()
    refilled = eventually(cluster.is_whole, 60)
    assert refused and refilled, f"porto refuses the revoked key: {refused}; emptied gent says: {gent.headline()}"


@with_control
def test_one_members_empty_buckets_take_little_of_every_nodes_memory(new_cluster, control):
    """One key makes 999 buckets, with documents except in the control. Another node is weighed after a restart."""
    lyon, _, porto = new_cluster().nodes
    porto.restart()
    before = porto.memory_mib()
    make = (lambda name: lyon.s3("PUT", f"/{name}")) if control else (lambda name: make_fat_bucket(lyon, name))
    each(make, [f"fat-{number}" for number in range(999)], threads=4)
    time.sleep(5)
    porto.restart()
    time.sleep(10)
    grown = porto.memory_mib() - before
    assert grown < 48, f"porto grew by {grown} MiB"
