"""Full nodes beside everything else: listings, collection, moves, versions and failing disks."""

import base64
import os
import re
import shutil
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, suppress

from support.harness import each, eventually, need, slow, with_control
from support.injector import hold_the_same
from support.power import SECTOR
from support.steps import enable_versioning, entries, kill, move, put, run, settle_versioning, stage, version_of, versions

QUICK_COLLECTION = 'collection_delay = "3s"'


def restart(node):
    """Unlike `Node.restart`, this does not need a cluster in which no node is full."""
    node.stop()
    node.start()
    need(eventually(lambda: node.status().get("recovering_partitions") == 0, 60), f"{node.zone} to restart")


@with_control
def test_a_listing_does_not_use_up_the_reserve_of_a_full_node(new_cluster, control):
    """porto's disk is down to its reserve, so the other two take the uploads. The bucket is then listed through porto,
    except in the control. With gent away, deletions must still succeed."""
    cluster = new_cluster(partitions=4, delays_ms=(2, 2, 2), disk="400m")
    lyon, gent, porto = cluster.nodes
    time.sleep(5)
    with open(porto.dir / "hog", "wb") as hog:
        hog.write(bytes(max(shutil.disk_usage(porto.dir).free - 30 * 10**6, 0)))
    need(eventually(lambda: "porto is full" in lyon.headline(), 30), "porto to be full")
    objects = lyon.store("small", 7000, 16_000)
    # Replicas remember their latest 16,384 writes as acknowledged, and those are not written back.
    restart(lyon)
    restart(gent)
    for digit in range(0 if control else 10):
        porto.s3("GET", f"/photos?list-type=2&prefix=small{digit}")
    taken, free = len(entries(porto)), shutil.disk_usage(porto.dir).free
    gent.stop()
    time.sleep(5)
    deletions = dict(Counter(each(lambda path: lyon.s3("DELETE", path).status, list(objects)[:300], 100)))
    assert deletions == {204: 300}, f"DELETE gave {deletions}; porto took {taken} objects, and has {free} bytes free"


def set_capacity(node, capacity):
    """The node is first given 10 MB of small objects, so that under a smaller capacity no compaction makes room."""
    node.store("earlier", 640, 16_000)
    need(eventually(lambda: sum(entry["key"].startswith("earlier") for entry in entries(node)) == 640, 60), "its copies")
    settings = node.dir / "cobble.toml"
    settings.write_text(re.sub(r"(?m)^capacity = .*$", f'capacity = "{capacity}"', settings.read_text()))
    restart(node)


def megabytes(node, folder):
    def size(file):
        with suppress(FileNotFoundError):
            return file.stat().st_blocks * 512 * (file.name != "ballast")
        return 0

    return sum(map(size, (node.dir / folder).rglob("*"))) // 10**6


@slow
@with_control
def test_nodes_with_room_free_overwritten_objects_while_the_third_is_full(new_cluster, control):
    """20 MB of backups are overwritten nine times. porto is full, except in the control."""
    cluster = new_cluster(partitions=4, tuning='collection_delay = "2s"')
    lyon, _, porto = cluster.nodes
    set_capacity(porto, "20GB" if control else "5MB")
    lyon.store("small", 500, 16_000)
    for _ in range(10):
        lyon.store("backup", 2, 10_000_000)
    assert eventually(lambda: megabytes(lyon, "blocks") < 40, 120), (
        f"after 120 s lyon keeps {megabytes(lyon, 'blocks')} MB of blocks for 20 MB of objects"
    )


@slow
@with_control
def test_every_node_frees_deleted_objects_while_one_is_full(new_cluster, control):
    """All three hold 90 MB of objects, which are deleted. porto has since become full, except in the control."""
    cluster = new_cluster(partitions=4, tuning='collection_delay = "2s"')
    lyon, _, porto = cluster.nodes
    large = lyon.store("large", 90, 1_000_000)
    time.sleep(25)  # The uploads' leases run out, so that releasing their blocks needs no watermark.
    set_capacity(porto, "20GB" if control else "5MB")
    lyon.store("small", 1000, 16_000)
    need(set(each(lambda path: lyon.s3("DELETE", path).status, large)) == {204}, "its deletions to succeed")

    def kept():
        return {node.zone: megabytes(node, "blocks") for node in cluster.nodes}

    assert eventually(lambda: max(kept().values()) < 15, 120), f"megabytes of blocks 120 s later: {kept()}"


def store_long_names(node, count):
    """Tiny objects, each of which adds nearly 3 kB to the index. A real node's index has gigabytes."""
    paths = [f"/photos/{base64.urlsafe_b64encode(os.urandom(720)).decode()}" for _ in range(count)]
    statuses = Counter(each(lambda path: node.s3("PUT", path, b"x").status, paths))
    need(statuses[200] > count * 0.8, f"most of its uploads to succeed, and got {statuses}")
    return paths


def index_size(node):
    """Of the tables that are in use, which are those that have got their parity."""
    index, size = node.dir / "meta/rows/index", 0
    for parity in (index / "parity").glob("*.sst.parity"):
        with suppress(FileNotFoundError):
            size += (index / parity.stem).stat().st_size
    return size


def starts(node):
    return node.log.read_text().count(" serving ")


@slow
@with_control
def test_nodes_with_a_large_index_still_delete_and_start_on_disks_that_something_else_has_filled(new_cluster, control):
    """As in test_space.py, but the index is as large as the ballast, and the disks stay full for four minutes of deletions.
    In the control nothing fills them."""
    cluster = new_cluster(disk="512m")
    lyon = cluster.nodes[0]
    paths = []
    # At this size the index's next compaction takes in all of it, which is about as much as one on a real node does.
    while min(map(index_size, cluster.nodes)) < 55 << 20:
        need(len(paths) < 40_000, "the index to grow")
        paths += store_long_names(lyon, 1000)
        time.sleep(0.5)
    for node in [] if control else cluster.nodes:
        with open(node.dir / "hog", "wb") as hog:
            for step in (1 << 20, 4096):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(hog.fileno(), os.fstat(hog.fileno()).st_size, step)
    deletions, deadline = Counter(), time.monotonic() + 240
    while time.monotonic() < deadline:
        deletions[lyon.s3("DELETE", paths.pop()).status] += 1
        time.sleep(0.2)
    for node in cluster.nodes:
        kill(node)
        node.start()
    hung = lambda: [node.zone for node in cluster.nodes if starts(node) < 2]
    eventually(lambda: not hung(), 90)
    free = [shutil.disk_usage(node.dir).free >> 20 for node in cluster.nodes]
    assert deletions.keys() == {204} and not hung(), f"DELETE gave {dict(deletions)}; {hung()} did not start, with {free} MiB free"


def tmpfs(folder, size, cleanup):
    folder.mkdir(exist_ok=True)
    run("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", folder)
    cleanup.callback(subprocess.run, ["umount", "--lazy", folder])


@with_control
def test_a_node_takes_uploads_again_once_its_data_disk_is_back(new_cluster, control):
    """Each node has its folder on a small disk and a large data disk, as the guide advises. gent starts once without the
    large one, except in the control. Later that disk is back and mostly empty, and porto goes away."""
    cluster = new_cluster(disk="256m", capacity="1100MB")
    lyon, gent, porto = cluster.nodes
    with ExitStack() as cleanup:
        for node in cluster.nodes:
            node.stop()
            tmpfs(node.dir.with_suffix(".large"), "1g", cleanup)
            settings = node.dir / "cobble.toml"
            settings.write_text(f'data_disks = ["{node.dir.with_suffix(".large")}/cobble"]\n{settings.read_text()}')
            node.start()
        need(eventually(cluster.is_whole, 60), "a whole cluster")
        for batch in range(10):
            lyon.store(f"photo{batch}-", 24, 1_000_000)
        need(eventually(lambda: hold_the_same(cluster.nodes), 120), "three copies")

        gent.stop()
        if not control:
            # The folder that a disk is mounted on is empty, and the node may not write to it.
            run("mount", "-t", "tmpfs", "-o", "ro", "nothing", gent.dir.with_suffix(".large"))
        gent.start()
        eventually(lambda: shutil.disk_usage(gent.dir).free < 70 << 20, 10 if control else 120)
        gent.stop()
        if not control:
            run("umount", gent.dir.with_suffix(".large"))
        gent.start()
        need(eventually(lambda: hold_the_same(cluster.nodes), 120), "gent to have all its blocks")
        time.sleep(30)

        porto.stop()
        statuses = Counter(each(lambda number: lyon.s3("PUT", f"/photos/note{number}", os.urandom(16_000)).status, range(2500)))
        free = [shutil.disk_usage(folder).free >> 20 for folder in (gent.dir, gent.dir.with_suffix(".large"))]
        assert statuses.keys() == {200}, f"40 MB of uploads got {dict(statuses)}, with {free} MiB free on gent's two disks"


def fill_with(node, name, size):
    """Uploads objects of this size until they are refused, and returns those that were taken."""
    taken = []
    for batch in range(500):
        paths = [f"/photos/{name}{batch}-{number}" for number in range(4)]
        statuses = each(lambda path: node.s3("PUT", path, os.urandom(size)).status, paths)
        taken += [path for path, status in zip(paths, statuses) if status == 200]
        if set(statuses) == {507}:
            return taken
    need(False, "the cluster to fill")


@slow
@with_control
def test_a_full_cluster_takes_uploads_again_after_deletions_in_a_bucket_that_moves(new_cluster, control):
    """The bucket moves, except in the control, when the disks have no room for a second copy of its small objects. Its
    owner then deletes all large objects, over half of the capacity. Another member tries to upload."""
    cluster = new_cluster(capacity="150MB", tuning=QUICK_COLLECTION)
    lyon, neighbour = cluster.nodes[0], cluster.new_member("letters")
    lyon.store("small", 2500, 16_000)
    large = fill_with(lyon, "large", 1_000_000)
    if not control:
        move(lyon, 4)  # It may well be refused.
        time.sleep(30)
    need(set(each(lambda path: lyon.s3("DELETE", path).status, large)) == {204}, "its deletions to succeed")

    def uploads():
        time.sleep(2)
        return [lyon.s3("PUT", "/letters/new", os.urandom(size), key=neighbour).status for size in (100, 1_000_000)]

    has_room = eventually(lambda: uploads() == [200, 200], 120)
    assert has_room, f"120 s after {len(large)} MB were deleted, uploads get {uploads()}, and the move is {stage(lyon)}"


@with_control
def test_full_nodes_delete_versions_in_a_bucket_that_moves(new_cluster, control):
    """Another program fills every disk just after the bucket has begun to move, which the control does not."""
    cluster = new_cluster(disk="512m")
    lyon = cluster.nodes[0]
    enable_versioning(lyon)
    paths = [f"{path}?versionId={version_of(lyon, path[8:])}" for path in lyon.store("photo", 10, 1000)]
    need(control or move(lyon, 1), "a move")
    for node in cluster.nodes:
        with open(node.dir / "hog", "wb") as hog:
            free = os.statvfs(node.dir)
            os.posix_fallocate(hog.fileno(), 0, free.f_bavail * free.f_frsize - (16 << 20))
    time.sleep(30)
    need(lyon.s3("PUT", "/photos/new", b"x").status == 507, "full disks")
    deletions = dict(Counter(lyon.s3("DELETE", path).status for path in paths))
    assert deletions == {204: 10}, f"DELETE gave {deletions}, and the move is {stage(lyon)}"


def fill(node, bucket):
    def is_refused(batch):
        paths = [f"/{bucket}/{batch}-{number}" for number in range(500)]
        return set(each(lambda path: node.s3("PUT", path, os.urandom(16_000)).status, paths)) == {507}

    need(any(map(is_refused, range(100))), "full disks")


def tag(node, path, version):
    document = b"<Tagging><TagSet><Tag><Key>keep</Key><Value>no</Value></Tag></TagSet></Tagging>"
    return node.s3("PUT", f"{path}?tagging&versionId={version}", document).status


@with_control
def test_full_disks_let_an_old_version_be_deleted_after_its_tags_were_changed(new_cluster, control):
    """The change of tags, which the control leaves out, may be refused."""
    lyon = new_cluster(capacity="40MB").nodes[0]
    settle_versioning(lyon, "Enabled")
    need(lyon.s3("PUT", "/filler").status == 200, "a second bucket")
    for _ in range(3):
        put(lyon, "/photos/backup", os.urandom(500_000))
    ids = versions(lyon)["backup"]
    fill(lyon, "filler")
    tagged = None if control else tag(lyon, "/photos/backup", ids[-1])
    deletions = [lyon.s3("DELETE", f"/photos/backup?versionId={id}").status for id in reversed(ids)]
    assert deletions == [204] * 3, f"the change of tags got {tagged}, and deleting each version then got {deletions}"


@slow
@with_control
def test_a_read_error_that_has_passed_does_not_keep_a_full_node_restarting(new_cluster, control):
    """gent is full of members' data, except in the control, and its index is larger than its reserve, as on a real node.
    One sector of the index fails for a moment, and is then sound again."""
    cluster = new_cluster(disk="512m" if control else "128m")
    lyon, gent, _ = cluster.nodes
    store_long_names(lyon, 19_000)
    for batch in range(0 if control else 15):
        each(lambda number: lyon.s3("PUT", f"/photos/fill{batch}-{number}", os.urandom(16_000)), range(200))
        time.sleep(2)
    time.sleep(10)
    need(control or shutil.disk_usage(gent.dir).free < index_size(gent) * 0.8, "an index that is larger than the reserve")
    table = max((gent.dir / "meta/rows/index").glob("*.sst"), key=lambda path: path.stat().st_size)
    gent.bad_sectors.write_text(f"{table.stat().st_ino} {table.stat().st_size // 2} {SECTOR}\n")
    deadline = time.monotonic() + 90
    while not gent.sector_met.exists():
        need(time.monotonic() < deadline, "the sector to be read")
        time.sleep(0.005)
    gent.bad_sectors.unlink()
    time.sleep(30)
    before = starts(gent)
    time.sleep(90)
    assert starts(gent) == before, f"gent started {starts(gent) - before} more times in 90 s: {gent.log.read_text().splitlines()[-2:]}"
