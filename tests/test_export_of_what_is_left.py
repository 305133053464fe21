"""After a disaster, what is left of a bucket does not pass for what its member has made of it."""

import pytest
from backups import attempt, export, form_anew, lose_all_disks_but_the_last, nightly, said
from exported import answer, cli, restore
from members import read

IT = {"Bucket": "photos"}


def make_and_delete(s3, times):
    for _ in range(times):
        s3.create_bucket(**IT)
        s3.delete_bucket(**IT)


def back_up_a_photo(cluster, place):
    cluster.s3().create_bucket(**IT)
    cluster.s3().put_object(**IT, Key="wedding", Body=b"the only copy")
    export(cluster, place)


def expect_it_kept(node, place):
    done = nightly(node, place)
    is_kept = any(b"the only copy" in path.read_bytes() for path in place.rglob("*") if path.is_file())
    assert is_kept, f"the only copy is gone: {said(done)}"
    assert done.returncode == 1, said(done)


@pytest.mark.parametrize(("earlier", "later"), [(2, 0), (2, 2), (1, 0)], ids=["before", "after_too", "control"])
def test_a_bucket_that_an_accepted_loss_took_stays_although_its_name_was_reused(new_cluster, tmp_path, earlier, later):
    cluster = new_cluster(partitions=16).form()
    left = cluster.nodes[-1]
    make_and_delete(cluster.s3(left), earlier)
    left.stop()
    back_up_a_photo(cluster, tmp_path)
    lose_all_disks_but_the_last(cluster)
    make_and_delete(cluster.s3(left), later)
    expect_it_kept(left, tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize(
    "earlier",
    [pytest.param(1, marks=pytest.mark.known_issue(2622, "the only copy is gone")), 0],
    ids=["trigger", "control"],
)
def test_a_bucket_stays_although_a_cluster_that_was_formed_anew_has_used_its_name(new_cluster, tmp_path, earlier):
    cluster = new_cluster(partitions=16).form()
    back_up_a_photo(cluster, tmp_path)
    first = form_anew(cluster, 1)
    attempt(first, "import", "accounts", "--from", tmp_path, "--yes")
    make_and_delete(cluster.s3(), earlier)
    cluster.s3().create_bucket(**IT)
    expect_it_kept(first, tmp_path)


@pytest.mark.parametrize("has_versions", [False, True], ids=["plain", "versions"])
@pytest.mark.parametrize("is_overwritten", [True, False], ids=["trigger", "control"])
def test_a_restore_after_an_accepted_loss_brings_the_newer_object_or_fails(
    new_cluster, tmp_path, is_overwritten, has_versions
):
    """The one disk that is left has missed an upload. The operator does as the nightly export advises."""
    cluster, it = new_cluster(partitions=16).form(), {"Bucket": "papers"}
    left = cluster.nodes[-1]
    cluster.s3(left).create_bucket(**it)
    if has_versions:
        cluster.s3(left).put_bucket_versioning(**it, VersioningConfiguration={"Status": "Enabled"})
    cluster.s3(left).put_object(**it, Key="thesis" if is_overwritten else "notes", Body=b"a draft")
    left.stop()
    cluster.s3().put_object(**it, Key="thesis", Body=b"the final text")
    export(cluster, tmp_path)
    lose_all_disks_but_the_last(cluster)
    early = nightly(left, tmp_path, "--adopt")
    assert early.returncode == 1 and "it lacks objects" in early.stdout, said(early)
    restored = attempt(left, "import", "buckets", "--from", tmp_path, "papers")
    if restored.returncode:
        assert is_overwritten and "thesis" in said(restored) and "--replace" in said(restored), said(restored)
        attempt(left, "import", "buckets", "--from", tmp_path, "papers", "--replace", "--yes")
    done = nightly(left, tmp_path, "--adopt", "papers")
    assert read(cluster.s3(), "papers", "thesis") == b"the final text", said(restored)
    assert done.returncode == 0, said(done)


@pytest.mark.parametrize("machines_kept", [1, 0], ids=["first_machine_again", "control"])
def test_a_second_restore_ends_a_revoked_key_in_a_cluster_that_was_formed_anew(new_cluster, tmp_path, machines_kept):
    cluster = new_cluster(partitions=16).form()
    stolen = cluster.nodes[0].json("key", "create", "stolen", "--account", "tests")
    cluster.s3().create_bucket(Bucket="deleted")
    export(cluster, tmp_path)
    cluster.nodes[0].cli("key", "revoke", stolen["access_key_id"])
    cluster.s3().delete_bucket(Bucket="deleted")
    export(cluster, tmp_path)
    first = form_anew(cluster, machines_kept)
    restore(first, tmp_path, "--run", 1)
    told = restore(first, tmp_path)
    assert "refused" in answer(cluster.s3(first, key=stolen).list_buckets), told
    assert "deleted: suspended it" in told


@pytest.mark.slow
@pytest.mark.parametrize(
    "machines_kept",
    [pytest.param(1, marks=pytest.mark.known_issue(2625, "the revoked key works")), 0],
    ids=["trigger", "control"],
)
def test_so_does_a_second_restore_of_accounts_before_any_bucket(new_cluster, tmp_path, machines_kept):
    cluster = new_cluster(partitions=16).form()
    stolen = cluster.nodes[0].json("key", "create", "stolen", "--account", "tests")
    export(cluster, tmp_path)
    cluster.nodes[0].cli("key", "revoke", stolen["access_key_id"])
    export(cluster, tmp_path)
    first = form_anew(cluster, machines_kept)
    for run in 1, 2:
        cli(first, "import", "accounts", "--from", tmp_path, "--yes", "--run", run)
    assert "refused" in answer(cluster.s3(first, key=stolen).list_buckets), "the revoked key works"
