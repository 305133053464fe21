"""Real clients while they are kept waiting: each can read the signs of life and the probes that it is sent."""

import os
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from support import proxies
from support.harness import each, eventually, finish, need, slow, with_control
from support.homes import MIB, Home, aws, boto3
from support.small_machines import limit_uplinks, small_cluster  # noqa: F401
from support.steps import answered, done, enable_versioning, kill, texts, timed

SCRIPT = """const [how, handler] = process.argv.slice(1), { S3 } = require("@aws-sdk/client-s3");
const { FetchHttpHandler } = require("@smithy/fetch-http-handler");
const s3 = new S3({ forcePathStyle: true, requestHandler: handler === "fetch" ? new FetchHttpHandler() : undefined });
const [to, CopySource] = [{ Bucket: "photos", Key: "copy" }, "photos/film"];
const secret = { SSECustomerAlgorithm: "AES256", SSECustomerKey: "k".repeat(32) };
async function copy() {
  if (how === "encrypted") return s3.copyObject({ ...to, CopySource, ...secret });
  if (how === "checksum") return s3.copyObject({ ...to, CopySource, ChecksumAlgorithm: "SHA256" });
  const { UploadId } = await s3.createMultipartUpload(to);
  const { CopyPartResult: { ETag } } = await s3.uploadPartCopy({ ...to, UploadId, PartNumber: 1, CopySource });
  await s3.completeMultipartUpload({ ...to, UploadId, MultipartUpload: { Parts: [{ PartNumber: 1, ETag }] } });
}
copy().catch((error) => (console.error(error.message, error.cause?.message, error.$metadata), process.exit(1)));"""


def by_javascript(node, how, is_on_http):
    key, folder = node.cluster.key, Path(__file__).parents[2] / "javascript"
    env = {"PATH": os.environ["PATH"], "AWS_ENDPOINT_URL": f"http://127.0.0.1:{node.port}", "AWS_REGION": "us-east-1"}
    env |= {"AWS_ACCESS_KEY_ID": key.access_key, "AWS_SECRET_ACCESS_KEY": key.secret_key}
    command = ["node", "--no-warnings", "-e", SCRIPT, how, "http" if is_on_http else "fetch"]
    return subprocess.run(command, capture_output=True, text=True, timeout=600, env=env, cwd=folder)


@slow
@with_control
@pytest.mark.parametrize("how", ["part", "checksum", "encrypted"])
def test_a_copy_of_half_a_minute_succeeds_on_fetch(new_cluster, how, control):
    """The line has 20 Mbit/s, and all sites are up. In the control the SDK runs on Node's `http`."""
    home, body = Home(new_cluster, 20), os.urandom(70 * MIB)
    home.store_elsewhere("/photos/film", body)
    copied, seconds = timed(lambda: by_javascript(home.node, how, control))
    stored = home.other.s3("HEAD", "/photos/copy").status
    assert not copied.returncode, f"after {seconds} s: {copied.stderr}; a HEAD of the copy gets {stored}"
    assert how == "encrypted" or home.other.s3("GET", "/photos/copy") == (200, body)


def ticks(process):
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]))


@slow
@with_control
@pytest.mark.parametrize("tool", [aws, boto3])
def test_an_upload_that_waits_for_the_line_outlives_a_restart_of_its_node(new_cluster, tool, control):
    """One tool with its defaults sends one film through 20 Mbit/s. In the control no part has yet waited for 22 s."""
    home = Home(new_cluster, 20)
    folder, before = home.folder("film", 1, 120), home.sent_mib()
    upload = subprocess.Popen(list(map(str, tool(folder))), env=home.env)
    try:
        need(eventually(lambda: home.sent_mib() > before + 1, 60), "the upload to begin")
        time.sleep(12 if control else 25)
        kill(home.node)
        home.node.start()
        if not eventually(lambda: upload.poll() is not None, 130):
            used, sent = ticks(upload), home.sent_in(3)
            pytest.fail(f"it still runs. In 3 s it sent {sent:.1f} MiB, and used {ticks(upload) - used} ticks of CPU")
        assert upload.returncode == 0
    finally:
        upload.kill()
    home.check_stored([folder])


def s3cmd(node, *words):
    host, key, settings = f"127.0.0.1:{node.port}", node.cluster.key, node.cluster.root / "s3cfg"
    lines = ["[default]", f"host_base = {host}", f"host_bucket = {host}", "use_https = False"]
    settings.write_text("\n".join([*lines, f"access_key = {key.access_key}", f"secret_key = {key.secret_key}"]))
    return subprocess.run(["s3cmd", "-c", settings, *words], capture_output=True, text=True, timeout=900)


@slow
@with_control
def test_s3cmd_renames_a_film_of_over_a_gibibyte(new_cluster, control):
    """It copies in parts of 1 GiB, which take 20 Mbit/s over seven minutes. The control has 100 Mbit/s. A site is away,
    which only saves room."""
    cluster = new_cluster(delays_ms=(20, 20, 20))
    lyon, gent, porto = cluster.nodes
    kill(porto)
    upload = lyon.begin("PUT", "/photos/film", 1030 << 20)
    for _ in range(1030):
        upload.send(os.urandom(1 << 20))
    done(finish(upload, b""))
    limit_uplinks(cluster, ["lyon", "gent"], 100 if control else 20)
    moved, seconds = timed(lambda: s3cmd(lyon, "mv", "s3://photos/film", "s3://photos/holiday"))
    assert not moved.returncode, f"after {seconds} s it says: {moved.stderr}"
    assert [gent.s3("HEAD", f"/photos/{key}").status for key in ("film", "holiday")] == [404, 200]


@slow
@with_control
def test_s3cmd_deletes_a_long_batch_behind_a_proxy(small_cluster, monkeypatch, control):  # noqa: F811
    """The sites are far apart, and have 1 Mbit/s to spare. In the control the proxy does not make itself known."""
    cluster = small_cluster(delays_ms=(145, 145, 145))
    lyon, gent, _ = cluster.nodes
    enable_versioning(lyon)
    each(lambda number: answered(lambda: lyon.s3("PUT", f"/photos/{number}", b"a photo")), range(1000), 100)
    limit_uplinks(cluster, ("lyon", "gent", "porto"), 1)
    command, settings = proxies.recipe("haproxy_http")
    settings = settings if control else settings.replace("mode http", "mode http\n  option forwardfor")
    monkeypatch.setattr(proxies, "recipe", lambda _: (command, settings))
    with proxies.proxy_to(lyon, "haproxy_http"):
        proxy = SimpleNamespace(cluster=cluster, port=lyon.port + 5)
        deleted = s3cmd(proxy, "del", "--recursive", "--force", "s3://photos")
    assert not deleted.returncode, deleted.stderr[-300:]
    assert texts(gent.s3("GET", "/photos?list-type=2"), "KeyCount") == ["0"]
