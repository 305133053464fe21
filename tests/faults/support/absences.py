"""Steps of the tests in which other nodes stand in for one that is absent."""

from typing import Any

from support.harness import Node, eventually, need
from support.losses import id_of as id_of
from support.steps import kill


def row_of(node: Node, seen_from: Node) -> dict[str, Any]:
    own = id_of(node)
    return next((row for row in seen_from.status().get("nodes", []) if row["id"] == own), {})


def await_stand_ins(node: Node, seen_from: Node) -> None:
    def have_joined() -> bool:
        row = row_of(node, seen_from)
        return row["partitions_with_stand_ins"] == row["partitions"] and not seen_from.status()["moving_partitions"]

    need(eventually(have_joined, 150), "stand-ins")


def kill_and_await_stand_ins(node: Node, seen_from: Node) -> None:
    kill(node)
    await_stand_ins(node, seen_from)
