"""A restore brings each version that its export has, or names it."""

import pytest
from exported import cli, path_of, versions_in
from moving import both_ways
from other_store import contents
from wire import keys, read


def keep_versions(s3, bucket):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})


@pytest.mark.parametrize("is_mended", [True, False], ids=["mended", "lost"])
def test_a_file_that_is_away_keeps_no_version_out_for_good(cluster, s3, bucket, tmp_path, is_mended):
    """As on a disk that drops out or is still being copied. Only --yes goes on without it."""
    node, place, it, copy = cluster.nodes[0], tmp_path / "export", {"Bucket": bucket}, f"copy-of-{bucket}"
    keep_versions(s3, bucket)
    for key in "deleted", "replaced":
        s3.put_object(**it, Key=key, Body=b"precious")
    cli(node, "export", "--to", place, "--no-accounts", bucket)
    file = path_of(place, versions_in(place, bucket)[1][0]["body"]["pack"], 0)
    s3.delete_object(**it, Key="deleted")
    s3.put_object(**it, Key="replaced", Body=b"later")
    cli(node, "export", "--to", place, "--no-accounts", bucket)
    restore = lambda *flags: cli(node, "import", "buckets", "--from", place, bucket, "--as", copy, *flags, check=False)

    file.rename(tmp_path / "away")
    done = restore()
    assert done.returncode == 1 and done.stdout.count("is missing; if that cannot be mended, --yes") == 2, done.stdout
    if is_mended:
        (tmp_path / "away").rename(file)
        assert restore().returncode == 0 and contents(s3, copy) == contents(s3, bucket)
    else:
        assert restore("--yes").returncode == 1
        assert keys(s3, copy) == ["replaced"] and read(s3, copy, "replaced") == b"later"


@both_ways
def test_a_key_under_a_members_delete_marker_is_named(cluster, s3, bucket, tmp_path, trigger):
    """In the control the bucket keeps no versions, and the key comes back."""
    node, command = cluster.nodes[0], ("import", "buckets", "--from", tmp_path, bucket)
    if trigger:
        keep_versions(s3, bucket)
    s3.put_object(Bucket=bucket, Key="thesis", Body=b"x")
    cli(node, "export", "--to", tmp_path, "--no-accounts", bucket)
    s3.delete_object(Bucket=bucket, Key="thesis")
    said = cli(node, *command).stdout
    if trigger:
        assert f'kept {bucket} "thesis": a member has deleted it here; --replace' in said and keys(s3, bucket) == []
        cli(node, *command, "--replace")
    assert read(s3, bucket, "thesis") == b"x"
