"""No route leads from one member's key to another member's bucket."""

import base64
import json
import uuid
from types import SimpleNamespace

import pytest
from wire import keys, post_form, read, refused, send

SETTINGS = '[s3]\nwebsite_domains = ["web.test"]'
SECRET = b"the victim's diary"


@pytest.fixture
def victim(cluster, s3, bucket):
    """A bucket with an object and an unfinished upload, which must come through the test unchanged."""
    s3.put_object(Bucket=bucket, Key="diary", Body=SECRET)
    upload = {"Bucket": bucket, "Key": "draft"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    parts = {"Parts": [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=SECRET)["ETag"]}]}
    yield SimpleNamespace(bucket=bucket, upload=upload, parts=parts, url=f"{cluster.nodes[0].s3_url}/{bucket}")
    assert (keys(s3, bucket), read(s3, bucket, "diary")) == (["diary"], SECRET)
    assert [part["ETag"] for part in s3.list_parts(**upload)["Parts"]] == [parts["Parts"][0]["ETag"]]
    assert len(s3.get_object_acl(Bucket=bucket, Key="diary")["Grants"]) == 1


@pytest.fixture
def thief(cluster):
    key, bucket = cluster.new_key("thief"), f"loot-{uuid.uuid4().hex}"
    s3 = cluster.s3(key=key)
    s3.create_bucket(Bucket=bucket)
    return SimpleNamespace(key=key, s3=s3, bucket=bucket)


def allow(s3, bucket, action, resource, principal="*"):
    statement = {"Effect": "Allow", "Principal": principal, "Action": action, "Resource": resource}
    s3.put_bucket_policy(Bucket=bucket, Policy=json.dumps({"Statement": [statement]}))


def test_no_operation_works_on_anothers_bucket(victim, thief):
    diary, tags = {"Key": "diary"}, {"Tagging": {"TagSet": [{"Key": "a", "Value": "b"}]}}
    upload = {name: victim.upload[name] for name in ("Key", "UploadId")}
    documents = ("cors", "policy", "tagging", "website")
    attempts = {
        **dict.fromkeys(
            ["list_objects", "list_objects_v2", "list_object_versions", "list_multipart_uploads", "delete_bucket"], {}
        ),
        **{
            f"get_bucket_{name}": {}
            for name in (*documents, "acl", "location", "versioning", "lifecycle_configuration", "request_payment")
        },
        **{f"delete_bucket_{name}": {} for name in (*documents, "lifecycle")},
        **dict.fromkeys(
            ["get_object", "put_object", "delete_object", "get_object_acl", "create_multipart_upload"], diary
        ),
        **dict.fromkeys(["get_object_tagging", "delete_object_tagging"], diary),
        **dict.fromkeys(["list_parts", "abort_multipart_upload"], upload),
        "get_object_attributes": diary | {"ObjectAttributes": ["ETag"]},
        "put_object_tagging": diary | tags,
        "put_object_acl": diary | {"ACL": "public-read"},
        "delete_objects": {"Delete": {"Objects": [diary]}},
        "copy_object": diary | {"CopySource": f"{thief.bucket}/own"},
        "upload_part": upload | {"PartNumber": 1},
        "upload_part_copy": upload | {"PartNumber": 1, "CopySource": f"{thief.bucket}/own"},
        "complete_multipart_upload": upload | {"MultipartUpload": victim.parts},
        "put_bucket_acl": {"ACL": "public-read"},
        "put_bucket_tagging": tags,
        "put_bucket_policy": {
            "Policy": '{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "*", "Resource": "*"}}'
        },
        "put_bucket_cors": {"CORSConfiguration": {"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]}},
        "put_bucket_website": {"WebsiteConfiguration": {"IndexDocument": {"Suffix": "diary"}}},
        "put_bucket_lifecycle_configuration": {
            "LifecycleConfiguration": {"Rules": [{"Status": "Enabled", "Prefix": "", "Expiration": {"Days": 1}}]}
        },
    }
    thief.s3.put_object(Bucket=thief.bucket, Key="own")
    # A policy reaches only the bucket that it is on, whatever it names.
    allow(thief.s3, thief.bucket, "*", "*")
    for operation, options in attempts.items():
        with refused("AccessDenied"):
            getattr(thief.s3, operation)(Bucket=victim.bucket, **options)
    for key in ("diary", "absent"):
        with refused("403"):
            thief.s3.head_object(Bucket=victim.bucket, Key=key)
    with refused("BucketAlreadyExists"):
        thief.s3.create_bucket(Bucket=victim.bucket)
    assert [item["Name"] for item in thief.s3.list_buckets()["Buckets"]] == [thief.bucket]


def test_copy_sources(victim, thief):
    own = {"Bucket": thief.bucket, "Key": "loot"}
    part = own | {"PartNumber": 1, "UploadId": thief.s3.create_multipart_upload(**own)["UploadId"]}
    for source, code in [
        (f"{victim.bucket}/diary", "AccessDenied"),
        (f"{thief.bucket}/../{victim.bucket}/diary", "NoSuchKey"),
    ]:
        with refused(code):
            thief.s3.copy_object(**own, CopySource=source)
        with refused(code):
            thief.s3.upload_part_copy(**part, CopySource=source)
    with refused("AccessDenied"):
        thief.s3.copy_object(**own, CopySource=f"{victim.bucket}/diary", CopySourceIfMatch="guess")


def test_an_upload_id_means_nothing_in_another_bucket(victim, thief):
    stolen = victim.upload | {"Bucket": thief.bucket}
    for attempt in (thief.s3.list_parts, thief.s3.abort_multipart_upload):
        with refused("NoSuchUpload"):
            attempt(**stolen)
    with refused("NoSuchUpload"):
        thief.s3.complete_multipart_upload(**stolen, MultipartUpload=victim.parts)


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_a_presigned_url_does_only_what_was_signed(cluster, s3, victim, version):
    signer = cluster.s3(signature_version=version)
    put = signer.generate_presigned_url("put_object", {"Bucket": victim.bucket, "Key": "inbox"})
    get = signer.generate_presigned_url("get_object", {"Bucket": victim.bucket, "Key": "inbox"})
    for method, url, headers in [
        ("PUT", put, {"x-amz-copy-source": f"{victim.bucket}/diary"}),
        ("PUT", put, {"x-amz-acl": "public-read"}),
        ("PUT", f"{put}&x-amz-copy-source={victim.bucket}%2Fdiary", {}),
        ("PUT", f"{put}&x-amz-acl=public-read", {}),
        ("PUT", f"{put}&acl", {}),
        ("PUT", put.replace("inbox", "diary"), {}),
        ("GET", get.replace("inbox", "diary"), {}),
        ("GET", f"{get}&attributes", {}),
        ("GET", f"{get}&response-content-type=text%2Fhtml", {}),
        ("GET", put, {}),
        ("DELETE", get, {}),
        (
            "GET",
            signer.generate_presigned_url("get_object", {"Bucket": victim.bucket, "Key": "diary"}, ExpiresIn=0),
            {},
        ),
    ]:
        assert send(method, url, headers).status in (400, 403), (method, url, headers)
    assert keys(s3, victim.bucket) == ["diary"]

    assert send("PUT", put, body=b"letter").status == 200
    assert send("GET", get).body == b"letter"
    # Version 2 leaves these out of the signature, so they must not choose the operation.
    for extra in ("&x-id=GetObjectAcl", "&acl&acl", "&tagging&tagging"):
        served = send("GET", get + extra)
        assert served.body == b"letter" or served.status in (400, 403), extra
    s3.delete_object(Bucket=victim.bucket, Key="inbox")


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_a_form_does_only_what_its_policy_says(cluster, s3, victim, thief, version):
    signer = cluster.s3(signature_version=version)
    fields = signer.generate_presigned_post(
        victim.bucket, "inbox/${filename}", Conditions=[["content-length-range", 1, 10]]
    )["fields"]
    wider = json.loads(base64.b64decode(fields["policy"])) | {
        "conditions": [["starts-with", "$key", ""], {"bucket": victim.bucket}]
    }
    thiefs = cluster.s3(key=thief.key, signature_version=version).generate_presigned_post(victim.bucket, "diary")[
        "fields"
    ]
    for sent, file, code in [
        (fields | {"key": "diary"}, b"x", "AccessDenied"),
        (fields | {"acl": "public-read"}, b"x", "AccessDenied"),
        (fields | {"policy": base64.b64encode(json.dumps(wider).encode()).decode()}, b"x", "SignatureDoesNotMatch"),
        (fields, b"x" * 11, "EntityTooLarge"),
        (fields, b"", "EntityTooSmall"),
        (signer.generate_presigned_post(victim.bucket, "late", ExpiresIn=-5)["fields"], b"x", "AccessDenied"),
        (signer.generate_presigned_post(cluster.new_bucket(), "diary")["fields"], b"x", "AccessDenied"),
        (thiefs, b"x", "AccessDenied"),
        ({"key": "diary"}, b"x", "AccessDenied"),
    ]:
        assert post_form(victim.url, sent, file).code == code, sent
    after = {"key": "diary", "submit": "Upload"}
    assert post_form(victim.url, fields, after=after).code == "MalformedPOSTRequest"
    assert post_form(victim.url, fields, after=after, headers={"Origin": "https://example.org"}).status == 204
    assert read(s3, victim.bucket, "inbox/cat.jpg") == b"hello"
    s3.delete_object(Bucket=victim.bucket, Key="inbox/cat.jpg")


def test_website_paths(cluster, s3, victim, thief):
    def visit(bucket, path):
        return send("GET", cluster.nodes[0].s3_url + path, {"Host": f"{bucket}.web.test"})

    escape = f"../{victim.bucket}/diary"
    thief.s3.put_bucket_website(
        Bucket=thief.bucket, WebsiteConfiguration={"IndexDocument": {"Suffix": ".."}, "ErrorDocument": {"Key": escape}}
    )
    allow(thief.s3, thief.bucket, "*", "*")
    for path in (
        f"/{escape}",
        f"/%2e%2e/{victim.bucket}/diary",
        f"/..%2f{victim.bucket}%2fdiary",
        f"/{victim.bucket}/diary",
        "/",
    ):
        page = visit(thief.bucket, path)
        assert page.status == 404 and SECRET not in page.body, path

    assert visit(victim.bucket, "/diary").status == 404
    s3.put_bucket_website(
        Bucket=victim.bucket,
        WebsiteConfiguration={"IndexDocument": {"Suffix": "diary"}, "ErrorDocument": {"Key": "diary"}},
    )
    for path in ("/", "/diary", "/absent"):
        page = visit(victim.bucket, path)
        assert page.status == 403 and SECRET not in page.body, path


def test_a_key_that_may_only_write_cannot_read_by_publishing_or_copying(s3, victim, thief):
    s3.put_bucket_acl(Bucket=victim.bucket, GrantWrite=f"id={thief.key['access_key_id']}")
    with refused("AccessDenied"):
        thief.s3.put_object_acl(Bucket=victim.bucket, Key="diary", ACL="public-read")
    with refused("AccessDenied"):
        thief.s3.copy_object(
            Bucket=victim.bucket,
            Key="diary",
            CopySource=f"{victim.bucket}/diary",
            ACL="public-read",
            MetadataDirective="REPLACE",
        )
    with refused("AccessDenied"):
        thief.s3.list_multipart_uploads(Bucket=victim.bucket)


def test_a_members_page_cannot_act_as_the_shared_origin(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="page", Body=b"<script></script>", ContentType="text/html", ACL="public-read")
    headers = send("GET", f"{cluster.nodes[0].s3_url}/{bucket}/page").headers
    assert (headers["Content-Security-Policy"], headers["X-Content-Type-Options"]) == ("sandbox", "nosniff")


def test_a_public_listing_does_not_show_the_operators_label_for_its_owner(cluster, s3, bucket):
    s3.put_bucket_acl(Bucket=bucket, ACL="public-read")
    s3.put_object(Bucket=bucket, Key="k")
    s3.create_multipart_upload(Bucket=bucket, Key="k")
    assert s3.list_objects(Bucket=bucket)["Contents"][0]["Owner"]["DisplayName"]
    for query in ("", "?list-type=2&fetch-owner=true", "?versions", "?uploads"):
        listing = send("GET", f"{cluster.nodes[0].s3_url}/{bucket}{query}").body
        assert b"<Owner>" in listing and b"DisplayName" not in listing
