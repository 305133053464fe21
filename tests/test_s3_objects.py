"""Objects of every size and shape, written through one node and read through another."""

import base64
import hashlib
import io
import random
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_for
from wire import MIB, Signer, answer, begin, keys, peak_memory, read, refused, signed

SECRET = {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": b"k" * 32}


@pytest.fixture
def far(cluster):
    return cluster.s3(cluster.nodes[2])


def upload_in_parts(s3, bucket, key, bodies, begin_with=(), **each):
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **dict(begin_with), **each)["UploadId"]
    tags = [
        s3.upload_part(**upload, PartNumber=number, Body=body, **each)["ETag"] for number, body in enumerate(bodies, 1)
    ]
    parts = [{"PartNumber": number, "ETag": tag} for number, tag in enumerate(tags, 1)]
    return s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


@pytest.mark.parametrize("secret", [{}, SECRET], ids=["plain", "encrypted"])
@pytest.mark.parametrize("size", [0, 1, 16384, 16385, MIB - 1, MIB, MIB + 1, 65 * MIB + 5])
def test_sizes_around_every_boundary(s3, far, bucket, size, secret):
    body = random.randbytes(size)
    etag = s3.put_object(Bucket=bucket, Key="k", Body=body, **secret)["ETag"]
    assert (etag == f'"{hashlib.md5(body).hexdigest()}"') == (not secret)
    assert read(far, bucket, "k", **secret) == body
    for first, last in [(0, 0), (size - 1, size + 9), (size // 2, size // 2 + MIB)] if size else []:
        assert read(far, bucket, "k", Range=f"bytes={first}-{last}", **secret) == body[first : last + 1]
    with refused("InvalidRange"):
        read(far, bucket, "k", Range=f"bytes={size}-", **secret)


def test_ranges_and_conditions_are_read_as_http_says(cluster, s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="k", Body=b"0123456789")["ETag"]
    for headers, status, body in [
        ({"Range": "bytes=-3"}, 206, b"789"),
        ({"Range": f"bytes=4-{2**63}"}, 206, b"456789"),
        ({"Range": f"bytes=4-{10**30}"}, 206, b"456789"),
        ({"Range": f"bytes=-{10**30}"}, 206, b"0123456789"),
        ({"Range": "Bytes= 4-5,"}, 206, b"45"),
        ({"Range": "bytes=5-2"}, 200, b"0123456789"),
        ({"Range": "bytes=0-1,4-5"}, 200, b"0123456789"),
        ({"If-None-Match": f'"other", W/{etag}'}, 304, b""),
        ({"If-Modified-Since": "yesterday"}, 200, b"0123456789"),
    ]:
        served = signed(cluster.key, "GET", f"{cluster.nodes[0].s3_url}/{bucket}/k", headers)
        assert (served.status, served.body) == (status, body), headers


def test_a_long_block_list_survives_copying_tagging_and_the_deletion_of_its_source(s3, far, bucket):
    bodies = [random.randbytes(size) for size in (40 * MIB + 1, 30 * MIB, 7)]
    whole = upload_in_parts(s3, bucket, "source", bodies)
    far.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/source")
    s3.delete_object(Bucket=bucket, Key="source")
    before = s3.head_object(Bucket=bucket, Key="copy")
    far.put_object_tagging(Bucket=bucket, Key="copy", Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    after = s3.get_object(Bucket=bucket, Key="copy")
    assert (after["ETag"], after["LastModified"], after["TagCount"]) == (whole["ETag"], before["LastModified"], 1)
    assert after["Body"].read() == b"".join(bodies)
    assert [read(s3, bucket, "copy", PartNumber=number) for number in (2, 3)] == bodies[1:]


def test_encrypted_parts_are_read_across_their_edges_and_stored_unreadable(cluster, s3, far, bucket):
    marker = b"plain words that no disk may hold"
    bodies = [random.randbytes(5 * MIB + 3) + marker, marker]
    upload_in_parts(s3, bucket, "k", bodies, **SECRET)
    s3.put_object(Bucket=bucket, Key="small", Body=marker, **SECRET)
    assert read(far, bucket, "k", Range=f"bytes={5 * MIB}-", **SECRET) == b"".join(bodies)[5 * MIB :]
    with refused("InvalidRequest"):
        read(far, bucket, "k")
    with refused("InvalidArgument"):
        read(far, bucket, "k", **SECRET | {"SSECustomerKey": b"x" * 32})

    def on_disk(text):
        files = (path for folder in ("meta", "blocks") for path in (cluster.nodes[0].dir / folder).rglob("*"))
        return any(text in path.read_bytes() for path in files if path.is_file())

    s3.put_object(Bucket=bucket, Key="control", Body=b"plain words that a disk does hold")
    wait_for("the search to find what is not encrypted", lambda: on_disk(b"plain words that a disk does hold"))
    assert not on_disk(marker) and not on_disk(SECRET["SSECustomerKey"])


def test_a_body_streams_in_bounded_memory(new_cluster):
    cluster = new_cluster().form()
    node, bucket, piece, count = cluster.nodes[0], cluster.new_bucket(), random.randbytes(MIB), 1024
    url, before = f"{node.s3_url}/{bucket}/big", peak_memory(node)
    connection = begin("PUT", url, Signer(cluster.key, "PUT", url, {"Content-Length": count * MIB}).headers)
    for _ in range(count):
        connection.sendall(piece)
    assert answer(connection).status == 200
    body = cluster.s3().get_object(Bucket=bucket, Key="big")["Body"]
    assert sum(chunk == piece for chunk in body.iter_chunks(MIB)) == count
    assert peak_memory(node) - before < count * MIB / 3


@pytest.mark.parametrize(
    "key", ["x" * 1024, "é" * 512, "照片/😺 +%2F?#&.jpg", "a//b/../c/", "/leading", "tab\tand\nline"]
)
def test_unusual_keys(s3, far, bucket, key):
    upload_in_parts(s3, bucket, key, [b"body"])
    assert (keys(far, bucket), read(far, bucket, key)) == ([key], b"body")
    far.delete_object(Bucket=bucket, Key=key)
    assert keys(s3, bucket) == []


def expected_listing(names, prefix, delimiter):
    def shown(name):
        cut = name.find(delimiter, len(prefix)) if delimiter else -1
        return name if cut < 0 else name[: cut + len(delimiter)]

    return sorted({shown(name) for name in names if name.startswith(prefix)}, key=str.encode)


@pytest.mark.parametrize(
    "operation, field",
    [
        ("list_objects", "Contents"),
        ("list_objects_v2", "Contents"),
        ("list_object_versions", "Versions"),
        ("list_multipart_uploads", "Uploads"),
    ],
)
def test_every_listing_agrees_with_a_model_at_any_page_size(s3, far, bucket, operation, field):
    dice = random.Random(operation)
    names = {"".join(dice.choices("ab/1", k=dice.randint(1, 5))) for _ in range(120)} - {"/"}
    store = s3.create_multipart_upload if field == "Uploads" else s3.put_object
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: store(Bucket=bucket, Key=name), names))
    for prefix, delimiter, size in [
        ("", "", 7),
        ("", "/", 1),
        ("a", "/", 3),
        ("b/", "1", 2),
        ("", "ab", 1000),
        ("c", "/", 5),
    ]:
        found = []
        for page in far.get_paginator(operation).paginate(
            Bucket=bucket, Prefix=prefix, Delimiter=delimiter, PaginationConfig={"PageSize": size}
        ):
            shown = [item["Key"] for item in page.get(field, [])] + [
                item["Prefix"] for item in page.get("CommonPrefixes", [])
            ]
            assert len(shown) == size or not page["IsTruncated"]
            found += sorted(shown)
        assert found == expected_listing(names, prefix, delimiter), (prefix, delimiter, size)


def test_several_uploads_of_one_key_are_paged_and_end_separately(s3, far, bucket):
    ids = {s3.create_multipart_upload(Bucket=bucket, Key="k")["UploadId"] for _ in range(3)}
    aborted = ids.pop()
    far.abort_multipart_upload(Bucket=bucket, Key="k", UploadId=aborted)
    pages = s3.get_paginator("list_multipart_uploads").paginate(Bucket=bucket, PaginationConfig={"PageSize": 1})
    assert sorted(upload["UploadId"] for page in pages for upload in page["Uploads"]) == sorted(ids)
    with refused("NoSuchUpload"):
        s3.upload_part(Bucket=bucket, Key="k", UploadId=aborted, PartNumber=1, Body=b"late")


# The checksums of b"123456789", as the algorithms' own references give them.
CHECK_VALUES = {
    "crc32": "cbf43926",
    "crc32c": "e3069283",
    "crc64nvme": "ae8b14860a799888",
    "xxhash64": "8cb841db40e6ae83",
    "xxhash3": "72dcb18b67a17dff",
    "xxhash128": "33119477ede5dcd5e9716427681d5860",
} | {name: hashlib.new(name, b"123456789").hexdigest() for name in ("md5", "sha1", "sha256", "sha512")}


@pytest.mark.parametrize("algorithm", CHECK_VALUES)
def test_every_kind_of_checksum_is_verified_and_kept(cluster, bucket, algorithm):
    url, header = f"{cluster.nodes[0].s3_url}/{bucket}/k", f"x-amz-checksum-{algorithm}"
    claim = {header: base64.b64encode(bytes.fromhex(CHECK_VALUES[algorithm])).decode()}
    assert signed(cluster.key, "PUT", url, claim, b"123456789").status == 200
    assert signed(cluster.key, "PUT", url, claim, b"123456780").code == "BadDigest"
    served = signed(cluster.key, "GET", url, {"x-amz-checksum-mode": "ENABLED"})
    assert (served.body, served.headers[header]) == (b"123456789", claim[header])


def test_a_whole_object_crc_is_made_from_its_parts(s3, bucket):
    bodies = [random.randbytes(5 * MIB), b"tail"]
    done = upload_in_parts(s3, bucket, "k", bodies, {"ChecksumAlgorithm": "CRC32", "ChecksumType": "FULL_OBJECT"})
    assert base64.b64decode(done["ChecksumCRC32"]) == zlib.crc32(b"".join(bodies)).to_bytes(4, "big")


def test_a_bucket_made_again_is_empty_and_belongs_to_its_new_owner(cluster, s3, far, bucket):
    s3.upload_fileobj(io.BytesIO(b"old"), bucket, "k")
    with refused("BucketNotEmpty"):
        far.delete_bucket(Bucket=bucket)
    s3.delete_object(Bucket=bucket, Key="k")
    s3.create_multipart_upload(Bucket=bucket, Key="unfinished")
    far.delete_bucket(Bucket=bucket)
    with refused("NoSuchBucket"):
        s3.put_object(Bucket=bucket, Key="k")
    assert bucket not in [item["Name"] for item in s3.list_buckets()["Buckets"]]

    other = cluster.s3(key=cluster.new_key("next owner"))
    other.create_bucket(Bucket=bucket)
    assert keys(other, bucket) == [] and "Uploads" not in other.list_multipart_uploads(Bucket=bucket)
    with refused("AccessDenied"):
        s3.put_object(Bucket=bucket, Key="k")


@pytest.mark.parametrize("size", [100, 6 * MIB])
def test_a_node_that_has_taken_a_part_takes_none_for_another_key_or_after_an_abort_elsewhere(s3, far, bucket, size):
    upload = {"Bucket": bucket, "Key": "film"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    part = {**upload, "PartNumber": 1, "Body": bytes(size)}
    s3.upload_part(**part)
    with refused("NoSuchUpload"):
        s3.upload_part(**{**part, "Key": "other", "Body": b"x"})
    far.abort_multipart_upload(**upload)
    with refused("NoSuchUpload"):
        s3.upload_part(**part)
