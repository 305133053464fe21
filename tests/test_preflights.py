"""What a browser's preflight gets from a node that cannot read the bucket's rules."""

import pytest
from harness import wait_for
from wire import send


@pytest.mark.slow
@pytest.mark.known_issue(2047, "it got 403")
@pytest.mark.parametrize("method", ["OPTIONS", "GET"], ids=["preflight", "control"])
def test_without_a_quorum_a_preflight_is_unavailable_and_not_forbidden(new_cluster, method):
    cluster = new_cluster(partitions=16).form()
    (lyon, *others), bucket = cluster.nodes, cluster.new_bucket()
    rule = {"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}
    cluster.s3().put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [rule]})
    cluster.s3().put_object(Bucket=bucket, Key="k", Body=b"x", ACL="public-read")

    def ask(method):
        headers = {"Origin": "https://app.test", "Access-Control-Request-Method": "GET"}
        return send(method, f"{lyon.s3_url}/{bucket}/k", headers)

    assert ask(method).status == 200
    for node in others:
        node.kill()
    wait_for("lyon to be alone", lambda: lyon.health() == 503)
    lyon.kill()
    lyon.start()
    answer = ask(method)
    assert answer.status in (200, 503), f"it got {answer.status}: {answer.body}"
