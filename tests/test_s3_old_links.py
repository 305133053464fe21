"""Presigned URLs of version 2, which boto3 makes by default. What their signature leaves out does not widen them."""

import pytest
from wire import keys, read, send


@pytest.mark.parametrize("call", ["list_objects", "list_objects_v2", "list_object_versions", "list_multipart_uploads"])
def test_a_link_that_lists_one_folder_lists_no_other(cluster, s3, bucket, call):
    for key in ("shared/cat", "private/diary"):
        s3.put_object(Bucket=bucket, Key=key)
        s3.create_multipart_upload(Bucket=bucket, Key=key)
    signers = s3, cluster.s3(signature_version="s3v4")
    old, new = (signer.generate_presigned_url(call, {"Bucket": bucket, "Prefix": "shared/"}) for signer in signers)
    for link in old, new:
        for other in ("prefix=private%2F", "prefix=", "max-keys=10"):
            assert send("GET", link.replace("prefix=shared%2F", other)).status == 403
    assert b"cat" in send("GET", new).body


def test_a_link_that_lists_some_buckets_lists_no_other(s3, bucket):
    link = s3.generate_presigned_url("list_buckets", {"Prefix": "shared"})
    answer = send("GET", link.replace("prefix=shared", "prefix="))
    assert bucket.encode() not in answer.body
    assert b"version 4" in answer.body


def test_a_link_that_may_only_create_replaces_nothing(s3, bucket):
    link = s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "contract", "IfNoneMatch": "*"})
    first = send("PUT", link, body=b"signed")
    conditions = {}, {"If-Match": first.headers["ETag"]}, {"If-None-Match": '"another"'}, {"If-None-Match": "*"}
    assert [send("PUT", link, headers, b"forged").status for headers in conditions] == [403, 403, 412, 412]
    assert b"version 4" in send("PUT", link, body=b"forged").body
    assert read(s3, bucket, "contract") == b"signed"


def test_no_other_change_loses_its_condition(s3, bucket):
    at = {"Bucket": bucket, "Key": "contract"}
    s3.put_object(**at, Body=b"signed")
    s3.put_object(Bucket=bucket, Key="draft", Body=b"forged")
    upload = at | {"UploadId": s3.create_multipart_upload(**at)["UploadId"]}
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"forged")["ETag"]
    parts = (
        f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    )
    for method, call, arguments, body in [
        ("DELETE", "delete_object", at | {"IfMatch": etag}, ""),
        ("PUT", "copy_object", at | {"CopySource": f"{bucket}/draft", "IfNoneMatch": "*"}, ""),
        ("POST", "complete_multipart_upload", upload | {"IfNoneMatch": "*"}, parts),
    ]:
        assert send(method, s3.generate_presigned_url(call, arguments), body=body.encode()).code == "AccessDenied", call
    assert (keys(s3, bucket), read(s3, bucket, "contract")) == (["contract", "draft"], b"signed")


def test_a_link_for_over_a_week_is_refused(s3, bucket):
    at = {"Bucket": bucket, "Key": "contract"}
    s3.put_object(**at, Body=b"signed")
    link = s3.generate_presigned_url("get_object", at, ExpiresIn=365 * 86_400)
    assert send("GET", link).code == "AccessDenied", "a link for a year works"
    assert send("GET", s3.generate_presigned_url("get_object", at, ExpiresIn=7 * 86_400)).status == 200
