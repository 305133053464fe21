"""What members' tools are told, in corners of S3."""

import os
import subprocess
import sys
import time
from collections import Counter
from email.utils import formatdate
from pathlib import Path
from urllib.parse import parse_qsl, urlencode, urlsplit

import pytest
from support.boto import client, status
from support.harness import STRANGER, each, eventually, need, slow, with_control
from support.steps import EVENLY_APART, set_versioning


@with_control
def test_a_copy_onto_itself_begins_again(new_cluster, control):
    """Two sites set one object's metadata at once. The control gives each an object of its own."""
    lyon, gent, _ = new_cluster(delays_ms=EVENLY_APART).nodes
    statuses = Counter()
    for round in range(5):
        paths = {lyon: f"/photos/a{round}", gent: f"/photos/{'b' if control else 'a'}{round}"}
        need(all(lyon.s3("PUT", path, b"x").status == 200 for path in paths.values()), "its objects")

        def copy(node):
            headers = {"x-amz-copy-source": paths[node], "x-amz-metadata-directive": "REPLACE", "x-amz-meta-by": node.zone}
            return node.s3("PUT", paths[node], headers=headers).status

        statuses.update(each(copy, paths))
    assert set(statuses) == {200}, statuses


@with_control
def test_a_link_to_one_version_opens_no_other(lyon, control):
    s3 = client(lyon)
    need(set_versioning(lyon, "Enabled").status == 200, "versioning")
    shared = s3.put_object(Bucket="photos", Key="doc", Body=b"shared")["VersionId"]
    s3.put_object(Bucket="photos", Key="doc", Body=b"secret")
    wanted = {"Bucket": "photos", "Key": "doc", "VersionId": shared, "ResponseContentDisposition": "attachment"}
    query = dict(parse_qsl(urlsplit(s3.generate_presigned_url("get_object", wanted)).query))
    if not control:
        query["response-content-disposition"] += "&versionId=" + query.pop("versionId")
    reply = lyon.s3("GET", "/photos/doc?" + urlencode(query), key=STRANGER)
    assert reply == (200, b"shared") if control else reply.body != b"secret"


@slow
@with_control
def test_sync_uploads_a_file_that_changed_during_its_last_upload(lyon, tmp_path, control):
    """The control changes it after that upload."""
    s3, key = client(lyon), lyon.cluster.key
    (folder := tmp_path / "files").mkdir()
    (disk := folder / "disk.img").write_bytes(os.urandom(24 << 20))
    (config := tmp_path / "config").write_text("[default]\ns3 =\n  max_bandwidth = 3MB/s\n  max_concurrent_requests = 1\n")
    env = {"AWS_ACCESS_KEY_ID": key.access_key, "AWS_SECRET_ACCESS_KEY": key.secret_key, "AWS_DEFAULT_REGION": "us-east-1"}
    sync = [Path(sys.executable).with_name("aws"), "--endpoint-url", f"http://127.0.0.1:{lyon.port}"]
    sync += ["s3", "sync", "--quiet", folder, "s3://photos"]

    def has_first_part():
        uploads = s3.list_multipart_uploads(Bucket="photos").get("Uploads", [])
        return any(s3.list_parts(Bucket="photos", Key="disk.img", UploadId=it["UploadId"]).get("Parts") for it in uploads)

    first = subprocess.Popen(sync, env=env | {"AWS_CONFIG_FILE": config})
    need(eventually(has_first_part, 30), "a first part")
    if control:
        first.wait()
    time.sleep(1)
    with disk.open("r+b") as file:
        file.write(b"new bytes")
    need(first.wait() == 0 and subprocess.run(sync, env=env).returncode == 0, "both runs to succeed")
    assert lyon.s3("GET", "/photos/disk.img").body[:9] == b"new bytes"


@pytest.mark.parametrize("versioning", [None, "Enabled"])
def test_an_object_shows_the_start_of_its_upload_and_misleads_no_cache(lyon, versioning):
    """One key is new. The others are written just before their uploads begin, or while those are open."""
    s3, cached, uploads = client(lyon), {}, {}
    need(not versioning or eventually(lambda: set_versioning(lyon, versioning).status == 200, 30), "versioning")

    def shown(key):
        return s3.head_object(Bucket="photos", Key=key)["LastModified"]

    def put(key):
        s3.put_object(Bucket="photos", Key=key, Body=b"old")
        cached[key] = shown(key)

    def status(key, header, date):
        return lyon.s3("GET", f"/photos/{key}", b"", {header: formatdate(date.timestamp(), usegmt=True), "Range": "bytes=1-"}).status

    put("before")
    for key in "before", "deleted", "during", "new":
        uploads[key] = s3.create_multipart_upload(Bucket="photos", Key=key)["UploadId"]
    began = {it["Key"]: it["Initiated"].replace(microsecond=0) for it in s3.list_multipart_uploads(Bucket="photos")["Uploads"]}
    put("deleted")
    s3.delete_object(Bucket="photos", Key="deleted")
    need(eventually(lambda: put("during") or cached["during"] > began["new"], 20), "a later second")
    need(eventually(lambda: put("clock") or cached["clock"] > cached["during"], 20), "a later second")
    for key, upload_id in uploads.items():
        upload = {"Bucket": "photos", "Key": key, "UploadId": upload_id}
        part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"new")["ETag"]}
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        assert shown(key) == began[key]
        s3.put_object_tagging(Bucket="photos", Key=key, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        assert shown(key) == began[key]
        assert status(key, "If-Unmodified-Since", began[key]) in ({206} if key == "new" else {206, 412} if key == "before" else {412})

    for listed in s3.list_objects_v2(Bucket="photos")["Contents"], s3.list_object_versions(Bucket="photos")["Versions"]:
        assert {it["Key"]: it["LastModified"].replace(microsecond=0) for it in listed if "-" in it["ETag"]} == began
    for key in "before", "deleted", "during":
        assert (status(key, "If-Modified-Since", cached[key]), status(key, "If-Range", cached[key])) == (206, 200), key
    assert status("during", "If-Unmodified-Since", cached["during"]) == 412
    assert (status("new", "If-Modified-Since", began["new"]), status("new", "If-Range", began["new"])) == (304, 206)
    s3.delete_object(Bucket="photos", Key="new", IfMatchLastModifiedTime=began["new"])


@with_control
def test_a_part_is_read_by_the_number_that_it_is_listed_with(lyon, control):
    s3, name = client(lyon), {"Bucket": "photos", "Key": "film"}
    upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    parts = [
        {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=bytes((5 << 20) + number))["ETag"]}
        for number in ((1, 2, 3) if control else (1, 3, 5))
    ]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    for part in s3.get_object_attributes(**name, ObjectAttributes=["ObjectParts"])["ObjectParts"]["Parts"]:
        assert s3.head_object(**name, PartNumber=part["PartNumber"])["ContentLength"] == part["Size"], part


@with_control
def test_an_add_only_key_gets_200_only_for_the_bytes_that_are_held(lyon, control):
    """The two bodies have the same MD5, and those of the control do not."""
    made = client(lyon, "iam").create_access_key(UserName="add-only")["AccessKey"]
    s3 = client(lyon, key=(made["AccessKeyId"], made["SecretAccessKey"]))
    first = b"TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
    second = first.replace(b"4hAc", b"4hBc" if control else b"4hEc")
    need(status(s3.put_object, Key="note", Body=first, ChecksumAlgorithm="SHA256") == 200, "its object")
    assert status(s3.put_object, Key="note", Body=second, ChecksumAlgorithm="SHA256") == 403


@with_control
def test_a_forms_file_name_is_put_into_every_field(lyon, control):
    value = "cat.jpg" if control else "${filename}"
    form = client(lyon).generate_presigned_post("photos", "${filename}", {"x-amz-meta-name": value}, [["starts-with", "$x-amz-meta-name", ""]])
    body = "".join(f'--B\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n{text}\r\n' for name, text in form["fields"].items())
    body += '--B\r\nContent-Disposition: form-data; name="file"; filename="cat.jpg"\r\n\r\nx\r\n--B--\r\n'
    reply = lyon.s3("POST", "/photos", body.encode(), {"Content-Type": "multipart/form-data; boundary=B"}, STRANGER)
    assert reply.status == 501 or client(lyon).head_object(Bucket="photos", Key="cat.jpg")["Metadata"] == {"name": "cat.jpg"}


@with_control
def test_a_copys_condition_is_never_passed_over(lyon, control):
    lyon.s3("PUT", "/photos/a", b"x")
    date = "Thu, 01 Jan 1970 00:00:01 GMT" if control else "Wed, 31 Dec 1969 23:59:59 GMT"
    headers = {"x-amz-copy-source": "/photos/a", "x-amz-copy-source-if-unmodified-since": date}
    assert lyon.s3("PUT", "/photos/b", headers=headers).status in (400, 412)


@with_control
def test_an_unknown_checksum_is_refused(lyon, control):
    name = "x-amz-checksum-sha256" if control else "x-amz-checksum-sha384"
    assert lyon.s3("PUT", "/photos/a", b"x", {name: "AAAA"}).status in (400, 501)


@pytest.mark.parametrize(
    "parameters",
    [{"ContentType": "multipart/form-data"}, {"ContentDisposition": 'attachment; filename="é.jpg"'}, {"ContentType": "image/jpeg"}],
    ids=["media_type", "accent", "control"],
)
def test_an_upload_can_begin_with_these_headers(lyon, parameters):
    assert status(client(lyon).create_multipart_upload, Key="a", **parameters) == 200
