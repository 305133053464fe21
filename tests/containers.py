# mypy: allow-untyped-defs, no-check-untyped-defs
"""Starts nodes by `cobble run`, with nothing but their environment, as in containers."""

import subprocess

from harness import COBBLE


def environment(node, **more):
    ports = {"LISTEN": node.port, "S3": node.s3_port, "ADMIN": node.admin_port}
    named = {name: f"{node.host}:{port}" for name, port in ports.items()}
    named |= {"DIR": node.dir, "ZONE": node.zone, "CAPACITY": "10GB"} | more
    return {f"COBBLE_{name}": str(value) for name, value in named.items()} | {"XDG_CACHE_HOME": f"{node.dir}.cache"}


def launch(node, also=None, **more):
    """`more` names Cobble's variables without their prefix, and `also` has any others."""
    with open(node.log, "a") as log:
        command = [COBBLE, "run", "--supervised"]
        node.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stderr=log, env=environment(node, **more) | (also or {})
        )


def launch_all(cluster, **more):
    """The founder comes last, so the others must wait for its token."""
    for node in reversed(cluster.nodes):
        founding = {"FIRST_NODES": 3, "PARTITIONS": 64} if node is cluster.nodes[0] else {}
        launch(node, JOIN_FILE=cluster.dir / "token", **founding, **more)
    cluster.wait_ready()
