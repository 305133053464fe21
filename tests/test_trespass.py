"""Ways around a right that a stranger, a link or a key does not have."""

import json

import pytest
from harness import iam_client
from test_iam import key_of
from test_versions import put, set_versioning
from wire import read, refused, send


def allow_everybody(s3, bucket, action, **more):
    resources = [f"arn:aws:s3:::{bucket}", f"arn:aws:s3:::{bucket}/*"]
    statement = {"Effect": "Allow", "Principal": "*", "Action": action, "Resource": resources}
    s3.put_bucket_policy(Bucket=bucket, Policy=json.dumps({"Statement": statement | more}))


def test_a_public_acl_opens_nothing_that_was_deleted_or_replaced(cluster, s3, bucket):
    url = f"{cluster.nodes[0].s3_url}/{bucket}"
    s3.put_bucket_acl(Bucket=bucket, ACL="public-read")
    put(s3, bucket, "deleted", b"regret", ACL="public-read")
    set_versioning(s3, bucket)
    s3.delete_object(Bucket=bucket, Key="deleted")
    old, _ = (put(s3, bucket, "replaced", body, ACL="public-read") for body in (b"regret", b"better"))

    assert send("GET", f"{url}/replaced").body == b"better" and send("GET", url).status == 200
    paths = ["/deleted", "/deleted?versionId=null", f"/replaced?versionId={old}", "?versions"]
    assert [send("GET", url + path).status for path in paths] == [404, 403, 403, 403]
    with refused("AccessDenied"):
        read(cluster.s3(key=cluster.new_key("nosy")), bucket, "replaced", VersionId=old)


def test_the_right_to_list_one_prefix_tells_nothing_of_other_keys(cluster, s3, bucket):
    url = f"{cluster.nodes[0].s3_url}/{set_versioning(s3, bucket)}"
    put(s3, bucket, "secret"), put(s3, bucket, "deleted"), s3.delete_object(Bucket=bucket, Key="deleted")
    allow_everybody(s3, bucket, "s3:ListBucket", Condition={"StringLike": {"s3:prefix": "www/*"}})
    assert send("GET", f"{url}?prefix=www/").status == 200
    assert [send("GET", f"{url}/{key}?prefix=www/").status for key in ("secret", "deleted", "missing")] == [403] * 3


def test_a_version_2_link_cannot_be_turned_on_the_public_access_block(cluster, s3, bucket):
    block = {"BlockPublicAcls": True, "IgnorePublicAcls": True, "BlockPublicPolicy": True, "RestrictPublicBuckets": True}
    s3.put_public_access_block(Bucket=bucket, PublicAccessBlockConfiguration=block)
    link = lambda call: cluster.s3(signature_version="s3").generate_presigned_url(call, {"Bucket": bucket})
    assert send("GET", link("get_bucket_acl")).status == 200
    answers = [
        send("GET", link("get_bucket_acl") + "&policyStatus"),
        send("GET", link("get_bucket_acl") + "&publicAccessBlock"),
        send("GET", link("list_objects") + "&policyStatus"),
        send("GET", link("list_objects") + "&publicAccessBlock"),
        send("PUT", link("create_bucket") + "&publicAccessBlock", body=b"<PublicAccessBlockConfiguration/>"),
        send("DELETE", link("delete_bucket") + "&publicAccessBlock"),
    ]
    assert [answer.status for answer in answers] == [403] * 6
    assert s3.get_public_access_block(Bucket=bucket)["PublicAccessBlockConfiguration"] == block


def test_a_key_switches_on_none_that_outlasts_it(cluster):
    iam, lasting = lambda key: iam_client(cluster.nodes[0].s3_url, key), cluster.new_key("lender")
    lent = iam(key_of(iam(lasting).create_access_key(UserName="until=2999-01-01")))
    shorter = key_of(lent.create_access_key(UserName="until=2998-01-01"))
    for key in (lasting, shorter):
        lent.update_access_key(AccessKeyId=key["access_key_id"], Status="Inactive")
    lent.update_access_key(AccessKeyId=shorter["access_key_id"], Status="Active")
    with refused("ValidationError"):
        lent.update_access_key(AccessKeyId=lasting["access_key_id"], Status="Active")


@pytest.mark.parametrize("day", ["9999-12-31", "9999-12-30", "0000-01-01", "2030-02-30", "é" * 4, "-" * 99, ""])
def test_no_day_upsets_a_node(cluster, day):
    key = cluster.new_key(f"calendar {day}"[:40].strip())
    member = iam_client(cluster.nodes[0].s3_url, key)
    try:
        member.create_access_key(UserName=f"until={day}")
    except member.exceptions.ClientError as error:
        assert error.response["Error"]["Code"] == "ValidationError"
    member.list_access_keys(), cluster.nodes[0].json("key", "list")


def test_a_stranger_pays_for_the_delete_markers_that_a_listing_passes_over(new_cluster):
    cluster = new_cluster().form()
    s3, marked, plain = cluster.s3(), cluster.new_bucket(), cluster.new_bucket()
    for bucket in (set_versioning(s3, marked), plain):
        s3.put_bucket_acl(Bucket=bucket, ACL="public-read")
        for number in range(0, 3000, 6):
            s3.put_object(Bucket=bucket, Key=f"{number:04}")
    for batch in range(0, 3000, 100):
        s3.delete_objects(Bucket=marked, Delete={"Objects": [{"Key": f"{batch + n:04}/{0:0990}"} for n in range(100)]})
    listings = [send("GET", f"{cluster.nodes[0].s3_url}/{bucket}") for bucket in (plain, plain, marked, marked)]
    assert [listing.code for listing in listings] == [None, None, None, "SlowDown"]
