"""Completions and conditional writes are undone by no write that failed before them, and take effect once, also in a move."""

import hashlib
import re
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from support.harness import Node, each, eventually, need, with_control
from support.steps import answered, done, enable_versioning, listing, move, put, stage


@contextmanager
def cut_off(node):
    rules = f"type filter hook input priority 0; udp dport {node.port + 2} drop; udp sport {node.port + 2} drop;"
    subprocess.run(["nft", f"table inet line {{ chain cut {{ {rules} }}; }}"], check=True)
    yield
    subprocess.run(["nft", "delete table inet line"], check=True)


def held(node, path):
    status, body = answered(lambda: node.s3("GET", path))
    return body[:20] if status == 200 else status


def uploaded(node, path):
    """Uploads one part, and returns the path and the body of the completion."""
    upload = re.search(rb"<UploadId>(.*?)<", done(node.s3("POST", f"{path}?uploads")).body)[1].decode()
    connection = node.begin("PUT", f"{path}?partNumber=1&uploadId={upload}", 8)
    connection.send(b"uploaded")
    etag = need(connection.getresponse().getheader("ETag"), "a part")
    body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    return f"{path}?uploadId={upload}", body.encode()


@pytest.mark.parametrize("earlier", ["DELETE", "PUT", "control"])
def test_an_upload_in_parts_is_not_lost_to_a_write_that_failed_before_it_began(new_cluster, earlier):
    """lyon is cut off, and its clients' writes get 503. They upload through a far node without partitions instead, and
    complete as lyon returns, while others read the objects. In the control no write is sent to lyon."""
    cluster = new_cluster(delays_ms=(20, 20, 20))
    lyon, gent, porto = replicas = cluster.nodes[:]
    graz = Node(cluster, "graz", 130)
    need(graz.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
    graz.start()
    need(eventually(lambda: graz.s3("GET", "/photos/none").status == 404, 30), "graz to serve")
    paths = [f"/photos/backup{number}" for number in range(40)]
    each(lambda path: put(gent, path, b"older"), paths, 40)
    time.sleep(1.5)
    with cut_off(lyon):
        if earlier != "control":
            statuses = each(lambda path: lyon.s3(earlier, path, b"failed" * (earlier == "PUT")).status, paths, 40)
            need(set(statuses) == {503}, f"the writes to fail, and got {Counter(statuses)}")
        completions = each(lambda path: uploaded(graz, path), paths, 40)
        need(set(each(lambda path: held(graz, path), paths, 40)) == {b"older"}, "the failed writes not to show")

        def complete(number):
            time.sleep(number * 0.08)
            return graz.s3("POST", *completions[number]).status

        statuses = ThreadPoolExecutor(len(paths)).map(complete, range(len(paths)))
        time.sleep(1.5)
    for _ in range(8):
        each(lambda node: node.s3("GET", "/photos"), replicas)
    found = Counter(each(lambda path: held(porto, path), [path for path, status in zip(paths, statuses) if status == 200], 60))
    assert set(found) == {b"uploaded"}, f"the uploads that were completed with 200 read as {dict(found)}"


LATER = {
    "in_parts": lambda node, path: node.s3("POST", *uploaded(node, path)),
    "if_match": lambda node, path: node.s3("PUT", path, b"uploaded", {"If-Match": f'"{hashlib.md5(b"older").hexdigest()}"'}),
    "plain": lambda node, path: node.s3("PUT", path, b"uploaded"),
}


@pytest.mark.parametrize("earlier", ["DELETE", "PUT"])
@pytest.mark.parametrize("story", ["moving", "control"])
def test_a_write_in_a_moving_bucket_is_not_undone_by_one_that_failed_before(new_cluster, story, earlier):
    """lyon is cut off while the bucket moves, or in the control while it is at rest. Its clients' writes get 503. They write
    through gent instead, and read what they wrote. Then lyon returns."""
    lyon, gent, porto = new_cluster().nodes
    paths = {f"/photos/{how}{number}": how for how in LATER for number in range(8)}
    each(lambda path: put(gent, path, b"older"), paths)
    if story == "moving":
        need(move(gent, 4), "a move")
        need(eventually(lambda: str(stage(lyon)).lower() == "draining", 10), "the move to begin")
    time.sleep(2)
    with cut_off(lyon):
        statuses = each(lambda path: lyon.s3(earlier, path, b"failed" * (earlier == "PUT")).status, paths, len(paths))
        need(set(statuses) == {503}, f"the writes to fail, and got {Counter(statuses)}")
        each(lambda path: done(LATER[paths[path]](gent, path)), paths, len(paths))
        need(set(each(lambda path: held(porto, path), paths)) == {b"uploaded"}, "the later writes to show")
    need(eventually(lambda: lyon.s3("GET", "/photos/none").status == 404, 20), "lyon to return")
    time.sleep(3)
    found = Counter(zip(paths.values(), each(lambda path: held(lyon, path), paths)))
    assert {body for _, body in found} == {b"uploaded"}, f"the acknowledged writes read as {dict(found)}"


@with_control
def test_a_repeated_completion_makes_no_second_version_while_its_bucket_moves(new_cluster, control):
    """A tool completes through lyon, and repeats that through gent, where a PUT of the key has just begun. In the control the
    bucket is at rest."""
    lyon, gent, _ = new_cluster(delays_ms=(50, 50, 50)).nodes
    enable_versioning(lyon)
    paths = [f"/photos/film{number:02}" for number in range(50)]
    each(lambda path: put(lyon, path, b"older"), paths, 50)
    completions = each(lambda path: uploaded(lyon, path), paths, 50)
    if not control:
        need(move(lyon, 4), "a move")
        need(eventually(lambda: str(stage(gent)).lower() == "draining", 20), "the move to begin")

    def race(number):
        with ThreadPoolExecutor(2) as pool:
            first = pool.submit(lyon.s3, "POST", *completions[number])
            time.sleep(0.5 + number * 0.04)
            later = pool.submit(gent.s3, "PUT", paths[number], b"later")
            time.sleep(0.05)
            gent.s3("POST", *completions[number])
        # Either may get 503 in a move (known issue 60). What is judged is that no upload is made twice.
        if first.result().status != 200:
            done(answered(lambda: lyon.s3("POST", *completions[number])))
        return later.result().status

    puts = Counter(each(race, range(len(paths)), len(paths)))
    assert puts[200] >= (len(paths) if control else len(paths) // 2), f"the PUTs got {dict(puts)}"
    sizes = {}
    for version in listing(lyon, "versions").iter("Version"):
        sizes.setdefault(version.findtext("Key"), []).append(int(version.findtext("Size")))
    doubled = {key: found for key, found in sizes.items() if found.count(len(b"uploaded")) != 1}
    assert not doubled, f"one upload of 8 bytes each, and the versions' sizes, newest first, are {doubled}"


@pytest.mark.parametrize("story", ["moving", "control"])
def test_a_plain_write_is_not_undone_by_one_that_failed_as_a_move_began(new_cluster, story):
    """lyon moves many buckets, and is cut off as it ends the preparing of some, before the others have heard of that."""
    lyon, gent, porto = new_cluster(delays_ms=(150, 5, 5)).nodes
    buckets = [f"bucket{number}" for number in range(40)]
    each(lambda bucket: done(gent.s3("PUT", f"/{bucket}", headers={"x-cobble-shards": "1"})), buckets, 4)
    paths = [f"/{bucket}/report" for bucket in buckets]
    each(lambda path: put(gent, path, b"older"), paths)
    time.sleep(1)

    def begin(number):
        time.sleep(number * 0.07)
        return story == "control" or move(lyon, 2, buckets[number])

    (pool := ThreadPoolExecutor(len(buckets))).map(begin, range(len(buckets)))
    time.sleep(4.5)
    with cut_off(lyon):
        statuses = each(lambda path: lyon.s3("DELETE", path).status, paths, len(paths))
        need(set(statuses) == {503}, f"the writes to fail, and got {Counter(statuses)}")
        each(lambda path: done(answered(lambda: gent.s3("PUT", path, b"uploaded"))), paths)
    pool.shutdown()
    need(eventually(lambda: lyon.s3("GET", "/photos/none").status == 404, 20), "lyon to return")
    time.sleep(3)
    found = Counter(each(lambda path: held(lyon, path), paths))
    assert set(found) == {b"uploaded"}, f"the acknowledged writes read as {dict(found)}"
