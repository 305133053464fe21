"""When a shared link ends, and that the members' page says so truly."""

import datetime

import pytest
from harness import iam_client, wait_for
from page_name import call, key_in
from stored_data import switch_format
from wire import works

HELD_BACK = "newest_format = 9"


def make_key(node, key, terms):
    made = iam_client(node.s3_url, key).create_access_key(UserName=terms)["AccessKey"]
    return {"access_key_id": made["AccessKeyId"], "secret_access_key": made["SecretAccessKey"]}


def sign_in(node, key):
    """As the page does in another browser."""
    return make_key(node, key, "name=members-page,until=2999-01-01")


def share(node, key, bucket, path):
    return key_in(call(node, {"Action": "CreateLink", "Bucket": bucket, "Path": path, "Seconds": "86400"}, key)[1])


def opens(cluster, link, bucket, path):
    """Every node must agree."""
    ask = lambda node: works(lambda: cluster.s3(node, link).list_objects_v2(Bucket=bucket, Prefix=path))
    [answer] = {ask(node) for node in cluster.nodes}
    return answer


def test_ending_another_sign_in_ends_the_links_that_it_made_and_no_others(cluster, person):
    node, bucket = cluster.nodes[1], person.bucket
    theirs = share(node, sign_in(node, person.key), bucket, "diary/")
    person.enter_bucket()
    person.press("Share")
    own = key_in(person.confirm("Make link"))
    person.press("Close")
    assert opens(cluster, theirs, bucket, "diary/")
    person.press("Keys")
    person.press("End", beside="Another sign-in")
    person.wait_for("dialog", "stop working", "does not end your 1 other link")
    assert person.texts("dialog .names li") == [f"{bucket}/diary/"]
    person.keep_picture("page-end-sign-in")
    person.confirm("End key")
    assert not opens(cluster, theirs, bucket, "diary/") and opens(cluster, own, bucket, "")

    session = cluster.s3(key=person.session_key())
    person.press("Sign out")
    wait_for("the sign-in to end", lambda: not works(session.list_buckets))
    assert opens(cluster, own, bucket, "")


@pytest.mark.parametrize("end", ["revoked", "switched off", "run out", "pushed out"])
def test_a_link_outlasts_only_a_sign_in_that_nobody_has_ended(cluster, person, end):
    node = cluster.nodes[0]
    session = sign_in(node, person.key)
    link, key_id = share(node, session, person.bucket, ""), session["access_key_id"]
    if end == "revoked":
        node.cli("key", "revoke", key_id)
    elif end == "switched off":
        person.iam.update_access_key(AccessKeyId=key_id, Status="Inactive")
    elif end == "run out":
        node.cli("key", "expire", key_id, "--in", "1s")
    else:
        for _ in range(5):
            sign_in(node, person.key)
    wait_for("the sign-in to end", lambda: not works(cluster.s3(key=session).list_buckets))
    person.iam.create_access_key()
    assert opens(cluster, link, person.bucket, "") == (end in ("run out", "pushed out"))


def test_a_link_from_before_the_switch_of_format_is_not_promised_to_end_and_goes_on(new_cluster, browser):
    cluster = new_cluster(partitions=16, settings=f"[tuning]\n{HELD_BACK}").form()
    node, bucket = cluster.nodes[0], cluster.new_bucket()
    session = sign_in(node, cluster.key)
    earlier = share(node, session, bucket, "earlier/")
    for each in cluster.nodes:
        each.stop()
        settings = each.dir / "cobble.toml"
        settings.write_text(settings.read_text().replace(HELD_BACK, ""))
        each.start()
        cluster.wait_ready()
    switch_format(cluster)
    later = share(node, session, bucket, "later/")

    browser.driver.get(node.s3_url)
    browser.type("[name=id]", cluster.key["access_key_id"])
    browser.type("[name=secret]", cluster.key["secret_access_key"] + "\n")
    browser.press("Keys")
    browser.press("End", beside="Another sign-in")
    browser.wait_for("dialog", "does not end your 1 other link")
    assert browser.texts("dialog .names li") == [f"{bucket}/later/"]
    browser.confirm("End key")
    assert opens(cluster, earlier, bucket, "earlier/") and not opens(cluster, later, bucket, "later/")


@pytest.mark.parametrize("fate", ["deleted", "made anew", "suspended"])
def test_a_link_whose_bucket_is_gone_is_not_listed_as_live(cluster, person, fate):
    node = cluster.nodes[0]
    link = share(node, person.key, person.bucket, "")
    if fate == "suspended":
        node.cli("bucket", "suspend", person.bucket)
    else:
        person.s3.delete_bucket(Bucket=person.bucket)
        if fate == "made anew":
            person.s3.create_bucket(Bucket=person.bucket)
        assert node.json("account", "show", person.name)["other_access"] == []
    why = "suspended its bucket" if fate == "suspended" else "bucket has been deleted"
    person.sign_in()
    person.press("Links")
    person.wait_for("tr", "It does not work", why)
    assert person.texts("tr button") == ["End"]
    person.keep_picture("page-dead-link")
    person.visit(f"{person.origin}/#shared={link['access_key_id']}.{link['secret_access_key']}")
    person.wait_for("[role=alert]", why)


def test_a_link_that_its_key_cuts_short_shows_its_end_when_it_is_made(cluster, person):
    day = datetime.date.today() + datetime.timedelta(days=3)
    person.sign_in(make_key(cluster.nodes[0], person.key, f"name=trial,until={day}"))
    person.press(person.bucket)
    person.press("Share")
    person.confirm("Make link", lasts="A year")
    in_words = "return new Date(arguments[0]).toLocaleDateString(undefined, { dateStyle: 'medium' })"
    person.wait_for("dialog", f"It works until {person.script(in_words, str(day))}")
