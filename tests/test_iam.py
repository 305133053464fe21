"""Members manage their own keys with IAM's calls, and nobody else's."""

import json
import re
import time

import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from harness import iam_client, wait_for
from wire import read, refused, send, works


def key_of(answer):
    made = answer["AccessKey"]
    return {"access_key_id": made["AccessKeyId"], "secret_access_key": made["SecretAccessKey"]}


def iam(cluster, key, node=0):
    return iam_client(cluster.nodes[node].s3_url, key)


def listed(client, field="AccessKeyId", **options):
    pages = client.get_paginator("list_access_keys").paginate(**options)
    return [key[field] for page in pages for key in page["AccessKeyMetadata"]]


def test_a_member_rotates_a_key_and_sees_usage_with_the_aws_cli(cluster):
    (lyon, gent, _), old = cluster.nodes, cluster.new_key("ada")
    aws = lambda key, *words: json.loads(cluster.tool("aws", "iam", *words, key=key, node=gent).stdout or "{}")
    lyon.cli("account", "quota", "ada", "--size", "50GB")
    cluster.s3(key=old).create_bucket(Bucket="ada")
    cluster.s3(key=old).put_object(Bucket="ada", Key="k", Body=b"12345")

    new, old_id = key_of(aws(old, "create-access-key")), old["access_key_id"]
    assert [read(cluster.s3(node, new), "ada", "k") for node in cluster.nodes] == [b"12345"] * 3
    user = aws(new, "get-user")["User"]
    assert (user["UserName"], user["UserId"]) == ("ada", old_id)
    summary = aws(new, "get-account-summary")["SummaryMap"]
    assert summary.items() >= {"Bytes": 5, "Objects": 1, "Buckets": 1, "BytesQuota": 50 * 10**9}.items()
    used = aws(new, "get-access-key-last-used", "--access-key-id", old_id)["AccessKeyLastUsed"]["LastUsedDate"]
    assert used[:10] in {time.strftime("%F", time.gmtime(time.time() - ago)) for ago in (0, 600)}

    aws(new, "update-access-key", "--access-key-id", old_id, "--status", "Inactive")
    wait_for("the key to be off", lambda: not works(cluster.s3(key=old).list_buckets))
    keys = aws(new, "list-access-keys")["AccessKeyMetadata"]
    assert [(key["UserName"], key["Status"]) for key in keys] == [("ada", "Inactive"), ("ada", "Active")]
    aws(new, "update-access-key", "--access-key-id", old_id, "--status", "Active", "--user-name", "ada")
    wait_for("the key to be on", lambda: works(cluster.s3(key=old).list_buckets))
    aws(new, "delete-access-key", "--access-key-id", old_id)
    wait_for("the key to be gone", lambda: not any(works(cluster.s3(it, old).list_buckets) for it in cluster.nodes))
    assert listed(iam(cluster, new)) == [new["access_key_id"]]
    assert read(cluster.s3(key=new), "ada", "k") == b"12345"


def test_no_account_sees_or_changes_the_keys_of_another(cluster):
    victim, spy = cluster.new_key("victim"), iam(cluster, cluster.new_key("spy"))
    second = key_of(iam(cluster, victim).create_access_key())
    cluster.s3(key=victim).create_bucket(Bucket="victim")

    def answers(call, **parameters):
        with pytest.raises(ClientError) as caught:
            call(**parameters)
        return caught.value.response["Error"]

    for call in (spy.create_access_key, spy.list_access_keys, spy.get_user):
        for name in ("victim", victim["access_key_id"], "victim,read-only"):
            assert answers(call, UserName=name) == answers(call, UserName="nobody")
    switch_off = lambda **parameters: spy.update_access_key(Status="Inactive", **parameters)
    for call in (spy.delete_access_key, spy.get_access_key_last_used, switch_off):
        for key in (victim, second):
            assert answers(call, AccessKeyId=key["access_key_id"]) == answers(call, AccessKeyId="CK" + "A" * 18)
    assert len(listed(spy)) == 1 and spy.get_account_summary()["SummaryMap"]["Buckets"] == 0
    assert listed(iam(cluster, victim), "Status") == ["Active", "Active"]

    # Naming a bucket in a scope opens nothing, and a key's id cannot be grafted onto another account.
    own = key_of(spy.create_access_key(UserName="only=victim"))
    with refused("AccessDenied"):
        cluster.s3(key=own).list_objects_v2(Bucket="victim")
    for forged in (victim["access_key_id"] + own["access_key_id"][20:], second["access_key_id"]):
        assert not works(cluster.s3(key=own | {"access_key_id": forged}).list_buckets)


@pytest.mark.parametrize("limit", ["read-only", "add-only", "only=some-bucket"])
def test_a_limited_key_sees_only_itself_and_makes_no_other(cluster, limit):
    full = cluster.new_key(f"full, beside {limit}")
    key = key_of(iam(cluster, full).create_access_key(UserName=f"name=laptop,{limit}"))
    limited = iam(cluster, key, node=1)
    assert listed(limited, "UserName") == [f"name=laptop,{limit}"]
    for attempt in (
        limited.create_access_key,
        lambda: limited.create_access_key(UserName=limit),
        lambda: limited.delete_access_key(AccessKeyId=full["access_key_id"]),
        lambda: limited.update_access_key(AccessKeyId=full["access_key_id"], Status="Inactive"),
    ):
        with refused("AccessDenied"):
            attempt()
    with refused("NoSuchEntity"):
        limited.get_access_key_last_used(AccessKeyId=full["access_key_id"])
    assert works(limited.get_account_summary) == (not limit.startswith("only"))


def test_a_key_makes_none_that_outlasts_it(cluster):
    lyon, key = cluster.nodes[0], cluster.new_key("leaving")
    lyon.cli("key", "expire", key["access_key_id"], "--in", "30d")
    for options in ({}, {"UserName": "until=2999-01-01"}):
        iam(cluster, key).create_access_key(**options)
    assert len({key["expires"] for key in lyon.json("account", "show", "leaving")["keys"]}) == 1


def test_an_account_has_few_keys_with_small_scopes_and_cannot_churn_them(cluster):
    member = iam(cluster, cluster.new_key("hoarder"))
    for name in ("name=" + "x" * 129, "only=b/" + "x" * 1024, ",".join(["only=b"] * 17), "except=b", "until=2001-01-01"):
        with refused("ValidationError"):
            member.create_access_key(UserName=name)
    made = [member.create_access_key()["AccessKey"]["AccessKeyId"] for _ in range(19)]
    with refused("LimitExceeded"):
        member.create_access_key()
    assert listed(member, PaginationConfig={"PageSize": 3})[1:] == made
    member.delete_access_key(AccessKeyId=made.pop())
    member.create_access_key()
    with refused("Throttling"):
        for _ in range(2000):
            member.update_access_key(AccessKeyId=made[0], Status="Active")
    cluster.nodes[0].cli("key", "revoke", made[0])


def test_a_signature_covers_the_body_and_one_service(cluster, bucket):
    url, credentials = cluster.nodes[0].s3_url, Credentials(*cluster.key.values())

    def sign(service, body, headers=(), method="POST", path="/"):
        request = AWSRequest(method, url + path, dict(headers), body)
        SigV4Auth(credentials, service, "us-east-1").add_auth(request)
        return dict(request.headers)

    asks, creates = b"Action=GetUser", b"Action=CreateAccessKey"
    unsigned = {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"}
    assert send("POST", url + "/", sign("iam", asks), asks).status == 200
    assert send("POST", url + "/", sign("iam", asks), creates).code == "SignatureDoesNotMatch"
    assert send("POST", url + "/", sign("iam", creates, unsigned), creates).code == "SignatureDoesNotMatch"
    for headers in ({}, sign("s3", creates, unsigned)):
        assert not re.search(b"AccessKeyId", send("POST", url + "/", headers, creates).body)
    assert send("GET", f"{url}/{bucket}", sign("iam", b"", unsigned, "GET", f"/{bucket}")).status == 400
    for body, code in {
        b"Action=CreateUser": "InvalidAction",
        creates + b"&Policy=none": "ValidationError",
        creates + b"&UserName=tests&UserName=read-only": "ValidationError",
        creates + b"&UserName=" + b"x" * 9000: "MaxMessageLengthExceeded",
    }.items():
        assert send("POST", url + "/", sign("iam", body), body).code == code
    assert len(listed(iam(cluster, cluster.key))) == 1
