"""Accounts and their keys, as operators handle them."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from threading import Event

from harness import iam_client, wait_for
from wire import read, refused, signed, works


def everywhere(cluster, key):
    """Whether each node takes the key."""
    return {{200: True, 403: False}[signed(key, "GET", f"{node.s3_url}/").status] for node in cluster.nodes}


def buckets(s3):
    return [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]]


def complaint(node, *words):
    done = node.cli(*words, check=False)
    assert done.returncode, done.stdout
    return done.stderr


def test_a_rotated_key_leaves_buckets_grants_and_quota_with_the_account(cluster, s3, bucket):
    lyon, gent, porto = cluster.nodes
    old = lyon.json("account", "create", "rota")
    cluster.s3(key=old).create_bucket(Bucket="rota-own")
    cluster.s3(key=old).put_object(Bucket="rota-own", Key="k", Body=b"mine")
    s3.put_object(Bucket=bucket, Key="k", Body=b"shared")
    lyon.cli("bucket", "grant", bucket, "rota", "--read")
    lyon.cli("account", "quota", "rota", "--objects", 2)

    new = gent.json("key", "rotate", old["access_key_id"], "--overlap", "0s")
    assert new.keys() == old.keys() == {"access_key_id", "secret_access_key"}
    assert new["secret_access_key"] != old["secret_access_key"]
    assert everywhere(cluster, new) == {True}
    wait_for("the old secret to stop working", lambda: everywhere(cluster, old) == {False})
    assert everywhere(cluster, new | {"secret_access_key": old["secret_access_key"]}) == {False}
    member = cluster.s3(porto, new)
    assert buckets(member) == ["rota-own"]
    assert (read(member, "rota-own", "k"), read(member, bucket, "k")) == (b"mine", b"shared")
    member.put_object(Bucket="rota-own", Key="second")
    with refused("QuotaExceeded"):
        member.put_object(Bucket="rota-own", Key="third")
    assert new["access_key_id"] in complaint(lyon, "key", "rotate", old["access_key_id"])


def test_during_an_overlap_the_old_secret_works_but_can_leave_nothing_behind(cluster):
    lyon, old = cluster.nodes[0], cluster.new_key("overlap")
    thief, iam = cluster.s3(key=old), iam_client(lyon.s3_url, old)
    thief.create_bucket(Bucket="overlap")
    new = lyon.json("key", "rotate", old["access_key_id"], "--overlap", "1h")
    assert everywhere(cluster, old) == everywhere(cluster, new) == {True}
    thief.put_object(Bucket="overlap", Key="k")
    for attempt in (
        iam.create_access_key,
        lambda: iam.delete_access_key(AccessKeyId=new["access_key_id"]),
        lambda: thief.put_bucket_acl(Bucket="overlap", ACL="public-read-write"),
        lambda: thief.create_bucket(Bucket="overlap-open", ACL="public-read"),
    ):
        with refused("AccessDenied"):
            attempt()

    newest = lyon.json("key", "rotate", new["access_key_id"], "--overlap", "2s")
    wait_for("the overlap to end", lambda: everywhere(cluster, new) == {False})
    assert everywhere(cluster, newest) == everywhere(cluster, old) == {True}
    assert len(lyon.json("key", "rotate", "--account", "overlap")) == 1
    wait_for("the first overlap to be cut short", lambda: everywhere(cluster, old) == {False})


def test_keys_rotate_under_load_with_a_site_silent_and_it_learns_of_that(new_cluster):
    cluster = new_cluster(partitions=64).form()
    (lyon, gent, porto), bucket, held, is_over = cluster.nodes, cluster.new_bucket(), [cluster.key], Event()

    def work(node, name):
        stored = 0
        while not is_over.is_set():
            url, body = f"{node.s3_url}/{bucket}/{name}", str(stored).encode()
            assert signed(held[-1], "PUT", url, body=body).status == 200
            assert signed(held[-1], "GET", url).body == body
            stored += 1
        return stored

    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(work, node, name) for name, node in enumerate([lyon, gent] * 2)]
        try:
            porto.freeze()
            for node in [lyon, gent] * 3:
                held.append(node.json("key", "rotate", held[-1]["access_key_id"], "--overlap", "1h"))
        finally:
            is_over.set()
    assert all(worker.result() for worker in workers)
    (last,) = gent.json("key", "rotate", "--account", "tests")
    lyon.kill()
    porto.thaw()
    ask = lambda key: signed(key, "GET", f"{porto.s3_url}/{bucket}/0").status
    wait_for("the returning site to take only the last key", lambda: [*map(ask, [*held, last])] == [403] * 7 + [200])


def test_rotating_all_replaces_every_key_that_could_still_work(new_cluster):
    cluster = new_cluster(partitions=64).form()
    lyon, gent, _ = cluster.nodes
    old = [cluster.key, *(cluster.new_key(f"member {number}") for number in range(40))]
    old.append(lyon.json("key", "create", "viewer", "--account", "tests", "--read-only", "--expires-in", "9d"))
    # A thief fills the account, so that there is no room, and hides a key by switching it off.
    iam = iam_client(lyon.s3_url, cluster.key)
    made = [iam.create_access_key()["AccessKey"] for _ in range(18)]
    old += [{"access_key_id": it["AccessKeyId"], "secret_access_key": it["SecretAccessKey"]} for it in made]
    iam.update_access_key(AccessKeyId=made[0]["AccessKeyId"], Status="Inactive")
    revoked = cluster.new_key("gone")
    lyon.cli("key", "revoke", revoked["access_key_id"])
    viewer = lyon.json("key", "show", old[41]["access_key_id"])

    new = {key["replaces"]: key for key in gent.json("key", "rotate", "--all")}
    assert new.keys() == {key["access_key_id"] for key in old}
    for key in old:
        wait_for("the old secret to stop working", lambda: everywhere(cluster, key) == {False})
        assert everywhere(cluster, new[key["access_key_id"]]) == {key["access_key_id"] != made[0]["AccessKeyId"]}
    heir = lyon.json("key", "show", new[viewer["access_key_id"]]["access_key_id"])
    assert all(heir[field] == viewer[field] for field in ("account", "name", "scope", "expires"))
    assert [key["account"] for key in gent.json("key", "rotate", "--account", "member 7")] == ["member 7"]
    assert "not rotated: nobody" in complaint(gent, "key", "rotate", "--account", "nobody")


def test_the_successor_of_an_expired_key_lasts_as_long_as_that_did(cluster):
    lyon, old = cluster.nodes[0], cluster.new_key("visitor")["access_key_id"]

    def lifetime(key):
        shown = lyon.json("key", "show", key)
        assert shown["expires"], "it never expires"
        return (datetime.fromisoformat(shown["expires"]) - datetime.fromisoformat(shown["created"])).total_seconds()

    lyon.cli("key", "expire", old, "--in", "2s")
    wait_for("the key's end", lambda: lyon.json("key", "show", old)["state"] == "expired")
    assert lifetime(lyon.json("key", "rotate", old)["access_key_id"]) <= lifetime(old) + 2


def test_a_member_whose_only_key_was_revoked_gets_another(cluster):
    lyon, lost = cluster.nodes[0], cluster.new_key("forgetful")
    cluster.s3(key=lost).create_bucket(Bucket="forgetful")
    lyon.cli("key", "revoke", lost["access_key_id"])
    key = lyon.json("key", "create", "spare", "--account", "forgetful")
    assert buckets(cluster.s3(cluster.nodes[2], key)) == ["forgetful"]
    with refused("ValidationError"):
        iam_client(lyon.s3_url, key).update_access_key(AccessKeyId=lost["access_key_id"], Status="Active")


def test_of_several_sites_that_create_one_name_at_once_one_wins(cluster):
    for name in (f"race {number}" for number in range(10)):
        with ThreadPoolExecutor(6) as pool:
            create = lambda node: node.cli("account", "create", name, "--json", check=False)
            attempts = list(pool.map(create, cluster.nodes * 2))
        (winner,) = (json.loads(done.stdout) for done in attempts if done.returncode == 0)
        assert all("belongs to another account" in done.stderr for done in attempts if done.returncode)
        assert {node.json("account", "show", name)["id"] for node in cluster.nodes} == {winner["access_key_id"]}
        assert everywhere(cluster, winner) == {True}


def test_key_create_never_joins_an_account_by_chance(cluster):
    lyon, first = cluster.nodes[0], cluster.new_key("namesake")
    cluster.s3(key=first).create_bucket(Bucket="namesake")
    done = lyon.cli("key", "create", "namesake", "--json")
    second = json.loads(done.stdout)
    account = lyon.json("key", "show", second["access_key_id"])["account"]
    assert account.startswith("namesake-") and account in done.stderr
    assert buckets(cluster.s3(key=second)) == []

    assert "belongs to another account" in complaint(lyon, "account", "rename", account, "namesake")
    lyon.cli("account", "rename", account, "Zoë / née ?#%")
    assert cluster.nodes[1].json("account", "show", "Zoë / née ?#%")["id"] == second["access_key_id"]
    assert "account list" in complaint(lyon, "account", "show", account)
    assert "belongs to another account" in complaint(lyon, "account", "create", account)


def test_new_accounts_get_the_default_quota_and_are_listed_with_their_usage(cluster):
    lyon, gent, _ = cluster.nodes
    cluster.new_key("quota: before")
    lyon.cli("account", "default-quota", "--size", "1MB")
    key = gent.json("key", "create", "quota: during")
    assert "1.0 MB" in gent.cli("account", "default-quota").stdout
    lyon.cli("account", "default-quota", "--none")
    gent.cli("account", "create", "quota: later")

    second = cluster.s3(key=gent.json("key", "create", "phone", "--account", "quota: during"))
    cluster.s3(key=key).create_bucket(Bucket="during")
    cluster.s3(key=key).put_object(Bucket="during", Key="a", Body=bytes(600_000))
    with refused("QuotaExceeded"):
        second.put_object(Bucket="during", Key="b", Body=bytes(600_000))

    def listed():
        found = gent.json("account", "list", "QUOTA:")
        return [(it["name"], it["active_keys"], it["usage"]["bytes"], it["quota"]["bytes"]) for it in found]

    wanted = [("quota: before", 1, 0, None), ("quota: during", 2, 600_000, 10**6), ("quota: later", 1, 0, None)]
    wait_for("the usage to be listed", lambda: listed() == wanted)
    assert [it["name"] for it in lyon.json("account", "list", key["access_key_id"])] == ["quota: during"]
    assert [it["account"] for it in lyon.json("bucket", "list") if it["name"] == "during"] == ["quota: during"]


def test_the_day_of_last_use_reaches_other_nodes_and_only_a_good_signature_sets_it(cluster):
    lyon, gent, porto = cluster.nodes
    used, idle = cluster.new_key("days"), lyon.json("key", "create", "idle", "--account", "days")
    days = {time.strftime("%F", time.gmtime())}
    assert not works(cluster.s3(gent, idle | {"secret_access_key": "wrong"}).list_buckets)
    cluster.s3(gent, used).list_buckets()
    days.add(time.strftime("%F", time.gmtime()))
    wait_for("the report", lambda: porto.json("key", "show", used["access_key_id"])["last_used"] in days)
    assert [key["last_used"] is None for key in porto.json("account", "show", "days")["keys"]] == [False, True]
