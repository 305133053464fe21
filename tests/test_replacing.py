"""`import buckets --replace` brings each object that differs, and asks before it loses anything."""

import pytest
from backups import attempt, export, said
from wire import read


def set_versioning(s3, bucket, status):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def replace(cluster, place, bucket, *flags):
    return attempt(cluster.nodes[0], "import", "buckets", "--from", place, bucket, "--replace", *flags)


@pytest.mark.parametrize("status", ["Suspended", "Enabled"])
def test_an_old_null_version_gives_way_only_with_consent(cluster, s3, bucket, tmp_path, status):
    it = {"Bucket": bucket, "Key": "report"}
    s3.put_object(**it, Body=b"good")
    export(cluster, tmp_path, bucket)
    s3.put_object(**it, Body=b"from before versioning")
    set_versioning(s3, bucket, "Enabled")
    s3.put_object(**it, Body=b"spoilt")
    set_versioning(s3, bucket, status)
    done = replace(cluster, tmp_path, bucket)
    assert s3.get_object(**it, VersionId="null")["Body"].read() == b"from before versioning", said(done)
    assert ("--yes" in done.stderr) == (status == "Suspended"), said(done)
    done = replace(cluster, tmp_path, bucket, "--yes")
    assert done.returncode == 0 and read(s3, bucket, "report") == b"good", said(done)


@pytest.mark.parametrize("keeps_versions", [True, False])
def test_an_object_whose_headers_were_lost_gets_them_back(cluster, s3, bucket, tmp_path, keeps_versions):
    """A script copies it onto itself, and so drops the metadata that has its client's wrapped key."""
    it, metadata = {"Bucket": bucket, "Key": "sealed"}, {"x-amz-key-v2": "the wrapped key"}
    if keeps_versions:
        set_versioning(s3, bucket, "Enabled")
    s3.put_object(**it, Body=b"ciphertext", ContentType="image/png", Metadata=metadata, ACL="public-read")
    export(cluster, tmp_path, bucket)
    s3.copy_object(**it, CopySource=f"{bucket}/sealed", MetadataDirective="REPLACE", CacheControl="no-cache")
    if not keeps_versions:
        assert "--yes" in replace(cluster, tmp_path, bucket).stderr and s3.head_object(**it)["CacheControl"]
    done = replace(cluster, tmp_path, bucket, *["--yes"] * (not keeps_versions))
    now = s3.head_object(**it)
    assert (now["ContentType"], now["Metadata"]) == ("image/png", metadata), said(done)
    assert (
        len(s3.get_object_acl(**it)["Grants"]) == 1 and "nothing changed" in replace(cluster, tmp_path, bucket).stdout
    )
