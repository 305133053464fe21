"""`cobble import accounts` from a real MinIO and from a plain list: what keys may do, and what a second run leaves."""

import json
import subprocess
import zipfile
from contextlib import closing
from datetime import UTC, datetime, timedelta

import pytest
from botocore.exceptions import ClientError
from harness import http, iam_client, s3_client, wait_for
from other_store import ROOT_KEY, Minio, expect_nothing, import_buckets
from wire import refused

BUCKETS = ("ada-photos", "backups", "shared", "homes")
PLACES = ("a", "open/a", "secret/a", "secret/a.jpg", "hal/a")
END = (datetime.now(UTC) + timedelta(days=30)).strftime("%Y-%m-%dT%H:%M:%SZ")
# One of MinIO's random ids in 1,296 begins as ours do.
LIKE_OURS = "CKAAAAAAAAAAAAAAAAAA"


def statement(effect, actions, *resources, **more):
    names = {"Action": [f"s3:{it}" for it in actions.split()], "Resource": [f"arn:aws:s3:::{it}" for it in resources]}
    return {"Effect": effect} | names | more


USUAL = "GetObject PutObject DeleteObject ListBucket"
FROM_AFAR = {"Condition": {"IpAddress": {"aws:SourceIp": "192.0.2.0/24"}}}
FROM_HERE = {"Condition": {"IpAddress": {"aws:SourceIp": "127.0.0.0/8"}}}
POLICIES = {
    "own": [statement("Allow", "*", "${aws:username}-*")],
    "restic": [statement("Allow", USUAL, "backups", "backups/*")],
    "objects-alone": [statement("Allow", USUAL, "shared/*")],
    "staff": [statement("Allow", "*", "shared", "shared/*")],
    "no-erasing": [statement("Deny", "DeleteObjectVersion PutBucketPolicy", "*")],
    "no-secrets": [statement("Deny", "GetObject", "*/secret/*.jpg"), statement("Deny", "PutObject", "*", **FROM_HERE)],
    "afar": [statement("Allow", "*", "*", **FROM_AFAR)],
    "home": [statement("Allow", "*", "homes/${aws:username}/*")],
    "open-folder": [
        statement("Allow", "GetObject PutObject", "*"),
        statement("Deny", "*", "ada-photos/secret/*"),
        statement("Allow", "ListBucket", "ada-photos", Condition={"StringLike": {"s3:prefix": "open/*"}}),
    ],
}
USERS = {
    "ada": "own",
    "bob": "restic",
    "cyd": "readonly",
    "dee": "writeonly",
    "eve": "objects-alone",
    "fay": "readwrite no-secrets",
    "gus": "afar",
    "hal": "home",
    "ida": "no-erasing",
    "jon": "readwrite",
    "kim": "readwrite",
    "lou": "",
    "zoé@example.org": "readwrite",
}
SERVICE_ACCOUNTS = {
    "inherits": "ada",
    "narrower": "ada",
    "is-off": "ada",
    LIKE_OURS: "ada",
    "of-the-disabled": "jon",
    "of-root": ROOT_KEY["access_key_id"],
}
# Cobble has no words for all that these had, so they may do less.
NARROWED = {"fay", "hal", "ida", "eve"}


def key(name):
    return {"access_key_id": name, "secret_access_key": f"hush/{name}+1"}


def set_up(minio):
    def admin(*words):
        minio.mc("admin", *words)

    for name, statements in POLICIES.items():
        (minio.dir / name).write_text(json.dumps({"Version": "2012-10-17", "Statement": statements}))
        admin("policy", "create", "old", name, minio.dir / name)
    for name, policies in USERS.items():
        admin("user", "add", "old", *key(name).values())
        if policies:
            admin("policy", "attach", "old", *policies.split(), "--user", name)
    admin("group", "add", "old", "staff", "ida")
    admin("policy", "attach", "old", "staff", "--group", "staff")
    admin("group", "add", "old", "gone", "kim")
    admin("group", "disable", "old", "gone")
    for name, parent in SERVICE_ACCOUNTS.items():
        more = ["--policy", minio.dir / "open-folder", "--expiry", END] if name == "narrower" else []
        minio.add_service_account(parent, key(name), *more)
    admin("user", "svcacct", "disable", "old", "is-off")
    admin("user", "disable", "old", "jon")
    for bucket in BUCKETS:
        minio.s3.create_bucket(Bucket=bucket)
        minio.s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
        for place in PLACES:
            minio.s3.put_object(Bucket=bucket, Key=place, Body=b"x")


def allowed(s3, versions):
    """Tries many requests, none of which changes what a later one finds. Returns those that were not refused."""
    s3.meta.events.register("before-send.s3", expect_nothing)
    tries = {}
    tags = {"Tagging": {"TagSet": [{"Key": "a", "Value": "b"}]}}
    for bucket in BUCKETS:
        whole = {"Bucket": bucket}
        for call in ("head_bucket", "list_object_versions", "get_bucket_policy", "get_bucket_versioning"):
            tries[call, bucket] = whole
        for call in ("list_multipart_uploads", "delete_bucket", "delete_bucket_policy", "get_bucket_tagging"):
            tries[call, bucket] = whole
        tries["put_bucket_versioning", bucket] = whole | {"VersioningConfiguration": {"Status": "Enabled"}}
        for prefix in ("", "open/", "secret/", "hal/"):
            tries["list_objects_v2", bucket, prefix] = whole | {"Prefix": prefix}
        for place in PLACES:
            one, other = whole | {"Key": place}, whole | {"Key": f"{place}.new"}
            tries["get_object", bucket, place] = tries["get_object_tagging", bucket, place] = one
            tries["get_object", bucket, place, "version"] = one | {"VersionId": versions[bucket, place]}
            tries["put_object_tagging", bucket, place] = one | tags
            tries["put_object", bucket, place] = other | {"Body": b"x"}
            tries["delete_object", bucket, place] = other
            tries["delete_object", bucket, place, "version"] = other | {"VersionId": versions[bucket, place]}
    for bucket in ("ada-new", "anything"):
        tries["create_bucket", bucket] = {"Bucket": bucket}

    def passes(call, arguments):
        try:
            getattr(s3, call)(**arguments)
            if call == "create_bucket":
                s3.delete_bucket(**arguments)
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            assert status < 500 or status == 501, (call, arguments, error)
            # MinIO may drop the connection after a refusal.
            s3.close()
            return status != 403
        return True

    return {name for name, arguments in tries.items() if passes(name[0], arguments)}


def import_accounts(node, *arguments, **options):
    done = node.cli("import", "accounts", *arguments, stdin=subprocess.DEVNULL, **options)
    assert "hush" not in done.stdout + done.stderr
    return done


@pytest.fixture
def minio(tmp_path):
    (tmp_path / "minio").mkdir()
    with closing(Minio(tmp_path / "minio")) as store:
        yield store


def test_no_key_may_do_more_than_in_minio_and_those_with_plain_policies_may_do_as_much(new_cluster, minio):
    cluster = new_cluster().form()
    lyon, gent, porto = cluster.nodes
    set_up(minio)
    export = ("--minio-iam", minio.export_accounts())
    dry_run = import_accounts(lyon, *export, "--dry-run", check=False)
    assert dry_run.returncode == 1 and "name it with --root" in dry_run.stderr
    for line in (
        "account jon: new, suspended",
        "key is-off: new, switched off",
        "cannot express: policy afar: an Allow with a condition on aws:SourceIp is left out",
        "cannot express: policy no-secrets: a Deny with a condition on aws:SourceIp now always holds",
        "members of the disabled group gone",
        "bucket ada-*: ada owns it",
        "bucket backups: bob owns it",
        "hal gets no grant",
    ):
        assert line in dry_run.stdout
    assert "add --yes" in import_accounts(lyon, *export, check=False).stderr
    assert [it["account"] for it in lyon.json("key", "list")] == ["tests"]

    import_accounts(lyon, *export, "--root", ROOT_KEY["access_key_id"], "--yes")
    undecided = import_buckets(gent, minio.url, check=False)
    assert undecided.returncode == 1 and "have equal claims" in undecided.stdout
    import_buckets(gent, minio.url, "--owner", "tests", "shared", "homes")
    assert [gent.json("bucket", "show", it)["account"] for it in BUCKETS] == ["ada", "bob", "tests", "tests"]

    versions = {(it, at): minio.s3.head_object(Bucket=it, Key=at)["VersionId"] for it in BUCKETS for at in PLACES}
    had = {name: allowed(s3_client(minio.url, key(name)), versions) for name in (*USERS, *SERVICE_ACCOUNTS)}
    has = {name: allowed(cluster.s3(porto, key(name)), versions) for name in had}
    assert {name: has[name] - had[name] for name in had if has[name] - had[name]} == {}
    assert {name: had[name] - has[name] for name in had if had[name] - has[name] and name not in NARROWED} == {}
    assert {name for name in has if not has[name]} == set("gus hal jon kim lou is-off of-the-disabled".split())
    for name in ("eve", "ida"):
        assert {(call, "shared", "a") for call in ("get_object", "put_object", "delete_object")} <= has[name]

    # A limited key cannot make itself a wider one, and an unlimited one is known by its old id.
    with refused("AccessDenied"):
        iam_client(porto.s3_url, key("ada")).create_access_key()
    listed = iam_client(porto.s3_url, key("of-root")).list_access_keys()["AccessKeyMetadata"]
    assert [it["AccessKeyId"] for it in listed] == ["of-root"]
    signer = cluster.s3(gent, key(LIKE_OURS), signature_version="s3v4")
    assert http(signer.generate_presigned_url("get_object", {"Bucket": "ada-photos", "Key": "a"})) == (200, "x")
    with refused("AccessDenied"):
        cluster.s3(gent, key("bob")).put_object_acl(Bucket="backups", Key="a", ACL="public-read")
    assert gent.json("key", "show", "narrower")["expires"] == END
    gent.cli("account", "restore", "jon")
    cluster.s3(porto, key("of-the-disabled")).head_bucket(Bucket="shared")

    acts = wait_for("the audit log", lambda: [it for it in gent.json("audit") if "new narrower" in it["subject"]])
    assert acts[0]["action"] == "import account"
    assert "hush" not in json.dumps(gent.json("audit")) + "".join(node.log.read_text() for node in cluster.nodes)


def works(cluster, name):
    try:
        return bool(cluster.s3(cluster.nodes[2], key(name)).list_buckets())
    except ClientError as error:
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 403
        return False


def key_list(folder, *rows):
    lines = [f"{account},{name},{key(name)['secret_access_key']},{rest}" for account, name, rest in rows]
    (folder / "keys.csv").write_text("\n".join(["account,access key,secret key,status,expires,buckets", *lines]))
    return "--csv", folder / "keys.csv"


def test_a_second_run_adds_and_narrows_and_revives_nothing(new_cluster, tmp_path):
    cluster = new_cluster().form()
    lyon, gent, _ = cluster.nodes
    ended = ["revoked", "rotated", "expired", "deleted-by-its-member", "switched-off-by-its-member"]
    rows = [("ada", name, "on,,") for name in ["ada", "odd?#%id", *ended]] + [("bob", "bob", "on,,")]
    import_accounts(lyon, *key_list(tmp_path, *rows), "--yes")
    assert all(works(cluster, name) for _, name, _ in rows)
    assert "Nothing changes" in import_accounts(gent, *key_list(tmp_path, *rows)).stdout
    assert gent.json("key", "show", "odd?#%id")["account"] == "ada"

    gent.cli("key", "revoke", "revoked")
    cluster.s3(key=gent.json("key", "rotate", "rotated")).list_buckets()
    gent.cli("key", "expire", "expired", "--in", "0s")
    iam = iam_client(gent.s3_url, key("ada"))
    iam.delete_access_key(AccessKeyId="deleted-by-its-member")
    iam.update_access_key(AccessKeyId="switched-off-by-its-member", Status="Inactive")
    gent.cli("account", "rename", "ada", "lovelace")
    gent.cli("account", "delete", "bob", "--yes")
    wait_for("the key to expire at every node", lambda: not works(cluster, "expired"))
    rows[:2] = [("ada", "ada", "on,2100-01-01,"), ("ada", "odd?#%id", "off,,")]
    import_accounts(lyon, *key_list(tmp_path, *rows, ("ada", "phone", "on,,"), ("bob", "bobs-phone", "on,,")), "--yes")
    names = ["ada", "odd?#%id", *ended, "phone", "bob", "bobs-phone"]
    assert [name for name in names if works(cluster, name)] == ["ada", "phone"]
    assert {it["account"] for it in gent.json("key", "list")} == {"lovelace", "tests"}
    assert gent.json("key", "show", "ada")["expires"] == "2100-01-01T00:00:00Z"


def test_a_key_that_would_pass_for_another_or_join_a_namesake_is_skipped(cluster, tmp_path):
    node, ours = cluster.nodes[0], cluster.key["access_key_id"]
    rows = [("forger", it, "on,,") for it in (ours, f"{ours}AAAAAA", "a/b", "x" * 129)]
    rows.append(("tests", "namesake", "on,,"))
    done = import_accounts(node, *key_list(tmp_path, *rows), "--yes", check=False)
    assert done.returncode == 1 and "5 keys had to be skipped" in done.stderr
    assert not works(cluster, ours) and not works(cluster, "namesake")
    cluster.s3().list_buckets()
    import_accounts(node, *key_list(tmp_path, rows[-1]), "--merge", "--yes")
    assert node.json("key", "show", "namesake")["account"] == "tests"
    done = import_accounts(node, *key_list(tmp_path, ("other", "namesake", "on,,")), "--yes", check=False)
    assert done.returncode == 1 and "another account here has a key with this id" in done.stderr


def test_claims_fill_no_squatters_bucket_and_reach_no_other_store_unasked(new_cluster, minio, tmp_path):
    cluster = new_cluster().form()
    node, rows = cluster.nodes[0], [("ada", "ada", "on,,ada-*"), ("eve", "eve", "on,,")]
    import_accounts(node, *key_list(tmp_path, *rows), "--yes")
    for bucket in ("ada-photos", "ada-notes"):
        minio.s3.create_bucket(Bucket=bucket)
    cluster.s3(key=key("eve")).create_bucket(Bucket="ada-notes")
    done = import_buckets(node, minio.url, check=False)
    assert done.returncode == 1 and "skipped ada-notes: an account that had no claim" in done.stdout
    assert "ada-photos: new; ada owns it" in done.stdout

    (tmp_path / "other").mkdir()
    with closing(Minio(tmp_path / "other")) as other:
        other.s3.create_bucket(Bucket="ada-payroll")
        assert "add --grants" in import_buckets(node, other.url, "--owner", "tests", check=False).stdout
        import_buckets(node, other.url, "--owner", "tests", "--no-grants")
    assert node.json("bucket", "show", "ada-payroll")["grants"] == []


def test_a_damaged_export_is_refused_whole_with_its_place_and_without_its_secrets(cluster, minio, tmp_path):
    minio.mc("admin", "user", "add", "old", *key("damaged").values())
    whole, damaged = minio.export_accounts(), tmp_path / "damaged.zip"

    def refusal():
        done = import_accounts(cluster.nodes[0], "--minio-iam", damaged, "--yes", check=False)
        assert done.returncode == 1 and len(done.stderr.splitlines()) == 1
        return done.stderr

    damaged.write_bytes(whole.read_bytes()[:-30])
    assert "no zip file, or not all of one" in refusal()
    for name, text, expected in (
        ("groups.json", None, "it has no groups.json"),
        ("users.json", '{"damaged": "hush-hush"}', 'users.json cannot be read at "damaged"'),
        ("users.json", '{"damaged": {"secretKey": "hush-hush", "status": "hush"}}', "damaged.status"),
        ("users.json", '{"damaged": {"secretKey": "hush-hush"', "line 1"),
        ("policies.json", '{"p": {"Statement": [{"Effect": "Deny", "Unless": []}]}}', "unknown field `Unless`"),
    ):
        with zipfile.ZipFile(whole) as source, zipfile.ZipFile(damaged, "w") as copy:
            for path in source.namelist():
                if (content := text if path == f"iam-assets/{name}" else source.read(path)) is not None:
                    copy.writestr(path, content)
        assert expected in refusal()
    assert not works(cluster, "damaged")
