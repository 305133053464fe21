"""Full nodes get room again, and keep no other node from freeing its own."""

import os
import re
import shutil
import time

import pytest
from support.absences import id_of, kill_and_await_stand_ins, row_of
from support.data_disks import QUICK_COLLECTION, held_by, megabytes
from support.harness import each, eventually, need, slow, with_control
from support.injector import hold_the_same
from support.layouts import join
from support.steps import (
    FOUR_SITES,
    MB,
    answered,
    delete_in_batches,
    done,
    enable_versioning,
    entries,
    failures,
    kill,
    put,
    run,
    versions,
)

MIB = 1 << 20


def set_capacity(node, capacity):
    settings = node.dir / "cobble.toml"
    settings.write_text(re.sub(r"(?m)^capacity = .*$", f'capacity = "{capacity}"', settings.read_text()))
    node.restart()


def delete(node, paths):
    return failures(each(lambda path: node.s3("DELETE", path), paths))


def fill_with(node, prefix, size, at_once):
    """Uploads until a whole round is refused, and returns what was taken."""
    taken = {}
    for number in range(200):
        objects = {f"{prefix}{number}-{it}": os.urandom(size) for it in range(at_once)}
        statuses = each(lambda path: node.s3("PUT", path, objects[path]).status, objects)
        taken |= {path: objects[path] for path, status in zip(objects, statuses) if status == 200}
        if set(statuses) == {507}:
            return taken
    need(False, "the cluster to fill")


@slow
@with_control
def test_a_new_node_gives_room_to_two_full_ones(new_cluster, control):
    """gent and porto are full, and members go on trying to upload, except in the control. The operator adds a large
    node in a fourth site, which is to take half of what those two hold. Members at once upload a little more."""
    cluster = new_cluster(capacity="40MB", partitions=8, tuning=QUICK_COLLECTION)
    lyon, gent, porto = cluster.nodes
    set_capacity(lyon, "400MB")
    graz = join(cluster, "graz", "400MB", tuning=QUICK_COLLECTION)
    time.sleep(12)  # The nodes agree on the time.
    objects = {}
    while "unable to take blocks" not in lyon.headline():
        need(len(objects) < 60, "two full nodes")
        objects |= lyon.store(f"photo{len(objects)}-", 1, 1_000_000)
        need(eventually(lambda: min(map(len, map(entries, (gent, porto)))) == len(objects), 10), "three copies")
    time.sleep(3)
    # Less than a whole block goes to the gateway's own site first, so each leaves one that the full nodes lack.
    refused = failures(
        each(lambda number: lyon.s3("PUT", f"/photos/more{number}", os.urandom(MB)), range(0 if control else 80))
    )
    need(control or refused == {507: 80}, f"uploads to be refused, and got {refused}")
    time.sleep(2)
    need(lyon.cli("layout", "apply", "--yes"), "the new layout")
    # So they still lack a block in every partition once those are collected.
    later = {f"/photos/later{number}": os.urandom(100_000) for number in range(80)}
    each(lambda path: need(eventually(lambda: lyon.s3("PUT", path, later[path]).status == 200, 30), "uploads"), later)
    objects |= later
    is_done = eventually(lambda: lyon.status()["moving_partitions"] == 0 and cluster.is_whole(), 75)
    assert is_done, (
        f"after 75 s {lyon.status()['moving_partitions']} of 8 partitions still move, and the nodes keep "
        f"{megabytes(cluster)} MB. {lyon.headline()}"
    )
    kill(lyon)
    assert not graz.wrong_reads(objects)


@slow
@with_control
def test_a_cluster_with_two_full_nodes_frees_the_upload_that_filled_it(new_cluster, control):
    """Large objects fill the two smaller nodes, and small ones are then refused too. All large ones are deleted at
    once. In the control they are deleted 25 s later, which at the default settings stands for an hour."""
    cluster = new_cluster(capacity="30MB", tuning=QUICK_COLLECTION)
    lyon, gent, _ = cluster.nodes
    set_capacity(lyon, "90MB")
    set_capacity(gent, "32MB")
    time.sleep(12)  # The nodes agree on the time.
    began, large = time.monotonic(), fill_with(lyon, "/photos/large", 1_000_000, 4)
    refused = failures(
        each(lambda number: lyon.s3("PUT", f"/photos/small{number}", os.urandom(16_000)), range(400), 48)
    )
    need(refused.get(507, 0) > 250, f"small objects to be refused, and got {refused}")
    time.sleep(25 if control else 0)
    need(not delete(lyon, large), "its deletions")
    need(control or time.monotonic() - began < 19, "the deletions to come within 20 s of the uploads")
    is_freed = eventually(lambda: max(megabytes(cluster).values()) < 10, 60)
    status = lyon.s3("PUT", "/photos/new", os.urandom(500_000)).status
    assert is_freed and status == 200, (
        f"60 s after every large object was deleted, the nodes keep {megabytes(cluster)} MB of blocks, and an upload "
        f"gets {status}. {lyon.headline()}"
    )


def fill_porto(cluster):
    """porto's disk has 96 MiB, and members' objects fill it down to its reserve. The other two have room."""
    lyon, _, porto = cluster.nodes
    run("mount", "-o", "remount,size=96m", porto.dir)
    time.sleep(2)
    need(lyon.s3("PUT", "/earlier").status == 200, "a second bucket")
    large = [f"/earlier/large{number}" for number in range(80)]
    for path in large:
        put(lyon, path, os.urandom(MIB))
    small = []
    while len(small) < 1500 or "porto is full" not in lyon.headline():
        need(len(small) < 6000, "porto to fill")
        paths = [f"/earlier/small{len(small) + number}" for number in range(100)]
        need(not failures(each(lambda path: lyon.s3("PUT", path, os.urandom(16_000)), paths)), "its uploads")
        small += paths
        time.sleep(0.2)
    return large, small


@slow
@with_control
@pytest.mark.parametrize("rows", ["promises", "references"])
def test_uploads_that_a_full_node_refuses_leave_it_room_to_delete(new_cluster, rows, control):
    """porto is full, and members go on uploading to the other two. They put objects of one byte into a bucket with
    versioning, or they copy an object of 64 blocks. In the control that bucket has no versioning, or that object no
    blocks."""
    cluster = new_cluster(disk="1g", tuning=QUICK_COLLECTION)
    lyon, gent, porto = cluster.nodes
    if rows == "promises" and not control:
        enable_versioning(lyon)
    large, small = fill_porto(cluster)
    put(lyon, "/photos/source", b"x" if control else b"".join(os.urandom(32).ljust(MIB, b"\0") for _ in range(64)))
    body, headers, rounds = (
        (b"x", None, 24) if rows == "promises" else (b"", {"x-amz-copy-source": "/photos/source"}, 5)
    )
    upload = lambda _: lyon.s3("PUT", f"/photos/holidays/{os.urandom(60).hex()}.jpg", body, headers)
    for _ in range(rounds):
        need(not failures(each(upload, range(1000))), "the other two to take the uploads")
    time.sleep(10)
    need(not delete(lyon, large), "its deletions")
    is_freed = eventually(lambda: max(megabytes(cluster).values()) < 15, 40)
    kept, free, headline = megabytes(cluster), shutil.disk_usage(porto.dir).free // 1000, lyon.headline()
    gent.stop()
    refused = delete(lyon, small[:100])
    assert is_freed and not refused, (
        f"40 s after all 84 MB of blocks were deleted, the nodes keep {kept} MB, and porto has {free} kB free. "
        f"{headline} With gent away, deletions fail: {refused}"
    )


@slow
@with_control
@pytest.mark.parametrize("limit", ["capacity", "disk"])
def test_a_full_node_mends_a_flipped_bit(new_cluster, limit, control):
    """Large objects fill the cluster, which the control stops short of. One bit of one of them flips on porto."""
    size = {"capacity": ("30MB", "60MB"), "disk": ("80m", "300m")}[limit][control]
    cluster = new_cluster(**{limit: size}, tuning='block_scrub_interval = "5s"')
    lyon, _, porto = cluster.nodes
    (body,) = lyon.store("photo", 1, 500_000).values()
    need(eventually(lambda: hold_the_same(cluster.nodes), 30), "three copies")
    lyon.store("large", 30, 1_000_000) if control else fill_with(lyon, "/photos/large", 1_000_000, 1)
    time.sleep(5)
    for path, offset in porto.find(body, "blocks"):
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([body[len(body) // 2] ^ 1]), offset)
    need(eventually(lambda: "is damaged" in porto.log.read_text(), 60), "the scrub to find it")
    is_mended = lambda: any(body in pack.read_bytes() for pack in (porto.dir / "blocks").glob("*.pack"))
    assert eventually(is_mended, 65), f"porto still has no sound copy. {lyon.headline()}"


@slow
@with_control
def test_a_current_version_is_deleted_with_one_node_full_and_a_site_away(new_cluster, control):
    """porto has no room for the blocks of two versions, except in the control. gent is away."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    enable_versioning(lyon)
    set_capacity(porto, "100GB" if control else "10MB")
    lyon.store("earlier", 12, 1_000_000)
    time.sleep(3)
    for _ in range(2):
        put(lyon, "/photos/backup", os.urandom(2_000_000))
    newest = versions(lyon)["backup"][0]
    gent.stop()
    time.sleep(3)
    reply = lyon.s3("DELETE", f"/photos/backup?versionId={newest}")
    assert reply.status == 204 and len(versions(lyon)["backup"]) == 1, f"the deletion got {reply}"


@slow
@with_control
def test_a_full_node_that_had_stand_ins_frees_deleted_objects_and_returns(new_cluster, control):
    """Graz's disk is full of photos. It is off until it has stand-ins, and misses more notes than it has room for. It
    returns, and members delete all their photos. In the control it gets no stand-ins."""
    tuning = 'collection_delay = "2s"\n' + ("" if control else 'stand_in_after = "8s"')
    cluster = new_cluster(zones=FOUR_SITES, tuning=tuning, disk="1G")
    lyon, _, _, graz = cluster.nodes
    photos = lyon.store("photo", 100, MB)
    need(eventually(cluster.is_whole, 30), "a whole cluster")
    size = shutil.disk_usage(graz.dir).used * 4 // 3  # The reserve of so small a disk is a quarter.
    run("mount", "-o", f"remount,size={size}", graz.dir)
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "16"})))
    before = held_by(graz)
    kill(graz)
    control or kill_and_await_stand_ins(graz, lyon)
    each(lambda number: done(answered(lambda: lyon.s3("PUT", f"/notes/{number}", os.urandom(16_000)))), range(2000))
    graz.start()
    need(eventually(graz.status, 30), "graz to start")
    delete_in_batches(lyon, [path.removeprefix("/photos/") for path in photos])
    has_healed = lambda: held_by(graz) < before - 30 * MB and not row_of(graz, lyon)["partitions_with_stand_ins"]
    assert eventually(has_healed, 75), (
        f"graz has {held_by(graz) // MB} of {before // MB} MB of blocks left, and stand-ins in "
        f"{row_of(graz, lyon)['partitions_with_stand_ins']} partitions. {lyon.cli('status')}"
    )


def change_layout(operator, action, node):
    need(operator.cli("layout", action, id_of(node)), f"`layout {action}` to work")
    need(operator.cli("layout", "apply", "--yes"), "a layout")


@slow
@with_control
def test_a_full_node_that_is_joining_keeps_no_other_from_freeing_blocks(new_cluster, control):
    """Graz comes into the layout with a disk that is full. Members delete all their photos. In the control its disk
    fills after it has joined."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='collection_delay = "2s"', disk="1G")
    lyon, _, _, graz = cluster.nodes
    is_at_rest = lambda: not lyon.status()["moving_partitions"]
    fill = lambda: run("mount", "-o", f"remount,size={shutil.disk_usage(graz.dir).used * 8 // 7 + 3 * MB}", graz.dir)
    change_layout(lyon, "remove", graz)
    need(eventually(is_at_rest, 60), "graz to leave")
    photos = lyon.store("photo", 60, MB)
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "16"})))
    each(lambda number: done(answered(lambda: lyon.s3("PUT", f"/notes/{number}", os.urandom(16_000)))), range(1000))
    control or fill()
    time.sleep(3)
    change_layout(lyon, "restore", graz)
    if control:
        need(eventually(is_at_rest, 60), "graz to join")
        fill()
    need(eventually(lambda: "is full" in lyon.headline(), 30), "graz to be full")
    delete_in_batches(lyon, [path.removeprefix("/photos/") for path in photos])
    assert eventually(lambda: held_by(lyon) < 15 * MB, 70), f"MB left of 60: {megabytes(cluster)}"


@slow
@with_control
def test_a_full_node_that_refills_its_entries_gets_room_by_deletions(new_cluster, control):
    """Porto is full, and has missed notes for that. It starts with an empty `meta/`, but not in the control. Members
    delete all their photos."""
    cluster = new_cluster(tuning='collection_delay = "2s"', disk="1G")
    lyon, _, porto = cluster.nodes
    photos = lyon.store("photo", 100, MB)
    time.sleep(3)
    run("mount", "-o", f"remount,size={shutil.disk_usage(porto.dir).used * 4 // 3}", porto.dir)
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "16"})))
    each(lambda number: done(answered(lambda: lyon.s3("PUT", f"/notes/{number}", os.urandom(16_000)))), range(2000))
    porto.stop()
    control or porto.wipe("meta")
    porto.start()
    time.sleep(8)
    delete_in_batches(lyon, [path.removeprefix("/photos/") for path in photos])
    assert eventually(lambda: held_by(porto) < 25 * MB and not porto.status()["recovering_partitions"], 80), (
        f"MB left of 100: {megabytes(cluster)}. {lyon.headline()}"
    )
