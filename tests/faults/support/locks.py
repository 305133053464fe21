"""Buckets with object lock, and their versions."""

from support.harness import Node
from support.steps import answered, texts

WITH_LOCK = {"x-amz-bucket-object-lock-enabled": "true"}


def default_of(days: int) -> bytes:
    rule = f"<Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>{days}</Days></DefaultRetention></Rule>"
    enabled = "<ObjectLockEnabled>Enabled</ObjectLockEnabled>"
    return f"<ObjectLockConfiguration>{enabled}{rule}</ObjectLockConfiguration>".encode()


def version_ids(node: Node, bucket: str, key: str = "") -> list[str]:
    return list(texts(answered(lambda: node.s3("GET", f"/{bucket}?versions&prefix={key}")), "VersionId"))
