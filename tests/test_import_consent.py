"""Unasked, an import or a restore replaces, deletes or configures only in a bucket that follows its source."""

import json
import os
import pty
import random
import shutil
import time
from contextlib import closing

import pytest
from backups import blank_cluster, export
from exported import MIB, answer, cli, restore
from harness import http, wait_for
from moving import Move, add_user, allow, both_ways, import_accounts, outcome_of
from other_store import Minio, import_buckets
from page_name import call, key_in
from wire import keys, read, send


def restore_buckets(cluster, place, *flags, **options):
    return cli(cluster.nodes[0], "import", "buckets", "--from", place, *flags, check=False, **options)


def heir(new_cluster, place):
    """A new cluster that has the export's accounts."""
    cluster = blank_cluster(new_cluster)
    cli(cluster.nodes[0], "import", "accounts", "--from", place, "--yes")
    return cluster


def publish(s3, bucket):
    public = allow("GetObject", f"arn:aws:s3:::{bucket}/*") | {"Principal": "*"}
    s3.put_bucket_policy(Bucket=bucket, Policy=json.dumps({"Version": "2012-10-17", "Statement": [public]}))


@pytest.mark.parametrize("case", ["no owner", "owner", "control"])
def test_a_namesake_in_a_second_store_is_not_poured_into_a_bucket(move, tmp_path, case):
    """The control's second store has a bucket of another name."""
    move.make()
    move.days_ago(100, lambda: [move.put(name) for name in ("index.html", "private.jpg", "logs/2026")])
    move.run()
    (tmp_path / "second").mkdir()
    with closing(Minio(tmp_path / "second")) as second:
        name = f"{move.name}-2" if case == "control" else move.name
        second.s3.create_bucket(Bucket=name)
        second.s3.put_object(Bucket=name, Key="index.html", Body=b"somebody else's")
        second.mc("anonymous", "set", "download", f"old/{name}")
        second.mc("ilm", "rule", "add", "--expire-days", "30", "--prefix", "logs/", f"old/{name}")
        flags = ["--no-grants", *["--owner", "tests"] * (case != "no owner")]
        done = import_buckets(move.node, second.url, *flags, check=False)
        time.sleep(5)
        move.check()
        assert http(f"{move.node.s3_url}/{move.name}/private.jpg")[0] == 403
        assert done.returncode == (case != "control")
        if case != "control":
            assert "or delete 3 of its objects and set its lifecycle rules, policy" in done.stderr
            assert done.stdout.count("would delete") == 3 and "nothing changed" in move.run().stdout
            import_buckets(move.node, second.url, *flags, "--yes")
            assert keys(move.new, name) == ["index.html"]
        assert http(f"{move.node.s3_url}/{name}/index.html") == (200, "somebody else's")


@both_ways
def test_a_bucket_that_a_stranger_has_made_is_filled_only_with_owner(new_cluster, minio, trigger):
    """The trigger is that only MinIO's root user had the bucket."""
    cluster = new_cluster(partitions=16).form()
    move = Move(cluster, minio)
    move.make("payroll")
    add_user(minio, allow("*", "arn:aws:s3:::other*" if trigger else f"{move.arn}*"))
    import_accounts(cluster, minio)
    stranger = cluster.s3(key=cluster.new_key("stranger"))
    stranger.create_bucket(**move.it)
    assert "--owner" in import_buckets(move.node, minio.url, move.name, check=False).stdout
    assert keys(stranger, move.name) == []
    import_buckets(move.node, minio.url, move.name, "--owner", "stranger")
    assert keys(stranger, move.name) == ["payroll"]


@both_ways
def test_the_sources_policy_does_not_publish_what_a_member_had_in_the_bucket(move, trigger):
    """In the control the bucket that she has made is empty."""
    move.make("notice")
    move.minio.mc("anonymous", "set", "download", f"old/{move.name}")
    move.new.create_bucket(**move.it)
    if trigger:
        move.new.put_object(**move.it, Key="diary", Body=b"private")
        assert "has a member's objects" in move.run(check=False).stderr
        assert http(f"{move.node.s3_url}/{move.name}/diary")[0] == 403
    move.run(*["--yes"] * trigger)
    assert send("GET", f"{move.node.s3_url}/{move.name}/notice").status == 200


@pytest.mark.parametrize("case", ["same cluster", "new cluster", "control"])
def test_getting_an_old_object_back_takes_no_newer_one_away(new_cluster, tmp_path, case):
    """In the control nothing has been restored into the bucket before."""
    cluster, it = new_cluster(partitions=16).form(), {"Bucket": "work"}
    s3 = cluster.s3()
    s3.create_bucket(**it)
    for key, text in [*((f"photo {number}", b"photo") for number in range(30)), ("old", b"old"), ("thesis", b"draft")]:
        s3.put_object(**it, Key=key, Body=text)
    export(cluster, tmp_path)
    s3.delete_object(**it, Key="old")
    s3.put_object(**it, Key="thesis", Body=b"final")
    s3.put_object(**it, Key="new", Body=b"new")
    export(cluster, tmp_path)
    if case == "same cluster":
        s3.delete_objects(**it, Delete={"Objects": [{"Key": key} for key in keys(s3, "work")]})
    elif case == "new cluster":
        key, cluster = cluster.key, heir(new_cluster, tmp_path)
        s3 = cluster.s3(key=key)
    if case != "control":
        assert restore_buckets(cluster, tmp_path, "work").returncode == 0
    done = restore_buckets(cluster, tmp_path, "work", "--run", 1)
    assert [read(s3, "work", key) for key in ("thesis", "new", "old")] == [b"final", b"new", b"old"]
    assert done.returncode == (case == "new cluster") and '"thesis"' in done.stdout
    if case == "new cluster":
        assert "has followed a later run" in done.stderr
        keyboard, terminal = pty.openpty()
        os.write(keyboard, b"y\n")
        assert restore_buckets(cluster, tmp_path, "work", "--run", 1, stdin=terminal).returncode == 0
        os.close(keyboard), os.close(terminal)
        assert read(s3, "work", "thesis") == b"draft" and "new" not in keys(s3, "work")


@pytest.mark.parametrize("case", ["same cluster", "new cluster", "control"])
def test_an_earlier_run_does_not_open_a_bucket_again(new_cluster, tmp_path, case):
    """In the control the bucket is the original, and not a restored one."""
    cluster, it = new_cluster(partitions=16).form(), {"Bucket": "site"}
    s3, key = cluster.s3(), cluster.key
    s3.create_bucket(**it)
    s3.put_object(**it, Key="old", Body=b"old")
    publish(s3, "site")
    export(cluster, tmp_path)
    s3.delete_bucket_policy(**it)
    s3.delete_object(**it, Key="old")
    s3.put_object(**it, Key="secret", Body=b"secret")
    export(cluster, tmp_path)
    if case == "same cluster":
        cli(cluster.nodes[0], "bucket", "delete", "site", "--yes")
        wait_for("the bucket to go", lambda: s3.list_buckets()["Buckets"] == [])
    elif case == "new cluster":
        cluster = heir(new_cluster, tmp_path)
    assert restore_buckets(cluster, tmp_path, "site").returncode == 0
    for flags in ["--only", "old"], ["--only", "old", "--yes"], []:
        done = restore_buckets(cluster, tmp_path, "site", "--run", 1, *flags)
        assert http(f"{cluster.endpoint()}/site/secret")[0] == 403, done.stdout
        assert read(cluster.s3(key=key), "site", "old") == b"old"
        assert done.returncode == (not flags and case != "control"), done.stdout


@both_ways
def test_one_key_of_a_later_run_is_not_published_by_an_earlier_runs_policy(new_cluster, tmp_path, trigger):
    """The trigger is that the policy was removed between the runs."""
    old = new_cluster(partitions=16).form()
    old.s3().create_bucket(Bucket="site")
    publish(old.s3(), "site")
    export(old, tmp_path)
    new = blank_cluster(new_cluster)
    restore(new.nodes[0], tmp_path)
    if trigger:
        old.s3().delete_bucket_policy(Bucket="site")
    old.s3().put_object(Bucket="site", Key="page", Body=b"page")
    export(old, tmp_path)
    assert restore_buckets(new, tmp_path, "site", "--only", "page").returncode == trigger
    assert (http(f"{new.endpoint()}/site/page")[0] != 200) == trigger


def test_any_later_run_suspends_a_bucket_that_was_deleted_and_no_earlier_one_does(new_cluster, tmp_path):
    """Run 1 has only the bucket `first`, and runs 2 and 3 have only `second`."""
    old = new_cluster(partitions=16).form()
    old.s3().create_bucket(Bucket="first", ACL="public-read")
    export(old, tmp_path)
    new = blank_cluster(new_cluster)
    restore(new.nodes[0], tmp_path)
    old.s3().delete_bucket(Bucket="first")
    old.s3().create_bucket(Bucket="second", ACL="public-read")
    for _ in range(2):
        export(old, tmp_path)
    for run in 2, 1:
        restore_buckets(new, tmp_path, "--run", run)
        assert [http(f"{new.endpoint()}/{name}")[0] for name in ("first", "second")] == [403, 200]


@both_ways
def test_a_restore_brings_back_the_lost_blocks_of_an_object_that_was_restored_before(new_cluster, tmp_path, trigger):
    """In the control a member has written the object."""
    cluster, film = new_cluster(partitions=16).form(), os.urandom(3 * MIB)
    s3 = cluster.s3()
    s3.create_bucket(Bucket="films")
    s3.put_object(Bucket="films", Key="film", Body=film)
    export(cluster, tmp_path)
    if trigger:
        s3.delete_object(Bucket="films", Key="film")
        assert restore_buckets(cluster, tmp_path, "films").returncode == 0
        export(cluster, tmp_path)
    assert "nothing changed" in restore_buckets(cluster, tmp_path, "films").stdout
    for node in cluster.nodes:
        node.stop()
        shutil.rmtree(node.dir / "blocks")
    for node in cluster.nodes:
        node.start()
    cluster.wait_ready()
    assert "copied 1" in restore_buckets(cluster, tmp_path, "films").stdout
    assert read(cluster.s3(), "films", "film") == film


@both_ways
def test_a_restore_does_not_serve_a_bucket_that_was_taken_down(new_cluster, tmp_path, trigger):
    """Its owner's client makes a bucket of that name in the new cluster first, as rclone and restic do unasked."""
    old = new_cluster(partitions=16).form()
    old.s3().create_bucket(Bucket="taken-down")
    old.s3().put_object(Bucket="taken-down", Key="abuse", Body=b"abuse", ACL="public-read")
    cli(old.nodes[0], "bucket", "suspend", "taken-down")
    export(old, tmp_path)
    new = heir(new_cluster, tmp_path)
    if trigger:
        new.s3(key=old.key).create_bucket(Bucket="taken-down")
        for flags in [], ["--replace", "--yes"]:
            assert "it was suspended" in restore_buckets(new, tmp_path, "taken-down", *flags).stderr
        assert keys(new.s3(key=old.key), "taken-down") == []
        cli(new.nodes[0], "bucket", "suspend", "taken-down")
    assert "copied 1" in restore_buckets(new, tmp_path, "taken-down").stdout
    assert http(f"{new.endpoint()}/taken-down/abuse")[0] == 403


@both_ways
def test_restoring_one_key_puts_no_lock_on_a_members_new_bucket(cluster, s3, tmp_path, trigger):
    """She has made the bucket anew to be rid of the lock. The control uses --replace."""
    name = f"remade-{int(trigger)}"
    it, rule = {"Bucket": name}, {"DefaultRetention": {"Mode": "COMPLIANCE", "Years": 10}}
    s3.create_bucket(**it, ObjectLockEnabledForBucket=True)
    version = s3.put_object(**it, Key="wanted", Body=b"wanted")["VersionId"]
    s3.put_object_lock_configuration(**it, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})
    export(cluster, tmp_path, name)
    s3.delete_object(**it, Key="wanted", VersionId=version)
    s3.delete_bucket(**it)
    s3.create_bucket(**it)
    done = restore_buckets(cluster, tmp_path, name, "--only", "wanted", *["--replace"] * (not trigger))
    assert "refused" in answer(s3.get_object_lock_configuration, **it)
    assert "Status" not in s3.get_bucket_versioning(**it)
    assert "--replace" in done.stderr if trigger else read(s3, name, "wanted") == b"wanted"


@both_ways
@pytest.mark.parametrize("where", ["original", "namesake"])
def test_a_plain_restore_publishes_no_file_that_its_owner_had_withdrawn(cluster, s3, bucket, tmp_path, where, trigger):
    """The file was public by mistake at the time of the export. The control uses --replace."""
    it = {"Bucket": bucket}
    s3.put_object(**it, Key="report", Body=b"published by mistake", ACL="public-read")
    export(cluster, tmp_path, bucket)
    s3.put_object_acl(**it, Key="report", ACL="private")
    s3.delete_object(**it, Key="report")
    if where == "namesake":
        s3.delete_bucket(**it)
        s3.create_bucket(**it)
    for words in "comes back private" * trigger, "nothing changed":
        done = restore_buckets(cluster, tmp_path, bucket, *["--replace"] * (not trigger))
        assert done.returncode == 0 and words in done.stdout and read(s3, bucket, "report") == b"published by mistake"
        assert http(f"{cluster.endpoint()}/{bucket}/report")[0] == 403


@both_ways
def test_a_restore_leads_no_ended_link_to_a_later_bucket_of_that_name(cluster, s3, bucket, tmp_path, trigger):
    """The control uses --replace."""
    it = {"Bucket": bucket}
    s3.put_object(**it, Key="party", Body=b"for friends")
    link = {"Action": "CreateLink", "Bucket": bucket, "Path": "", "Seconds": "9999"}
    friend = cluster.s3(key=key_in(call(cluster.nodes[0], link, cluster.key)[1]))
    assert read(friend, bucket, "party") == b"for friends"
    export(cluster, tmp_path, bucket)
    s3.delete_object(**it, Key="party")
    s3.delete_bucket(**it)
    s3.create_bucket(**it)
    s3.put_object(**it, Key="passport", Body=b"private")
    restore_buckets(cluster, tmp_path, bucket, "--only", "party", *["--replace"] * (not trigger))
    assert read(s3, bucket, "party") == b"for friends"
    assert outcome_of(friend.get_object, **it, Key="passport") == "AccessDenied"


@both_ways
@pytest.mark.parametrize("setting", ["versioning", "retention"])
def test_a_bucket_that_is_still_there_keeps_its_settings_through_two_restores(
    cluster, s3, bucket, tmp_path, setting, trigger
):
    """Its owner protects it between runs 1 and 2. The control leaves out the restore of run 2."""
    it, lock = {"Bucket": bucket}, {"ObjectLockEnabled": "Enabled"}
    set_versioning = lambda status: s3.put_bucket_versioning(**it, VersioningConfiguration={"Status": status})
    for key in ("old", "new"):
        s3.put_object(**it, Key=key, Body=b"wanted")
    set_versioning("Suspended" if setting == "versioning" else "Enabled")
    if setting == "retention":
        s3.put_object_lock_configuration(**it, ObjectLockConfiguration=lock)
    export(cluster, tmp_path, bucket)
    set_versioning("Enabled")
    s3.delete_object(**it, Key="old", VersionId="null")
    if setting == "retention":
        lock |= {"Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 30}}}
        s3.put_object_lock_configuration(**it, ObjectLockConfiguration=lock)
    export(cluster, tmp_path, bucket)
    s3.delete_object(**it, Key="new", VersionId="null")
    for flags in [["--only", "new"], []] * trigger + [["--run", 1, "--only", "old"], ["--run", 1]]:
        assert restore_buckets(cluster, tmp_path, bucket, *flags).returncode == 0
    assert read(s3, bucket, "old") == b"wanted" and s3.get_bucket_versioning(**it)["Status"] == "Enabled"
    assert setting == "versioning" or s3.get_object_lock_configuration(**it)["ObjectLockConfiguration"] == lock


@pytest.mark.parametrize("has_versions", [False, True])
@pytest.mark.parametrize("where", ["same cluster", "new cluster"])
def test_random_restores_without_consent_lose_nothing_newer_and_open_nothing(
    new_cluster, tmp_path, where, has_versions
):
    """Each body is the number of its write. The bucket was public in some runs, and is private in the last."""
    cluster, dice, it, runs = new_cluster(partitions=16).form(), random.Random(7), {"Bucket": "mixed"}, 6
    s3, names, numbers = cluster.s3(), "abcdefgh", iter(range(1000))
    s3.create_bucket(**it)
    if has_versions:
        s3.put_bucket_versioning(**it, VersioningConfiguration={"Status": "Enabled"})

    def change(count):
        for name in dice.sample(names, count):
            if dice.random() < 0.7:
                s3.put_object(**it, Key=name, Body=str(next(numbers)).encode())
            else:
                s3.delete_object(**it, Key=name)

    for run in range(1, runs + 1):
        change(5)
        publish(s3, "mixed") if run % 2 else s3.delete_bucket_policy(**it)
        export(cluster, tmp_path)
    if where == "new cluster":
        key, cluster = cluster.key, heir(new_cluster, tmp_path)
        s3 = cluster.s3(key=key)
    else:
        listed = s3.list_object_versions(**it)
        for old in listed.get("Versions", []) + listed.get("DeleteMarkers", []):
            s3.delete_object(**it, Key=old["Key"], VersionId=old["VersionId"])
    assert restore_buckets(cluster, tmp_path, "mixed").returncode == 0

    state = lambda: {name: int(read(s3, "mixed", name)) for name in keys(s3, "mixed")}
    for _ in range(16):
        change(int(dice.random() < 0.25))
        flags = [
            "--run",
            dice.randrange(1, runs),
            *dice.choice([[], [], ["--only", dice.choice(names)], ["--part=1/2"]]),
        ]
        before, done = state(), restore_buckets(cluster, tmp_path, "mixed", *flags)
        after = state()
        assert all(after.get(name, -1) >= number for name, number in before.items()), (flags, done.stdout)
        assert outcome_of(s3.get_bucket_policy, **it) == "NoSuchBucketPolicy", (flags, done.stdout)
