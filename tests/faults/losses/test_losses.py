"""Several disks that are lost or damaged at about the same time. That must cost no more than they held."""

import os
import re
import shutil
import time
from itertools import product

import pytest
from support.folders import spoil
from support.harness import Node, each, eventually, finish, need, slow, with_control
from support.injector import hold_the_same
from support.steps import MB, add_setting, done, enable_versioning, move, stage, version_of


@with_control
def test_an_upload_is_in_two_sites_when_it_is_acknowledged_though_a_disk_was_lost_during_it(new_cluster, control):
    """porto is away during a long PUT, and gent's data disk is replaced before its end. Only lyon is lost after the 200."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    porto.stop()
    body = os.urandom(100 * MB)
    upload = lyon.begin("PUT", "/photos/film", len(body))
    upload.sock.settimeout(120)
    upload.send(body[:-50_000])
    time.sleep(5)
    gent.stop()
    if not control:
        gent.wipe("blocks")
    add_setting(gent, "site_receive_mbit = 20")
    gent.start()
    need(eventually(lambda: lyon.s3("PUT", "/photos/photo", bytes(50_000)).status == 200, 15), "gent to return")
    answer = finish(upload, body[-50_000:])
    need(answer.status in (200, 503), f"the upload to be saved or refused, and got {answer}")
    lyon.process.kill()
    porto.start()
    need(eventually(lambda: gent.s3("HEAD", "/photos/photo").status == 200, 60), "porto to return")

    is_whole = answer.status != 200 or eventually(lambda: gent.s3("GET", "/photos/film") == (200, body), 30)
    assert is_whole, f"the PUT got 200, and without lyon a GET gets {gent.s3('GET', '/photos/film').status or 'broken off'}"


@with_control
def test_accept_loss_keeps_a_bucket_whose_record_a_node_still_has(new_cluster, control):
    """porto misses the making of some buckets, except in the control, and two disks die. graz has every record, by gossip.
    Afterwards a tool makes sure that its bucket exists, as rclone does before an upload."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "graz"))
    lyon, gent, porto, graz = cluster.nodes
    if not control:
        porto.stop()
    buckets = [f"/album{number}" for number in range(24)]
    paths = [f"{bucket}/photo{number}" for bucket in buckets for number in range(10)]
    for path in buckets + paths:
        done(graz.s3("PUT", path, b"photo" * (path in paths)))
    time.sleep(10)
    for node in (lyon, gent):
        node.stop()
        node.wipe("meta")
    for node in cluster.nodes[: 2 if control else 3]:
        node.start()
    time.sleep(20)
    need(eventually(lambda: "Accepted" in (graz.cli("layout", "accept-loss", "--yes") or ""), 60), "`accept-loss` to work")
    need(eventually(cluster.is_whole, 120), "the cluster to recover")
    survivors = need({path: b"photo" for path in paths if graz.s3("GET", path).status == 200}, "survivors")
    missing = [bucket for bucket in buckets if graz.s3("HEAD", bucket).status == 404]
    for bucket in missing:
        done(graz.s3("PUT", bucket))
    wrong = graz.wrong_reads(survivors)
    assert not missing and not wrong, f"{len(missing)} of 24 buckets were gone, and of {len(survivors)} objects that had survived, wrong reads {wrong}"


@with_control
def test_a_bad_footer_without_parity_on_two_nodes_loses_no_write_whose_rows_are_sound(new_cluster, control):
    """porto misses some uploads. On the other two, one bit flips in the footer of the table that names them, and that table's parity is
    gone, except in the control. Every row and every body is still sound, and the operator may accept the loss."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    porto.stop()
    objects = lyon.store("small", 30, 5000)
    for node in (lyon, gent):
        node.stop()
        node.start()
        need(eventually(lambda: not lyon.wrong_reads(objects), 60), f"{node.zone} to restart")
    time.sleep(5)
    for node in (lyon, gent):
        node.stop()
        index = node.dir / "meta/rows/index"
        for table in need([it for it in index.glob("*.sst") if b"small" in it.read_bytes()], "a table with the uploads"):
            spoil(node, table, table.stat().st_size - 1, "flipped_bit")
            if not control:
                (index / f"parity/{table.name}.parity").unlink()
    for node in cluster.nodes:
        node.start()
    if not eventually(cluster.is_whole, 30):
        need(eventually(lambda: porto.cli("layout", "accept-loss", "--yes"), 60), "`accept-loss` to work")
    eventually(cluster.is_whole, 60)
    wrong = porto.wrong_reads(objects)
    assert not wrong, f"wrong reads of 30 acknowledged objects: {wrong}"


@slow
@with_control
def test_flipped_bits_at_different_places_on_two_nodes_lose_no_write(new_cluster, control):
    """porto misses the uploads. Nine bits flip in each large table of the other two, never in the same block, so every row is
    sound on one of them. The tables have no parity, except in the control. The operator may accept the loss."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    porto.stop()
    objects = lyon.store("small", 2000, 20)
    for node in (lyon, gent):
        node.stop()
        node.start()
        time.sleep(5)
    shares = [0.03 + 0.05 * step for step in range(18)]
    for node, shares in ((lyon, shares[::2]), (gent, shares[1::2])):
        node.stop()
        index = node.dir / "meta/rows/index"
        if not control:
            shutil.rmtree(index / "parity")
        tables = [table for table in index.glob("*.sst") if table.stat().st_size > 50_000]
        need(tables, "a large table")
        for table, share in product(tables, shares):
            spoil(node, table, int(table.stat().st_size * share), "flipped_bit")
    for node in cluster.nodes:
        node.start()
    lyon.wrong_reads(dict(list(objects.items())[::20]))  # Reads come upon the damage.
    if not eventually(cluster.is_whole, 60):
        need(eventually(lambda: porto.cli("layout", "accept-loss", "--yes"), 60), "`accept-loss` to work")
    eventually(cluster.is_whole, 90)
    wrong = porto.wrong_reads(objects)
    assert not wrong, f"wrong reads of 2000 acknowledged objects: {wrong}. {porto.headline()}"


@pytest.mark.parametrize("is_full", [False, True])
def test_values_whose_rows_are_lost_stay_until_the_damage_is_closed(new_cluster, is_full):
    """Every table of gent's index is gone while porto is away."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("small", 30, 5000) | (lyon.store("large", 8, MB) if is_full else {})
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    if is_full:
        need(eventually(cluster.is_whole, 60), "three copies of the blocks")
    gent.restart()
    values = gent.dir / "meta/rows/values"
    sorted_files = lambda: set(values.glob("*.values"))
    need(eventually(sorted_files, 60), "a file of values")
    porto.stop()
    gent.stop()
    if is_full:
        settings = gent.dir / "cobble.toml"
        settings.write_text(re.sub(r"(?m)^capacity = .*$", 'capacity = "5MB"', settings.read_text()))
    files = sorted_files()
    for table in (gent.dir / "meta/rows/index").glob("*.sst"):
        table.unlink()
    for _ in range(2):
        gent.start()
        need(eventually(gent.status, 60), "gent to start")
        assert not eventually(lambda: files - sorted_files(), 4), "values were deleted while the damage was open"
        gent.stop()
    gent.start()
    porto.start()
    assert eventually(lambda: not files & sorted_files(), 90), gent.headline()
    assert not gent.wrong_reads(objects)


@with_control
def test_a_learner_keeps_what_it_has_pulled_when_its_move_is_redirected(new_cluster, control):
    """porto misses some uploads, and the newcomer graz pulls them. A second change, which the control leaves out, keeps
    graz among the new replicas. Then the disks of lyon and gent die, and the loss is accepted."""
    cluster = new_cluster(partitions=1)
    lyon, gent, porto = cluster.nodes
    graz, oslo = Node(cluster, "graz"), Node(cluster, "oslo")
    for node in (graz, oslo):
        need(node.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
        node.start()
    need(eventually(lambda: len(lyon.status()["nodes"]) == 5, 60), "two more nodes")
    time.sleep(3)
    porto.stop()
    oslo.stop()  # The move cannot end without it.
    objects = lyon.store("photo", 300, 16_000)

    def change(**wishes):
        for wish, nodes in wishes.items():
            need(all(lyon.cli("layout", wish, node.cli("id").strip()) for node in nodes), "a change to be staged")
        need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "a new layout")

    def held():
        return len((graz.cli("inspect", "entries") or "").splitlines())

    change(remove=[gent, porto])
    need(eventually(lambda: held() == len(objects), 60), "graz to pull everything")
    graz.stop()
    (graz.dir / "cobble.toml").write_text("site_receive_mbit = 1\n" + (graz.dir / "cobble.toml").read_text())
    graz.start()
    need(eventually(graz.status, 60), "graz to restart on a thin line")
    time.sleep(5)
    if not control:
        change(remove=[oslo], restore=[gent])
        time.sleep(3)
    for node in (lyon, gent):
        node.process.kill()
        node.process.wait()
    left = held()
    for node in (lyon, gent):
        node.wipe("meta", "blocks")
    for node in (lyon, gent, porto, oslo):
        node.start()
    time.sleep(10)
    need(eventually(lambda: graz.cli("layout", "accept-loss", "--yes"), 60), "the loss to be accepted")
    need(eventually(lambda: lyon.status().get("safety") == "safe", 120), "the cluster to recover")
    time.sleep(15)
    wrong = lyon.wrong_reads(objects)
    assert not wrong, f"reads gave {wrong}; graz had all {len(objects)} objects, and {left} when the disks died"


@slow
@with_control
def test_a_version_whose_block_is_lost_can_be_deleted_and_its_bucket_then_moves_on(new_cluster, control):
    """Every copy of one block has rotted. The guide says that this holds up a move until the object is deleted. The
    control deletes it before the move."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    enable_versioning(lyon)
    (path, body), = lyon.store("film", 1, 500_000).items()
    version = version_of(lyon, "film")
    time.sleep(5)
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        for pack, offset in node.find(body, "blocks"):
            with pack.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(32))
        node.start()
    need(eventually(lambda: lyon.s3("HEAD", path).status == 200, 60), "the nodes to restart")
    for node in cluster.nodes:
        need(node.s3("GET", path).status != 200, "the block to be lost")
    if not control:
        need(move(lyon, 1), "a move")
        time.sleep(30)
    deleted = lyon.s3("DELETE", f"{path}?versionId={version}")
    need(not control or move(lyon, 1), "a move")
    has_ended = eventually(lambda: stage(lyon) is None, 90)
    assert deleted.status == 204 and has_ended, f"DELETE gave {deleted}, and 90 s later the move is {stage(lyon)}"


@with_control
def test_status_reports_no_lost_block_that_only_a_failed_upload_named(new_cluster, control):
    """An upload breaks off, or in the control never begins. Every data disk is then replaced, and no object has lost a byte."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    objects = lyon.store("note", 10, 100)
    if not control:
        upload = lyon.begin("PUT", "/photos/film", 20 * MB)
        upload.send(body := os.urandom(10 * MB))
        time.sleep(5)
        upload.close()
    each(lambda node: node.stop(), cluster.nodes)
    need(control or lyon.find(body[:100_000], "blocks"), "its blocks to be stored")
    for node in cluster.nodes:
        node.wipe("blocks")
        node.start()
    need(eventually(lambda: not lyon.wrong_reads(objects), 60), "the nodes to restart")
    time.sleep(10)
    assert eventually(cluster.is_whole, 30), lyon.headline()
