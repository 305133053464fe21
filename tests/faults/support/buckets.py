# mypy: allow-untyped-defs, no-check-untyped-defs
"""Members' keys, and their buckets' versions and rules."""

import json
from xml.etree import ElementTree

from botocore.credentials import Credentials

from support.harness import need
from support.steps import done


def new_key(node, *args):
    made = node.cli("key", "create", *args, "--json")
    return made and Credentials(json.loads(made)["access_key_id"], json.loads(made)["secret_access_key"])


def versions_and_markers(node, bucket):
    """The kind, key and id of each version and marker."""
    root = ElementTree.fromstring(done(node.s3("GET", f"/{bucket}?versions")).body)
    need(root.findtext("{*}IsTruncated") == "false", "one page of versions")
    found = ((item.tag.split("}")[-1], item.findtext("{*}Key"), item.findtext("{*}VersionId")) for item in root)
    return [item for item in found if item[1]]


def expiry_after(days):
    rule = f"<Rule><Filter/><Status>Enabled</Status><Expiration><Days>{days}</Days></Expiration></Rule>"
    return f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode()
