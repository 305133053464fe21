"""A listing among very many deleted keys has pages that end early. None is empty, since tools take that for the last."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

KEPT = ["a-kept", "folder/kept", "z"]
# Each run is longer than one page passes over. `dead/` has nothing else, and restic keeps its own key in `repo/keys/`.
RUNS = ["a-", "dead/", "folder/", "repo/keys/0"]


@pytest.fixture(scope="module")
def littered(cluster):
    s3, bucket = cluster.s3(), cluster.new_bucket()
    for run in RUNS:
        for batch in range(3):
            keys = [{"Key": f"{run}{batch}{number:0990}"} for number in range(1000)]
            assert "Errors" not in s3.delete_objects(Bucket=bucket, Delete={"Objects": keys, "Quiet": True})
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    for key in KEPT:
        s3.put_object(Bucket=bucket, Key=key, Body=b"kept")
    return bucket


def kept(names):
    return sorted(name for name in names if not name.startswith("repo/"))


@pytest.mark.parametrize("call", ["list_objects", "list_objects_v2", "list_object_versions"])
@pytest.mark.parametrize("delimiter, expected", [("", KEPT), ("/", ["a-kept", "folder/", "z"])], ids=["flat", "folders"])
def test_boto3_and_the_aws_cli_list_to_the_end(cluster, littered, call, delimiter, expected):
    def names(page):
        items = [item for field in ("Contents", "Versions", "CommonPrefixes") for item in page.get(field) or []]
        return [item.get("Key") or item["Prefix"] for item in items]

    pages = list(cluster.s3().get_paginator(call).paginate(Bucket=littered, Delimiter=delimiter))
    assert all(names(page) for page in pages if page["IsTruncated"]), "a page is empty"
    assert kept(name for page in pages for name in names(page)) == expected
    command = ["s3api", call.replace("_", "-"), "--bucket", littered, "--delimiter", delimiter, "--output", "json"]
    assert kept(names(json.loads(cluster.tool("aws", *command).stdout))) == expected


@pytest.mark.parametrize("way", ["--s3-list-version=1", "--s3-list-version=2", "--s3-versions"])
@pytest.mark.parametrize("encoded", ["true", "false"])
def test_rclone_lists_to_the_end(cluster, littered, way, encoded):
    def names(*flags):
        shown = cluster.tool("rclone", "lsf", f"cobble:{littered}", way, f"--s3-list-url-encode={encoded}", *flags)
        return kept(shown.stdout.splitlines())

    assert names() == ["a-kept", "folder/", "z"]
    assert names("--recursive", "--files-only", "--fast-list") == KEPT


@pytest.mark.parametrize("call", ["list_objects", "list_objects_v2", "list_object_versions"])
@pytest.mark.parametrize("prefix, first", [("", "a-kept"), ("folder/", "folder/kept"), ("dead/", None)])
def test_one_page_tells_whether_a_folder_holds_anything(cluster, littered, call, prefix, first):
    """pyarrow and s3fs ask for one key."""
    page = getattr(cluster.s3(), call)(Bucket=littered, Prefix=prefix, MaxKeys=1)
    assert [item["Key"] for item in page.get("Contents") or page.get("Versions") or []] == [first] * bool(first)
    assert first or not page["IsTruncated"]


def test_one_page_tells_whether_any_upload_is_open(cluster):
    s3, bucket = cluster.s3(), cluster.new_bucket()

    def begin_and_abort(number):
        upload = {"Bucket": bucket, "Key": f"{number:01000}"}
        s3.abort_multipart_upload(**upload, UploadId=s3.create_multipart_upload(**upload)["UploadId"])

    with ThreadPoolExecutor(10) as pool:
        list(pool.map(begin_and_abort, range(1500)))
    s3.create_multipart_upload(Bucket=bucket, Key="open")
    assert [it["Key"] for it in s3.list_multipart_uploads(Bucket=bucket, EncodingType="url")["Uploads"]] == ["open"]


def test_restic_finds_its_key(cluster, littered, tmp_path):
    (tmp_path / "password").write_text("secret")
    repository = ["-r", f"s3:{cluster.nodes[0].s3_url}/{littered}/repo", "-p", tmp_path / "password", "--no-cache"]
    cluster.tool("restic", *repository, "init")
    for old in ("true", "false"):
        assert len(cluster.tool("restic", *repository, "-o", f"s3.list-objects-v1={old}", "list", "keys").stdout.split()) == 1


def test_s3cmd_is_sent_no_empty_page_since_it_would_stop_there(cluster, littered):
    host = cluster.nodes[0].s3_url.removeprefix("http://")
    ls = ["s3cmd", "--config", os.devnull, f"--host={host}", f"--host-bucket={host}", "--no-ssl", "ls", f"s3://{littered}"]
    for flags, expected in (([], ["a-kept", "folder/", "z"]), (["--recursive"], KEPT)):
        assert kept(line.split(f"{littered}/")[1] for line in cluster.tool(*ls, *flags).stdout.splitlines()) == expected
