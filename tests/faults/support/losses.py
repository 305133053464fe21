"""Steps of the tests in which an operator accepts a loss."""

import os
import shutil
import subprocess

from support.harness import Node, eventually, need
from support.steps import run


def id_of(node: Node) -> str:
    return str(need(node.cli("id"), "a node's id")).strip()


def is_up(node: Node, seen_from: Node) -> bool:
    return any(row["id"] == id_of(node) and row["up"] for row in seen_from.status().get("nodes", []))


def move_folder(node: Node) -> None:
    run("cp", "-a", node.dir, copy := node.cluster.root / "copy")
    shutil.rmtree(node.dir)
    copy.rename(node.dir)


def confirm_folders(*nodes: Node) -> bool:
    """As an operator does for folders that were only moved. Returns whether all these nodes took the command."""
    return all([node.cli("layout", "confirm-folder", "--yes") for node in nodes])


def remove(node: Node, *gone: Node) -> list[str]:
    """Stages their removal, and returns the flags that vouch for their end."""
    need(node.cli("layout", "remove", *map(id_of, gone)), "the removals")
    return ["--shut-out", ",".join(map(id_of, gone)), "--without-majority"]


def try_to_accept(node: Node, *flags: str) -> subprocess.CompletedProcess[str]:
    command = [os.environ["COBBLE"], "layout", "accept-loss", "--yes", *flags, "--dir", node.dir]
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300, check=False)


def accept_loss(node: Node, *flags: str) -> None:
    if not eventually(lambda: "Accepted" in try_to_accept(node, *flags).stdout, 60):
        last = try_to_accept(node, *flags)
        need("Accepted" in last.stdout, f"an accepted loss, and got: {last.stdout}{last.stderr}")
