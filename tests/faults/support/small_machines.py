"""Nodes that are held to 2 GiB, with disks and lines that can be made slow."""

import os
import re
import struct
import subprocess
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import pytest

from support.harness import Cluster, Node, need
from support.steps import kill

LIMIT = 2 << 30
HANGS = -1
NEAR = (20,) * 12  # Round trips of 40 ms.


def own_group() -> tuple[Path, str]:
    first_version = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    return (
        (Path("/sys/fs/cgroup/memory", first_version[1]), "memory.limit_in_bytes")
        if first_version
        else (Path("/sys/fs/cgroup"), "memory.max")
    )


@pytest.fixture
def small_cluster(
    new_cluster: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch
) -> Iterator[Callable[..., Cluster]]:
    """Like `new_cluster`, but each node runs in a control group of 2 GiB, and on slow_disk.c."""
    parent, limit_file = own_group()
    groups: dict[Node, Path] = {}

    def start(node: Node) -> None:
        if node not in groups:
            groups[node] = parent / f"cobble-test-{os.getpid()}-{len(groups)}"
            groups[node].mkdir()
            (groups[node] / limit_file).write_text(str(LIMIT))
            node.dir.with_suffix(".slow").write_bytes(bytes(48))
            node.env["LD_PRELOAD"] += f" {Path(os.environ['COBBLE_SHIM']).with_name('slow_disk.so')}"
            node.env |= {"SLOW_ROOT": node.dir, "SLOW_CONTROL": node.dir.with_suffix(".slow")}
        command: list[str | Path] = ["sh", "-ec", 'echo 0 > "$0/cgroup.procs"; exec "$@"', groups[node], "env"]
        command += [f"{name}={value}" for name, value in node.env.items()]
        command += [os.environ["COBBLE"], "serve", "--supervised", "--threads", "2", "--dir", node.dir]
        with node.log.open("a") as log:
            node.process = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log)

    monkeypatch.setattr(Node, "start", start)
    yield new_cluster
    for node in groups:
        kill(node)
        with suppress(OSError):
            groups[node].rmdir()


def set_disk(node: Node, meta: Sequence[int] = (0, 0, 0), blocks: Sequence[int] = (0, 0, 0)) -> None:
    """The milliseconds that a read, a write and a sync take, or HANGS."""
    with node.dir.with_suffix(".slow").open("r+b") as file:
        file.write(struct.pack("6q", *(int(ms * 1000) for ms in (*meta, *blocks))))


def restart_on_a_slow_disk(node: Node, meta: Sequence[int] = (0, 0, 0), blocks: Sequence[int] = (0, 0, 0)) -> None:
    """For a node of a plain cluster. `set_disk` changes the times later."""
    node.dir.with_suffix(".slow").touch()
    set_disk(node, meta, blocks)
    node.env["LD_PRELOAD"] += f" {Path(os.environ['COBBLE_SHIM']).with_name('slow_disk.so')}"
    node.env |= {"SLOW_ROOT": node.dir, "SLOW_CONTROL": node.dir.with_suffix(".slow")}
    node.restart()


def limit_uplinks(cluster: Cluster, zones: Sequence[str], mbit: float) -> None:
    """Each of these sites sends at most this many Mbit/s to the others, through a queue of 300 ms. Downlinks, the
    traffic within a site and that of clients stay fast."""
    script = ["qdisc add dev lo root handle 1: htb"]
    from_node = (
        "filter add dev lo parent 1: protocol ip prio 1 u32 match ip protocol 17 0xff match ip sport {} 0xffff".format
    )
    for number, zone in enumerate(zones, 1):
        ports = [node.port + 2 for node in cluster.nodes if node.zone == zone]
        script += [f"class add dev lo parent 1: classid 1:{number} htb rate {mbit}mbit quantum 1514"]
        script += [f"qdisc add dev lo parent 1:{number} tbf rate {mbit}mbit burst 8k latency 300ms"]
        script += [
            f"{from_node(port)} match ip dport {mate} 0xffff flowid 1:0"
            for port in ports
            for mate in ports
            if mate != port
        ]
        script += [f"{from_node(port)} flowid 1:{number}" for port in ports]
    need(subprocess.run(["tc", "-batch", "-"], input="\n".join(script), text=True).returncode == 0, "`tc` to work")
