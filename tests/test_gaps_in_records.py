"""The log of changes and the accounts' usage show what has happened, or say what they lack."""

import json
import time

import pytest
from harness import wait_for
from moving import add_user, both_ways, import_accounts, key_of, new_name
from wire import send


SETTINGS = '[s3]\nwebsite_domains = ["web.test"]'


@pytest.mark.known_issue(2044, "the log has only")
@pytest.mark.parametrize("way", ["at-creation", "control"])
def test_the_log_says_who_has_opened_a_bucket_to_everybody(cluster, s3, way):
    bucket, node = f"open-{way}", cluster.nodes[0]
    if way == "at-creation":
        s3.create_bucket(Bucket=bucket, ACL="public-read-write")
    else:
        s3.create_bucket(Bucket=bucket)
        s3.put_bucket_acl(Bucket=bucket, ACL="public-read-write")
    assert send("PUT", f"{node.s3_url}/{bucket}/spam", body=b"x").status == 200
    logged = [(it["action"], it["account"]) for it in node.json("changes", bucket)["items"]]
    assert "tests" in [account for _, account in logged] or bucket in node.cli("audit").stdout, (
        f"the log has only {logged}"
    )


@pytest.mark.slow
@pytest.mark.known_issue(2045, "the upload is missing unsaid")
@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "control"])
def test_a_month_of_traffic_that_cannot_be_read_is_not_reported_as_none(new_cluster, is_damaged):
    cluster = new_cluster(partitions=16).form()
    lyon, gent, _ = cluster.nodes
    cluster.s3(lyon).put_object(Bucket=cluster.new_bucket(), Key="k", Body=bytes(1000))
    lyon.stop()
    [file] = (lyon.dir / "meta/activity").glob("traffic-*")
    if is_damaged:
        file.write_bytes(file.read_bytes()[:-1] + bytes([file.read_bytes()[-1] ^ 1]))
    lyon.start()
    cluster.wait_ready()
    wait_for("lyon to be heard", lambda: gent.json("changes")["silent_nodes"] == [])
    done = gent.cli("account", "usage", "--json", check=False)
    [row] = json.loads(done.stdout)["items"]
    assert row["uploaded_bytes"] == 1000 or lyon.id[:8] in done.stdout + done.stderr, (
        f"the upload is missing unsaid: {done.stdout}"
    )


@pytest.mark.known_issue(2046, "the HEADs count")
@pytest.mark.parametrize("coding", ["gzip", "identity"], ids=["gzip", "control"])
def test_a_head_request_to_a_website_is_no_download(cluster, coding):
    node, bucket = cluster.nodes[0], f"site-{coding}"
    owner = cluster.s3(key=cluster.new_key(bucket))
    owner.create_bucket(Bucket=bucket)
    page = " ".join(map(str, range(100_000))).encode()
    owner.put_object(Bucket=bucket, Key="index.html", Body=page, ContentType="text/html", ACL="public-read")
    owner.put_bucket_website(Bucket=bucket, WebsiteConfiguration={"IndexDocument": {"Suffix": "index.html"}})
    for _ in range(3):
        answer = send("HEAD", f"{node.s3_url}/", {"Host": f"{bucket}.web.test", "Accept-Encoding": coding})
        assert (answer.status, answer.body) == (200, b"")
    [row] = [it for it in node.json("account", "usage")["items"] if it["account"] == bucket]
    assert (row["downloads"], row["downloaded_bytes"]) == (0, 0), f"the HEADs count: {row}"


@pytest.mark.known_issue(2085, "signers and changes are")
@both_ways
def test_changes_are_found_by_an_imported_keys_own_id(cluster, minio, trigger):
    """The control uses a key that was made here."""
    member, bucket = add_user(minio), new_name()
    used = key_of(f"app-{member}")
    minio.add_service_account(member, used)
    import_accounts(cluster, minio)
    node = cluster.nodes[0]
    if not trigger:
        used = node.json("key", "create", "app", "--account", member)
    s3 = cluster.s3(key=used)
    s3.create_bucket(Bucket=bucket)
    s3.put_object(Bucket=bucket, Key="login.html", Body=b"x")
    signers = [it["access_key_id"] for it in node.json("changes", f"{bucket}/login.html")["items"]]
    found = [it["key"] for it in node.json("changes", "--account", used["access_key_id"])["items"]]
    assert (signers, found) == ([used["access_key_id"]], ["login.html"]), (
        f"signers and changes are {signers} and {found}"
    )


@pytest.mark.slow
@pytest.mark.known_issue(2086, "its records are missing unsaid")
@both_ways
@pytest.mark.parametrize("command", ["changes", "usage"])
def test_a_node_whose_records_are_missing_is_named(new_cluster, command, trigger):
    """The trigger is that the node was removed by the guide's "Shrinking" before it stopped."""
    cluster = new_cluster().form(["lyon", "gent", "porto", "lyon"])
    node, leaving = cluster.nodes[0], cluster.nodes[3]
    s3 = cluster.s3(leaving)
    s3.create_bucket(Bucket="prizes")
    s3.put_object(Bucket="prizes", Key="login.html", Body=bytes(1000))
    if trigger:
        node.cli("layout", "remove", leaving.id)
        node.cli("layout", "apply", "--yes")
        wait_for("it to be safe to stop", lambda: "safe to stop" in node.cli("status").stdout, 400)
    leaving.stop()
    time.sleep(10)
    done = node.cli("changes", "prizes") if command == "changes" else node.cli("account", "usage")
    assert "PutObject" in done.stdout or "1.0 kB in 1" in done.stdout or "are missing" in done.stderr, (
        f"its records are missing unsaid: {done.stdout}"
    )
