"""Only an operator's grant keeps a bucket public once its owner has no working key."""

import uuid

from harness import wait_for
from wire import send


def test_a_members_own_grant_keeps_no_bucket_public_and_undoes_no_operators(cluster):
    lyon, name = cluster.nodes[0], f"heirs-{uuid.uuid4().hex[:8]}"
    owner, heir = cluster.new_key(name), cluster.new_key(f"{name}-heir")["access_key_id"]
    s3, grant = cluster.s3(lyon, owner), {"GrantFullControl": f"id={heir}"}
    at_creation, later, by_operator = buckets = [f"{name}-{number}" for number in range(3)]
    s3.create_bucket(Bucket=at_creation, **grant)
    for bucket in (later, by_operator):
        s3.create_bucket(Bucket=bucket)
        s3.put_bucket_acl(Bucket=bucket, **grant)
    lyon.cli("bucket", "grant", by_operator, heir, "--owner")
    for bucket in (later, by_operator):
        s3.put_bucket_acl(Bucket=bucket, **grant)
    for bucket in buckets:
        s3.put_object(Bucket=bucket, Key="k", ACL="public-read")

    def visits():
        return [send("GET", f"{lyon.s3_url}/{bucket}/k").status for bucket in buckets]

    assert visits() == [200, 200, 200]
    lyon.cli("key", "revoke", owner["access_key_id"])
    wait_for("only the operator's grant to count", lambda: visits() == [403, 403, 200])
