"""`cobble changes` says who has changed an object, when and from where, and `cobble account usage` how much."""

import csv
import io
import itertools
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from urllib.parse import parse_qs, quote, urlsplit

import pytest
from exported import put_in_parts
from harness import client_environment, cobble, http, wait_for
from other_store import environment_for, import_buckets
from test_rewind import make_a_mistake
from wire import MIB, Signer, answer, post_form, read, refused, send, signed

ODD_KEYS = ["=cmd|' /C calc'!A0", "a;@SUM(1)", 'two\nlines,"quoted"', "\x9b2J\u202egpj.exe", "back\\n"]


def changes(node, *arguments):
    """The oldest first."""
    found = node.json("changes", *arguments)
    assert (found["silent_nodes"], found["gaps"]) == ([], [])
    return found["items"][::-1]


def told(node, *arguments, fields=("action", "key", "via")):
    return [tuple(change[field] for field in fields) for change in changes(node, *arguments)]


def rows(text):
    return list(csv.DictReader(io.StringIO(text.removeprefix("\ufeff"))))


def test_every_way_to_change_an_object_is_logged_once_and_no_read_refusal_or_secret(cluster, s3, bucket):
    lyon, gent, porto = cluster.nodes
    it, began = {"Bucket": bucket}, datetime.now(UTC) - timedelta(seconds=5)
    s3.put_object(**it, Key="put", Body=b"x", ACL="public-read", Tagging="a=b")
    assert read(s3, bucket, "put") == b"x"
    cluster.s3(gent).copy_object(**it, Key="copy", CopySource=f"{bucket}/put")
    s3.put_object_tagging(**it, Key="copy", Tagging={"TagSet": []})
    upload = it | {"Key": "parts", "UploadId": s3.create_multipart_upload(**it, Key="parts")["UploadId"]}
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"x")["ETag"]}
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    url = cluster.s3(porto, signature_version="s3v4").generate_presigned_url("put_object", it | {"Key": "url"})
    assert send("PUT", url, body=b"x").status == 200
    form = s3.generate_presigned_post(bucket, "form")
    assert post_form(form["url"], form["fields"]).status == 204
    assert send("PUT", f"{lyon.s3_url}/{bucket}/refused", body=b"x").status == 403
    with refused("PreconditionFailed"):
        s3.put_object(**it, Key="put", IfNoneMatch="*")
    s3.put_bucket_acl(**it, ACL="public-read-write")
    assert send("PUT", f"{lyon.s3_url}/{bucket}/stranger", body=b"x").status == 200
    s3.delete_object(**it, Key="url")
    assert (
        len(s3.delete_objects(**it, Delete={"Objects": [{"Key": "copy"}, {"Key": "put", "ETag": "0" * 32}]})["Errors"])
        == 1
    )

    assert told(porto, bucket) == [
        ("PutObject", "put", "key"),
        ("CopyObject", "copy", "key"),
        ("PutObjectTagging", "copy", "key"),
        ("CreateMultipartUpload", "parts", "key"),
        ("UploadPart", "parts", "key"),
        ("CompleteMultipartUpload", "parts", "key"),
        ("PutObject", "url", "presigned"),
        ("PostObject", "form", "presigned"),
        ("PutBucketAcl", "", "key"),
        ("PutObject", "stranger", "anonymous"),
        ("DeleteObject", "url", "key"),
        ("DeleteObjects", "copy", "key"),
    ]
    copy, *_ = changes(lyon, f"{bucket}/copy")
    assert (copy["account"], copy["access_key_id"], copy["node"]) == ("tests", cluster.key["access_key_id"], gent.id)
    assert copy["address"].startswith("127.") and began < datetime.fromisoformat(copy["time"]) < datetime.now(UTC)
    assert len(changes(lyon, bucket, "--account", "tests")) == 11
    assert changes(lyon, bucket, "--address", "192.0.2.1") == changes(lyon, bucket, "--until", "1 hour ago") == []
    everything = lyon.cli("changes", "--json", "--limit", 10_000).stdout
    secrets = [
        cluster.key["secret_access_key"],
        *parse_qs(urlsplit(url).query)["X-Amz-Signature"],
        form["fields"]["policy"],
    ]
    assert not any(secret in everything for secret in secrets)


def test_versions_a_rewind_an_import_and_an_expiry_are_logged(cluster, s3, bucket, new_cluster):
    node, then = cluster.nodes[0], make_a_mistake(s3, bucket)
    before = len(changes(node, bucket))
    cobble("rewind", bucket, "--to", then.isoformat(), "--yes", env=client_environment(cluster.endpoint(), cluster.key))
    rewound = changes(node, bucket)[before:]
    listed = s3.list_object_versions(Bucket=bucket)
    latest = {(it["Key"], it["VersionId"]) for it in listed["Versions"] + listed["DeleteMarkers"] if it["IsLatest"]}
    assert len(rewound) >= 4 and {(it["key"], it["version"]) for it in rewound} <= latest

    other = new_cluster(partitions=16).form()
    other.s3().put_object(Bucket=(name := other.new_bucket()), Key="old", Body=b"x")
    import_buckets(node, other.endpoint(), "--owner", "tests", name, env=environment_for(other.key))
    rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Date": datetime(2020, 1, 1, tzinfo=UTC)}}

    def has_expired():
        s3.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration={"Rules": [rule]})
        return len(changes(node, f"{name}/old")) > 1

    wait_for("the expiry", has_expired)
    assert told(node, f"{name}/old") == [("PutObject", "old", "import"), ("DeleteObject", "old", "lifecycle")]


def test_the_members_page_is_named(cluster, person, tmp_path):
    (tmp_path / "note").write_text("x")
    person.enter_bucket()
    person.drop(tmp_path / "note")
    person.shows("note")
    assert told(cluster.nodes[1], person.bucket, fields=("key", "account", "via")) == [("note", person.name, "page")]


@pytest.mark.parametrize(
    ("preamble", "headers", "client"),
    [
        (b"", {"X-Forwarded-For": "198.51.100.1, 2001:db8::7"}, "2001:db8::7"),
        (b"", {"X-Forwarded-For": "=secret"}, ""),
        (b"PROXY TCP4 192.0.2.7 192.0.2.1 5 443\r\n", {"X-Forwarded-For": "198.51.100.1"}, "192.0.2.7"),
        (b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c" + bytes([192, 0, 2, 8, 192, 0, 2, 1, 0, 5, 1, 187]), {}, "192.0.2.8"),
    ],
    ids=["header", "no address", "version 1", "version 2"],
)
def test_what_a_proxy_says_stands_beside_the_address_of_the_connection(cluster, bucket, preamble, headers, client):
    node = cluster.nodes[0]
    signature = Signer(cluster.key, "PUT", f"{node.s3_url}/{bucket}/k").headers
    headers = signature | headers | {"Host": f"{node.host}:{node.s3_port}", "Content-Length": 0}
    connection = socket.create_connection((node.host, node.s3_port))
    own = connection.getsockname()[0]
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    connection.sendall(preamble + f"PUT /{bucket}/k HTTP/1.1\r\n{lines}\r\n".encode())
    assert answer(connection).status == 200
    assert told(node, bucket, "--address", client or own, fields=("address", "forwarded_for")) == [(own, client)]


def test_members_text_stays_text_in_a_terminal_and_in_a_spreadsheet(cluster, bucket):
    node = cluster.nodes[0]
    for key in ODD_KEYS:
        assert signed(cluster.key, "PUT", f"{node.s3_url}/{bucket}/{quote(key, safe='')}").status == 200
    assert [change["key"] for change in changes(node, bucket)] == ODD_KEYS
    assert [change["key"] for key in ODD_KEYS for change in changes(node, f"{bucket}/{key}")] == ODD_KEYS
    table, sheet, exact = (node.cli("changes", bucket, *flag).stdout for flag in ([], ["--csv"], ["--json"]))
    assert len(table.splitlines()) == len(sheet.splitlines()) == 1 + len(ODD_KEYS)
    assert (table + sheet[1:] + exact).replace("\n", "").isprintable()
    expected = ["'=cmd|' /C calc'!A0", "a;'@SUM(1)", r'two\nlines,"quoted"', r"\u{9b}2J\u{202e}gpj.exe", r"back\\n"]
    assert [row["key"] for row in rows(sheet)][::-1] == expected


def test_a_search_goes_through_pages_and_misses_no_key_of_a_batch(cluster, bucket):
    batches = [[f"{node.zone}/{number}" for number in range(900)] for node in cluster.nodes]

    def delete(node, keys):
        cluster.s3(node).delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})

    for node, keys in zip(cluster.nodes, batches, strict=True):
        delete(node, keys)
    node = cluster.nodes[0]
    assert sorted(it["key"] for it in changes(node, bucket, "--limit", 5000)) == sorted(sum(batches, []))
    first = node.cli("changes", bucket)
    assert len(first.stdout.splitlines()) == 101 and "There are earlier ones" in first.stderr


@pytest.mark.parametrize("query", ["address=x", "since=yesterday", "prefix=" + "x" * 1025, "key=a", "limit=-1"])
def test_a_search_that_is_not_understood_is_refused(cluster, query):
    node = cluster.nodes[0]
    assert http(f"{node.admin_url}/v1/changes?{query}", node.admin_token)[0] == 400


def test_a_log_outlasts_a_stop_and_a_kill_and_a_node_that_is_away_is_named(new_cluster):
    cluster = new_cluster(partitions=16).form(["lyon", "gent", "gent", "porto"])
    (lyon, *_, porto), bucket = cluster.nodes, cluster.new_bucket()
    for number, node in enumerate(cluster.nodes):
        cluster.s3(node).put_object(Bucket=bucket, Key=str(number), Body=b"12345")
    lyon.stop()
    lyon.start()
    cluster.wait_ready()
    wait_for("the write", lambda: any(file.stat().st_size for file in porto.dir.glob("meta/activity/requests-*")))
    porto.freeze()
    wait_for("both of gent", lambda: len(lyon.json("changes", bucket)["silent_nodes"]) == 1)
    done, usage = lyon.cli("changes", bucket, "--csv"), lyon.cli("account", "usage", "--csv")
    assert [row["key"] for row in rows(done.stdout)] == ["2", "1", "0"]
    assert [(row["bytes"], row["count"], row["uploaded_bytes"]) for row in rows(usage.stdout)] == [
        ("20", "exact", "15")
    ]
    assert all(f"did not answer: {porto.id[:8]} in porto" in it.stderr for it in (done, usage))
    porto.kill()
    porto.start()
    wait_for("its log", lambda: [it["key"] for it in lyon.json("changes", bucket)["items"]] == ["3", "2", "1", "0"])


def test_a_write_that_failed_but_may_take_effect_is_logged_as_unknown(new_cluster):
    cluster = new_cluster(partitions=16).form()
    (lyon, *others), bucket = cluster.nodes, cluster.new_bucket()
    keys = map(str, itertools.count())

    def leaves_a_write_in_doubt():
        """A node that has just started asks the others first, and so sends nothing."""
        key = next(keys)
        for node in others:
            node.freeze()
        assert signed(cluster.key, "PUT", f"{lyon.s3_url}/{bucket}/{key}").status == 503
        for node in others:
            node.thaw()
        cluster.wait_ready()
        is_stored = key in [entry["key"] for entry in lyon.entries()]
        outcomes = [it["outcome"] for it in lyon.json("changes", bucket)["items"] if it["key"] == key]
        assert outcomes == ["unknown"] or not (is_stored or outcomes)
        wait_for("a write", lambda: signed(cluster.key, "PUT", f"{lyon.s3_url}/{bucket}/sure").status == 200)
        time.sleep(5)
        return is_stored

    wait_for("a write in doubt", leaves_a_write_in_doubt)


def test_an_operator_shortens_the_log_and_turns_it_off_for_every_node(new_cluster):
    cluster = new_cluster(partitions=16).form()
    (lyon, gent, _), bucket = cluster.nodes, cluster.new_bucket()

    def files():
        return list(gent.dir.glob("meta/activity/requests-*"))

    cluster.s3(gent).put_object(Bucket=bucket, Key="early")
    wait_for("a file", files)
    refusal = lyon.cli("settings", "set", "keep_changes_for=8d", check=False)
    assert refusal.returncode == 1 and "1s to 7d" in refusal.stderr
    lyon.cli("settings", "set", "keep_changes_for=2s")
    wait_for("it to be too old", lambda: changes(lyon, bucket) == [])
    lyon.cli("settings", "set", "keep_changes_for=off")
    wait_for("the files to go", lambda: not files())
    cluster.s3(gent).put_object(Bucket=bucket, Key="unseen")
    assert "is off" in lyon.cli("changes", check=False).stderr
    lyon.cli("settings", "unset", "keep_changes_for")
    wait_for(
        "it to log again", lambda: cluster.s3(gent).put_object(Bucket=bucket, Key="late") and changes(lyon, bucket)
    )
    assert set(told(lyon, bucket, fields=("key",))) == {("late",)}


def test_a_log_that_cannot_be_written_fails_no_request_and_loses_nothing_that_fits_in_memory(new_cluster):
    cluster = new_cluster(partitions=16).form()
    lyon, bucket, s3 = cluster.nodes[0], cluster.new_bucket(), cluster.s3()
    (obstacle := lyon.dir / "meta/activity").write_text("")
    s3.put_object(Bucket=bucket, Key="first")
    wait_for("the warning", lambda: "cannot write to meta/activity" in lyon.log.read_text())
    s3.put_object(Bucket=bucket, Key="second")
    obstacle.unlink()
    lyon.stop()
    lyon.start()
    assert [it["key"] for it in lyon.json("changes", bucket)["items"]] == ["second", "first"]


def test_a_log_whose_disk_stalls_holds_up_no_request_and_its_node_is_named(new_cluster):
    cluster = new_cluster(partitions=16).form()
    (lyon, gent, _), bucket, s3 = cluster.nodes, cluster.new_bucket(), cluster.s3()
    s3.put_object(Bucket=bucket, Key="first")
    [file] = wait_for("a file", lambda: [it for it in lyon.dir.glob("meta/activity/requests-*") if it.stat().st_size])
    # Whoever opens a pipe waits for its other end.
    file.unlink()
    os.mkfifo(file)

    def delete_many():
        keys = [{"Key": f"{number:01000}"} for number in range(1000)]
        assert "Errors" not in s3.delete_objects(Bucket=bucket, Delete={"Objects": keys})

    wait_for("the memory for the log to fill", lambda: delete_many() or lyon.gauge("changes_unrecorded") > 0)
    s3.put_object(Bucket=bucket, Key="still", Body=b"served")
    assert read(s3, bucket, "still") == b"served"
    assert [node["id"] for node in gent.json("changes", bucket)["silent_nodes"]] == [lyon.id]
    lyon.stop()


def test_every_accounts_usage_and_traffic_is_reported(new_cluster):
    cluster = new_cluster(partitions=64).form()
    lyon, gent, porto = cluster.nodes

    def make(number):
        key, url = cluster.new_key(f"member{number:03}"), f"{cluster.nodes[number % 3].s3_url}/of-{number}"
        assert signed(key, "PUT", url).status == signed(key, "PUT", f"{url}/k", body=bytes(number)).status == 200

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(make, range(205)))
    ada = cluster.s3(gent, cluster.new_key("=ada"))
    for bucket in ("one", "two"):
        ada.create_bucket(Bucket=bucket)
    ada.put_object(Bucket="one", Key="k", Body=bytes(3 * MIB), ACL="public-read")
    ada.copy_object(Bucket="two", Key="k", CopySource="one/k")
    put_in_parts(ada, {"Bucket": "two", "Key": "parts"}, {1: bytes(5 * MIB), 2: bytes(10)})
    ada.head_object(Bucket="one", Key="k")
    assert len(read(ada, "one", "k", Range="bytes=0-99")) == 100
    assert len(send("GET", f"{porto.s3_url}/one/k").body) == 3 * MIB

    fields = ("account", "buckets", "bytes", "objects", "uploads", "uploaded_bytes", "downloads", "downloaded_bytes")
    expected = [
        ("=ada", 2, 11 * MIB + 10, 3, 3, 8 * MIB + 10, 2, 3 * MIB + 100),
        *[(f"member{number:03}", 1, number, 1, 1, number, 0, 0) for number in range(205)],
        ("tests", 0, 0, 0, 0, 0, 0, 0),
    ]
    assert [tuple(it[field] for field in fields) for it in lyon.json("account", "usage")["items"]] == expected
    sheet = [tuple(row[field] for field in fields) for row in rows(lyon.cli("account", "usage", "--csv").stdout)]
    assert sheet == [tuple(str(cell).replace("=", "'=") for cell in row) for row in expected]
    assert {it["uploads"] for it in lyon.json("account", "usage", "--month", "2020-01")["items"]} == {0}
    assert "2027-01" in lyon.cli("account", "usage", "--month", "May", check=False).stderr

    gent.kill()
    porto.kill()
    wait_for("lyon to be alone", lambda: lyon.health() == 503)
    alone = lyon.cli("account", "usage", "--csv", check=False)
    assert alone.returncode == 1 and "206 accounts could not be counted" in alone.stderr
    assert {(row["bytes"], row["count"]) for row in rows(alone.stdout)[:-1]} == {("", "not counted")}


@pytest.mark.known_issue(1683, "the log names no version")
def test_the_log_names_the_version_whose_hold_was_lifted(cluster, s3):
    it = {"Bucket": "evidence", "Key": "minutes"}
    s3.create_bucket(Bucket="evidence", ObjectLockEnabledForBucket=True)
    first, _ = (s3.put_object(**it, ObjectLockLegalHoldStatus="ON")["VersionId"] for _ in range(2))
    s3.put_object_legal_hold(**it, VersionId=first, LegalHold={"Status": "OFF"})
    last, *_ = cluster.nodes[0].json("changes", "evidence")["items"]
    assert last["action"] == "PutObjectLegalHold"
    assert last["version"] == first, "the log names no version"
