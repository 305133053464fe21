"""Sign-ins, searches, uploads and putting back at the members' page, where two tabs or an odd name meet."""

import os
import time
from datetime import UTC, datetime

import pytest
from harness import PATIENCE, wait_for
from page_faults import Outage
from programs import with_control
from wire import works

known_issue, slow = pytest.mark.known_issue, pytest.mark.slow


@known_issue(2400, "gave up waiting for the other sign-in")
@with_control
def test_another_sign_in_with_a_passkey_is_listed_and_can_be_ended(person, control):
    """In the control she signs in with a key."""
    if control:
        person.enter_bucket()
        person.forget_session()
        person.enter_bucket()
    else:
        person.join(person.be_invited())
        person.forget_session()
        person.sign_in_by_passkey()
    person.press("Keys")
    person.wait_for("main", "This sign-in" if control else "Passkey")
    wait_for("the other sign-in", lambda: "Another sign-in" in person.texts("main")[0], PATIENCE if control else 2)


@known_issue(2406, "the search finds nothing")
@pytest.mark.parametrize("name", ["Summer Holiday", "Summer holiday"], ids=["fault", "control"])
def test_a_search_finds_a_name_with_two_capitals(person, name):
    person.put({name: b"x", "winter": b"x"})
    person.enter_bucket()
    person.shows(name, "winter")
    person.type("[type=search]", "summer holiday")
    finds_nothing = lambda: "No such files" in person.texts("main")[0]
    wait_for("the search", lambda: finds_nothing() or person.texts(".entries bdi") == [name])
    assert not finds_nothing(), "the search finds nothing"


@known_issue(2408, "the key has gone")
@pytest.mark.parametrize("name", ["members-page", "laptop"], ids=["fault", "control"])
def test_a_key_is_not_taken_for_a_sign_in_by_its_name(cluster, person, name):
    """She makes it with an end in a year, and then signs in five times."""
    terms = f"name={name},until={datetime.now(UTC).year + 1}-12-31"
    made = person.iam.create_access_key(UserName=terms)["AccessKey"]
    s3 = cluster.s3(key={"access_key_id": made["AccessKeyId"], "secret_access_key": made["SecretAccessKey"]})
    for _ in range(5):
        person.iam.create_access_key(UserName="name=members-page,until=2999-01-01")  # As the page does.
    assert works(s3.list_buckets), "the key has gone"


def keep_versions(person):
    person.s3.put_bucket_versioning(Bucket=person.bucket, VersioningConfiguration={"Status": "Enabled"})


def a_moment():
    """It is well after all that came before, and well before what follows."""
    time.sleep(2)
    moment = datetime.now(UTC)
    time.sleep(2)
    return moment


def preview(person, moment):
    """Of putting the bucket back. Returns what the dialog says."""
    person.devtools("Emulation.setTimezoneOverride", {"timezoneId": "UTC"})
    person.enter_bucket()
    person.press("Go back to a date")
    person.wait_for("dialog", "As it was at")
    type_it = """const field = document.querySelector("dialog [name=time]");
        field.value = arguments[0];
        field.dispatchEvent(new Event("input", {bubbles: true}))"""
    person.script(type_it, moment.strftime("%FT%T"))
    wait_for("the preview", lambda: person.texts("dialog h3") or "differs" in person.texts("dialog")[0])
    return person.texts("dialog")[0]


@slow
@known_issue(2401, "after the undoing there is only")
@with_control
def test_undoing_a_put_back_leaves_what_was_stored_beside_its_preview(person, control):
    """Another program stores `notes` while the preview is open. The control stores nothing."""
    keep_versions(person)
    person.put({"plan": b"first"})
    moment = a_moment()
    person.put(wanted := {"plan": b"second"})
    preview(person, moment)
    time.sleep(2)
    if not control:
        person.put({"notes": b"new"})
        wanted["notes"] = b"new"
    for button in ("Put back", "Undo", "Put back"):
        person.press(button)
        person.wait_for("dialog", "will be replaced" if button == "Undo" else "Changed")
    assert person.stored() == wanted, f"after the undoing there is only {person.stored()}"


@slow
@known_issue(2402, "it offers an earlier version")
@with_control
def test_a_put_back_offers_no_earlier_version_for_one_that_was_erased(person, control):
    """The file had its second version at that time. In the control that is not erased."""
    keep_versions(person)
    person.put({"plan": b"1"})
    second = person.s3.put_object(Bucket=person.bucket, Key="plan", Body=b"22")["VersionId"]
    moment = a_moment()
    person.put({"plan": b"333"})
    if not control:
        person.s3.delete_object(Bucket=person.bucket, Key="plan", VersionId=second)
    said = preview(person, moment)
    assert "take 2 B" in said or "cannot" in said, f"it offers an earlier version, with no word: {said}"


@with_control
def test_a_put_back_undoes_an_upload_in_parts_that_ended_after_its_time(person, control):
    """The upload began before that time, as a resumed one does. In the control it began afterwards."""
    it = {"Bucket": person.bucket, "Key": "film"}
    keep_versions(person)
    person.put({"film": b"old"})
    moment = control and a_moment()
    it["UploadId"] = person.s3.create_multipart_upload(**it)["UploadId"]
    moment = moment or a_moment()
    part = {"PartNumber": 1, "ETag": person.s3.upload_part(**it, PartNumber=1, Body=b"spoilt")["ETag"]}
    person.s3.complete_multipart_upload(**it, MultipartUpload={"Parts": [part]})
    assert "1 file will be replaced" in (said := preview(person, moment)), said


@slow
@known_issue(2407, "no time to undo to")
@with_control
def test_a_put_back_that_is_cancelled_says_how_to_undo_it(person, control):
    """Its writes are held up. The control is not cancelled."""
    keep_versions(person)
    person.put({"plan": b"first"})
    moment = a_moment()
    person.put({"plan": b"second"})
    preview(person, moment)
    outage = Outage(person, holds=True)
    person.script("outage.isOn = false")
    person.press("Put back")
    person.script("outage.isOn = true")  # Only now, so that the pause before the first write passes.
    outage.wait_for_a_try()
    if control:
        outage.end()
        person.wait_for("dialog", "Changed 1 file")
    else:
        person.press("Cancel")
        person.wait_for("body", "may have been done")
    assert "To undo this" in (said := person.script("return document.body.innerText")), f"no time to undo to: {said}"


@slow
@known_issue(2409, "it does not name the protection")
@with_control
def test_erasing_the_versions_of_a_protected_file_names_the_protection_first(person, control):
    """The control leaves the versions, and so needs no warning."""
    keep_versions(person)
    person.enter_bucket()
    person.press("Protect my backups")
    person.confirm("Protect")
    person.put({"plan": b"first"})
    person.driver.refresh()
    person.select("plan")
    person.press("Delete")
    person.wait_for("dialog", "You can get them back")
    if not control:
        person.click("dialog [name=versions]")
        wait_for("the warning", lambda: "You can get them back" not in person.texts("dialog")[0])
        time.sleep(2)
    assert control or "protect" in (said := person.texts("dialog")[0]).lower(), (
        f"it does not name the protection: {said}"
    )


@slow
@known_issue(2410, "the first tab's upload has gone")
@with_control
def test_stopping_an_upload_in_one_tab_leaves_that_of_another(person, tmp_path, control):
    """Both upload one file, whose second part hangs. In the control the second tab has another."""
    first_tab, film = person.driver.current_window_handle, tmp_path / "film"
    uploads = lambda: {
        it["UploadId"] for it in person.s3.list_multipart_uploads(Bucket=person.bucket).get("Uploads", [])
    }

    def begin(file):
        if not file.exists():
            file.write_bytes(os.urandom(17 << 20))
        person.enter_bucket()
        person.devtools("Fetch.enable", {"patterns": [{"urlPattern": "*partNumber=2*"}]})
        person.drop(file)
        person.wait_for(".uploads", "of 17.8 MB")
        time.sleep(5)

    begin(film)
    first = wait_for("an upload", uploads)
    person.driver.switch_to.new_window("tab")
    try:
        begin(tmp_path / "other" if control else film)
        person.press("Stop")
        time.sleep(5)
    finally:
        person.driver.close()
        person.driver.switch_to.window(first_tab)
    assert first <= uploads(), "the first tab's upload has gone"
