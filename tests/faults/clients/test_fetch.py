"""Node's `fetch` as a client."""

import base64
import hashlib
import json
import shutil
import subprocess

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from support.harness import need
from support.steps import enable_versioning, timed

SCRIPT = """
const { url, headers, body } = JSON.parse(process.argv[1]);
const reply = await fetch(url, { method: "POST", headers, body });
console.log(reply.status, await reply.text());
"""


@pytest.mark.skipif(not shutil.which("node"), reason="Node is not installed")
def test_fetch_reads_the_answer_to_a_long_batch_of_deletions(new_cluster):
    """The markers of one key are made one after another."""
    cluster = new_cluster(delays_ms=(150,) * 3)
    enable_versioning(lyon := cluster.nodes[0])
    body = f"<Delete>{'<Object><Key>k</Key></Object>' * 15}</Delete>"
    digest = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
    request = AWSRequest("POST", f"http://127.0.0.1:{lyon.port}/photos?delete", {"Content-MD5": digest}, body.encode())
    S3SigV4Auth(cluster.key, "s3", "us-east-1").add_auth(request)
    given = json.dumps({"url": request.url, "headers": dict(request.headers), "body": body})
    command = ["node", "--input-type=module", "--eval", SCRIPT, given]
    ran, seconds = timed(lambda: subprocess.run(command, capture_output=True, text=True, timeout=120))
    assert ran.stdout.startswith("200") and ran.stdout.count("<Deleted>") == 15, ran.stderr + ran.stdout[:300]
    need(seconds > 7, f"a batch that outlasts the first bytes of an answer, and it took {seconds} s")
