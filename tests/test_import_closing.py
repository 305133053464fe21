"""An import closes, copies and then opens: it never publishes or expires more than its source does."""

import glob
import json
import os
import sys
import threading
import time

import pytest
from backups import begun, blank_cluster
from exported import PASSPHRASE, cli, path_of, restore, versions_in
from harness import PATIENCE, client_environment, http, run, wait_for
from mock_store import MockStore
from moving import Move, allow, both_ways, bring, deny, new_name, outcome_of
from other_store import environment_for, import_buckets, proxy, versions
from wire import keys, read, send

LOGS = {"Filter": {"Prefix": "logs/"}, "Expiration": {"Days": 30}}
DRAFTS = {"Filter": {"Tag": {"Key": "state", "Value": "draft"}}, "Expiration": {"Days": 30}}
OLD_VERSIONS = {"Filter": {"Prefix": ""}, "NoncurrentVersionExpiration": {"NoncurrentDays": 30}}
FINAL = {"Tagging": {"TagSet": [{"Key": "state", "Value": "final"}]}}


def rules_of(move):
    return len(move.new.get_bucket_lifecycle_configuration(**move.it)["Rules"])


def as_stranger(move, key):
    return send("GET", f"{move.node.s3_url}/{move.name}/{key}").status


def days_later(days):
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return {"LD_PRELOAD": library, "FAKETIME": f"+{days}d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def policy(*statements):
    return json.dumps({"Version": "2012-10-17", "Statement": [{"Principal": "*"} | it for it in statements]})


def import_from(source, node, bucket):
    flags = ("--owner", "tests", bucket)
    return import_buckets(node, source.endpoint(), *flags, env=environment_for(source.key), check=False)


@both_ways
def test_changed_lifecycle_rules_delete_nothing_that_the_source_has(move, trigger):
    """The trigger is that the bucket had some rule at the first run."""
    move.make()
    names = [f"photo-{number:03}" for number in range(200)]
    move.days_ago(60, lambda: [move.put(name, Tagging="state=draft") for name in names])
    if trigger:
        move.set_rules(LOGS)

    def far_away(method, path, *answer):
        time.sleep(0.2)
        return answer

    # With MinIO on the loopback too, the rules would win only some of their races with the run.
    with proxy(move.minio, far_away) as url:
        move.run(url=url)
        for name in names:
            move.old.put_object_tagging(**move.it, Key=name, **FINAL)
        move.set_rules(LOGS, DRAFTS)
        move.run(url=url)
        time.sleep(5)
        move.run(url=url)
    assert move.missing() == [] and rules_of(move) == 2, move.said


@both_ways
def test_lifecycle_rules_wait_for_deletions_that_lack_consent(move, trigger):
    """The trigger is that the second run has no --yes."""
    move.make(versioning="Enabled")
    names = [f"photo-{number:03}" for number in range(30)]
    move.days_ago(90, lambda: [move.put(name) for name in names])
    markers = move.days_ago(60, lambda: [move.old.delete_object(**move.it, Key=name)["VersionId"] for name in names])
    move.run()
    for name, marker in zip(names, markers, strict=True):
        move.old.delete_object(**move.it, Key=name, VersionId=marker)
    move.set_rules(OLD_VERSIONS)
    if trigger:
        assert "run it again with --yes" in move.run(check=False).stderr
        assert outcome_of(move.new.get_bucket_lifecycle_configuration, **move.it) == "NoSuchLifecycleConfiguration"
        time.sleep(5)
    move.run("--yes")
    time.sleep(5)
    move.run("--yes")
    assert move.missing() == [] and rules_of(move) == 1, move.said


@both_ways
def test_a_rule_deletes_no_copy_of_what_the_source_has_since_kept(new_cluster, minio, trigger):
    """Three days pass between two runs. The control runs the import once more before they do."""
    cluster = new_cluster(partitions=16).form()
    move, later = Move(cluster, minio), days_later(3)
    move.make()
    move.set_rules(DRAFTS | {"Expiration": {"Days": 1}})
    for name in ("thesis", "scrap"):
        move.put(name, Tagging="state=draft")
    move.run()
    move.old.put_object_tagging(**move.it, Key="thesis", **FINAL)
    if not trigger:
        move.run()
    # A member's own draft shows when the rule has acted.
    move.new.put_object(**move.it, Key="witness", Body=b"x", Tagging="state=draft")

    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        node.start(["env", *map("=".join, later.items())])
    cluster.wait_ready()
    confirm = lambda: move.node.cli("confirm-time", "--yes", check=False, env=os.environ | later)
    wait_for("the time", lambda: confirm().returncode == 0)

    def member(script):
        start = f"import boto3; s3, it = boto3.client('s3'), {move.it}; "
        environment = client_environment(cluster.endpoint(), cluster.key) | later
        return run(sys.executable, "-c", start + script, env=environment).stdout

    # The same rules are put again, so that the daily pass need not be waited for.
    rules = "{'Rules': s3.get_bucket_lifecycle_configuration(**it)['Rules']}"
    again = f"s3.put_bucket_lifecycle_configuration(**it, LifecycleConfiguration={rules})"
    listed = lambda: member("print([it['Key'] for it in s3.list_objects_v2(**it).get('Contents', [])])")
    wait_for("the rule to act", lambda: "witness" not in member(again) + listed())
    time.sleep(3)
    # MinIO's clock cannot be set ahead, so the importing node gets its own back.
    move.node = cluster.nodes[2]
    move.node.stop()
    move.node.start()
    cluster.wait_ready()
    move.run(check=False)
    assert "thesis" in listed(), move.said


@both_ways
def test_restored_rules_delete_what_is_due_only_once_the_import_is_finished(new_cluster, tmp_path, trigger):
    """Objects expire after two days. A run is restored four days later, or in the control at once."""
    old, place, later = new_cluster(partitions=16).form(), tmp_path / "export", days_later(4 * trigger)
    bucket, rule = old.new_bucket(), {"ID": "a", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 2}}
    old.s3().put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [rule]})
    for number in range(10):
        old.s3().put_object(Bucket=bucket, Key=f"dump{number}", Body=b"x")
    cli(old.nodes[0], "export", "--to", place)
    with pytest.MonkeyPatch.context() as patch:
        for name, value in later.items():
            patch.setenv(name, value)
        node = blank_cluster(new_cluster).nodes[0]
    command = lambda *words: node.cli(*words, env=later | {"COBBLE_PASSPHRASE": PASSPHRASE}).stdout
    left = lambda: json.loads(command("bucket", "show", bucket, "--json"))["usage"]["objects"]
    command("import", "accounts", "--from", place, "--yes")
    told = command("import", "buckets", "--from", place)
    time.sleep(10)
    wait_for("all to be counted", lambda: left() == 10)
    assert ("will expire 10 objects" in told) == trigger
    command("import", "finish", "--yes")
    wait_for("the rule to act", lambda: left() == (0 if trigger else 10))


@both_ways
def test_a_policy_allows_nothing_while_the_sources_block_is_unknown(cluster, s3, new_cluster, trigger):
    source = new_cluster(partitions=16).form()
    old, bucket = source.s3(), source.new_bucket()
    old.put_object(Bucket=bucket, Key="diary", Body=b"private")
    # The Deny stands for a key of the old store that lacks this one right.
    arn = f"arn:aws:s3:::{bucket}"
    statements = [allow("GetObject", f"{arn}/*"), *[deny("GetBucketPublicAccessBlock", arn)] * trigger]
    old.put_bucket_policy(Bucket=bucket, Policy=policy(*statements))
    old.put_public_access_block(Bucket=bucket, PublicAccessBlockConfiguration={"RestrictPublicBuckets": True})
    assert http(f"{source.endpoint()}/{bucket}/diary")[0] == 403

    done = import_from(source, cluster.nodes[0], bucket)
    assert read(s3, bucket, "diary") == b"private"
    assert (http(f"{cluster.endpoint()}/{bucket}/diary")[0], done.returncode) == (403, trigger), done.stdout


@both_ways
def test_a_policy_that_is_refused_leaves_the_earlier_denys_and_no_allow(cluster, new_cluster, trigger):
    source = new_cluster(partitions=16).form()
    old, bucket, node = source.s3(), source.new_bucket(), cluster.nodes[0]
    it, arn = {"Bucket": bucket, "Key": "archive/2020"}, f"arn:aws:s3:::{bucket}"
    statements = [deny("DeleteObject", f"{arn}/archive/*"), allow("GetObject", f"{arn}/*")]
    old.put_object(**it, Body=b"x")
    old.put_bucket_policy(Bucket=bucket, Policy=policy(*statements))
    assert import_from(source, node, bucket).returncode == 0
    friend = cluster.s3(key=cluster.new_key(bucket))
    node.cli("bucket", "grant", bucket, bucket, "--write")
    assert outcome_of(friend.delete_object, **it) == "AccessDenied"

    # An import refuses a Deny that names an account.
    whom = {"AWS": source.new_key("rival")["access_key_id"]} if trigger else "*"
    old.put_bucket_policy(
        Bucket=bucket, Policy=policy(*statements, deny("PutObject", f"{arn}/*") | {"Principal": whom})
    )
    for _ in range(2):
        done = import_from(source, node, bucket)
        assert outcome_of(friend.delete_object, **it) == "AccessDenied" and done.returncode == trigger, done.stdout
        assert http(f"{node.s3_url}/{bucket}/archive/2020")[0] == (403 if trigger else 200)


@both_ways
@pytest.mark.parametrize("which", ["first", "later"])
def test_a_run_that_stops_amid_a_key_publishes_no_deleted_file(move, which, trigger):
    """The source refuses the version beneath the delete marker. A later run finds the bucket public."""
    move.make("notice", versioning="Enabled")
    move.minio.mc("anonymous", "set", "download", f"old/{move.name}")
    refused = []
    refuse = lambda _, path, *answer: (403, b"") if any(it in path for it in refused) else answer
    with proxy(move.minio, refuse) as url:
        if which == "later":
            move.run(url=url)
        move.put("withdrawn")
        refused.extend([move.put("withdrawn")] * trigger)
        move.old.delete_object(**move.it, Key="withdrawn")
        move.run(url=url, check=False)
        assert as_stranger(move, "withdrawn") != 200 and keys(move.new, move.name) == ["notice"], move.said
        assert as_stranger(move, "notice") == (403 if trigger and which == "first" else 200), move.said
        refused.clear()
        assert "deleted" not in move.run(url=url).stdout
    assert as_stranger(move, "notice") == 200, move.said
    move.check()


@both_ways
def test_a_public_bucket_shows_no_deleted_file_while_a_key_is_half_copied(move, trigger):
    """It looks as each body is fetched, where a kill would leave the bucket. In the control the key has one version."""
    move.make("notice", versioning="Enabled")
    move.minio.mc("anonymous", "set", "download", f"old/{move.name}")
    seen = set()

    def look(method, path, *answer):
        if "/withdrawn" in path:
            seen.add(as_stranger(move, "withdrawn"))
        return answer

    with proxy(move.minio, look) as url:
        move.run(url=url)
        assert "nothing changed" in move.run(url=url).stdout
        for _ in range(1 + trigger):
            move.put("withdrawn")
        if trigger:
            move.old.delete_object(**move.it, Key="withdrawn")
        move.run(url=url)
    assert seen == ({403} if trigger else {404}) and as_stranger(move, "notice") == 200, move.said


@both_ways
def test_a_bucket_is_not_opened_while_deletions_await_consent(move, trigger):
    """In MinIO the member deletes what is private, and then publishes the bucket. The control has --yes."""
    move.make("notice", "private-1", "private-2")
    move.run()
    for name in ("private-1", "private-2"):
        move.old.delete_object(**move.it, Key=name)
    move.minio.mc("anonymous", "set", "download", f"old/{move.name}")
    done = move.run(*["--yes"] * (not trigger), check=False)
    assert as_stranger(move, "private-1") != 200 and ("stays closed" in done.stdout) == trigger, move.said
    move.run("--yes")
    assert as_stranger(move, "notice") == 200, move.said


@both_ways
def test_a_bucket_is_not_opened_if_its_source_was_closed_amid_the_run(move, trigger):
    move.make("notice")
    move.minio.mc("anonymous", "set", "download", f"old/{move.name}")

    def close(method, path, *answer):
        if trigger and "/notice" in path:
            move.old.delete_bucket_policy(**move.it)
        return answer

    with proxy(move.minio, close) as url:
        done = move.run(url=url, check=False)
    assert (as_stranger(move, "notice"), done.returncode) == ((403, 1) if trigger else (200, 0)), move.said


@both_ways
def test_a_version_that_cannot_be_restored_does_not_make_the_one_before_it_current(new_cluster, tmp_path, trigger):
    old, it = new_cluster(partitions=16).form(), {"Bucket": "history", "Key": "page"}
    old.s3().create_bucket(Bucket="history")
    old.s3().put_bucket_versioning(Bucket="history", VersioningConfiguration={"Status": "Enabled"})
    for body, acl in (b"withdrawn", "public-read"), (b"private", "private"):
        old.s3().put_object(**it, Body=body, ACL=acl)
        cli(old.nodes[0], "export", "--to", tmp_path)
    pack = path_of(tmp_path, versions_in(tmp_path, "history")[1][0]["body"]["pack"], 0)
    new = blank_cluster(new_cluster)
    cli(new.nodes[0], "import", "accounts", "--from", tmp_path, "--yes")
    s3, sound = new.s3(key=old.key), pack.read_bytes()
    for flags in [[], [], ["--yes"]] * trigger:
        pack.write_bytes(b"privat3")
        assert cli(new.nodes[0], "import", "buckets", "--from", tmp_path, *flags, check=False).returncode == 1
        assert outcome_of(s3.get_object, **it) == "NoSuchKey" and len(versions(s3, "history")) == 2
    pack.write_bytes(sound)
    restore(new.nodes[0], tmp_path)
    assert versions(s3, "history") == versions(old.s3(), "history")
    assert http(f"{new.endpoint()}/history/page")[0] == 403


@pytest.mark.slow
@pytest.mark.known_issue(2641, "the deleted file is served")
@both_ways
@pytest.mark.parametrize("reader", ["member", "acl", "own_policy"])
def test_a_kill_amid_a_key_leaves_no_deleted_file_on_top(cluster, s3, reader, trigger):
    """A file was written twice and deleted. The run is killed as it fetches the second body, or in the control ends."""
    node, name, has_come, may_go = cluster.nodes[0], new_name(), threading.Event(), threading.Event()
    store = MockStore(has_versions=True)
    store.put("notice", b"for all")

    def hold(method, key, query, answer):
        if (method, query) == ("GET", {"versionId": second.id}):
            has_come.set()
            may_go.wait(PATIENCE)
        return answer

    with store.serving() as url:
        bring(cluster, url, name, check=True)
        if reader == "own_policy":
            s3.put_bucket_policy(Bucket=name, Policy=policy(allow("GetObject", f"arn:aws:s3:::{name}/*")))
        store.put("withdrawn", b"first").is_public = reader == "acl"
        second, _, store.quirk = store.put("withdrawn", b"second"), store.put("withdrawn", None), hold
        with begun(node, "import", "buckets", "--from", url, name) as job:
            assert has_come.wait(PATIENCE)
            wait_for("the first version", lambda: len(versions(s3, name)) > 1)
            if trigger:
                node.kill()
            may_go.set()
            job.wait(PATIENCE)
    if trigger:
        node.start()
        cluster.wait_ready()
    if reader == "member":
        assert outcome_of(s3.get_object, Bucket=name, Key="withdrawn") == "NoSuchKey", "the deleted file is served"
    else:
        assert http(f"{node.s3_url}/{name}/withdrawn")[0] != 200, "the deleted file is served to strangers"


@pytest.mark.slow
@pytest.mark.known_issue(2642, "the imported rule has deleted")
@both_ways
def test_a_member_who_adds_a_rule_sets_no_imported_rule_off(cluster, s3, trigger):
    """A draft is imported, and then made final at the source. She adds a rule for her logs, but not in the control."""
    drafts = "<Filter><Tag><Key>state</Key><Value>draft</Value></Tag></Filter><Expiration><Days>30</Days></Expiration>"
    rules = f"<LifecycleConfiguration><Rule><ID>a</ID><Status>Enabled</Status>{drafts}</Rule></LifecycleConfiguration>"
    store, name = MockStore(documents={"lifecycle": rules}), new_name()
    (thesis := store.put("thesis", b"x")).tags = {"state": "draft"}
    with store.serving() as url:
        bring(cluster, url, name, check=True)
        thesis.tags = {"state": "final"}
        if trigger:
            all_rules = [*s3.get_bucket_lifecycle_configuration(Bucket=name)["Rules"], {"Status": "Enabled"} | LOGS]
            s3.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration={"Rules": all_rules})
        time.sleep(10)
        done = bring(cluster, url, name, check=True)
    assert keys(s3, name) == ["thesis"], f"the imported rule has deleted the thesis for good: {done.stdout}"


@pytest.mark.slow
@pytest.mark.known_issue(2644, "a stranger reads")
@both_ways
def test_an_open_bucket_publishes_nothing_that_its_source_got_after_it_was_closed(move, trigger):
    """The member closes her bucket in MinIO and stores a diary: once the run has read its policy, or before the run."""
    move.make("notice")
    move.minio.mc("anonymous", "set", "download", f"old/{move.name}")
    is_armed = []

    def close():
        is_armed.clear()
        move.old.delete_bucket_policy(**move.it)
        move.put("diary")

    def after_the_policy(method, path, *answer):
        if is_armed and "policy" in path:
            close()
        return answer

    with proxy(move.minio, after_the_policy) as url:
        move.run(url=url)
        is_armed.append(True) if trigger else close()
        move.run(url=url, check=False)
    assert "diary" in keys(move.new, move.name), move.said
    assert as_stranger(move, "diary") == 403, f"a stranger reads the diary: {move.said}"
