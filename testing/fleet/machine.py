"""One machine's share of the cluster: its router, its old desktops, and the load beside them."""

import ctypes
import http.client
import json
import os
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from clock import LabTime
from plan import Node, Plan

PATIENCE_S = 300
CLONE_NEWNET = 0x4000_0000
# The desktop runs it again after a death. Routers and disks stand for other machines, so they go before the nodes.
SERVE = """cobble=$0 folder=$1 settings=$2; shift 2
[ -d "$folder" ] || { "$cobble" init --dir "$folder" "$@"; cat "$settings" >> "$folder/cobble.toml"; }
exec nice -n 5 "$cobble" serve --dir "$folder"
"""


class Machine:
    """Its processes end with the thread that starts them, so only the main thread does."""

    def __init__(
        self, plan: Plan, nodes: list[Node], programs: Path, scratch: Path, out: Path, lab_time: LabTime
    ) -> None:
        self.plan, self.nodes, self.scratch, self.out = plan, nodes, scratch, out
        self.lab, self.product = programs / "cobble-lab", programs / "cobble"
        # Every 404 and 503 is an error to the load, and a backtrace would cost more than the request.
        self.time, self.environment = lab_time, os.environ | {"RUST_LIB_BACKTRACE": "0"} | lab_time.environment(scratch)
        self.timetable = plan.save(scratch / "timetable.json")
        (scratch / "settings.toml").write_text(plan.settings())
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert holder.stdout and holder.stdout.readline(), "a network namespace needs root"
        self.network = f"/proc/{holder.pid}/ns/net"
        self.lasting = {"the holder of the network": holder}

    def start(self, command: Sequence[object], output: Path, log: str, inside: bool = True) -> subprocess.Popen[bytes]:
        entry = ["nsenter", f"--net={self.network}"] if inside else []
        with output.open("ab") as printed, (self.out / f"{log}.log").open("ab") as complaints:
            whole = ["setpriv", "--pdeathsig", "KILL", *entry, *map(str, command)]
            return subprocess.Popen(whole, stdout=printed, stderr=complaints, env=self.environment)

    def start_router(self, number: int, routers: list[str]) -> None:
        command = [self.lab, "router", "--plan", self.timetable, "--network", self.network, "--number", number - 1]
        name = f"router-{number}"
        self.lasting[name] = self.start([*command, *routers], self.scratch / f"{name}.router", name, inside=False)
        self.wait_for("the router", lambda: (self.scratch / f"{name}.router").stat().st_size > 0)

    def folder(self, node: Node) -> Path:
        return self.scratch / node.name / "node"

    def start_node(self, node: Node, way_in: str) -> None:
        desktop = f"desktop --site {node.site} --number {node.number} --admin {node.admin}".split()
        desktop += ["--plan", str(self.timetable), "--disk", str(self.folder(node).parent)]
        serve = ["sh", "-ec", SERVE, self.product, self.folder(node), self.scratch / "settings.toml"]
        init = f"--zone {self.plan.sites[node.site]} --capacity 100GB {way_in}"
        init += f" --listen {node.listen} --s3 {node.s3} --admin {node.admin}"
        command = [self.lab, *desktop, "--", *serve, *init.split()]
        self.lasting[node.name] = self.start(command, self.scratch / f"{node.name}.disk", node.name)

    def start_load(self, stage: str, plan: Path, everywhere: list[Node]) -> dict[str, subprocess.Popen[bytes]]:
        """One process beside each first node. Traffic may go to any on this machine, so that it passes a dead one."""
        ours = [node for node in self.nodes if node.added_at is None]
        parts = sum(node.site == ours[0].site and node.added_at is None for node in everywhere)
        started = {}
        for node in ours:
            targets = ours if stage == "traffic" else [node]
            sender = f"--site {node.site} --part {node.number} --parts {parts} --first-node {targets[0].number}"
            command = [self.lab, "load", stage, "--plan", plan, *sender.split(), *(target.s3 for target in targets)]
            started[f"`{stage}` at {node.name}"] = self.start(
                command, self.scratch / f"{node.name}.{stage}", f"load-{node.name}"
            )
        return started

    def finish(self, processes: dict[str, subprocess.Popen[bytes]]) -> None:
        self.wait_for("its processes", lambda: all(it.poll() is not None for it in processes.values()), float("inf"))
        if failed := [name for name, process in processes.items() if process.returncode]:
            raise RuntimeError(f"{failed[0]} failed: see its log")

    def wait_for(self, what: str, is_done: Callable[[], bool], patience: float = PATIENCE_S) -> None:
        deadline = time.monotonic() + patience
        while not is_done():
            if ended := [name for name, process in self.lasting.items() if process.poll() is not None]:
                raise RuntimeError(f"{ended[0]} has ended by itself: see its log")
            if time.monotonic() > deadline:
                raise RuntimeError(f"gave up waiting for {what}")
            time.sleep(0.2)

    def cobble(self, node: Node, arguments: str) -> list[str]:
        return [str(self.product), *arguments.split(), "--dir", str(self.folder(node))]

    def output(self, node: Node, arguments: str) -> str:
        done = subprocess.run(["nsenter", f"--net={self.network}", *self.cobble(node, arguments)], capture_output=True)
        if done.returncode:
            raise RuntimeError(f"`cobble {arguments}` failed on {node.name}: {done.stderr.decode()}")
        return done.stdout.decode()

    def threads(self, count: int) -> ThreadPoolExecutor:
        """Inside the network, where `ask` works."""

        def enter() -> None:
            with open(self.network) as network:
                if ctypes.CDLL(None).setns(network.fileno(), CLONE_NEWNET):
                    raise OSError("cannot enter the network namespace")

        return ThreadPoolExecutor(count, initializer=enter)

    def ask(self, node: Node, path: str, body: object = None) -> bytes | None:
        """What the admin port answers, unless it refuses or is silent."""
        connection = http.client.HTTPConnection(node.admin, timeout=60)
        try:
            token = (self.folder(node) / "admin.token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
            reply = connection.getresponse()
            return reply.read() if reply.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def look(self, node: Node, path: str) -> bytes | None:
        """`ask`, from outside the network."""
        with self.threads(1) as inside:
            return inside.submit(self.ask, node, path).result()

    def known_nodes(self, node: Node) -> int:
        status: dict[str, Any] = json.loads(self.look(node, "/v1/status") or "{}")
        return len(status.get("nodes", []))

    def is_settled(self, node: Node) -> bool:
        """Whether it is healthy, lacks no third copy, and knows of no move."""
        metrics = self.look(node, "/metrics/line")
        counts = ("cobble_late_copies", "cobble_moving_partitions")
        work = [float(line.split()[-1]) for line in (metrics or b"").decode().splitlines() if line.startswith(counts)]
        return bool(metrics) and not any(work) and self.look(node, "/health") is not None

    def stop(self) -> None:
        for process in reversed(self.lasting.values()):
            process.kill()
            process.wait()
