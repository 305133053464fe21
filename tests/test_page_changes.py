"""The members' page replaces and erases only what it showed and the member agreed to, and nothing after Cancel."""

import os
import re
import time
import uuid

import pytest
from harness import wait_for
from page_faults import LastStep, Outage
from wire import read, send


def set_versioning(person, status):
    person.s3.put_bucket_versioning(Bucket=person.bucket, VersioningConfiguration={"Status": status})


def kept(person):
    """The contents of all versions."""
    versions = person.s3.list_object_versions(Bucket=person.bucket).get("Versions", [])
    return {read(person.s3, person.bucket, it["Key"], VersionId=it["VersionId"]) for it in versions}


def store_two_versions(person, then):
    """The older has the id `null`."""
    person.put({"plan": b"first"})
    set_versioning(person, "Enabled")
    person.put({"plan": b"second"})
    set_versioning(person, then)


@pytest.fixture
def drop(person, tmp_path):
    def drop(files):
        (source := tmp_path / uuid.uuid4().hex).mkdir()
        for name, content in files.items():
            (source / name).write_bytes(content)
        person.drop(*(source / name for name in files))

    return drop


def fail_to_replace(person, drop):
    person.put({"plan": b"draft 0"})
    person.enter_bucket()
    drop({"plan": b"draft 1"})
    person.wait_for(".uploads", "already in use")
    outage = Outage(person)
    person.press("Replace")
    person.wait_for(".uploads", "1 file failed", "may still happen")
    outage.end()


def test_retry_replaces_the_file_that_the_member_agreed_to(person, drop):
    fail_to_replace(person, drop)
    person.press("Retry")
    person.wait_for(".uploads", "1 of 1")
    assert person.stored() == {"plan": b"draft 1"}


def test_retry_asks_again_about_a_file_that_was_stored_after_the_question(person, drop):
    fail_to_replace(person, drop)
    person.put({"plan": b"from her laptop"})
    person.press("Retry")
    person.wait_for(".uploads", "already in use")
    assert person.stored() == {"plan": b"from her laptop"}


@pytest.mark.parametrize("act", ["Replace", "Delete", "Restore"])
def test_a_request_that_is_repeated_spares_a_file_that_was_stored_meanwhile(person, drop, act):
    store_two_versions(person, "Enabled")
    person.enter_bucket()
    if act == "Replace":
        drop({"plan": b"dropped"})
    elif act == "Delete":
        person.select("plan")
        person.press("Delete")
        person.wait_for("dialog", "in 1 file")
    else:
        person.press("plan")
    outage = Outage(person, holds=True)
    person.press(act)
    outage.wait_for_a_try()
    person.put({"plan": b"from her laptop"})
    outage.end()
    person.wait_for("[role=alert]", "already in use" if act == "Replace" else "has changed")
    assert person.stored() == {"plan": b"from her laptop"}


def test_a_later_drop_takes_the_place_of_one_that_failed(person, drop):
    fail_to_replace(person, drop)
    drop({"plan": b"draft 2"})
    person.press("Replace")
    person.wait_for(".uploads", "1 of 1")
    assert person.texts(".uploads button") == ["Hide"] and person.stored() == {"plan": b"draft 2"}


def test_of_two_drops_of_one_name_the_later_is_stored(person, drop):
    person.put({"scan": b"old"})
    person.enter_bucket()
    drop({"scan": os.urandom(3_000_000)})
    person.wait_for(".uploads", "already in use")
    drop({"scan": b"corrected", "other": b"o"})
    person.wait_for(".uploads", "1 of 2", "1 name already in use")
    person.press("Replace")
    person.wait_for(".uploads", "2 of 2")
    assert person.stored()["scan"] == b"corrected"


def test_an_upload_asks_before_it_erases_the_older_version_of_a_deleted_file(person, drop):
    store_two_versions(person, "Enabled")
    person.s3.delete_object(Bucket=person.bucket, Key="plan")
    set_versioning(person, "Suspended")
    person.enter_bucket()
    drop({"plan": b"third"})
    person.wait_for(".uploads", "erases its older version")
    assert kept(person) == {b"first", b"second"}
    person.press("Replace")
    person.wait_for(".uploads", "1 of 1")


def test_files_show_as_they_arrive_and_those_that_were_stopped_still_count(person, drop):
    person.enter_bucket()
    person.devtools("Fetch.enable", {"patterns": [{"urlPattern": "*/slow*"}]})  # They hang.
    drop({"quick": b"q", "slow1": b"1", "slow2": b"2", "slow3": b"3"})
    person.shows("quick")
    person.press("Sign out")
    person.wait_for("dialog", "3 files will not be uploaded")
    person.press("Cancel")
    person.press("Stop")
    person.wait_for(".uploads", "1 of 4 files uploaded, 3 stopped")
    assert person.stored() == {"quick": b"q"}


@pytest.mark.parametrize("size", [10, 9_000_000], ids=["whole", "in parts"])
@pytest.mark.parametrize("arrives", [True, False], ids=["arrived", "under way"])
def test_stop_does_not_pass_off_a_file_that_was_sent_as_one_that_was_spared(person, drop, size, arrives):
    person.put({"plan": b"old"})
    person.enter_bucket()
    drop({"plan": (new := os.urandom(size))})
    person.wait_for(".uploads", "already in use")
    last_step = LastStep(person, arrives)
    person.press("Replace")
    last_step.wait()
    if arrives:
        wait_for("the file", lambda: person.stored() == {"plan": new})
    person.press("Stop")
    if arrives:
        wait_for("a true count", lambda: person.texts(".uploads output") == ["1 of 1 file uploaded"])
    else:
        person.wait_for(".uploads section", "1 stopped file", "may still be stored or replace", "plan")
        person.keep_picture("page-stopped-late")


def test_giving_up_does_not_pass_off_a_failed_replacement_as_undone(person, drop):
    fail_to_replace(person, drop)
    person.press("Give up")
    person.wait_for(".uploads section", "may still be stored or replace", "plan")


def test_a_file_that_has_changed_since_it_was_chosen_is_not_blamed_on_the_connection(person, tmp_path):
    person.put({"plan": b"old"})
    person.enter_bucket()
    (file := tmp_path / "plan").write_bytes(b"new")
    person.drop(file)
    person.wait_for(".uploads", "already in use")
    file.write_bytes(b"saved again")
    os.utime(file, (0, 10**9))
    person.press("Replace")
    person.wait_for(".uploads", "1 file failed", "has changed or gone")
    assert person.stored() == {"plan": b"old"}


def test_no_picture_beneath_the_panel_of_uploads_takes_a_tap(person, drop):
    person.put({f"{number:02}.jpg": b"old" for number in range(60)})
    phone = {"width": 390, "height": 720, "deviceScaleFactor": 1, "mobile": True}
    person.devtools("Emulation.setDeviceMetricsOverride", phone)
    person.enter_bucket()
    person.wait_for(".grid", "59.jpg")
    drop({"00.jpg": b"new"})
    person.wait_for(".uploads", "already in use")
    beneath, reached = person.script("""const [panel, found] = [document.querySelector(".uploads"), [0, 0]];
        for (let y = 0; y < 400; y += 10) {
            scrollTo(0, y);
            for (const box of document.querySelectorAll(".grid input")) {
                const { left, top } = box.getBoundingClientRect();
                const layers = document.elementsFromPoint(left + 10, top + 10);
                if (layers.includes(panel)) found[0]++, found[1] += layers[0] === box;
            }
        }
        return found""")
    assert beneath > 0 and reached == 0
    person.keep_picture("page-replacing-a-picture")


def test_restore_asks_before_it_erases_the_current_file(person):
    set_versioning(person, "Enabled")
    person.put({"plan": b"last year"})
    person.enter_bucket()
    person.wait_for("footer", "keeps older versions")
    set_versioning(person, "Suspended")
    person.put({"plan": b"a year of work"})
    person.press("plan")
    person.press("Restore")
    person.wait_for("dialog dialog", "erases the version", "14 B")
    assert kept(person) == {b"last year", b"a year of work"}
    person.confirm("Restore anyway")
    assert person.stored() == {"plan": b"last year"}


@pytest.mark.parametrize(
    "old, current", [("public-read", "public-read"), ("public-read", "private"), ("private", "public-read")]
)
def test_restore_keeps_a_file_public_only_if_both_versions_are(cluster, person, old, current):
    set_versioning(person, "Enabled")
    person.put({"page": b"good"}, ACL=old, WebsiteRedirectLocation="/new", StorageClass="STANDARD_IA")
    person.put({"page": b"bad"}, ACL=current)
    person.enter_bucket()
    person.wait_for("footer", "keeps older versions")
    person.press("page")
    person.press("Restore")
    if old == "private":
        person.wait_for("dialog dialog", "will then be private")
        person.press("Restore anyway")
    person.wait_for("dialog", "the current one again")
    assert send("GET", f"{cluster.nodes[0].s3_url}/{person.bucket}/page").status == (200 if old == current else 403)
    now = person.s3.head_object(Bucket=person.bucket, Key="page")
    assert (now["ContentLength"], now["WebsiteRedirectLocation"], now["StorageClass"]) == (4, "/new", "STANDARD_IA")


def test_an_old_version_is_not_mistaken_for_the_file_that_has_taken_its_id(person):
    store_two_versions(person, "Suspended")
    person.enter_bucket()
    person.wait_for("main", "Show deleted files")
    person.press("plan")
    person.wait_for("dialog", "Erase")
    person.put({"plan": b"today's work"})
    person.press("Save a copy")
    person.wait_for("dialog", "Nothing was downloaded")
    person.press("Erase")
    person.press("Erase for good")
    person.wait_for("dialog dialog", "has changed")
    assert kept(person) == {b"second", b"today's work"}


def test_deleting_a_folder_spares_what_was_stored_after_the_question(person):
    person.put({"trip/a": b"a", "trip/b": b"b"})
    # The store refuses the date of this upload as a condition, since its key changes after it has begun.
    place = {"Bucket": person.bucket, "Key": "trip/film"}
    place["UploadId"] = person.s3.create_multipart_upload(**place)["UploadId"]
    person.put({"trip/film": b"draft"})
    part = {"PartNumber": 1, "ETag": person.s3.upload_part(**place, PartNumber=1, Body=b"film")["ETag"]}
    time.sleep(1.1)
    person.s3.complete_multipart_upload(**place, MultipartUpload={"Parts": [part]})
    person.enter_bucket()
    person.select("trip")
    person.press("Delete")
    person.wait_for("dialog", "in 3 files")
    person.put(later := {"trip/b": b"changed", "trip/c": b"new"})
    person.press("Delete")
    person.wait_for("dialog [role=alert]", "trip/b: It has changed")
    assert person.stored() == later


def test_nothing_can_be_deleted_until_it_has_been_counted(person):
    store_two_versions(person, "Enabled")
    person.put({"trip/a": b"a"})
    person.enter_bucket()
    person.select("trip")
    person.press("Delete")
    person.wait_for("dialog", "in 1 file")
    outage = Outage(person)
    person.devtools("Network.setBlockedURLs", {"urls": ["*versions=*"]})
    person.click("dialog [name=versions]")
    person.wait_for("dialog [role=alert]", "does not answer")
    person.keep_picture("page-not-counted")
    outage.end()
    person.devtools("Network.setBlockedURLs", {"urls": []})
    person.put({"trip/later": b"b"})
    assert "Delete" not in person.texts("dialog button:enabled")
    person.press("Try again")
    person.wait_for("dialog", "in 2 versions")
    person.confirm("Delete")
    assert kept(person) == {b"first", b"second"}


def test_a_deletion_whose_answer_was_lost_counts_as_done(person):
    store_two_versions(person, "Enabled")
    person.enter_bucket()
    person.select("plan")
    person.press("Delete")
    person.dns.loses = b"<DeleteResult"
    person.press("Delete")
    wait_for("the answer to be lost", person.dns.has_lost.is_set)
    person.dns.loses = b""
    person.wait_for(".empty", "Nothing here")
    assert len(person.s3.list_object_versions(Bucket=person.bucket)["DeleteMarkers"]) == 1


def test_delete_stops_if_the_way_back_that_it_promised_has_gone(person):
    store_two_versions(person, "Enabled")
    person.enter_bucket()
    person.select("plan")
    person.press("Delete")
    person.wait_for("dialog", "You can get them back")
    set_versioning(person, "Suspended")
    person.press("Delete")
    person.wait_for("dialog", "Nothing was deleted", "This cannot be undone")
    assert kept(person) == {b"first", b"second"}


def test_erasing_all_versions_of_a_folder_brings_no_deleted_file_back(person):
    """The marker over the locked version is the last of the first 1,000 entries."""
    person.put({f"trip/a{number:03}": b"" for number in range(998)})
    set_versioning(person, "Enabled")
    person.s3.put_object_lock_configuration(
        Bucket=person.bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"}
    )
    person.put({"trip/a000": b"again"})
    person.put({"trip/private": b"locked"}, ObjectLockLegalHoldStatus="ON")
    person.s3.delete_object(Bucket=person.bucket, Key="trip/private")
    person.enter_bucket()
    person.select("trip")
    person.press("Delete")
    person.click("dialog [name=versions]")
    person.press("Delete")
    person.wait_for("dialog [role=alert]", "trip/private")
    assert person.stored() == {} and kept(person) == {b"locked"}


def test_the_switch_says_what_is_not_protected_and_what_is_still_erased(person):
    store_two_versions(person, "Enabled")
    person.enter_bucket()
    person.press("Protect my backups")
    person.click("dialog [name=erase]")
    person.confirm("Protect")
    person.wait_for(".protection", "On.", "does not protect versions that were already old")
    person.press("Protect my backups")
    person.confirm("Turn off")
    person.wait_for(".protection", "Turned off", "older version is not protected beyond", "erased after 30 days")


def test_the_switch_tells_of_a_longer_protection_that_still_runs(person):
    person.put({"plan": b"first"})
    person.enter_bucket()
    person.press("Protect my backups")
    person.confirm("Protect", days="365 days")
    person.wait_for(".protection", "On.")
    assert "earlier" not in person.texts(".protection")[0]
    person.press("Protect my backups")
    person.confirm("Turn off")
    person.wait_for(".protection", "Turned off")
    until = re.search(r"until (.+?)\. An older", person.texts(".protection")[0])[1]
    person.press("Protect my backups")
    person.wait_for("dialog", f"runs until {until}")
    person.confirm("Protect", days="7 days")
    person.wait_for(".protection", "On.", "7 days", f"still runs: until {until}")
    person.keep_picture("page-longer-protection")
    person.press("Protect my backups")
    person.wait_for("dialog", f"takes until {until}")
    person.press("Cancel")

    person.put({"plan": b"second"})
    for button in ("plan", "Erase", "Erase for good"):
        person.press(button)
    person.wait_for("dialog [role=alert]", f"cannot be erased before {until}")


@pytest.mark.parametrize(
    "buttons",
    [
        ("plan", "Erase", "Erase for good"),
        ("Protect my backups", "Protect"),
        ("Keep older versions", "Keep them"),
        ("Website", "Publish"),
        ("Storage", "Discard unfinished", "Discard"),
    ],
    ids=lambda buttons: buttons[-1],
)
def test_nothing_is_sent_again_after_cancel(person, buttons):
    store_two_versions(person, "Suspended")
    person.s3.create_multipart_upload(Bucket=person.bucket, Key="half")
    person.enter_bucket()
    person.wait_for("main", "Show deleted files")
    for button in buttons[:-1]:
        person.press(button)
    person.wait_for("dialog form", buttons[-1])
    outage = Outage(person, holds=True)
    person.press(buttons[-1])
    outage.wait_for_a_try()
    person.press("Cancel")
    outage.end()
    time.sleep(1)
    assert outage.writes_since() == []
    person.wait_for("main > [role=alert]", "before you cancelled")


def test_a_drop_does_not_take_over_a_tools_unfinished_upload_of_the_same_bytes(cluster, person, drop):
    content, place = os.urandom((8 << 20) + 1), {"Bucket": person.bucket, "Key": "film"}
    upload = person.s3.create_multipart_upload(**place, ACL="public-read")["UploadId"]
    person.s3.upload_part(**place, UploadId=upload, PartNumber=1, Body=content[:-1])
    person.enter_bucket()
    drop({"film": content})
    person.wait_for(".uploads", "1 of 1")
    assert send("HEAD", f"{cluster.nodes[0].s3_url}/{person.bucket}/film").status == 403
    assert person.stored() == {"film": content} and person.parts() == [[1]]


@pytest.mark.parametrize("prefix", [" ", "a&b\r"])
def test_protecting_leaves_the_prefixes_of_other_rules_as_they_are(person, prefix):
    own = {"ID": "mine", "Status": "Enabled", "Filter": {"Prefix": prefix}, "Expiration": {"Days": 3}}
    person.s3.put_bucket_lifecycle_configuration(Bucket=person.bucket, LifecycleConfiguration={"Rules": [own]})
    person.enter_bucket()
    person.wait_for("footer", "Keep older versions")
    person.press("Protect my backups")
    person.confirm("Protect")
    person.wait_for(".protection", "On.")
    first, _ = person.s3.get_bucket_lifecycle_configuration(Bucket=person.bucket)["Rules"]
    assert first == own
