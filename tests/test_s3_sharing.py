"""Sharing, the life of a key, and housekeeping. Changes go in through one node and are watched through another."""

import base64
import hmac
import json
import re
from datetime import datetime, timezone
from email.utils import formatdate
from urllib.parse import quote

import pytest
from harness import wait_for
from wire import MIB, keys, read, refused, send, works

LONG_AGO = datetime(2020, 1, 1, tzinfo=timezone.utc)


@pytest.mark.parametrize(
    "grant, rights", [("GrantRead", "read"), ("GrantWrite", "write"), ("GrantFullControl", "read write own")]
)
def test_a_grant_works_at_once_and_gives_no_more_than_it_says(cluster, s3, bucket, grant, rights):
    key = cluster.new_key("friend")
    friend = cluster.s3(cluster.nodes[1], key)
    s3.put_object(Bucket=bucket, Key="k", Body=b"shared")

    def held():
        reads = {works(friend.get_object, Bucket=bucket, Key="k"), works(friend.list_objects_v2, Bucket=bucket)}
        tried = {
            "read": any(reads),
            "write": works(friend.put_object, Bucket=bucket, Key="new"),
            "own": works(friend.get_bucket_acl, Bucket=bucket),
        }
        return " ".join(right for right, worked in tried.items() if worked), len(reads)

    assert held() == ("", 1)
    s3.put_bucket_acl(Bucket=bucket, **{grant: f"id={key['access_key_id']}"})
    assert held() == (rights, 1)
    acl = s3.get_bucket_acl(Bucket=bucket)
    s3.put_bucket_acl(Bucket=bucket, AccessControlPolicy={"Owner": acl["Owner"], "Grants": acl["Grants"]})
    assert held() == (rights, 1)
    s3.put_bucket_acl(Bucket=bucket, ACL="private")
    wait_for("the grant to end", lambda: held() == ("", 1))


def test_a_prefix_is_made_public_by_a_policy(cluster, s3, bucket):
    def status(path, method="GET"):
        return send(method, f"{cluster.nodes[2].s3_url}/{bucket}{path}").status

    for key in ("www/a", "www/hidden/a", "private"):
        s3.put_object(Bucket=bucket, Key=key)
    everybody = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
    s3.put_bucket_policy(
        Bucket=bucket,
        Policy=json.dumps(
            {
                "Version": "2012-10-17",
                "Statement": [
                    everybody | {"Resource": f"arn:aws:s3:::{bucket}/www/*"},
                    everybody | {"Resource": f"arn:aws:s3:::{bucket}/www/hidden/*", "Effect": "Deny"},
                    everybody
                    | {
                        "Resource": f"arn:aws:s3:::{bucket}",
                        "Action": "s3:ListBucket",
                        "Condition": {"StringLike": {"s3:prefix": "www/*"}},
                    },
                ],
            }
        ),
    )
    wait_for("the policy to spread", lambda: status("/www/a") == 200)
    assert [status("?prefix=www/"), status("/www/absent")] == [200, 404]
    assert {
        status("/private"),
        status("/private?prefix=www/"),
        status("/www/hidden/a"),
        status(""),
        status("/www/a", "PUT"),
        status("/www/a?acl"),
    } == {403}
    s3.delete_bucket_policy(Bucket=bucket)
    wait_for("the prefix to close", lambda: status("/www/a") == 403)


def test_an_owner_can_always_undo_a_policy(s3, bucket):
    s3.put_bucket_policy(
        Bucket=bucket, Policy='{"Statement": {"Effect": "Deny", "Principal": "*", "Action": "*", "Resource": "*"}}'
    )
    with refused("AccessDenied"):
        s3.put_object(Bucket=bucket, Key="k")
    s3.delete_bucket_policy(Bucket=bucket)
    s3.put_object(Bucket=bucket, Key="k")


def test_a_revoked_key_and_its_presigned_urls_stop_working_on_every_node(cluster):
    key = cluster.new_key("leaver")
    clients = [cluster.s3(node, key) for node in cluster.nodes]
    clients[1].create_bucket(Bucket="leavers-bucket")
    places = [{"Bucket": "leavers-bucket", "Key": node.zone} for node in cluster.nodes]
    urls = [client.generate_presigned_url("put_object", place) for client, place in zip(clients, places)]
    assert {send("PUT", url).status for url in urls} == {200}
    cluster.nodes[0].cli("key", "revoke", key["access_key_id"])
    wait_for("every node to refuse the key", lambda: {send("PUT", url).code for url in urls} == {"InvalidAccessKeyId"})


def test_an_old_style_url_for_a_part_cannot_replace_the_object(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"mine")
    part = {"Bucket": bucket, "Key": "k", "PartNumber": 1}
    part["UploadId"] = s3.create_multipart_upload(Bucket=bucket, Key="k")["UploadId"]
    url = cluster.s3(signature_version="s3").generate_presigned_url("upload_part", part)
    assert send("PUT", url, body=b"part").status == 200

    rest = re.sub(r"(uploadId|partNumber)=[^&]*&", "", url)
    forged = f"{rest}&partNumber=" + quote(f"1&uploadId={part['UploadId']}")
    assert send("PUT", forged, body=b"theirs").status == 400
    assert read(s3, bucket, "k") == b"mine"


@pytest.mark.parametrize(("status", "expected"), [("Suspended", 403), ("Enabled", 200)])
def test_an_old_style_url_erases_no_null_version_under_a_marker(cluster, s3, bucket, status, expected):
    it, node = {"Bucket": bucket, "Key": "k"}, cluster.nodes[0]
    s3.put_object(**it, Body=b"from before versioning")
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    s3.delete_object(**it)
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})
    url = cluster.s3(node, signature_version="s3").generate_presigned_url("put_object", it)
    assert send("PUT", url, body=b"theirs").status == expected
    assert read(s3, bucket, "k", VersionId="null") == b"from before versioning"
    if status == "Suspended":
        s3.put_object(**it, Body=b"mine", IfNoneMatch="*")
        assert read(s3, bucket, "k", VersionId="null") == b"mine"


def test_an_old_style_request_cannot_be_replayed_under_a_fresh_date(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"mine")
    url, now, then = f"{cluster.nodes[0].s3_url}/{bucket}/k", formatdate(), formatdate(LONG_AGO.timestamp())

    def signed(date):
        text = f"GET\n\n\n\nx-amz-date:{date}\n/{bucket}/k"
        signature = base64.b64encode(hmac.digest(cluster.key["secret_access_key"].encode(), text.encode(), "sha1"))
        return {"Authorization": f"AWS {cluster.key['access_key_id']}:{signature.decode()}"}

    assert send("GET", url, signed(now) | {"x-amz-date": now}).body == b"mine"
    assert send("GET", f"{url}?x-amz-date={quote(then)}", signed(then) | {"Date": now}).code == "RequestTimeTooSkewed"


def test_lifecycle_rules_expire_what_they_name_and_nothing_else(s3, bucket):
    objects = {
        "logs/old": {},
        "logs2": {},
        "big": {"Body": bytes(2 * MIB)},
        "scrap": {"Tagging": "keep=no"},
        "kept": {"Tagging": "keep=yes"},
        "later": {},
    }
    for key, options in objects.items():
        s3.put_object(Bucket=bucket, Key=key, **options)
    expired = {"Status": "Enabled", "Expiration": {"Date": LONG_AGO}}
    s3.put_bucket_lifecycle_configuration(
        Bucket=bucket,
        LifecycleConfiguration={
            "Rules": [
                expired | {"Filter": {"Prefix": "logs/"}},
                expired | {"Filter": {"ObjectSizeGreaterThan": MIB}},
                expired | {"Filter": {"Tag": {"Key": "keep", "Value": "no"}}},
                expired | {"Filter": {}, "Status": "Disabled"},
                {"ID": "next week", "Status": "Enabled", "Filter": {"Prefix": "later"}, "Expiration": {"Days": 7}},
            ]
        },
    )
    wait_for("three objects to expire", lambda: len(keys(s3, bucket)) <= 3)
    assert keys(s3, bucket) == ["kept", "later", "logs2"]
    assert 'rule-id="next week"' in s3.head_object(Bucket=bucket, Key="later")["Expiration"]


def test_a_buckets_quota_refuses_every_way_in_and_lifts_when_space_is_freed(cluster, s3, bucket):
    upload = {"Bucket": bucket, "Key": "more"}
    upload |= {"PartNumber": 1, "UploadId": s3.create_multipart_upload(**upload)["UploadId"]}
    cluster.nodes[0].cli("bucket", "quota", bucket, "--size", "1MB")
    s3.put_object(Bucket=bucket, Key="k", Body=bytes(600_000))
    for attempt in (
        lambda: s3.put_object(Bucket=bucket, Key="more", Body=bytes(600_000)),
        lambda: s3.copy_object(Bucket=bucket, Key="more", CopySource=f"{bucket}/k"),
        lambda: s3.upload_part(**upload, Body=bytes(600_000)),
    ):
        with refused("QuotaExceeded"):
            attempt()
    assert read(s3, bucket, "k") == bytes(600_000)
    s3.delete_object(Bucket=bucket, Key="k")
    wait_for("the space to count as free", lambda: works(s3.put_object, Bucket=bucket, Key="more", Body=bytes(600_000)))


def test_a_keys_quota_counts_all_its_buckets_and_other_gateways_writes(cluster):
    key = cluster.new_key("thrifty")
    near, far = cluster.s3(key=key), cluster.s3(cluster.nodes[1], key)
    for name in ("thrifty-one", "thrifty-two"):
        far.create_bucket(Bucket=name)
        far.put_object(Bucket=name, Key="k", Body=b"12345")
    wait_for(
        "usage to be measured",
        lambda: cluster.nodes[2].json("key", "show", key["access_key_id"])["usage"] == {"bytes": 10, "objects": 2},
    )
    cluster.nodes[0].cli("key", "quota", key["access_key_id"], "--objects", 2)
    # The first write of all goes through while the gateway measures. It replaces an object, so it adds none.
    wait_for("the quota to bite", lambda: not works(near.put_object, Bucket="thrifty-one", Key="k"))
