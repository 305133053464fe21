"""Moving a bucket's home and keeping sites apart, with the commands that an operator types."""

from harness import wait_for
from members import Members


def test_a_bucket_moves_to_another_home_while_members_use_it_and_the_node_that_began_the_move_dies(new_cluster):
    cluster = new_cluster(partitions=64).form(("lyon", "gent", "porto", "graz", "oslo"))
    (lyon, gent, porto, _, oslo), members = cluster.nodes, Members(cluster)
    bucket, s3 = members.bucket, cluster.s3(gent)
    members.work([gent])
    s3.put_object(Bucket=bucket, Key="old", Body=b"stays")
    members.promised["old"], made = b"stays", s3.head_object(Bucket=bucket, Key="old")["LastModified"]
    upload = {"Bucket": bucket, "Key": "parts", "UploadId": s3.create_multipart_upload(Bucket=bucket, Key="parts")["UploadId"]}
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"begun before")["ETag"]}

    def shards():
        return lyon.json("bucket", "show", bucket)["shards"]

    shown = lyon.cli("bucket", "show", bucket).stdout
    assert "Its home is lyon. It has 16 shards, of which 16 there." in shown and "100% through gent" in shown
    assert "there is no site" in lyon.cli("bucket", "move", bucket, "--home", "paris", check=False).stderr

    def move():
        oslo.cli("bucket", "move", bucket, "--home", "porto", "--shards", "3")
        assert "still moving" in lyon.cli("bucket", "move", bucket, check=False).stderr
        wait_for("both sets to be in use", lambda: shards()["moving"]["stage"] != "preparing")
        oslo.kill()
        oslo.start()
        wait_for("the move to end", lambda: not shards()["moving"], patience=300)

    members.work([lyon, gent, porto], meanwhile=move)
    assert shards() == {"count": 3, "at_home": 3, "fixed": True, "moving": None}
    assert s3.head_object(Bucket=bucket, Key="old")["LastModified"] == made
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    members.promised["parts"] = b"begun before"
    members.check(cluster.nodes)
    live = [key for key, body in members.promised.items() if body is not None]
    wait_for("the new home to hold each key", lambda: sorted(e["key"] for e in porto.entries() if not e["deleted"]) == sorted(live))


def test_sites_that_fail_together_share_no_partition(new_cluster):
    cluster = new_cluster(partitions=70).form(("lyon", "gent", "porto", "graz", "oslo", "bern", "cork"))
    (lyon, gent, *others), members = cluster.nodes, Members(cluster)
    members.work([lyon], steps=10)
    assert "there is no site" in lyon.cli("layout", "together", "lyon", "paris", check=False).stderr
    lyon.cli("layout", "together", "lyon", "gent")
    assert "gent with lyon. No partition is in both" in lyon.cli("layout", "show").stdout
    cluster.apply()
    lyon.cli("wait")
    assert lyon.json("layout", "show")["fail_together"] == {"pairs": [["gent", "lyon"]], "exposed_partitions": 0}
    lyon.kill()
    gent.kill()
    members.check(others[:1])
