"""With the passphrase, a restore notices a run that somebody without it has changed."""

import json
import shutil
import subprocess

import blake3
import pytest
from backups import attempt, blank_cluster, export, said
from exported import PASSPHRASE, cli, path_of, restore, rows
from harness import ROOT, http, run
from moving import both_ways, outcome_of


def rewrite_page(place, link, change):
    """With nothing but the format's description. Returns the new link."""
    text = "".join(json.dumps({"row": change(row)}) + "\n" for row in rows(place, link)).encode()
    packed = subprocess.run(["zstd", "-c"], input=text, capture_output=True, check=True).stdout
    path_of(place, link["file"], "page").write_bytes(packed)
    return link | {"blake3": blake3.blake3(text).hexdigest()}


def forge(place, **more):
    """A file gets other bytes and a public ACL, and the hashes above it are made anew."""

    def change_version(row):
        path_of(place, row["body"]["pack"], 0).write_bytes(b"replaced")
        return row | {"acl": "PublicRead", "body": row["body"] | {"blake3": blake3.blake3(b"replaced").hexdigest()}}

    def change_bucket(row):
        return row | {"whole": row["whole"] | {"root": rewrite_page(place, row["whole"]["root"], change_version)}}

    manifest = json.loads((place / "runs/000001").read_text().splitlines()[0])
    line = json.dumps(manifest | {"catalog": rewrite_page(place, manifest["catalog"], change_bucket)} | more)
    (place / "runs/000001").write_text(f"{line}\n{blake3.blake3(line.encode()).hexdigest()}\n")


def expect_refusals(node, place):
    for command in "import accounts --yes --from", "import buckets --from", "export --verify --to":
        done = attempt(node, *command.split(), place)
        assert done.returncode == 1 and "was not signed" in done.stderr, said(done)


@pytest.mark.parametrize("more", [{}, {"accounts": None}], ids=["with_accounts", "without_accounts"])
def test_a_forged_run_is_refused_and_no_later_run_vouches_for_it(cluster, s3, bucket, new_cluster, tmp_path, more):
    s3.put_object(Bucket=bucket, Key="install.sh", Body=b"original")
    export(cluster, tmp_path, bucket)
    assert "is intact" in export(cluster, tmp_path, "--verify")
    forge(tmp_path, **more)
    shutil.rmtree(tmp_path / "signatures")
    node = blank_cluster(new_cluster).nodes[0]
    if not more:
        expect_refusals(node, tmp_path)
    assert "was not signed" in attempt(node, "import", "buckets", "--from", tmp_path).stderr
    (secret := tmp_path.with_name(f"{tmp_path.name}-passphrase")).write_text(PASSPHRASE)
    assert (
        "was not signed" in attempt(node, "import", "buckets", "--from", tmp_path, "--passphrase-file", secret).stderr
    )
    assert "run 2 was not signed" in cli(cluster.nodes[0], "export", "--to", tmp_path, bucket).stderr
    expect_refusals(node, tmp_path)
    export(cluster, tmp_path, bucket, "--full", "--adopt")
    assert "copied 1" in restore(node, tmp_path)


def test_a_run_without_the_passphrase_is_restored_on_request(cluster, s3, bucket, new_cluster, tmp_path):
    s3.put_object(Bucket=bucket, Key="file", Body=b"original")
    export(cluster, tmp_path, bucket)
    export(cluster, tmp_path, bucket, "--no-accounts")
    node = blank_cluster(new_cluster).nodes[0]
    expect_refusals(node, tmp_path)
    cli(node, "import", "accounts", "--from", tmp_path, "--yes", "--unsigned")
    assert "copied 1" in cli(node, "import", "buckets", "--from", tmp_path, "--unsigned").stdout
    assert "nothing changed" in cli(node, "import", "buckets", "--from", tmp_path, env={}).stdout


def test_an_export_from_before_signatures_is_signed_from_its_next_run_on(new_cluster, tmp_path):
    run("tar", "-C", tmp_path, "-xf", ROOT / "tests/stored/export-1.tar.xz")
    place, cluster = tmp_path / "export", blank_cluster(new_cluster)
    restore(cluster.nodes[0], place)
    export(cluster, place, "--adopt")
    assert "is intact" in export(cluster, place, "--verify")
    shutil.rmtree(place / "signatures")
    expect_refusals(cluster.nodes[0], place)


@pytest.mark.slow
@pytest.mark.known_issue(2646, "the forged file is restored")
@both_ways
def test_a_new_passphrase_vouches_for_no_forged_run(cluster, s3, bucket, new_cluster, tmp_path, trigger):
    s3.put_object(Bucket=bucket, Key="install.sh", Body=b"original")
    export(cluster, tmp_path, bucket)
    forge(tmp_path)
    renewed = {"env": {"COBBLE_PASSPHRASE": "another passphrase"}} if trigger else {}
    attempt(cluster.nodes[0], "export", "--to", tmp_path, bucket, *["--new-passphrase"] * trigger, **renewed)
    new = blank_cluster(new_cluster)
    for command in "import accounts --yes --from", "import buckets --from":
        attempt(new.nodes[0], *command.split(), tmp_path, **renewed)
    assert http(f"{new.endpoint()}/{bucket}/install.sh")[0] != 200, "the forged file is restored, and public"


@pytest.mark.slow
@pytest.mark.known_issue(2647, "the revoked key works")
@both_ways
def test_a_restore_notices_that_the_last_run_was_deleted(cluster, bucket, new_cluster, tmp_path, trigger):
    key = cluster.nodes[0].json("key", "create", bucket, "--account", "tests")
    export(cluster, tmp_path, bucket)
    cli(cluster.nodes[0], "key", "revoke", key["access_key_id"])
    export(cluster, tmp_path, bucket)
    if trigger:
        (tmp_path / "runs/000002").unlink()
    new = blank_cluster(new_cluster)
    done = attempt(new.nodes[0], "import", "accounts", "--from", tmp_path, "--yes")
    is_let_in = outcome_of(new.s3(key=key).list_buckets) == "done"
    assert done.returncode == 1 or not is_let_in, f"the revoked key works after {said(done)}"
