"""Finding files in the members' page, deleted ones too."""

from harness import wait_for
from test_page_changes import set_versioning


def test_deleted_files_are_pointed_to_and_stay_shown_in_the_next_folder(person):
    set_versioning(person, "Enabled")
    person.put({"trip/gone": b"g"})
    person.s3.delete_object(Bucket=person.bucket, Key="trip/gone")
    person.enter_bucket()
    person.wait_for("main", "There are deleted files here")
    assert "Delete this bucket" not in person.texts("button")
    person.click("[name=deleted]")
    person.press("trip")
    person.shows("gone")


def test_the_next_page_begins_after_a_files_older_versions(person):
    set_versioning(person, "Enabled")
    person.put(dict.fromkeys(names := [f"{number:03}" for number in range(101)], b""))
    for _ in range(101):
        person.put({"099": b""})
    person.enter_bucket()
    person.click("[name=deleted]")
    person.shows(*names[:100])
    person.press("Next")
    person.shows("100")


def test_a_search_names_the_folder_of_what_it_finds_further_down(person):
    person.put({"report": b"new", "2025/report": b"old"})
    person.enter_bucket()
    person.type("[type=search]", "2025/")
    person.select("2025/report")
    person.press("Delete")
    person.wait_for("dialog", "2025/report")


def test_an_empty_folder_that_is_dropped_is_made(person, tmp_path):
    (tmp_path / "later").mkdir()
    person.enter_bucket()
    person.drop(tmp_path / "later")
    person.shows("later")
    assert person.stored() == {"later/": b""}


def test_back_leads_to_the_same_page_of_the_same_search(person):
    person.put({f"log{number:03}": b"" for number in range(100)} | {"logs/old": b"", "other": b""})
    person.enter_bucket()
    person.type("[type=search]", "lag")
    person.wait_for(".empty", "No such files")
    person.type("[type=search]", "log")
    person.wait_for(".entries", "log099")
    person.press("Next")
    person.press("logs")
    person.shows("old")
    person.driver.back()
    person.shows("logs")
    assert person.script("return document.querySelector('[type=search]').value") == "log"


def test_a_search_finds_the_common_spellings_of_a_name_page_by_page(person):
    small = [f"img{number:03}" for number in range(101)]
    person.put(dict.fromkeys([*small, "IMG_1", "Img/inner", "other"], b""))
    person.enter_bucket()
    person.type("[type=search]", "img")
    person.shows(*small[:100])
    person.press("Next")
    person.shows("Img", "img100", "IMG_1")


def test_the_folders_behind_many_files_are_one_step_away(person):
    photos = [f"IMG_{number:04}" for number in range(1100)]
    person.put(dict.fromkeys([*photos, "2026/a", "videos/b"], b""))
    person.enter_bucket()
    person.press("Show only folders")
    person.shows("2026", "videos")
    person.press("Show files too")
    person.shows("2026", *photos[:99])


def test_back_closes_an_open_file_and_stays_in_its_folder(person):
    person.put({"trip/photo": b""})
    person.enter_bucket()
    person.press("trip")
    for close in (person.driver.back, lambda: person.press("Close")):
        person.press("photo")
        person.wait_for("dialog", "Download")
        close()
        wait_for("it to close", lambda: not person.texts("dialog") and not person.script("return history.state?.mark"))
        person.shows("photo")
    person.driver.back()
    person.shows("trip")
