"""A key that is limited to some places, or to reading or adding, can do no more by any route."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from harness import run
from wire import MIB, keys, post_form, read, refused, send, works

TAGS = {"TagSet": [{"Key": "expire", "Value": "yes"}]}


def limited(cluster, *flags):
    return cluster.nodes[0].json("key", "create", "limited", "--account", "tests", *flags)


def post(s3, bucket, key, body):
    form = s3.generate_presigned_post(bucket, key)
    return post_form(form["url"], form["fields"], body).status


def upload_in_parts(s3, bucket, key, parts, **options):
    upload = {"Bucket": bucket, "Key": key} | options
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    sent = [
        {"PartNumber": number, "ETag": s3.upload_part(PartNumber=number, Body=part, **upload)["ETag"]}
        for number, part in enumerate(parts, 1)
    ]
    return s3.complete_multipart_upload(MultipartUpload={"Parts": sent}, **upload)


def changes_of_settings(s3, bucket):
    rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}
    statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": f"arn:aws:s3:::{bucket}/*"}
    calls = {
        s3.put_bucket_lifecycle_configuration: {"LifecycleConfiguration": {"Rules": [rule]}},
        s3.put_bucket_policy: {"Policy": json.dumps({"Statement": [statement]})},
        s3.put_bucket_acl: {"ACL": "public-read-write"},
        s3.put_bucket_tagging: {"Tagging": TAGS},
        s3.put_bucket_website: {"WebsiteConfiguration": {"IndexDocument": {"Suffix": "index.html"}}},
        s3.put_bucket_cors: {"CORSConfiguration": {"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]}},
    }
    deletions = ["", "_policy", "_lifecycle", "_cors", "_tagging", "_website"]
    calls |= {getattr(s3, f"delete_bucket{what}"): {} for what in deletions} | {s3.delete_public_access_block: {}}
    return [partial(call, Bucket=bucket, **options) for call, options in calls.items()]


def changes_of_object(s3, bucket, key, source):
    """Every way to harm an object. `source` is another one, with other bytes."""
    there = {"Bucket": bucket, "Key": key}
    return [
        partial(s3.put_object, Body=b"other", **there),
        partial(s3.put_object, Body=bytes(100_000), **there),
        partial(s3.put_object, Body=bytes(2 * MIB), **there),
        partial(s3.copy_object, CopySource=f"{bucket}/{source}", **there),
        partial(upload_in_parts, s3, bucket, key, [b"other"]),
        partial(s3.delete_object, **there),
        partial(s3.delete_object, VersionId="null", **there),
        partial(s3.delete_objects, Bucket=bucket, Delete={"Objects": [{"Key": key}]}),
        partial(s3.put_object_tagging, Tagging=TAGS, **there),
        partial(s3.delete_object_tagging, **there),
        partial(s3.put_object_acl, ACL="public-read", **there),
    ]


def all_denied(attempts):
    for attempt in attempts:
        with refused("AccessDenied"):
            attempt()


def open_to_everybody(s3, bucket):
    """So that only the scope can be what refuses."""
    resources = [f"arn:aws:s3:::{bucket}", f"arn:aws:s3:::{bucket}/*"]
    statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": resources}
    s3.put_bucket_policy(Bucket=bucket, Policy=json.dumps({"Statement": [statement]}))


@pytest.mark.parametrize("access", ["--read-only", "--add-only"])
def test_it_harms_no_object_and_changes_no_setting(cluster, s3, bucket, access):
    member = cluster.s3(cluster.nodes[1], limited(cluster, access))
    s3.put_object(Bucket=bucket, Key="kept", Body=b"first", Tagging="a=b")
    s3.put_object(Bucket=bucket, Key="source", Body=b"other")
    open_to_everybody(s3, bucket)
    before = s3.head_object(Bucket=bucket, Key="kept")
    all_denied(changes_of_settings(member, bucket) + changes_of_object(member, bucket, "kept", "source"))
    assert post(member, bucket, "kept", b"other") == 403
    assert send("PUT", member.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "kept"})).status == 403
    all_denied([partial(member.put_object, Bucket=bucket, Key="link", ACL="public-read")])
    all_denied([partial(member.create_bucket, Bucket=f"{bucket}-open", ACL="public-read")])

    assert read(member, bucket, "kept") == b"first" and keys(member, bucket) == ["kept", "source"]
    assert member.head_object(Bucket=bucket, Key="kept")["LastModified"] == before["LastModified"]
    assert member.get_object_tagging(Bucket=bucket, Key="kept")["TagSet"] == [{"Key": "a", "Value": "b"}]
    adds = [partial(member.put_object, Bucket=bucket, Key="new"), partial(member.create_bucket, Bucket=f"{bucket}-new")]
    assert {works(add) for add in adds} == {access == "--add-only"}


def test_a_key_for_a_prefix_learns_nothing_of_the_rest(cluster, s3, bucket):
    other, key = cluster.new_bucket(), limited(cluster, "--only", f"{bucket}/mine/")
    member = cluster.s3(cluster.nodes[2], key)
    for place in (bucket, other):
        s3.put_object(Bucket=place, Key="secret", Body=b"secret")
        s3.create_multipart_upload(Bucket=place, Key="secret")
        open_to_everybody(s3, place)
    member.put_object(Bucket=bucket, Key="mine/a", Body=b"a")
    for change in changes_of_object(member, bucket, "mine/b", "mine/a")[:5]:
        change()
    member.delete_object(Bucket=bucket, Key="mine/b")
    member.head_bucket(Bucket=bucket), member.get_bucket_location(Bucket=bucket), member.create_bucket(Bucket=bucket)
    assert [it["Key"] for it in member.list_objects_v2(Bucket=bucket, Prefix="mine/")["Contents"]] == ["mine/a"]
    assert [it["Name"] for it in member.list_buckets()["Buckets"]] == [bucket]

    listings = [member.list_objects, member.list_objects_v2, member.list_object_versions, member.list_multipart_uploads]
    all_denied(partial(call, Bucket=bucket, **it) for call in listings for it in ({}, {"Prefix": "mine"}))
    all_denied(partial(call, Bucket=other, Prefix="mine/") for call in listings)
    for place, name in ((bucket, "secret"), (bucket, "missing"), (other, "secret"), (other, "mine/a")):
        all_denied([partial(read, member, place, name), partial(member.put_object, Bucket=place, Key=name)])
        all_denied([partial(member.copy_object, Bucket=bucket, Key="mine/c", CopySource=f"{place}/{name}")])
        assert post(member, place, name, b"x") == 403
    all_denied(changes_of_settings(member, bucket) + changes_of_object(member, bucket, "secret", "mine/a"))
    all_denied([partial(member.get_bucket_policy, Bucket=bucket), partial(member.create_bucket, Bucket=f"{bucket}2")])
    both = member.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "mine/a"}, {"Key": "secret"}]})
    assert [it["Key"] for it in both["Errors"]] == keys(s3, bucket) == ["secret"]


@pytest.mark.parametrize("size", [0, 900, 100_000, 6 * MIB])
@pytest.mark.parametrize("secret", [{}, {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}])
def test_the_same_bytes_again_succeed_however_they_are_sent_and_change_nothing(cluster, s3, bucket, size, secret):
    key, body = limited(cluster, "--add-only"), random.randbytes(size)
    member, parts = cluster.s3(key=key), [body[: 5 * MIB], body[5 * MIB :]][: 1 + (size > 5 * MIB)]
    s3.put_object(Bucket=bucket, Key="source", Body=body)
    ways = {
        "put": lambda name, **more: member.put_object(Bucket=bucket, Key=name, Body=body, **secret, **more),
        "parts": lambda name: upload_in_parts(member, bucket, name, parts, **secret),
        "copy": lambda name: member.copy_object(Bucket=bucket, Key=name, CopySource=f"{bucket}/source", **secret),
    }
    for name, first in ways.items():
        first(name)
        before = s3.head_object(Bucket=bucket, Key=name, **secret)
        for again in ways.values():
            again(name)
        ways["put"](name, Tagging="expire=yes", ContentType="text/other")
        with refused("PreconditionFailed"):
            ways["put"](name, IfNoneMatch="*")
        other = body[:-1] + bytes([body[-1] ^ 1]) if body else b"x"
        all_denied([partial(member.put_object, Bucket=bucket, Key=name, Body=other, **secret)])
        all_denied([partial(member.put_object, Bucket=bucket, Key=name, Body=other, IfMatch=before["ETag"], **secret)])
        after = s3.head_object(Bucket=bucket, Key=name, **secret)
        assert after | {"ResponseMetadata": None} == before | {"ResponseMetadata": None}
        assert read(s3, bucket, name, **secret) == body
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    cluster.nodes[0].cli("key", "revoke", key["access_key_id"])


@pytest.mark.parametrize("status", ["Enabled", "Suspended"])
def test_an_add_only_key_destroys_and_hides_no_version(cluster, s3, bucket, status):
    member, there = cluster.s3(cluster.nodes[1], limited(cluster, "--add-only")), {"Bucket": bucket}
    versioning = lambda s3, status: s3.put_bucket_versioning(VersioningConfiguration={"Status": status}, **there)
    for name in ("deleted", "source"):
        s3.put_object(Key=name, Body=b"other", **there)
    versioning(s3, "Enabled")
    marker = s3.delete_object(Key="deleted", **there)["VersionId"]
    old, new = (s3.put_object(Key="kept", Body=body, **there)["VersionId"] for body in (b"old", b"new"))
    versioning(s3, status)
    versions = lambda: [s3.list_object_versions(**there)[kind] for kind in ("Versions", "DeleteMarkers")]
    before = versions()

    all_denied([partial(versioning, member, "Suspended"), *changes_of_object(member, bucket, "kept", "source")])
    for name, version in (("kept", old), ("kept", new), ("deleted", marker), ("deleted", "null")):
        one = {"Key": name, "VersionId": version}
        all_denied([partial(member.delete_object, **one, **there)])
        all_denied([partial(member.delete_objects, Delete={"Objects": [one]}, **there)])
        all_denied([partial(member.put_object_tagging, Tagging=TAGS, **one, **there)])
    assert member.put_object(Key="kept", Body=b"new", **there)["VersionId"] == new
    assert versions() == before and read(member, bucket, "kept", VersionId=old) == b"old"
    # While versioning is suspended, a new object takes the place of the null version.
    assert works(member.put_object, Key="deleted", Body=b"again", **there) == (status == "Enabled")
    assert read(s3, bucket, "deleted", VersionId="null") == b"other"
    member.put_object(Key="new", **there)


def test_an_add_only_key_spoils_no_upload_of_another_key(cluster, s3, bucket):
    member, there = cluster.s3(key=limited(cluster, "--add-only")), {"Bucket": bucket, "Key": "film"}
    upload = there | {"UploadId": s3.create_multipart_upload(**there)["UploadId"]}
    parts = {"Parts": [{"PartNumber": 1, "ETag": s3.upload_part(PartNumber=1, Body=b"1", **upload)["ETag"]}]}
    all_denied([partial(member.upload_part, PartNumber=1, **upload), partial(member.abort_multipart_upload, **upload)])
    all_denied([partial(member.complete_multipart_upload, MultipartUpload=parts, **upload)])
    member.abort_multipart_upload(UploadId=member.create_multipart_upload(**there)["UploadId"], **there)


@pytest.mark.parametrize("sites", [3, 2], ids=["all sites", "one site silent"])
def test_add_only_writers_at_several_sites_never_overwrite_each_other(cluster, s3, bucket, sites, request):
    key = limited(cluster, "--add-only")
    members = [cluster.s3(node, key) for node in cluster.nodes[:sites]]
    for node in cluster.nodes[sites:]:
        request.addfinalizer(lambda: (node.thaw(), cluster.wait_ready()))
        node.freeze()
    s3.put_object(Bucket=bucket, Key="source", Body=b"copied")
    ways = {
        b"small": lambda s3, name: works(s3.put_object, Bucket=bucket, Key=name, Body=b"small"),
        bytes(50_000): lambda s3, name: works(s3.put_object, Bucket=bucket, Key=name, Body=bytes(50_000)),
        b"copied": lambda s3, name: works(s3.copy_object, Bucket=bucket, Key=name, CopySource=f"{bucket}/source"),
        b"parts": lambda s3, name: works(upload_in_parts, s3, bucket, name, [b"parts"]),
        b"posted": lambda s3, name: post(s3, bucket, name, b"posted") == 204,
    }
    with ThreadPoolExecutor(len(ways)) as pool:
        for name in map(str, range(60)):
            order = random.sample(list(ways), len(ways))
            won = {body: pool.submit(ways[body], random.choice(members), name) for body in order}
            assert [body for body, has_won in won.items() if has_won.result()] == [read(s3, bucket, name)]


def test_restic_backs_up_with_an_add_only_key_but_cannot_erase_anything(cluster, s3, tmp_path):
    bucket, data, (lyon, gent, _) = "laptop-backups", tmp_path / "data", cluster.nodes
    key = limited(cluster, "--only", bucket, "--add-only", "--except", f"{bucket}/locks/")
    (tmp_path / "password").write_text("a long phrase")

    def restic(*arguments, node=lyon, key=key, **options):
        repository = ["--repo", f"s3:{node.s3_url}/{bucket}", "--password-file", tmp_path / "password", "--no-cache"]
        return cluster.tool("restic", *repository, *arguments, key=key, cwd=tmp_path, **{"timeout": 400} | options)

    data.mkdir()
    restic("init")
    for node in (lyon, gent):
        (data / "file").write_bytes(random.randbytes(20 * MIB))
        restic("backup", "data", node=node)
    stored = {name: read(s3, bucket, name) for name in keys(s3, bucket)}
    assert sum(name.startswith("snapshots/") for name in stored) == 2
    assert not [name for name in stored if name.startswith("locks/")]

    pack = next(name for name in stored if name.startswith("data/"))
    all_denied(changes_of_object(cluster.s3(key=key), bucket, pack, "config"))
    cluster.s3(key=key).put_object(Bucket=bucket, Key=pack, Body=stored[pack])
    snapshot = next(name for name in stored if name.startswith("snapshots/"))
    all_denied(changes_of_object(cluster.s3(key=key), bucket, snapshot, "config"))
    # The owner forgets a snapshot, so that there is something to prune.
    restic("forget", "--keep-last", 1, key=cluster.key)
    pruned = restic("prune", "--max-unused", 0, check=False)
    assert pruned.returncode and "Access Denied" in pruned.stdout + pruned.stderr
    assert all(read(s3, bucket, name) == body for name, body in stored.items() if not name.startswith("snapshots/"))
    restic("restore", "latest", "--target", "restored")
    run("diff", "-r", data, tmp_path / "restored/data")
