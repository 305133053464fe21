"""Listings of versions whose keys change between two pages."""

from urllib.parse import quote

from harness import each, with_control
from steps import answered, done, put, set_versioning, texts


@with_control
def test_a_listing_shows_a_null_version_that_is_replaced_between_its_pages(lyon, control):
    """A key has a null version and two newer ones, and versioning is suspended. After the first page of two it is
    written again. In the control that page ends before the key."""
    put(lyon, "/photos/notes")
    done(answered(lambda: set_versioning(lyon, "Enabled")))
    each(lambda path: put(lyon, path), ["/photos/notes"] * 2 + ["/photos/agenda"] * (2 if control else 0), 1)
    done(answered(lambda: set_versioning(lyon, "Suspended")))
    before = lyon.s3("GET", "/photos?versions")
    first = lyon.s3("GET", "/photos?versions&max-keys=2")
    put(lyon, "/photos/notes", b"newer")
    page, pages, ids = first, [first], texts(first, "VersionId")
    while texts(page, "IsTruncated") == ["true"]:
        [key], [version] = texts(page, "NextKeyMarker"), texts(page, "NextVersionIdMarker")
        page = lyon.s3("GET", f"/photos?versions&key-marker={key}&version-id-marker={quote(version, safe='')}")
        pages.append(page)
        ids += texts(page, "VersionId")
        assert ids.count("null") == 1, f"the pages show {ids}"
    assert sorted(ids) == sorted(texts(lyon.s3("GET", "/photos?versions"), "VersionId"))
    assert [latest for page in pages for latest in texts(page, "IsLatest")].count("true") == (2 if control else 1)
    for field in () if control else ("VersionId", "ETag", "Size", "LastModified"):
        assert [text for page in pages for text in texts(page, field)] == texts(before, field)
