"""The ways of reaching S3: HTTPS, host names, the old signature, and wrong clocks."""

import datetime
import glob
import json
import os
import random
import ssl
from unittest import mock

import pytest
from harness import make_certificate, s3_client, wait_for
from wire import MIB, Signer, post_form, read, send, signed


def test_https_picks_certificates_by_name_and_reloads_them(new_cluster, tmp_path):
    cluster = new_cluster()
    cluster.settings = make_certificate(tmp_path, "node", f"IP:{cluster.host}") + make_certificate(
        tmp_path, "site", "DNS:*.web.test"
    )
    node, bucket, body = cluster.form().nodes[0], cluster.new_bucket(), random.randbytes(9 * MIB)

    def served(name=None):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with context.wrap_socket(ssl.create_connection((node.host, node.s3_port)), server_hostname=name) as connection:
            return ssl.DER_cert_to_PEM_cert(connection.getpeercert(binary_form=True))

    # Over HTTPS, boto3 sends bodies in chunks with a trailing checksum.
    secure = s3_client(node.s3_url.replace("http", "https"), cluster.key, verify=str(tmp_path / "node.crt"))
    secure.put_object(Bucket=bucket, Key="k", Body=body)
    assert "ContentEncoding" not in secure.head_object(Bucket=bucket, Key="k")
    assert read(secure, bucket, "k") == read(cluster.s3(), bucket, "k") == body
    assert [served(), served("blog.web.test")] == [(tmp_path / f"{name}.crt").read_text() for name in ("node", "site")]

    old = served()
    (tmp_path / "node.key").write_text("half written")
    wait_for("the broken key to be noticed", lambda: "cannot use the certificate" in node.log.read_text())
    assert served() == old
    make_certificate(tmp_path, "node", f"IP:{cluster.host}")
    wait_for("the new certificate", lambda: served() == (tmp_path / "node.crt").read_text() != old)


def test_doctor_tells_of_bad_certificate_files_and_of_settings_that_differ(new_cluster, tmp_path):
    cluster = new_cluster(partitions=64)
    lyon = cluster.form().nodes[0]

    def findings():
        found = json.loads(lyon.cli("doctor", "--json", check=False).stdout)
        return {it["name"]: it["problem"] for it in found if it["name"].startswith(("certificate", "s3_"))}

    assert findings() == {}
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    back_then = os.environ | {"LD_PRELOAD": library, "FAKETIME": "-40d"}
    expired = make_certificate(tmp_path, "expired", "DNS:old.test", env=back_then)
    cluster.settings = f'[s3]\nsigv2 = false\n{expired}{expired.replace("expired", "missing")}'
    graz = cluster.add("graz")
    found = wait_for("three findings", lambda: len(found := findings()) == 3 and found)
    assert "expired about 10 days ago" in found[f"certificate_file:{tmp_path}/expired.crt"]
    assert "is missing" in found[f"certificate_file:{tmp_path}/missing.crt"]
    assert "in graz differ" in found["s3_settings_differ"]
    assert [graz.gauge("certificate_running_out"), graz.gauge("certificates_missing")] == [1, 1]
    assert graz.gauge("s3_settings_digest") != lyon.gauge("s3_settings_digest")


def test_a_setting_is_made_once_for_all_nodes(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"hello", ACL="public-read")

    def served():
        return {send("GET", f"{node.s3_url}/k", {"Host": f"{bucket}.more.test"}).body == b"hello" for node in cluster.nodes}

    assert served() == {False}
    cluster.nodes[0].cli("settings", "set", "s3_domains=more.test")
    wait_for("every node to follow", lambda: served() == {True})
    cluster.nodes[1].cli("settings", "unset", "s3_domains")
    wait_for("every node to follow", lambda: served() == {False})


@pytest.fixture(scope="module")
def named(cluster):
    """Sends a request for a URL under s3.test to a node, since no DNS knows that name."""
    return lambda method, url, headers=(), body=b"": send(
        method, cluster.nodes[0].s3_url + "/" + url.split("/", 3)[3], {"Host": url.split("/")[2]} | dict(headers), body
    )


SETTINGS = '[s3]\ndomains = ["s3.test"]\nsigv2 = false'


def test_a_bucket_is_addressed_by_host_name_or_by_path(cluster, s3, bucket, named):
    hosted = s3_client("http://s3.test:3900", cluster.key, signature_version="s3v4", s3={"addressing_style": "virtual"})
    url = hosted.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "a/b"})
    assert url.startswith(f"http://{bucket}.s3.test:3900/a/b") and named("PUT", url, body=b"hosted").status == 200
    assert read(s3, bucket, "a/b") == b"hosted"
    for url in (f"http://{bucket}.s3.test/a/b", f"http://s3.test/{bucket}/a/b", f"http://some.other.name/{bucket}/a/b"):
        assert named("GET", url, Signer(cluster.key, "GET", url).headers).body == b"hosted"
    form = hosted.generate_presigned_post(bucket, "posted")["fields"]
    assert post_form(f"{cluster.nodes[0].s3_url}/", form, headers={"Host": f"{bucket}.s3.test"}).status == 204


def test_the_old_signature_can_be_turned_off(cluster, bucket):
    old = cluster.s3(signature_version="s3")
    assert send("PUT", old.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "k"})).code == "AccessDenied"
    assert post_form(**old.generate_presigned_post(bucket, "k")).code == "AccessDenied"


@pytest.mark.parametrize("error", ["-400d", "+400d"])
def test_a_node_with_a_wrong_clock_judges_signatures_by_the_clusters_time(new_cluster, error):
    cluster = new_cluster().form()
    node, bucket = cluster.nodes[0], cluster.new_bucket()
    node.stop()
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    node.start(["env", f"LD_PRELOAD={library}", f"FAKETIME={error}", "FAKETIME_DONT_FAKE_MONOTONIC=1"])
    node.wait_ready()
    url = f"{node.s3_url}/{bucket}/k"
    wait_for(
        "the node to hear the time",
        lambda: send("PUT", url, Signer(cluster.key, "PUT", url).headers, b"body").status == 200,
    )
    for version in ("s3", "s3v4"):
        signer, target = cluster.s3(signature_version=version), {"Bucket": bucket, "Key": "k"}
        assert send("GET", signer.generate_presigned_url("get_object", target)).body == b"body"
        short = signer.generate_presigned_url("get_object", target, ExpiresIn=1)
        wait_for("a presigned URL to expire", lambda: send("GET", short).status == 403)
        assert post_form(**signer.generate_presigned_post(bucket, "posted")).status == 204


def dated(hours):
    """Signatures made within this context are dated so many hours ahead."""
    date = datetime.datetime.now(datetime.UTC).replace(tzinfo=None) + datetime.timedelta(hours=hours)
    return mock.patch("botocore.auth.get_current_datetime", return_value=date)


def test_right_dates_work_and_expired_urls_do_not_when_most_clocks_jump(new_cluster, tmp_path):
    cluster = new_cluster(partitions=16).form()
    bucket, (library,) = cluster.new_bucket(), glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    cluster.s3().put_object(Bucket=bucket, Key="k", Body=b"body")

    def answers(hours):
        urls = [f"{node.s3_url}/{bucket}/k" for node in cluster.nodes]
        with dated(hours):
            return {send("GET", url, Signer(cluster.key, "GET", url).headers).status for url in urls}

    def presigned(hours):
        with dated(hours):
            url = cluster.s3(signature_version="s3v4").generate_presigned_url(
                "get_object", {"Bucket": bucket, "Key": "k"}, ExpiresIn=3600
            )
        return send("GET", url).status

    def restart(node):
        node.stop()
        clock = [f"FAKETIME_TIMESTAMP_FILE={tmp_path / node.id}", "FAKETIME_CACHE_DURATION=1"]
        node.start(["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1", *clock])
        node.wait_ready()

    def set_clocks(*hours):
        for node, error in zip(cluster.nodes, hours):
            (tmp_path / "next").write_text(f"{error * 3600:+}\n")
            (tmp_path / "next").replace(tmp_path / node.id)

    def await_jump(hours):
        jumps = lambda: {round(node.status()["clock_jump_seconds"] / 3600) for node in cluster.nodes}
        wait_for(f"a jump of {hours} hours", lambda: jumps() == {hours})

    set_clocks(0, 0, 0)
    for node in cluster.nodes:
        restart(node)
    set_clocks(-3, 0, 0)
    wait_for("the wrong clock to be named", lambda: "3 hours behind" in cluster.nodes[1].cli("doctor", check=False).stdout)
    wait_for("it to be outvoted", lambda: answers(-3) == {403})
    assert [answers(hours) for hours in (0, -0.3, 0.3)] == [{200}, {403}, {403}]

    for hours in (-3, 3):
        set_clocks(hours, hours, hours)
        for node in cluster.nodes:
            restart(node)
            await_jump(hours)
        assert "Most clocks have jumped" in cluster.nodes[0].cli("status").stdout
        assert [answers(date) for date in (0, hours, hours / 2, -hours)] == [{200}, {200}, {403}, {403}]
        assert [presigned(date) for date in (0, -3)] == [200, 403]

    set_clocks(0, 0, 0)
    await_jump(0)
    assert [answers(hours) for hours in (0, 3)] == [{200}, {403}]


def test_a_connection_ends_with_a_refusal_that_came_in_place_of_100_continue(cluster, bucket):
    expecting = {"Expect": "100-continue"}
    for name, status, connection in ((bucket, 200, None), ("no-such-bucket", 404, "close")):
        sent = signed(cluster.key, "PUT", f"{cluster.nodes[0].s3_url}/{name}/k", expecting, b"body")
        assert (sent.status, sent.headers["Connection"]) == (status, connection)
