"""Changes of tags and ACLs that meet each other, expiries, and a site that dies."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from botocore.exceptions import ClientError
from harness import wait_for
from members import listing, read


@pytest.fixture
def forgetful(new_cluster):
    """A cluster whose fences and floors pass every object, bid and proposal within seconds."""
    return new_cluster(settings='[tuning]\ncollection_delay = "2s"', partitions=16).form()


def outcome(request, **arguments):
    """200, 404, or 503 for a change that may or may not have been made."""
    try:
        request(**arguments)
    except ClientError as error:
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        assert status in (404, 503), error
        return status
    return 200


def set_tag(s3, bucket, key, value):
    return outcome(s3.put_object_tagging, Bucket=bucket, Key=key, Tagging={"TagSet": [{"Key": "t", "Value": value}]})


def tag(s3, bucket, key):
    return s3.get_object_tagging(Bucket=bucket, Key=key)["TagSet"][0]["Value"]


def test_no_change_of_tags_or_acl_is_undone_or_seen_twice_while_a_site_dies(forgetful):
    bucket, body, (*nodes, doomed) = forgetful.new_bucket(), bytes(range(256)) * 400, forgetful.nodes
    clients = [forgetful.s3(node) for node in nodes]
    clients[0].put_object(Bucket=bucket, Key="k", Body=body, Tagging="t=first")
    modified = clients[0].head_object(Bucket=bucket, Key="k")["LastModified"]
    acknowledged, is_over = {}, False

    def steps():
        return itertools.takewhile(lambda _: not is_over, itertools.count())

    def change_tags(name):
        for step in steps():
            if set_tag(clients[step % 2], bucket, "k", f"{name}-{step}") == 200:
                acknowledged[name] = acknowledged.get(name, 0) + 1

    def change_acl():
        # Nobody else changes the ACL, but a change that failed may yet take effect.
        failed = set()
        for step in steps():
            acl, grants = [("private", 1), ("public-read", 2)][step % 2]
            if outcome(clients[0].put_object_acl, Bucket=bucket, Key="k", ACL=acl) != 200:
                failed.add(grants)
                continue
            assert len(clients[1].get_object_acl(Bucket=bucket, Key="k")["Grants"]) in {grants} | failed
            acknowledged["acl"] = acknowledged.get("acl", 0) + 1

    def watch():
        seen = [value for value, _ in itertools.groupby(tag(clients[step % 2], bucket, "k") for step in steps())]
        assert len(seen) == len(set(seen)) > 10

    with ThreadPoolExecutor(5) as pool:
        busy = [pool.submit(change_tags, name) for name in "abc"] + [pool.submit(change_acl), pool.submit(watch)]

        def wait_for_changes(count):
            goal = {name: acknowledged.get(name, 0) + count for name in ("a", "b", "c", "acl")}
            wait_for(
                "changes to be acknowledged",
                lambda: all(acknowledged.get(name, 0) >= goal[name] for name in goal) or any(it.done() for it in busy),
            )

        try:
            wait_for_changes(60)
            doomed.kill()
            wait_for_changes(30)
            doomed.start()
            forgetful.wait_ready()
            wait_for_changes(30)
        finally:
            is_over = True
        for task in busy:
            task.result()

    assert set_tag(clients[0], bucket, "k", "last") == 200
    returned = forgetful.s3(doomed)
    assert (tag(returned, bucket, "k"), read(returned, bucket, "k")) == ("last", body)
    assert returned.head_object(Bucket=bucket, Key="k")["LastModified"] == modified


def test_an_object_either_expires_for_good_or_is_saved_by_its_new_tag(forgetful):
    bucket, clients = forgetful.new_bucket(), [forgetful.s3(node) for node in forgetful.nodes]
    keys = [f"{number:03}" for number in range(300)]
    rule = {
        "Status": "Enabled",
        "Filter": {"Tag": {"Key": "t", "Value": "scrap"}},
        "Expiration": {"Date": datetime(2020, 1, 1, tzinfo=UTC)},
    }

    def apply_rule():
        clients[0].put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [rule]})

    def save(key):
        return set_tag(clients[1], bucket, key, "keep"), read(clients[2], bucket, key)

    with ThreadPoolExecutor(16) as pool:
        put = clients[0].put_object
        list(pool.map(lambda key: put(Bucket=bucket, Key=key, Body=b"x", Tagging="t=scrap"), [*keys, "unwanted"]))
        # The pass goes up the keys and the tags go down, so they meet.
        saving = pool.map(save, reversed(keys))
        apply_rule()
        saved = dict(zip(reversed(keys), saving, strict=True))

    wait_for("the rule to be applied", lambda: apply_rule() or "unwanted" not in listing(clients[1], bucket))
    left = listing(clients[2], bucket)
    for key, (status, body) in saved.items():
        assert (status, body, key in left) in {(200, b"x", True), (404, None, False)} or status == 503, key
        assert body or key not in left, f"{key} is back"
