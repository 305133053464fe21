"""A disk that is not mounted is never made anew somewhere else, and one that comes late is taken up again."""

import shutil

import pytest
from support.folders import packed
from support.harness import eventually, known_issue, need, slow
from support.injector import findings, hold_the_same
from support.steps import kill, run


def give_meta_a_disk(node, mount, leaves_it_beneath=False):
    node.stop()
    meta, disk = node.dir / "meta", node.cluster.root / "ssd"
    (shutil.copytree if leaves_it_beneath else shutil.move)(meta, disk)
    mount(disk, meta)
    node.start()
    need(eventually(node.cluster.is_whole, 90), "a start from the new disk")
    return disk


def refuses_to_start(node):
    node.start()
    eventually(lambda: node.process.poll() or node.status(), 60)
    return node.process.poll() and "is not mounted" in node.log.read_text().splitlines()[-1]


def test_uploads_survive_when_the_disk_of_meta_is_mounted_after_the_start(new_cluster, mount):
    """The node has never seen that disk mounted, and so starts on the bare folder."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    lyon.restart()  # A store that has been opened only once has a manifest of the same name as a new one.
    lyon.stop()
    ssd = (lyon.dir / "meta").rename(cluster.root / "ssd")
    lyon.start()
    need(eventually(cluster.is_whole, 90), "the bare folder to be refilled")
    objects = lyon.store("early", 20, 5000)
    mount(ssd, lyon.dir / "meta")
    eventually(lambda: "starts again" in lyon.log.read_text(), 20)
    assert eventually(cluster.is_whole, 90), lyon.headline()
    porto.stop()
    objects |= lyon.store("photo", 50, 5000)
    kill(gent)
    lyon.stop()
    lyon.start()
    porto.start()
    assert eventually(lambda: not porto.wrong_reads(objects), 40), porto.headline()
    assert "this folder was copied" in lyon.log.read_text(), "it took the disk for the one that it had used last"


def test_no_upload_is_acknowledged_into_a_meta_that_a_mount_has_just_hidden(new_cluster, mount):
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    porto.stop()
    gent.store("before", 5, 1000)
    mount(cluster.root / "ssd", lyon.dir / "meta")
    assert gent.s3("PUT", "/photos/after", b"x").status != 200


@pytest.mark.parametrize("leaves_it_beneath", [False, True], ids=["bare", "over_the_old_one"])
def test_a_start_without_the_disk_of_meta_does_not_outdate_that_disk(new_cluster, mount, leaves_it_beneath):
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    ssd = give_meta_a_disk(lyon, mount, leaves_it_beneath)
    objects = lyon.store("photo", 20, 5000)
    kill(gent)
    lyon.stop()
    run("umount", lyon.dir / "meta")
    assert refuses_to_start(lyon)
    assert leaves_it_beneath or not any((lyon.dir / "meta").iterdir())
    mount(ssd, lyon.dir / "meta")
    lyon.start()
    assert eventually(lambda: not porto.wrong_reads(objects), 60), porto.headline()


@pytest.mark.parametrize("way", ["new_disk", "copied_back", "note_deleted"])
def test_the_disk_of_meta_can_be_replaced_or_given_up(new_cluster, mount, way):
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    objects, ssd = lyon.store("photo", 20, 5000), give_meta_a_disk(lyon, mount)
    lyon.stop()
    run("umount", lyon.dir / "meta")
    if way == "new_disk":
        mount(cluster.root / "new", lyon.dir / "meta")
    elif way == "copied_back":
        shutil.copytree(ssd, lyon.dir / "meta", dirs_exist_ok=True)
    else:
        assert refuses_to_start(lyon)
        run("rm", lyon.log.read_text().split("or delete ")[-1].split(" to use")[0])
    lyon.start()
    assert eventually(cluster.is_whole, 90), lyon.headline()
    assert not lyon.wrong_reads(objects)


@pytest.mark.parametrize("inside", ["cobble", "."], ids=["in_a_folder", "at_its_top"])
def test_a_data_disk_that_is_not_mounted_is_named_and_leaves_no_second_copies(new_cluster, mount, inside):
    cluster = new_cluster(partitions=64)
    lyon, gent, porto = cluster.nodes
    mount(disk := cluster.root / "disk", point := cluster.root / "second")
    (folder := point / inside).mkdir(exist_ok=True)
    need(porto.cli("disk", "add", folder), "a second disk")
    objects = lyon.store("large", 30, 1_000_000)
    need(eventually(lambda: hold_the_same(cluster.nodes) and packed(folder), 60), "blocks on it")
    porto.stop()
    run("umount", point)
    porto.start()

    def is_named():
        return any(str(folder) in it["problem"] and "not mounted" in it["problem"] for it in findings(lyon))

    assert eventually(is_named, 60)
    assert eventually(lambda: hold_the_same(cluster.nodes), 90), "the other disk does not take its blocks"
    assert not list(point.rglob("*.pack"))
    mount(disk, point)
    assert eventually(lambda: not is_named(), 90), "the disk is not taken up again"
    assert eventually(lambda: packed(folder) + packed(porto.dir / "blocks") < 31e6, 90)
    assert eventually(lambda: hold_the_same(cluster.nodes), 60)
    kill(gent)
    assert eventually(lambda: not porto.wrong_reads(objects), 30)


def test_a_node_runs_without_its_only_data_disk_and_takes_it_up_when_it_is_mounted(new_cluster, mount):
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    porto.stop()
    blocks = porto.dir / "blocks"
    mount(disk := blocks.rename(cluster.root / "disk"), blocks)
    porto.start()
    objects = lyon.store("large", 10, 200_000)
    need(eventually(lambda: cluster.is_whole() and hold_the_same(cluster.nodes), 90), "blocks on the disk")
    porto.stop()
    run("umount", blocks)
    porto.start()
    assert eventually(lambda: any("not mounted" in it["problem"] for it in findings(lyon)), 60)
    objects |= porto.store("meanwhile", 10, 200_000) | porto.store("small", 10, 20_000)
    assert not porto.wrong_reads(objects) and not cluster.is_whole()
    assert {file.name for file in blocks.iterdir()} <= {"trial"}
    mount(disk, blocks)
    assert eventually(lambda: hold_the_same(cluster.nodes) and cluster.is_whole(), 120), lyon.headline()
    kill(gent)
    assert eventually(lambda: not porto.wrong_reads(objects), 30)


@slow
@known_issue(439, "it counts as old")
def test_a_start_without_a_disk_that_was_never_seen_mounted_does_not_outdate_it(new_cluster, mount):
    lyon, gent, porto = new_cluster().nodes
    objects = lyon.store("photo", 20, 5000)
    kill(gent)
    lyon.stop()
    ssd = (lyon.dir / "meta").rename(lyon.cluster.root / "ssd")
    lyon.start()
    eventually(lambda: lyon.status().get("layout_version"), 20)
    porto.wrong_reads(objects)
    lyon.stop()
    mount(ssd, lyon.dir / "meta")
    lyon.start()
    assert eventually(lambda: not porto.wrong_reads(objects), 20), "it counts as old"


@slow
def test_an_old_copy_beneath_an_absent_data_disk_takes_no_blocks(new_cluster, mount):
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    porto.stop()
    blocks = porto.dir / "blocks"
    mount(shutil.copytree(blocks, cluster.root / "disk"), blocks)
    porto.start()
    need(eventually(cluster.is_whole, 90), "a start from the new disk")
    porto.stop()
    run("umount", blocks)
    porto.start()
    eventually(cluster.is_whole, 20)
    lyon.store("large", 10, 1_000_000)
    assert not eventually(lambda: packed(blocks), 20), f"blocks went beneath the mount point. {lyon.headline()}"


def test_a_bind_mount_of_an_absent_disks_bare_folder_is_no_new_disk(new_cluster, mount):
    cluster = new_cluster()
    lyon, disk = cluster.nodes[0], cluster.root / "ssd"
    lyon.stop()
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "mode=700", "ssd", disk)
    try:
        shutil.copytree(lyon.dir / "meta", disk, dirs_exist_ok=True)
        mount(disk, lyon.dir / "meta")
        lyon.start()
        need(eventually(lyon.status, 60), "a start from the new disk")
        lyon.stop()
    finally:
        run("umount", "--lazy", lyon.dir / "meta", disk)
    mount(disk, lyon.dir / "meta")
    assert refuses_to_start(lyon)


@slow
def test_a_drain_goes_on_when_its_disk_is_mounted_late(new_cluster, mount):
    cluster = new_cluster(partitions=64)
    lyon, _, porto = cluster.nodes
    mount(disk := cluster.root / "disk", point := cluster.root / "second")
    need(porto.cli("disk", "add", point), "a second disk")
    lyon.store("large", 30, 200_000)
    need(eventually(lambda: hold_the_same(cluster.nodes) and packed(point), 60), "blocks on it")
    porto.stop()
    (point / "draining").touch()  # As if the node had stopped just after the command.
    run("umount", point)
    porto.start()
    need(eventually(lambda: "not mounted" in (porto.cli("disk", "list") or ""), 60), "a start without the disk")
    mount(disk, point)
    assert eventually(lambda: str(point) not in porto.cli("disk", "list"), 60), porto.cli("disk", "list")
    assert not packed(point) and eventually(lambda: hold_the_same(cluster.nodes), 60)
