"""A restore must not open what a member has closed, nor change a bucket that it was not meant for."""

import pytest
from exported import answer, cli, restore
from harness import http


def import_from(node, folder, *words):
    return cli(node, "import", "buckets", "--from", folder, *words, check=False)


def restored_anew(new_cluster, folder):
    new = new_cluster(partitions=16)
    for zone in ("lyon", "gent", "porto"):
        new.add(zone)
    new.apply()
    restore(new.nodes[0], folder)
    return new


@pytest.mark.parametrize("case", ["copy", "control"])
def test_a_copy_cannot_be_restored_under_the_name_of_its_live_bucket(new_cluster, tmp_path, case):
    """In the control, the other bucket is no copy of it."""
    cluster, folder = new_cluster(partitions=16).form(), tmp_path / "export"
    (node, *_), s3 = cluster.nodes, cluster.s3()
    guest = cluster.s3(key=cluster.new_key("guest"))
    s3.create_bucket(Bucket="photos")
    s3.put_object(Bucket="photos", Key="cat", Body=b"x")
    node.cli("bucket", "grant", "photos", "guest", "--read")
    cli(node, "export", "--to", folder)
    if case == "control":
        s3.create_bucket(Bucket="other")
    else:
        assert import_from(node, folder, "photos", "--as", "other").returncode == 0
    cli(node, "export", "--to", folder)
    assert "refused" not in answer(guest.get_object, Bucket="photos", Key="cat")

    told = import_from(node, folder, "other", "--as", "photos")
    assert node.json("bucket", "show", "photos")["grants"], "the live bucket has lost its grants"
    assert "such a bucket here already" in told.stderr


@pytest.mark.parametrize("case", ["made private", "blocked", "control"])
def test_an_object_that_is_put_back_is_no_more_public_than_its_owner_has_left_it(cluster, s3, bucket, tmp_path, case):
    """In the control it is made private and overwritten, and not deleted."""
    node, it = cluster.nodes[0], {"Bucket": bucket, "Key": "report"}
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    s3.put_object(**it, Body=b"published by mistake", ACL="public-read")
    cli(node, "export", "--to", tmp_path / "export", bucket)
    if case == "blocked":
        s3.put_public_access_block(Bucket=bucket, PublicAccessBlockConfiguration={"BlockPublicAcls": True})
        assert answer(s3.put_object, **it, ACL="public-read") == {"refused": "AccessDenied"}
    else:
        s3.put_object_acl(**it, ACL="private")
    if case == "control":
        s3.put_object(**it, Body=b"later")
    else:
        s3.delete_object(**it)

    assert import_from(node, tmp_path / "export", bucket, "--replace").returncode == 0
    assert s3.get_object(**it)["Body"].read() == b"published by mistake"
    assert http(f"{node.s3_url}/{bucket}/report")[0] == 403, "anybody can read it"


@pytest.mark.parametrize("case", ["reused", "control"])
def test_a_second_restore_suspends_a_deleted_bucket_whose_name_is_used_again(new_cluster, tmp_path, case):
    """In the control nobody takes the name."""
    old, folder = new_cluster(partitions=16).form(), tmp_path / "export"
    (node, *_), s3 = old.nodes, old.s3()
    s3.create_bucket(Bucket="photos")
    s3.put_object(Bucket="photos", Key="cat", Body=b"x", ACL="public-read")
    cli(node, "export", "--to", folder)
    new = restored_anew(new_cluster, folder)
    url = f"{new.endpoint()}/photos/cat"
    assert http(url)[0] == 200
    node.cli("bucket", "delete", "photos", "--yes")
    if case == "reused":
        s3.create_bucket(Bucket="photos")
    cli(node, "export", "--to", folder)

    told = import_from(new.nodes[0], folder)
    assert http(url)[0] in (403, 404), f"the deleted bucket is still served: {told.stdout}"
