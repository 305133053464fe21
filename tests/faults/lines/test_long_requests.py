"""Requests whose work must cross a thin line keep their clients waiting, by signs of life that those can read."""

import os
import subprocess
from pathlib import Path

from support.cuts import thin_downlink
from support.harness import eventually, finish, need, slow
from support.steps import MB

COPY = """
const { S3Client, CopyObjectCommand } = require("@aws-sdk/client-s3");
const { FetchHttpHandler } = require("@smithy/fetch-http-handler");
const [endpoint, CopySource] = process.argv.slice(1);
const requestHandler = new FetchHttpHandler();
new S3Client({ endpoint, region: "us-east-1", forcePathStyle: true, maxAttempts: 1, requestHandler })
  .send(new CopyObjectCommand({ Bucket: "photos", Key: "copy", CopySource }))
  .catch((error) => { console.error(error.message, error.cause?.message); process.exit(1); });
"""


@slow
def test_nodes_fetch_reads_the_answer_to_a_copy_that_has_had_a_sign_of_life(new_cluster):
    """Porto has missed the source, and gent is away. The line needs 60 s. `fetch` fails on an interim response."""
    lyon, gent, porto = new_cluster().nodes
    porto.stop()
    [(source, body)] = lyon.store("film", 1, 60 * MB).items()
    thin_downlink(porto)
    gent.stop()
    porto.start()
    need(eventually(lambda: not lyon.failed_writes(), 30), "other writes to work")
    key = lyon.cluster.key
    copied = subprocess.run(
        ["node", "--no-warnings", "-e", COPY, f"http://127.0.0.1:{lyon.port}", source],
        env={"PATH": os.environ["PATH"], "AWS_ACCESS_KEY_ID": key.access_key, "AWS_SECRET_ACCESS_KEY": key.secret_key},
        cwd=Path(__file__).parents[2] / "javascript",
        capture_output=True,
        text=True,
        timeout=300,
    )
    assert copied.returncode == 0, copied.stderr
    assert porto.s3("GET", "/photos/copy") == (200, body)


@slow
def test_a_large_bucket_gets_its_first_versioning_by_one_request_while_a_site_is_away(new_cluster):
    """Its entries need over a minute on the line, and the client waits for no longer in silence."""
    lyon, gent, porto = new_cluster().nodes
    objects = lyon.store("photo", 5000, 15_000)
    gent.stop()
    thin_downlink(porto)
    body = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    connection = lyon.begin("PUT", "/photos?versioning", len(body))
    connection.sock.settimeout(60)
    reply = finish(connection, body)
    assert reply.status == 200, f"it got {reply}"
    assert b"Enabled" in porto.s3("GET", "/photos?versioning").body
    assert not lyon.wrong_reads(dict(list(objects.items())[::100]))
