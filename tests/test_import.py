"""`cobble import buckets` from a real MinIO: what arrives, and what a second run does and leaves."""

import json
import os
import pty
import subprocess
from contextlib import closing
from datetime import UTC, datetime, timedelta

import pytest
from botocore.exceptions import ClientError
from exported import put_in_parts
from harness import http, private_address, run, wait_for
from moving import Move
from other_store import ROOT_KEY, Minio, contents, environment_for, import_buckets, import_command, proxy, versions
from wire import MIB, keys

SETTINGS = '[tuning]\ncollection_delay = "6s"'
LATER = datetime.now(UTC).replace(microsecond=0) + timedelta(days=3)
EXPIRY = {"Rules": [{"ID": "logs", "Status": "Enabled", "Filter": {"Prefix": "logs/"}, "Expiration": {"Days": 30}}]}


@pytest.fixture
def move(cluster, minio):
    return Move(cluster, minio)


def code_of(call, **arguments):
    with pytest.raises(ClientError) as refusal:
        call(**arguments)
    return refusal.value.response["Error"]["Code"]


def tagged(value):
    return {"Tagging": {"TagSet": [{"Key": "state", "Value": value}]}}


def test_objects_keep_their_bytes_headers_tags_dates_and_etags(move):
    move.make("a b+c%20&<é>?#=", "a-b", "a.", "a/b", "a0", "tab\there")
    headers = {"CacheControl": "max-age=60", "ContentDisposition": "inline", "ContentLanguage": "fr", "Expires": LATER}
    move.put("page", ContentType="text/html", ContentEncoding="gzip", Metadata={"mtime": "1.5"}, **headers)
    move.put("tagged", Tagging="kind=a%20photo&year=2020")
    for size in (16 << 10, (16 << 10) + 1, MIB, 4 * MIB, 9 * MIB + 1):
        move.put(f"size-{size}", size)
    move.put_in_parts("parts", {1: 5 * MIB + 1, 2: 6 * MIB, 3: 7})
    move.put_in_parts("one-part", {1: 7})
    move.put_in_parts("parts-with-a-gap", {1: 5 * MIB, 3: 7})
    for empty in ("empty", "folder/"):
        move.put(empty, 0)
    first = move.old.head_object(**move.it, Key="a-b")["LastModified"]
    wait_for("the source's dates to be past", lambda: datetime.now(UTC) > first + timedelta(seconds=2))

    assert "would copy 18" in move.run("--dry-run").stdout
    assert code_of(move.new.head_bucket, **move.it) == "404"
    assert "copied 18" in move.run().stdout
    move.check()
    second = move.new.get_object(**move.it, Key="parts", PartNumber=2)
    assert (second["PartsCount"], second["ContentLength"]) == (3, 6 * MIB)


def test_a_second_run_brings_only_what_has_changed(move):
    move.make(*(f"key-{number}" for number in range(12)))
    asked = []

    def watch(method, path, status, body):
        asked.extend([path.split("/")[2]] if path.startswith(f"/{move.name}/") else [])
        return status, body

    with proxy(move.minio, watch) as url:
        move.run(url=url)
        asked.clear()
        assert "nothing changed" in move.run(url=url).stdout
        assert asked == []
        move.put("key-1")
        move.put("new")
        move.old.delete_object(**move.it, Key="key-2")
        move.old.put_object_tagging(**move.it, Key="key-3", **tagged("new"))
        before = contents(move.new, move.name)
        assert f'would delete {move.name} "key-2"' in move.run("--dry-run", url=url).stdout
        assert contents(move.new, move.name) == before
        summary = json.loads(move.run("--json", url=url).stdout)["bucket"]
        assert [summary[count] for count in ("copied", "updated", "deleted")] == [2, 1, 1]
        assert {path.split("?")[0] for path in asked} == {"key-1", "key-2", "key-3", "new"}
        move.check()
        move.put("key-2")
        move.run(url=url)
        move.check()


def test_a_second_run_leaves_what_members_have_done(move, cluster):
    move.make("written", "written-and-gone", "deleted", "deleted-and-changed", "retagged", "refused", "untouched")
    move.run()
    for key in ("written", "written-and-gone", "only-here"):
        move.new.put_object(**move.it, Key=key, Body=b"mine")
    move.new.delete_objects(**move.it, Delete={"Objects": [{"Key": "deleted"}, {"Key": "deleted-and-changed"}]})
    move.new.put_object_tagging(**move.it, Key="retagged", **tagged("mine"))
    assert code_of(move.new.delete_object, **move.it, Key="refused", IfMatch='"other"') == "PreconditionFailed"
    for node in cluster.nodes:
        wait_for("the tombstones to go", lambda: not any(it["deleted"] for it in node.entries()))
    theirs = lambda: [it for it in versions(move.new, move.name) if it[0] not in ("refused", "untouched")]
    before = theirs()

    for key in ("written", "deleted-and-changed", "retagged", "refused", "untouched"):
        move.put(key, 77)
    move.old.delete_object(**move.it, Key="written-and-gone")
    told = move.run("--yes", node=cluster.nodes[2]).stdout
    assert theirs() == before
    assert [move.new.head_object(**move.it, Key=key)["ContentLength"] for key in ("refused", "untouched")] == [77, 77]
    assert f'kept {move.name} "written": a member' in told


def test_versions_keep_their_ids_and_order_and_answer_to_those_ids(move):
    move.make("old")
    move.set_versioning("Enabled")
    ids = [move.put("old", size) for size in (10, 20_000, 30)]
    move.old.delete_object(**move.it, Key="gone")
    move.put("gone")
    marker = move.old.delete_object(**move.it, Key="gone")["VersionId"]
    move.run()
    move.check()
    assert move.new.get_bucket_versioning(**move.it)["Status"] == "Enabled"

    move.old.delete_object(**move.it, Key="old", VersionId=ids.pop())
    move.old.put_object_tagging(**move.it, Key="old", VersionId=ids[0], **tagged("new"))
    ids.append(move.put("old"))
    move.set_versioning("Suspended")
    move.put("old")
    move.run()
    move.check()
    assert "nothing changed" in move.run().stdout

    old = move.it | {"Key": "old"}
    rest = move.new.list_object_versions(**move.it, KeyMarker="old", VersionIdMarker=ids[1])["Versions"]
    assert [it["VersionId"] for it in rest] == ids[:1]
    assert move.new.put_object_tagging(**old, VersionId=ids[1], **tagged("mine"))["VersionId"] == ids[1]
    assert (
        move.new.copy_object(**move.it, Key="copy", CopySource=old | {"VersionId": ids[0]})["CopySourceVersionId"]
        == ids[0]
    )
    assert move.new.delete_object(**move.it, Key="gone", VersionId=marker)["DeleteMarker"]
    move.new.delete_objects(**move.it, Delete={"Objects": [{"Key": "old", "VersionId": it} for it in ids[:2]]})
    assert code_of(move.new.get_object, **old, VersionId=ids[0]) == "NoSuchVersion"
    left = versions(move.new, move.name)
    move.run()
    assert versions(move.new, move.name) == left and keys(move.new, move.name) == ["copy", "gone", "old"]


def test_locks_and_holds_arrive_bind_and_follow_the_source(move):
    (free,) = move.make("backup", ObjectLockEnabledForBucket=True)
    default = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}}
    move.old.put_object_lock_configuration(**move.it, ObjectLockConfiguration=default)
    retained = move.put("backup", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=LATER)
    held = move.put("backup", ObjectLockLegalHoldStatus="ON")
    move.run()
    move.check()
    assert move.new.get_object_lock_configuration(**move.it)["ObjectLockConfiguration"] == default
    backup = move.it | {"Key": "backup"}
    for locked in (retained, held):
        assert (
            code_of(move.new.delete_object, **backup, VersionId=locked, BypassGovernanceRetention=True)
            == "AccessDenied"
        )

    longer = {"Mode": "COMPLIANCE", "RetainUntilDate": LATER + timedelta(days=1)}
    move.old.put_object_retention(**backup, VersionId=retained, Retention=longer)
    move.old.put_object_legal_hold(**backup, VersionId=held, LegalHold={"Status": "OFF"})
    move.old.put_object_legal_hold(**backup, VersionId=free, LegalHold={"Status": "ON"})
    move.put("backup")
    move.run()
    move.check()
    assert "nothing changed" in move.run().stdout


def test_settings_arrive_and_follow_the_source_until_a_member_changes_them(move):
    move.make("logs/today")
    move.old.put_bucket_tagging(**move.it, **tagged("old"))
    move.old.put_bucket_lifecycle_configuration(**move.it, LifecycleConfiguration=EXPIRY)
    move.minio.mc("anonymous", "set", "download", f"old/{move.name}")
    move.minio.mc("quota", "set", f"old/{move.name}", "--size", "1GiB")
    move.run()
    assert http(f"{move.node.s3_url}/{move.name}?list-type=2")[0] == 200
    assert move.new.get_bucket_lifecycle_configuration(**move.it)["Rules"] == EXPIRY["Rules"]
    assert move.new.get_bucket_tagging(**move.it)["TagSet"] == tagged("old")["Tagging"]["TagSet"]
    assert move.node.json("bucket", "show", move.name)["quota"]["bytes"] == 1 << 30

    move.new.delete_bucket_tagging(**move.it)
    move.old.delete_bucket_policy(**move.it)
    move.old.delete_bucket_lifecycle(**move.it)
    assert "its tags: changed here" in move.run().stdout
    assert code_of(move.new.get_bucket_tagging, **move.it) == "NoSuchTagSet"
    assert code_of(move.new.get_bucket_lifecycle_configuration, **move.it) == "NoSuchLifecycleConfiguration"
    assert http(f"{move.node.s3_url}/{move.name}?list-type=2")[0] == 403


def test_cors_and_a_website_arrive_from_another_cobble_whose_ids_look_like_ours(new_cluster, cluster):
    other = new_cluster().form()
    old, new, it = other.s3(), cluster.s3(), {"Bucket": other.new_bucket()}
    cors = {"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["https://example.org"]}]}
    old.put_bucket_cors(**it, CORSConfiguration=cors)
    old.put_bucket_website(**it, WebsiteConfiguration={"IndexDocument": {"Suffix": "index.html"}})
    old.put_bucket_versioning(**it, VersioningConfiguration={"Status": "Enabled"})
    for key in ("index.html", "index.html", "a//b/../c"):
        old.put_object(**it, Key=key, Body=os.urandom(9), Tagging="a=b")
    bring = lambda: import_buckets(
        cluster.nodes[0], other.endpoint(), "--owner", "tests", env=environment_for(other.key)
    )
    bring()
    old.put_object_tagging(**it, Key="index.html", **tagged("new"))
    assert "updated the tags or locks of 1" in bring().stdout
    assert contents(new, it["Bucket"]) == contents(old, it["Bucket"])
    assert new.get_bucket_cors(**it)["CORSRules"] == cors["CORSRules"]
    assert new.get_bucket_website(**it)["IndexDocument"] == {"Suffix": "index.html"}


def test_checksums_arrive(move):
    move.make()
    for key, size, algorithm in ("small", 30, "SHA256"), ("large", 5 * MIB, "CRC32"):
        move.put(key, size, ChecksumAlgorithm=algorithm)
    put_in_parts(move.old, move.it | {"Key": "parts"}, {1: bytes(5 * MIB), 2: b"end"}, ChecksumAlgorithm="CRC32")
    move.run()
    for key, name in ("small", "ChecksumSHA256"), ("large", "ChecksumCRC32"), ("parts", "ChecksumCRC32"):
        old, new = (s3.head_object(**move.it, Key=key, ChecksumMode="ENABLED")[name] for s3 in (move.old, move.new))
        assert old == new


def test_only_an_acl_that_lets_everybody_read_arrives_and_any_other_is_listed(new_cluster, cluster):
    other = new_cluster().form()
    old, it, node = other.s3(), {"Bucket": other.new_bucket()}, cluster.nodes[0]
    acls = ["public-read", "authenticated-read", "private"]
    for acl in acls:
        old.put_object(**it, Key=acl, Body=b"", ACL=acl)
    old.put_bucket_acl(**it, ACL="authenticated-read")
    bring = lambda: import_buckets(
        node, other.endpoint(), "--owner", "tests", env=environment_for(other.key), check=False
    )
    statuses = lambda: [http(f"{node.s3_url}/{it['Bucket']}/{key}")[0] for key in acls]
    done = bring()
    skipped = [line for line in done.stdout.splitlines() if line.startswith("skipped")]
    assert (
        done.returncode == 1 and len(skipped) == 2 and "its ACL" in skipped[0] and '"authenticated-read"' in skipped[1]
    )
    assert statuses() == [200, 403, 403]
    for key, acl in zip(acls, reversed(acls), strict=True):
        old.put_object_acl(**it, Key=key, ACL=acl)
    cluster.s3().put_bucket_acl(**it, ACL="authenticated-read")
    assert bring().returncode == 0 and statuses() == [403, 403, 200]


def test_sites_each_take_a_part_and_lifecycle_rules_come_last(move, cluster):
    move.make(*(f"key-{number}" for number in range(60)), versioning="Enabled")
    move.old.put_bucket_lifecycle_configuration(**move.it, LifecycleConfiguration=EXPIRY)
    commands = [import_command(node, move.minio.url, "--owner", "tests", move.name) for node in cluster.nodes]
    runs = [subprocess.Popen([*commands[n], "--part", f"{n + 1}/3"], env=environment_for(ROOT_KEY)) for n in (0, 1)]
    assert [it.wait() for it in runs] == [0, 0]
    assert 20 < len(keys(move.new, move.name)) < 60
    assert code_of(move.new.get_bucket_lifecycle_configuration, **move.it) == "NoSuchLifecycleConfiguration"
    move.run("--part", "3/3", node=cluster.nodes[2])
    move.check()
    assert move.new.get_bucket_lifecycle_configuration(**move.it)["Rules"] == EXPIRY["Rules"]


def test_it_asks_before_it_deletes_much(move):
    move.make(*"abcde")
    move.run()
    for key in "abc":
        move.old.delete_object(**move.it, Key=key)
    move.put("f")
    refused = move.run(check=False)
    assert refused.returncode == 1 and "no longer has 3 of the 5" in refused.stderr and "--yes" in refused.stderr
    for answer, left in ((b"n\n", "abcdef"), (b"y\n", "def")):
        keyboard, terminal = pty.openpty()
        os.write(keyboard, answer)
        assert move.run(stdin=terminal, check=False).returncode == (answer == b"n\n")
        assert keys(move.new, move.name) == list(left)
        os.close(keyboard), os.close(terminal)
    move.old.delete_object(**move.it, Key="d")
    with proxy(move.minio, lambda method, path, status, body: (status, body)) as url:
        assert "from another address" in move.run(url=url, check=False).stderr
        move.run("--yes", url=url)
    move.check()


@pytest.mark.parametrize("spoilt", [(403, b""), (200, b"<html>Welcome</html>"), (200, b"<ListBucketResult/>")])
def test_a_listing_that_is_not_complete_deletes_nothing(move, spoilt):
    move.make("a", "b")
    move.run()
    move.old.delete_object(**move.it, Key="a")
    with proxy(move.minio, lambda method, path, *answer: spoilt if "list-type" in path else answer) as url:
        done = move.run("--yes", url=url, check=False)
    assert done.returncode == 1 and f"skipped {move.name}: the source" in done.stdout
    assert keys(move.new, move.name) == ["a", "b"]


def test_what_is_skipped_is_listed_with_its_cause_and_the_rest_arrives(move):
    move.make("fine", "odd\x01name", "damaged")
    move.put_in_parts("damaged-parts", {1: 5 * MIB, 2: 7})
    move.put_in_parts("unsteady", {1: 5 * MIB, 3: 7})
    deny = {
        "Effect": "Deny",
        "Principal": {"AWS": ["eve"]},
        "Action": "s3:*",
        "Resource": f"arn:aws:s3:::{move.name}/*",
    }
    move.old.put_bucket_policy(**move.it, Policy=json.dumps({"Version": "2012-10-17", "Statement": [deny]}))
    move.old.put_bucket_lifecycle_configuration(**move.it, LifecycleConfiguration=EXPIRY)

    def spoil(method, path, status, body):
        is_spoilt = body and ("/damaged" in path or "/unsteady" in path)
        return status, os.urandom(4) + body[4:] if is_spoilt else body

    with proxy(move.minio, spoil) as url:
        done = move.run(url=url, check=False)
    assert done.returncode == 1 and "had to be skipped" in done.stderr
    for line in (
        '"odd\\u{1}name": Cobble takes no key',
        '"damaged": its bytes in the source do not match',
        '"damaged-parts": its bytes in the source do not match',
        '"unsteady": two reads',
        "its policy: A Deny names accounts",
        "its lifecycle rules wait",
    ):
        assert line in done.stdout
    assert "fine" in keys(move.new, move.name) and not {"damaged", "damaged-parts", "unsteady"} & set(
        keys(move.new, move.name)
    )


def test_a_finished_or_deleted_bucket_takes_no_import(move):
    move.make("a")
    move.run()
    assert "open to imports" in move.node.cli("bucket", "show", move.name).stdout
    move.node.cli("import", "finish", move.name, "--yes")
    assert not move.node.json("bucket", "show", move.name)["open_to_imports"]
    move.new.delete_object(**move.it, Key="a")
    assert "has been finished" in move.run(check=False).stdout
    move.new.delete_bucket(**move.it)
    assert "has been deleted here since" in move.run(check=False).stdout
    assert code_of(move.new.head_bucket, **move.it) == "404"
    move.run("--again")
    move.check()


def test_bad_input_gets_one_line_and_no_secret_is_shown_or_kept(move, cluster):
    move.make("a")
    cluster.new_key("stranger")
    url, secret = move.minio.url, ROOT_KEY["secret_access_key"]
    told = move.run().stdout
    for arguments, key, complaint in (
        ([f"http://operator:{secret}@{move.minio.address}"], ROOT_KEY, "takes no user or password"),
        ([f"{url}/{move.name}"], ROOT_KEY, "with no bucket"),
        ([f"http://{cluster.host}:9"], ROOT_KEY, "cannot reach"),
        ([url], {}, "there is no key for the store"),
        ([url], ROOT_KEY | {"secret_access_key": "wrong"}, "SignatureDoesNotMatch"),
        ([url, "--part", "0/2"], ROOT_KEY, "as in 2/5"),
        ([url, "--owner", "nobody"], ROOT_KEY, "no such account"),
        ([url, "--owner", "stranger", move.name], ROOT_KEY, "another account owns"),
        ([url, "--owner", "tests", "absent"], ROOT_KEY, "NoSuchBucket"),
        ([url, "--owner", "tests", "Not/A?Name"], ROOT_KEY, "small letters"),
    ):
        done = import_buckets(move.node, *arguments, env=environment_for(key), check=False)
        assert done.returncode == 1 and len(done.stderr.splitlines()) == 1 and complaint in done.stderr
        told += done.stdout + done.stderr
    audit = move.node.cli("audit", "--json").stdout
    assert "import buckets" in audit and secret not in told + audit + move.node.log.read_text()


def test_the_key_and_a_certificate_come_from_a_profile(cluster, tmp_path):
    host = private_address()
    names = ["-subj", "/CN=minio", "-addext", f"subjectAltName=IP:{host}", "-addext", "basicConstraints=CA:FALSE"]
    files = ["-keyout", tmp_path / "private.key", "-out", tmp_path / "public.crt"]
    run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *names, *files)
    with closing(Minio(tmp_path, "https", host)) as store:
        move, aws = Move(cluster, store), tmp_path / ".aws"
        move.make("a")
        aws.mkdir()
        spellings = zip(("aws", "AWS"), ROOT_KEY.items(), strict=True)
        fields = "".join(f"{start}_{name} = {value}\r\n" for start, (name, value) in spellings)
        (aws / "credentials").write_text(f"\ufeff[old]\r\n# The operator's\r\n{fields}")
        assert "certificate" in move.run("--profile", "old", env={"HOME": str(tmp_path)}, check=False).stdout
        (aws / "config").write_text(
            f"[profile old]\ns3 =\n  addressing_style = path\nca_bundle = {tmp_path}/public.crt\n"
        )
        move.run(env={"HOME": str(tmp_path), "AWS_PROFILE": "old"})
        move.check()
