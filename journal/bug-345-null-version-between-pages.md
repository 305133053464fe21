# Two pages of versions showed no `null` version

A model found it, by trying on real nodes what [bug 6](bug-06-null-version.md) had left.

**How it showed.** A page ends within a key, above its `null` version. A PUT replaces that version, so the new one is the key's newest. No page shows either.

**The cause.** The marker said only where to go on, and not whether the `null` version had been shown.

**The fix** (`objects/src/versions/markers.rs`). No two versions of a key share a time, so the random half of a marker is free. Zero there says that the `null` version is owed. If that then lies above the marker, it gets a page of its own.
A node of 0.4 takes such a marker for the same place, so no format is needed.

| Option | Why not |
|---|---|
| End pages between keys | A key may have more versions than a page holds |
| A longer marker | A node of 0.4 refuses it |
| Begin the key again | Versions would be shown twice |

**The cost.** That version comes after older ones. Its date and `IsLatest` are true. Lifecycle rules count by place, so they keep the plain markers.

**Tests.** `a_listing_shows_one_null_version_between_whichever_pages_it_is_replaced`, and `tests/faults/test_pages_of_versions.py`. The simulator's judge has lost its excuse. `testing/checks` keeps it for nodes of 0.4, and allows the late place.
