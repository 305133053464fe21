# mypy: allow-untyped-defs, no-check-untyped-defs
"""A second cluster, from which a test imports."""

import json
import os
import subprocess
from types import SimpleNamespace

from botocore.credentials import Credentials
from support.harness import Node, eventually, need
from support.steps import done


def old_store(cluster):
    """A second cluster on the same network, with the bucket `photos`. Its nodes end with the first one's."""
    store = SimpleNamespace(root=cluster.root, nodes=list(cluster.nodes))
    nodes, flags = [Node(store, zone) for zone in ("bonn", "linz", "turku")], ["--partitions", 4]
    cluster.nodes.extend(nodes)
    for node in nodes:
        need(node.init("--capacity", "100GB", *flags), "`init` to work")
        node.start()
        flags = ["--join", need(eventually(lambda: nodes[0].cli("invite"), 60), "an invitation").strip()]
    need(eventually(lambda: len(nodes[0].status()["nodes"]) == 3, 60), "all nodes to join")
    need(eventually(lambda: nodes[0].cli("layout", "apply", "--yes"), 60), "a layout")
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    made = json.loads(need(nodes[0].cli("key", "create", "photos", "--json"), "a key"))
    store.key = Credentials(made["access_key_id"], made["secret_access_key"])
    done(nodes[0].s3("PUT", "/photos"))
    return nodes[0]


def import_from(old, node):
    key = old.cluster.key
    command = [os.environ["COBBLE"], "import", "buckets", "--dir", node.dir, "--from", f"http://127.0.0.1:{old.port}"]
    env = os.environ | {"AWS_ACCESS_KEY_ID": key.access_key, "AWS_SECRET_ACCESS_KEY": key.secret_key}
    command += ["--owner", "photos", "--no-grants", "photos"]
    return subprocess.run(command, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
