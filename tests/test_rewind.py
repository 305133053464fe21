"""A member puts a folder back to a date, by `cobble rewind` and on the page."""

import re
import subprocess
import time
from datetime import UTC, datetime

import pytest
from harness import client_environment, cobble, http, wait_for
from other_store import versions
from wire import read

BEFORE = {"docs/deleted": b"1", "docs/deep/a+b é?": b"2", "docs/replaced": b"3", "docs/same": b"4", "docs2/other": b"5"}
# The other folder comes first, since the time for undoing is that of the last write in `docs`.
AFTER = {"docs2/other": b"8", "docs/added": b"6", "docs/replaced": b"7", "docs/same": b"4"}
PUT_BACK = BEFORE | {"docs2/other": b"8"}


def stored(s3, bucket):
    return {it["Key"]: read(s3, bucket, it["Key"]) for it in s3.list_objects_v2(Bucket=bucket).get("Contents", [])}


def set_versioning(s3, bucket, status):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def make_a_mistake(s3, bucket):
    """Gives a time before it."""
    s3.put_object(Bucket=bucket, Key="docs/deleted", Body=b"1", ACL="public-read", ContentType="text/x", Tagging="a=b")
    set_versioning(s3, bucket, "Enabled")
    for key in "docs/replaced", "docs/added":
        s3.put_object(Bucket=bucket, Key=key, Body=b"long ago")
    s3.delete_object(Bucket=bucket, Key="docs/added")
    for key in BEFORE.keys() - {"docs/deleted"}:
        s3.put_object(Bucket=bucket, Key=key, Body=BEFORE[key])
    then = max(it[-1] for it in versions(s3, bucket))
    time.sleep(1.5)
    for key in BEFORE.keys() - AFTER.keys():
        s3.delete_object(Bucket=bucket, Key=key)
    for key, body in AFTER.items():
        s3.put_object(Bucket=bucket, Key=key, Body=body)
    return datetime.fromtimestamp(then, UTC)


def check_put_back(cluster, s3, bucket, had):
    it = {"Bucket": bucket, "Key": "docs/deleted"}
    assert stored(s3, bucket) == PUT_BACK and len(versions(s3, bucket)) == len(had) + 4
    assert {version[:2] for version in versions(s3, bucket)} > {version[:2] for version in had}
    assert s3.head_object(**it)["ContentType"] == "text/x" and s3.get_object_tagging(**it)["TagSet"]
    assert [http(f"{cluster.endpoint()}/{bucket}/docs/{name}")[0] for name in ("deleted", "replaced")] == [200, 403]


@pytest.fixture
def rewind(cluster):
    def rewind(*arguments, key=cluster.key, **options):
        environment = client_environment(cluster.endpoint(), key)
        return cobble("rewind", *arguments, env=environment, stdin=subprocess.DEVNULL, **options)

    return rewind


def test_the_command_shows_what_it_does_does_it_once_and_can_be_undone(cluster, s3, bucket, rewind):
    back = [f"s3://{bucket}/docs", "--to", make_a_mistake(s3, bucket).isoformat(), "--public"]
    had, shown = versions(s3, bucket), rewind(*back, "--dry-run").stdout.splitlines()
    assert [line.split(' "')[0] for line in shown[:-1]] == ["delete", "bring back", "bring back", "replace"]
    assert "restores 3 files (1 open to others), which takes 3 B of the quota, and deletes 1" in shown[-1]
    assert "--yes" in rewind(*back, check=False).stderr and versions(s3, bucket) == had
    undo = re.search(r"--to (\S+)", rewind(*back, "--yes").stdout)[1]
    assert "Nothing differs" in rewind(*back, "--yes").stdout
    check_put_back(cluster, s3, bucket, had)
    rewind(bucket, "--to", undo, "--yes")
    assert stored(s3, bucket) == AFTER
    rewind(bucket, *back[1:], "--keep-new", "--yes")
    assert stored(s3, bucket) == BEFORE | {"docs/added": b"6"}


def test_the_command_goes_through_more_than_one_page_of_versions(s3, bucket, rewind):
    then = make_a_mistake(s3, bucket)
    for _ in range(11):
        s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": f"docs/b{number}"} for number in range(100)]})
    rewind(f"{bucket}/docs/", "--to", then.isoformat(), "--yes")
    assert stored(s3, bucket) == PUT_BACK


def test_the_command_changes_nothing_that_it_could_not_undo_or_that_its_key_may_not(cluster, s3, bucket, rewind):
    back = ["--to", make_a_mistake(s3, bucket).isoformat(), "--yes"]
    reader = cluster.nodes[0].json("key", "create", "reader", "--account", "tests", "--read-only")
    had = versions(s3, bucket)
    assert "AccessDenied" in rewind(bucket, *back, key=reader, check=False).stderr
    assert "check its name" in rewind(f"{bucket}/dogs", *back, check=False).stderr
    assert "is no time" in rewind(bucket, "--to", "01/02/2027", check=False).stderr
    set_versioning(s3, bucket, "Suspended")
    assert "turn versioning on" in rewind(bucket, *back, check=False).stderr
    assert versions(s3, bucket) == had


def preview(person, then):
    """In a zone that is far from UTC."""
    person.devtools("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Kathmandu"})
    person.enter_bucket()
    person.press("docs")
    person.wait_for("h1", "docs")
    person.press("Go back to a date")
    person.wait_for("dialog", "As it was at")
    type_it = """const field = document.querySelector("dialog [name=time]");
        field.value = arguments[0];
        field.dispatchEvent(new Event("input", {bubbles: true}))"""
    person.script(type_it, datetime.fromtimestamp(then.timestamp() + 345 * 60, UTC).strftime("%FT%T"))
    person.wait_for("dialog", "2 files will come back", "1 file will be replaced", "1 file will be deleted", "3 B")


def test_the_page_shows_what_it_does_and_undoes_it(cluster, person):
    s3, bucket = person.s3, person.bucket
    preview(person, make_a_mistake(s3, bucket))
    had = versions(s3, bucket)
    person.wait_for("dialog", "1 file will not be opened to others again")
    person.click("dialog [name=public]")
    person.wait_for("dialog", "1 file will be open to others")
    assert person.texts("dialog li") == ["deep/a+b é?", "deleted", "replaced", "added", "deleted"]
    person.press("Put back")
    person.wait_for("dialog output", "Changed 4 files")
    check_put_back(cluster, s3, bucket, had)
    person.press("Undo")
    person.wait_for("dialog", "1 file will come back", "2 files will be deleted")
    person.press("Put back")
    person.wait_for("dialog output", "Changed 4 files")
    person.press("Close")
    person.shows("added", "replaced", "same")
    assert stored(s3, bucket) == AFTER and not person.complaints()


def test_the_page_opens_nothing_unasked_and_goes_by_headers_and_the_end_of_an_upload(cluster, person):
    s3, bucket = person.s3, person.bucket
    it = {"Bucket": bucket, "Key": "docs/same"}
    upload = {"Bucket": bucket, "Key": "docs/added"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    preview(person, make_a_mistake(s3, bucket))
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"late")["ETag"]}
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    s3.put_object(**it, Body=b"4", Metadata={"added": "later"})
    # Each click plans anew.
    for fate in "will be open to others", "will not be opened":
        person.click("dialog [name=public]")
        person.wait_for("dialog", fate, "2 files will be replaced", "1 file will be deleted")
    person.press("Put back")
    person.wait_for("dialog output", "Changed 5 files")
    assert stored(s3, bucket) == PUT_BACK and s3.head_object(**it)["Metadata"] == {}
    assert http(f"{cluster.endpoint()}/{bucket}/docs/deleted")[0] == 403


def test_the_page_marks_a_deleted_folder(person):
    make_a_mistake(person.s3, person.bucket)
    person.s3.delete_object(Bucket=person.bucket, Key="docs2/other")
    person.enter_bucket()
    person.shows("docs")
    person.click("[name=deleted]")
    person.shows("docs", "docs2")
    wait_for("the mark", lambda: person.texts(".entries .deleted bdi") == ["docs2"])


def test_the_page_leaves_what_has_changed_since_it_was_shown(person):
    preview(person, make_a_mistake(person.s3, person.bucket))
    later = {"docs/added": b"newer", "docs/deleted": b"newer", "docs/replaced": b"newer"}
    person.put(later)
    person.press("Put back")
    person.wait_for("dialog [role=alert]", "has changed since the page showed it")
    wait_for("a new preview", lambda: "2 files will be replaced" in person.texts("dialog h3"))
    assert person.stored() == PUT_BACK | later
