"""A change of versioning or object lock gets 503, and then reads as on. From that read on it protects."""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.harness import Node, each, eventually, finish, need, with_control
from support.locks import WITH_LOCK, default_of, version_ids
from support.steps import answered, cut_off, done


def versioning(status):
    return f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>".encode()


def sent_into_a_cut(node, requests, pause, lead=0):
    """Begins one request after another, and cuts the node off, so that the cut meets each at another step."""
    with ThreadPoolExecutor(len(requests)) as pool:
        replies = [(pool.submit(request), time.sleep(pause))[0] for request in requests]
        time.sleep(lead)
        with cut_off(node):
            return [reply.result().status for reply in replies]


@with_control
@pytest.mark.parametrize("setting", ["first_versioning", "versioning_again", "default"])
def test_a_setting_that_reads_as_on_is_obeyed(new_cluster, setting, control):
    """lyon is cut off amid changes of a setting, which get 503. Once it is back, its clients read the setting there.
    Where it reads as on, they write through porto. In the control they first send the change again."""
    lyon, gent, porto = new_cluster(delays_ms=(100,) * 3).nodes
    buckets = [f"bucket{number}" for number in range(40)]
    query, body = ("object-lock", default_of(30)) if setting == "default" else ("versioning", versioning("Enabled"))

    def prepare(bucket):
        done(
            answered(
                lambda: lyon.s3(
                    "PUT", f"/{bucket}", headers={"x-cobble-shards": "1"} | (WITH_LOCK if setting == "default" else {})
                )
            )
        )
        if setting == "versioning_again":
            done(answered(lambda: lyon.s3("PUT", f"/{bucket}?versioning", versioning("Suspended"))))
        done(answered(lambda: porto.s3("PUT", f"/{bucket}/thesis", b"the only copy")))

    each(prepare, buckets, 10)
    time.sleep(3)
    changes = [lambda it=it: lyon.s3("PUT", f"/{it}?{query}", body) for it in buckets]
    failed = [it for it, status in zip(buckets, sent_into_a_cut(lyon, changes, 0.05)) if status == 503]
    need(eventually(lambda: lyon.s3("GET", "/photos/none").status == 404, 30), "lyon to return")
    time.sleep(5)

    def use(bucket):
        if control:
            done(answered(lambda: lyon.s3("PUT", f"/{bucket}?{query}", body)))
        if (b"COMPLIANCE" if setting == "default" else b"<Status>Enabled") not in answered(
            lambda: lyon.s3("GET", f"/{bucket}?{query}")
        ).body:
            return "off"
        time.sleep(0.5)
        done(answered(lambda: porto.s3("PUT", f"/{bucket}/thesis", b"a mistake")))
        ids = version_ids(gent, bucket)
        if setting == "default":
            return "obeyed" if gent.s3("DELETE", f"/{bucket}/thesis?versionId={ids[0]}").status == 403 else "ignored"
        return "obeyed" if len(ids) == 2 else "ignored"

    found = Counter(each(use, failed, 40))
    need(set(found) != {"off"}, "a change that failed and reads as on")
    assert not found["ignored"], f"of {len(failed)} changes that got 503: {dict(found)}"


def gateway_without_partitions(cluster, delay_ms):
    graz = Node(cluster, "graz", delay_ms)
    need(graz.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
    graz.start()
    need(eventually(lambda: graz.s3("GET", "/photos/none").status == 404, 30), "graz to serve")
    return graz


@with_control
def test_protection_that_reads_as_on_keeps_the_current_version(new_cluster, control):
    """graz freezes amid deletions of versions. A member turns on "Protect my backups" through lyon, which is cut off
    and answers 503. She looks again: it is on, and the versions are current. Then graz wakes. In the control she first
    sends it again."""
    cluster = new_cluster(delays_ms=(100,) * 3)
    lyon, gent, _ = cluster.nodes
    graz, buckets = gateway_without_partitions(cluster, 100), [f"bucket{number}" for number in range(20)]
    protect = lambda node, it: node.s3(
        "PUT", f"/{it}?object-lock", default_of(30), {"x-amz-bucket-object-lock-token": "rolling"}
    )
    headers = {"x-cobble-shards": "1", "x-cobble-versioning": "Enabled"}
    each(lambda it: done(answered(lambda: gent.s3("PUT", f"/{it}", headers=headers))), buckets, 10)
    files = [(bucket, f"pack{number}") for number in range(8) for bucket in buckets]
    each(lambda it: done(answered(lambda: gent.s3("PUT", f"/{it[0]}/{it[1]}", b"a backup"))), files, 40)
    ids = dict(zip(files, each(lambda it: version_ids(gent, *it)[0], files, 40)))
    each(lambda it: done(graz.s3("HEAD", f"/{it}")), buckets)
    time.sleep(3)
    deletions = []
    for bucket, name in files:
        deletions.append(graz.begin("DELETE", f"/{bucket}/{name}?versionId={ids[bucket, name]}", 0))
        time.sleep(0.008)
    graz.process.send_signal(signal.SIGSTOP)
    statuses = sent_into_a_cut(lyon, [lambda it=it: protect(lyon, it) for it in buckets], 0.05)
    failed = need([it for it, status in zip(buckets, statuses) if status == 503], "changes that fail")
    if control:
        each(lambda it: done(answered(lambda: protect(gent, it))), failed, 20)
    is_on = each(lambda it: b"COMPLIANCE" in answered(lambda: gent.s3("GET", f"/{it}?object-lock")).body, failed, 20)
    on = need([bucket for bucket, it in zip(failed, is_on) if it], "a change that failed and reads as on")
    files = [it for it in files if it[0] in on]
    read = lambda it: answered(lambda: gent.s3("GET", f"/{it[0]}/{it[1]}?versionId={ids[it]}")).status
    shown = need([it for it, status in zip(files, each(read, files, 80)) if status == 200], "current versions")
    graz.process.send_signal(signal.SIGCONT)
    each(lambda it: finish(it, b""), deletions, 80)
    found = Counter(each(read, shown, 80))
    assert set(found) == {200}, (
        f"{len(on)} buckets read as protected, and their current versions then read as {dict(found)}"
    )
