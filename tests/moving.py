"""The steps of leaving a real MinIO for Cobble, which the tests of imports share."""

import json
import random
import subprocess
import uuid
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from botocore.exceptions import ClientError
from harness import Cluster, Node
from other_store import Minio, contents, import_buckets

Statement = dict[str, Any]

# Runs a case with what brings its fault about, and as a control without.
both_ways = pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])

# The rights to list and read every bucket, with its versions, tags and settings, but not its versions' locks.
READING = (
    "ListAllMyBuckets ListBucket ListBucketVersions GetObject GetObjectVersion GetObjectTagging "
    "GetObjectVersionTagging GetBucketLocation GetBucketVersioning GetBucketObjectLockConfiguration GetBucketPolicy "
    "GetBucketTagging GetLifecycleConfiguration GetBucketCors"
)


def new_name() -> str:
    return f"bucket-{uuid.uuid4().hex[:12]}"


class Move:
    """One bucket, in MinIO (`old`) and in Cobble (`new`). Each run gets `flags`, and leaves its output in `said`."""

    def __init__(self, cluster: Cluster, minio: Minio, *flags: str) -> None:
        self.node, self.minio, self.old, self.new = cluster.nodes[0], minio, minio.s3, cluster.s3(cluster.nodes[1])
        self.name, self.flags, self.said = new_name(), flags, ""
        self.it, self.arn = {"Bucket": self.name}, f"arn:aws:s3:::{self.name}"

    def make(self, *names: str, versioning: str | None = None, **options: Any) -> list[Any]:
        self.old.create_bucket(**self.it, **options)
        if versioning:
            self.set_versioning(versioning)
        return [self.put(name) for name in names]

    def set_versioning(self, status: str) -> None:
        self.old.put_bucket_versioning(**self.it, VersioningConfiguration={"Status": status})

    def put(self, key: str, size: int = 30, **options: Any) -> Any:
        """Gives the version's id."""
        return self.old.put_object(**self.it, Key=key, **{"Body": random.randbytes(size)} | options).get("VersionId")

    def put_in_parts(self, key: str, sizes: dict[int, int]) -> None:
        upload = self.it | {"Key": key, "UploadId": self.old.create_multipart_upload(**self.it, Key=key)["UploadId"]}
        part = lambda number, size: self.old.upload_part(**upload, PartNumber=number, Body=random.randbytes(size))
        parts = [{"PartNumber": number, "ETag": part(number, size)["ETag"]} for number, size in sizes.items()]
        self.old.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    def days_ago(self, days: int, call: Callable[[], Any]) -> Any:
        """MinIO takes a write's date from the header that its own replication sends."""
        date = (datetime.now(UTC) - timedelta(days=days)).strftime("%Y-%m-%dT%H:%M:%SZ")

        def add(request: Any, **_: object) -> None:
            request.headers["x-minio-source-mtime"] = date

        self.old.meta.events.register("before-sign.s3", add)
        try:
            return call()
        finally:
            self.old.meta.events.unregister("before-sign.s3", add)

    def set_rules(self, *rules: dict[str, Any]) -> None:
        named = [{"ID": f"rule-{number}", "Status": "Enabled"} | rule for number, rule in enumerate(rules)]
        self.old.put_bucket_lifecycle_configuration(**self.it, LifecycleConfiguration={"Rules": named})

    def set_policy(self, *statements: Statement) -> None:
        """Each statement is about everybody."""
        policy = {"Version": "2012-10-17", "Statement": [it | {"Principal": {"AWS": ["*"]}} for it in statements]}
        self.old.put_bucket_policy(**self.it, Policy=json.dumps(policy))

    def run(self, *flags: str, url: str | None = None, node: Node | None = None, **options: Any) -> Any:
        arguments = ("--owner", "tests", *self.flags, self.name, *flags)
        done = import_buckets(node or self.node, url or self.minio.url, *arguments, **options)
        self.said = f"the run exited with {done.returncode}, and said: {(done.stdout + done.stderr)[-600:]}"
        return done

    def check(self) -> None:
        assert contents(self.new, self.name) == contents(self.old, self.name), self.said

    def missing(self) -> list[str]:
        """The objects that MinIO lists and Cobble does not."""
        pages = lambda s3: s3.get_paginator("list_objects_v2").paginate(**self.it)
        old, new = ({it["Key"] for page in pages(s3) for it in page.get("Contents", [])} for s3 in (self.old, self.new))
        return sorted(old - new)


def bring(cluster: Cluster, url: str, bucket: str, *flags: str, **options: Any) -> Any:
    """A run from any store. It may fail, unless the options say `check`."""
    arguments = ("--owner", "tests", "--no-grants", bucket, *flags)
    return import_buckets(cluster.nodes[0], url, *arguments, **{"check": False} | options)


def outcome_of(call: Callable[..., Any], **arguments: Any) -> str:
    """The code of its error, or "done"."""
    try:
        call(**arguments)
    except ClientError as refusal:
        return str(refusal.response["Error"]["Code"])
    return "done"


def key_of(name: str, secret: str = "secret") -> dict[str, str]:
    return {"access_key_id": name, "secret_access_key": f"{secret}-of-{name}"}


def add_user(minio: Minio, *statements: Statement) -> str:
    """With MinIO's policy `readwrite`, unless statements are given. `key_of` gives the key for the name."""
    name, policy = f"user-{uuid.uuid4().hex[:8]}", "readwrite"
    minio.mc("admin", "user", "add", "old", *key_of(name).values())
    if statements:
        (minio.dir / name).write_text(json.dumps({"Version": "2012-10-17", "Statement": statements}))
        minio.mc("admin", "policy", "create", "old", policy := name, minio.dir / name)
    minio.mc("admin", "policy", "attach", "old", policy, "--user", name)
    return name


def import_accounts(cluster: Cluster, minio: Minio, **options: Any) -> Any:
    arguments = ("import", "accounts", "--minio-iam", minio.export_accounts(), "--yes")
    return cluster.nodes[0].cli(*arguments, stdin=subprocess.DEVNULL, **options)


def allow(actions: str, *resources: str) -> Statement:
    return {"Effect": "Allow", "Action": [f"s3:{it}" for it in actions.split()], "Resource": list(resources)}


def deny(actions: str, *resources: str) -> Statement:
    return allow(actions, *resources) | {"Effect": "Deny"}
