"""Nobody may do more after a move than MinIO let them, be it the owner, another member or a stranger. Whoever may do
less is named."""

import json
import uuid
import zipfile
from contextlib import closing
from datetime import UTC, datetime, timedelta

import pytest
from harness import s3_client
from moving import Move, add_user, allow, both_ways, deny, import_accounts, key_of, outcome_of
from other_store import Minio, expect_nothing, import_buckets, proxy
from wire import send

TOMORROW = (datetime.now(UTC) + timedelta(days=1)).strftime("%Y-%m-%dT%H:%M:%SZ")


@pytest.fixture
def minio(tmp_path_factory):
    """Each test has its own, so that a run's exit code speaks of that test's members alone."""
    with closing(Minio(tmp_path_factory.mktemp("minio"))) as store:
        yield store


@pytest.fixture
def move(cluster, minio):
    return Move(cluster, minio, "--grants")


def user_of(move, actions="*", *more):
    return add_user(move.minio, allow(actions, move.arn, f"{move.arn}/*"), *more)


def bring(cluster, move, *flags, **options):
    """The accounts, and then the bucket for whoever has the best claim. Gives what the first run has said."""
    said = import_accounts(cluster, move.minio).stdout
    import_buckets(move.node, move.minio.url, "--grants", move.name, *flags, **options)
    return said


def in_both(move, member, call, **arguments):
    clients = [s3_client(url, key_of(member)) for url in (move.minio.url, move.node.s3_url)]
    clients[0].meta.events.register("before-send.s3", expect_nothing)
    return [outcome_of(getattr(s3, call), **move.it, **arguments) for s3 in clients]


def as_a_stranger(move, path, method="GET"):
    return [send(method, f"{url}/{move.name}/{path}").status for url in (move.minio.url, move.node.s3_url)]


@pytest.mark.parametrize("allowed", ["Get*", "GetObject GetObjectVersion", "*"])
def test_a_deny_in_a_buckets_policy_hides_versions_too_and_binds_only_strangers(cluster, move, allowed):
    version, _ = move.make("private/accounts", "public", versioning="Enabled")
    hiding = deny("GetObject DeleteObject", f"{move.arn}/private/*")
    move.set_policy(allow(allowed, f"{move.arn}/*"), hiding)
    owner, other = user_of(move), add_user(move.minio, allow("*", "arn:aws:s3:::elsewhere/*"))
    bring(cluster, move)
    assert as_a_stranger(move, "public") == [200, 200]
    for path in ("private/accounts", f"private/accounts?versionId={version}"):
        assert as_a_stranger(move, path) == as_a_stranger(move, path, "DELETE") == [403, 403], path
    assert in_both(move, owner, "get_object", Key="private/accounts") == ["done"] * 2
    assert in_both(move, other, "get_object", Key="private/accounts") == ["AccessDenied"] * 2
    assert outcome_of(cluster.s3().get_object, **move.it, Key="private/accounts") == "AccessDenied"
    assert "nothing changed" in import_buckets(move.node, move.minio.url, move.name).stdout


def test_a_wildcard_lets_no_stranger_publish_an_object_and_his_loss_is_told(cluster, move):
    move.make("k")
    move.set_policy(allow("Put*", f"{move.arn}/*"))
    assert "a stranger's upload is refused if it has a public ACL" in move.run().stdout
    assert as_a_stranger(move, "new", "PUT") == [200, 200]
    assert as_a_stranger(move, "k?acl&x-amz-acl=public-read", "PUT")[1] == 403
    assert as_a_stranger(move, "k") == [403, 403]


def test_minio_is_known_behind_a_proxy_that_hides_its_name_and_its_own_calls(cluster, move):
    (version,) = move.make("private", versioning="Enabled")
    move.set_policy(allow("Get*", f"{move.arn}/*"), deny("GetObject", f"{move.arn}/private"))
    move.put("public")
    for hides_calls in (True, False):
        spoil = lambda _, path, *answer, hides=hides_calls: (403, b"no") if hides and "/admin/" in path else answer
        with proxy(move.minio, spoil, server="nginx") as url:
            assert move.run("--yes", url=url, check=False).returncode == int(hides_calls), move.said
        assert as_a_stranger(move, f"private?versionId={version}") == [403, 403]
    assert as_a_stranger(move, "public") == [200, 200]


@both_ways
def test_a_disabled_user_is_disabled_here_though_her_secret_has_changed_too(cluster, move, trigger):
    member, minio = user_of(move), move.minio
    import_accounts(cluster, minio)
    scope = move.node.json("key", "show", member)["scope"]
    if trigger:
        minio.mc("admin", "user", "add", "old", *key_of(member, "another").values())
        minio.mc("admin", "policy", "attach", "old", "readwrite", "--user", member)
    minio.mc("admin", "user", "disable", "old", member)
    assert import_accounts(cluster, minio, check=False).returncode == int(trigger)
    assert outcome_of(cluster.s3(key=key_of(member)).create_bucket, **move.it) != "done"
    assert move.node.json("key", "show", member)["scope"] == scope


def test_a_user_who_was_removed_from_the_old_store_is_named_until_she_is_suspended(cluster, move):
    leaver, other = user_of(move), user_of(move)
    import_accounts(cluster, move.minio)
    move.minio.mc("admin", "user", "remove", "old", leaver)
    said = import_accounts(cluster, move.minio).stdout
    assert f"account {leaver}: not in the file" in said and f"account {other}: not in" not in said
    move.node.cli("account", "suspend", leaver)
    assert leaver not in import_accounts(cluster, move.minio).stdout


def test_a_disabled_user_closes_no_bucket_unasked_that_others_use(cluster, move):
    move.make("minutes")
    former, member = user_of(move), user_of(move, "GetObject")
    move.minio.mc("admin", "user", "disable", "old", former)
    import_accounts(cluster, move.minio)
    done = import_buckets(move.node, move.minio.url, "--grants", check=False)
    assert done.returncode == 1 and f"{former} has the best claim to it but is suspended" in done.stdout
    move.run()
    assert in_both(move, member, "get_object", Key="minutes") == ["done"] * 2


def test_a_later_disabling_that_closes_a_shared_bucket_is_told_once(cluster, move):
    move.make()
    owner, _ = user_of(move), user_of(move, "GetObject")
    bring(cluster, move)
    move.minio.mc("admin", "user", "disable", "old", owner)
    done = import_accounts(cluster, move.minio, check=False)
    assert done.returncode == 1 and f"bucket {move.name} closes for all" in done.stdout
    import_accounts(cluster, move.minio)


def test_a_grant_that_comes_too_late_is_told_once_and_not_given(cluster, move):
    move.make("minutes")
    user_of(move)
    early = user_of(move, "GetObject ListBucket")
    bring(cluster, move)
    late = user_of(move, "GetObject ListBucket")
    done = import_accounts(cluster, move.minio, check=False)
    assert done.returncode == 1 and f"so {late} needs `cobble bucket grant` --read" in done.stdout
    assert f"{early} needs" not in done.stdout
    bring(cluster, move)
    assert in_both(move, early, "get_object", Key="minutes") == ["done"] * 2
    assert in_both(move, late, "get_object", Key="minutes") == ["done", "AccessDenied"]


def test_a_key_uploads_with_tags_or_an_acl_as_in_minio_and_gains_neither_right(cluster, move):
    move.make()
    member = user_of(move, "GetObject PutObject DeleteObject ListBucket")
    bring(cluster, move)
    for more in ({"Tagging": "a=b"}, {"ACL": "public-read"}):
        assert in_both(move, member, "put_object", Key="photo", Body=b"x", **more) == ["done"] * 2
    assert as_a_stranger(move, "photo") == [403, 403]
    tags = {"TagSet": [{"Key": "a", "Value": "c"}]}
    assert in_both(move, member, "put_object_tagging", Key="photo", Tagging=tags) == ["AccessDenied"] * 2
    assert in_both(move, member, "put_object_acl", Key="photo", ACL="public-read") == ["AccessDenied"] * 2


def test_a_deny_holds_for_requests_that_need_another_action_here(cluster, move):
    move.make("photo")
    cases = {
        "GetObjectAttributes": ("get_object_attributes", {"Key": "photo", "ObjectAttributes": ["ETag"]}),
        "GetBucketLocation": ("get_bucket_location", {}),
        "DeleteBucketCors": ("delete_bucket_cors", {}),
    }
    members = {action: user_of(move, "*", deny(action, move.arn, f"{move.arn}/*")) for action in cases}
    said = import_accounts(cluster, move.minio).stdout
    assert "a Deny of GetObjectAttributes now holds for GetObject too" in said
    move.run()
    for action, (call, arguments) in cases.items():
        move.node.cli("bucket", "grant", move.name, members[action], "--owner")
        assert in_both(move, members[action], "list_objects_v2") == ["done"] * 2
        assert in_both(move, members[action], call, **arguments) == ["AccessDenied"] * 2, action


def test_a_key_that_may_not_write_ends_the_uploads_that_it_could(cluster, move):
    move.make()
    janitor = user_of(move, "ListBucketMultipartUploads ListMultipartUploadParts AbortMultipartUpload")
    import_accounts(cluster, move.minio)
    move.run()
    move.node.cli("bucket", "grant", move.name, janitor, "--read", "--write")
    for owner, url in ((move.old, move.minio.url), (move.new, move.node.s3_url)):
        upload, s3 = move.it | {"Key": "k"}, s3_client(url, key_of(janitor))
        upload["UploadId"] = owner.create_multipart_upload(**upload)["UploadId"]
        s3.list_parts(**upload)
        s3.abort_multipart_upload(**upload)
    assert in_both(move, janitor, "put_object", Key="k", Body=b"x") == ["AccessDenied"] * 2


def test_a_rotated_key_deletes_versions_during_its_overlap_and_changes_no_setting(cluster, move):
    (version,) = move.make("k", versioning="Enabled")
    member = user_of(move)
    bring(cluster, move)
    move.node.cli("key", "rotate", member, "--overlap", "7d")
    assert in_both(move, member, "delete_object", Key="k", VersionId=version) == ["done"] * 2
    assert in_both(move, member, "delete_bucket_policy") == ["done", "AccessDenied"]


def test_an_end_that_is_brought_nearer_holds_for_a_rotated_keys_successor(cluster, move):
    member = user_of(move)
    app = f"app-{member}"
    move.minio.add_service_account(member, key_of(app))
    import_accounts(cluster, move.minio)
    successor = move.node.json("key", "rotate", app, "--overlap", "1h")["access_key_id"]
    move.minio.mc("admin", "user", "svcacct", "edit", "old", app, "--expiry", TOMORROW)
    import_accounts(cluster, move.minio)
    assert move.node.json("key", "show", successor)["expires"] == TOMORROW
    assert move.node.json("key", "show", app)["expires"] < TOMORROW


def test_service_accounts_of_an_old_export_keep_their_rights_and_their_unknown_ends_are_told(cluster, move, tmp_path):
    """Until April 2024, MinIO's export had neither the claims nor the end of a service account."""
    move.make("k")
    minio, member = move.minio, user_of(move)
    heir, reader = f"heir-{member}", f"reader-{member}"
    own = {"Version": "2012-10-17", "Statement": [allow("GetObject", f"{move.arn}/*")]}
    (tmp_path / "own").write_text(json.dumps(own))
    minio.add_service_account(member, key_of(heir))
    minio.add_service_account(member, key_of(reader), "--policy", tmp_path / "own", "--expiry", TOMORROW)
    dry_run = move.node.cli("import", "accounts", "--minio-iam", minio.export_accounts(), "--dry-run")
    assert "no end of key" not in dry_run.stdout
    with zipfile.ZipFile(minio.dir / "iam.zip") as export, zipfile.ZipFile(tmp_path / "old.zip", "w") as old:
        for file in export.namelist():
            content = json.loads(export.read(file))
            for key in content.values() if file.endswith("svcaccts.json") else ():
                key["claims"] = None
                del key["expiration"]
            old.writestr(file, json.dumps(content))
    done = move.node.cli("import", "accounts", "--minio-iam", tmp_path / "old.zip", "--yes")
    assert f"no end of key {reader}" in done.stdout
    import_buckets(move.node, minio.url, "--grants")
    assert in_both(move, heir, "put_object", Key="new", Body=b"x") == ["done"] * 2
    assert in_both(move, reader, "get_object", Key="k") == ["done"] * 2
    assert in_both(move, reader, "put_object", Key="new", Body=b"x") == ["AccessDenied"] * 2


@both_ways
def test_two_people_of_one_name_share_no_account(cluster, tmp_path, trigger):
    mark = uuid.uuid4().hex[:8]
    rows = [(f"Sam {mark}", "one"), (f"Sam {mark}" if trigger else f"Kim {mark}", "two")]
    lines = [f"{name},{who}@example.org,{','.join(key_of(who + mark).values())}" for name, who in rows]
    (tmp_path / "keys.csv").write_text("\n".join(["name,email,access key,secret key", *lines]))
    done = cluster.nodes[0].cli("import", "accounts", "--csv", tmp_path / "keys.csv", "--yes", check=False)
    assert done.returncode == int(trigger) and ("one name but not one address" in done.stderr) == trigger
    one, two = (cluster.s3(key=key_of(who + mark)) for _, who in rows)
    assert (outcome_of(one.create_bucket, Bucket=f"diary-{mark}") == "done") != trigger
    assert outcome_of(two.list_objects_v2, Bucket=f"diary-{mark}") != "done"


@pytest.mark.slow
@pytest.mark.known_issue(2648, "she still reads")
@both_ways
def test_a_user_who_was_removed_from_the_old_store_is_shut_out_or_fails_the_run(cluster, move, trigger):
    """In the control she is disabled there."""
    move.make("minutes")
    leaver, _ = user_of(move), add_user(move.minio, allow("*", "arn:aws:s3:::elsewhere/*"))
    bring(cluster, move)
    move.minio.mc("admin", "user", "remove" if trigger else "disable", "old", leaver)
    done = import_accounts(cluster, move.minio, check=False)
    there, here = in_both(move, leaver, "get_object", Key="minutes")
    assert there != "done"
    assert here != "done" or done.returncode == 1, "she still reads after exit 0"


@pytest.mark.slow
@pytest.mark.known_issue(2649, "only MinIO refuses")
@both_ways
@pytest.mark.parametrize("action", ["GetObjectAttributes", "GetBucketLocation"])
def test_a_key_gains_neither_attributes_nor_the_location(cluster, move, action, trigger):
    """In the control her policy names the action."""
    move.make("photo")
    member = user_of(move, "GetObject PutObject DeleteObject ListBucket" + f" {action}" * (not trigger))
    bring(cluster, move)
    if action == "GetObjectAttributes":
        there, here = in_both(move, member, "get_object_attributes", Key="photo", ObjectAttributes=["ETag"])
    else:
        there, here = in_both(move, member, "get_bucket_location")
    assert there == ("AccessDenied" if trigger else "done")
    assert here == there, "only MinIO refuses it"
