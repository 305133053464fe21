"""Three nodes of Cobble, MinIO or SeaweedFS on the loopback, for `costs.py`."""

import json
import os
import re
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

NODES = range(3)
# In a container MinIO takes no loopback address. Give it another one there, in a network namespace of its own.
HOST = os.environ.get("STORES_HOST", "127.0.0.1")
KEY = {"access_key_id": "benchmark", "secret_access_key": os.urandom(16).hex()}


@dataclass
class Store:
    addresses: list[str]
    pids: list[int]
    key: dict[str, str]


def run(stack: ExitStack, command: list[str], folder: Path, **variables: str) -> int:
    """Starts a server that lives as long as the stack, and returns its pid."""
    quiet = subprocess.DEVNULL
    server = subprocess.Popen(command, cwd=folder, env=os.environ | variables, stdout=quiet, stderr=quiet)
    stack.enter_context(server)
    stack.callback(server.kill)
    return server.pid


def cobble(stack: ExitStack, program: str, folder: Path, port: int) -> Store:
    dev = subprocess.Popen([program, "dev", "--dir", folder, "--port", str(port)], stdout=subprocess.PIPE, text=True)
    stack.callback(dev.communicate)
    stack.callback(dev.terminate)
    nodes: list[tuple[str, str]] = []
    for line in dev.stdout or []:
        nodes += re.findall(r"http://(\S+)  \(pid (\d+)\)", line)
        if "Ctrl-C" in line:
            break
    key = json.loads((folder / "key.json").read_text())
    return Store([address for address, _ in nodes], [int(pid) for _, pid in nodes], key)


def minio(stack: ExitStack, program: str, folder: Path, port: int) -> Store:
    """Its default is two halves and their parity, so it stores half as many bytes as the others."""
    addresses = [f"{HOST}:{port + node}" for node in NODES]
    drives = [f"http://{addresses[node]}{folder}/{node}" for node in NODES]
    variables = {
        "MINIO_ROOT_USER": KEY["access_key_id"],
        "MINIO_ROOT_PASSWORD": KEY["secret_access_key"],
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        # It would otherwise refuse drives that share a file system.
        "MINIO_CI_CD": "on",
        "HOME": str(folder),
    }
    commands = [[program, "server", "--address", address, *drives] for address in addresses]
    return Store(addresses, [run(stack, command, folder, **variables) for command in commands], KEY)


def seaweedfs(stack: ExitStack, program: str, folder: Path, port: int) -> Store:
    """Three copies of the data, which it does not sync. Its one filer has the only copy of the names."""
    credentials = [{"accessKey": KEY["access_key_id"], "secretKey": KEY["secret_access_key"]}]
    identity = {"name": "benchmark", "credentials": credentials, "actions": ["Admin"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))

    def weed(role: str, number: int, *options: str) -> int:
        place = [f"-ip.bind={HOST}", f"-port={port + number}", f"-port.grpc={port + number + 10}"]
        return run(stack, [program, role, *place, *options], folder)

    ip, master = f"-ip={HOST}", f"-master={HOST}:{port}.{port + 10}"
    pids = [weed("master", 0, ip, "-mdir=.", "-peers=none", "-defaultReplication=002", "-telemetry=false")]
    time.sleep(1)
    for node in NODES:
        (folder / str(node)).mkdir()
        pids.append(weed("volume", 1 + node, ip, master, f"-dir={node}", "-max=16"))
    pids.append(weed("filer", 4, ip, master, "-defaultStoreDir=.", f"-localSocket={folder}/filer.sock"))
    filer = f"-filer={HOST}:{port + 4}.{port + 14}"
    pids.append(weed("s3", 5, filer, "-config=s3.json", f"-localSocket={folder}/s3.sock", "-port.iceberg=0"))
    return Store([f"{HOST}:{port + 5}"], pids, KEY)


# By the name of the program. Any other is taken for a build of Cobble.
OTHERS: dict[str, Callable[[ExitStack, str, Path, int], Store]] = {"minio": minio, "weed": seaweedfs}
