"""An operator's steps that change the layout."""

from support.absences import row_of
from support.harness import Cluster, Node, eventually, need


def stand_ins_after(seconds: int) -> str:
    return f'stand_in_after = "{seconds}s"'


def join(cluster: Cluster, zone: str, capacity: str = "100GB", delay_ms: int = 0, tuning: str = "") -> Node:
    """Starts a node that the next `layout apply` will add."""
    first, node = cluster.nodes[0], Node(cluster, zone, delay_ms)
    need(node.init("--capacity", capacity, "--join", cluster.invite()), "`init` to work")
    with (node.dir / "cobble.toml").open("a") as settings:
        print(f"\n[tuning]\n{tuning}", file=settings)
    node.start()
    need(eventually(lambda: row_of(node, first).get("up"), 60), f"{zone} to join")
    return node


def apply_and_wait(node: Node) -> None:
    need(eventually(lambda: node.cli("layout", "apply", "--yes"), 30), "a new layout")
    need(node.cli("wait", "--timeout", "60s"), "the move to end")


def await_absence(node: Node, seen_from: Node) -> None:
    need(eventually(lambda: row_of(node, seen_from).get("up") is False, 30), f"{node.zone} to be missed")
