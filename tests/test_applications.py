"""The S3 calls that Nextcloud and Mastodon make, with the settings in docs/members/guide.md."""

import io
import random

from boto3.s3.transfer import TransferConfig
from wire import MIB, keys, read, refused, send, signed


def test_nextcloud(cluster, s3):
    bucket, body, stored = "nextcloud", random.randbytes(11 * MIB), {"ACL": "private", "StorageClass": "STANDARD"}
    with refused("404"):
        s3.head_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    s3.get_waiter("bucket_exists").wait(Bucket=bucket)

    s3.put_object(Bucket=bucket, Key="urn:oid:1", Body=b"", ContentType="text/plain", **stored)
    s3.upload_fileobj(io.BytesIO(body), bucket, "urn:oid:2", stored | {"ContentType": "video/mp4"})
    # It seeks by opening a stream from an offset, and signs that request itself.
    for offset in (0, 7 * MIB):
        stream = signed(
            cluster.key, "GET", f"{cluster.nodes[0].s3_url}/{bucket}/urn%3Aoid%3A2", {"Range": f"bytes={offset}-"}
        )
        assert (stream.status, stream.body) == (206, body[offset:])

    # A browser's chunks become parts, in any order, and are completed from a listing.
    upload = {"Bucket": bucket, "Key": "urn:oid:3"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    for number in (3, 1, 2):
        s3.upload_part(**upload, PartNumber=number, Body=body[(number - 1) * 5 * MIB : number * 5 * MIB])
    pages = s3.get_paginator("list_parts").paginate(**upload, PaginationConfig={"PageSize": 2})
    parts = [{name: part[name] for name in ("PartNumber", "ETag")} for page in pages for part in page["Parts"]]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert s3.head_object(Bucket=bucket, Key="urn:oid:3")["ContentLength"] == len(body)

    for key, threshold in (("urn:oid:4", 100 * MIB), ("urn:oid:5", 5 * MIB)):
        s3.copy(
            {"Bucket": bucket, "Key": "urn:oid:3"}, bucket, key, {"ACL": "private"}, Config=TransferConfig(threshold)
        )
    s3.delete_object(Bucket=bucket, Key="urn:oid:3")
    assert read(s3, bucket, "urn:oid:4") == read(s3, bucket, "urn:oid:5") == body


def test_mastodon(cluster, s3, bucket):
    def fetch(key):
        return send("GET", f"{cluster.nodes[1].s3_url}/{bucket}/{key}")

    public = {"ACL": "public-read", "CacheControl": "public, max-age=315576000, immutable", "ContentType": "video/mp4"}
    files = {
        f"media_attachments/files/109/{style}/a.mp4": random.randbytes(size)
        for style, size in (("small", 9000), ("original", 16 * MIB))
    }
    for key, body in files.items():
        s3.upload_fileobj(io.BytesIO(body), bucket, key, public, Config=TransferConfig(15 * MIB))
        assert (fetch(key).body, fetch(key).headers["Cache-Control"]) == (body, public["CacheControl"])
    assert fetch("").status == 403

    # Suspending an account hides its media, and lifting the suspension shows them again.
    for acl, status in (("private", 403), ("public-read", 200)):
        for key in files:
            s3.put_object_acl(Bucket=bucket, Key=key, ACL=acl)
            assert fetch(key).status == status

    s3.put_object(Bucket=bucket, Key="backups/archive.zip", Body=b"archive", ACL="private")
    link = cluster.s3(signature_version="s3v4").generate_presigned_url(
        "get_object", {"Bucket": bucket, "Key": "backups/archive.zip"}
    )
    assert (fetch("backups/archive.zip").status, send("GET", link).body) == (403, b"archive")

    assert "Errors" not in s3.delete_objects(
        Bucket=bucket, Delete={"Objects": [{"Key": key} for key in files], "Quiet": True}
    )
    assert keys(s3, bucket) == ["backups/archive.zip"]
