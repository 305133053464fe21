"""A rewind erases nothing, what it calls equal is equal, and it opens no file unless it is asked to."""

import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from exported import CUSTOMER, answer, put_in_parts
from harness import COBBLE, PATIENCE, client_environment, cobble, http
from other_store import versions
from wire import read


def set_versioning(s3, bucket, status="Enabled"):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def block_public_acls(s3, bucket, blocks=True):
    s3.put_public_access_block(Bucket=bucket, PublicAccessBlockConfiguration={"BlockPublicAcls": blocks})


def a_moment():
    """It is well after all that came before, and well before what follows."""
    time.sleep(2)
    moment = datetime.now(UTC).replace(microsecond=0).isoformat()
    time.sleep(2)
    return moment


def rewind(cluster, bucket, moment, *flags):
    options = {"env": client_environment(cluster.endpoint(), cluster.key), "stdin": subprocess.DEVNULL}
    done = cobble("rewind", bucket, "--to", moment, "--yes", *flags, **options)
    return done.stdout + done.stderr


def begin_rewind(cluster, bucket, moment, *flags):
    command = [COBBLE, "rewind", bucket, "--to", moment, "--yes", *flags]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return subprocess.Popen(command, env=client_environment(cluster.endpoint(), cluster.key), **pipes)


def as_a_stranger(cluster, bucket, key):
    return http(f"{cluster.endpoint()}/{bucket}/{key}")[0]


def ids(s3, bucket):
    """With their ETags, since the id `null` passes from one version to the next."""
    pages = s3.get_paginator("list_object_versions").paginate(Bucket=bucket)
    return {(it["Key"], it["VersionId"], it["ETag"]) for page in pages for it in page.get("Versions", [])}


@pytest.mark.parametrize("status", ["Suspended", "Enabled"])
def test_a_rewind_erases_nothing_if_versioning_is_suspended_meanwhile(cluster, s3, bucket, status):
    """Each file has a version from before versioning. Half are to be replaced, and half to be deleted."""
    keys = [f"{number:03}" for number in range(300)]
    with ThreadPoolExecutor(8) as pool:
        put = lambda body, keys: list(pool.map(lambda key: s3.put_object(Bucket=bucket, Key=key, Body=body), keys))
        put(b"original", keys)
        set_versioning(s3, bucket)
        put(b"wanted", keys[::2])
        list(pool.map(lambda key: s3.delete_object(Bucket=bucket, Key=key), keys[1::2]))
        moment = a_moment()
        put(b"spoilt", keys)
    had = ids(s3, bucket)
    with begin_rewind(cluster, bucket, moment) as process:
        while read(s3, bucket, keys[0]) != b"wanted" and process.poll() is None:
            pass
        set_versioning(s3, bucket, status)
        said = process.communicate(timeout=3 * PATIENCE)[0].splitlines()[-1]
    assert ids(s3, bucket) >= had, said
    assert "Changed 300 files" in said or (status == "Suspended" and "turn versioning on" in said)


@pytest.mark.parametrize("status", [None, "Suspended"])
def test_the_store_refuses_a_rewinds_changes_unless_versioning_is_enabled(cluster, s3, bucket, status):
    it, rewinding = {"Bucket": bucket, "Key": "file"}, cluster.s3(cluster.nodes[1])
    s3.put_object(**it, Body=b"original")
    if status:
        set_versioning(s3, bucket)
        set_versioning(s3, bucket, status)
    had = versions(s3, bucket)

    def add_header(request, **_):
        request.headers["x-cobble-rewind"] = "true"

    rewinding.meta.events.register("before-sign.s3", add_header)
    try:
        source = it | {"VersionId": "null"}
        code = "InvalidBucketState" if status else "InvalidRequest"
        assert answer(rewinding.copy_object, **it, CopySource=source)["refused"] == code
        assert answer(rewinding.delete_object, **it)["refused"] == "InvalidBucketState"
        assert answer(rewinding.delete_object, **source)["refused"] == "InvalidRequest"
        assert (
            answer(rewinding.copy_object, Bucket=bucket, Key="other", CopySource=source)["refused"] == "InvalidRequest"
        )
    finally:
        rewinding.meta.events.unregister("before-sign.s3", add_header)
    assert versions(s3, bucket) == had


def test_an_upload_in_parts_counts_from_its_end(cluster, s3, bucket):
    it = {"Bucket": bucket, "Key": "disk.img"}
    set_versioning(s3, bucket)
    s3.put_object(**it, Body=b"good")
    upload = it | {"UploadId": s3.create_multipart_upload(**it)["UploadId"]}
    moment = a_moment()
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"spoilt")["ETag"]}
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    said = rewind(cluster, bucket, moment)
    assert read(s3, bucket, "disk.img") == b"good", said
    rewind(cluster, bucket, re.search(r"--to (\S+)", said)[1])
    assert read(s3, bucket, "disk.img") == b"spoilt"


def test_no_file_is_left_public_that_was_private_at_the_time(cluster, s3, bucket):
    keys = ["published-and-deleted", "copied-onto-itself", "overwritten"]
    set_versioning(s3, bucket)
    for key in keys:
        s3.put_object(Bucket=bucket, Key=key, Body=b"private")
    s3.put_object(Bucket=bucket, Key="page", Body=b"page", ACL="public-read")
    moment, public = a_moment(), {"Bucket": bucket, "ACL": "public-read"}
    s3.put_object_acl(**public, Key=keys[0])
    s3.delete_object(Bucket=bucket, Key=keys[0])
    s3.copy_object(**public, Key=keys[1], CopySource=f"{bucket}/{keys[1]}", MetadataDirective="REPLACE")
    for key in keys[2], "page":
        s3.put_object(**public, Key=key, Body=b"other")
    said = rewind(cluster, bucket, moment)
    assert [as_a_stranger(cluster, bucket, key) for key in [*keys, "page"]] == [403, 403, 403, 200], said
    assert [read(s3, bucket, key) for key in [*keys, "page"]] == [b"private"] * 3 + [b"page"]
    assert f'keep "{keys[0]}" closed' in said and re.search(r'replace "page" .*, public', said)
    assert "Nothing else differs" in rewind(cluster, bucket, moment)
    assert rewind(cluster, bucket, moment, "--public").count(", public") == 1
    assert [as_a_stranger(cluster, bucket, key) for key in keys] == [200, 403, 403]


def test_files_come_back_private_where_public_acls_are_blocked(cluster, s3, bucket):
    set_versioning(s3, bucket)
    for key in "defaced", "deleted":
        s3.put_object(Bucket=bucket, Key=key, Body=b"as it was", ACL="public-read")
    moment = a_moment()
    s3.put_object(Bucket=bucket, Key="defaced", Body=b"defaced", ACL="public-read")
    s3.delete_object(Bucket=bucket, Key="deleted")
    block_public_acls(s3, bucket)
    assert rewind(cluster, bucket, moment, "--public").count("is back without its ACL") == 2
    for key in "defaced", "deleted":
        assert read(s3, bucket, key) == b"as it was" and as_a_stranger(cluster, bucket, key) == 403


def test_a_zone_that_is_named_is_heeded(cluster, s3, bucket):
    set_versioning(s3, bucket)
    s3.put_object(Bucket=bucket, Key="a", Body=b"photo")
    assert "2024-01-10T14:00:00Z" in rewind(cluster, bucket, "2024-01-10 09:00[America/New_York]", "--dry-run")


KEYS = [f"file-{number}" for number in range(40)]
SEEN = ["ContentType", "Metadata", "StorageClass", "WebsiteRedirectLocation", "ETag", "SSECustomerKeyMD5"]


def state(s3, bucket):
    """Each file's ACL, and all else about it."""
    found = {}
    for key in (it["Key"] for it in s3.list_objects_v2(Bucket=bucket).get("Contents", [])):
        it = {"Bucket": bucket, "Key": key}
        got = s3.get_object(**it, **(CUSTOMER if "refused" in answer(s3.head_object, **it) else {}))
        rest = [got["Body"].read(), s3.get_object_tagging(**it)["TagSet"], *map(got.get, SEEN)]
        found[key] = (len(s3.get_object_acl(**it)["Grants"]) > 1, rest)
    return found


def change_at_random(s3, bucket, dice):
    """Few bodies and headers, so that versions often differ in one thing only."""
    for key in dice.sample(KEYS, 30):
        it, body = {"Bucket": bucket, "Key": key}, dice.choice([b"one", b"two", bytes(100_000)])
        choices = [
            {"ACL": "public-read"},
            {"Metadata": {"wrapped-key": "k"}},
            {"ContentType": "image/png"},
            {"Tagging": "a=b"},
            {"StorageClass": "STANDARD_IA"},
            {"WebsiteRedirectLocation": "/other"},
            CUSTOMER,
        ]
        more = {name: value for choice in choices if dice.random() < 0.2 for name, value in choice.items()}
        match dice.choice(["put", "put", "put", "parts", "delete"]):
            case "put":
                s3.put_object(**it, Body=body, **more)
            case "parts":
                put_in_parts(s3, it | (CUSTOMER if dice.random() < 0.5 else {}), {1: body})
            case "delete":
                s3.delete_object(**it)


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 8))])
def test_random_histories(cluster, s3, bucket, seed):
    dice, past = random.Random(seed), []
    change_at_random(s3, bucket, dice)
    set_versioning(s3, bucket)
    for _ in range(2):
        change_at_random(s3, bucket, dice)
        past.append((state(s3, bucket), a_moment()))
    change_at_random(s3, bucket, dice)
    (wanted, moment), before, had = dice.choice(past), state(s3, bucket), ids(s3, bucket)

    with begin_rewind(cluster, bucket, moment) as process:
        undo = next(re.search(r"--to (\S+)", line)[1] for line in process.stdout if "To undo" in line)
        while process.poll() is None:
            set_versioning(s3, bucket, dice.choice(["Enabled", "Enabled", "Suspended"]))
            block_public_acls(s3, bucket, dice.random() < 0.5)
    set_versioning(s3, bucket)
    block_public_acls(s3, bucket, False)
    rewind(cluster, bucket, moment)
    now = state(s3, bucket)
    assert {key: it[1] for key, it in now.items()} == {key: it[1] for key, it in wanted.items()}
    assert all(wanted[key][0] and before.get(key, [False])[0] for key, it in now.items() if it[0])

    rewind(cluster, bucket, moment, "--public")
    assert state(s3, bucket) == wanted and "Nothing differs" in rewind(cluster, bucket, moment, "--public")
    rewind(cluster, bucket, undo, "--public")
    assert state(s3, bucket) == before and ids(s3, bucket) >= had
