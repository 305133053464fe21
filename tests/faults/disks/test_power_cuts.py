"""Power cuts. POWER_CUTS sets their number, and POWER_FS another file system."""

import os
import random
import re
import threading
import time
from collections import Counter
from pathlib import Path

import pytest
from support.harness import each, eventually, known_issue, need, slow, with_control
from support.injector import findings, hold_the_same, used_length
from support.power import LYING, SECTOR, cut_power, on_disks, power_on  # noqa: F401
from support.steps import add_setting, kill, run


class Members:
    """Clients that overwrite and delete their own keys, and know what each may hold. None stands for absence."""

    # In an entry; staged as a row; in a pack; in several blocks.
    SIZES = [(0, 200)] * 3 + [(1000, 16_000)] * 10 + [(17_000, 60_000)] * 4 + [(70_000, 400_000)] * 2 + [(1_000_000, 1_500_000)]

    def __init__(self, cluster, clients=8, keys=30):
        self.cluster, self.wrong, self.statuses = cluster, [], Counter()
        self.keys = [[f"/photos/{client}-{number}" for number in range(keys)] for client in range(clients)]
        self.last = {path: None for paths in self.keys for path in paths}
        self.in_doubt = {path: set() for path in self.last}

    @staticmethod
    def body(version):
        return None if version is None else random.Random(version[0]).randbytes(version[1])

    def change(self, node, path):
        version = (random.getrandbits(64), random.randint(*random.choice(self.SIZES)))
        # Some bodies come again and again, so that their blocks are freed and stored anew.
        version = random.choices([version, None, (random.randrange(6), random.choice((30_000, 90_000)))], (7, 2, 1))[0]
        status = (node.s3("PUT", path, self.body(version)) if version else node.s3("DELETE", path)).status
        self.statuses[status] += 1
        if status in (200, 204):
            self.last[path] = version
        else:
            self.in_doubt[path].add(version)
            time.sleep(0.05)

    def read(self, node, path):
        """Returns whether there was an answer."""
        status, body = node.s3("GET", path)
        if status in (200, 404):
            found = body if status == 200 else None
            matches = [it for it in (self.last[path], *self.in_doubt[path]) if self.body(it) == found]
            if matches:
                self.last[path] = matches[0]
            else:
                self.wrong.append(f"{path} through {node.zone}: {status} with {len(body)} bytes, and not {self.last[path]}")
        return status in (200, 404)

    def unreadable(self, nodes, seconds=60):
        """Reads every key until it gets an answer, and returns those that got none."""
        left, deadline = list(self.last), time.monotonic() + seconds
        while left and time.monotonic() < deadline:
            answered = each(lambda path: self.read(random.choice(nodes), path), left, threads=8)
            left = [path for path, is_answered in zip(left, answered) if not is_answered]
            time.sleep(0.3 if left else 0)
        return left

    def __enter__(self):
        def work(paths):
            while self.is_working:
                node = random.choice([node for node in self.cluster.nodes if node.process.poll() is None] or self.cluster.nodes)
                (self.read if random.random() < 0.15 else self.change)(node, random.choice(paths))

        self.is_working, self.threads = True, [threading.Thread(target=work, args=[paths]) for paths in self.keys]
        for thread in self.threads:
            thread.start()

    def __exit__(self, *_):
        self.is_working = False
        for thread in self.threads:
            thread.join()


def complaints(node):
    """What a node has said of damage, or of an old disk."""
    pattern = r"is damaged, and some commits|rows are damaged|older than other nodes|salvaged|block \S+ is damaged|is damaged at byte|copied|made again"
    return [line for line in node.log.read_text().splitlines() if re.search(pattern, line)]


def cut_power_again_and_again(cluster, least_seconds=1):
    """All three disks lose power at once under load, and at times again while they start. One site often goes
    first, and any two then have to serve every key."""
    members = Members(cluster)
    for cut in range(int(os.environ.get("POWER_CUTS", 10))):
        first, *others = random.sample(cluster.nodes, 3)
        with members:
            time.sleep(least_seconds + random.uniform(0, 7))
            if random.random() < 0.5:
                cut_power(first)
                time.sleep(random.uniform(1, 3))
            cut_power(*cluster.nodes)
        while random.random() < 0.4:
            power_on(*cluster.nodes)
            time.sleep(random.uniform(0, 0.7))
            cut_power(*cluster.nodes)
        power_on(first, others[0])
        unreadable = members.unreadable([first, others[0]])
        said = sum(map(complaints, cluster.nodes), [])
        print(f"cut {cut}: {dict(members.statuses)}", flush=True)
        assert not (members.wrong or unreadable or said), f"after cut {cut}: {members.wrong}, unreadable {unreadable}, {said}"
        power_on(others[1])
    assert eventually(cluster.is_whole, 90), cluster.nodes[0].headline()


def on_lazy_kernels(cluster, **env):
    """See lazy.c."""
    library = Path(os.environ["COBBLE_SHIM"]).with_name("lazy.so")
    for node in cluster.nodes:
        node.env |= {"LD_PRELOAD": f"{node.env['LD_PRELOAD']} {library}", **env}
        node.restart()
    return cluster


@slow
@pytest.mark.parametrize("kernel", ["usual", "lazy"])
def test_every_acknowledged_write_survives_power_cuts_at_all_sites(on_disks, kernel):
    cluster = on_disks(tuning='collection_delay = "2s"')
    cut_power_again_and_again(on_lazy_kernels(cluster) if kernel == "lazy" else cluster)


@slow
def test_every_acknowledged_write_survives_power_cuts_on_strained_disks(on_disks):
    """Syncs take as long as on a spinning disk, so that commits soon go without receipts."""
    cluster = on_disks(tuning='collection_delay = "2s"\nleast_file_size = "16MiB"')
    library = Path(os.environ["COBBLE_SHIM"]).with_name("slow_syncs.so")
    for node in cluster.nodes:
        node.env |= {"LD_PRELOAD": f"{node.env['LD_PRELOAD']} {library}", "SYNC_MS": "12"}
        node.restart()
    cut_power_again_and_again(cluster, least_seconds=6)
    need(all((node.dir / "meta/rows/revoked").exists() for node in cluster.nodes), "each node to waive receipts")


@slow
@pytest.mark.parametrize("files", [".values", ".log"])
def test_the_power_cuts_show_a_missing_sync(on_disks, files):
    cluster = on_lazy_kernels(on_disks(tuning='collection_delay = "2s"'), SKIP_SYNCS_OF=files)
    with pytest.raises(AssertionError, match="after cut"):
        cut_power_again_and_again(cluster)


def active_log(node):
    """The log that the node was writing to, and where its last record ends."""
    log = max((node.dir / "meta/rows/values").glob("*.log"))
    return log, -(-used_length(log.read_bytes()) // 4096) * 4096


def overwrite(path, offset, data):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


@slow
@with_control
def test_damage_to_the_last_write_before_a_power_cut_gives_no_stale_read(on_disks, control):
    """porto misses an overwrite, and then the power fails. On gent one sector of that write comes back as zeros, or in the
    control with a flipped bit. lyon stays off."""
    cluster = on_disks()
    lyon, gent, porto = cluster.nodes
    for attempt in range(10):
        path = next(iter(lyon.store(f"note{attempt}-", 1, 5000)))
        need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
        cut_power(porto)
        time.sleep(3)
        need(lyon.s3("PUT", path, body := os.urandom(5000)).status == 200, "the overwrite to succeed")
        cut_power(lyon, gent)
        gent.disk.mount()
        (log, offset), (last_log, end) = gent.find(body)[0], active_log(gent)
        if log == last_log and end - offset < 8192:
            break
        gent.disk.unmount()
        power_on(*cluster.nodes)
        need(eventually(cluster.is_whole, 60), "a whole cluster")
    else:
        need(False, "the overwrite to be gent's last commit")
    gent.flip_a_bit(body) if control else overwrite(log, offset - offset % SECTOR, bytes(SECTOR))
    gent.start()
    power_on(porto)
    need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
    time.sleep(8)
    status, found = porto.s3("GET", path)
    assert status == 503 or (status, found) == (200, body), f"{status}, with the version from before the overwrite"


@pytest.mark.parametrize("left", ["unreadable", "garbage", "zeros"], ids=["unreadable", "garbage", "control"])
def test_a_power_cut_that_spoils_the_sector_under_way_at_two_sites_needs_no_operator(new_cluster, left):
    """lyon and gent were each about to append a record, which nobody was told of. Every acknowledged write is intact on all
    three disks. The control is a sector that is left as zeros."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("small", 100, 5000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    each(kill, cluster.nodes)
    for node in (lyon, gent):
        log, end = active_log(node)
        overwrite(log, end, os.urandom(SECTOR) if left == "garbage" else bytes(SECTOR))
        if left == "unreadable":
            node.make_unreadable(log, end, SECTOR)
    for node in cluster.nodes:
        node.start()
    eventually(cluster.is_whole, 90)
    reads, writes = porto.wrong_reads(objects), porto.failed_writes()
    assert not reads and not writes, f"wrong reads {reads}, failed writes {writes}; {porto.headline()} {findings(porto)[:1]}"


@slow
@with_control
def test_a_disk_that_lies_about_its_syncs_is_exposed_by_the_node_that_remembers(on_disks, control):
    delete_on_a_lying_disk(on_disks, control, meets_lyon=True)


@slow
@known_issue(72, "deleted objects were read with")
@with_control
def test_a_disk_that_lies_about_its_syncs_brings_no_deleted_object_back(on_disks, control):
    delete_on_a_lying_disk(on_disks, control, meets_lyon=False)


@slow
def test_a_lying_disk_brings_no_deleted_object_back_if_its_node_doubts_every_start(on_disks):
    delete_on_a_lying_disk(on_disks, control=False, meets_lyon=False, doubts=True)


def delete_on_a_lying_disk(on_disks, control, meets_lyon, doubts=False):
    """porto's only disk keeps the deletions only in its cache, except in the control. gent is away during them.
    lyon is away afterwards, at once or when it has met porto again."""
    cluster = on_disks()
    lyon, gent, porto = cluster.nodes
    porto.env["XDG_CACHE_HOME"] = porto.dir / "cache"
    porto.restart()
    if doubts:
        add_setting(porto, "doubt_every_start = true")
    doomed = lyon.store("doomed", 30, 1000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    gent.stop()
    run("sync", "-f", porto.dir)
    porto.disk.switch[LYING] = not control
    need(set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}, "its deletions to succeed")
    cut_power(lyon, porto)
    porto.lose_memory()
    gent.start()
    if meets_lyon:
        power_on(lyon, porto)
        assert eventually(cluster.is_whole, 90), gent.headline()
        lyon.stop()
    else:
        power_on(porto)
        need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
    time.sleep(8)
    wrong = gent.wrong_reads(dict.fromkeys(doomed))
    assert wrong.keys() <= {503}, f"deleted objects were read with {wrong}"
