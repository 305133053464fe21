"""Steps of the tests that put exports through faults."""

import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from exported import ENVIRONMENT, MIB, cli
from harness import COBBLE, ZONES, Cluster, Node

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


@contextmanager
def begun(node: Node, *arguments: object) -> Iterator[subprocess.Popen[str]]:
    command = [str(word) for word in (COBBLE, *arguments, "--dir", node.dir)]
    pipes: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen(command, env=ENVIRONMENT, text=True, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()
