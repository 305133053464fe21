"""Object versions, through real clients."""

import json
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import ROOT, client_environment, run, wait_for
from test_collection import block_bytes
from wire import MIB, keys, read, refused, send, signed


def set_versioning(s3, bucket, status="Enabled"):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})
    return bucket


@pytest.fixture
def versioned(s3, bucket):
    return set_versioning(s3, bucket)


def put(s3, bucket, key, body=b"", **options):
    return s3.put_object(Bucket=bucket, Key=key, Body=body, **options).get("VersionId")


def versions(s3, bucket, **options):
    """Keys and ids, with the delete markers last."""
    pages = list(s3.get_paginator("list_object_versions").paginate(Bucket=bucket, **options))
    return [
        (item["Key"], item["VersionId"])
        for kind in ("Versions", "DeleteMarkers")
        for page in pages
        for item in page.get(kind, [])
    ]


def delete(s3, bucket, items):
    objects = [{"Key": key, "VersionId": version} for key, version in items]
    return s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})


def test_every_site_keeps_versions_as_soon_as_one_has_enabled_them(cluster, s3, bucket):
    assert put(s3, bucket, "k", b"before") is None
    assert "Status" not in s3.get_bucket_versioning(Bucket=bucket)
    set_versioning(s3, bucket)
    bodies = [b"small", os.urandom(100_000), os.urandom(3 * MIB)]
    ids = [put(cluster.s3(node), bucket, "k", body) for node, body in zip(cluster.nodes[::-1], bodies)]
    assert s3.get_bucket_versioning(Bucket=bucket)["Status"] == "Enabled"
    assert versions(s3, bucket) == [("k", version) for version in (*ids[::-1], "null")]
    assert [read(s3, bucket, "k", VersionId=version) for version in ("null", *ids)] == [b"before", *bodies]
    assert read(s3, bucket, "k", VersionId=ids[2], Range="bytes=5-9") == bodies[2][5:10]

    set_versioning(s3, bucket, "Suspended")
    assert put(cluster.s3(cluster.nodes[1]), bucket, "k", b"after") is None
    assert versions(s3, bucket) == [("k", version) for version in ("null", *ids[::-1])]
    assert read(s3, bucket, "k", VersionId="null") == b"after"


def test_a_delete_marker_hides_an_object_until_it_is_deleted(cluster, s3, versioned):
    version, url = put(s3, versioned, "a/k", b"kept"), f"{cluster.nodes[1].s3_url}/{versioned}/a/k"
    marker = s3.delete_object(Bucket=versioned, Key="a/k")
    assert marker["DeleteMarker"] and keys(s3, versioned) == []
    assert "CommonPrefixes" not in s3.list_objects_v2(Bucket=versioned, Delimiter="/")
    assert s3.list_object_versions(Bucket=versioned, Delimiter="/")["CommonPrefixes"] == [{"Prefix": "a/"}]
    for query, status in [("", 404), (f"?versionId={marker['VersionId']}", 405)]:
        answer = signed(cluster.key, "GET", url + query)
        assert (answer.status, answer.headers["x-amz-delete-marker"]) == (status, "true")
    with refused("InvalidRequest"):
        source = {"Bucket": versioned, "Key": "a/k", "VersionId": marker["VersionId"]}
        s3.copy_object(Bucket=versioned, Key="copy", CopySource=source)
    with refused("BucketNotEmpty"):
        s3.delete_bucket(Bucket=versioned)

    assert s3.delete_object(Bucket=versioned, Key="a/k", VersionId=marker["VersionId"])["DeleteMarker"]
    assert read(s3, versioned, "a/k") == b"kept"
    assert "DeleteMarker" not in s3.delete_object(Bucket=versioned, Key="a/k", VersionId=version)
    with refused("NoSuchVersion"):
        read(s3, versioned, "a/k", VersionId=version)
    s3.delete_bucket(Bucket=versioned)


def test_conditions_see_the_current_version_and_take_a_marker_for_no_object(s3, versioned):
    target = {"Bucket": versioned, "Key": "k"}
    first = s3.put_object(**target, Body=b"first", IfNoneMatch="*")
    second = s3.put_object(**target, Body=b"second", IfMatch=first["ETag"])
    with refused("PreconditionFailed"):
        s3.put_object(**target, IfMatch=first["ETag"])
    marker = s3.delete_object(**target, IfMatch=second["ETag"])
    with refused("PreconditionFailed"):
        s3.delete_object(**target, IfMatch="*")
    with refused("NoSuchKey"):
        s3.put_object(**target, IfMatch=second["ETag"])
    third = s3.put_object(**target, IfNoneMatch="*")
    assert versions(s3, versioned) == [("k", made["VersionId"]) for made in (third, second, first, marker)]


def test_what_is_no_version_id_changes_nothing(cluster, s3, versioned):
    version, url = put(s3, versioned, "k"), f"{cluster.nodes[0].s3_url}/{versioned}/k"
    for method, query, headers in [
        ("GET", "?versionId=1", {}),
        ("DELETE", "?versionId=1", {}),
        ("DELETE", "?versionId=", {}),
        ("PUT", f"?versionId={version}", {}),
        ("PUT", "", {"x-amz-copy-source": f"{versioned}/k?versionId=1"}),
    ]:
        assert signed(cluster.key, method, url + query, headers).code == "InvalidArgument"
    with refused("InvalidArgument"):
        delete(s3, versioned, [("k", version), ("k", "1")])
    with refused("NotImplemented"):
        s3.put_bucket_versioning(
            Bucket=versioned, VersioningConfiguration={"Status": "Enabled", "MFADelete": "Enabled"}
        )
    assert signed(cluster.key, "DELETE", url + "%00b").status == 204
    assert versions(s3, versioned) == [("k", version)]


def test_an_old_version_is_copied_tagged_and_made_of_parts(s3, versioned):
    body, target = os.urandom(6 * MIB), {"Bucket": versioned, "Key": "k"}
    old, new = put(s3, versioned, "k", body), put(s3, versioned, "k", b"new")
    source, tags = target | {"VersionId": old}, [{"Key": "kind", "Value": "good"}]
    assert s3.put_object_tagging(**source, Tagging={"TagSet": tags})["VersionId"] == old
    assert [s3.get_object_tagging(**it)["TagSet"] for it in (source, target)] == [tags, []]

    upload = target | {"UploadId": s3.create_multipart_upload(**target)["UploadId"]}
    part = s3.upload_part_copy(**upload, PartNumber=1, CopySource=source)
    parts = {"Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]}
    assembled = s3.complete_multipart_upload(**upload, MultipartUpload=parts)["VersionId"]
    assert s3.complete_multipart_upload(**upload, MultipartUpload=parts)["VersionId"] == assembled
    copy = s3.copy_object(**target, CopySource=source)
    assert part["CopySourceVersionId"] == copy["CopySourceVersionId"] == old

    assert versions(s3, versioned) == [("k", version) for version in (copy["VersionId"], assembled, new, old)]
    delete(s3, versioned, [("k", old)])
    assert read(s3, versioned, "k") == read(s3, versioned, "k", VersionId=assembled) == body
    assert s3.get_object_tagging(**target)["TagSet"] == tags


def test_listings_page_through_versions_and_markers_in_order(cluster, s3, versioned):
    made = [(key, put(s3, versioned, key)) for key in ("z", "dir/b", "dir/a", "a b", "a") for _ in range(4)][::-1]
    for size in (1, 3, 4, 1000):
        assert versions(s3, versioned, PaginationConfig={"PageSize": size}) == made
        rolled_up = versions(s3, versioned, Delimiter="/", PaginationConfig={"PageSize": size})
        assert rolled_up == made[:8] + made[-4:]
    latest = [item["IsLatest"] for item in s3.list_object_versions(Bucket=versioned, Prefix="dir/")["Versions"]]
    assert latest == [True, False, False, False] * 2

    s3.delete_object(Bucket=versioned, Key="z")
    put(s3, versioned, "z")
    text = signed(cluster.key, "GET", f"{cluster.nodes[0].s3_url}/{versioned}?prefix=z&versions=").body.decode()
    assert re.findall("<(Version|DeleteMarker)>", text) == ["Version", "DeleteMarker"] + ["Version"] * 4


def test_writers_at_three_sites_lose_no_version_and_a_batch_deletes_them(cluster, s3, versioned):
    clients = [cluster.s3(node) for node in cluster.nodes]
    with ThreadPoolExecutor(6) as pool:
        made = list(pool.map(lambda n: put(clients[n % 3], versioned, "k", str(n).encode()), range(150)))
    listed = versions(s3, versioned)
    assert sorted(listed) == sorted(("k", version) for version in made)
    assert [read(s3, versioned, "k", VersionId=version) for version in made] == [str(n).encode() for n in range(150)]
    assert len(delete(s3, versioned, listed[:-1])["Deleted"]) == 149
    assert versions(s3, versioned) == listed[-1:]


def test_rights_to_objects_are_not_rights_to_their_versions(cluster, s3, versioned):
    friend, url = cluster.new_key("friend of versions"), f"{cluster.nodes[0].s3_url}/{versioned}/k"
    old, _ = put(s3, versioned, "k", b"secret"), put(s3, versioned, "k", b"public")

    def allow(*actions):
        statement = {"Effect": "Allow", "Principal": "*", "Action": actions, "Resource": f"arn:aws:s3:::{versioned}/*"}
        s3.put_bucket_policy(Bucket=versioned, Policy=json.dumps({"Statement": statement}))

    allow("s3:GetObject")
    assert [send("GET", url + query).status for query in ("", f"?versionId={old}")] == [200, 403]
    allow("s3:GetObjectVersion")
    assert [send("GET", url + query).status for query in ("", f"?versionId={old}")] == [403, 200]

    s3.put_bucket_acl(Bucket=versioned, GrantWrite=f"id={friend['access_key_id']}")
    theirs = cluster.s3(key=friend)
    theirs.delete_object(Bucket=versioned, Key="k")
    with refused("AccessDenied"):
        theirs.delete_object(Bucket=versioned, Key="k", VersionId=old)
    with refused("AccessDenied"):
        delete(theirs, versioned, [("k", old)])
    with refused("AccessDenied"):
        set_versioning(theirs, versioned, "Suspended")
    allow("s3:DeleteObjectVersion")
    theirs.delete_object(Bucket=versioned, Key="k", VersionId=old)
    assert ("k", old) not in versions(s3, versioned)


def test_a_node_that_has_not_heard_of_versioning_lets_no_writer_destroy_the_null_version(new_cluster):
    cluster = new_cluster().form()
    s3, friend, gateway = cluster.s3(), cluster.new_key("friend"), cluster.add("lyon")
    bucket, theirs = cluster.new_bucket(), cluster.s3(gateway, key=friend)
    s3.put_bucket_acl(Bucket=bucket, GrantWrite=f"id={friend['access_key_id']}")
    gateway.wait_ready()
    for key in ("kept", "gone"):
        put(theirs, bucket, key)
    theirs.delete_object(Bucket=bucket, Key="gone", VersionId="null")

    gateway.freeze()
    set_versioning(s3, bucket)
    threading.Timer(0.2, gateway.thaw).start()
    with refused("AccessDenied"):
        theirs.delete_object(Bucket=bucket, Key="kept", VersionId="null")
    assert versions(s3, bucket) == [("kept", "null")]


def test_lifecycle_rules_expire_an_object_and_remove_a_lone_marker(s3, versioned):
    kept = put(s3, versioned, "old/k")
    s3.delete_object(Bucket=versioned, Key="never stored")
    rules = [
        {"Filter": {"Prefix": "old/"}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}},
        {"Filter": {}, "Expiration": {"ExpiredObjectDeleteMarker": True}},
        {"Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 30, "NewerNoncurrentVersions": 3}},
    ]
    rules = [rule | {"ID": str(number), "Status": "Enabled"} for number, rule in enumerate(rules)]
    s3.put_bucket_lifecycle_configuration(Bucket=versioned, LifecycleConfiguration={"Rules": rules})
    stored = s3.get_bucket_lifecycle_configuration(Bucket=versioned)["Rules"]
    assert stored[2]["NoncurrentVersionExpiration"] == rules[2]["NoncurrentVersionExpiration"]
    wait_for("the rules to be applied", lambda: [key for key, _ in versions(s3, versioned)] == ["old/k"] * 2)
    assert keys(s3, versioned) == [] and versions(s3, versioned)[0] == ("old/k", kept)


def test_old_versions_keep_their_blocks_and_free_them_although_a_site_missed_it_all(new_cluster):
    cluster = new_cluster(settings='[tuning]\ncollection_delay = "2s"', partitions=16).form()
    s3, porto = cluster.s3(), cluster.nodes[2]
    bucket, bodies = set_versioning(s3, cluster.new_bucket()), [os.urandom(2 * MIB) for _ in range(8)]
    ids = [put(s3, bucket, "k", body) for body in bodies]
    wait_for("all copies", lambda: all(block_bytes(node) >= 16 * MIB for node in cluster.nodes))

    porto.kill()
    delete(s3, bucket, [("k", version) for version in ids[:3] + ids[5:]])
    porto.start()
    wait_for("the blocks to go", lambda: all(block_bytes(node) < 5 * MIB for node in cluster.nodes))
    assert [read(cluster.s3(porto), bucket, "k", VersionId=version) for version in ids[3:5]] == bodies[3:5]
    delete(s3, bucket, versions(s3, bucket))
    wait_for("the last blocks to go", lambda: all(block_bytes(node) < MIB for node in cluster.nodes))


def test_a_restic_repository_whose_objects_were_all_deleted_is_restored_as_of_the_hour_before(cluster, s3, tmp_path):
    """By the recipes of the members' guide. Only `date` is told that an hour has passed."""
    guide = (ROOT / "docs/members/guide.md").read_text()
    blocks = re.findall(r"```sh\n(.*?)```", guide, re.DOTALL)
    backup, mirror, enable, restore = (
        next(block for block in blocks if words in block)
        for words in ("restic init", "rclone config create", "put-bucket-versioning", "version_at")
    )
    environment = client_environment(cluster.nodes[0].s3_url, cluster.key)
    environment = {name: value for name, value in environment.items() if not name.startswith("RCLONE_")}

    def shell(*scripts):
        settings = "".join(re.findall("^export .*\n", backup, re.MULTILINE))
        run("bash", "-exc", "\n".join([settings, *scripts]), cwd=tmp_path, env=environment | {"HOME": tmp_path})

    (tmp_path / "photos").mkdir()
    (tmp_path / "photos/from before versioning").write_bytes(os.urandom(3 * MIB))
    shell(backup, mirror.splitlines()[0], enable)
    (tmp_path / "photos/from after").write_bytes(os.urandom(20 * MIB))
    shell("restic backup photos", "restic forget --keep-last 1 --prune")
    time.sleep(1)
    an_hour_later = int(time.time()) + 3600
    time.sleep(1)

    for key in keys(s3, "ada-backups")[::2]:
        put(s3, "ada-backups", key, b"encrypted for ransom")
    shell("aws s3 rm --recursive s3://ada-backups")
    assert keys(s3, "ada-backups") == []

    now = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(an_hour_later))
    assert restore.count("'1 hour ago'") == 1
    shell(restore.replace("'1 hour ago'", f"'{now} 1 hour ago'"))
    run("diff", "-r", tmp_path / "photos", tmp_path / "recovered/photos")
