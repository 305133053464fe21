"""What the tests of exports share. As a program, it writes the sample of the format that tests/stored/ keeps:

target/venv/bin/python tests/exported.py tests/stored/export-1.tar.xz
"""

import base64
import hashlib
import json
import random
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import blake3
from botocore.exceptions import ClientError
from harness import PATIENCE, Cluster, Node, run
from other_store import ROOT_KEY, environment_for, versions
from page_name import call, key_in

Json = dict[str, Any]
PASSPHRASE = "seven geese & a bäckerei"
ENVIRONMENT = environment_for(ROOT_KEY) | {"COBBLE_PASSPHRASE": PASSPHRASE}
MIB = 1 << 20
FILE = 8 * MIB
# No file system could hold these side by side as paths.
ODD_KEYS = [
    "../../up",
    "/abs",
    "a",
    "a/",
    "a/b",
    "A/b",
    "CON",
    "dot.",
    "back\\slash",
    "é",
    "e\u0301",
    "ü" * 512,
    "l\nf",
]
CUSTOMER = {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}
SETTINGS = "acl cors lifecycle_configuration location policy tagging versioning website".split()
FOR_LONG = datetime(2090, 1, 1, tzinfo=UTC)


def cli(node: Node, *arguments: object, **options: Any) -> Any:
    """With the passphrase and MinIO's root key, and no terminal."""
    return node.cli(*arguments, **{"env": ENVIRONMENT, "stdin": subprocess.DEVNULL, "timeout": 3 * PATIENCE} | options)


def restore(node: Node, place: object, *flags: object) -> str:
    told = cli(node, "import", "accounts", "--from", place, "--yes", *flags).stdout
    return str(told + cli(node, "import", "buckets", "--from", place, *flags).stdout)


def put_in_parts(s3: Any, where: Json, bodies: dict[int, bytes], **more: str) -> None:
    upload = where | more | {"UploadId": s3.create_multipart_upload(**where, **more)["UploadId"]}
    done = {number: s3.upload_part(**upload, PartNumber=number, Body=body) for number, body in bodies.items()}
    parts = [
        {"PartNumber": number} | {k: it[k] for k in ("ETag", "ChecksumCRC32") if k in it} for number, it in done.items()
    ]
    upload.pop("ChecksumAlgorithm", None)
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


def fill_accounts(cluster: Cluster) -> Json:
    node, folder = cluster.nodes[0], cluster.dir
    keys = {name: cluster.new_key(name) for name in ("ada", "guest", "away")}
    for name, flags in ("reader", ["--read-only"]), ("revoked", []):
        keys[name] = node.json("key", "create", name, "--account", "ada", *flags)
    node.cli("key", "revoke", keys["revoked"]["access_key_id"])
    node.cli("account", "suspend", "away")
    keys["foreign"] = {"access_key_id": "from-minio", "secret_access_key": "an old secret"}
    (folder / "keys.csv").write_text("access key,secret key\nfrom-minio,an old secret\n")
    node.cli("import", "accounts", "--csv", folder / "keys.csv", "--yes")
    node.cli("settings", "set", "smtp_password=hunter2-hunter2", "site.lyon.contact=Ada")
    return keys


def fill(cluster: Cluster, is_small: bool = False) -> Json:
    """Gives it some of everything that an export keeps, and returns the keys."""
    node, keys = cluster.nodes[0], fill_accounts(cluster)
    s3, large = cluster.s3(key=keys["ada"]), (lambda size: bytes(size)) if is_small else random.randbytes
    for name in "plain", "history", "taken-down", "empty":
        s3.create_bucket(Bucket=name)
    s3.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
    plain, history, locked = ({"Bucket": name} for name in ("plain", "history", "locked"))
    for key in ODD_KEYS:
        s3.put_object(**plain, Key=key, Body=key.encode())
    for size in 0, 20_000, 2 * MIB + 1, FILE + 1:
        s3.put_object(**plain, Key=f"size {size}", Body=large(size))
    shown = {"ContentType": "text/html", "CacheControl": "no-cache", "Metadata": {"by": "ada"}, "Tagging": "a=b&c=d"}
    s3.put_object(**plain, Key="page", Body=b"<p>", ACL="public-read", StorageClass="STANDARD_IA", **shown)
    s3.put_object(**plain, Key="summed", Body=b"sum", ChecksumAlgorithm="SHA256")
    put_in_parts(s3, plain | {"Key": "parts"}, {1: large(5 * MIB), 2: b"end"}, ChecksumAlgorithm="CRC32")
    s3.put_object(**plain, Key="customer's", Body=b"only hers", **CUSTOMER)
    if not is_small:
        put_in_parts(s3, plain | {"Key": "customer's parts"}, {2: large(5 * MIB), 7: b"end"}, **CUSTOMER)
    s3.put_bucket_cors(**plain, CORSConfiguration={"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]})
    s3.put_bucket_website(**plain, WebsiteConfiguration={"IndexDocument": {"Suffix": "page"}})
    s3.put_bucket_tagging(**plain, Tagging={"TagSet": [{"Key": "kind", "Value": "all"}]})
    rule = {"ID": "old", "Status": "Enabled", "Filter": {"Prefix": "logs/"}, "Expiration": {"Days": 30}}
    s3.put_bucket_lifecycle_configuration(**plain, LifecycleConfiguration={"Rules": [rule]})
    guest = {"AWS": f"arn:aws:iam::{keys['guest']['access_key_id']}:root"}
    denial = {"Effect": "Deny", "Principal": guest, "Action": "s3:GetObject", "Resource": "arn:aws:s3:::plain/summed"}
    s3.put_bucket_policy(**plain, Policy=json.dumps({"Version": "2012-10-17", "Statement": [denial]}))
    node.cli("bucket", "grant", "plain", "guest", "--read")
    node.cli("bucket", "domain", "plain", "www.example.org")
    keys["link"] = key_in(
        call(node, {"Action": "CreateLink", "Bucket": "plain", "Path": "", "Seconds": "9999"}, keys["ada"])[1]
    )

    s3.put_object(**history, Key="plan", Body=b"before versions")
    for status in "Enabled", "Suspended", "Enabled":
        s3.put_bucket_versioning(**history, VersioningConfiguration={"Status": status})
        s3.put_object(**history, Key="notes", Body=status.encode() + large(20_000))
        if status == "Enabled":
            s3.put_object(**history, Key="plan", Body=b"later", Tagging="draft=2")
            s3.delete_object(**history, Key="plan")
    for mode in "GOVERNANCE", "COMPLIANCE":
        s3.put_object(**locked, Key="minutes", Body=mode, ObjectLockMode=mode, ObjectLockRetainUntilDate=FOR_LONG)
    s3.put_object(**locked, Key="held", Body=b"evidence", ObjectLockLegalHoldStatus="ON")
    default = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 3}}}
    s3.put_object_lock_configuration(**locked, ObjectLockConfiguration=default)
    s3.put_object(Bucket="taken-down", Key="abuse", Body=b"abuse", ACL="public-read")
    node.cli("bucket", "suspend", "taken-down")
    node.cli("bucket", "quota", "history", "--objects", 99, "--size", "1GB")
    # She has more than this already.
    node.cli("account", "quota", "ada", "--size", "1MB")
    return keys


def answer(request: Any, **arguments: object) -> Json:
    """Or the code of its refusal. A body becomes its hash."""
    try:
        reply = request(**arguments)
    except ClientError as refusal:
        return {"refused": refusal.response["Error"]["Code"]}
    if "Body" in reply:
        reply["Body"] = base64.b64encode(hashlib.sha256(reply["Body"].read()).digest()[:9]).decode()
    return {name: value for name, value in reply.items() if name != "ResponseMetadata"}


def describe_bucket(s3: Any, name: str) -> Json:
    found: Json = {what: answer(getattr(s3, f"get_bucket_{what}"), Bucket=name) for what in SETTINGS}
    found["lock"] = answer(s3.get_object_lock_configuration, Bucket=name)
    if "refused" in found["acl"]:
        return found
    found["listing"] = versions(s3, name)
    for key, version, _, etag, *_ in found["listing"]:
        it = {"Bucket": name, "Key": key, "VersionId": version}
        readable = it | (CUSTOMER if key.startswith("customer") else {})
        found[f"{key} {version}"] = etag and [
            answer(s3.get_object, **readable, ChecksumMode="ENABLED"),
            answer(s3.get_object_attributes, **readable, ObjectAttributes=["ObjectParts", "Checksum"]),
            answer(s3.get_object_tagging, **it),
            answer(s3.get_object_acl, **it),
        ]
    return found


def describe(cluster: Cluster, keys: Json) -> Any:
    """All that members and operators can see of what `fill` has made, apart from where it lies. It is JSON."""
    node, s3 = cluster.nodes[1], cluster.s3(cluster.nodes[1], keys["ada"])
    found: Json = {"buckets": answer(s3.list_buckets), "settings": node.json("settings", "show")}
    for name in (it["Name"] for it in found["buckets"]["Buckets"]):
        shown = node.json("bucket", "show", name)
        found[name] = describe_bucket(s3, name) | {it: shown[it] for it in ("quota", "grants", "domains", "owner")}
    for name, key in keys.items():
        client = cluster.s3(node, key)
        found[f"key {name}"] = [
            answer(client.get_object, Bucket="plain", Key="a").get("refused"),
            answer(client.get_object, Bucket="plain", Key="summed").get("refused"),
            answer(client.get_bucket_cors, Bucket="plain").get("refused"),
            answer(client.list_buckets).get("refused"),
        ]
    for name in "ada", "away", "from-minio":
        shown = node.json("account", "show", name)
        keys_shown = [{k: v for k, v in key.items() if "used" not in k and k != "usage"} for key in shown["keys"]]
        found[f"account {name}"] = [shown["id"], shown["state"], shown["quota"], keys_shown]
    return json.loads(json.dumps(found, default=str))


def rows(folder: Path, link: Json | None) -> Iterator[Json]:
    """Reads a tree as docs/internals/export-format.md says."""
    if link:
        text = subprocess.run(
            ["zstd", "-dc", path_of(folder, link["file"], "page")], capture_output=True, check=True
        ).stdout
        assert blake3.blake3(text).hexdigest() == link["blake3"]
        for line in map(json.loads, text.splitlines()):
            yield from rows(folder, line["page"]) if "page" in line else [line["row"]]


def path_of(folder: Path, file: str, suffix: object) -> Path:
    return folder / "data" / file.split("-")[1][:2] / f"{file}.{suffix}"


def versions_in(folder: Path, bucket: str) -> tuple[Json, list[Json]]:
    """The root and the rows of a bucket in the last run."""
    manifest = json.loads(max((folder / "runs").iterdir()).read_text().splitlines()[0])
    root = next(row for row in rows(folder, manifest["catalog"]) if row["name"] == bucket)["whole"]["root"]
    return root, list(rows(folder, root))


def body_of(folder: Path, stored: Json) -> bytes:
    start, end = stored["offset"], stored["offset"] + stored["size"]
    pack = b"".join(path_of(folder, stored["pack"], number).read_bytes() for number in range(-(-end // FILE)))
    assert blake3.blake3(pack[start:end]).hexdigest() == stored["blake3"]
    return pack[start:end]


def write_sample(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch, closing(Cluster(Path(scratch) / "cluster")) as cluster:
        cluster.dir.mkdir()
        sample, keys = Path(scratch) / "sample", fill(cluster.form(), is_small=True)
        # It would run out.
        del keys["link"]
        sample.mkdir()
        cli(cluster.nodes[0], "export", "--to", sample / "export")
        (sample / "expected.json").write_text(json.dumps({"keys": keys, "seen": describe(cluster, keys)}))
        run("tar", "-C", sample, "--owner=0", "--group=0", "-cJf", archive.resolve(), ".")
        shutil.rmtree(sample)


if __name__ == "__main__":
    write_sample(Path(sys.argv[1]))
