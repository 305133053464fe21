"""Disks that die, and the disks that outlive them."""

import fcntl
import json
import os
import shutil
import subprocess
import time

from support.folders import packed, show_a_generation
from support.harness import Node, eventually, need, slow, with_control
from support.injector import Disk as InjectedDisk
from support.injector import findings, hold_the_same
from support.steps import FOUR_SITES, add_setting, kill, run

EXT4_IOC_SHUTDOWN = 0x8004587D


def give_data_disk(node, folder):
    add_setting(node, f'data_disks = ["{folder}"]')


def about_disks(node):
    return [finding for finding in findings(node) if finding["name"].startswith("disk_set_aside")]


def test_a_new_node_takes_up_the_disks_of_a_dead_one(new_cluster):
    """Only porto's small files and meta/ die. The new node finds one disk as blocks/, and the other in `data_disks`."""
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    give_data_disk(porto, disk := cluster.root / "disk")
    porto.restart()
    objects = lyon.store("large", 40, 200_000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    dead = porto.cli("id").strip()
    kill(porto)
    heir = Node(cluster, "porto")
    cluster.nodes.remove(porto)
    heir.dir.mkdir()
    (porto.dir / "blocks").rename(heir.dir / "blocks")
    packs = {pack: pack.read_bytes() for folder in (disk, heir.dir / "blocks") for pack in folder.glob("*.pack")}
    assert heir.init("--capacity", "100GB", "--join", cluster.invite()), "`init` refuses the blocks/ that survived"
    give_data_disk(heir, disk)
    heir.start()
    assert eventually(lambda: "are not this node's" in heir.log.read_text(), 60)
    assert f"that node {dead} left" in heir.log.read_text()
    need(lyon.cli("layout", "remove", dead) and lyon.cli("layout", "apply", "--yes"), "the new layout")
    need(eventually(lambda: cluster.is_whole() and hold_the_same(cluster.nodes), 90), "the heir to catch up")
    now = {pack: pack.read_bytes() for folder in (disk, heir.dir / "blocks") for pack in folder.glob("*.pack")}
    assert now == packs, "blocks were freed, or fetched again"
    kill(lyon)
    assert eventually(lambda: not heir.wrong_reads(objects), 30)


def test_the_disk_of_a_running_node_or_of_another_cluster_is_left_untouched(new_cluster):
    other = new_cluster("other")
    owner = other.nodes[0]
    owner.store("large", 10, 200_000)
    need(eventually(lambda: hold_the_same(other.nodes), 60), "three copies")
    kill(*other.nodes)
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects, foreign = lyon.store("large", 10, 200_000), owner.dir / "blocks"
    before = need(packed(foreign), "blocks")
    give_data_disk(gent, foreign)
    give_data_disk(porto, lyon.dir / "blocks")
    gent.restart()
    porto.restart()
    eventually(lambda: all(why in json.dumps(about_disks(lyon)) for why in ("another cluster", "a running node")), 60)
    assert packed(foreign) == before
    said = json.dumps(about_disks(lyon))
    assert "another cluster" in said and "a running node" in said and "Free some space" not in said, said
    assert not porto.wrong_reads(objects)


def test_an_idle_node_notices_that_its_disk_answers_with_errors(new_cluster):
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    disk = InjectedDisk(porto, seed=0)
    porto.stop()
    (mount := cluster.root / "disk").mkdir()
    (porto.dir / "blocks").symlink_to((porto.dir / "blocks").rename(mount / "blocks"))
    porto.env["INJECTOR_ROOT"] = mount
    porto.start()
    lyon.store("large", 10, 200_000)
    need(eventually(lambda: hold_the_same(cluster.nodes) and cluster.is_whole(), 60), "three copies")
    disk.set("read_error", 1)
    disk.set("write_error", 1)
    assert eventually(lambda: lyon.status()["safety"] != "safe", 60), lyon.headline()
    said = json.dumps(eventually(lambda: about_disks(lyon), 60))
    assert "smartctl" in said and "Free some space" not in said, said
    disk.calm()
    assert eventually(lambda: cluster.is_whole() and not about_disks(lyon), 90)


@slow
def test_an_idle_node_notices_that_a_file_system_was_shut_down(new_cluster):
    """This needs real root, for a loop device."""
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    image, disk = cluster.root / "image", cluster.root / "disk"
    disk.mkdir()
    run("mkfs.ext4", image, "1G")
    run("mount", "-o", "loop", image, disk)
    try:
        porto.stop()
        shutil.rmtree(porto.dir / "blocks")
        (porto.dir / "blocks").symlink_to(disk)
        porto.start()
        lyon.store("large", 10, 200_000)
        need(eventually(lambda: hold_the_same(cluster.nodes) and cluster.is_whole(), 60), "three copies")
        folder = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, bytes([2, 0, 0, 0]))
        os.close(folder)
        assert eventually(lambda: lyon.status()["safety"] != "safe" and about_disks(lyon), 30), lyon.headline()
    finally:
        kill(porto)
        subprocess.run(["umount", disk], check=False)


@with_control
def test_a_node_that_cannot_read_its_receipts_counts_as_a_copy(new_cluster, control):
    """It cannot know whether its last commit is the last that it acknowledged."""
    cluster = new_cluster()
    porto = cluster.nodes[2]
    kill(porto)
    marks = [] if control else (porto.dir / "meta/rows").glob("mark-*")
    porto.bad_sectors.write_text("".join(f"{mark.stat().st_ino} 0 512\n" for mark in marks))
    porto.start()
    need(eventually(cluster.is_whole, 90), "porto to count again")
    assert ("this folder was copied" in porto.log.read_text()) != control


def test_a_machine_with_a_new_generation_id_answers_nothing_even_before_linux_says_so(new_cluster):
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects, generation = lyon.store("small", 10, 1000), show_a_generation(porto)
    porto.restart()
    lyon.stop()
    need(eventually(lambda: not gent.wrong_reads(objects), 60), "two nodes to serve")
    generation.write_bytes(os.urandom(16))
    assert all(node.s3("GET", "/photos/small0").status != 200 for node in (porto, gent))
    lyon.start()
    assert eventually(cluster.is_whole, 90) and "this folder was copied" in porto.log.read_text()


def test_status_tries_full_packets_on_every_node_of_a_site(new_cluster):
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"))
    lyon = cluster.nodes[0]
    # Surveys go through the node with the lowest id.
    choked = max(cluster.nodes[2:], key=lambda node: node.cli("id"))
    rule = f"udp dport {choked.port + 2} meta length > 1300 drop;"
    run("nft", f"table inet line {{ chain input {{ type filter hook input priority 0; {rule} }}; }}")
    lyon.stop()  # It would remember for a while that the node has passed.
    lyon.start()
    need(eventually(lambda: cluster.nodes[1].status() and lyon.s3("PUT", "/photos/up").status == 200, 60), "a start")
    for _ in range(3):
        time.sleep(1)
        assert lyon.status()["safety"] != "safe", lyon.headline()
    run("nft", "delete table inet line")
    assert eventually(cluster.is_whole, 60)


def test_a_node_that_loses_a_disk_takes_a_smaller_share_by_itself_and_the_whole_when_it_returns(new_cluster):
    cluster = new_cluster(zones=FOUR_SITES, tuning='shrink_after = "3s"', capacity="900TB")
    lyon, _, porto, _ = cluster.nodes
    (disk := cluster.root / "disk").mkdir()
    # It is far larger than the test's real disk, and takes memory only for what it holds.
    run("mount", "-t", "tmpfs", "-o", "size=1000T", "tmpfs", disk)
    try:
        need(porto.cli("disk", "add", disk), "a second disk")
        objects, own = lyon.store("large", 20, 200_000), porto.cli("id").strip()
        share = lambda: next(node["partitions"] for node in lyon.status()["nodes"] if node["id"] == own)
        need(share() == 12, "an equal share")
        noted = lambda: json.loads((porto.dir / "meta/share").read_text().splitlines()[0])["largest_size"]
        need(eventually(lambda: noted() > 10**15, 30), "the node to measure its disks")
        need(porto.cli("disk", "drain", disk, "--force"), "the disk to go")
        assert eventually(lambda: share() == 0, 60)
        assert eventually(lambda: lyon.status()["moving_partitions"] == 0, 60) and not lyon.wrong_reads(objects)
        need(porto.cli("disk", "add", disk), "the disk to return")
        assert eventually(lambda: share() == 12, 60)
    finally:
        kill(porto)
        run("umount", "--lazy", disk)
