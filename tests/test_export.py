"""`cobble export`, and restoring a new cluster from what it has written."""

import json
import random
import re
import shutil
import subprocess
import threading
import unicodedata
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from exported import ENVIRONMENT, FILE, MIB, PASSPHRASE, body_of, cli, describe, fill, path_of, restore, versions_in
from harness import COBBLE, ROOT, ZONES, http, run, wait_for
from members import read, refusal
from other_store import Minio, contents, proxy

GUIDE = re.findall(r"```sh\n(cobble .*/mnt/backup.*)\n```", (ROOT / "docs/operators/moving-in.md").read_text())


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with closing(Minio(tmp_path_factory.mktemp("minio"))) as store:
        yield store


def files(folder):
    return {path: path.stat().st_size for path in folder.rglob("*") if path.is_file()}


def fails(node, *arguments, **options):
    """Gives all that it has said."""
    done = cli(node, *arguments, check=False, **options)
    assert done.returncode == 1 and done.stderr.splitlines()[-1].startswith("error: "), done
    return done.stdout + done.stderr


def export(cluster, place, *flags):
    return cli(cluster.nodes[0], "export", "--to", place, *flags).stdout


def without_accounts(cluster):
    for zone in ZONES:
        cluster.add(zone)
    cluster.apply()
    return cluster


def take_back(cluster, place, bucket, *flags, **options):
    """Deletes the bucket, and restores it."""
    cli(cluster.nodes[0], "bucket", "delete", bucket, "--yes")
    wait_for("the bucket to go", lambda: bucket not in [it["Name"] for it in cluster.s3().list_buckets()["Buckets"]])
    return cli(cluster.nodes[0], "import", "buckets", "--from", place, bucket, "--again", *flags, **options)


def test_a_cluster_is_destroyed_and_restored_from_a_folder_and_then_from_another_store(new_cluster, minio, tmp_path):
    first, folder, url = new_cluster().form(), tmp_path / "export", f"{minio.url}/backups/of cobble"
    (tmp_path / "passphrase").write_bytes(f"\ufeff{unicodedata.normalize('NFD', PASSPHRASE)}\r\n".encode())

    def as_in_the_guide(cluster, command, *more):
        command = command.replace("/mnt/backup/cobble", str(folder)).replace(
            "/root/passphrase", f"{tmp_path}/passphrase"
        )
        return cli(cluster.nodes[0], *command.split()[1:], *more, env={}).stdout

    write, verify, accounts, buckets = GUIDE
    keys = fill(first)
    seen = describe(first, keys)
    assert [seen[f"key {name}"][0] for name in ("ada", "reader", "guest", "link")] == [None] * 4
    assert seen["key guest"][1] == "AccessDenied" and seen["key foreign"][3] is None and seen["key revoked"][0]
    assert "has 5 buckets" in as_in_the_guide(first, write)
    secrets = [PASSPHRASE, "hunter2", *(key["secret_access_key"] for key in keys.values())]
    told = first.nodes[0].cli("audit", "--json").stdout + first.nodes[0].log.read_text()
    assert str(folder)[:30] in told and not any(secret in told for secret in secrets)
    first.close()
    assert "is intact" in as_in_the_guide(first, verify)
    for path in files(folder):
        assert re.fullmatch(r"[a-z0-9./-]{1,50}", str(path.relative_to(folder))) and path.stat().st_mode & 0o77 == 0
        assert not any(secret.encode() in path.read_bytes() for secret in secrets)

    second = without_accounts(new_cluster())
    assert "import accounts" in fails(second.nodes[0], "import", "buckets", "--from", folder)
    assert "A real run restores" in as_in_the_guide(second, accounts, "--dry-run")
    assert "Restored 5 accounts and 2 settings" in as_in_the_guide(second, accounts, "--yes")
    assert "it is suspended, as it was" in as_in_the_guide(second, buckets)
    assert describe(second, keys) == seen
    assert http(f"{second.endpoint()}/taken-down/abuse")[0] == 403 and http(f"{second.endpoint()}/plain/page")[0] == 200
    assert "--adopt" in fails(second.nodes[0], "export", "--to", folder)
    assert "wrote" not in export(second, folder, "--adopt")

    export(second, url)
    second.close()
    third = new_cluster().form()
    # This one has an account called `tests` of its own.
    assert "so it is called tests-" in fails(third.nodes[0], "import", "accounts", "--from", url, "--yes")
    restore(third.nodes[0], url)
    assert describe(third, keys) == seen
    third.nodes[0].cli("key", "revoke", keys["reader"]["access_key_id"])
    again = restore(third.nodes[0], url)
    assert "kept account ada" in again and again.count("nothing changed") == 5
    assert refusal(third.s3(key=keys["reader"]).list_buckets)[0] == 403
    third.nodes[0].cli("bucket", "restore", "taken-down")
    assert http(f"{third.endpoint()}/taken-down/abuse") == (200, "abuse")


@pytest.mark.parametrize("name", ["export-1", "export-e78254a"])
def test_the_first_format_is_restored_whole(new_cluster, tmp_path, name):
    run("tar", "-C", tmp_path, "-xf", ROOT / f"tests/stored/{name}.tar.xz")
    cluster, expected = without_accounts(new_cluster()), json.loads((tmp_path / "expected.json").read_text())
    restore(cluster.nodes[0], tmp_path / "export")
    assert describe(cluster, expected["keys"]) == expected["seen"]


def test_a_later_run_writes_only_what_has_changed_and_earlier_ones_keep_the_rest(cluster, s3, bucket, tmp_path):
    it, folder = {"Bucket": bucket}, tmp_path / "export"
    bodies = {
        "same": random.randbytes(3 * MIB),
        "replaced": random.randbytes(3 * MIB),
        "deleted": b"once",
        "tagged": b"t",
    }
    for key, body in bodies.items():
        s3.put_object(**it, Key=key, Body=body)
    export(cluster, folder, bucket)
    at_first, before = contents(s3, bucket), files(folder)
    assert {row["key"]: body_of(folder, row["body"]) for row in versions_in(folder, bucket)[1]} == bodies
    assert export(cluster, folder, bucket).startswith("Run 2")
    assert files(folder).keys() - before.keys() == {folder / "runs/000002", *folder.glob("signatures/000002-*")}

    s3.put_object(**it, Key="replaced", Body=b"short")
    s3.delete_object(**it, Key="deleted")
    s3.put_object_tagging(**it, Key="tagged", Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    assert "wrote 1 (5 B); updated the tags, ACLs or locks of 1; 1 gone" in export(cluster, folder, bucket)
    assert sum(files(folder).values()) < sum(before.values()) + 10_000
    at_last = contents(s3, bucket)
    assert len(export(cluster, folder, "--list").splitlines()) == 4
    take_back(cluster, folder, bucket, "--run", 1)
    assert contents(s3, bucket) == at_first

    assert "--yes" in fails(cluster.nodes[0], "export", "--to", folder, bucket, "--keep-runs", 1)
    take_back(cluster, folder, bucket)
    assert "Deleted 3 old runs" in export(cluster, folder, bucket, "--keep-runs", 1, "--yes")
    assert sum(files(folder).values()) < 4 * MIB and "intact" in export(cluster, folder, "--verify")
    take_back(cluster, folder, bucket)
    assert contents(s3, bucket) == at_last


def test_changes_to_old_versions_and_locks_are_noticed(cluster, s3, tmp_path):
    it, folder = {"Bucket": f"locked-{uuid.uuid4().hex[:8]}"}, tmp_path / "export"
    s3.create_bucket(**it, ObjectLockEnabledForBucket=True)
    ids = [s3.put_object(**it, Key="key", Body=bytes([number]))["VersionId"] for number in range(4)]
    export(cluster, folder, it["Bucket"])
    version = lambda number: it | {"Key": "key", "VersionId": ids[number]}
    for change in (
        lambda: s3.put_object_legal_hold(**version(0), LegalHold={"Status": "ON"}),
        lambda: s3.put_object_tagging(**version(1), Tagging={"TagSet": [{"Key": "a", "Value": "b"}]}),
        lambda: s3.put_object_acl(**version(3), ACL="public-read"),
    ):
        change()
        assert export(cluster, folder, it["Bucket"]).splitlines()[0].endswith(": updated the tags, ACLs or locks of 1")
    s3.delete_object(**version(3))
    assert export(cluster, folder, it["Bucket"]).splitlines()[0].endswith(": 1 gone, and left to earlier runs")
    rows = versions_in(folder, it["Bucket"])[1]
    assert [row["id"] for row in rows] == ids[2::-1] and rows[1]["tags"] and rows[2]["lock"]["hold"]


class Gate:
    """Holds back the answers to PUTs of packs, once so many have passed."""

    def __init__(self, left):
        self.left, self.is_open, self.lock = left, threading.Event(), threading.Lock()

    def __call__(self, method, path, status, body):
        if method == "PUT" and re.search(r"\.\d+$", path):
            with self.lock:
                self.left -= 1
                is_held = self.left < 0
            if is_held:
                self.is_open.wait()
        return status, body


@pytest.mark.parametrize(("victim", "is_signed"), [("command", False), ("node", False), ("command", True)])
def test_a_killed_export_passes_for_none_and_resumes_while_a_site_is_cut(new_cluster, minio, victim, is_signed):
    flags = [] if is_signed else ["--no-accounts"]
    cluster, gate = new_cluster().form(), Gate(8)
    (lyon, gent, porto), s3, bucket = cluster.nodes, cluster.s3(), cluster.new_bucket()
    for number in range(12):
        s3.put_object(Bucket=bucket, Key=f"{number:02}", Body=random.randbytes(4 * MIB))
    seen, place = contents(s3, bucket), f"{minio.url}/{bucket}"
    with proxy(minio, gate) as url:
        command = [COBBLE, "export", "--dir", lyon.dir, "--to", f"{url}/{bucket}", *flags]
        exporter = subprocess.Popen(command, env=ENVIRONMENT, stderr=subprocess.PIPE, text=True)
        wait_for(
            "a checkpoint", lambda: "has not ended" in cli(gent, "export", "--to", place, "--list", check=False).stdout
        )
        (exporter if victim == "command" else lyon).kill()
        assert exporter.wait() != 0
        assert victim == "command" or "run it again to resume" in exporter.stderr.read()
        assert "no run of this export has ended" in fails(gent, "import", "buckets", "--from", place)
        assert "no run of this export has ended" in fails(gent, "export", "--to", place, "--verify")
        if victim == "command":
            porto.freeze()
        written = json.loads(cli(gent, "export", "--to", place, *flags, "--json").stdout)["bucket"]["copied"]
        gate.is_open.set()
    assert 4 <= written < 12
    if victim == "command":
        porto.thaw()
    else:
        lyon.start()
        lyon.wait_ready()
    take_back(cluster, place, bucket, *([] if is_signed else ["--unsigned"]))
    assert contents(s3, bucket) == seen


def test_members_may_write_during_a_run(cluster, s3, bucket, tmp_path):
    """Each key always has an object, whose bytes are all the same."""
    put = lambda number: s3.put_object(Bucket=bucket, Key=str(number % 8), Body=bytes([number % 251]) * 20_000)
    list(map(put, range(8)))
    with ThreadPoolExecutor(4) as pool:
        writes = pool.map(put, range(400))
        for _ in range(4):
            export(cluster, tmp_path, bucket, "--no-accounts")
            assert [len(set(body_of(tmp_path, row["body"]))) for row in versions_in(tmp_path, bucket)[1]] == [1] * 8
        list(writes)
    export(cluster, tmp_path, bucket, "--no-accounts")
    assert all(
        body_of(tmp_path, row["body"]) == read(s3, bucket, row["key"]) for row in versions_in(tmp_path, bucket)[1]
    )


def flip(path, at=0):
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    path.write_bytes(data)


def test_damage_is_named_costs_only_what_it_has_hit_and_is_mended_by_a_full_run(cluster, s3, bucket, tmp_path):
    node, folder, copy = cluster.nodes[0], tmp_path / "export", tmp_path / "copy"
    bodies = {"flipped": b"one", "intact": b"two", "missing": bytes(FILE + 1), "short": bytes(3 * MIB)}
    for key, body in bodies.items():
        s3.put_object(Bucket=bucket, Key=key, Body=body)
    export(cluster, folder, bucket)
    root, rows = versions_in(folder, bucket)
    stored = {row["key"]: row["body"] for row in rows}
    manifest = json.loads((folder / "runs/000001").read_text().splitlines()[0])
    for file, suffix in (
        (root["file"], "page"),
        (manifest["catalog"]["file"], "page"),
        (manifest["accounts"]["pack"], 0),
    ):
        shutil.copytree(folder, copy, dirs_exist_ok=True)
        flip(path_of(copy, file, suffix), 20)
        assert f"{file}.{suffix} is damaged" in fails(node, "export", "--to", copy, "--verify")
    flip(copy / "runs/000001", 9)
    assert "runs/000001 is damaged" in fails(node, "import", "buckets", "--from", copy)
    shutil.copytree(folder, copy, dirs_exist_ok=True)
    path_of(copy, root["file"], "page").unlink()
    assert "is missing, so they are written again" in fails(node, "export", "--to", copy, bucket)
    assert "intact" in export(cluster, copy, "--verify")

    flip(path_of(folder, stored["flipped"]["pack"], 0), stored["flipped"]["offset"])
    path_of(folder, stored["missing"]["pack"], 1).unlink()
    path_of(folder, stored["short"]["pack"], 0).write_bytes(bytes(MIB))
    shutil.copytree(folder, tmp_path / "damaged")
    found = fails(node, "export", "--to", folder, "--verify")
    export(cluster, folder, bucket, "--full")
    assert "intact" in export(cluster, folder, "--verify")
    restored = take_back(cluster, tmp_path / "damaged", bucket, check=False)
    assert restored.returncode == 1 and [it["Key"] for it in s3.list_objects(Bucket=bucket)["Contents"]] == ["intact"]
    for key, how in ("flipped", "0 is damaged"), ("missing", "1 is missing"), ("short", "0 is cut short"):
        for told in found, restored.stdout:
            assert re.search(rf'"{key}": the export\'s file data/../{stored[key]["pack"]}\.{how}', told)
    cli(node, "import", "buckets", "--from", folder, bucket)
    assert {key: read(s3, bucket, key) for key in bodies} == bodies


def test_bad_input_gets_one_line_and_changes_nothing(cluster, bucket, minio, tmp_path):
    node, folder, other = cluster.nodes[0], tmp_path / "export", tmp_path / "other"
    export(cluster, folder, bucket)
    other.mkdir()
    (other / "thesis.tex").write_text("mine")
    (tmp_path / "two lines").write_text("one\ntwo\n")
    (tmp_path / "later").mkdir()
    (tmp_path / "later/cobble-export.json").write_text('{"format": 2, "id": "x", "more": 1}')
    before, wrong = files(tmp_path), {"COBBLE_PASSPHRASE": "another one"}
    for arguments, environment, complaint in (
        (["export", "--to", other], ENVIRONMENT, "thesis.tex"),
        (["export", "--to", tmp_path / "not/mounted"], ENVIRONMENT, "cannot make"),
        (["export", "--to", tmp_path / "new"], {}, "--passphrase-file"),
        (["export", "--to", folder, "--passphrase-file", tmp_path / "two lines"], {}, "one line"),
        (["export", "--to", folder], wrong, "not the export's passphrase"),
        (["export", "--to", folder, "--new-passphrase"], {"COBBLE_PASSPHRASE": "short"}, "at least 8"),
        (["export", "--to", folder, "../up"], ENVIRONMENT, "there is no bucket"),
        (["export", "--to", folder, "--verify", 7], {}, "no run 7"),
        (["export", "--to", "s3://backups"], ENVIRONMENT, "https://HOST/BUCKET"),
        (["export", "--to", f"{minio.url}/a/../b"], ENVIRONMENT, "https://HOST/BUCKET"),
        (["export", "--to", f"{minio.url}/backups"], ENVIRONMENT | {"AWS_SECRET_ACCESS_KEY": "wrong"}, "Signature"),
        (["import", "accounts", "--from", folder, "--yes"], wrong, "not the export's passphrase"),
        (["import", "buckets", "--from", other], {}, "there is no export"),
        (["import", "buckets", "--from", tmp_path / "later"], {}, "later release"),
        (["import", "buckets", "--from", folder, "absent"], {}, "no such bucket"),
    ):
        assert complaint in fails(node, *arguments, env=environment).splitlines()[-1]
    assert files(tmp_path) == before
    cli(node, "export", "--to", folder, bucket, "--new-passphrase", env=wrong)
    assert "passphrase opens" in cli(node, "export", "--to", folder, "--verify", env=wrong).stdout
