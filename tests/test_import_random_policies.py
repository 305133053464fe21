"""Random policies in a real MinIO, and the same requests to both stores by a bucket's owner, another member and a
stranger. Cobble never allows more, and the import has told of whoever it allows less."""

import os
import random
import re

import pytest
from botocore import UNSIGNED
from botocore.exceptions import ClientError
from harness import s3_client
from moving import Move, add_user, allow, import_accounts, key_of, outcome_of
from other_store import expect_nothing, import_buckets

PLACES = ("a", "open/a", "open/a.jpg", "secret/a")
REFERERS = (None, "https://blog.example/post")
ON_OBJECTS = (
    "* Get* Put* Delete* GetObject GetObject GetObjectVersion PutObject PutObject DeleteObject DeleteObjectVersion "
    "GetObjectTagging GetObjectVersionTagging PutObjectTagging DeleteObjectTagging GetObjectAttributes"
).split()
ON_THE_BUCKET = (
    "ListBucket ListBucket ListBucketVersions ListBucketMultipartUploads GetBucketVersioning PutBucketVersioning "
    "GetBucketPolicy PutBucketPolicy GetBucketTagging"
).split()
CONDITIONS = [
    {operator: {"aws:Referer": values}}
    for operator in ("StringLike", "StringNotLike")
    for values in (["https://blog.example/*"], ["*"], ["", "https://other.example/*"])
] + [{"Bool": {"aws:SecureTransport": ["false"]}}, {"IpAddress": {"aws:SourceIp": ["192.0.2.0/24"]}}]


def any_statements(dice, arn, allows, denies):
    def statement(effect):
        if dice.random() < 0.3:
            if dice.random() < 0.3:
                operator = dice.choice(["StringLike", "StringNotLike"])
                more = {"Effect": effect, "Condition": {operator: {"s3:prefix": ["open/*"]}}}
                return allow("ListBucket", arn) | more
            return allow(" ".join(dice.sample(ON_THE_BUCKET, 2)), arn) | {"Effect": effect}
        places = ["*"] * (6 if effect == "Allow" else 1) + ["open/*", "secret/*", "*.jpg", "a"]
        resources = [f"{arn}/{dice.choice(places)}"] + [arn] * (dice.random() < 0.4)
        actions = " ".join(dice.sample(ON_OBJECTS, dice.randint(1, 4 if effect == "Allow" else 2)))
        condition = {"Condition": dice.choice(CONDITIONS)} if dice.random() < 0.2 else {}
        return allow(actions, *resources) | {"Effect": effect} | condition

    return [statement(it) for it in ["Allow"] * allows + ["Deny"] * denies]


def requests(move, versions):
    """By the action that Amazon would judge each by. None changes what a later one finds."""
    tags, whole = {"Tagging": {"TagSet": [{"Key": "a", "Value": "b"}]}}, move.it
    yield "ListBucket", "head_bucket", whole
    yield "ListBucketMultipartUploads", "list_multipart_uploads", whole
    yield "GetBucketPolicy", "get_bucket_policy", whole
    yield "GetBucketTagging", "get_bucket_tagging", whole
    yield "GetBucketVersioning", "get_bucket_versioning", whole
    yield "PutBucketVersioning", "put_bucket_versioning", whole | {"VersioningConfiguration": {"Status": "Enabled"}}
    yield "DeleteBucket", "delete_bucket", whole
    for prefix in ({}, {"Prefix": "open/"}, {"Prefix": "secret/"}):
        yield "ListBucket", "list_objects_v2", whole | prefix
        yield "ListBucketVersions", "list_object_versions", whole | prefix
    for place, version in zip(PLACES, versions, strict=True):
        one, other, by_id = whole | {"Key": place}, whole | {"Key": f"{place}-new"}, {"VersionId": version}
        for name, more in (("", {}), ("Version", by_id)):
            yield f"GetObject{name}", "get_object", one | more
            yield f"GetObject{name}Tagging", "get_object_tagging", one | more
            yield f"PutObject{name}Tagging", "put_object_tagging", one | more | tags
            yield f"DeleteObject{name}Tagging", "delete_object_tagging", one | more
            yield f"DeleteObject{name}", "delete_object", other | more
        yield "PutObject", "put_object", other | {"Body": b"x"}
        yield "PutObjectTagging", "put_object", other | {"Body": b"x", "Tagging": "a=b"}
        yield "PutObjectAcl", "put_object_acl", one | {"ACL": "private"}


def allowed(url, member, tries, referer):
    """`member` is `None` for a stranger."""
    s3 = s3_client(url, key_of(member or "nobody"), **{} if member else {"signature_version": UNSIGNED})
    s3.meta.events.register("before-send.s3", expect_nothing)
    if referer:
        s3.meta.events.register("before-send.s3", lambda request, **_: request.headers.update({"Referer": referer}))

    def passes(call, arguments):
        try:
            getattr(s3, call)(**arguments)
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            assert status < 500, (call, arguments, error)
            # MinIO may drop the connection after a refusal.
            s3.close()
            return status != 403
        return True

    return {(action, call, str(arguments)) for action, call, arguments in tries if passes(call, arguments)}


def is_denied_by_name(action, statements):
    """MinIO passes over some Denys. Their authors lose nothing that they wanted."""
    patterns = [it for statement in statements if statement["Effect"] == "Deny" for it in statement["Action"]]
    return any(re.fullmatch(it.replace("*", ".*"), f"s3:{action}") for it in patterns)


def compare(cluster, minio, seed, buckets):
    dice, cases = random.Random(seed), []
    for _ in range(buckets):
        move = Move(cluster, minio)
        versions = move.make(*PLACES, versioning="Enabled")
        draw = lambda allows, denies, arn=move.arn: any_statements(dice, arn, allows, denies)
        # MinIO refuses some mixtures of actions and resources.
        while outcome_of(lambda it=move, policy=(public := draw(3, 2)): it.set_policy(*policy)) != "done":
            pass
        policies = [[allow("*", move.arn, f"{move.arn}/*"), *draw(0, dice.randint(0, 1))], draw(3, dice.randint(0, 1))]
        owner, other = (add_user(minio, *it) for it in policies)
        cases.append((move, versions, {owner: policies[0], other: policies[1], None: public}, owner))
    accounts = import_accounts(cluster, minio).stdout

    exact = 0
    for move, versions, policies, owner in cases:
        said = import_buckets(move.node, minio.url, "--grants", "--owner", owner, move.name).stdout
        tries = list(requests(move, versions))
        for member, statements in policies.items():
            if member:
                is_told = re.search(rf"account {member}: .*\n(  .*\n)*  cannot express", accounts)
                is_told = is_told or re.search(rf"{member} [^;\n]*loses", said)
            else:
                is_told = re.search("a Deny of|an Allow of", said)
            for referer in REFERERS[: 1 if member else None]:
                had, has = (allowed(url, member, tries, referer) for url in (minio.url, move.node.s3_url))
                context = f"{member or 'a stranger'} from {referer} under {statements}; {said}"
                assert has - had == set(), context
                lost = {it for it in had - has if it[0] != "PutObjectAcl" and not is_denied_by_name(it[0], statements)}
                if not member and "upload is refused" in said:
                    lost = {it for it in lost if it[:2] != ("PutObjectTagging", "put_object")}
                assert is_told or lost == set(), context
                exact += bool(has) and not is_told
    assert exact >= buckets, "too few callers were compared in both directions"


def test_nobody_gains_a_right_and_whoever_loses_one_is_named(cluster, minio):
    compare(cluster, minio, seed=1, buckets=4)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2, 12))
def test_the_same_under_more_policies(cluster, minio, seed):
    compare(cluster, minio, seed + int(os.environ.get("COBBLE_SEED_SHIFT", "0")), buckets=6)
