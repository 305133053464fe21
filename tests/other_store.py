"""A real MinIO on the loopback for imports to copy, and a proxy that watches and spoils its answers."""

import hashlib
import os
import random
import shutil
import subprocess
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from harness import COBBLE, PATIENCE, Node, conda_program, http, private_address, run, s3_client, wait_for

ROOT_KEY = {"access_key_id": "operator", "secret_access_key": "the/source's+secret#1"}
# What a client can see of an object besides its bytes.
SHOWN = (
    "CacheControl ContentDisposition ContentEncoding ContentLanguage ContentLength ContentType ETag Expires "
    "LastModified Metadata ObjectLockLegalHoldStatus ObjectLockMode ObjectLockRetainUntilDate"
).split()


def expect_nothing(request: Any, **_: object) -> None:
    request.headers.pop("Expect", None)


class Minio:
    def __init__(self, folder: Path, scheme: str = "http", host: str | None = None, flags: Sequence[str] = ()) -> None:
        self.dir, self.address = (
            folder,
            f"{host or private_address()}:{random.SystemRandom().randrange(10_000, 30_000)}",
        )
        self.url = f"{scheme}://{self.address}"
        environment = {
            "HOME": str(folder),
            "MINIO_ROOT_USER": ROOT_KEY["access_key_id"],
            "MINIO_ROOT_PASSWORD": ROOT_KEY["secret_access_key"],
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
        }
        command = [conda_program("minio"), "server", "--address", self.address, "--certs-dir", folder, folder / "data"]
        with open(folder / "log", "w") as log:
            self.process = subprocess.Popen(
                [*command[:2], *flags, *command[2:]], env=environment, stdout=log, stderr=log
            )
        self.s3 = s3_client(self.url, ROOT_KEY, verify=str(folder / "public.crt") if scheme == "https" else None)
        # After an empty body with this header, MinIO and boto3 wait for each other for half a minute.
        self.s3.meta.events.register("before-send.s3", expect_nothing)
        wait_for("MinIO to serve", self.serves)

    def serves(self) -> bool:
        log = (self.dir / "log").read_text()
        assert self.process.poll() is None, log
        return "API: " in log and (self.url.startswith("https") or http(f"{self.url}/minio/health/cluster")[0] == 200)

    def mc(self, *arguments: object, **options: Any) -> None:
        """It knows this store as `old`."""
        environment = {"HOME": str(self.dir), "PATH": os.environ["PATH"], "MC_UPDATE": "off"}
        run(conda_program("mc"), "alias", "set", "old", self.url, *ROOT_KEY.values(), env=environment)
        run(conda_program("mc"), *arguments, env=environment, **options)

    def add_service_account(self, parent: str, key: dict[str, str], *options: object) -> None:
        pair = ("--access-key", key["access_key_id"], "--secret-key", key["secret_access_key"])
        self.mc("admin", "user", "svcacct", "add", "old", parent, *pair, *options)

    def export_accounts(self) -> Path:
        export = self.dir / "iam.zip"
        self.mc("admin", "cluster", "iam", "export", "old", "--output", export)
        return export

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


def environment_for(key: dict[str, str]) -> dict[str, str]:
    files = dict.fromkeys(["AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"], os.devnull)
    return files | {f"AWS_{name.upper()}": key[name] for name in ROOT_KEY if name in key}


def import_command(node: Node, url: str, *arguments: str) -> list[str]:
    return [str(COBBLE), "import", "buckets", "--dir", str(node.dir), "--from", url, *arguments]


def import_buckets(node: Node, url: str, *arguments: str, **options: Any) -> Any:
    """With MinIO's root key, and no terminal."""
    defaults = {"env": environment_for(ROOT_KEY), "stdin": subprocess.DEVNULL, "timeout": 3 * PATIENCE}
    return run(*import_command(node, url, *arguments), **defaults | options)


def versions(s3: Any, bucket: str) -> list[tuple[Any, ...]]:
    """Objects and then delete markers, each in the order of the listing. S3 shows dates in whole seconds."""
    pages = list(s3.get_paginator("list_object_versions").paginate(Bucket=bucket))
    return [
        (
            it["Key"],
            it["VersionId"],
            it["IsLatest"],
            it.get("ETag"),
            it.get("Size"),
            int(it["LastModified"].timestamp()),
        )
        for kind in ("Versions", "DeleteMarkers")
        for page in pages
        for it in page.get(kind, [])
    ]


def contents(s3: Any, bucket: str) -> list[tuple[Any, ...]]:
    """Every version with all that a client can see of it, fetched by its id."""
    found = []
    for listed in versions(s3, bucket):
        found.append(listed)
        if listed[3]:
            version = {"Bucket": bucket, "Key": listed[0], "VersionId": listed[1]}
            reply = s3.get_object(**version)
            tags = sorted((tag["Key"], tag["Value"]) for tag in s3.get_object_tagging(**version)["TagSet"])
            headers = {name: reply.get(name) for name in SHOWN}
            found.append((hashlib.sha256(reply["Body"].read()).hexdigest(), tags, headers))
    return found


@contextmanager
def serving(handler: type[BaseHTTPRequestHandler]) -> Iterator[str]:
    """Gives its URL."""

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    host = private_address()
    with Server((host, 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://{host}:{server.server_port}"
        finally:
            server.shutdown()


# From a request's method and path, and the status and body of its answer, to those that the client gets.
Spoiler = Callable[[str, str, int, bytes], tuple[int, bytes]]


@contextmanager
def proxy(store: Minio, spoil: Spoiler, is_gateway: bool = False, server: str | None = None) -> Iterator[str]:
    """Gives its URL. A gateway makes its own answers, so those that are spoilt have none of the store's headers.
    `server` replaces the name that the store gives itself."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def relay(self) -> None:
            upstream = HTTPConnection(store.address, timeout=PATIENCE)
            sent = self.rfile.read(int(self.headers.get("content-length", 0))) or None
            upstream.request(self.command, self.path, sent, dict(self.headers))
            reply = upstream.getresponse()
            right = (reply.status, reply.read())
            status, body = spoil(self.command, self.path, *right)
            upstream.close()
            headers = {name.lower(): value for name, value in reply.getheaders() if name != "Transfer-Encoding"}
            headers |= {"server": server} if server else {}
            if is_gateway and (status, body) != right:
                headers = {"content-length": str(len(body))}
            self.send_response_only(status)
            for name, value in (
                headers | ({"content-length": str(len(body))} if self.command == "GET" else {})
            ).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_GET = do_HEAD = do_PUT = do_DELETE = relay

    with serving(Handler) as url:
        yield url
