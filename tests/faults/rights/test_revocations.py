"""Rights that are taken away. They end at once, and nobody can prevent that."""

import datetime
import json
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count

import botocore.auth
import pytest
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from support.buckets import new_key
from support.harness import STRANGER, Node, each, eventually, finish, need, with_control
from support.machine import Machine
from support.steps import EVENLY_APART, FAR_APART, PUBLIC, cut_off, done, iam, kill, timed

DISTANT = (50, 50, 50)  # Round trips of 100 ms.


@contextmanager
def clients(cluster, count, ask, pause=1.0):
    """Clients, spread over the nodes, that each ask, wait for the answer, pause, and ask again."""
    stop, statuses = threading.Event(), Counter()

    def run(number):
        stop.wait(pause * number / count)
        while not stop.is_set():
            statuses[ask(cluster.nodes[number % len(cluster.nodes)]).status] += 1
            stop.wait(pause)

    threads = [threading.Thread(target=run, args=(number,)) for number in range(count)]
    for thread in threads:
        thread.start()
    try:
        time.sleep(3)
        yield statuses
    finally:
        stop.set()
        for thread in threads:
            thread.join()


@with_control
@pytest.mark.parametrize("who", ["owner", "operator"])
def test_a_strangers_lookups_do_not_keep_a_bucket_from_being_closed(new_cluster, who, control):
    """450 unsigned clients each send one HeadBucket a second, which is within a stranger's limits. In the control they
    ask about another bucket. The owner takes back the public policy, or an operator suspends the bucket."""
    cluster = new_cluster(delays_ms=DISTANT)
    lyon = cluster.nodes[0]
    allow = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "*"}
    need(lyon.s3("PUT", "/photos?policy", json.dumps({"Statement": allow}).encode()).status == 204, "a policy")
    (path,) = lyon.store("wedding", 1, 100)
    need(lyon.s3("PUT", "/other").status == 200 and lyon.s3("GET", path, key=STRANGER).status == 200, "a public object")

    def close():
        if who == "owner":
            return lyon.s3("DELETE", "/photos?policy").status == 204
        return bool(lyon.cli("bucket", "suspend", "photos"))

    with clients(cluster, 450, lambda node: node.s3("HEAD", "/other" if control else "/photos", key=STRANGER)):
        is_closed, seconds = timed(close)
        read = lyon.s3("GET", path, key=STRANGER).status
    assert is_closed and seconds < 10 and read == 403, f"after {seconds} s closed: {is_closed}; stranger's GET: {read}"


@with_control
def test_a_stolen_key_cannot_keep_itself_from_being_revoked(new_cluster, control):
    """450 clients each call IAM's GetUser once a second with a read-only key, or in the control another account's."""
    cluster = new_cluster(delays_ms=DISTANT)
    lyon = cluster.nodes[0]
    stolen = need(new_key(lyon, "tv", "--account", "photos", "--read-only"), "a key")
    busy = cluster.new_member("other") if control else stolen
    with clients(cluster, 450, lambda node: iam(node, busy, "GetUser", "127.0.0.2")):
        is_revoked, seconds = timed(lambda: bool(lyon.cli("key", "revoke", stolen.access_key)))
        read = lyon.s3("GET", "/photos", key=stolen).status
    assert is_revoked and seconds < 10 and read == 403, f"after {seconds} s revoked: {is_revoked}; its LIST: {read}"


@with_control
def test_one_change_of_a_bucket_does_not_stall_its_owners_lookups(new_cluster, control):
    """Nobody is hostile. 32 workers each call HeadBucket four times a second, which takes one round trip. One setting
    changes once, except in the control."""
    cluster, waits = new_cluster(delays_ms=DISTANT), []

    def look_up(node):
        reply, seconds = timed(lambda: node.s3("HEAD", "/photos"))
        waits.append(seconds)
        return reply

    with clients(cluster, 32, look_up, pause=0.25) as statuses:
        change = 200 if control else cluster.nodes[0].s3("PUT", "/photos?acl", headers={"x-amz-acl": "private"}).status
        time.sleep(20)
    outcome = f"the change got {change}; HeadBucket got {dict(statuses)}, and took up to {max(waits)} s"
    assert change == 200 and set(statuses) == {200} and max(waits) < 5, outcome


@contextmanager
def steadily(per_second, request):
    """Sends `request(number)` at a fixed rate, as independent clients do. Yields the futures of the replies so far."""
    replies, done = [], threading.Event()

    def send():
        for number in count():
            if done.wait(1 / per_second):
                return
            replies.append(pool.submit(request, number))

    with ThreadPoolExecutor(30 * per_second) as pool:
        (sender := threading.Thread(target=send)).start()
        try:
            yield replies
        finally:
            done.set()
            sender.join()


@with_control
def test_a_stranger_cannot_keep_a_public_bucket_from_being_closed(new_cluster, control):
    """A stranger sends 30 unsigned HEADs a second, for the bucket or in the control for one of its objects. The owner
    makes the bucket public. Then the owner must be able to take that back, and an operator to suspend it."""
    nodes = lyon, gent, _ = new_cluster(delays_ms=EVENLY_APART).nodes
    path = "/photos/k" if control else "/photos"
    with steadily(30, lambda number: nodes[number % 3].s3("HEAD", path, key=STRANGER)):
        time.sleep(2)
        lyon.s3("PUT", "/photos?acl", headers={"x-amz-acl": "public-read"})
        need(eventually(lambda: gent.s3("GET", "/photos", key=STRANGER).status == 200, 10), "a public bucket")
        time.sleep(15)
        private = gent.s3("PUT", "/photos?acl", headers={"x-amz-acl": "private"}).status
        suspended = gent.cli("bucket", "suspend", "photos") is not None
        listing = gent.s3("GET", "/photos", key=STRANGER).status
    outcome = f"PutBucketAcl got {private}, suspending worked: {suspended}, and a stranger's listing gets {listing}"
    assert (private, suspended, listing) == (200, True, 403), outcome


@with_control
def test_a_node_that_was_off_does_not_obey_a_key_that_was_rotated_meanwhile(new_cluster, control):
    """The thief keeps asking porto to open the bucket, until it is back. In the control it stops only later."""
    cluster = new_cluster(delays_ms=DISTANT)
    (lyon, _, porto), stolen = cluster.nodes, cluster.key
    (path,) = lyon.store("wedding", 1, 100)
    if not control:
        porto.stop()
    need(lyon.cli("key", "rotate", "--account", "photos", "--json"), "a rotation")
    time.sleep(30)  # By now, nobody is still trying to tell porto.
    if control:
        porto.stop()
    allow = {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "*"}
    policy = json.dumps({"Statement": allow}).encode()
    with clients(cluster, 4, lambda _: porto.s3("PUT", "/photos?policy", policy, key=stolen), pause=0.1) as statuses:
        porto.start()
        need(eventually(lambda: statuses[403], 60), "porto to learn of the rotation")
    read = lyon.s3("GET", path, key=STRANGER).status
    assert not statuses[204] and read == 403, f"{statuses[204]} requests of the old key worked; stranger's GET: {read}"


@contextmanager
def stopped(node):
    node.stop()
    yield
    node.start()


def answers_on_return(node, away, change, request, control):
    """Makes `change` while the node is away, or in the control before. A client then asks it ten times a second until it refuses."""
    if control:
        change()
        time.sleep(3)
    with ThreadPoolExecutor(100) as pool:
        replies = []

        def ask():
            replies.append(pool.submit(request))
            time.sleep(0.1)
            return any(reply.done() and reply.result().status == 403 for reply in replies)

        with away(node):
            control or change()
            time.sleep(30)  # By now, nobody is still trying to tell it.
        need(any(ask() for _ in range(600)), f"{node.zone} to learn of the change within a minute")
    return Counter(reply.result().status for reply in replies)


@with_control
@pytest.mark.parametrize("away", [stopped, cut_off])
def test_a_node_that_returns_shows_no_stranger_what_was_stored_after_the_bucket_was_made_private(new_cluster, away, control):
    lyon, _, porto = new_cluster(delays_ms=FAR_APART).nodes
    allow = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*"}
    done(lyon.s3("PUT", "/photos?policy", json.dumps({"Statement": allow}).encode()))
    need(eventually(lambda: porto.s3("GET", "/photos/diary", key=STRANGER).status == 404, 30), "a public bucket")

    def make_private():
        done(lyon.s3("DELETE", "/photos?policy"))
        done(lyon.s3("PUT", "/photos/diary", b"secret"))

    answers = answers_on_return(porto, away, make_private, lambda: porto.s3("GET", "/photos/diary", key=STRANGER), control)
    assert not answers[200], f"the stranger got {dict(answers)}"


@with_control
@pytest.mark.parametrize("away", [stopped, cut_off])
def test_a_node_that_returns_deletes_nothing_in_a_suspended_bucket(new_cluster, away, control):
    """Operators suspend a bucket whose key is abused, and restore it later. Its objects must then all be there."""
    lyon, _, porto = new_cluster(delays_ms=FAR_APART).nodes
    objects = porto.store("photo", 600, 10)
    paths = iter(objects)

    def suspend():
        need(lyon.cli("bucket", "suspend", "photos", "--reason", "abuse"), "a suspension")

    answers = answers_on_return(porto, away, suspend, lambda: porto.s3("DELETE", next(paths)), control)
    need(lyon.cli("bucket", "restore", "photos"), "the suspension to end")
    gone = len(objects) - done(lyon.s3("GET", "/photos")).body.count(b"<Key>")
    assert not gone, f"{gone} objects were deleted while the bucket was suspended, and the requests got {dict(answers)}"


@with_control
@pytest.mark.parametrize("what", ["policy", "deletion", "overwrite"])
def test_a_request_that_was_held_back_does_not_outlast_its_key(lyon, what, control):
    """A thief sends the head of a request, and its body 15 s after `key rotate --account` has ended the stolen key. In
    the control he sends the head after it too."""
    objects = lyon.store("wedding", 1, 100)
    allow = {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "*"}
    method, path, body = {
        "policy": ("PUT", "/photos?policy", json.dumps({"Statement": allow}).encode()),
        "deletion": ("POST", "/photos?delete", b"<Delete><Object><Key>wedding0</Key></Object></Delete>"),
        "overwrite": ("PUT", "/photos/wedding0", b"defaced"),
    }[what]
    held = None if control else lyon.begin(method, path, len(body))
    time.sleep(1)
    (new,) = json.loads(need(lyon.cli("key", "rotate", "--account", "photos", "--json"), "a rotation"))
    need(lyon.s3("GET", "/photos").status == 403, "the stolen key to be refused")
    lyon.cluster.key, stolen = Credentials(new["access_key_id"], new["secret_access_key"]), lyon.cluster.key
    time.sleep(15)
    status = finish(held or lyon.begin(method, path, len(body), key=stolen), body).status
    wrong, strangers = lyon.wrong_reads(objects), lyon.s3("GET", "/photos/wedding0", key=STRANGER).status
    assert not wrong and strangers == 403, f"it got {status}; owner's wrong reads: {wrong}; stranger's: {strangers}"


@with_control
def test_an_expelled_node_cannot_come_back_through_a_site_that_was_away(new_cluster, control):
    """porto is stolen and expelled while graz is off. Only then does the thief invite a node of his own. graz comes
    back, and is nearer to him than to the others. In the control graz was on."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "graz"), delays_ms=(50, 50, 0, 0))
    lyon, _, porto, graz = cluster.nodes
    stolen = porto.status()["node_id"]
    porto.stop()
    if not control:
        graz.stop()
    need(lyon.cli("expel", stolen, "--yes"), "an expulsion")
    time.sleep(30)  # By now, nobody is still trying to tell graz.

    porto.start()
    den = Node(cluster, "den")
    token = need(eventually(lambda: porto.cli("invite"), 60), "the thief's invitation").strip()
    need(den.init("--capacity", "100GB", "--join", token), "`init` to work")
    den.start()
    need(eventually(lambda: len(den.status().get("nodes", [])) > 1, 60), "den to join the stolen node")
    if not control:
        graz.start()
    time.sleep(20)

    key = need(eventually(lambda: new_key(lyon, "newcomer"), 60), "a key that the thief has never seen")
    need(eventually(lambda: lyon.s3("PUT", "/secrets", key=key).status == 200, 60), "a bucket")
    need(eventually(lambda: lyon.s3("PUT", "/secrets/diary", b"dear diary", key=key).status == 200, 60), "an object")
    is_trusted = den.status()["node_id"] in json.dumps(lyon.status()["nodes"])
    own = new_key(den, "thief", "--account", "newcomer")
    read = own and lyon.s3("GET", "/secrets/diary", key=own)
    assert not is_trusted and not own, f"lyon trusts den: {is_trusted}; a key that the thief made there reads: {read}"


@with_control
def test_rotating_all_keys_ends_every_key_or_fails(new_cluster, control):
    """Members join while porto is off. Its operator rotates all keys as soon as it is back, or in the control a little
    later."""
    cluster = new_cluster(delays_ms=(150,) * 3)
    lyon, _, porto = cluster.nodes
    porto.stop()
    keys = each(lambda number: cluster.new_member(f"member{number}"), range(5))
    porto.start()
    need(eventually(lambda: porto.s3("GET", "/_cobble/health", key=STRANGER).status == 200, 30), "porto to serve")
    time.sleep(10 if control else 0)
    has_succeeded = porto.cli("key", "rotate", "--all", "--overlap", "0s", "--json")
    time.sleep(5)
    working = [lyon.s3("GET", "/", key=key).status for key in keys].count(200)
    assert not (has_succeeded and working), f"the command succeeded, and {working} of {len(keys)} old keys still work"


@pytest.mark.parametrize(
    "slip",
    [
        {"Principal": {"AWS": "arn:aws:iam::eve:root"}},
        {"Action": "s3:GetObjects"},
        {"Resource": "arn:aws:s3:::photo/private/*"},
        {"Resource": "arn:aws:s3:::photos"},
        {},
    ],
    ids=["account_by_name", "unknown_action", "other_bucket", "bucket_for_object", "control"],
)
def test_a_deny_that_can_never_apply_is_refused(lyon, slip):
    """Amazon refuses each of these with MalformedPolicy. Accepted, it leaves open what its owner believes is closed."""
    eve = lyon.cluster.new_member("eve")
    (path,) = lyon.store("private/", 1, 100)
    need(lyon.s3("PUT", "/photos?acl", headers={"x-amz-grant-read": f"id={eve.access_key}"}).status == 200, "a grant")
    deny = {"Effect": "Deny", "Principal": {"AWS": eve.access_key}, "Action": "s3:GetObject"}
    deny |= {"Resource": "arn:aws:s3:::photos/private/*"} | slip
    put = lyon.s3("PUT", "/photos?policy", json.dumps({"Statement": [deny]}).encode()).status
    read = lyon.s3("GET", path, key=eve).status
    assert put >= 400 or read == 403, f"the policy got {put}, and eve's GET {read}"


@with_control
def test_a_member_cannot_keep_her_site_public_past_the_revocation_of_her_last_key(lyon, control):
    """Except in the control, she first grants her bucket to an account whose id she has seen, and who knows nothing."""
    mallory = lyon.cluster.new_member("mallory")
    need(lyon.s3("PUT", "/mallory/bank.html", b"phishing", PUBLIC, mallory).status == 200, "a public page")
    if not control:
        lyon.s3("PUT", "/mallory?acl", b"", {"x-amz-grant-full-control": f"id={lyon.cluster.key.access_key}"}, mallory)
    need(lyon.cli("key", "revoke", mallory.access_key), "a revocation")
    status = lyon.s3("GET", "/mallory/bank.html", key=STRANGER).status
    assert status == 403, f"her page still gets {status}"


@with_control
def test_clocks_that_are_set_back_revive_no_presigned_url(new_cluster, monkeypatch, control):
    """The URL ran out an hour ago. After a blackout every clock is 90 minutes behind, except in the control."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    (path,) = lyon.store("wedding", 1, 100)
    link, signed = AWSRequest("GET", f"http://127.0.0.1:{lyon.port}{path}"), botocore.auth.get_current_datetime()
    with monkeypatch.context() as earlier:
        earlier.setattr(botocore.auth, "get_current_datetime", lambda: signed - datetime.timedelta(hours=2))
        botocore.auth.S3SigV4QueryAuth(cluster.key, "s3", "us-east-1", expires=3600).add_auth(link)

    def visit():
        return lyon.s3("GET", f"/{link.url.split('/', 3)[3]}", key=STRANGER).status

    need(visit() == 403, "the URL to have run out")
    kill(*cluster.nodes)
    for node in cluster.nodes:
        Machine(node).shift_clock(0 if control else -90 * 60)
        node.start()
    need(eventually(cluster.is_whole, 60), "the nodes to restart")
    assert (status := visit()) != 200, f"the URL gets {status}"
