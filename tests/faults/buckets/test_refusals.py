"""Requests that have a quorum and room under their quota, and so must succeed."""

import os
import random
import re
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count
from urllib.parse import quote

from support.harness import Node, each, eventually, finish, known_issue, need, slow, with_control
from support.machine import Machine
from support.steps import (
    EVENLY_APART,
    MB,
    done,
    failures,
    keep_asking,
    kill,
    move,
    outcome,
    put,
    set_versioning,
    settle_versioning,
    texts,
)


def reasons(replies):
    return {message for reply in replies for message in re.findall(rb"<Message>(.*?)</Message>", reply.body)}


@slow
@with_control
def test_uploads_survive_a_long_freeze_of_their_gateway_while_a_site_is_away(new_cluster, control):
    """The gateway stands still for 25 s, as a machine that swaps does, and clients wait for a minute, as the SDKs do. In
    the control it stands still for 7 s."""
    lyon, _, porto = new_cluster(delays_ms=EVENLY_APART).nodes
    kill(porto)
    time.sleep(5)
    done = threading.Event()

    def upload(client):
        replies = []
        while not done.is_set():
            connection = lyon.begin("PUT", f"/photos/{client}-{len(replies)}", 2_500_000)
            connection.sock.settimeout(60)
            replies.append(finish(connection, os.urandom(2_500_000)))
        return replies

    with ThreadPoolExecutor(12) as pool:
        clients = [pool.submit(upload, client) for client in range(12)]
        for _ in range(2):
            time.sleep(15)
            lyon.process.send_signal(signal.SIGSTOP)
            time.sleep(7 if control else 25)
            lyon.process.send_signal(signal.SIGCONT)
        done.set()
    replies = [reply for client in clients for reply in client.result()]
    assert not failures(replies), f"of {len(replies)} uploads, failed {failures(replies)}: {reasons(replies)}"


@slow
@with_control
def test_changes_of_tags_and_conditional_writes_succeed_while_their_bucket_moves(new_cluster, control):
    """Every site is up, on links of 300 ms. Each client has keys of its own. The control moves no bucket."""
    nodes = new_cluster(zones=("lyon", "gent", "porto", "graz"), delays_ms=(150,) * 4).nodes
    photos = list(nodes[0].store("photo", 28, 100))
    tags = "<Tagging><TagSet><Tag><Key>turn</Key><Value>{}</Value></Tag></TagSet></Tagging>"
    need(control or move(nodes[0], 16), "a move")
    until = time.monotonic() + 60

    def work(client):
        node, replies = nodes[client % 4], []
        while (began := time.monotonic()) < until:
            if client < len(photos):
                reply = node.s3("PUT", f"{photos[client]}?tagging", tags.format(began).encode())
            else:
                reply = node.s3("PUT", f"/photos/lock{client}-{began}", b"x", {"If-None-Match": "*"})
            replies.append((time.monotonic() - began, reply.status))
        return replies

    replies = sum(each(work, range(36), threads=36), [])
    statuses = dict(Counter(status for _, status in replies))
    assert statuses.keys() == {200}, f"they got {statuses}, and the slowest took {max(replies)[0]:.0f} s"


@slow
@with_control
def test_a_far_site_adds_and_deletes_versions_while_their_bucket_moves(new_cluster, control):
    """Every site is up, and graz is 270 ms from the others. No two clients share a key. The control moves no bucket."""
    lyon, *_, graz = new_cluster(zones=("lyon", "gent", "porto", "graz"), delays_ms=(10, 10, 20, 250)).nodes
    buckets, numbers = [f"album{number}" for number in range(6)], count()
    for bucket in buckets:
        done(lyon.s3("PUT", f"/{bucket}"))
        done(lyon.s3("PUT", f"/{bucket}?versioning", b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))

    def add_and_delete(bucket):
        key = f"k{next(numbers):06}"
        if (added := graz.s3("PUT", f"/{bucket}/{key}", b"x")).status != 200:
            return added
        version = re.search(rb"<VersionId>(.*?)<", done(lyon.s3("GET", f"/{bucket}?versions&prefix={key}")).body)[1].decode()
        return graz.s3("DELETE", f"/{bucket}/{key}?versionId={version}")

    with ThreadPoolExecutor() as pool:
        asking = pool.submit(keep_asking, [(partial(add_and_delete, bucket), 0.1) for bucket in buckets * 8], 90)
        for shards in () if control else (4, 2, 1):
            for bucket in buckets:
                need(eventually(lambda: lyon.cli("bucket", "move", bucket, "--shards", shards), 90), "a move")
    answers = sum(asking.result(), Counter())
    assert set(answers) == {204}, f"the answers were {dict(answers)}"


def error_code(reply):
    return re.search(r"<Code>(\w+)|$", reply.body.decode())[1] or "none"


class LargeUpload:
    """An upload in parts to the bucket `films`."""

    def __init__(self, node, key):
        self.node, self.key, self.parts = node, key, ""
        (upload_id,) = texts(node.s3("POST", "/films/film?uploads", key=key), "UploadId")
        self.path = f"/films/film?uploadId={quote(upload_id)}"

    def begin_part(self, number, size):
        return self.node.begin("PUT", f"{self.path}&partNumber={number}", size, key=self.key)

    def add(self, number, size):
        connection = self.begin_part(number, size)
        connection.send(bytes(size))
        response = connection.getresponse()
        need(response.status == 200, "a part to be stored")
        self.parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{response.headers['ETag']}</ETag></Part>"

    def complete(self):
        listed = f"<CompleteMultipartUpload>{self.parts}</CompleteMultipartUpload>"
        done(self.node.s3("POST", self.path, listed.encode(), key=self.key))


def refusals(node, key, times):
    """Stores 2 MB under one key, again and again."""
    replies = [node.s3("PUT", "/films/poster", bytes(2 * MB), key=key) for _ in range(times)]
    return [error_code(reply) for reply in replies if reply.status != 200]


@slow
@with_control
def test_a_finished_upload_counts_once_after_its_node_was_restarted(new_cluster, control):
    """Under a quota of 100 MB, a member uploads 60 MB in parts. The node is killed just after it has answered."""
    cluster = new_cluster(delays_ms=(75, 75, 75))
    (lyon, gent, _), key = cluster.nodes, cluster.new_member("films", quota="100MB")
    upload = LargeUpload(lyon, key)
    for number in range(1, 7):
        upload.add(number, 10 * MB)
    upload.complete()
    time.sleep(3 if control else 0)
    lyon.process.kill()
    lyon.process.wait()
    lyon.start()
    need(eventually(cluster.is_whole, 60), "lyon to return")
    need(not texts(gent.s3("GET", "/films?uploads", key=key), "UploadId"), "no upload to be left")
    time.sleep(60)

    refused = refusals(gent, key, 10)
    assert not refused, f"with 62 of 100 MB in use, {len(refused)} of 10 uploads got {set(refused)}"


@with_control
def test_a_part_that_ends_after_its_upload_was_aborted_takes_no_room(new_cluster, control):
    """Under a quota of 100 MB, a member aborts an upload while a part of 60 MB is on its way, and then aborts it again."""
    cluster = new_cluster()
    lyon, key = cluster.nodes[0], cluster.new_member("films", quota="100MB")
    upload = LargeUpload(lyon, key)
    part = upload.begin_part(1, 60 * MB)
    part.send(bytes(59 * MB))
    if not control:
        done(lyon.s3("DELETE", upload.path, key=key))
    finish(part, bytes(MB))
    lyon.s3("DELETE", upload.path, key=key)
    need(not texts(lyon.s3("GET", "/films?uploads", key=key), "UploadId"), "no upload to be left")
    time.sleep(30)

    reply = lyon.s3("PUT", "/films/film", bytes(60 * MB), key=key)
    assert reply.status == 200, f"the member has nothing, and 60 MB get {reply.status} {error_code(reply)}"


@with_control
def test_a_member_who_keeps_rewriting_a_tenth_of_the_quota_is_not_refused(new_cluster, control):
    """No fault. 30 objects of up to 16 kB are rewritten through three sites, under 5 MB. In the control no size changes."""
    cluster = new_cluster(delays_ms=(25, 40, 60))
    key, end = cluster.new_member("notes", quota="5MB"), time.monotonic() + 40

    def rewrite(number):
        node, codes = cluster.nodes[number % 3], Counter()
        while time.monotonic() < end and not codes["QuotaExceeded"]:
            body = bytes(16_000 if control else random.randint(14_000, 16_000))
            codes[error_code(node.s3("PUT", f"/notes/{number}", body, key=key))] += 1
        return codes

    codes = sum(each(rewrite, range(30), threads=30), Counter())
    need(codes["none"] > 500, f"the quota to be written over, and got {codes}")
    assert not codes["QuotaExceeded"], f"with under 0.5 of 5 MB stored, {codes['QuotaExceeded']} of 30 writers were refused"


@with_control
def test_a_large_version_is_deleted_promptly_with_one_site_away(new_cluster, control):
    """porto missed a backup of 150 MB, and is fetching it over a line of 20 Mbit/s when gent goes away.
    In the control the bucket has no versioning."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    if not control:
        settle_versioning(lyon, "Enabled")
    porto.stop()
    put(lyon, "/photos/backup", os.urandom(150_000_000))
    settings = porto.dir / "cobble.toml"
    settings.write_text(f"site_receive_mbit = 20\n{settings.read_text()}")
    porto.start()
    need(eventually(lambda: porto.s3("HEAD", "/photos/backup").status == 200, 30), "porto to be back")
    time.sleep(3)
    gent.stop()
    need(eventually(lambda: not lyon.failed_writes(), 15), "other writes to work")
    status = lyon.s3("DELETE", "/photos/backup").status
    assert status == 204, f"the DELETE got {status or 'no answer in 20 s'}"


@with_control
def test_uploads_survive_the_loss_of_a_site_just_after_the_clocks_were_set_back(new_cluster, control):
    """All clocks were an hour ahead, except in the control, and are right now. Porto falls silent just as uploads begin
    through a node that has joined but holds no partitions yet."""
    cluster = new_cluster(delays_ms=(20, 40, 2), tuning='collection_delay = "4s"')
    machines = [Machine(node) for node in cluster.nodes]
    for shift in (0 if control else 3600, 0):
        each(kill, cluster.nodes)
        for machine, node in zip(machines, cluster.nodes):
            machine.shift_clock(shift)
            node.start()
        time.sleep(15)
    need(eventually(cluster.is_whole, 60), "all sites")
    graz = Node(cluster, "graz", 2)
    need(graz.init("--capacity", "100GB", "--join", cluster.invite()), "a fourth node")
    graz.start()
    need(eventually(lambda: graz.s3("HEAD", "/photos").status == 200, 30), "the fourth node to serve")
    time.sleep(3)
    cluster.nodes[2].process.send_signal(signal.SIGSTOP)
    replies = each(lambda number: graz.s3("PUT", f"/photos/k{number}", b"x"), range(16))
    assert not failures(replies), f"of 16 uploads, failed {failures(replies)}: {reasons(replies)}"


@with_control
def test_versioning_can_be_turned_on_while_one_site_is_away(new_cluster, control):
    """It is a write like any other, and has a quorum. In the control, no site is away."""
    lyon, _, porto = new_cluster().nodes
    if not control:
        porto.stop()
        time.sleep(10)
    need(lyon.s3("PUT", "/photos/k", b"x").status == 200, "a quorum")
    answer = outcome(set_versioning(lyon, "Enabled"))
    assert answer == 200, answer
