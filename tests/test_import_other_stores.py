"""`cobble import buckets` from stores that are not MinIO, each of which answers in its own way."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime, timedelta
from hashlib import md5
from urllib.parse import unquote

import pytest
from exported import put_in_parts
from mock_store import MockStore, acl, error
from moving import Move, both_ways, bring, new_name, outcome_of
from other_store import Minio, environment_for, versions
from real_stores import KEY, Garage, Seaweed
from wire import MIB, keys, read

RULES = {"Rules": [{"ID": "logs", "Status": "Enabled", "Filter": {"Prefix": "logs/"}, "Expiration": {"Days": 30}}]}
CORS = {"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["https://example.org"]}]}


@pytest.fixture(scope="module")
def garage(tmp_path_factory):
    with closing(Garage(tmp_path_factory.mktemp("garage"))) as store:
        yield store


@pytest.fixture(scope="module")
def seaweed(tmp_path_factory):
    with closing(Seaweed(tmp_path_factory.mktemp("seaweed"))) as store:
        yield store


def follow(cluster, store, name):
    """A run that must exit with 0. Gives what it has said."""
    return bring(cluster, store.url, name, "--yes", env=environment_for(KEY), check=True).stdout


def objects_in(s3, name):
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=name)
    found = {it["Key"]: s3.get_object(Bucket=name, Key=it["Key"]) for page in pages for it in page.get("Contents", [])}
    return {key: (it["Body"].read(), it["ETag"], it["Metadata"]) for key, it in found.items()}


@pytest.mark.parametrize("kind", ["garage", "seaweed"])
def test_a_real_store_is_followed_with_exit_0(cluster, s3, kind, request):
    store, name = request.getfixturevalue(kind), new_name()
    old, it = store.s3, {"Bucket": name}
    old.create_bucket(**it)
    for key, size in {"a b+c%2F&é": 30, "empty": 0, "folder/large": 5 * MIB, "folder.txt": 9, "gone": 9}.items():
        old.put_object(**it, Key=key, Body=os.urandom(size), Metadata={"size": str(size)})
    put_in_parts(old, it | {"Key": "parts"}, {1: os.urandom(5 * MIB), 2: b"end"})
    follow(cluster, store, name)
    assert objects_in(s3, name) == objects_in(old, name)
    assert "nothing changed" in follow(cluster, store, name)

    old.delete_object(**it, Key="gone")
    old.put_object(**it, Key="empty", Body=b"no more")
    old.put_bucket_cors(**it, CORSConfiguration=CORS)
    old.put_bucket_lifecycle_configuration(**it, LifecycleConfiguration=RULES)
    follow(cluster, store, name)
    assert objects_in(s3, name) == objects_in(old, name)
    settings = lambda: [outcome_of(call, **it) for call in (s3.get_bucket_cors, s3.get_bucket_lifecycle_configuration)]
    assert settings() == ["done", "done"]

    old.delete_bucket_cors(**it)
    old.delete_bucket_lifecycle(**it)
    follow(cluster, store, name)
    assert settings() == ["NoSuchCORSConfiguration", "NoSuchLifecycleConfiguration"]


def test_versions_markers_tags_and_locks_arrive_from_seaweedfs(cluster, s3, seaweed):
    old, it = seaweed.s3, {"Bucket": (name := new_name())}
    old.create_bucket(**it, ObjectLockEnabledForBucket=True)
    ids = [old.put_object(**it, Key=key, Body=os.urandom(9))["VersionId"] for key in ("a", "a", "deleted")]
    marker = old.delete_object(**it, Key="deleted")["VersionId"]
    until = datetime.now(UTC).replace(microsecond=0) + timedelta(days=3)
    lock = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": until, "ObjectLockLegalHoldStatus": "ON"}
    old.put_object(**it, Key="evidence", Body=b"x", Tagging="kind=minutes", **lock)
    follow(cluster, seaweed, name)
    assert keys(s3, name) == ["a", "evidence"] and versions(s3, name) == versions(old, name)
    assert lock.items() <= s3.head_object(**it, Key="evidence").items()
    assert s3.get_object_tagging(**it, Key="evidence")["TagSet"] == [{"Key": "kind", "Value": "minutes"}]
    assert "nothing changed" in follow(cluster, seaweed, name)

    old.delete_object(**it, Key="a", VersionId=ids[0])
    old.delete_object(**it, Key="deleted", VersionId=marker)
    follow(cluster, seaweed, name)
    assert keys(s3, name) == ["a", "deleted", "evidence"] and versions(s3, name) == versions(old, name)


def test_keys_that_seaweedfs_leaves_out_of_its_listing_of_versions_arrive(cluster, s3, seaweed):
    """It does that to a key beside a folder that fills a page."""
    old, it = seaweed.s3, {"Bucket": (name := new_name())}
    old.create_bucket(**it)
    old.put_bucket_versioning(**it, VersioningConfiguration={"Status": "Enabled"})
    names = ["photos.txt", *(f"photos/{number:04}" for number in range(1100))]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda key: old.put_object(**it, Key=key, Body=b"x"), names))
    follow(cluster, seaweed, name)
    assert [it[0] for it in versions(s3, name)] == names
    assert "nothing changed" in follow(cluster, seaweed, name)


def filled(store, *names):
    for name in names:
        store.put(name, b"photo")
    return store


@both_ways
def test_a_listing_whose_marker_is_not_encoded_is_followed_to_its_end(cluster, s3, trigger):
    """Older Ceph gateways send such markers. Old versions show it, since no plain listing would bring those keys."""

    def as_ceph(method, key, query, answer):
        if not trigger or "versions" not in query:
            return answer
        return *answer[:2], re.sub("<NextKeyMarker>[^<]*", lambda found: unquote(found[0]), answer[2])

    names, name = [f"users%2F{number}.jpg" for number in range(6)], new_name()
    store = filled(MockStore(True, as_ceph, page=2), *names)
    store.put(names[-1], None)
    with store.serving() as url:
        bring(cluster, url, name, check=True)
    assert keys(s3, name) == names[:-1] and len(versions(s3, name)) == 7


@both_ways
def test_a_delete_marker_arrives_although_the_store_denies_having_it(cluster, s3, trigger):
    as_seaweedfs = lambda *request: error(404, "NoSuchKey") if trigger and request[-1][0] == 405 else request[-1]
    store, name = filled(MockStore(True, as_seaweedfs), "kept", "deleted"), new_name()
    store.put("deleted", None)
    with store.serving() as url:
        bring(cluster, url, name, check=True)
    assert keys(s3, name) == ["kept"]


@pytest.mark.parametrize("unknown", ["website", "acl", "tagging", None])
def test_a_store_may_pass_over_a_parameter_that_it_does_not_know(cluster, s3, unknown):
    """SeaweedFS answers `?website` with a listing, and rclone an object's `?acl` with its body."""

    def passes_over(method, key, query, answer):
        return store.answer(key, {}) if unknown in query else answer

    store, name = MockStore(quirk=passes_over), new_name()
    store.put("a", acl(is_public=True).encode())
    with store.serving() as url:
        bring(cluster, url, name, check=True)
        assert "nothing changed" in bring(cluster, url, name, check=True).stdout
    assert keys(s3, name) == ["a"] and len(s3.get_object_acl(Bucket=name, Key="a")["Grants"]) == 1


@both_ways
def test_tags_arrive_although_the_store_does_not_count_them(cluster, s3, trigger):
    def hides(method, key, query, answer):
        return answer[0], {name: it for name, it in answer[1].items() if not (trigger and "tag" in name[4:])}, answer[2]

    store, name = MockStore(quirk=hides), new_name()
    store.put("a", b"photo").tags = {"state": "final"}
    with store.serving() as url:
        bring(cluster, url, name, check=True)
    assert s3.get_object_tagging(Bucket=name, Key="a")["TagSet"] == [{"Key": "state", "Value": "final"}]


def test_an_etag_that_only_looks_like_an_md5_needs_a_flag(cluster, tmp_path):
    with closing(Minio(tmp_path, flags=["--no-compat"])) as store:
        move = Move(cluster, store, "--no-grants")
        move.make()
        move.put("a", Body=b"photo")
        assert md5(b"photo").hexdigest() not in store.s3.head_object(**move.it, Key="a")["ETag"]
        assert "--etags-are-not-md5" in move.run(check=False).stderr and keys(move.new, move.name) == []
        move.run("--etags-are-not-md5")
        move.check()
        assert read(move.new, move.name, "a") == b"photo" and "nothing changed" in move.run().stdout
