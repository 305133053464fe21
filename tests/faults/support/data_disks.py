"""What the disks of blocks hold, and a disk that goes bad."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Literal

from support.harness import Cluster, Node
from support.steps import MB

QUICK_COLLECTION = 'collection_delay = "2s"'


def packed(*folders: Path) -> int:
    """The bytes of blocks in these folders."""
    total = 0
    for pack in (pack for folder in folders for pack in folder.glob("*.pack")):
        with suppress(FileNotFoundError):
            total += pack.stat().st_blocks * 512
    return total


def held_by(*nodes: Node) -> int:
    return packed(*(node.dir / "blocks" for node in nodes))


def megabytes(cluster: Cluster) -> dict[str, int]:
    return {node.zone: held_by(node) // MB for node in cluster.nodes}


class BadDisk:
    """A folder of a node, from that node's next start on. See bad_disk.c."""

    def __init__(self, node: Node, folder: Path) -> None:
        self.state = node.dir.with_suffix(".state")
        self.state.write_bytes(b"\0")
        library = Path(os.environ["COBBLE_SHIM"]).with_name("bad_disk.so")
        node.env["LD_PRELOAD"] = f"{library} {node.env['LD_PRELOAD']}"
        node.env |= {"BAD_FOLDER": str(folder), "BAD_STATE": str(self.state)}

    def set(self, state: Literal["hangs", "syncs_hang", "read_only", "errors", "well"]) -> None:
        with self.state.open("r+b") as file:
            file.write(state[0].encode())
