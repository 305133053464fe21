"""Writes that have a quorum, and meet a move, a deletion or a full node."""

import hashlib
import json
import os
import shutil
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from botocore.credentials import Credentials
from support.harness import each, eventually, finish, need, slow, with_control
from support.steps import (
    EVENLY_APART,
    FOUR_SITES,
    cut_off,
    done,
    kill,
    move,
    outcome,
    put,
    run,
    settle_versioning,
    stage,
    texts,
)


@slow
@with_control
def test_conditional_writes_succeed_in_a_move_with_one_site_away(new_cluster, control):
    """lyon is cut off amid PUTs while the bucket moves, or in the control while it is at rest. For half a minute its
    clients then try to write those keys through gent, on a condition that holds."""
    lyon, gent, _ = new_cluster(delays_ms=(60,) * 3).nodes
    paths = [f"/photos/state{number}" for number in range(40)]
    each(lambda path: put(gent, path, b"older"), paths)
    if not control:
        need(move(gent, 4), "a move")
        need(eventually(lambda: str(stage(lyon)).lower() == "draining", 20), "the move to begin")
    time.sleep(1.5)
    with ThreadPoolExecutor(len(paths)) as pool:
        writes = [(pool.submit(lyon.s3, "PUT", path, b"failed"), time.sleep(0.008))[0] for path in paths]
        with cut_off(lyon):
            failed = need([path for path, it in zip(paths, writes) if it.result().status == 503], "writes that fail")
            swap = lambda path: gent.s3("PUT", path, b"later", {"If-Match": "*"})
            stuck = [
                path
                for path, it in zip(failed, each(lambda it: eventually(lambda: swap(it).status == 200, 30), failed, 40))
                if not it
            ]
            assert not stuck, (
                f"{len(stuck)} of {len(failed)} keys still get {swap(stuck[0])}. The move is {stage(gent)}"
            )


@slow
@with_control
def test_an_add_only_put_is_answered_although_the_owner_deletes_its_key(new_cluster, control):
    """No node is away. The PUT comes before the deletion or after it, and either gives 200. In the control the owner
    deletes other keys."""
    lyon, gent, _ = new_cluster(delays_ms=EVENLY_APART).nodes
    made = json.loads(need(lyon.cli("key", "create", "laptop", "--account", "photos", "--add-only", "--json"), "a key"))
    laptop = Credentials(made["access_key_id"], made["secret_access_key"])

    def race(number):
        path = f"/photos/k{number}"
        done(gent.s3("PUT", path, b"the same bytes"))
        time.sleep(1.5)
        deletion = threading.Timer(number % 30 / 100, gent.s3, ("DELETE", path + "-other" * control))
        deletion.start()
        reply = lyon.s3("PUT", path, b"the same bytes", key=laptop)
        deletion.join()
        return outcome(reply)

    outcomes = Counter(each(race, range(60), threads=20))
    assert set(outcomes) == {200}, f"a repeated upload of the same bytes got {dict(outcomes)}"


def test_so_is_every_other_kind_of_add_only_write(new_cluster):
    """If the key holds an object afterwards, that is whole."""
    lyon, gent, _ = new_cluster(delays_ms=EVENLY_APART).nodes
    made = json.loads(need(lyon.cli("key", "create", "laptop", "--account", "photos", "--add-only", "--json"), "a key"))
    add = partial(lyon.s3, key=Credentials(made["access_key_id"], made["secret_access_key"]))

    def whole(path, body):
        return lambda: add("PUT", path, body)

    def copy(path, body):
        done(gent.s3("PUT", path + "-source", body))
        return lambda: add("PUT", path, headers={"x-amz-copy-source": path + "-source"})

    def in_parts(path, body):
        upload = f"{path}?uploadId={texts(add('POST', path + '?uploads'), 'UploadId')[0]}"
        done(add("PUT", upload + "&partNumber=1", body))
        part = f"<Part><PartNumber>1</PartNumber><ETag>{hashlib.md5(body).hexdigest()}</ETag></Part>"
        return lambda: add("POST", upload, f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode())

    kinds = [(whole, 10), (whole, 70_000), (whole, 1_100_000), (copy, 70_000), (in_parts, 70_000)]

    def race(number):
        (prepare, size), path = kinds[number % len(kinds)], f"/photos/k{number}"
        done(gent.s3("PUT", path, body := os.urandom(size)))
        write = prepare(path, body)
        (deletion := threading.Timer(number / 100, gent.s3, ("DELETE", path))).start()
        reply = write()
        deletion.join()
        left = gent.s3("GET", path)
        assert left.status == 404 or left == (200, body), f"{path} reads as {left.status}"
        return (prepare.__name__, size, reply.body) if reply.status != 200 or b"<Error>" in reply.body else None

    failed = [it for it in each(race, range(60), threads=10) if it]
    assert not failed, f"repeated writes of the same bytes got {failed}"


@slow
@with_control
def test_short_writes_survive_the_loss_of_a_site_beside_a_node_that_takes_no_blocks(new_cluster, control):
    """One node in gent is full, except in the control. lyon stands still for 4 s amid versioned PUTs of one block, and
    porto fails."""
    cluster = new_cluster(zones=FOUR_SITES[:3] * 2, delays_ms=(60,) * 6, partitions=32, disk="300m")
    lyon, _, porto, _, tight, porto2 = cluster.nodes
    settle_versioning(lyon, "Enabled")
    time.sleep(5)
    lyon.store("before", 20, 100_000)
    control or run("fallocate", "-l", shutil.disk_usage(tight.dir).free - (70 << 20), tight.dir / "junk")
    writes = []
    for number in range(160):
        writes.append(lyon.begin("PUT", f"/photos/photo{number}", 70_000))
        writes[-1].send(os.urandom(70_000))
        time.sleep(0.004)
    lyon.process.send_signal(signal.SIGSTOP)
    kill(porto, porto2)
    time.sleep(4)
    lyon.process.send_signal(signal.SIGCONT)
    found = Counter(each(lambda it: outcome(finish(it, b"")), writes, 160))
    lyon.store("after", 40, 70_000)
    assert set(found) == {200}, f"the writes got {dict(found)}"
