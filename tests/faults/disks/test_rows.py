"""Rows on disks that rot, die or cannot be read."""

import shutil
import signal
import time

import pytest
from support.folders import spoil
from support.harness import each, eventually, need, with_control
from support.injector import findings, hold_the_same


@with_control
def test_rot_on_two_nodes_loses_no_write_and_needs_no_operator(new_cluster, control):
    """lyon and gent each meet one flipped bit while porto is away, and porto's return ends both their waits at once.
    That is a race, so six clusters try six timings. In the control only lyon has rot."""

    def trial(pause):
        cluster = new_cluster(f"pause-{pause}", delays_ms=(40, 40, 40))
        lyon, gent, porto = cluster.nodes
        old = lyon.store("old", 100, 5000)
        time.sleep(3)
        lyon.restart()
        gent.restart()
        porto.process.send_signal(signal.SIGSTOP)
        time.sleep(8)
        objects = old | lyon.store("small", 40, 5000) | lyon.store("large", 20, 100_000)
        for path in list(old)[:20]:
            need(lyon.s3("DELETE", path).status == 204, "its deletions to succeed")
            objects[path] = None
        rot = [(lyon, "/photos/old50"), (gent, "/photos/old80")][: 1 if control else 2]
        for node, path in rot:
            node.flip_a_bit(old[path])
        each(lambda read: read[0].s3("GET", read[1]), [(node, path) for node in (lyon, gent) for _, path in rot])
        time.sleep(10 + pause)
        porto.process.send_signal(signal.SIGCONT)
        time.sleep(25)
        whole = eventually(cluster.is_whole, 90)
        reads, writes = porto.wrong_reads(objects), porto.failed_writes()
        if reads or writes or not whole:
            return f"pause {pause} s: wrong reads {reads}, failed writes {writes}; {porto.headline()}"

    failures = list(filter(None, each(trial, range(6))))
    assert not failures, "\n".join([f"{len(failures)} of 6 clusters did not heal", *failures])


@with_control
def test_accept_loss_frees_no_sound_block_of_a_live_object(new_cluster, control):
    """Two nodes lose meta/ and keep blocks/, so whatever is still listed afterwards has all its bytes on some disk.
    porto has missed the uploads, except in the control. A second node in gent keeps half of the partitions."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "gent"))
    lyon, gent, porto, gent2 = cluster.nodes
    if not control:
        porto.stop()
    objects = lyon.store("large", 200, 100_000)
    time.sleep(5)
    for node in cluster.nodes[:3]:
        node.stop()
    lyon.wipe("meta")
    gent.wipe("meta")
    for node in cluster.nodes[:3]:
        node.start()
    time.sleep(10)
    need(eventually(lambda: gent2.cli("layout", "accept-loss", "--yes"), 60), "`accept-loss` to work")
    time.sleep(30)
    listing = gent2.s3("GET", "/photos").body.decode()
    live = need({path: body for path, body in objects.items() if f">{path.split('/')[2]}<" in listing}, "survivors")
    readable = eventually(lambda: not gent2.wrong_reads(live), 60)
    assert readable, f"of {len(live)} listed objects, wrong reads {gent2.wrong_reads(live)}; {gent2.headline()}"


@with_control
def test_a_new_disk_refills_although_its_nearest_source_has_rot(new_cluster, control):
    """porto gets a new disk. gent is near and has one flipped bit that no scrub has met. lyon is far and perfect."""
    cluster = new_cluster(delays_ms=(60, 10, 10))
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("small", 300, 5000)
    time.sleep(3)
    gent.restart()
    gent.stop()
    porto.stop()
    if not control:
        gent.flip_a_bit(objects["/photos/small150"])
    porto.wipe("meta", "blocks")
    gent.start()
    porto.start()
    time.sleep(10)
    assert eventually(cluster.is_whole, 110), f"after 120 s: {lyon.headline()}"
    assert not porto.wrong_reads(objects), "some objects are unreadable after the refill"


def largest_table(node):
    return max((node.dir / "meta").rglob("*.sst"), key=lambda path: path.stat().st_size)


def spoil_a_sector(node, control):
    """One small object gets a sector that fails with EIO, or in the control a flipped bit. Returns that file."""
    body = node.store("small", 300, 5000)["/photos/small150"]
    time.sleep(3)
    node.restart()
    node.stop()
    path, offset = node.find(body)[0]
    if control:
        node.flip_a_bit(body)
    else:
        node.make_unreadable(path, offset - offset % 4096, 4096)
    node.start()
    return path


@with_control
def test_the_scrub_mends_or_reports_an_unreadable_sector(new_cluster, control):
    """After twelve scrub intervals, either the file is out of use or `doctor` complains."""
    lyon, gent, _ = new_cluster(tuning='row_scrub_interval = "5s"').nodes
    path = spoil_a_sector(gent, control)
    spoilt = path.read_bytes()
    time.sleep(60)
    need(control or gent.sector_met.exists(), "the scrub to read the sector")
    in_use = path.exists() and path.read_bytes() == spoilt
    assert not in_use or not lyon.cli("doctor"), f"{path.name} is still in use, and `doctor` finds nothing"


@with_control
@pytest.mark.parametrize("where", ["body", "index"])
def test_status_offers_to_lose_a_site_only_if_writes_would_go_on(new_cluster, where, control):
    """Uploads go on until a compaction has met a bad sector on gent. Status may then warn, or gent may heal."""
    lyon, gent, porto = new_cluster().nodes
    if where == "body":
        spoil_a_sector(gent, control)
        # A file of bodies is compacted only once much of it is dead.
        each(lambda number: lyon.s3("DELETE", f"/photos/small{number}"), set(range(300)) - {150})
    else:
        gent.store("small", 300, 5000)
        gent.restart()
        table = largest_table(gent)
        spoil(gent, table, table.stat().st_size // 2, "flipped_bit" if control else "bad_sector")
    for batch in range(8):
        lyon.store(f"more{batch}-", 1000, 16_000)
        # A compaction may have read the table just before it was spoilt.
        if where == "index" and not control and not table.exists() and not gent.sector_met.exists():
            table = largest_table(gent)
            spoil(gent, table, table.stat().st_size // 2, "bad_sector")
    need(control or eventually(gent.sector_met.exists, 30), "a compaction to read the sector")
    time.sleep(30)
    headline = lyon.headline()
    if lyon.status()["safety"] == "safe":
        porto.stop()
        failed = lyon.failed_writes()
        assert not failed, f"without porto, failed writes {failed}, after: {headline}"


def test_bad_bodies_on_all_three_nodes_are_mended_and_one_that_all_have_lost_is_named(new_cluster):
    cluster = new_cluster(tuning='row_scrub_interval = "5s"')
    lyon = cluster.nodes[0]
    objects = lyon.store("small", 100, 5000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    doomed = objects.pop("/photos/small99")
    for node in cluster.nodes:
        node.restart()
    for node, body in zip(cluster.nodes, objects.values()):
        node.stop()
        node.flip_a_bit(body)
        node.flip_a_bit(doomed)
    for node in cluster.nodes:
        node.start()

    unproven = lambda: [it["problem"] for it in findings(lyon) if it["name"] == "unproven_keys"]
    assert eventually(lambda: any(problem.endswith(": photos/small99.") for problem in unproven()), 60), findings(lyon)
    assert lyon.s3("GET", "/photos/small99").status == 503 and not lyon.wrong_reads(objects)
    assert lyon.cli("layout", "accept-loss", "--yes")
    assert eventually(lambda: cluster.is_whole() and hold_the_same(cluster.nodes), 60), findings(lyon)
    assert not lyon.wrong_reads(objects | {"/photos/small99": None})


@pytest.mark.parametrize("parity", ["with_parity", "without"])
@pytest.mark.parametrize("fault", ["flipped_bit", "bad_sector"])
def test_a_bad_block_in_the_index_of_all_three_nodes_needs_no_command(new_cluster, fault, parity):
    """The largest file of each index is hit in another place."""
    cluster = new_cluster(tuning='row_scrub_interval = "5s"')
    objects = cluster.nodes[0].store("small", 3000, 20)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    for node in cluster.nodes:
        node.restart()
    for node, share in zip(cluster.nodes, (0.2, 0.45, 0.7)):
        node.stop()
        if parity == "without":
            shutil.rmtree(node.dir / "meta/rows/index/parity")
        table = largest_table(node)
        spoil(node, table, int(table.stat().st_size * share), fault)
    for node in cluster.nodes:
        node.start()

    assert eventually(lambda: all("salvaged" in node.log.read_text() for node in cluster.nodes), 60)
    assert eventually(lambda: cluster.is_whole() and hold_the_same(cluster.nodes), 120), findings(cluster.nodes[0])
    assert not cluster.nodes[0].wrong_reads(objects)


def ruin_every_index(cluster, with_parity):
    """The footer of each file on each node gets a bad sector. Nothing of a file can be read without its footer."""
    time.sleep(5)
    for node in cluster.nodes:
        node.restart()
    for node in cluster.nodes:
        index = node.dir / "meta/rows/index"
        has_parity = lambda: all((index / f"parity/{table.name}.parity").exists() for table in index.glob("*.sst"))
        need(eventually(has_parity, 60), "parity for each table")
        node.stop()
        if not with_parity:
            shutil.rmtree(index / "parity")
        for table in need(list(index.glob("*.sst")), "tables in the index"):
            spoil(node, table, table.stat().st_size - 1, "bad_sector")
    for node in cluster.nodes:
        node.start()


def test_a_bad_footer_in_every_file_of_every_index_needs_no_command(new_cluster):
    cluster = new_cluster()
    objects = cluster.nodes[0].store("small", 10, 5000)
    ruin_every_index(cluster, with_parity=True)
    assert eventually(lambda: cluster.is_whole() and hold_the_same(cluster.nodes), 90), findings(cluster.nodes[0])
    assert not cluster.nodes[0].wrong_reads(objects)


def test_a_cluster_whose_every_index_is_ruined_still_knows_its_layout_and_can_accept_the_loss(new_cluster):
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    lyon.store("small", 10, 5000)
    ruin_every_index(cluster, with_parity=False)
    assert eventually(lambda: lyon.cli("layout", "accept-loss", "--yes") and cluster.is_whole(), 90), findings(lyon)
    assert eventually(lambda: lyon.cli("key", "create", "afterwards"), 30)


@pytest.mark.parametrize("field", [b"format = ", b'node = "'])
def test_a_flipped_bit_in_the_label_does_not_stop_a_node(new_cluster, field):
    cluster = new_cluster()
    gent = cluster.nodes[1]
    objects = gent.store("small", 10, 5000)
    gent.stop()
    label = gent.dir / "meta/label.toml"
    spoil(gent, label, label.read_bytes().index(field) + len(field), "flipped_bit")
    gent.start()
    assert eventually(cluster.is_whole, 60) and not gent.wrong_reads(objects)
