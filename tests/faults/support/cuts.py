# mypy: allow-untyped-defs, no-check-untyped-defs
"""Cuts between some nodes only, routers, and thin downlinks."""

import json
import subprocess
from contextlib import contextmanager

from blake3 import blake3
from botocore.credentials import Credentials

from support.absences import id_of
from support.harness import eventually, need
from support.steps import outcome, run

ROUTER = "198.51.100.1"


def nft(name, hook, rules):
    subprocess.run(
        ["nft", f"table ip {name} {{ chain it {{ type filter hook {hook} priority 0; {rules} }}; }}"], check=True
    )


def ports(nodes):
    return "{" + ",".join(str(node.port + 2) for node in nodes) + "}"


@contextmanager
def apart(*pairs):
    """No packet passes between the two groups of each pair. Clients still reach them all."""
    ways = [way for these, those in pairs for way in ((these, those), (those, these))]
    nft("apart", "input", "".join(f"udp sport {ports(a)} udp dport {ports(b)} drop;" for a, b in ways))
    yield
    subprocess.run(["nft", "delete table ip apart"], check=True)


def put_behind_routers(*nodes):
    """Others see them at an address that is not their own, so they are nobody's relay."""
    subprocess.run(["ip", "address", "add", f"{ROUTER}/32", "dev", "lo"], check=True)
    nft(
        "routers",
        "output",
        f"ip daddr {ROUTER} ip daddr set 127.0.0.1; udp sport {ports(nodes)} ip saddr set {ROUTER};",
    )
    for node in nodes:
        node.restart()
    hidden = lambda: sum("via:" in str(row["addresses"]) for row in nodes[0].status()["nodes"])
    need(eventually(lambda: hidden() == len(nodes), 60), "the nodes to notice their routers")


def new_key(node, *args):
    made = json.loads(need(node.cli("key", "create", *args, "--json"), "a key"))
    return Credentials(made["access_key_id"], made["secret_access_key"])


def rank_as_voter(node):
    """As in `Voters::choose`: of two nodes in a new site, the higher one votes."""
    return int.from_bytes(blake3(bytes.fromhex(id_of(node))).digest()[:8], "little")


@contextmanager
def cut_between(*pairs):
    """No packet passes directly between the two nodes of each pair."""
    ways = [(one.port + 2, other.port + 2) for pair in pairs for one, other in (pair, pair[::-1])]
    rules = "".join(f"udp sport {source} udp dport {target} drop; " for source, target in ways)
    run("nft", f"table inet pairs {{ chain cut {{ type filter hook input priority 0; {rules}}}; }}")
    try:
        yield
    finally:
        run("nft", "delete table inet pairs")


def thin_downlink(node):
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:2 htb rate 10gbit",
        "qdisc add dev lo parent 1:2 tbf rate 8mbit burst 70k latency 100ms",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {node.port + 2} 0xffff flowid 1:2",
    ):
        run("tc", *command.split())


def settings_fail(node, name):
    """What these requests get that is no success."""
    tags = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
    replies = {
        "CreateBucket": node.s3("PUT", f"/{name}"),
        "PutBucketAcl": node.s3("PUT", "/photos?acl", headers={"x-amz-acl": "private"}),
        "PutBucketTagging": node.s3("PUT", "/photos?tagging", tags),
    }
    return {request: outcome(reply) for request, reply in replies.items() if reply.status not in (200, 204)}
