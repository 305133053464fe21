"""Object lock through S3: how a version gets its lock, who may change that, and what an operator can still do."""

import datetime
import json
import sys
import time
import uuid

import pytest
from harness import ROOT, iam_client, wait_for
from wire import post_form, read, refused, send, signed, works

sys.path.append(str(ROOT / "testing/checks"))
from locks import Attempt, wrong_locks

DAY = datetime.timedelta(days=1)
MILLISECOND = datetime.timedelta(milliseconds=1)
FAR = datetime.datetime(2100, 1, 1, tzinfo=datetime.UTC)
COMPLIANCE = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": FAR}
GOVERNANCE = COMPLIANCE | {"ObjectLockMode": "GOVERNANCE"}


def now():
    return datetime.datetime.now(datetime.UTC)


def locked_bucket(s3):
    name = f"locked-{uuid.uuid4().hex[:8]}"
    s3.create_bucket(Bucket=name, ObjectLockEnabledForBucket=True)
    return name


@pytest.fixture
def at(s3):
    return {"Bucket": locked_bucket(s3), "Key": "k"}


def version(at, answer):
    return at | {"VersionId": answer["VersionId"]}


def set_default(s3, bucket, default, **more):
    rule = {"Rule": {"DefaultRetention": default}} if default else {}
    configuration = {"ObjectLockEnabled": "Enabled"} | rule
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=configuration, **more)


def by_put(s3, at, lock):
    return s3.put_object(**at, **lock, Body=b"hello")


def by_copy(s3, at, lock):
    source = at | {"Key": "source"}
    s3.put_object(**source, Body=b"hello", **GOVERNANCE, ObjectLockLegalHoldStatus="ON")
    return s3.copy_object(**at, **lock, CopySource=source)


def by_copy_onto_itself(s3, at, lock):
    s3.put_object(**at, Body=b"hello", **GOVERNANCE, ObjectLockLegalHoldStatus="ON")
    return s3.copy_object(**at, **lock, CopySource=at, MetadataDirective="REPLACE")


def in_parts(s3, at, lock):
    upload = at | {"UploadId": s3.create_multipart_upload(**at, **lock)["UploadId"]}
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"hello")["ETag"]}
    return s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})


def by_form(s3, at, lock):
    names = {"Mode": "mode", "RetainUntilDate": "retain-until-date", "LegalHoldStatus": "legal-hold"}
    fields = {
        f"x-amz-object-lock-{names[name.removeprefix('ObjectLock')]}": str(value).replace(" ", "T")
        for name, value in lock.items()
    }
    form = s3.generate_presigned_post(**at, Fields=fields, Conditions=[dict([it]) for it in fields.items()])
    return {"VersionId": post_form(form["url"], form["fields"]).headers["x-amz-version-id"]}


@pytest.mark.parametrize("store", [by_put, by_copy, by_copy_onto_itself, in_parts, by_form])
def test_a_new_version_has_the_lock_that_it_asks_for_or_else_the_default(cluster, s3, at, store):
    assert works(s3.delete_object, **version(at, store(s3, at, {})))
    set_default(cluster.s3(cluster.nodes[1]), at["Bucket"], {"Mode": "GOVERNANCE", "Days": 2})

    own = version(at, store(s3, at, COMPLIANCE | {"ObjectLockLegalHoldStatus": "ON"}))
    began = now()
    plain = version(at, store(s3, at, {}))
    assert s3.head_object(**own).items() >= (COMPLIANCE | {"ObjectLockLegalHoldStatus": "ON"}).items()
    shown = s3.head_object(**plain)
    assert (shown["ObjectLockMode"], shown.get("ObjectLockLegalHoldStatus")) == ("GOVERNANCE", None)
    assert began + 1.999 * DAY < shown["ObjectLockRetainUntilDate"] < now() + 2.001 * DAY
    for kept in (own, plain):
        assert not any(works(cluster.s3(node).delete_object, **kept) for node in cluster.nodes)
        assert s3.get_object(**kept)["Body"].read() == b"hello"


def test_an_upload_that_was_begun_long_ago_makes_no_version_in_the_past(s3, at):
    upload = at | {"UploadId": s3.create_multipart_upload(**at)["UploadId"]}
    parts = {"Parts": [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"pay us")["ETag"]}]}
    time.sleep(2)
    by_put(s3, at, {})
    first, repeated = (s3.complete_multipart_upload(**upload, MultipartUpload=parts)["VersionId"] for _ in range(2))
    late, honest = s3.list_object_versions(Bucket=at["Bucket"])["Versions"]
    assert first == repeated == late["VersionId"]
    assert s3.head_object(**at)["LastModified"] == late["LastModified"] >= honest["LastModified"]


def test_compliance_can_only_be_made_longer_and_governance_yields_to_a_bypass(s3, at):
    def retains(it, mode, until, **more):
        return works(s3.put_object_retention, **it, Retention={"Mode": mode, "RetainUntilDate": until}, **more)

    bypass = {"BypassGovernanceRetention": True}
    firm, soft = (version(at, by_put(s3, at, lock)) for lock in (COMPLIANCE, GOVERNANCE))
    s3.delete_object(**at)
    assert not retains(firm, "COMPLIANCE", FAR - DAY, **bypass) and not retains(firm, "GOVERNANCE", FAR, **bypass)
    assert not works(s3.put_object_retention, **firm, Retention={}, **bypass)
    assert retains(firm, "COMPLIANCE", FAR) and retains(firm, "COMPLIANCE", FAR + MILLISECOND / 2)
    s3.put_object_tagging(**firm, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    s3.put_object_acl(**firm, ACL="private")
    assert s3.get_object_retention(**firm)["Retention"] == {"Mode": "COMPLIANCE", "RetainUntilDate": FAR + MILLISECOND}
    assert not works(s3.delete_object, **firm, **bypass)

    assert not retains(soft, "GOVERNANCE", FAR - DAY) and retains(soft, "GOVERNANCE", FAR - DAY, **bypass)
    for status, goes in (("ON", False), ("OFF", True)):
        s3.put_object_legal_hold(**soft, LegalHold={"Status": status})
        assert s3.get_object_legal_hold(**soft)["LegalHold"] == {"Status": status}
        assert works(s3.delete_object, **soft, **bypass) == goes


def test_a_retention_ends_and_not_before_its_date(s3, at):
    end = now().replace(microsecond=0) + datetime.timedelta(seconds=8)
    brief = version(at, by_put(s3, at, COMPLIANCE | {"ObjectLockRetainUntilDate": end}))
    wait_for("the retention to end", lambda: works(s3.delete_object, **brief))
    assert now() >= end


def test_an_object_from_before_versioning_can_be_locked_and_then_nothing_removes_it(s3, bucket):
    at = {"Bucket": bucket, "Key": "k"}
    s3.put_object(**at, Body=b"old")
    with refused("InvalidRequest"):
        by_put(s3, at, COMPLIANCE)
    with refused("InvalidBucketState"):
        set_default(s3, bucket, None)
    with refused("BucketAlreadyOwnedByYou"):
        s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    set_default(s3, bucket, None)
    s3.put_object_legal_hold(**at, LegalHold={"Status": "ON"})

    with refused("InvalidBucketState"):
        s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Suspended"})
    s3.delete_object(**at)
    [error] = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "k", "VersionId": "null"}]})["Errors"]
    assert (error["Code"], "legal hold" in error["Message"]) == ("AccessDenied", True)
    with refused("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    assert read(s3, bucket, "k", VersionId="null") == b"old"


def test_only_the_owner_locks_and_bypasses_unless_a_policy_says_otherwise(cluster, s3, at):
    bucket, key = at["Bucket"], cluster.new_key(f"friend-{at['Bucket']}")
    made = iam_client(cluster.nodes[0].s3_url, cluster.key).create_access_key(UserName="add-only")["AccessKey"]
    laptop = cluster.s3(key={"access_key_id": made["AccessKeyId"], "secret_access_key": made["SecretAccessKey"]})
    friend, new = cluster.s3(key=key), at | {"Key": "new"}
    s3.put_bucket_acl(Bucket=bucket, GrantWrite=f"id={key['access_key_id']}")
    soft = version(at, by_put(s3, at, GOVERNANCE | {"ACL": "public-read"}))
    for other in (friend, laptop):
        assert not works(by_put, other, new, COMPLIANCE)
        assert not works(by_put, other, new, {"ObjectLockLegalHoldStatus": "ON"})
        assert not works(other.put_object_legal_hold, **soft, LegalHold={"Status": "ON"})
        assert not works(set_default, other, bucket, None)
    public = send("GET", f"{cluster.nodes[0].s3_url}/{bucket}/k")
    assert (public.body, public.headers["x-amz-object-lock-mode"]) == (b"hello", None)

    def allows(effect, principal, *actions):
        statement = {"Effect": effect, "Principal": {"AWS": principal["access_key_id"]}, "Action": actions}
        policy = {"Statement": [statement | {"Resource": f"arn:aws:s3:::{bucket}/*"}]}
        s3.put_bucket_policy(Bucket=bucket, Policy=json.dumps(policy))
        return works(cluster.s3(key=principal).delete_object, **soft, BypassGovernanceRetention=True)

    assert not allows("Deny", cluster.key, "s3:BypassGovernanceRetention")
    assert not allows("Allow", key, "s3:DeleteObjectVersion")
    assert allows("Allow", key, "s3:DeleteObjectVersion", "s3:BypassGovernanceRetention")


@pytest.mark.parametrize("signature", ["s3", "s3v4"])
def test_a_link_for_uploading_can_neither_lock_nor_unlock(cluster, s3, at, signature):
    by_put(s3, at, {"ObjectLockLegalHoldStatus": "ON"})
    link = cluster.s3(signature_version=signature).generate_presigned_url("put_object", at)
    retention = f"<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>{FAR.isoformat()}</RetainUntilDate></Retention>"
    holds = [("&x-amz-object-lock-legal-hold=ON", {}, b""), ("", {"x-amz-object-lock-legal-hold": "ON"}, b"")]
    for more, headers, body in [
        ("&legal-hold", {}, b"<LegalHold><Status>OFF</Status></LegalHold>"),
        ("&retention", {}, retention.encode()),
        *holds,
    ]:
        assert send("PUT", link + more, headers, body).status == 403, more
    s3.delete_object(**at)  # A link of version 2 only creates.
    for more, headers, body in holds:
        assert send("PUT", link + more, headers, body).status == 403, more
    assert send("PUT", link).status == 200


def test_a_lock_that_is_not_understood_stores_nothing(cluster, s3, at):
    url, far = f"{cluster.nodes[0].s3_url}/{at['Bucket']}/k", FAR.isoformat()
    for lock in [
        {"mode": "COMPLIANCE"},
        {"retain-until-date": far},
        {"mode": "compliance", "retain-until-date": far},
        {"mode": "COMPLIANCE", "retain-until-date": "1969-01-01T00:00:00Z"},
        {"mode": "COMPLIANCE", "retain-until-date": "tomorrow"},
        {"legal-hold": "yes"},
    ]:
        headers = {f"x-amz-object-lock-{name}": value for name, value in lock.items()}
        assert signed(cluster.key, "PUT", url, headers).status == 400, lock
    part = f"{url}?partNumber=1&uploadId={s3.create_multipart_upload(**at)['UploadId']}"
    assert signed(cluster.key, "PUT", part, {"x-amz-object-lock-legal-hold": "ON"}).status == 400
    assert "Versions" not in s3.list_object_versions(Bucket=at["Bucket"])
    for code, default, token in [
        ("InvalidRetentionPeriod", {"Mode": "COMPLIANCE", "Days": 65_537}, ""),
        ("InvalidRetentionPeriod", {"Mode": "COMPLIANCE", "Years": 101}, ""),
        ("MalformedXML", {"Mode": "COMPLIANCE"}, ""),
        ("InvalidArgument", {"Mode": "COMPLIANCE", "Days": 1}, "roling"),
        ("InvalidArgument", {"Mode": "GOVERNANCE", "Days": 1}, "rolling"),
    ]:
        with refused(code):
            set_default(s3, at["Bucket"], default, Token=token)
    assert "Rule" not in s3.get_object_lock_configuration(Bucket=at["Bucket"])["ObjectLockConfiguration"]


@pytest.mark.parametrize("kind", ["bucket", "account"])
def test_an_operator_deletes_locked_versions_only_by_a_flag_that_the_log_shows(cluster, kind):
    node, s3 = cluster.nodes[0], cluster.s3(key=cluster.new_key(f"owner-of-{kind}"))
    at = {"Bucket": locked_bucket(s3), "Key": "k"}
    by_put(s3, at, COMPLIANCE | {"ObjectLockLegalHoldStatus": "ON"})
    name = at["Bucket"] if kind == "bucket" else f"owner-of-{kind}"
    assert "object lock" in node.cli("bucket", "show", at["Bucket"]).stdout

    refusal = node.cli(kind, "delete", name, "--yes", check=False)
    assert refusal.returncode and "--even-if-locked" in refusal.stderr
    assert read(s3, at["Bucket"], "k") == b"hello"

    node.cli(kind, "delete", name, "--yes", "--even-if-locked", "--reason", "court order")
    with refused("NoSuchBucket"):
        cluster.s3().list_objects_v2(Bucket=at["Bucket"])
    [act] = [it for it in node.json("audit") if (it["action"], it["reason"]) == (f"delete {kind}", "court order")]
    assert act["subject"] == f"{name} even_if_locked=true"


GONE, KEPT = "a locked version is gone", "a version without a lock was kept"


@pytest.mark.parametrize(
    "breaches, story",
    [
        ([GONE], [("hold", 0, 1), ("delete", 2, 3)]),
        ([GONE], [("hold", 0, 3), ("delete", 1, 2)]),
        ([GONE], [("delete", 0, 1), ("hold", 2, 3), ("lift", 0, 9)]),
        ([GONE], [("retain", 0, 1), ("lift", 2, 3), ("delete", 4, 5)]),
        ([GONE], [("delete", 0, 1, 503), ("hold", 2, 3), ("read", 4, 5, 404)]),
        ([KEPT], [("hold", 0, 1), ("lift", 2, 3), ("delete", 4, 5, 403)]),
        ([], [("hold", 0, 1), ("lift", 2, 3, 503), ("delete", 4, 5, 403), ("delete", 6, 7)]),
        ([], [("hold", 0, 1, 0), ("delete", 2, 3, 403), ("read", 4, 5)]),
        ([], [("hold", 0, 3, 404), ("delete", 1, 2)]),
    ],
)
def test_the_outside_check_catches_each_lie_about_a_lock(breaches, story):
    assert [kind for kind, _ in wrong_locks([Attempt(*it) for it in story])] == breaches
