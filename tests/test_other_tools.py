"""What other people's tools send and expect, where that is not what boto3 does."""

import base64
import hashlib
import hmac
import json
import os
import socket
import zlib

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from harness import PATIENCE, wait_for
from wire import MIB, answer, begin, keys, post_form, read, refused, send, signed

TRAILER = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
CLASSES = ["REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR"]
LEAST_SIZE = "TransitionDefaultMinimumObjectSize"


@pytest.fixture
def url(cluster, bucket):
    return f"{cluster.nodes[0].s3_url}/{bucket}"


def encoded(digest):
    return base64.b64encode(digest).decode()


def in_chunks(body, checksummed=None):
    """The headers and the bytes with which the SDKs send a body over HTTPS."""
    checksum = encoded(zlib.crc32(checksummed or body).to_bytes(4, "big"))
    pieces = (body[at : at + 65536] for at in range(0, len(body), 65536))
    framed = b"".join(b"%x\r\n%s\r\n" % (len(piece), piece) for piece in pieces)
    headers = {"x-amz-trailer": "x-amz-checksum-crc32", "x-amz-decoded-content-length": len(body)}
    headers |= {"Content-Encoding": "aws-chunked", "x-amz-content-sha256": TRAILER}
    return headers, framed + f"0\r\nx-amz-checksum-crc32:{checksum}\r\n\r\n".encode()


def upload_parts(s3, bucket, bodies, **options):
    upload = {"Bucket": bucket, "Key": "film"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **options)["UploadId"]
    options.pop("StorageClass", None)
    parts = (s3.upload_part(**upload, **options, PartNumber=at, Body=body) for at, body in enumerate(bodies, 1))
    return upload, [{"PartNumber": at, "ETag": part["ETag"]} for at, part in enumerate(parts, 1)]


@pytest.mark.parametrize("name", ["Content-Encoding", "Cache-Control", "x-amz-meta-seen"])
def test_a_list_may_come_on_several_lines(cluster, url, name):
    """Amazon's Go SDK, and so Terraform, adds `aws-chunked` on a line of its own."""
    request = AWSRequest("PUT", f"{url}/app.js", data=b"a script")
    request.headers[name], request.headers[name] = "one", "two"
    key = cluster.key
    S3SigV4Auth(Credentials(key["access_key_id"], key["secret_access_key"]), "s3", "us-east-1").add_auth(request)
    headers = dict(request.headers.items()) | {name: f"one\r\n{name}: two"}
    assert send("PUT", f"{url}/app.js", headers, b"a script").status == 200
    assert signed(key, "GET", f"{url}/app.js").headers.get_all(name) == ["one,two"]


@pytest.mark.parametrize("least_size", [None, "all_storage_classes_128K", "varies_by_storage_class"])
def test_lifecycle_rules_are_read_back_with_their_least_size(s3, bucket, least_size):
    """Terraform waits for that."""
    rules = [{"ID": "a", "Status": "Enabled", "Filter": {"Prefix": "scratch/"}, "Expiration": {"Days": 3}}]
    asked = {LEAST_SIZE: least_size} if least_size else {}
    put = s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules}, **asked)
    shown = s3.get_bucket_lifecycle_configuration(Bucket=bucket)
    assert put[LEAST_SIZE] == shown[LEAST_SIZE] == (least_size or "all_storage_classes_128K")
    assert shown["Rules"] == rules


def test_a_bucket_can_be_made_with_its_tags(cluster, s3):
    def make(*values):
        tags = "".join(f"<Tag><Key>team</Key><Value>{value}</Value></Tag>" for value in values)
        body = f"<CreateBucketConfiguration><Tags>{tags}</Tags></CreateBucketConfiguration>".encode()
        made = signed(cluster.key, "PUT", f"{cluster.nodes[0].s3_url}/plans", body=body)
        return made.code or made.status

    assert make("garden", "twice") == "InvalidTag"
    assert [make("garden"), make("garden"), make(), make("roof")] == [200, 200, 200, "BucketAlreadyOwnedByYou"]
    assert s3.get_bucket_tagging(Bucket="plans")["TagSet"] == [{"Key": "team", "Value": "garden"}]


def test_a_member_is_told_that_her_public_bucket_is_her_own(s3):
    """rclone makes sure of the bucket before it copies a file, and goes on after this answer."""
    s3.create_bucket(Bucket="gallery", ACL="public-read")
    with refused("BucketAlreadyOwnedByYou"):
        s3.create_bucket(Bucket="gallery")
    assert len(s3.get_bucket_acl(Bucket="gallery")["Grants"]) == 2


@pytest.mark.parametrize("name", ["Résumé.pdf", "履歴書.pdf"])
def test_a_download_link_may_name_a_file_in_any_script(s3, bucket, name):
    s3.put_object(Bucket=bucket, Key="4711", Body=b"a letter")
    wish = f'attachment; filename="{name}"'
    asked = {"Bucket": bucket, "Key": "4711", "ResponseContentDisposition": wish}
    got = send("GET", s3.generate_presigned_url("get_object", asked))
    assert (got.status, got.body) == (200, b"a letter")
    assert got.headers["Content-Disposition"].encode("latin-1").decode() == wish


def test_an_upload_may_name_a_header_of_the_answer(cluster, s3, bucket, url):
    """Bun's `presign` does, also for a PUT. Any other parameter is still refused."""
    assert signed(cluster.key, "PUT", f"{url}/cat.png?response-content-type=image%2Fpng", body=b"a photo").status == 200
    assert signed(cluster.key, "PUT", f"{url}/cat.png?response-colour=red", body=b"another").status == 501
    assert read(s3, bucket, "cat.png") == b"a photo"


@pytest.mark.parametrize("size", [0, 5])
def test_the_refusal_of_a_range_tells_the_size(cluster, s3, bucket, url, size):
    """Amazon's CRT client begins each download with a range, and learns from this that a file is empty."""
    s3.put_object(Bucket=bucket, Key="k", Body=bytes(size))
    got = signed(cluster.key, "GET", f"{url}/k", {"Range": f"bytes={size}-{8 * MIB}"})
    assert (got.status, got.code, got.headers["Content-Range"]) == (416, "InvalidRange", f"bytes */{size}")
    assert f"<ActualObjectSize>{size}</ActualObjectSize>".encode() in got.body
    assert got.headers["Content-Type"] == "application/xml"
    assert signed(cluster.key, "GET", f"{url}/k", {"Range": f"bytes={2**64}-"}).status == 416


def test_a_read_that_is_not_understood_is_not_answered_as_another(cluster, s3, bucket, url):
    s3.put_object(Bucket=bucket, Key="k", Body=b"a style sheet", ACL="public-read")
    upload = s3.create_multipart_upload(Bucket=bucket, Key="k")["UploadId"]
    s3.upload_part(Bucket=bucket, Key="k", UploadId=upload, PartNumber=1, Body=b"a reel")

    part = f"/k?part=&partNumber=1&uploadId={upload}"
    for path in part, "?default-storage-class=", "?list-type=3", "/k?acl=&tagging=":
        assert signed(cluster.key, "GET", url + path).code == send("GET", url + path).code == "NotImplemented", path
    for path in "/k?next-years-feature=", "?next-years-feature=", "/k?versions=", "?retention=":
        assert signed(cluster.key, "GET", url + path).code == "NotImplemented", path

    for visitors in "v=3", "2027", "part=2", "website", "download&raw":
        assert send("GET", f"{url}/k?{visitors}").body == b"a style sheet", visitors
    listed = signed(cluster.key, "GET", f"{url}?delimiter=&list-type=2&metadata=true&prefix=&start-after=")
    assert b"<Key>k<" in listed.body


def test_sts_is_refused_in_words_that_its_clients_read(cluster):
    refusal = cluster.tool("aws", "sts", "get-caller-identity", check=False).stderr
    assert "(NotImplemented)" in refusal and "temporary credentials" in refusal


def test_the_log_shows_a_refusal_without_the_escapes_of_xml(cluster, bucket):
    """A node logs ten refusals a second, and the tests above may just have used up those of the first node."""
    node = cluster.nodes[1]
    assert signed(cluster.key, "PUT", f"{node.s3_url}/{bucket}/k?a=&b=").code == "NotImplemented"
    wait_for("the refusal in the log", lambda: "PUT ?a&b is" in node.log.read_text(), 10)


@pytest.mark.parametrize("preamble", [b"PROXY TCP4 192.0.2.7 192.0.2.1 51200 443\r\n", b"PROXY UNKNOWN\r\n"])
def test_a_proxy_can_make_itself_known_by_version_1(cluster, preamble):
    """nginx's `stream` speaks no other."""
    line = socket.create_connection((cluster.host, cluster.nodes[0].s3_port), PATIENCE)
    line.sendall(preamble + b"GET /_cobble/health HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
    assert answer(line).status == 200


@pytest.mark.parametrize("size", [6, 3 * MIB])
def test_a_visitor_can_upload_in_chunks_with_a_checksum_at_their_end(s3, bucket, url, size):
    """`aws s3 cp --no-sign-request` does over HTTPS."""
    body = os.urandom(size)
    headers, framed = in_chunks(body)
    assert send("PUT", f"{url}/form", headers, framed).status == 403
    s3.put_bucket_acl(Bucket=bucket, ACL="public-read-write")
    assert send("PUT", f"{url}/spoilt", *in_chunks(body, b"other bytes")).code == "BadDigest"
    assert send("PUT", f"{url}/short", headers, framed[: len(framed) // 2]).status == 400
    assert send("PUT", f"{url}/bare", headers, framed[: framed.rindex(b"x-amz")] + b"\r\n").status == 400
    assert send("PUT", f"{url}/form", headers, framed).status == 200
    twice = b"%x\r\n%s\r\n0\r\n\r\n" % (len(framed), framed)
    assert answer(begin("PUT", f"{url}/streamed", headers | {"Transfer-Encoding": "chunked"}, twice)).status == 200
    assert keys(s3, bucket) == ["form", "streamed"]
    assert read(s3, bucket, "form") == read(s3, bucket, "streamed") == body
    assert "ContentEncoding" not in s3.head_object(Bucket=bucket, Key="form")


@pytest.mark.parametrize("origin", [{}, {"Origin": "https://www.ada.example"}, {"Origin": "https://other.example"}])
def test_an_answer_that_a_browser_keeps_varies_by_origin(s3, bucket, url, origin):
    """A page shows a picture, which sends no Origin. A script that then fetches it must not get that answer."""
    rule = {"AllowedOrigins": ["https://www.ada.example"], "AllowedMethods": ["GET"]}
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [rule]})
    s3.put_object(Bucket=bucket, Key="cat.jpg", Body=b"a photo", ACL="public-read")
    (names,) = send("GET", f"{url}/cat.jpg", origin).headers.get_all("Vary")
    assert "Origin" in names.split(", ")


def test_a_copy_that_asks_for_a_checksum_gets_that_of_the_whole_file(s3, bucket):
    bodies = os.urandom(5 * MIB), b"the end"
    upload, parts = upload_parts(s3, bucket, bodies, ChecksumAlgorithm="SHA256")
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    whole = encoded(hashlib.sha256(b"".join(bodies)).digest())
    for key in "copy", "film":
        copied = s3.copy_object(Bucket=bucket, Key=key, CopySource=f"{bucket}/film", ChecksumAlgorithm="SHA256")
        assert copied["CopyObjectResult"]["ChecksumSHA256"] == whole
        assert s3.head_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")["ChecksumSHA256"] == whole


def test_a_batch_deletes_objects_whose_version_id_is_empty(s3, bucket):
    """MinIO's JavaScript client sends that. Under versioning it destroys no version."""
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    s3.put_object(Bucket=bucket, Key="cat.jpg", Body=b"a photo")
    deleted = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "cat.jpg", "VersionId": ""}]})["Deleted"]
    assert deleted[0]["DeleteMarker"] and not keys(s3, bucket)
    assert len(s3.list_object_versions(Bucket=bucket)["Versions"]) == 1


def test_a_forms_policy_may_write_its_sizes_as_text(cluster, bucket, url):
    def post(most, file):
        conditions = [{"bucket": bucket}, {"key": "sent"}, ["content-length-range", "0", most]]
        policy = encoded(json.dumps({"expiration": "2099-01-01T00:00:00Z", "conditions": conditions}).encode())
        signature = encoded(hmac.digest(cluster.key["secret_access_key"].encode(), policy.encode(), "sha1"))
        fields = {"AWSAccessKeyId": cluster.key["access_key_id"], "policy": policy, "signature": signature}
        posted = post_form(url, {"key": "sent"} | fields, file)
        return posted.code or posted.status

    assert post("7", b"a photo") == 204
    assert [post("6", b"a photo"), post("7 MB", b"a photo")] == ["EntityTooLarge", "InvalidPolicyDocument"]


def test_an_upload_is_completed_under_the_name_that_some_sdks_give_its_list(cluster, s3, bucket, url):
    upload, (part,) = upload_parts(s3, bucket, [b"a film"])
    listed = f"<Part><PartNumber>1</PartNumber><ETag>{part['ETag']}</ETag></Part>"
    body = f"<CompletedMultipartUpload>{listed}</CompletedMultipartUpload>".encode()
    assert signed(cluster.key, "POST", f"{url}/film?uploadId={upload['UploadId']}", body=body).status == 200
    assert read(s3, bucket, "film") == b"a film"


@pytest.mark.parametrize("is_versioned", [False, True])
@pytest.mark.parametrize("name", CLASSES)
def test_a_storage_class_is_said_back(s3, bucket, name, is_versioned):
    if is_versioned:
        s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    s3.put_object(Bucket=bucket, Key="put", Body=b"a photo", StorageClass=name)
    s3.put_object_tagging(Bucket=bucket, Key="put", Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    upload, parts = upload_parts(s3, bucket, [b"a film"], StorageClass=name)
    assert s3.list_parts(**upload)["StorageClass"] == name
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/put")
    s3.put_object(Bucket=bucket, Key="changed", Body=b"a photo")
    s3.copy_object(Bucket=bucket, Key="changed", CopySource=f"{bucket}/changed", StorageClass=name)

    classes = {"put": name, "film": name, "changed": name, "copy": "STANDARD"}
    assert {it["Key"]: it["StorageClass"] for it in s3.list_objects_v2(Bucket=bucket)["Contents"]} == classes
    versions = s3.list_object_versions(Bucket=bucket)["Versions"]
    assert {it["Key"]: it["StorageClass"] for it in versions if it["IsLatest"]} == classes
    for key, expected in classes.items():
        assert s3.head_object(Bucket=bucket, Key=key).get("StorageClass", "STANDARD") == expected
        shown = s3.get_object_attributes(Bucket=bucket, Key=key, ObjectAttributes=["StorageClass"])
        assert shown["StorageClass"] == expected
