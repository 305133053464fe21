"""What `status` calls spare can be lost, or stopped."""

import json
import os
import subprocess
import time
from collections import Counter
from contextlib import suppress

import pytest
from support.absences import id_of
from support.data_disks import BadDisk, held_by
from support.harness import Node, each, eventually, need, slow, with_control
from support.injector import Disk, findings, hold_the_same
from support.layouts import apply_and_wait, await_absence, join
from support.steps import FOUR_SITES, MB, doctors_findings, enable_versioning, failures, kill, run

THREE_SITES_AND_FOUR_IN_PORTO = ("lyon", "gent", "porto", "porto", "porto", "porto")


def can_be_lost(node, site):
    return any(zone["zone"] == site and zone["can_be_lost"] for zone in node.status().get("zones", []))


def says_for(check, seconds):
    """Whether it holds at every look, for this long."""
    return not eventually(lambda: not check(), seconds)


def grows(node, store):
    """What `store` returns, if that has put some blocks on this node."""
    before, stored = held_by(node), store()
    return eventually(lambda: held_by(node) > before + 400_000, 3) and stored


def data_disk_of(node):
    """Moves blocks/ to a disk of its own, whose faults leave meta/ alone."""
    disk = Disk(node, seed=0)
    node.stop()
    (mount := node.cluster.root / "disk").mkdir()
    (node.dir / "blocks").symlink_to((node.dir / "blocks").rename(mount / "blocks"))
    node.env["INJECTOR_ROOT"] = mount
    node.start()
    need(eventually(node.cluster.is_whole, 60), "a whole cluster")
    return disk


@slow
@with_control
def test_a_site_that_status_calls_spare_is_not_needed_to_change_a_version(new_cluster, control):
    """One data disk dies in porto, except in the control. If status then says that gent can be lost, it is."""
    cluster = new_cluster(zones=THREE_SITES_AND_FOUR_IN_PORTO, delays_ms=(0,) * 6)
    lyon, gent, porto, *_ = cluster.nodes
    disk = data_disk_of(porto)
    enable_versioning(lyon)
    rounds = iter(range(100))
    store = lambda: list(lyon.store(f"photo{next(rounds)}-", 80, 50_000))
    paths = need(eventually(lambda: grows(porto, store), 60), "blocks on that disk")
    need(eventually(cluster.is_whole, 60), "three copies")
    if not control:
        disk.set("read_error", 1)
        disk.set("write_error", 1)
        need(eventually(lambda: "disk_set_aside" in json.dumps(findings(lyon)), 60), "the disk to be noticed")
    is_spare = eventually(lambda: says_for(lambda: can_be_lost(lyon, "gent"), 8), 40)
    assert is_spare or not control, lyon.headline()
    if not is_spare:
        return
    said = lyon.headline()
    kill(gent)
    time.sleep(8)

    need(not failures(each(lambda path: lyon.s3("GET", path), paths)), "reads to work")
    need(not failures(each(lambda path: lyon.s3("PUT", f"{path}-new", b"x" * 50_000), paths)), "new keys to work")
    replaced = each(lambda path: lyon.s3("PUT", path, b"a new version"), paths[:40])
    deleted = each(lambda path: lyon.s3("DELETE", path), paths[40:])
    refusal = next((reply.body for reply in replaced + deleted if reply.status > 204), None)
    assert not refusal, f"after {said!r}, PUTs got {failures(replaced)} and DELETEs {failures(deleted)}: {refusal}"


@slow
@pytest.mark.parametrize("state", ["hangs", "read_only", "errors"], ids=["hangs", "read_only", "control"])
def test_status_calls_no_site_spare_while_a_data_disk_takes_no_block(new_cluster, state):
    """The cluster is idle, and porto's data disk goes bad. In the control it answers every call with an error."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    disk = BadDisk(porto, porto.dir / "blocks")
    porto.restart()
    lyon.store("large", 10, 200_000)
    need(eventually(lambda: hold_the_same(cluster.nodes) and cluster.is_whole(), 60), "three copies")
    time.sleep(8)
    disk.set(state)
    if not eventually(lambda: lyon.status().get("safety") != "safe", 45):
        said, found = lyon.headline(), doctors_findings(lyon)
        kill(gent)
        uploads = Counter(each(lambda number: lyon.s3("PUT", f"/photos/new{number}", os.urandom(MB)).status, range(10)))
        assert set(uploads) == {200}, (
            f'after 45 s: "{said}" `doctor` finds {found}. Without gent, uploads get {dict(uploads)}'
        )


@slow
@with_control
def test_status_calls_no_site_spare_while_two_others_exchange_no_full_packets(new_cluster, control):
    """The path between gent and porto drops packets of over 1,300 bytes. In the control it is that between lyon and
    porto."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    asker, spare = (lyon, gent) if control else (gent, lyon)
    ports = f"{{ {asker.port + 2}, {porto.port + 2} }}"
    rule = f"udp sport {ports} udp dport {ports} meta length > 1300 drop;"
    run("nft", f"table inet line {{ chain input {{ type filter hook input priority 0; {rule} }}; }}")
    for node in cluster.nodes:  # They would remember for a while that a path has passed.
        node.stop()
        node.start()
    need(eventually(lambda: all(node.s3("PUT", "/photos/up").status == 200 for node in cluster.nodes), 60), "a start")
    time.sleep(15)
    said = lyon.status()["safety"], lyon.headline(), doctors_findings(lyon)
    kill(spare)
    time.sleep(6)
    uploads = Counter(
        each(lambda number: asker.s3("PUT", f"/photos/new{number}", os.urandom(50_000)).status, range(10))
    )
    assert said[0] != "safe" or set(uploads) == {200}, (
        f"lyon said {said}. Without {spare.zone}, uploads get {dict(uploads)}"
    )


def has_announced_sites(node):
    for path in (node.dir / "meta/rows/values").glob("*.log"):
        with suppress(OSError), path.open("rb") as file:
            if b"proposed sites/" in file.read(1 << 20):
                return True
    return False


@slow
@with_control
def test_an_interrupted_apply_leaves_no_site_needed(new_cluster, control):
    """Bern joins. Lyon crashes during `apply`, except in the control. The operator then removes bern again."""
    cluster = new_cluster(delays_ms=(150,) * 3)
    lyon, _, porto = cluster.nodes
    bern = join(cluster, "bern", delay_ms=150)
    time.sleep(2)
    command = subprocess.Popen([os.environ["COBBLE"], "layout", "apply", "--yes", "--dir", lyon.dir])
    while not control and command.poll() is None:
        if has_announced_sites(lyon):
            kill(lyon)
            command.wait()
            lyon.start()
            need(eventually(lyon.status, 30), "lyon to restart")
        time.sleep(0.01)
    command.wait()
    time.sleep(3)
    need(lyon.status()["layout_version"] == 1 + control, "the command to be interrupted in time")
    need(lyon.cli("layout", "remove", id_of(bern)), "the removal")
    apply_and_wait(lyon)
    assert lyon.status()["layout_version"] == 2 + control
    kill(bern)
    time.sleep(6)
    assert lyon.status()["safety"] == "safe", lyon.headline()
    kill(porto)
    await_absence(porto, lyon)
    time.sleep(3)
    reply = eventually(lambda: (reply := lyon.s3("PUT", "/another")).status == 200 and reply, 15) or lyon.s3(
        "PUT", "/another"
    )
    assert reply.status == 200, f"any one site could be lost, and without porto CreateBucket gets {reply}"


@slow
@with_control
@pytest.mark.parametrize("relays", [1, 2])
def test_nodes_that_are_safe_to_stop_can_be_stopped(new_cluster, relays, control):
    """Three homes cannot reach each other directly, except in the control. One or two more sites relay for them, and
    are removed. They are stopped if `status` calls all of them safe to stop."""
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo")[: 3 + relays], delays_ms=(0,) * 5)
    (lyon, *_), homes, removed = cluster.nodes, cluster.nodes[:3], cluster.nodes[3:]
    objects = lyon.store("photo", 20, 50_000)
    if not control:
        ports = "{ " + ", ".join(str(node.port + 2) for node in homes) + " }"
        rule = f"udp sport {ports} udp dport {ports} drop;"
        run("nft", f"table inet line {{ chain cut {{ type filter hook input priority 0; {rule} }}; }}")
        time.sleep(10)
    need(eventually(lambda: not any(node.failed_writes() for node in homes), 60), "the homes to be relayed")
    need(lyon.cli("layout", "remove", *map(id_of, removed)), "the removal")
    lyon.cli("layout", "apply", "--yes")
    are_spare = eventually(lambda: (lyon.cli("status") or "").count("safe to stop") == relays, 45)
    assert are_spare or not control
    said = lyon.cli("status"), [it["problem"] for it in findings(lyon)]
    assert control or sum("must keep running" in problem for problem in said[1]) == relays, said
    if are_spare:
        each(Node.stop, removed)
        time.sleep(10)
    eventually(lambda: not lyon.wrong_reads(objects), 30)
    wrong = lyon.wrong_reads(objects)
    assert not wrong, f"reads get {wrong}. Before: {said[0]} {said[1]}"
