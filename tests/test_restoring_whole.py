"""A restore brings each version that its export has, or names it."""

import json
import subprocess

import pytest
from exported import cli, path_of, versions_in
from moving import both_ways
from other_store import contents, proxy, versions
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
    restore = lambda *flags: cli(
        node, "import", "buckets", "--unsigned", "--from", place, bucket, "--as", copy, *flags, check=False
    )

    file.rename(tmp_path / "away")
    done = restore()
    assert done.returncode == 1 and done.stdout.count("is missing; if that cannot be mended, --yes") == 2, done.stdout
    if is_mended:
        (tmp_path / "away").rename(file)
        assert restore().returncode == 0 and contents(s3, copy) == contents(s3, bucket)
    else:
        assert restore("--yes").returncode == 1
        assert keys(s3, copy) == ["replaced"] and read(s3, copy, "replaced") == b"later"


def test_a_page_that_is_away_keeps_no_version_out_for_good(cluster, s3, bucket, tmp_path):
    """Long tags make one key's versions fill more than a page of the export. The page with the oldest is away."""
    node, place, copy = cluster.nodes[0], tmp_path / "export", f"copy-of-{bucket}"
    keep_versions(s3, bucket)
    tags = "&".join(f"{str(number) * 128}={'x' * 256}" for number in range(10))
    for _ in range(300):
        s3.put_object(Bucket=bucket, Key="diary", Body=b"x", Tagging=tags)
    cli(node, "export", "--to", place, "--no-accounts", bucket)
    root = path_of(place, versions_in(place, bucket)[0]["file"], "page")
    *_, last = subprocess.run(["zstd", "-dc", root], capture_output=True, check=True).stdout.splitlines()
    file = path_of(place, json.loads(last)["page"]["file"], "page")
    restore = lambda: cli(node, "import", "buckets", "--unsigned", "--from", place, bucket, "--as", copy, check=False)

    file.rename(tmp_path / "away")
    assert restore().returncode == 1
    (tmp_path / "away").rename(file)
    done = restore()
    assert done.returncode == 0 and versions(s3, copy) == versions(s3, bucket), done.stdout[:500]


@both_ways
def test_a_key_under_a_members_delete_marker_is_named(cluster, s3, bucket, tmp_path, trigger):
    """In the control the bucket keeps no versions, and the key comes back."""
    node, command = cluster.nodes[0], ("import", "buckets", "--unsigned", "--from", tmp_path, bucket)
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


@pytest.mark.slow
@pytest.mark.known_issue(2640, "the older version never comes")
@both_ways
def test_a_proxys_404_is_not_taken_for_a_missing_file(cluster, s3, bucket, minio, trigger):
    """The proxy has no route for the older version's file during one run. In the control it answers 403."""
    node, copy, asked = cluster.nodes[0], f"copy-of-{bucket}", []
    keep_versions(s3, bucket)
    broken, failure = [], (404, b"404 page not found\n") if trigger else (403, b"Forbidden\n")
    spoil = lambda method, path, *answer: asked.append(path) or (failure if path in broken else answer)
    with proxy(minio, spoil, is_gateway=True) as url:
        place = f"{url}/export-of-{bucket}"
        for body in b"older", b"newer":
            s3.put_object(Bucket=bucket, Key="thesis", Body=body)
            cli(node, "export", "--to", place, "--no-accounts", bucket)
        restore = lambda: cli(
            node, "import", "buckets", "--unsigned", "--from", place, bucket, "--as", copy, "--yes", check=False
        )
        broken.append(next(path for path in asked if path.endswith(".0")))
        first = restore()
        assert first.returncode == 1, first.stdout
        broken.clear()
        second = restore()
    assert versions(s3, copy) == versions(s3, bucket), f"the older version never comes: {first.stdout}{second.stdout}"
