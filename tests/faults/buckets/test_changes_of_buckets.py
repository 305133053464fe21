"""Buckets that are changed or deleted by several requests at once."""

import base64
import hashlib
import json
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.checked_load import make_buckets
from support.data_disks import held_by
from support.harness import STRANGER, each, eventually, finish, need, slow, with_control
from support.kept_connections import Link
from support.layouts import join
from support.locks import WITH_LOCK, default_of
from support.operators import Question
from support.small_machines import NEAR, limit_uplinks, small_cluster  # noqa: F401
from support.steps import FAR_APART, FOUR_SITES, MB, answered, done, kill, texts, timed


@slow
@with_control
@pytest.mark.parametrize("kind", ["bucket", "account"])
def test_a_refused_deletion_lifts_no_other_operators_suspension(new_cluster, kind, control):
    """A member writes just after lyon's operator has agreed to a deletion, so its second count refuses it. Gent's
    operator suspends meanwhile, or in the control afterwards."""
    cluster = new_cluster(delays_ms=(100,) * 3)
    lyon, gent, porto = cluster.nodes

    def story(number):
        name = f"phishing{number}"
        key = cluster.new_member(name)
        question = Question(lyon, kind, "delete", name)
        with ThreadPoolExecutor(2) as pool:
            deletion = pool.submit(question.agree)
            pool.submit(lambda: time.sleep(0.2 + number * 0.1) or porto.s3("PUT", f"/{name}/page", b"x", key=key))
            deletion.result() if control else time.sleep(0.3 + number * 0.1)
            is_suspended = gent.cli(kind, "suspend", name)
        return (
            is_suspended
            and "nothing was deleted" in deletion.result()
            and porto.s3("GET", f"/{name}/page", key=key).status
        )

    reads = Counter(filter(None, each(story, range(16))))
    need(reads, "a deletion that is refused")
    assert set(reads) == {403}, f"each `suspend` succeeded and nobody ran `restore`, and reads get {dict(reads)}"


@slow
@pytest.mark.parametrize("setting", ["versioning", "object-lock", "tagging"], ids=["versioning", "lock", "control"])
def test_a_bucket_that_never_held_an_object_is_not_called_not_empty(new_cluster, setting):
    """Each DeleteBucket meets a change of a setting through another node."""
    lyon, gent, _ = new_cluster(delays_ms=(50,) * 3).nodes
    tags = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
    enabled = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    body = {"versioning": enabled, "object-lock": default_of(1), "tagging": tags}[setting]

    def race(number):
        done(answered(lambda: lyon.s3("PUT", f"/empty{number}", headers=WITH_LOCK if setting == "object-lock" else {})))
        time.sleep(1)
        (change := threading.Timer(number * 0.03, gent.s3, ("PUT", f"/empty{number}?{setting}", body))).start()
        reply = lyon.s3("DELETE", f"/empty{number}")
        change.join()
        return "BucketNotEmpty" if b"BucketNotEmpty" in reply.body else reply.status

    answers = Counter(each(race, range(30), 5))
    assert set(answers) == {204}, dict(answers)


@slow
def test_an_empty_bucket_is_deleted_while_its_versioning_is_changed_six_times(new_cluster):
    nodes = new_cluster(delays_ms=FAR_APART).nodes

    def race(number):
        def change():
            for status in ["Enabled", "Suspended"] * 3:
                body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
                nodes[number % 3].s3("PUT", f"{path}?versioning", body.encode())

        done(nodes[0].s3("PUT", path := f"/bucket{number}"))
        (rival := threading.Thread(target=change)).start()
        time.sleep(number * 0.05)
        reply = nodes[(number + 1) % 3].s3("DELETE", path)
        rival.join()
        return reply.status

    answers = Counter(each(race, range(18), 3))
    assert set(answers) == {204}, dict(answers)


@with_control
def test_rules_that_are_put_on_many_buckets_at_once_are_applied(new_cluster, control):
    """A tool that manages ten buckets sends its requests side by side. The control sends them one by one."""
    lyon = new_cluster(delays_ms=(20, 20, 20)).nodes[0]
    buckets = [f"logs-{number}" for number in range(10)]
    each(lambda bucket: done(lyon.s3("PUT", f"/{bucket}")), buckets, threads=2)
    each(lambda path: done(lyon.s3("PUT", path, b"a line")), [f"/{it}/{n}" for it in buckets for n in range(20)])
    rule = "<Rule><Status>Enabled</Status><Filter/><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule>"

    def put_rules(bucket):
        done(
            lyon.s3("PUT", f"/{bucket}?lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode())
        )
        time.sleep(1 if control else 0)

    def untouched():
        return [bucket for bucket in buckets if texts(lyon.s3("GET", f"/{bucket}?list-type=2"), "Key")]

    each(put_rules, buckets, threads=1 if control else 10)

    assert eventually(lambda: not untouched(), 30), f"after 30 s, nothing has expired in {untouched()}"


@with_control
def test_a_policy_that_several_workers_put_at_once_counts_once(new_cluster, control):
    """Three workers each make sure of the same policy, on 24 buckets. That is under half of the account's 1 MiB.
    In the control they take turns."""
    cluster = new_cluster(delays_ms=(20, 20, 20))
    lyon, buckets = cluster.nodes[0], [f"site{number}" for number in range(24)]
    each(lambda bucket: done(lyon.s3("PUT", f"/{bucket}")), buckets, threads=1)

    def put_policy(node, bucket):
        files = [f"arn:aws:s3:::{bucket}/public/page-{number:04}.html" for number in range(420)]
        statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": files}
        policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
        return node.s3("PUT", f"/{bucket}?policy", policy.encode())

    for bucket in buckets:
        each(lambda node: put_policy(node, bucket), cluster.nodes, threads=1 if control else 3)
    for node in cluster.nodes:
        node.restart()
    replies = [put_policy(lyon, bucket) for bucket in buckets]
    refused = [reply for reply in replies if reply.status > 204]
    assert not refused, f"even after a restart, {len(refused)} of 24 buckets are refused the policy: {refused[0]}"


@slow
@pytest.mark.timeout(2400)
@with_control
def test_the_parts_of_a_deleted_bucket_are_freed_although_its_name_is_used_again(new_cluster, control):
    """A bucket has an unfinished upload. Its gateway is killed just after the deletion took effect, a minute before the
    nodes' housekeeping wakes. Then the bucket is made again, except in the control."""
    tuning = 'collection_delay = "60s"'
    began, cluster = time.monotonic(), new_cluster(delays_ms=(100,) * 3, tuning=tuning)
    lyon, holders = cluster.nodes[0], cluster.nodes[:3]
    graz = join(cluster, "graz", delay_ms=200, tuning=tuning)
    [upload] = texts(lyon.s3("POST", "/photos/film?uploads"), "UploadId")
    for number in (1, 2):
        done(
            answered(lambda: lyon.s3("PUT", f"/photos/film?partNumber={number}&uploadId={upload}", os.urandom(5 * MB)))
        )
    need(eventually(lambda: held_by(*holders) > 29 * MB, 60), "three copies")
    time.sleep(began + 19 * 60 - time.monotonic())
    deletion = graz.begin("DELETE", "/photos", 0)
    while lyon.s3("HEAD", "/photos", key=STRANGER).status != 404:
        time.sleep(0.01)
    kill(graz)
    finish(deletion, b"")
    control or done(answered(lambda: lyon.s3("PUT", "/photos")))
    graz.start()
    is_freed = eventually(lambda: held_by(*holders) < 3 * MB, 15 * 60)
    assert is_freed, f"{held_by(*holders) // MB} MB stay, and the account shows {lyon.cli('account', 'show', 'photos')}"


TWELVE_SITES = (*FOUR_SITES, "oslo", "bern", "riga", "cork", "pisa", "brno", "metz", "linz")


def put_cors(node, bucket):
    """A hundred origins, in 7 kB."""
    origins = "".join(f"<AllowedOrigin>https://{os.urandom(10).hex()}.example.org</AllowedOrigin>" for _ in range(100))
    rule = f"<CORSRule><AllowedMethod>GET</AllowedMethod>{origins}</CORSRule>"
    body = f"<CORSConfiguration>{rule}</CORSConfiguration>".encode()
    digest = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    return Link(node.port, node.cluster.key, 90).ask("PUT", f"/{bucket}?cors", body, digest)[0]


@slow
@with_control
def test_a_member_who_changes_many_buckets_at_once_holds_up_no_other_member(small_cluster, control):  # noqa: F811
    """Twelve sites have six nodes each, and uplinks of 20 Mbit/s. Through one node, a member replaces the CORS rules of
    his 120 buckets, once. He sends all at once, and in the control four at a time. Meanwhile another member, in another
    site, changes her bucket's ACL every second."""
    cluster = small_cluster(zones=TWELVE_SITES * 6, delays_ms=NEAR * 6, partitions=128)
    lyon, linz = cluster.nodes[0], cluster.nodes[11]
    her = Link(linz.port, cluster.new_member("hers"), 60)
    buckets = make_buckets(cluster, 120)
    need(
        set(each(lambda at: put_cors(cluster.nodes[1 + at % 10], buckets[at]), range(120), 8)) == {200},
        "the first rules",
    )
    limit_uplinks(cluster, TWELVE_SITES, 20)
    time.sleep(8)
    before, hers = cluster.traffic()[0], []
    with ThreadPoolExecutor() as pool:
        his = pool.submit(each, lambda bucket: put_cors(lyon, bucket), buckets, 4 if control else 120)
        while not his.done():
            time.sleep(1)
            acl = {"x-amz-acl": ("public-read", "private")[len(hers) % 2]}
            hers.append(timed(lambda: her.ask("PUT", "/hers?acl", b"", acl)[0]))
    sent = (cluster.traffic()[0] - before) // MB
    seen = f"her statuses and seconds: {hers}. His: {dict(Counter(his.result()))}. {sent} MB were sent"
    assert all(status == 200 and seconds < 5 for status, seconds in hers), seen
