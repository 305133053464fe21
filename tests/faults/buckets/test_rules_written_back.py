"""Tools that add a lifecycle rule write back the others as they have read them."""

import os
import subprocess
import time
from pathlib import Path

import pytest
from support.boto import client
from support.harness import eventually, need, with_control

MC = Path(__file__).parents[3] / os.environ.get("CARGO_TARGET_DIR", "target") / "conda/bin/mc"
pytestmark = pytest.mark.skipif(not MC.exists(), reason="mc is not installed")
CONDITIONS = {"size": {"ObjectSizeGreaterThan": 100}, "tag": {"Tag": {"Key": "kind", "Value": "raw"}}}


def mc(node, home, *words):
    key = node.cluster.key
    env = {"HOME": str(home), "MC_HOST_c": f"http://{key.access_key}:{key.secret_key}@127.0.0.1:{node.port}"}
    return subprocess.run(
        [MC, *words], env=env | {"PATH": os.environ["PATH"]}, capture_output=True, text=True, timeout=60
    )


@with_control
@pytest.mark.parametrize("condition", CONDITIONS)
def test_adding_a_rule_with_mc_deletes_nothing_outside_the_first_rules_prefix(lyon, tmp_path, condition, control):
    """The control puts the same two filters inside And."""
    s3, both = client(lyon), {"Prefix": "scratch/", **CONDITIONS[condition]}
    if control:
        both = {
            "And": {("Tags" if name == "Tag" else name): [it] if name == "Tag" else it for name, it in both.items()}
        }
    left = lambda: [it["Key"] for it in s3.list_objects_v2(Bucket="photos").get("Contents", [])]
    for key in ("scratch/draft", "wedding/1.jpg"):
        s3.put_object(Bucket="photos", Key=key, Body=bytes(1000), Tagging="kind=raw")
    # A date that has passed stands for `Days` and files that are older.
    rule = {"ID": "scratch", "Status": "Enabled", "Filter": both, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}
    s3.put_bucket_lifecycle_configuration(Bucket="photos", LifecycleConfiguration={"Rules": [rule]})
    need(eventually(lambda: left() == ["wedding/1.jpg"], 30), "the rule to delete only its own folder")
    added = mc(lyon, tmp_path, "ilm", "rule", "add", "--prefix", "logs/", "--expire-days", "30", "c/photos")
    need(added.returncode == 0, f"mc to add its rule, which said: {added.stderr}")
    time.sleep(5)
    filters = [it["Filter"] for it in s3.get_bucket_lifecycle_configuration(Bucket="photos")["Rules"]]
    assert left() == ["wedding/1.jpg"], f"the wedding is gone, and the filters are {filters}"


def test_a_rule_that_matches_nothing_still_does_after_mc_has_written_it_back(lyon, tmp_path):
    s3, nothing = client(lyon), {"ObjectSizeLessThan": 0}
    for size in range(3):
        s3.put_object(Bucket="photos", Key=f"file{size}", Body=bytes(size))
    rule = {"ID": "none", "Status": "Enabled", "Filter": nothing, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}
    s3.put_bucket_lifecycle_configuration(Bucket="photos", LifecycleConfiguration={"Rules": [rule]})
    added = mc(lyon, tmp_path, "ilm", "rule", "add", "--prefix", "logs/", "--expire-days", "30", "c/photos")
    need(added.returncode == 0, f"mc to add its rule, which said: {added.stderr}")
    time.sleep(5)
    assert s3.list_objects_v2(Bucket="photos")["KeyCount"] == 3
