"""Listings of versions whose keys change between two pages."""

from urllib.parse import quote

from support.harness import each, known_issue, with_control
from support.steps import answered, done, put, set_versioning, texts


def list_around_a_write(lyon, control):
    """A key has a null version and two newer ones, and versioning is suspended. After the first page of two it is
    written again. In the control that page ends before the key."""
    put(lyon, "/photos/notes")
    done(answered(lambda: set_versioning(lyon, "Enabled")))
    each(lambda path: put(lyon, path), ["/photos/notes"] * 2 + ["/photos/agenda"] * (2 if control else 0), 1)
    done(answered(lambda: set_versioning(lyon, "Suspended")))
    before = lyon.s3("GET", "/photos?versions")
    first = lyon.s3("GET", "/photos?versions&max-keys=2")
    put(lyon, "/photos/notes", b"newer")
    page, pages = first, [first]
    while texts(page, "IsTruncated") == ["true"]:
        [key], [version] = texts(page, "NextKeyMarker"), texts(page, "NextVersionIdMarker")
        page = lyon.s3("GET", f"/photos?versions&key-marker={key}&version-id-marker={quote(version, safe='')}")
        pages.append(page)
    return before, lambda field: [text for page in pages for text in texts(page, field)]


@known_issue(345, "the pages show")
@with_control
def test_a_listing_shows_a_null_version_that_is_replaced_between_its_pages(lyon, control):
    _, shown = list_around_a_write(lyon, control)
    ids = shown("VersionId")
    assert ids.count("null") == 1, f"the pages show {ids}"
    assert sorted(ids) == sorted(texts(lyon.s3("GET", "/photos?versions"), "VersionId"))
    assert shown("IsLatest").count("true") == (2 if control else 1)


def test_the_other_versions_keep_their_rows_and_their_order(lyon):
    before, shown = list_around_a_write(lyon, control=False)
    for field in ("VersionId", "IsLatest", "ETag", "Size", "LastModified"):
        assert shown(field) == texts(before, field)[:2]
