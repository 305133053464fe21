#!/usr/bin/env python3
"""Times members' own tools over the lab's WAN. It needs aws, restic, skopeo and docker-registry.

    cobble-lab up homes --sites 6 --nodes 6 --set links.round_trip_ms=100 --set links.mbit=50 -- real_work.py

The tools run in the first site, and all that they store is read back and compared. For a tool's own time, run this
again with a round trip of 1 ms and 2,000 Mbit/s.
"""

import argparse
import ctypes
import filecmp
import hashlib
import io
import json
import os
import re
import subprocess
import tarfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWNET = 0x40000000
MB = 1_000_000
LAYERS = [20 * MB, 8 * MB, 4 * MB, 2 * MB, 1000]
REGISTRY = "127.0.0.1:5000"
PROTECTION = "ObjectLockEnabled=Enabled,Rule={DefaultRetention={Mode=COMPLIANCE,Days=30}}"
ENDPOINT = os.environ.get("S3_0", "").split(" ")[0]


def run(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def aws(arguments: str) -> None:
    run(f"aws --endpoint-url {ENDPOINT} {arguments}")


def requests_so_far() -> tuple[Counter[str], Counter[str]]:
    """How many of each operation the gateway has answered, and the milliseconds that they have taken."""
    host, port = ENDPOINT.rsplit(":", 1)
    with urllib.request.urlopen(f"{host}:{int(port) + 1}/metrics") as reply:
        text = reply.read().decode()

    def read(name: str, scale: int) -> Counter[str]:
        found = re.findall(rf'^cobble_s3_request_seconds_{name}{{operation="(\w+)"}} (\S+)', text, re.MULTILINE)
        return Counter({operation: round(float(value) * scale) for operation, value in found})

    return read("count", 1), read("sum", 1000)


@contextmanager
def timed(job: str) -> Iterator[None]:
    (counts_before, times_before), began = requests_so_far(), time.monotonic()
    yield
    seconds, (counts, times) = time.monotonic() - began, requests_so_far()
    counts, times = counts - counts_before, times - times_before
    calls = ", ".join(f"{counts[name]} {name} at {ms // counts[name]} ms" for name, ms in times.most_common())
    print(f"{job:32}{seconds:6.1f} s  {counts.total():4} requests: {calls}", flush=True)


def fill(folder: str, count: int, size: int) -> None:
    Path(folder).mkdir(exist_ok=True)
    for number in range(count):
        Path(folder, f"{size}-{number}").write_bytes(os.urandom(size))


def check_same(one: str, other: str) -> None:
    names = sorted(os.listdir(one))
    assert sorted(os.listdir(other)) == names
    assert filecmp.cmpfiles(one, other, names, shallow=False)[0] == names


def make_bucket(name: str, is_protected: bool = False) -> None:
    aws(f"s3 mb s3://{name}")
    if is_protected:
        aws(f"s3api put-bucket-versioning --bucket {name} --versioning-configuration Status=Enabled")
        lock = f"--token rolling --object-lock-configuration {PROTECTION}"
        aws(f"s3api put-object-lock-configuration --bucket {name} {lock}")


def restic() -> None:
    make_bucket("backups", is_protected=True)
    os.environ.update(RESTIC_REPOSITORY=f"s3:{ENDPOINT}/backups", RESTIC_PASSWORD="a phrase", RESTIC_CACHE_DIR="cache")
    run("restic init")
    fill("home", 100, 400_000)
    with timed("restic: 40 MB"):
        run("restic backup home")
    fill("home", 5, 400_000)
    with timed("restic: 2 MB more"):
        run("restic backup home")
    with timed("restic: forget and prune"):
        run("restic forget --keep-last 1 --prune --max-unused 0")
    with timed("restic: restore"):
        run("restic restore latest --target restored")
    check_same("home", "restored/home")


def sync() -> None:
    for bucket, is_protected in [("plain", False), ("protected", True)]:
        make_bucket(bucket, is_protected)
        for kind in ["new", "changed"]:
            fill("notes", 300, 5000)
            with timed(f"sync: 300 {kind}, {bucket}"):
                aws(f"s3 sync notes s3://{bucket}/notes")
        fill("photos", 40, 450_000)
        with timed(f"sync: 18 MB of photos, {bucket}"):
            aws(f"s3 sync photos s3://{bucket}/photos")
        aws(f"s3 sync s3://{bucket} {bucket}")
        for folder in ["notes", "photos"]:
            check_same(folder, f"{bucket}/{folder}")


def write_image(folder: Path) -> None:
    """In skopeo's format `dir`."""

    def add(kind: str, data: bytes) -> dict[str, str | int]:
        digest = hashlib.sha256(data).hexdigest()
        (folder / digest).write_bytes(data)
        return {"mediaType": f"application/vnd.oci.image.{kind}", "digest": f"sha256:{digest}", "size": len(data)}

    def layer(size: int) -> bytes:
        packed, entry = io.BytesIO(), tarfile.TarInfo("noise")
        entry.size = size
        with tarfile.open(fileobj=packed, mode="w:gz", compresslevel=1) as archive:
            archive.addfile(entry, io.BytesIO(os.urandom(size)))
        return packed.getvalue()

    folder.mkdir()
    layers = [add("layer.v1.tar+gzip", layer(size)) for size in LAYERS]
    files = {"type": "layers", "diff_ids": [it["digest"] for it in layers]}
    config = add("config.v1+json", json.dumps({"architecture": "amd64", "os": "linux", "rootfs": files}).encode())
    manifest = {"schemaVersion": 2, "mediaType": "application/vnd.oci.image.manifest.v1+json"}
    (folder / "manifest.json").write_text(json.dumps(manifest | {"config": config, "layers": layers}))
    (folder / "version").write_text("Directory Transport Version: 1.1\n")


def registry() -> None:
    make_bucket("images")
    key = {"accesskey": os.environ["AWS_ACCESS_KEY_ID"], "secretkey": os.environ["AWS_SECRET_ACCESS_KEY"]}
    store = key | {"region": "us-east-1", "regionendpoint": ENDPOINT, "bucket": "images"}
    settings = {"version": "0.1", "storage": {"s3": store}, "http": {"addr": REGISTRY}}
    Path("registry.yml").write_text(json.dumps(settings))
    write_image(Path("image"))
    with subprocess.Popen(
        ["docker-registry", "serve", "registry.yml"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as server:
        try:
            time.sleep(2)
            with timed("registry: push 34 MB"):
                run(f"skopeo --insecure-policy copy --dest-tls-verify=false dir:image docker://{REGISTRY}/app:1")
            with timed("registry: pull"):
                run(f"skopeo --insecure-policy copy --src-tls-verify=false docker://{REGISTRY}/app:1 dir:pulled")
        finally:
            server.kill()
    check_same("image", "pulled")


JOBS = {"restic": restic, "sync": sync, "registry": registry}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", choices=JOBS)
    options = parser.parse_args()
    with Path(os.environ["SITE0"]).open() as site:
        assert ctypes.CDLL(None).setns(site.fileno(), CLONE_NEWNET) == 0
    os.chdir(os.environ["SCRATCH"])
    os.environ.update(AWS_DEFAULT_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true")
    # The registry does not start with one.
    os.environ.pop("AWS_CA_BUNDLE", None)
    for name, job in JOBS.items():
        if options.only in (None, name):
            job()


if __name__ == "__main__":
    main()
