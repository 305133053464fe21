"""The nightly export deletes nothing that the cluster has only lost, or has not been given back yet."""

import time

import pytest
from backups import blank_cluster, export, form_anew, lose_all_disks_but_the_last, nightly, said
from exported import answer, cli, restore, versions_in
from harness import wait_for
from members import read
from moving import both_ways


def fill(cluster, place):
    for name in "letters", "photos":
        cluster.s3().create_bucket(Bucket=name)
        for key in "first", "second":
            cluster.s3().put_object(Bucket=name, Key=key, Body=f"the only copy of {name}/{key}".encode())
    export(cluster, place)


def files(place):
    return {path: path.read_bytes() for path in place.rglob("*") if path.is_file()}


def expect_all_back(cluster, node, key):
    for name in "letters", "photos":
        for it in "first", "second":
            assert read(cluster.s3(node, key=key), name, it) == f"the only copy of {name}/{it}".encode()


@pytest.mark.parametrize("machines_kept", [1, 3, 0], ids=["first_machine_again", "accepted_loss", "all_new"])
def test_the_nightly_job_of_a_cluster_that_was_formed_anew_spares_the_backup(new_cluster, tmp_path, machines_kept):
    """All data is lost, and some machines still have their system disks."""
    cluster = new_cluster(partitions=16).form()
    fill(cluster, tmp_path)
    before = files(tmp_path)
    first = form_anew(cluster, machines_kept)
    for flags in [], ["--no-accounts"], ["--full"]:
        done = nightly(first, tmp_path, *flags)
        assert done.returncode == 1 and "--adopt" in done.stderr and files(tmp_path) == before, said(done)
    restore(first, tmp_path)
    expect_all_back(cluster, first, cluster.key)
    assert nightly(first, tmp_path, "--adopt").returncode == 0 and nightly(first, tmp_path).returncode == 0


def test_adopting_too_early_loses_nothing_and_a_bucket_can_be_given_up(new_cluster, tmp_path):
    old = new_cluster(partitions=16).form()
    old.s3().create_bucket(Bucket="unwanted")
    fill(old, tmp_path)
    old.close()
    node = (new := blank_cluster(new_cluster)).nodes[0]
    for flags in ["--adopt"], []:
        done = nightly(node, tmp_path, *flags)
        assert done.returncode == 1 and done.stdout.count("no record of it") == 3, said(done)
    cli(node, "import", "accounts", "--from", tmp_path, "--yes")
    cli(node, "import", "buckets", "--from", tmp_path, "photos", "--only", "first")
    done = nightly(node, tmp_path, "--adopt")
    assert done.returncode == 1 and "photos: it has not been restored in full" in done.stdout, said(done)
    cli(node, "import", "buckets", "--from", tmp_path, "letters", "photos")
    expect_all_back(new, node, old.key)
    new.s3(key=old.key).delete_object(Bucket="photos", Key="first")
    assert "unwanted: this cluster has no record" in nightly(node, tmp_path).stderr
    export(new, tmp_path, "--adopt", "unwanted")
    assert "has 2 buckets with 3 versions" in (done := nightly(node, tmp_path)).stdout and done.returncode == 0


def test_a_bucket_that_was_deleted_or_made_again_needs_no_consent(new_cluster, tmp_path):
    cluster = new_cluster(partitions=16).form()
    fill(cluster, tmp_path)
    for name in "letters", "photos":
        cli(cluster.nodes[0], "bucket", "delete", name, "--yes")
    wait_for("the buckets to go", lambda: not cluster.s3().list_buckets()["Buckets"])
    cluster.s3().create_bucket(Bucket="photos")
    done = nightly(cluster.nodes[0], tmp_path)
    assert done.returncode == 0 and not any(b"the only copy" in it for it in files(tmp_path).values()), said(done)


def test_objects_that_an_accepted_loss_has_taken_stay_in_the_backup(new_cluster, tmp_path):
    """The one disk that is left has missed an upload."""
    cluster = new_cluster(partitions=16).form()
    left, s3 = cluster.nodes[-1], cluster.s3()
    fill(cluster, tmp_path)
    left.stop()
    s3.put_object(Bucket="photos", Key="late", Body=b"late")
    export(cluster, tmp_path)
    lose_all_disks_but_the_last(cluster)
    for _ in range(2):
        done = nightly(left, tmp_path)
        assert done.returncode == 1 and "photos: it lacks objects that `accept-loss`" in done.stdout, said(done)
    cli(left, "import", "buckets", "--from", tmp_path, "photos")
    assert read(s3, "photos", "late") == b"late" and nightly(left, tmp_path).returncode == 0
    s3.delete_object(Bucket="photos", Key="late")
    assert nightly(left, tmp_path).returncode == 0 and len(versions_in(tmp_path, "photos")[1]) == 2


@pytest.mark.parametrize("damaged", ["last_manifest", "all_manifests", "nothing"])
def test_a_new_cluster_deletes_no_backup_whose_manifest_is_damaged(new_cluster, tmp_path, damaged):
    """The nightly job fails, and its operator adds `--full`, as it then advises."""
    old = new_cluster(partitions=16).form()
    fill(old, tmp_path)
    export(old, tmp_path)
    for path in sorted((tmp_path / "runs").iterdir())[
        {"all_manifests": 0, "last_manifest": 1, "nothing": 2}[damaged] :
    ]:
        path.write_bytes(path.read_bytes().replace(b"cluster", b"clustes"))
    node, before = blank_cluster(new_cluster).nodes[0], files(tmp_path)
    first, second = nightly(node, tmp_path), nightly(node, tmp_path, "--full")
    assert first.returncode == 1 and "--adopt" in second.stderr and files(tmp_path) == before, said(second)
    assert "Run 3" in export(old, tmp_path, "--full", *["--adopt"] * (damaged == "all_manifests"))


def test_what_was_deleted_hours_before_a_run_is_known_to_be_deleted(new_cluster, tmp_path):
    """Gossip forgets a deletion after two collection delays at most."""
    old = new_cluster(partitions=16, settings='[tuning]\ncollection_delay = "6s"').form()
    node, mallory = old.nodes[0], old.new_key("mallory")
    old.s3(key=mallory).create_bucket(Bucket="phishing")
    export(old, tmp_path)
    cli(node, "account", "delete", "mallory", "--yes")
    time.sleep(20)
    for _ in range(2):
        export(old, tmp_path)
    new = blank_cluster(new_cluster)
    cli(new.nodes[0], "import", "accounts", "--from", tmp_path, "--run", 1, "--yes")
    wait_for("her key", lambda: "refused" not in answer(new.s3(key=mallory).list_buckets))
    assert "close account mallory" in cli(new.nodes[0], "import", "accounts", "--from", tmp_path, "--yes").stdout
    assert "refused" in answer(new.s3(key=mallory).create_bucket, Bucket="more-phishing")


@pytest.mark.slow
@pytest.mark.known_issue(2645, "the deleted account works")
@both_ways
def test_a_new_passphrase_forgets_no_deleted_account(new_cluster, tmp_path, trigger):
    old = new_cluster(partitions=16, settings='[tuning]\ncollection_delay = "6s"').form()
    node, mallory = old.nodes[0], old.new_key("mallory")
    export(old, tmp_path)
    cli(node, "account", "delete", "mallory", "--yes")
    export(old, tmp_path)
    time.sleep(20)
    renewed = {"env": {"COBBLE_PASSPHRASE": "another passphrase"}} if trigger else {}
    cli(node, "export", "--to", tmp_path, *["--new-passphrase"] * trigger, **renewed)
    new = blank_cluster(new_cluster)
    cli(new.nodes[0], "import", "accounts", "--from", tmp_path, "--run", 1, "--yes")
    wait_for("her key", lambda: "refused" not in answer(new.s3(key=mallory).list_buckets))
    cli(new.nodes[0], "import", "accounts", "--from", tmp_path, "--yes", **renewed)
    assert "refused" in answer(new.s3(key=mallory).create_bucket, Bucket="phishing"), "the deleted account works"
