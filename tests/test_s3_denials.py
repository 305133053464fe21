"""A Deny that could never apply is refused when it is put."""

import json
import re
from pathlib import Path

from wire import refused

SOURCE = Path(__file__).parent.parent / "crates/s3/src"


def deny(bucket, **changes):
    statement = {"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{bucket}/*"}
    return json.dumps({"Statement": [statement | changes]})


def test_a_deny_must_name_an_account_that_exists(cluster, s3, bucket):
    eve = cluster.new_key(f"eve-{bucket}")["access_key_id"]
    mistyped = eve[:-2] + ("AA" if not eve.endswith("AA") else "BB")
    for principal in ("eve", mistyped, [eve, mistyped]):
        with refused("MalformedPolicy"):
            s3.put_bucket_policy(Bucket=bucket, Policy=deny(bucket, Principal={"AWS": principal}))
    s3.put_bucket_policy(Bucket=bucket, Policy=deny(bucket, Principal={"AWS": f"arn:aws:iam::{eve}:root"}))


def test_a_deny_may_name_exactly_the_actions_that_requests_are_judged_by():
    files = [SOURCE / "access.rs", *SOURCE.glob("ops/*.rs"), *SOURCE.glob("http/*.rs")]
    judged = {name.lower() for file in files for name in re.findall(r'"(s3:[A-Z][a-z]+[A-Z]\w+)"', file.read_text())}
    lists = (SOURCE / "rules/policy_denials.rs").read_text().split("fn ")[0]
    assert set(re.findall(r"s3:[a-z]+", lists)) == judged
