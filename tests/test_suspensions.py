"""Operators have the last word: suspending, restoring and deleting buckets and accounts, and the log of who did."""

import json
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import pytest
from botocore.exceptions import ClientError
from harness import http, wait_for
from members import Members, refusal
from test_collection import MIB, block_bytes
from wire import keys, read, refused, send

SETTINGS = '[s3]\nwebsite_domains = ["web.test"]'
CORS = {"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]}
PREFLIGHT = {"Origin": "http://a.test", "Access-Control-Request-Method": "GET"}


class Site:
    """A member with a public website, whose policy lets nobody delete anything."""

    def __init__(self, cluster):
        self.cluster, self.name = cluster, f"site-{uuid.uuid4().hex[:8]}"
        self.key = cluster.new_key(self.name)
        self.s3 = s3 = cluster.s3(key=self.key)
        bucket = {"Bucket": self.name}
        s3.create_bucket(**bucket, ACL="public-read")
        s3.put_object(**bucket, Key="index.html", Body=b"hello")
        self.upload = s3.create_multipart_upload(**bucket, Key="film")["UploadId"]
        s3.upload_part(**bucket, Key="film", UploadId=self.upload, PartNumber=1, Body=os.urandom(100_000))
        s3.put_bucket_website(**bucket, WebsiteConfiguration={"IndexDocument": {"Suffix": "index.html"}})
        s3.put_bucket_cors(**bucket, CORSConfiguration=CORS)
        everything = {"Principal": "*", "Resource": [f"arn:aws:s3:::{self.name}", f"arn:aws:s3:::{self.name}/*"]}
        rules = {"Allow": "s3:GetObject", "Deny": "s3:Delete*"}
        self.policy = {"Statement": [everything | {"Effect": it, "Action": action} for it, action in rules.items()]}
        s3.put_bucket_policy(**bucket, Policy=json.dumps(self.policy))
        cluster.nodes[0].cli("bucket", "domain", self.name, f"{self.name}.example")

    def visits(self, nodes=None):
        """The statuses that strangers get, by every way in and through every node."""
        return {
            answer.status
            for node in nodes or self.cluster.running()
            for answer in (
                send("GET", f"{node.s3_url}/", {"Host": f"{self.name}.web.test"}),
                send("GET", f"{node.s3_url}/", {"Host": f"{self.name}.example"}),
                send("GET", f"{node.s3_url}/{self.name}/index.html"),
                send("GET", f"{node.s3_url}/{self.name}"),
                send("OPTIONS", f"{node.s3_url}/{self.name}/index.html", PREFLIGHT),
            )
        }

    def statuses_for(self, key):
        """Of every kind of signed request, all of which must fail."""
        bucket, other = {"Bucket": self.name}, self.cluster.new_bucket()
        page, part = bucket | {"Key": "index.html"}, bucket | {"Key": "film", "UploadId": self.upload}
        calls = {
            "get_object": page,
            "head_object": page | {"VersionId": "null"},
            "put_object": page,
            "delete_object": page,
            "get_object_tagging": page,
            "put_object_acl": page | {"ACL": "private"},
            "create_multipart_upload": page,
            "upload_part": part | {"PartNumber": 2},
            "list_parts": part,
            "abort_multipart_upload": part,
            "copy_object": {"Bucket": other, "Key": "copy", "CopySource": page},
            "delete_objects": bucket | {"Delete": {"Objects": [{"Key": "index.html"}]}},
        }
        on_bucket = """create_bucket head_bucket delete_bucket list_objects_v2 list_object_versions list_multipart_uploads
            get_bucket_location get_bucket_acl get_bucket_policy delete_bucket_policy get_bucket_versioning"""
        calls |= dict.fromkeys(on_bucket.split(), bucket)
        clients = [self.cluster.s3(node, key) for node in self.cluster.running()]
        return {refusal(lambda: getattr(s3, call)(**what))[0] for s3 in clients for call, what in calls.items()}


def soon(what, check):
    """A command waits only briefly for each other site, which a busy machine can outlast."""
    wait_for(what, check, patience=10)


def live_entries(nodes, key_prefix):
    return [it for node in nodes for it in node.entries() if it["key"].startswith(key_prefix) and not it["deleted"]]


def fill(s3, bucket, count, prefix):
    def put(number):
        s3.put_object(Bucket=bucket, Key=f"{prefix}{number}", Body=os.urandom(100 if number % 50 else 40_000))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(put, range(count)))


@pytest.mark.parametrize("kind", ["bucket", "account"])
def test_a_suspension_refuses_everybody_everywhere_and_loses_nothing(cluster, kind):
    site, bystander = Site(cluster), Site(cluster)
    lyon, gent, porto = cluster.nodes
    lyon.cli("bucket", "grant", site.name, cluster.key["access_key_id"], "--owner")
    assert site.visits() == {200}

    started = time.time()
    gent.cli(kind, "suspend", site.name, "--reason", "phishing", env={"SUDO_USER": "Zoë"})
    soon("403 everywhere", lambda: site.visits() == {403})
    assert site.statuses_for(site.key) == site.statuses_for(cluster.key) == {403}
    assert bystander.visits() == {200}
    assert porto.json(kind, "show", site.name)["state"] == "suspended"
    if kind == "account":
        assert refusal(site.s3.list_buckets)[0] == 403
        assert refusal(lambda: site.s3.create_bucket(Bucket="another"))[0] == 403

    porto.cli(kind, "restore", site.name)
    soon("200 everywhere", lambda: site.visits() == {200})
    assert read(site.s3, site.name, "index.html") == b"hello"
    assert len(site.s3.list_parts(Bucket=site.name, Key="film", UploadId=site.upload)["Parts"]) == 1

    restored, suspended = (act for act in lyon.json("audit") if act["subject"] == site.name)
    assert (restored["action"], restored["outcome"]) == (f"restore {kind}", "done")
    assert [suspended[field] for field in ("action", "operator", "reason")] == [f"suspend {kind}", "Zoë", "phishing"]
    assert suspended["node"].endswith(gent.id[:8])
    assert started - 2 < datetime.fromisoformat(suspended["time"]).timestamp() < time.time() + 2


def test_bucket_show_has_the_policy_and_the_acl(cluster):
    site = Site(cluster)
    shown = cluster.nodes[1].json("bucket", "show", site.name)
    assert (shown["acl"], shown["policy"], shown["account"]) == ("public-read", site.policy, site.name)
    assert "public-read" in (text := cluster.nodes[1].cli("bucket", "show", site.name).stdout) and "s3:Delete*" in text


def test_a_site_is_not_served_while_its_member_has_no_working_key(cluster):
    site, heir, lyon = Site(cluster), Site(cluster), cluster.nodes[0]
    lyon.cli("key", "revoke", site.key["access_key_id"])
    soon("403 everywhere", lambda: site.visits() == {403})
    # This was how a lost key was replaced before there were accounts.
    lyon.cli("bucket", "grant", site.name, heir.key["access_key_id"], "--owner")
    soon("200 everywhere", lambda: site.visits() == {200})
    lyon.cli("key", "revoke", heir.key["access_key_id"])
    soon("403 everywhere", lambda: site.visits() == heir.visits() == {403})
    lyon.cli("key", "create", "new", "--account", site.name)
    soon("200 everywhere", lambda: site.visits() == {200})


@pytest.mark.parametrize("kind", ["bucket", "account"])
def test_deleting_by_force_ignores_the_policy_and_leaves_nothing(cluster, kind):
    site, bystander, lyon = Site(cluster), Site(cluster), cluster.nodes[0]
    second = f"{site.name}-2"
    site.s3.create_bucket(Bucket=second)
    fill(site.s3, site.name, 1200, f"{site.name}/")
    fill(site.s3, second, 10, f"{second}/")
    with refused("AccessDenied"):
        site.s3.delete_object(Bucket=site.name, Key="index.html")
    assert "--yes" in lyon.cli(kind, "delete", site.name, check=False, input="").stderr
    assert site.visits() == {200}

    def keep_writing(node):
        s3 = cluster.s3(node, site.key)
        with pytest.raises(ClientError, match="AllAccessDisabled|NoSuchBucket|InvalidAccessKeyId"):
            while True:
                s3.put_object(Bucket=site.name, Key=f"{site.name}/{uuid.uuid4()}", Body=b"x")

    with ThreadPoolExecutor() as pool:
        writers = pool.map(keep_writing, cluster.nodes * 2)
        assert "is deleted" in lyon.cli(kind, "delete", site.name, "--yes").stdout
        list(writers)
    assert not site.visits() & {200}
    wait_for("every replica to drop it", lambda: not live_entries(cluster.nodes, f"{site.name}/"))
    assert bystander.visits() == {200}
    assert lyon.json("audit")[0]["action"] == f"delete {kind}"

    # The name is free, and has nothing of what it had.
    cluster.s3().create_bucket(Bucket=site.name)
    assert keys(cluster.s3(), site.name) == [] and not site.visits() & {200}
    if kind == "bucket":
        assert len(keys(site.s3, second)) == 10
    else:
        wait_for("every replica to drop the other too", lambda: not live_entries(cluster.nodes, f"{second}/"))
        assert refusal(site.s3.list_buckets)[0] == 403
        assert lyon.cli("account", "show", site.name, check=False).returncode == 1


def test_deleting_by_force_removes_earlier_versions_and_frees_their_blocks(new_cluster):
    cluster = new_cluster(settings='[tuning]\ncollection_delay = "2s"', partitions=16).form()
    s3, bucket = cluster.s3(), cluster.new_bucket()
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    for number in range(12):
        s3.put_object(Bucket=bucket, Key=f"k{number % 3}", Body=os.urandom(MIB))
    s3.delete_object(Bucket=bucket, Key="k0")
    assert len(s3.list_object_versions(Bucket=bucket)["Versions"]) == 12
    wait_for("all copies", lambda: all(block_bytes(node) >= 12 * MIB for node in cluster.nodes))

    cluster.nodes[1].cli("bucket", "delete", bucket, "--yes")
    with refused("NoSuchBucket"):
        s3.list_object_versions(Bucket=bucket)
    wait_for("the blocks to go", lambda: all(block_bytes(node) < MIB for node in cluster.nodes))


@pytest.mark.parametrize("kind", ["bucket", "account"])
def test_another_node_finishes_a_deletion_when_its_node_dies(new_cluster, kind):
    cluster = new_cluster(settings=SETTINGS, partitions=64).form()
    *others, porto = cluster.nodes
    site, members = Site(cluster), Members(cluster)
    fill(site.s3, site.name, 3000, "doomed/")

    def delete_and_die():
        url = f"{porto.admin_url}/v1/{kind}s/{site.name}/delete"
        assert http(url, porto.admin_token, "POST", {"reason": "abuse"})[0] == 200
        porto.kill()
        assert others[0].json("bucket", "show", site.name)["usage"]["objects"] > 0, "it died too late to test anything"
        assert others[0].cli(kind, "restore", site.name, check=False).returncode == 1
        assert not site.visits() & {200}
        wait_for("the end", lambda: http(f"{others[1].admin_url}/v1/deletions", others[1].admin_token)[1] == "[]")

    members.work(others, meanwhile=delete_and_die)
    with refused("NoSuchBucket"):
        cluster.s3().list_objects_v2(Bucket=site.name)
    porto.start()
    wait_for("the dead node to drop it too", lambda: not live_entries(cluster.nodes, "doomed/"))
    members.check(cluster.nodes)
    assert any((act["action"], act["reason"]) == (f"delete {kind}", "abuse") for act in porto.json("audit"))


def test_a_node_that_was_away_or_emptied_refuses_too(new_cluster):
    cluster = new_cluster(settings=SETTINGS, partitions=64).form()
    lyon, gent, porto = cluster.nodes
    sites = {"bucket": Site(cluster), "account": Site(cluster)}
    porto.stop()
    for kind, site in sites.items():
        lyon.cli(kind, "suspend", site.name)
    porto.start()
    page = f"{porto.s3_url}/{sites['bucket'].name}/index.html"
    assert wait_for("porto to answer", lambda: {send("GET", page).status} - {503}) == {403}
    porto.wait_ready()
    soon("porto to hear of it", lambda: all(site.visits() == {403} for site in sites.values()))

    # With no record of its own to be out of date, it must not serve them even once.
    porto.stop()
    porto.wipe()
    porto.start()
    seen = set()
    while porto.health() != 200 or 403 not in seen:
        seen |= {send("GET", f"{porto.s3_url}/{site.name}/index.html").status for site in sites.values()}
        assert 200 not in seen

    # Nothing is done that the log cannot record.
    gent.kill()
    porto.kill()
    assert lyon.cli("bucket", "restore", sites["bucket"].name, check=False).returncode == 1
    gent.start()
    gent.wait_ready()
    assert sites["bucket"].visits([lyon, gent]) == {403}
