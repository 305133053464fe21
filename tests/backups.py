"""Steps of the tests that put exports through faults."""

import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from exported import ENVIRONMENT, MIB, cli
from harness import COBBLE, ZONES, Cluster, Node, wait_for

# The least that gets a file of its own.
LARGE = 2 * MIB + 1


def attempt(node: Node, *arguments: object, **options: Any) -> Any:
    return cli(node, *arguments, check=False, **options)


def said(done: Any) -> str:
    return f"exit {done.returncode}: {done.stdout}{done.stderr}"


def export(cluster: Cluster, place: object, *flags: object) -> str:
    return str(cli(cluster.nodes[0], "export", "--to", place, *flags).stdout)


def nightly(node: Node, place: object, *flags: object) -> Any:
    return attempt(node, "export", "--to", place, "--keep-runs", 1, "--yes", *flags)


def blank_cluster(new_cluster: Callable[..., Cluster]) -> Cluster:
    """It has no account."""
    cluster = new_cluster(partitions=16)
    for zone in ZONES:
        cluster.add(zone)
    cluster.apply()
    return cluster


def lose_all_disks_but_the_last(cluster: Cluster) -> None:
    """The last node has been stopped."""
    *lost, left = cluster.nodes
    for node in lost:
        node.kill()
        node.wipe()
    for node in cluster.nodes:
        node.start()
    wait_for("the loss", lambda: "Accepted" in attempt(left, "layout", "accept-loss", "--yes").stdout)
    cluster.wait_ready()


def form_anew(cluster: Cluster, machines_kept: int) -> Node:
    """All data is lost, and so many machines still have their system disks. Gives the first node."""
    for node in cluster.nodes:
        node.kill()
        node.wipe()
    for node in cluster.nodes[:machines_kept]:
        node.start()
    for zone in ZONES[machines_kept:]:
        cluster.add(zone)
    first: Node = cluster.running()[0]
    wait_for("a layout", lambda: attempt(first, "layout", "apply", "--yes").returncode == 0)
    if machines_kept == 3:
        wait_for("the loss", lambda: "Accepted" in attempt(first, "layout", "accept-loss", "--yes").stdout)
    cluster.wait_ready()
    return first


@contextmanager
def begun(node: Node, *arguments: object) -> Iterator[subprocess.Popen[str]]:
    command = [str(word) for word in (COBBLE, *arguments, "--dir", node.dir)]
    pipes: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen(command, env=ENVIRONMENT, text=True, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()
