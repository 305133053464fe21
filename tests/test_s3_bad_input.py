"""A bad request gets S3's own error code and stores nothing, and what is not supported is never ignored."""

import base64
import hashlib
import random
import socket
import zlib
from datetime import datetime, timedelta, timezone
from email.utils import formatdate

import pytest
from wire import MIB, Signer, answer, begin, keys, peak_memory, post_form, read, refused, send, signed

SIGNED_CHUNKS = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
SIZES = pytest.mark.parametrize("size", [100, 3 * MIB])


@pytest.fixture
def url(cluster, s3, bucket):
    """Of an object that must come through the test unchanged, and alone."""
    s3.put_object(Bucket=bucket, Key="k", Body=b"as it was")
    yield f"{cluster.nodes[0].s3_url}/{bucket}/k"
    assert (keys(s3, bucket), read(s3, bucket, "k")) == (["k"], b"as it was")


def b64(data):
    return base64.b64encode(data).decode()


@SIZES
@pytest.mark.parametrize(
    "headers, code",
    [
        ({"Content-MD5": b64(bytes(16))}, "BadDigest"),
        ({"Content-MD5": "short"}, "InvalidDigest"),
        ({"x-amz-checksum-sha256": b64(bytes(32))}, "BadDigest"),
        ({"x-amz-checksum-crc32": "AAAAAA==", "x-amz-checksum-crc32c": "AAAAAA=="}, "InvalidRequest"),
        ({"x-amz-trailer": "x-amz-checksum-crc32"}, "InvalidRequest"),
        ({"X-Amz-Content-SHA256": hashlib.sha256(b"other").hexdigest()}, "XAmzContentSHA256Mismatch"),
        ({"x-amz-decoded-content-length": 50}, "IncompleteBody"),
        ({"x-amz-meta-long": "x" * 9000}, "MetadataTooLarge"),
        ({"x-amz-tagging": "a=1&a=2"}, "InvalidTag"),
        ({"x-amz-acl": "everybody"}, "InvalidArgument"),
    ],
)
def test_a_put_that_contradicts_itself(cluster, url, size, headers, code):
    assert signed(cluster.key, "PUT", url, headers, random.randbytes(size)).code == code


def test_wrong_signatures(cluster, url):
    assert signed(cluster.key | {"secret_access_key": "wrong"}, "PUT", url).code == "SignatureDoesNotMatch"
    assert signed(cluster.key | {"access_key_id": "CK" + "A" * 18}, "PUT", url).code == "InvalidAccessKeyId"
    assert send("PUT", url).code == "AccessDenied"


@pytest.mark.parametrize("minutes", [-16, 16])
def test_a_request_dated_too_far_off(cluster, url, minutes):
    headers = Signer(cluster.key, "PUT", url).headers
    date = datetime.now(timezone.utc) + timedelta(minutes=minutes)
    assert send("PUT", url, headers | {"X-Amz-Date": date.strftime("%Y%m%dT%H%M%SZ")}).code == "RequestTimeTooSkewed"


def test_a_signed_request_cannot_be_altered(cluster, url):
    headers = Signer(cluster.key, "PUT", url + "2", {"x-amz-meta-a": "1"}).headers
    for method, target, changes in [
        ("PUT", url, {}),
        ("DELETE", url + "2", {}),
        ("PUT", url + "2?tagging", {}),
        ("PUT", url + "2", {"x-amz-meta-a": "2"}),
        ("PUT", url + "2", {"x-amz-acl": "public-read"}),
        ("PUT", url + "2", {"Host": "elsewhere"}),
        ("PUT", url + "2", {"X-Amz-Content-SHA256": hashlib.sha256().hexdigest()}),
    ]:
        assert send(method, target, headers | changes).status == 403, (method, target, changes)


def test_mangled_requests_never_get_in_and_never_break_the_node(cluster, s3, bucket, url):
    """Fuzzes everything before an operation. Each request starts as one signed with a wrong secret."""
    dice, forger = random.Random(1), cluster.key | {"secret_access_key": "wrong"}
    noise = [
        "",
        "%",
        "%00",
        "%ff",
        "&",
        "=",
        ";",
        ",",
        "/",
        ":",
        "-1",
        "9" * 20,
        "é",
        "&acl",
        "&Signature",
        "&X-Amz-Signature=",
        "AWS ",
        "STREAMING-",
    ]

    def mangled(text):
        start = dice.randrange(len(text) + 1)
        return text[:start] + dice.choice(noise) + text[start + dice.choice([0, 1, 8, 99]) :]

    links = [
        cluster.s3(key=forger, signature_version=version).generate_presigned_url(
            "put_object", {"Bucket": bucket, "Key": "k"}
        )
        for version in ("s3", "s3v4")
    ]
    old_header = {"Authorization": f"AWS {forger['access_key_id']}:{b64(bytes(20))}", "Date": formatdate(usegmt=True)}
    extras = {"Origin": "http://a", "x-amz-tagging": "a=b", "x-amz-copy-source": f"{bucket}/k", "Range": "bytes=0-1"}
    for _ in range(2000):
        extra = dict(dice.sample(sorted(extras.items()), 1))
        target, headers = dice.choice(
            [
                (url, Signer(forger, "PUT", url, extra).headers),
                (url, old_header | extra),
                *((link, {}) for link in links),
            ]
        )
        if headers and dice.random() < 0.8:
            name = dice.choice(sorted(headers))
            headers = headers | {name: mangled(headers[name])}
        else:
            target = f"{cluster.nodes[0].s3_url}/{mangled(target.split('/', 3)[3])}"
        status = send(dice.choice(["PUT", "GET", "DELETE", "POST"]), target, headers).status
        assert 400 <= status < 500 or status == 501, (target, headers)


@SIZES
def test_a_body_that_breaks_off(cluster, url, size):
    connection = begin("PUT", url, Signer(cluster.key, "PUT", url, {"Content-Length": size + 1}).headers, bytes(size))
    connection.shutdown(socket.SHUT_WR)
    assert answer(connection).code == "IncompleteBody"


def in_chunks(key, url, length, payload=SIGNED_CHUNKS, **headers):
    return Signer(
        key, "PUT", url, {"Content-Encoding": "aws-chunked", "x-amz-decoded-content-length": length} | headers, payload
    )


def test_signed_chunks(cluster, s3, bucket, url):
    def put(url, length, chunks, tamper=lambda body: body):
        signer = in_chunks(cluster.key, url, length)
        return send("PUT", url, signer.headers, tamper(b"".join(map(signer.chunk, chunks))))

    assert put(url + "2", 6, [b"abc", b"def", b""]).status == 200
    assert read(s3, bucket, "k2") == b"abcdef"
    s3.delete_object(Bucket=bucket, Key="k2")
    assert put(url, 6, [b"abc", b"XYZ", b""], lambda body: body.replace(b"XYZ", b"XYz")).code == "SignatureDoesNotMatch"
    assert put(url, 6, [b"abc"]).code == "IncompleteBody"
    assert put(url, 6, [b"abc", b""]).code == "IncompleteBody"
    assert put(url, 3, [b"abc", b"def", b""]).code == "IncompleteBody"


def test_signed_chunks_may_have_a_condition(cluster, s3, bucket, url):
    def create(url):
        signer = in_chunks(cluster.key, url, 3, **{"If-None-Match": "*"})
        return send("PUT", url, signer.headers, signer.chunk(b"abc") + signer.chunk(b"")).status

    assert [create(url), create(url + "2")] == [412, 200]
    s3.delete_object(Bucket=bucket, Key="k2")


@pytest.mark.parametrize("end", [b"\r\n", b"\n\r\n"], ids=["as Amazon's SDKs end it", "as minio-go ends it"])
def test_a_signed_trailer(cluster, s3, bucket, url, end):
    def put(url, summed, tamper=lambda signature: signature):
        signer = in_chunks(cluster.key, url, 3, f"{SIGNED_CHUNKS}-TRAILER", **{"x-amz-trailer": "x-amz-checksum-crc32"})
        chunks = signer.chunk(b"abc") + signer.chunk(b"").removesuffix(b"\r\n")
        line = f"x-amz-checksum-crc32:{b64(zlib.crc32(summed).to_bytes(4, 'big'))}".encode()
        signature = b"x-amz-trailer-signature:%s\r\n" % signer.sign_next("TRAILER", line + b"\n")
        return send("PUT", url, signer.headers, chunks + line + end + tamper(signature) + b"\r\n")

    assert put(url + "2", b"abc").status == 200
    assert read(s3, bucket, "k2") == b"abc"
    s3.delete_object(Bucket=bucket, Key="k2")
    assert put(url, b"other").code == "BadDigest"
    assert put(url, b"abc", lambda _: b"").code == "SignatureDoesNotMatch"
    assert put(url, b"abc", lambda signature: signature.replace(b":", b":0")).code == "SignatureDoesNotMatch"


def test_an_upload_without_a_length_is_not_stored_empty(cluster, s3, bucket, url):
    upload = s3.create_multipart_upload(Bucket=bucket, Key="k")["UploadId"]
    for target in url, f"{url}?partNumber=1&uploadId={upload}":
        refusal = answer(begin("PUT", target, Signer(cluster.key, "PUT", target).headers, b"a body"))
        assert (refusal.status, refusal.code) == (411, "MissingContentLength")


@pytest.mark.parametrize("encoding", ["aws-chunked", "gzip, AWS-chunked"])
def test_chunks_that_the_signature_does_not_announce_are_not_stored_with_their_framing(cluster, url, encoding):
    signer = Signer(cluster.key, "PUT", url, {"Content-Encoding": encoding})
    assert send("PUT", url, signer.headers, b"3\r\nabc\r\n0\r\n\r\n").code == "InvalidArgument"


def test_a_huge_signed_chunk_is_refused_before_it_is_read(cluster, url):
    signer = in_chunks(cluster.key, url, 400 * MIB)
    start = f"{400 * MIB:x};chunk-signature={'0' * 64}\r\n".encode()
    assert answer(begin("PUT", url, signer.headers | {"Content-Length": 401 * MIB}, start)).code == "EntityTooLarge"


@SIZES
def test_trailing_checksums(cluster, s3, bucket, url, size):
    body = random.randbytes(size)

    def put(url, trailer):
        signer = in_chunks(
            cluster.key, url, size, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", **{"x-amz-trailer": "x-amz-checksum-crc32"}
        )
        return send("PUT", url, signer.headers, f"{size:x}\r\n".encode() + body + f"\r\n0\r\n{trailer}\r\n".encode())

    assert put(url + "2", f"x-amz-checksum-crc32:{b64(zlib.crc32(body).to_bytes(4, 'big'))}\r\n").status == 200
    assert read(s3, bucket, "k2") == body
    s3.delete_object(Bucket=bucket, Key="k2")
    assert put(url, "x-amz-checksum-crc32:AAAAAA==\r\n").code == "BadDigest"
    assert put(url, "").status == 400


def test_bad_names(cluster, url):
    node = cluster.nodes[0].s3_url
    assert signed(cluster.key, "PUT", url + "x" * 1024).code == "KeyTooLongError"
    assert signed(cluster.key, "PUT", url + "%ff").code == "InvalidURI"
    for name in ("ab", "UPPER", "under_score", "192.168.0.1", "x" * 64):
        assert signed(cluster.key, "PUT", f"{node}/{name}").code == "InvalidBucketName", name


def test_bad_xml(cluster, url):
    def delete(body, headers=(), **options):
        return signed(cluster.key, "POST", url.removesuffix("/k") + "?delete", headers, body, **options).code

    good = b"<Delete><Object><Key>k</Key></Object></Delete>"
    assert delete(good[:-3]) == "MalformedXML"
    assert delete(good, {"Content-MD5": b64(bytes(16))}) == "BadDigest"
    assert delete(good, {"x-amz-checksum-crc32": "AAAAAA=="}) == "BadDigest"
    assert delete(good, payload=hashlib.sha256(b"other").hexdigest()) == "XAmzContentSHA256Mismatch"
    assert delete(b'<!DOCTYPE d [<!ENTITY e "k">]><Delete><Object><Key>&e;</Key></Object></Delete>') == "MalformedXML"
    assert delete(b"<Delete>" + b"<Object>" * 300_000) == "MalformedXML"
    assert delete(good + b" " * 4 * MIB) == "MaxMessageLengthExceeded"


def test_oversized_forms_and_heads_cost_little_memory(cluster, url):
    node, bucket_url = cluster.nodes[0], url.removesuffix("/k")
    before = peak_memory(node)
    for start in (b'--edge\r\nContent-Disposition: form-data; name="key"\r\n\r\n', b"--edge\r\nendless: "):
        connection = begin(
            "POST", bucket_url, {"Content-Type": "multipart/form-data; boundary=edge", "Content-Length": 1 << 30}, start
        )
        connection.sendall(b"x" * MIB)
        assert answer(connection).status == 400
    assert (
        post_form(bucket_url, {f"field-{number}": "" for number in range(5000)}).code
        == "MaxPostPreDataLengthExceededError"
    )
    assert send("GET", url, {"x-long": "x" * MIB}).status == 431
    assert peak_memory(node) - before < 64 * MIB


@pytest.mark.parametrize(
    "method, query, headers",
    [
        ("PUT", "", {"x-amz-server-side-encryption": "AES256"}),
        ("PUT", "", {"x-amz-server-side-encryption-aws-kms-key-id": "key"}),
        ("PUT", "", {"x-amz-object-lock-for-ever": "ON"}),
        ("PUT", "", {"x-amz-storage-class": "GLACIER"}),
        ("PUT", "", {"x-amz-write-offset-bytes": "9"}),
        ("PUT", "", {"x-amz-grant-read": "id=somebody"}),
        ("PUT", "?x-amz-server-side-encryption=AES256", {}),
        ("POST", "?uploads", {"x-amz-server-side-encryption": "aws:kms"}),
        ("PUT", "?torrent", {}),
    ],
)
def test_what_is_not_supported_for_objects(cluster, url, method, query, headers):
    assert signed(cluster.key, method, url + query, headers).status == 501


def test_what_is_not_supported_for_buckets(s3, bucket, url):
    moving = {"Status": "Enabled", "Prefix": "", "Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}
    by_time = '{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "*", "Resource": "*", "Condition": {"DateLessThan": {"aws:CurrentTime": "2030-01-01T00:00:00Z"}}}}'
    for operation, options in [
        (s3.put_bucket_logging, {"BucketLoggingStatus": {}}),
        (s3.put_bucket_lifecycle_configuration, {"LifecycleConfiguration": {"Rules": [moving]}}),
        (s3.put_bucket_policy, {"Policy": by_time}),
    ]:
        with refused("NotImplemented"):
            operation(Bucket=bucket, **options)


@pytest.mark.parametrize(
    "method, query, headers, body, code",
    [
        ("PUT", "?tagging&acl", {}, b"", "NotImplemented"),
        ("PUT", "?x-id=UploadPart", {}, b"part", "InvalidRequest"),
        ("PUT", "?X-Amz-Write-Offset-Bytes=9", {}, b"more", "NotImplemented"),
        ("PUT", "?x-amz-acl=private", {"x-amz-acl": "public-read"}, b"", "InvalidArgument"),
        ("PUT", "", {"Content-Range": "bytes 2-3/9"}, b"xx", "NotImplemented"),
        ("PUT", "", {"x-amz-rename-source": "other"}, b"", "NotImplemented"),
        ("PUT", "", {"x-amz-copy-source-range": "bytes=0-1"}, b"", "NotImplemented"),
        ("PUT", "", {"x-amz-tagging": "a=%ff"}, b"", "InvalidTag"),
        ("PUT", "", {"x-amz-tagging": "a=%01"}, b"", "InvalidTag"),
        ("PUT", "%01", {}, b"", "InvalidArgument"),
        ("DELETE", "?tagging=no", {}, b"", "NotImplemented"),
        ("DELETE", "?versionId=null&versionId=null", {}, b"", "InvalidArgument"),
        ("DELETE", "?%01", {}, b"", "NotImplemented"),
        ("DELETE", "", {"Range": "bytes=0-1"}, b"", "NotImplemented"),
        ("DELETE", "", {}, b"<Tagging/>", "UnexpectedContent"),
    ],
)
def test_a_change_that_is_not_wholly_understood(cluster, url, method, query, headers, body, code):
    assert signed(cluster.key, method, url + query, headers, body).code == code


@pytest.mark.parametrize(
    "rule",
    [
        "<Filter>tmp/</Filter><Expiration><Days>1</Days></Expiration>",
        '<Filter Prefix="tmp/"/><Expiration><Days>1</Days></Expiration>',
        "<Filter><Prefix><?x tmp/?></Prefix></Filter><Expiration><Days>1</Days></Expiration>",
        "<Filter/><Expiration><Days>1e3</Days></Expiration>",
        "<Filter/><Expiration><Days>1</Days></Expiration></Rule><Prefix>tmp/</Prefix><Rule>",
    ],
)
def test_xml_that_is_not_wholly_understood(cluster, url, rule):
    rules = f"<LifecycleConfiguration><Rule><Status>Enabled</Status>{rule}</Rule></LifecycleConfiguration>"
    assert signed(cluster.key, "PUT", url.removesuffix("/k") + "?lifecycle", body=rules.encode()).code == "MalformedXML"


def test_every_way_to_write_text_in_xml_names_the_same_key(cluster, s3, bucket, url):
    s3.put_object(Bucket=bucket, Key="k<&\r\U0001f600", Body=b"")
    key = "k<!-- no part of it --><![CDATA[<]]>&amp;&#13;&#x1F600;"
    body = f"\ufeff<?xml version='1.0' encoding='utf8'?>\r\n<Delete>\r\n<Object><Key>{key}</Key></Object></Delete>"
    assert signed(cluster.key, "POST", url.removesuffix("/k") + "?delete", body=body.encode()).status == 200


def test_a_policy_with_a_field_twice(s3, bucket):
    twice = '{"Statement": {"Effect": "Deny", "Effect": "Allow", "Principal": "*", "Action": "*", "Resource": "*"}}'
    with refused("MalformedPolicy"):
        s3.put_bucket_policy(Bucket=bucket, Policy=twice)


@pytest.mark.parametrize("method, query", [("POST", "?delete"), ("POST", "/k?uploadId=1"), ("PUT", "?policy"), ("PUT", "")])
def test_rights_are_judged_before_a_body_is_read(cluster, url, method, query):
    """The body never comes, so waiting for it would end in RequestTimeout."""
    assert answer(begin(method, url.removesuffix("/k") + query, {"Content-Length": 1000})).code == "AccessDenied"
