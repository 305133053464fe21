"""Programs that commit by conditional writes, with writers at three sites at once, while one site is cut off.

    unshare --map-root-user --net python committers.py race deltalake

Each program is told the endpoint, the key, and that plain HTTP will do. All else is at its default. The race needs a
network namespace of its own, in which to drop the packets between sites.
"""

import asyncio
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from harness import Cluster, client_environment, run, wait_for

BUCKET = "commits"
URL = f"s3://{BUCKET}/data"


def row(name):
    import pyarrow

    return pyarrow.table({"name": [name]})


class Deltalake:
    def create(self):
        self.commit("first")

    def commit(self, name):
        import deltalake

        deltalake.write_deltalake(URL, row(name), mode="append")

    def read(self):
        import deltalake

        return deltalake.DeltaTable(URL).to_pyarrow_dataset().to_table()["name"].to_pylist()


class Lancedb:
    def __init__(self):
        import lancedb

        self.database = lancedb.connect(URL)

    def create(self):
        self.database.create_table("rows", row("first"))

    def commit(self, name):
        self.database.open_table("rows").add(row(name))

    def read(self):
        return self.database.open_table("rows").to_arrow()["name"].to_pylist()


class Icechunk:
    """Every commit rewrites one list, so any two that overlap conflict."""

    def __init__(self):
        import icechunk

        address = {"endpoint_url": os.environ["AWS_ENDPOINT_URL"], "allow_http": True, "force_path_style": True}
        self.storage = icechunk.s3_storage(bucket=BUCKET, prefix="data", from_env=True, **address)

    def repository(self):
        import icechunk

        return icechunk.Repository.open_or_create(self.storage)

    def create(self):
        self.commit("first")

    def commit(self, name):
        import zarr

        session = self.repository().writable_session("main")
        group = zarr.open_group(session.store)
        group.attrs["names"] = [*group.attrs.get("names", []), name]
        session.commit(name)

    def read(self):
        import zarr

        return zarr.open_group(self.repository().readonly_session("main").store, mode="r").attrs["names"]


class Slatedb:
    """It has one writer at a time: each that opens the database fences off the one before."""

    def session(self, work):
        from slatedb.uniffi import DbBuilder, ObjectStore

        async def within():
            database = await DbBuilder("data", ObjectStore.resolve(f"s3://{BUCKET}")).build()
            try:
                return await work(database)
            finally:
                # It fails once another writer has taken over, which takes nothing from what was durable.
                await asyncio.gather(database.shutdown(), return_exceptions=True)

        return asyncio.run(within())

    def create(self):
        self.commit("first")

    def commit(self, name):
        async def put(database):
            await (await database.put(name.encode(), b"made")).await_durable()

        self.session(put)

    def read(self):
        from slatedb.uniffi import KeyRange

        async def scan(database):
            rows = await database.scan(KeyRange(start=None, start_inclusive=False, end=None, end_inclusive=False))
            names = []
            while (found := await rows.next()) is not None:
                names.append(found.key.decode())
            return names

        return self.session(scan)


PROGRAMS = {program.__name__.lower(): program for program in (Deltalake, Lancedb, Icechunk, Slatedb)}


def write(program, notes):
    """Commits until it is killed, and notes each commit that was acknowledged."""
    notes = Path(notes)
    for number in itertools.count():
        name, began = f"{notes.name} {number}", time.monotonic()
        try:
            program.commit(name)
            with notes.open("a") as file:
                file.write(f"{name}\n")
        except Exception as error:
            print(f"{name}: {str(error)[:200]}", file=sys.stderr)
        time.sleep(random.uniform(0, 2) * min(time.monotonic() - began, 1))


def race(program):
    run("ip", "link", "set", "lo", "up")
    with closing(Cluster(tempfile.mkdtemp())) as cluster:
        lyon, gent, porto = cluster.form().nodes
        cluster.s3().create_bucket(Bucket=BUCKET)
        notes = {node: cluster.dir / node.zone for node in cluster.nodes}
        for path in notes.values():
            path.touch()

        def start(node, *arguments, **options):
            environment = client_environment(node.s3_url, cluster.key) | {"AWS_ALLOW_HTTP": "true"}
            del environment["AWS_MAX_ATTEMPTS"]
            return subprocess.Popen([sys.executable, __file__, *arguments], env=environment, **options)

        def acknowledged(node):
            return notes[node].read_text().splitlines()

        def wait_for_commits(*nodes):
            for node, before in [(node, len(acknowledged(node))) for node in nodes]:
                wait_for(f"commits through {node.zone}", lambda: len(acknowledged(node)) >= before + 5)

        assert start(lyon, "create", program).wait() == 0
        writers = [start(node, "write", program, notes[node]) for node in cluster.nodes]
        try:
            wait_for_commits(lyon, gent, porto)
            drops = "; ".join(f"udp {end} {porto.port} drop" for end in ("sport", "dport"))
            run("nft", "-f", "-", input=f"table ip cut {{ chain in {{ type filter hook input priority 0; {drops}; }}; }}")
            wait_for("porto to be cut off", lambda: porto.health() != 200)
            wait_for_commits(lyon, gent)
            run("nft", "delete", "table", "ip", "cut")
            wait_for_commits(lyon, gent, porto)
        finally:
            for writer in writers:
                writer.kill()
                writer.wait()

        promised = {name for node in cluster.nodes for name in acknowledged(node)}
        for node in cluster.nodes:
            stored = json.loads(start(node, "read", program, stdout=subprocess.PIPE).communicate()[0])
            assert promised <= set(stored), f"{node.zone} has lost {promised - set(stored)}"
        print(f"{len(promised)} commits were acknowledged, and {len(stored)} are stored", file=sys.stderr)


if __name__ == "__main__":
    command, name, *rest = sys.argv[1:]
    if command == "race":
        race(name)
    elif command == "write":
        write(PROGRAMS[name](), *rest)
    else:
        print(json.dumps(getattr(PROGRAMS[name](), command)()), flush=True)
