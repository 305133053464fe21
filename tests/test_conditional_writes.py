"""Writes and deletes with If-Match and If-None-Match."""

import random
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
from botocore.exceptions import ClientError
from wire import MIB, keys, read, refused, signed

# In the entry, in one block, and in several.
SIZES = (100, 100_000, 2 * MIB + 1)


def put(s3, bucket, key, body, **condition):
    return s3.put_object(Bucket=bucket, Key=key, Body=body, **condition)["ETag"]


def copy(s3, bucket, key, body, **condition):
    put(s3, bucket, "source", body)
    return s3.copy_object(Bucket=bucket, Key=key, CopySource=f"{bucket}/source", **condition)["CopyObjectResult"]["ETag"]


def begin(s3, bucket, key, body):
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}
    return upload | {"MultipartUpload": {"Parts": [part]}}


def complete(s3, bucket, key, body, **condition):
    return s3.complete_multipart_upload(**begin(s3, bucket, key, body), **condition)["ETag"]


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("store", [put, copy, complete])
def test_an_object_is_stored_only_if_the_condition_holds(s3, bucket, store, size):
    first, second, third = (random.randbytes(size) for _ in range(3))
    with refused("NoSuchKey"):
        store(s3, bucket, "k", first, IfMatch='"0"')
    old = store(s3, bucket, "k", first, IfNoneMatch="*")
    with refused("PreconditionFailed"):
        store(s3, bucket, "k", second, IfNoneMatch="*")
    assert read(s3, bucket, "k") == first

    store(s3, bucket, "k", second, IfMatch=old)
    with refused("PreconditionFailed"):
        store(s3, bucket, "k", third, IfMatch=old)
    assert read(s3, bucket, "k") == second

    plain = store(s3, bucket, "k", first)
    store(s3, bucket, "k", second, IfMatch=plain.strip('"'))
    s3.delete_object(Bucket=bucket, Key="k")
    store(s3, bucket, "k", third, IfNoneMatch="*")
    assert read(s3, bucket, "k") == third


def test_a_star_in_quotes_is_a_star(s3, bucket):
    put(s3, bucket, "k", b"first", IfNoneMatch='"*"')
    with refused("PreconditionFailed"):
        put(s3, bucket, "k", b"second", IfNoneMatch='"*"')
    assert read(s3, bucket, "k") == b"first"


def test_a_refused_write_changes_neither_tags_nor_date_and_leaves_the_object_editable(s3, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"kept", Tagging="a=1")
    before = s3.head_object(Bucket=bucket, Key="k")["LastModified"]
    with refused("PreconditionFailed"):
        put(s3, bucket, "k", b"other", IfNoneMatch="*")
    assert s3.get_object_tagging(Bucket=bucket, Key="k")["TagSet"] == [{"Key": "a", "Value": "1"}]
    s3.put_object_tagging(Bucket=bucket, Key="k", Tagging={"TagSet": [{"Key": "b", "Value": "2"}]})
    assert s3.get_object_tagging(Bucket=bucket, Key="k")["TagSet"] == [{"Key": "b", "Value": "2"}]
    assert (s3.head_object(Bucket=bucket, Key="k")["LastModified"], read(s3, bucket, "k")) == (before, b"kept")


def test_a_refused_completion_leaves_the_upload_and_a_repeated_one_succeeds_again(s3, bucket):
    put(s3, bucket, "k", b"in the way")
    upload = begin(s3, bucket, "k", b"part")
    with refused("PreconditionFailed"):
        s3.complete_multipart_upload(**upload, IfNoneMatch="*")
    s3.delete_object(Bucket=bucket, Key="k")
    assert len({s3.complete_multipart_upload(**upload, IfNoneMatch="*")["ETag"] for _ in range(2)}) == 1
    assert read(s3, bucket, "k") == b"part"


def test_an_object_is_deleted_only_if_the_condition_holds(s3, bucket):
    etag, where = put(s3, bucket, "k", b"12345"), {"Bucket": bucket, "Key": "k"}
    date = s3.head_object(**where)["LastModified"]
    for wrong in ({"IfMatch": '"0"'}, {"IfMatchSize": 4}, {"IfMatchLastModifiedTime": date - timedelta(seconds=1)}):
        with refused("PreconditionFailed"):
            s3.delete_object(**where, **wrong)
    assert keys(s3, bucket) == ["k"]
    s3.delete_object(**where, IfMatch=etag, IfMatchSize=5, IfMatchLastModifiedTime=date)
    assert keys(s3, bucket) == []
    with refused("NoSuchKey"):
        s3.delete_object(**where, IfMatch="*")
    s3.delete_object(**where, IfMatchSize=5)


def test_a_batch_deletes_those_whose_conditions_hold(s3, bucket):
    etags = {key: put(s3, bucket, key, key.encode()) for key in ("any", "changed", "plain", "same")}
    wanted = {"any": "*", "changed": etags["same"], "same": etags["same"], "absent": "*"}
    objects = [{"Key": key, "ETag": etag} for key, etag in wanted.items()] + [{"Key": "plain"}]
    answer = s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    assert {error["Key"]: error["Code"] for error in answer["Errors"]} == {"changed": "PreconditionFailed", "absent": "NoSuchKey"}
    assert keys(s3, bucket) == ["changed"]


@pytest.mark.parametrize(
    "method, query, headers, status",
    [
        ("PUT", "", {"If-Match": ""}, 400),
        ("DELETE", "", {"x-amz-if-match-size": "large"}, 400),
        ("PUT", "", {"If-Unmodified-Since": "Thu, 01 Jan 1970 00:00:09 GMT"}, 501),
        ("PUT", "", {"x-amz-if-match": "*"}, 501),
        ("PUT", "", {"x-amz-if-match-size": "4"}, 501),
        ("DELETE", "", {"If-None-Match": "*"}, 501),
        ("DELETE", "", {"If-Match-Size": "9"}, 501),
        ("DELETE", "?tagging", {"If-Match": '"0"'}, 501),
        ("POST", "?uploads", {"If-None-Match": "*"}, 501),
    ],
)
def test_a_condition_that_would_not_be_heeded_is_refused(cluster, s3, bucket, method, query, headers, status):
    put(s3, bucket, "k", b"kept")
    assert signed(cluster.key, method, f"{cluster.nodes[0].s3_url}/{bucket}/k{query}", headers).status == status
    assert read(s3, bucket, "k") == b"kept"


def test_only_a_reader_may_name_an_etag(cluster, s3, bucket):
    key, etag = cluster.new_key("writer"), put(s3, bucket, "k", b"secret")
    s3.put_bucket_acl(Bucket=bucket, GrantWrite=f"id={key['access_key_id']}")
    writer = cluster.s3(key=key)
    with refused("AccessDenied"):
        put(writer, bucket, "k", b"guess", IfMatch=etag)
    with refused("AccessDenied"):
        writer.delete_object(Bucket=bucket, Key="k", IfMatchSize=6)
    put(writer, bucket, "new", b"made", IfNoneMatch="*")


def test_of_racing_creators_at_three_sites_exactly_one_wins(cluster, s3, bucket):
    clients = [cluster.s3(node) for node in cluster.nodes for _ in range(4)]

    def create(key, number):
        try:
            put(clients[number], bucket, key, bytes([number]) * SIZES[number % 2], IfNoneMatch="*")
            return "made"
        except ClientError as error:
            return error.response["Error"]["Code"]

    with ThreadPoolExecutor(len(clients)) as pool:
        for key in map(str, range(20)):
            answers = list(pool.map(create, [key] * len(clients), range(len(clients))))
            assert sorted(answers) == ["PreconditionFailed"] * (len(clients) - 1) + ["made"]
            assert read(s3, bucket, key)[0] == answers.index("made")
