"""A node that is made in a used folder has nothing to do with the folder's former node, or with its cluster."""

import json
import os
import shutil
import time
from contextlib import contextmanager

import pytest
from botocore.credentials import Credentials
from support.harness import Node, eventually, need, slow
from support.injector import hold_the_same
from support.steps import FOUR_SITES, entries, kill, run


def id_of(node):
    return need(node.cli("id"), "a node's id").strip()


def row_of(node, seen_from):
    own = id_of(node)
    return next((row for row in seen_from.status().get("nodes", []) if row["id"] == own), {})


def token_of(node):
    return need(eventually(lambda: node.cli("invite"), 60), "an invitation").strip()


def join(inviter, zone):
    node = Node(inviter.cluster, zone)
    need(node.init("--capacity", "100GB", "--join", token_of(inviter)), "`init` to work")
    node.start()
    need(eventually(lambda: row_of(node, inviter).get("up"), 60), f"{zone} to join")
    return node


def apply_and_wait(node):
    need(eventually(lambda: node.cli("layout", "apply", "--yes"), 60), "a new layout")
    need(node.cli("wait", "--timeout", "110s"), "the move to end")


def retire(seen_from, *nodes):
    need(seen_from.cli("layout", "remove", *map(id_of, nodes)), "the removal")
    apply_and_wait(seen_from)
    for node in nodes:
        need(eventually(lambda it=node: row_of(it, seen_from)["safe_to_stop"], 60), f"{node.zone} to be safe to stop")
        node.stop()


def by_init(node, *flags):
    """The operator deletes only what `init` objects to."""
    (node.dir / "cobble.toml").unlink()
    node.wipe("meta", "blocks")
    need(node.init("--capacity", "100GB", *flags), "`init` to work")


def by_init_of_0_4(node, *flags):
    """That kept the key and the contacts."""
    kept = {name: (node.dir / name).read_bytes() for name in ("node.key", "peers")}
    by_init(node, *flags)
    for name, content in kept.items():
        (node.dir / name).write_bytes(content)


def by_emptying_the_disk(node, *_):
    """The founder even keeps its cluster's number."""
    node.wipe("meta", "blocks")


def start_over(node, way, *flags):
    way(node, *flags)
    node.start()
    need(eventually(node.status, 60), "the new node to start")


@pytest.mark.parametrize("way", [by_init, by_init_of_0_4, by_emptying_the_disk])
def test_a_machine_of_an_earlier_trial_erases_no_cluster_and_its_keys_open_none(new_cluster, way):
    """The trial's layout has the higher version. Its first machine founds the real cluster, with two new ones."""
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    join(lyon, "graz")
    apply_and_wait(lyon)
    for node in cluster.nodes:
        node.stop()
    start_over(lyon, way, "--partitions", 16)
    real = [lyon, oslo := join(lyon, "oslo"), join(lyon, "bern")]
    apply_and_wait(lyon)
    made = json.loads(need(lyon.cli("key", "create", "real", "--json"), "a key"))
    key_of_trial, cluster.key = cluster.key, Credentials(made["access_key_id"], made["secret_access_key"])
    need(lyon.s3("PUT", "/photos").status == 200, "a bucket")
    objects = lyon.store("note", 40, 2000) | lyon.store("photo", 10, 100_000)
    need(eventually(lambda: hold_the_same(real), 60), "three copies")
    gent.start()
    eventually(lambda: "is of another cluster" in lyon.log.read_text(), 15)
    time.sleep(5)
    assert not oslo.wrong_reads(objects), f"the nodes hold {[len(entries(node)) for node in real]} entries"
    assert oslo.s3("PUT", "/trial", key=key_of_trial).status == 403
    assert [len(node.status()["nodes"]) for node in real] == [3, 3, 3]
    assert eventually(lambda: id_of(gent) not in (lyon.dir / "peers").read_text(), 60)


def make_a_trial(graz, way):
    rules = "udp dport 9000-9029 udp sport 9030-9099 drop; udp sport 9000-9029 udp dport 9030-9099 drop;"
    run("nft", f"table inet apart {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}")
    graz.zone = "bench1"
    start_over(graz, way, "--partitions", 16)
    join(graz, "bench2")
    for zone in ("bench3", "bench4", "bench5"):
        join(graz, zone)
        apply_and_wait(graz)
    run("nft", "delete table inet apart")
    time.sleep(15)


@pytest.mark.parametrize("way", [by_init, by_init_of_0_4])
def test_a_trial_on_a_retired_machine_erases_no_cluster(new_cluster, way):
    """The trial gets the higher version of its layout on a network of its own, which is then connected."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, _, _, graz = cluster.nodes
    objects = lyon.store("note", 40, 2000) | lyon.store("photo", 10, 100_000)
    retire(lyon, graz)
    make_a_trial(graz, way)
    assert not lyon.wrong_reads(objects), lyon.headline()
    real, trial = ({row["zone"] for row in node.status()["nodes"]} for node in (lyon, graz))
    assert real.isdisjoint(trial), real


def test_a_founder_whose_former_cluster_is_in_reach_stays_out_of_it_and_says_so(new_cluster):
    lyon, gent, _ = new_cluster().nodes
    need(eventually((gent.dir / "peers").exists, 60), "gent to know its peers")
    gent.stop()
    settings = (gent.dir / "cobble.toml").read_text()
    start_over(gent, by_init_of_0_4, "--partitions", 16)
    assert eventually(lambda: "another cluster" in (gent.status()["join_problem"] or ""), 30), gent.headline()
    assert len(gent.status()["nodes"]) == 1
    gent.stop()
    (gent.dir / "cobble.toml").write_text(settings)
    gent.start()
    assert eventually(lyon.cluster.is_whole, 60), "it cannot return with the right number"


def test_a_new_node_on_a_cloned_machine_takes_no_quorum_away(new_cluster):
    cluster = new_cluster(delays_ms=(10, 20, 30))
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("note", 40, 2000)
    gent.stop()
    shutil.copytree(gent.dir, clone := cluster.root / "clone")
    gent.start()
    need(eventually(cluster.is_whole, 60), "gent to restart")
    kill(porto)
    need(eventually(lambda: not lyon.failed_writes(), 60), "uploads to succeed without porto")
    graz = Node(cluster, "graz", 20)
    clone.rename(graz.dir)
    start_over(graz, by_init, "--join", token_of(lyon))
    assert id_of(graz) != id_of(gent)
    assert [key.read_text() for key in graz.dir.glob("*/node.key")] == [(gent.dir / "node.key").read_text()]
    assert eventually(lambda: row_of(graz, lyon).get("up"), 60)
    graz.stop()
    assert eventually(lambda: not lyon.failed_writes() and not lyon.wrong_reads(objects), 30), lyon.headline()


def test_a_new_node_joins_in_the_folder_of_one_that_has_lost_its_key(new_cluster):
    lyon, gent, _ = new_cluster().nodes
    gent.stop()
    (gent.dir / "node.key").unlink()
    start_over(gent, by_init, "--join", token_of(lyon))
    assert eventually(lambda: row_of(gent, lyon).get("up"), 60), gent.headline()


@contextmanager
def last_release(monkeypatch):
    """Nodes and commands that start meanwhile run it."""
    with monkeypatch.context() as older:
        older.setenv("COBBLE", os.environ.get("COBBLE_PREVIOUS") or pytest.skip("COBBLE_PREVIOUS names no release"))
        yield


@slow
def test_a_trial_with_the_last_release_in_a_used_folder_erases_no_cluster_amid_its_upgrade(new_cluster, monkeypatch):
    with last_release(monkeypatch):
        *real, graz = new_cluster(zones=FOUR_SITES).nodes
        lyon = real[0]
        objects = lyon.store("note", 40, 2000)
        retire(lyon, graz)
    for node in real:
        node.stop()
        node.start()
        need(node.cli("wait", "--timeout", "60s"), "an upgraded node")
    with last_release(monkeypatch):
        make_a_trial(graz, by_init)
    assert not (wrong := lyon.wrong_reads(objects)), f"the clusters have merged: {wrong}. {lyon.headline()}"


def test_a_founder_stays_out_of_its_former_cluster_of_the_last_release(new_cluster, monkeypatch):
    with last_release(monkeypatch):
        gent = new_cluster().nodes[1]
    need(eventually((gent.dir / "peers").exists, 60), "gent to know its peers")
    gent.stop()
    start_over(gent, by_init_of_0_4, "--partitions", 16)
    assert not eventually(lambda: len(gent.status().get("nodes", [])) > 1, 30), "it has joined its former cluster"


def test_a_founder_with_an_empty_disk_returns_once_another_node_is_upgraded(new_cluster, monkeypatch):
    with last_release(monkeypatch):
        cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    objects = lyon.store("note", 10, 2000)
    peers = lyon.dir / "peers"
    need(eventually(lambda: peers.exists() and id_of(gent) in peers.read_text(), 60), "lyon to know its peers")
    lyon.stop()
    start_over(lyon, by_emptying_the_disk)
    gent.stop()
    gent.start()
    assert eventually(cluster.is_whole, 120) and not lyon.wrong_reads(objects)


@slow
def test_an_invited_node_stays_out_of_its_former_cluster_of_the_last_release(new_cluster, monkeypatch):
    with last_release(monkeypatch):
        cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    need(eventually((gent.dir / "peers").exists, 60), "gent to know its peers")
    gent.stop()
    founder = Node(cluster, "oslo")
    need(founder.init("--capacity", "100GB", "--partitions", 16), "`init` to work")
    founder.start()
    start_over(gent, by_init_of_0_4, "--join", token_of(founder))
    assert not eventually(lambda: row_of(lyon, gent), 30), "it has joined its former cluster"
