"""An upload that fits its quota is never refused, whatever a node has left behind. One that does not fit is."""

import itertools
import json
import os
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.harness import each, eventually, known_issue, need, slow, with_control
from support.steps import EVENLY_APART, MB, cut_off, done, enable_versioning, iam, kill, move, stage, texts, versions

FAR = (100, 100, 100)
mishaps = pytest.mark.parametrize(
    "mishap", ["kill", pytest.param("stop", marks=slow), pytest.param("cut", marks=slow), "control"]
)


def answer(reply):
    return "".join(re.findall(r"<Code>(.*?)<", reply.body.decode())) or reply.status


def upload_parts(node, key, path, sizes):
    """The path of the upload, and the body that completes it."""
    upload = f"{path}?uploadId={texts(node.s3('POST', f'{path}?uploads', key=key), 'UploadId')[0]}"

    def part(number):
        connection = node.begin("PUT", f"{upload}&partNumber={number}", sizes[number - 1], key=key)
        connection.send(bytes(sizes[number - 1]))
        etag = need(connection.getresponse().getheader("ETag"), "a part to be stored")
        connection.close()
        return f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"

    parts = "".join(each(part, range(1, len(sizes) + 1), threads=200))
    return upload, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()


def suffer(node, mishap):
    """An ordinary mishap of one node, after which the cluster is whole again."""
    if mishap == "cut":
        with cut_off(node):
            time.sleep(12)
    elif mishap != "control":
        kill(node) if mishap == "kill" else node.stop()
        node.start()
    need(eventually(node.cluster.is_whole, 60), "a whole cluster")


def last_word(node, key, path, size):
    """The answer to a PUT whose client repeats it after a 503, as clients do."""
    for _ in range(5):
        if (reply := node.s3("PUT", path, bytes(size), key=key)).status != 503:
            break
    return answer(reply)


def check_room(node, key, bucket, listed, quota=10 * MB):
    """She is shown the `listed` bytes, and has just the rest of her quota, also once the leftovers have gone."""
    summary = iam(node, key, "GetAccountSummary")
    shown = dict(zip(texts(summary, "key"), map(int, texts(summary, "value")), strict=True))
    assert shown["Bytes"] == listed or shown.get("UsageIsABound"), f"{listed} bytes are shown as {shown}"
    assert last_word(node, key, f"/{bucket}/fits", quota - listed - MB // 2) == 200
    for pause in (0, 8):
        time.sleep(pause)
        assert last_word(node, key, f"/{bucket}/too-much", MB) == "QuotaExceeded"


@mishaps
def test_a_deleted_version_gives_its_room_back_although_its_node_goes_away(new_cluster, mishap):
    cluster = new_cluster(delays_ms=FAR)
    lyon, gent, _ = cluster.nodes
    need(lyon.cli("key", "quota", cluster.key.access_key, "--size", "10MB"), "a quota")
    enable_versioning(lyon)
    done(lyon.s3("PUT", "/photos/film", os.urandom(4 * MB)))
    done(lyon.s3("PUT", "/photos/film", b"short"))
    done(lyon.s3("DELETE", f"/photos/film?versionId={versions(lyon)['film'][1]}"))
    suffer(lyon, mishap)
    check_room(gent, cluster.key, "photos", listed=5)


@mishaps
@pytest.mark.parametrize("end", ["completion", "abort"])
def test_the_parts_of_an_ended_upload_take_no_room_although_its_node_goes_away(new_cluster, end, mishap):
    cluster = new_cluster(delays_ms=FAR)
    (lyon, gent, _), key = cluster.nodes, cluster.new_member("videos", "10MB")
    upload, parts = upload_parts(lyon, key, "/videos/film", [4 * MB])
    done(lyon.s3("POST", upload, parts, key=key) if end == "completion" else lyon.s3("DELETE", upload, key=key))
    suffer(lyon, mishap)
    check_room(gent, key, "videos", listed=4 * MB if end == "completion" else 0)


@slow
@with_control
def test_an_abort_of_many_parts_makes_room_at_once(new_cluster, control):
    """The control has the same bytes in 40 parts."""
    cluster = new_cluster(delays_ms=FAR)
    (lyon, gent, _), key = cluster.nodes, cluster.new_member("videos", "20MB")
    upload, _ = upload_parts(lyon, key, "/videos/film", [400_000] * 40 if control else [1600] * 10_000)
    assert last_word(gent, key, "/videos/next", 18 * MB) == "QuotaExceeded"
    done(lyon.s3("DELETE", upload, key=key))
    assert last_word(gent, key, "/videos/next", 18 * MB) == 200


@pytest.mark.parametrize("folders", [3, pytest.param(12, marks=slow)])
@with_control
def test_a_folder_that_fits_its_quota_is_stored_whole(new_cluster, control, folders):
    """As `aws s3 sync` sends it: one file in parts, beside small ones. The control sends that file in one piece."""
    cluster = new_cluster(delays_ms=EVENLY_APART)
    lyon, answers = cluster.nodes[0], Counter()

    def video(bucket, key):
        if control:
            return last_word(lyon, key, f"/{bucket}/video", 24 * MB)
        return answer(lyon.s3("POST", *upload_parts(lyon, key, f"/{bucket}/video", [8 * MB] * 3), key=key))

    def store_folder(bucket):
        key = cluster.new_member(bucket, "40MB")
        with ThreadPoolExecutor() as pool:
            sent = pool.submit(video, bucket, key)
            return [*each(lambda it: last_word(lyon, key, f"/{bucket}/{it}", 40_000), range(120), 7), sent.result()]

    for number in range(folders):
        answers.update(store_folder(f"folder{number}"))
    assert set(answers) == {200}, f"29 MB into an empty quota of 40: {dict(answers)}"


@slow
@with_control
def test_the_retry_of_a_small_upload_that_was_given_up_fits_the_quota(new_cluster, control):
    """She hangs up amid replacing a file of 6 MB, later each time, until that is just before the last step.

    In the control her bodies never end.
    """
    lyon = new_cluster(delays_ms=FAR).nodes[0]
    key = lyon.cluster.key
    need(lyon.cli("key", "quota", key.access_key, "--size", "10MB"), "a quota")
    enable_versioning(lyon)
    done(lyon.s3("PUT", "/photos/dump", os.urandom(6 * MB)))
    time.sleep(7)

    def is_stored_once(_):
        [account] = [it for it in json.loads(lyon.cli("account", "list", "--json")) if it["usage"]["objects"]]
        return account["usage"]["objects"] == 1

    for tenths in itertools.takewhile(is_stored_once, range(3, 12)):
        connection = lyon.begin("PUT", "/photos/dump", 100_000)
        connection.send(os.urandom(100_000 - control))
        time.sleep(tenths / 10)
        connection.close()
        time.sleep(2)
    need(len(versions(lyon)["dump"]) == 1, "those uploads to have no effect")
    assert last_word(lyon, key, "/photos/other", MB) == 200
    time.sleep(7)
    assert last_word(lyon, key, "/photos/dump", 100_000) == 200
    assert len(versions(lyon)["dump"]) == 2
    check_room(lyon, key, "photos", listed=7_100_000)


@with_control
def test_a_member_with_many_buckets_can_replace_a_file_that_fits_her_quota(lyon, control):
    """She stores 2 MB under a quota of 20 MB. The control has one bucket, and not 200."""
    key = lyon.cluster.new_member("dumps")
    made = each(lambda number: lyon.s3("PUT", f"/empty-{number}", key=key).status, range(0 if control else 200), 8)
    need(set(made) <= {200}, "the buckets")
    need(lyon.cli("key", "quota", key.access_key, "--size", "20MB"), "a quota")
    answers = Counter(last_word(lyon, key, "/dumps/latest", 2 * MB) for _ in range(20))
    assert answers == {200: 20}, f"her uploads got {answers}"
    assert last_word(lyon, key, "/dumps/too-much", 19 * MB) == "QuotaExceeded"


@slow
@with_control
def test_a_completion_that_is_repeated_while_it_runs_takes_no_room(new_cluster, control):
    """Each of ten completions is repeated 0 to 90 ms after it was sent. In the control that is after its answer."""
    cluster = new_cluster(delays_ms=EVENLY_APART)
    (lyon, gent, _), key = cluster.nodes, cluster.key
    enable_versioning(lyon)

    def complete_twice(path, pause):
        upload = upload_parts(lyon, key, path, [4 * MB])
        each(lambda turn: time.sleep(turn * pause) or done((lyon, gent)[turn].s3("POST", *upload)), (0, 1))

    for number in range(10):
        complete_twice(f"/photos/backup{number}", 2 if control else number / 100)
    need([*map(len, versions(lyon).values())] == [1] * 10, "one version of each file")
    need(lyon.cli("key", "quota", key.access_key, "--size", "50MB"), "a quota")
    assert json.loads(lyon.cli("bucket", "show", "photos", "--json"))["usage"] == {"bytes": 40 * MB, "objects": 10}
    check_room(lyon, key, "photos", listed=40 * MB, quota=50 * MB)


@slow
@known_issue(2651, "the list of accounts counts", by_chance=True)
@with_control
def test_the_list_of_accounts_counts_a_file_once_after_its_replacement_was_given_up(new_cluster, control):
    """She hangs up amid replacing a file, later each time. In the control her bodies never end."""
    lyon = new_cluster(delays_ms=FAR).nodes[0]
    enable_versioning(lyon)
    for tenths in range(2, 12):
        done(lyon.s3("PUT", f"/photos/dump{tenths}", os.urandom(MB)))
    time.sleep(7)
    for tenths in range(2, 12):
        connection = lyon.begin("PUT", f"/photos/dump{tenths}", 100_000)
        connection.send(os.urandom(100_000 - control))
        time.sleep(tenths / 10)
        connection.close()
        time.sleep(2)
    listed = sum(map(len, versions(lyon).values()))

    def counted():
        return sum(it["usage"]["objects"] for it in json.loads(lyon.cli("account", "list", "--json")))

    assert eventually(lambda: counted() == listed, 30), f"the list of accounts counts {counted()} of {listed} versions"


@slow
@known_issue(2633, "quotas of 2.5 MB hold .*3200000", by_chance=True)
@with_control
def test_a_completion_beside_a_walk_gives_no_room_amid_a_move(new_cluster, control):
    """Each member has 1 MB under a quota of 2.5 MB, and completes an upload of 1 MB more, each a little later after she
    has sent a PUT of 1.2 MB, which cannot fit. A node is down, so the moves wait. In the control no bucket moves."""
    cluster = new_cluster(delays_ms=FAR)
    lyon, _, porto = cluster.nodes
    buckets = [f"videos-{number}" for number in range(16)]
    keys = dict(zip(buckets, each(lambda it: cluster.new_member(it, "2500kB"), buckets), strict=True))
    each(lambda it: done(lyon.s3("PUT", f"/{it}/old", bytes(MB), key=keys[it])), buckets)

    def is_draining(bucket):
        return str(stage(lyon, bucket)).lower() == "draining"

    if not control:
        need(all(each(lambda it: move(lyon, 2, it), buckets)), "the moves to begin")
        need(eventually(lambda: all(each(is_draining, buckets)), 20), "writes to go to the new shards")
    kill(porto)
    time.sleep(5)

    def listed_in_the_end(number):
        bucket, key = buckets[number], keys[buckets[number]]
        upload, parts = upload_parts(lyon, key, f"/{bucket}/film", [MB])
        time.sleep(3)
        with ThreadPoolExecutor() as pool:
            pool.submit(lambda: time.sleep(2) or last_word(lyon, key, f"/{bucket}/too-much", 1200_000))
            time.sleep(number / 4)
            done(lyon.s3("POST", upload, parts, key=key))
        time.sleep(2)
        last_word(lyon, key, f"/{bucket}/too-much", 1200_000)
        return sum(map(int, texts(done(lyon.s3("GET", f"/{bucket}?list-type=2", key=key)), "Size")))

    listed = each(listed_in_the_end, range(len(buckets)))
    need(control or all(each(is_draining, buckets)), "the moves to wait")
    assert set(listed) == {2 * MB}, f"quotas of 2.5 MB hold {listed}"
