"""Disks that are emptied, put back from a copy, or full. None of it needs a command."""

import os
import shutil
from pathlib import Path

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from harness import ZONES, wait_for
from members import Members, read


@pytest.mark.parametrize("victim", [0, 2], ids=["founder", "joiner"])
def test_an_empty_disk_finds_its_cluster_and_refills(new_cluster, victim):
    cluster = new_cluster().form()
    members, emptied = Members(cluster), cluster.nodes[victim]
    others = [node for node in cluster.nodes if node is not emptied]
    members.work(cluster.nodes)

    def empty_the_disk():
        emptied.kill()
        emptied.wipe()
        emptied.start()

    members.work(others, meanwhile=empty_the_disk)
    emptied.wait_ready()
    members.wait_converged(cluster.nodes)
    others[0].kill()
    members.check([emptied, others[1]])


def test_an_old_disk_brings_nothing_back(new_cluster):
    cluster = new_cluster().form()
    members, (lyon, gent, porto) = Members(cluster), cluster.nodes
    members.work(cluster.nodes)
    members.wait_converged(cluster.nodes)
    porto.stop()
    shutil.copytree(porto.dir, cluster.dir / "copy")
    porto.start()
    cluster.wait_ready()

    # These changes reach only lyon and porto, and porto then forgets them.
    gent.kill()
    members.work([lyon, porto])
    porto.kill()
    shutil.rmtree(porto.dir)
    shutil.copytree(cluster.dir / "copy", porto.dir)
    porto.start()
    gent.start()
    cluster.wait_ready()
    lyon.kill()
    s3 = cluster.s3(porto)
    for key, body in members.promised.items():
        try:
            assert read(s3, members.bucket, key) == body
        except (BotoCoreError, ClientError):
            # Two faults at once: a block's only copy may still be in lyon. That read may fail, but never lie.
            assert body and len(body) > 5_000
    lyon.start()
    cluster.wait_ready()
    members.wait_converged(cluster.nodes)
    members.check(cluster.nodes)


class SmallDisk:
    """Runs a node on a file system of its own, which only it and this test can see."""

    def __init__(self, node):
        mount = 'cd "$0" && mount -t tmpfs -o size=256m small "$0" && cp -a ./. "$0" && exec "$@"'
        node.stop()
        node.start(["unshare", "--map-root-user", "--mount", "sh", "-c", mount, node.dir])
        self.ballast = Path(f"/proc/{node.process.pid}/root{node.dir}/ballast")

    def fill(self):
        with open(self.ballast, "ab", buffering=0) as file, pytest.raises(OSError, match="No space"):
            while True:
                file.write(bytes(1 << 20))

    def clear(self):
        self.ballast.unlink()


def test_full_disks_refuse_writes_lose_nothing_and_recover(new_cluster):
    cluster = new_cluster().form(ZONES)
    disks = []
    # Two folders that are moved at once wait for an operator.
    for node in cluster.nodes[1:]:
        disks.append(SmallDisk(node))
        cluster.wait_ready()
    members, s3 = Members(cluster, count=2), cluster.s3()
    members.work(cluster.nodes, steps=10)

    # With one disk full, the other two zones take everything.
    members.work(cluster.nodes, steps=10, meanwhile=disks[0].fill)
    disks[0].clear()
    members.wait_converged(cluster.nodes)

    other = cluster.new_bucket()

    def accepts(size):
        body = os.urandom(size)
        try:
            s3.put_object(Bucket=other, Key=body[:8].hex(), Body=body)
        except ClientError as error:
            assert error.response["ResponseMetadata"]["HTTPStatusCode"] in (503, 507)
            return False
        accepted[body[:8].hex()] = body
        return True

    accepted = {}
    for disk in disks:
        disk.fill()
    for size in (10_000, 2_000_000):
        wait_for("a write to be refused", lambda: not accepts(size))
    members.check(cluster.nodes)

    for disk in disks:
        disk.clear()
    for size in (10_000, 2_000_000):
        wait_for("writes to be taken again", lambda: accepts(size))
    members.check(cluster.nodes)
    assert all(read(s3, other, key) == body for key, body in accepted.items())


@pytest.mark.parametrize("running", [True, False], ids=["while_running", "while_stopped"])
def test_rotten_files_of_the_row_store_are_replaced(new_cluster, running):
    cluster = new_cluster(settings='[tuning]\nrow_scrub_interval = "5s"', partitions=16).form()
    members, (lyon, gent, porto) = Members(cluster), cluster.nodes
    members.work(cluster.nodes)
    members.wait_converged(cluster.nodes)
    # A start turns the store's log into table files.
    porto.stop()
    porto.start()
    porto.wait_ready()
    if not running:
        porto.stop()
    tables = list((porto.dir / "meta/rows/index").glob("*.sst"))
    assert tables
    for table in tables:
        with open(table, "r+b") as file:
            file.write(bytes(byte ^ 0xFF for byte in table.read_bytes()[:64]))
    rotten = {table: table.read_bytes() for table in tables}
    is_rotten = lambda table: table.exists() and table.read_bytes() == rotten[table]
    if not running:
        porto.start()

    wait_for("the rot to be found", lambda: "salvaged" in porto.log.read_text())
    wait_for("the refill to end", lambda: not any(map(is_rotten, tables)) and porto.health() == 200)
    porto.wait_ready()
    members.wait_converged(cluster.nodes)
    lyon.kill()
    members.check([gent, porto])
