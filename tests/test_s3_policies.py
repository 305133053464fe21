"""Conditions in policies, public access blocks, and the settings that Cobble lacks."""

import http.client
import json

import pytest
from harness import make_certificate, s3_client, wait_for
from wire import read, refused, send


def policy(bucket, *statements):
    everybody = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{bucket}/*"}
    return json.dumps({"Statement": [everybody | statement for statement in statements]})


def block(s3, bucket, **switches):
    s3.put_public_access_block(Bucket=bucket, PublicAccessBlockConfiguration=switches)


def stranger_gets(cluster, bucket, path="/k", method="GET", **headers):
    return send(method, f"{cluster.nodes[0].s3_url}/{bucket}{path}", headers=headers).status


def test_only_one_site_may_embed_a_picture(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="k")
    elsewhere = {"Effect": "Deny", "Condition": {"StringNotLike": {"aws:Referer": "https://blog.example/*"}}}
    s3.put_bucket_policy(Bucket=bucket, Policy=policy(bucket, {}, elsewhere))
    assert stranger_gets(cluster, bucket, Referer="https://blog.example/post") == 200
    assert stranger_gets(cluster, bucket, "/k?partNumber=1", Referer="https://thief.example/") == 403
    assert stranger_gets(cluster, bucket, Referer="https://thief.example/" + "a" * 5000) == 403
    assert stranger_gets(cluster, bucket) == 403


def test_a_deny_of_tagging_holds_for_the_tags_that_a_copy_takes_along(cluster, s3, bucket):
    source, it = cluster.new_bucket(), {"Bucket": bucket, "Key": "k"}
    s3.put_object(Bucket=source, Key="tagged", Tagging="keep=forever")
    s3.put_object(Bucket=source, Key="plain")
    s3.put_bucket_policy(Bucket=bucket, Policy=policy(bucket, {"Effect": "Deny", "Action": "s3:PutObjectTagging"}))
    with refused("AccessDenied"):
        s3.put_object(**it, Tagging="keep=forever")
    with refused("AccessDenied"):
        s3.copy_object(**it, CopySource=f"{source}/tagged")
    s3.copy_object(**it, CopySource=f"{source}/plain")
    s3.copy_object(**it, CopySource=f"{source}/tagged", TaggingDirective="REPLACE")
    assert s3.get_object_tagging(**it)["TagSet"] == []


def test_a_principal_for_strangers_binds_no_member_and_counts_as_public(cluster, s3, bucket):
    strangers = {"Principal": {"CanonicalUser": "65a011a29cdf8ec533ec3d1ccaae921c"}}
    hidden = {"Effect": "Deny", "Resource": f"arn:aws:s3:::{bucket}/hidden"}
    for key in ("k", "hidden"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"x")
    s3.put_bucket_policy(Bucket=bucket, Policy=policy(bucket, strangers, strangers | hidden))
    assert [stranger_gets(cluster, bucket, path) for path in ("/k", "/hidden")] == [200, 403]
    assert read(s3, bucket, "hidden") == b"x"
    with refused("AccessDenied"):
        read(cluster.s3(key=cluster.new_key("passer-by")), bucket, "k")
    assert s3.get_bucket_policy_status(Bucket=bucket)["PolicyStatus"]["IsPublic"]


def status_from(cluster, bucket, address, headers):
    node = cluster.nodes[0]
    connection = http.client.HTTPConnection(node.host, node.s3_port, source_address=(address, 0))
    connection.request("GET", f"/{bucket}/k", headers=headers)
    return connection.getresponse().status


def test_only_one_address_may_read(cluster, s3, bucket):
    status = lambda address: status_from(cluster, bucket, address, {"X-Forwarded-For": "127.0.0.9"})
    s3.put_object(Bucket=bucket, Key="k")
    block(s3, bucket, BlockPublicPolicy=True, RestrictPublicBuckets=True)
    at_home = {"Condition": {"IpAddress": {"aws:SourceIp": "127.0.0.8/30"}}}
    s3.put_bucket_policy(Bucket=bucket, Policy=policy(bucket, at_home))
    assert [status("127.0.0.9"), status("127.0.0.12")] == [200, 403]
    assert not s3.get_bucket_policy_status(Bucket=bucket)["PolicyStatus"]["IsPublic"]


def test_a_bucket_can_insist_on_tls(new_cluster, tmp_path):
    cluster = new_cluster()
    cluster.settings = make_certificate(tmp_path, "node", f"IP:{cluster.host}")
    node, bucket, plain = cluster.form().nodes[0], cluster.new_bucket(), cluster.s3()
    secure = s3_client(node.s3_url.replace("http", "https"), cluster.key, verify=str(tmp_path / "node.crt"))
    in_the_clear = {"Effect": "Deny", "Action": "s3:*", "Condition": {"Bool": {"aws:SecureTransport": "false"}}}
    plain.put_bucket_policy(Bucket=bucket, Policy=policy(bucket, in_the_clear))
    secure.put_object(Bucket=bucket, Key="k", Body=b"secret")
    for operation in (plain.put_object, plain.get_object, plain.delete_object):
        with refused("AccessDenied"):
            operation(Bucket=bucket, Key="k")
    assert read(secure, bucket, "k") == b"secret"


def test_only_a_named_proxy_is_believed_to_have_ended_tls(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="k")
    s3.put_bucket_policy(Bucket=bucket, Policy=policy(bucket, {"Condition": {"Bool": {"aws:SecureTransport": "true"}}}))
    cluster.nodes[0].cli("settings", "set", "tls_proxies=127.0.0.9")
    status = lambda address, scheme: status_from(cluster, bucket, address, {"X-Forwarded-Proto": scheme})
    wait_for("the proxy to be believed", lambda: status("127.0.0.9", "https") == 200)
    assert [status("127.0.0.9", "http"), status("127.0.0.12", "https")] == [403, 403]


def test_a_block_refuses_new_public_rights(s3, bucket):
    s3.put_object(Bucket=bucket, Key="k")
    block(s3, bucket, BlockPublicAcls=True, BlockPublicPolicy=True)
    shown = s3.get_public_access_block(Bucket=bucket)["PublicAccessBlockConfiguration"]
    assert (shown["BlockPublicAcls"], shown["IgnorePublicAcls"]) == (True, False)
    public, everywhere = {"ACL": "public-read"}, {"Condition": {"IpAddress": {"aws:SourceIp": "0.0.0.0/1"}}}
    for operation, options in [
        (s3.put_bucket_acl, public),
        (s3.put_object, public | {"Key": "new"}),
        (s3.put_object_acl, public | {"Key": "k"}),
        (s3.create_multipart_upload, public | {"Key": "new"}),
        (s3.copy_object, public | {"Key": "new", "CopySource": f"{bucket}/k"}),
        (s3.put_bucket_policy, {"Policy": policy(bucket, {})}),
        (s3.put_bucket_policy, {"Policy": policy(bucket, everywhere)}),
    ]:
        with refused("AccessDenied"):
            operation(Bucket=bucket, **options)
    s3.delete_public_access_block(Bucket=bucket)
    s3.put_bucket_acl(Bucket=bucket, **public)


def test_a_block_voids_the_public_rights_that_exist(cluster, s3, bucket):
    def statuses():
        tries = [("/by-acl", "GET"), ("", "GET"), ("/new", "PUT"), ("/k", "GET")]
        return [stranger_gets(cluster, bucket, *one) for one in tries]

    s3.put_object(Bucket=bucket, Key="by-acl", ACL="public-read")
    s3.put_object(Bucket=bucket, Key="k")
    s3.put_bucket_acl(Bucket=bucket, ACL="public-read-write")
    s3.put_bucket_policy(Bucket=bucket, Policy=policy(bucket, {"Resource": f"arn:aws:s3:::{bucket}/k"}))
    assert statuses() == [200, 200, 200, 200]
    block(s3, bucket, IgnorePublicAcls=True)
    assert statuses() == [403, 403, 403, 200]
    block(s3, bucket, RestrictPublicBuckets=True)
    assert statuses() == [200, 200, 200, 403]
    assert read(s3, bucket, "k") == b""


@pytest.mark.parametrize(
    "operation, code",
    [
        ("get_bucket_encryption", "ServerSideEncryptionConfigurationNotFoundError"),
        ("get_bucket_replication", "ReplicationConfigurationNotFoundError"),
        ("get_object_lock_configuration", "ObjectLockConfigurationNotFoundError"),
        ("get_public_access_block", "NoSuchPublicAccessBlockConfiguration"),
        ("get_object_retention", "InvalidRequest"),
        ("get_object_legal_hold", "InvalidRequest"),
    ],
)
def test_a_setting_that_was_never_made_reads_as_on_s3(cluster, s3, bucket, operation, code):
    options = {"Bucket": bucket} | ({"Key": "k"} if code == "InvalidRequest" else {})
    with refused(code):
        getattr(s3, operation)(**options)
    with refused("AccessDenied"):
        getattr(cluster.s3(key=cluster.new_key(operation)), operation)(**options)


def test_logging_and_notifications_read_as_switched_off(s3, bucket):
    for operation in (s3.get_bucket_logging, s3.get_bucket_notification_configuration):
        assert list(operation(Bucket=bucket)) == ["ResponseMetadata"]
