"""What a member and an operator store through an old program, and how to tell that all of it is still there.

    target/venv/bin/python tests/stored_data.py NAME PROGRAM [LATER_PROGRAM...]

packs the folders that PROGRAM wrote as tests/stored/NAME.tar.xz. Each LATER_PROGRAM first runs on them, until its
format is in force. PROGRAM may also be such an archive, whose folders are then taken further.
The keys in those folders belong to no real cluster.
"""

import hashlib
import json
import sys
import tarfile
import tempfile
import time
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from harness import Cluster, Node, run, wait_for
from page_name import call, key_in

ARCHIVES = Path(__file__).parent / "stored"
MIB = 1 << 20
YEAR = 365 * 86400
SIZES = {"empty": 0, "small": 900, "one block": 70_000, "blocks": 3 * MIB + 5}
POLICY = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::plain/public/*"}
RULE = {"ID": "old", "Status": "Enabled", "Filter": {"Prefix": "old/"}, "Expiration": {"Days": 90_000}}
FAR = datetime(2100, 1, 1, tzinfo=UTC)
LOCKS: dict[str, dict[str, Any]] = {
    "compliance": {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": FAR},
    "governance": {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": FAR},
    "held": {"ObjectLockLegalHoldStatus": "ON"},
}
PROTECTION = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Years": 70}}}

Json = dict[str, Any]


def body_of(name: str, size: int) -> bytes:
    """Every MiB differs from the others, and yet packs into little."""
    pieces = (hashlib.sha256(f"{name} {number}".encode()).digest() * (MIB // 32) for number in range(size // MIB + 1))
    return b"".join(pieces)[:size]


def begin_upload(s3: Any, bucket: str, key: str) -> Json:
    upload = {"Bucket": bucket, "Key": key, "UploadId": s3.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"]}
    s3.upload_part(**upload, PartNumber=1, Body=body_of(key, 5 * MIB))
    return upload


def finish_upload(s3: Any, upload: Json) -> bytes:
    """Returns what the object must now hold."""
    s3.upload_part(**upload, PartNumber=2, Body=b"the end")
    parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]} for part in s3.list_parts(**upload)["Parts"]]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    return body_of(upload["Key"], 5 * MIB) + b"the end"


def fill(s3: Any, bucket: str, has_swaps: bool) -> None:
    for key, size in SIZES.items():
        s3.put_object(Bucket=bucket, Key=key, Body=b"replaced")
        s3.put_object(Bucket=bucket, Key=key, Body=body_of(key, size), ContentType="image/heic", Metadata={"of": key})
    s3.put_object_tagging(Bucket=bucket, Key="small", Tagging={"TagSet": [{"Key": "year", "Value": "1999"}]})
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/blocks")
    s3.put_object(Bucket=bucket, Key="deleted", Body=b"gone")
    s3.delete_object(Bucket=bucket, Key="deleted")
    finish_upload(s3, begin_upload(s3, bucket, "assembled"))
    if has_swaps:
        etag = s3.put_object(Bucket=bucket, Key="swapped", Body=b"1", IfNoneMatch="*")["ETag"]
        s3.put_object(Bucket=bucket, Key="swapped", Body=b"2", IfMatch=etag)
        etag = s3.put_object(Bucket=bucket, Key="swapped", Body=b"3")["ETag"]
        s3.put_object(Bucket=bucket, Key="swapped", Body=b"4", IfMatch=etag)


def lock(s3: Any) -> list[Json]:
    """Returns the versions that no member may delete from now on."""
    for bucket in ("locked", "protected"):
        s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)

    def put(bucket: str, key: str, **more: Any) -> Json:
        at = {"Bucket": bucket, "Key": key}
        return at | {"VersionId": s3.put_object(**at, **more, Body=body_of(key, 70_000))["VersionId"]}

    versions = [put("locked", key, **more) for key, more in LOCKS.items() for _ in ("old", "current")]
    versions.append(put("protected", "backup"))
    s3.put_object_lock_configuration(Bucket="protected", ObjectLockConfiguration=PROTECTION, Token="rolling")
    return [*versions, put("protected", "backup")]


def share(lyon: Node, account: str) -> Json:
    """Returns a link, and the key with which it must end."""
    maker = lyon.json("key", "create", "laptop", "--account", account)
    until = time.time() + YEAR
    link = call(lyon, {"Action": "CreateLink", "Bucket": "plain", "Path": "", "Seconds": str(YEAR)}, maker)[1]
    return {"maker": maker, "link": key_in(link) | {"until": until}}


def contents(s3: Any, has_versions: bool) -> Json:
    """All that a member can read of their buckets."""

    def describe(**where: str) -> list[Any]:
        got = s3.get_object(**where)
        headers = [got["ETag"], got["LastModified"].isoformat(), got["ContentType"], got["Metadata"]]
        return [hashlib.sha256(got["Body"].read()).hexdigest(), *headers, s3.get_object_tagging(**where)["TagSet"]]

    found: Json = {"policy": s3.get_bucket_policy(Bucket="plain")["Policy"]}
    found["rules"] = s3.get_bucket_lifecycle_configuration(Bucket="plain")["Rules"]
    for bucket in (item["Name"] for item in s3.list_buckets()["Buckets"]):
        for item in s3.list_objects_v2(Bucket=bucket).get("Contents", []):
            found[f"{bucket}/{item['Key']}"] = describe(Bucket=bucket, Key=item["Key"])
        uploads = s3.list_multipart_uploads(Bucket=bucket).get("Uploads", [])
        found[f"uploads of {bucket}"] = [upload["UploadId"] for upload in uploads]
        if has_versions:
            listed = s3.list_object_versions(Bucket=bucket)
            found[f"versioning of {bucket}"] = s3.get_bucket_versioning(Bucket=bucket).get("Status")
            found[f"markers of {bucket}"] = [marker["VersionId"] for marker in listed.get("DeleteMarkers", [])]
            found[f"versions of {bucket}"] = [
                [item["VersionId"], *describe(Bucket=bucket, Key=item["Key"], VersionId=item["VersionId"])]
                for item in listed.get("Versions", [])
            ]
    return found


def store(cluster: Cluster) -> Json:
    """Kills every node while a bucket and some partitions move. Returns what is needed to check the folders."""
    cluster.form()
    lyon, s3 = cluster.nodes[0], cluster.s3()
    wait_for("the first format", lambda: lyon.status()["format"] > 5)
    has_versions = lyon.status()["format"] >= 7
    modes: dict[str, list[str]] = {"plain": [], "moving": []}
    if has_versions:
        modes |= {"versioned": ["Enabled"], "suspended": ["Enabled", "Suspended"]}
    for bucket, statuses in modes.items():
        s3.create_bucket(Bucket=bucket)
        s3.put_object(Bucket=bucket, Key="small", Body=b"the first")
        for status in statuses:
            s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})
            s3.put_object(Bucket=bucket, Key="small", Body=status.encode())
        fill(s3, bucket, has_swaps=has_versions)
    s3.put_bucket_policy(Bucket="plain", Policy=json.dumps({"Version": "2012-10-17", "Statement": [POLICY]}))
    s3.put_bucket_lifecycle_configuration(Bucket="plain", LifecycleConfiguration={"Rules": [RULE]})
    uploads = [begin_upload(s3, bucket, "open") for bucket in modes]
    locked = lock(s3) if lyon.status()["format"] >= 8 else []

    # Release 0.2 lets two keys have one name.
    keys = {name: cluster.new_key("ada") for name in ("guest", "limited", "revoked")}
    lyon.cli("bucket", "grant", "plain", keys["guest"]["access_key_id"], "--read")
    cluster.s3(key=keys["limited"]).create_bucket(Bucket="limited")
    cluster.s3(key=keys["limited"]).put_object(Bucket="limited", Key="only", Body=b"one")
    lyon.cli("key", "quota", keys["limited"]["access_key_id"], "--objects", 1)
    lyon.cli("key", "revoke", keys["revoked"]["access_key_id"])
    if lyon.status()["format"] >= 9:
        keys |= share(lyon, "tests")

    newcomer = cluster.add("lyon")
    before = contents(s3, has_versions)
    lyon.cli("bucket", "move", "moving", "--shards", 3)
    time.sleep(3)
    s3.put_object(Bucket="moving", Key="one block", Body=b"written in the move")
    s3.delete_object(Bucket="moving", Key="empty")
    expected = contents(s3, has_versions)
    assert expected != before and lyon.json("bucket", "show", "moving")["shards"]["moving"]
    lyon.cli("layout", "apply", "--yes")
    newcomer.freeze()
    assert lyon.status()["moving_partitions"]
    for node in cluster.nodes:
        node.kill()
    return {
        "nodes": [[node.dir.name, node.zone, node.host, node.port] for node in cluster.nodes],
        "keys": keys | {"owner": cluster.key},
        "uploads": uploads,
        "locked": locked,
        "has_versions": has_versions,
        "contents": expected,
    }


def start(cluster: Cluster, program: Path, are_unpacked: bool = False) -> None:
    for node in cluster.nodes:
        node.binary = program
        node.start()

    def are_confirmed() -> bool:
        said = [node.cli("layout", "confirm-folder", "--yes", check=False) for node in cluster.nodes]
        return all(it.returncode == 0 and "does not count yet" not in it.stdout for it in said)

    if are_unpacked:
        wait_for("the folders to be confirmed", are_confirmed)
    cluster.wait_ready()


def switch_format(cluster: Cluster) -> None:
    first = cluster.nodes[0]
    newest = int(run(first.binary, "--version").stdout.split()[-1].rstrip(")"))
    first.cli("upgrade", "finish", "--yes")
    labels = [node.dir / "meta/label.toml" for node in cluster.nodes]
    wait_for("the switch", lambda: all(f"format = {newest}\n" in label.read_text() for label in labels))


def unpack(cluster: Cluster, path: Path) -> Json:
    with tarfile.open(path) as archive:
        archive.extractall(cluster.dir, filter="data")
    stored: Json = json.loads((cluster.dir / "stored.json").read_text())
    cluster.nodes = [Node(cluster.dir / folder, *place) for folder, *place in stored["nodes"]]
    return stored


def record(name: str, program: Path, *later: Path) -> None:
    with closing(Cluster(tempfile.mkdtemp(), partitions=16, binary=program)) as cluster:
        stored = unpack(cluster, program) if program.suffix == ".xz" else store(cluster)
        for program in later:
            start(cluster, program, are_unpacked=True)
            switch_format(cluster)
            for node in cluster.nodes:
                node.stop()
        (cluster.dir / "stored.json").write_text(json.dumps(stored, indent=1))
        with tarfile.open(ARCHIVES / f"{name}.tar.xz", "w:xz") as archive:
            for path in [cluster.dir / "stored.json", *(node.dir for node in cluster.nodes)]:
                archive.add(path, path.name)


if __name__ == "__main__":
    record(sys.argv[1], *map(Path, sys.argv[2:]))
