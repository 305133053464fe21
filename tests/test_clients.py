"""The AWS CLI, rclone and boto3, unchanged, over HTTP and HTTPS, with every zone up and with one killed."""

import io
import json
import os
import time

import boto3
import pytest
from boto3.s3.transfer import TransferConfig
from botocore.config import Config
from harness import http
from wire import read, refused

MIB = 1 << 20
pytestmark = pytest.mark.parametrize("cluster", ["http", "https"], indirect=True)


@pytest.fixture(scope="module", params=["all zones up", "the founder's zone killed"])
def sites(request, cluster):
    """A node to write through, and one in another zone to read through."""
    founder, *others = cluster.nodes
    if "killed" in request.param:
        founder.kill()
    yield others
    if "killed" in request.param:
        founder.start()
        cluster.wait_ready()


@pytest.fixture
def album(tmp_path):
    files = {"empty": 0, "note.txt": 40, "2026/été à Lyon + #1.jpg": 450_000, "backup/nightly.tar": 17 * MIB + 1}
    for name, size in files.items():
        path = tmp_path / "album" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(size))
    return tmp_path / "album"


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_aws_cli(cluster, sites, album, tmp_path):
    here, there = (lambda *words, node=node: cluster.tool("aws", *words, node=node).stdout for node in sites)
    here("s3", "mb", "s3://album")
    # S3 dates objects in whole seconds, so a file that is uploaded in the second of its writing would look the newer.
    time.sleep(1 - time.time() % 1)
    began = time.time()
    here("s3", "sync", album, "s3://album")
    ended, listed = time.time(), cluster.s3(sites[1]).list_objects_v2(Bucket="album")["Contents"]
    assert [int(began) <= it["LastModified"].timestamp() <= ended for it in listed] == [True] * 4, (began, listed)
    there("s3", "sync", "s3://album", tmp_path / "back")
    assert contents(tmp_path / "back") == contents(album)
    assert there("s3", "sync", album, "s3://album") == "", "a second sync found something to send"

    here("s3", "mv", "s3://album/backup/nightly.tar", "s3://album/old/nightly.tar")
    there("s3", "cp", "s3://album/old/nightly.tar", tmp_path / "moved")
    assert (tmp_path / "moved").read_bytes() == (album / "backup/nightly.tar").read_bytes()
    assert [line.split()[-1] for line in there("s3", "ls", "s3://album").splitlines()] == [
        "2026/",
        "old/",
        "empty",
        "note.txt",
    ]
    assert http(there("s3", "presign", "s3://album/empty").strip().replace("https:", "http:")) == (200, "")

    there("s3", "rb", "--force", "s3://album")
    assert "album" not in there("s3", "ls")


def test_rclone(cluster, sites, bucket, album, tmp_path):
    here, there = (lambda *words, node=node: cluster.tool("rclone", *words, node=node).stdout for node in sites)
    remote = f"cobble:{bucket}"
    here("sync", album, remote, "--s3-upload-cutoff", "5M")
    there("check", album, remote)

    (album / "note.txt").write_text("changed")
    (album / "empty").unlink()
    here("sync", album, remote)
    there("copy", remote, tmp_path / "back")
    assert contents(tmp_path / "back") == contents(album)

    there("purge", remote)
    assert bucket not in [item["Name"] for item in json.loads(there("lsjson", "cobble:"))]


def test_boto3(cluster, sites, bucket):
    here, there = map(cluster.s3, sites)
    body, parts = os.urandom(11 * MIB), TransferConfig(multipart_threshold=5 * MIB, multipart_chunksize=5 * MIB)
    here.upload_fileobj(io.BytesIO(body), bucket, "video", {"Metadata": {"camera": "old"}}, Config=parts)
    there.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/video")
    here.delete_object(Bucket=bucket, Key="video")

    back = io.BytesIO()
    here.download_fileobj(bucket, "copy", back, Config=parts)
    assert back.getvalue() == body
    assert here.head_object(Bucket=bucket, Key="copy")["Metadata"] == {"camera": "old"}
    assert [item["Key"] for item in there.list_objects_v2(Bucket=bucket)["Contents"]] == ["copy"]


def test_an_upload_may_have_a_condition_a_file_name_or_any_region(cluster, sites, bucket):
    """Over HTTPS boto3 sends its bodies in chunks."""
    s3, at = cluster.s3(sites[0]), {"Bucket": bucket, "Key": "k"}
    first = s3.put_object(**at, Body=b"first", IfNoneMatch="*")["ETag"]
    for condition in {"IfNoneMatch": "*"}, {"IfMatch": f'"{"0" * 32}"'}:
        with refused("PreconditionFailed"):
            s3.put_object(**at, Body=b"wrong", **condition)
    s3.put_object(**at, Body=b"second", IfMatch=first, ContentDisposition='attachment; filename="été"')
    assert s3.head_object(**at)["ContentDisposition"].encode("latin-1").decode() == 'attachment; filename="été"'
    assert read(s3, bucket, "k") == b"second"

    key = {f"aws_{name}": cluster.key[name] for name in ("access_key_id", "secret_access_key")}
    place = {"endpoint_url": s3.meta.endpoint_url, "verify": cluster.certificate, "config": Config(proxies={})}
    boto3.client("s3", "Lyon", **key, **place).put_object(**at, Body=b"third")
    assert read(s3, bucket, "k") == b"third"
