"""A later page of versions shows a null version whose end was acknowledged before that page was asked for."""

import pytest
from support.harness import with_control
from support.steps import answered, done, listing, put, set_versioning


def rows(page):
    return [
        (it.tag, it.findtext("VersionId"), it.findtext("IsLatest"), it.findtext("Size"))
        for it in page
        if it.tag in ("Version", "DeleteMarker")
    ]


def fill(node):
    put(node, "/photos/notes", b"old" * 100)
    done(answered(lambda: set_versioning(node, "Enabled")))
    put(node, "/photos/notes"), put(node, "/photos/notes")
    done(answered(lambda: set_versioning(node, "Suspended")))


def next_query(page, control):
    """The control goes on from the last version's plain id."""
    return "versions&key-marker=notes&version-id-marker=" + (
        rows(page)[-1][1] if control else page.findtext("NextVersionIdMarker")
    )


@with_control
@pytest.mark.parametrize("end", ["purged", "deleted", "bucket_deleted"])
def test_a_later_page_shows_no_version_that_is_gone(lyon, end, control):
    fill(lyon)
    first = listing(lyon, "versions&max-keys=2")
    query = next_query(first, control)
    if end == "deleted":
        done(lyon.s3("DELETE", "/photos/notes"))
    else:
        done(lyon.s3("DELETE", "/photos/notes?versionId=null"))
        assert rows(listing(lyon, query)) == []
        if end == "bucket_deleted":
            for row in rows(first):
                done(lyon.s3("DELETE", f"/photos/notes?versionId={row[1]}"))
            done(answered(lambda: lyon.s3("DELETE", "/photos")))
            done(answered(lambda: lyon.s3("PUT", "/photos")))
            done(answered(lambda: set_versioning(lyon, "Suspended")))
        put(lyon, "/photos/notes", b"new")
    shown = rows(listing(lyon.cluster.nodes[1], query))
    assert not [row for row in shown if row[3] == "300"], shown


@with_control
def test_pruning_old_versions_spares_what_was_saved_before_their_page(lyon, control):
    fill(lyon)
    first = listing(lyon, "versions&max-keys=2")
    put(lyon, "/photos/notes", b"new")
    second = rows(listing(lyon, next_query(first, control)))
    for _, version, is_latest, _ in rows(first) + second:
        if is_latest == "false":
            done(lyon.s3("DELETE", f"/photos/notes?versionId={version}"))
    got = lyon.s3("GET", "/photos/notes")
    assert got.body == b"new", (got, second)
