# Two pages of versions show no `null` version

A model found it, by trying on real nodes what [bug 6](bug-06-null-version.md) had left.

**How it showed.** A page ends within a key, above its `null` version. A PUT replaces that version, so the new one is the key's newest. No page shows either.

**The cause.** The old version is gone, and the new one lies where the listing has been.

**It is open,** as in 0.4. Two fixes were built and [withdrawn](bug-782-two-latest-versions.md), since each showed a wrong row in place of a missing one.

| Option | Why not |
|---|---|
| Show the new one late (built) | Two latest versions, out of order |
| Carry the old row in the marker (built) | A page showed a version that was gone before it was asked for |
| Begin the key again | Versions would be shown twice |
| End pages between keys | A key may have more versions than a page holds. And ordinary pages would be short, which no client has been tried with |

**Tests.** `a_listing_shows_one_null_version_if_it_is_replaced_before_its_page` and the first of `tests/faults/buckets/test_pages_of_versions.py` are marked.
Both judges excuse a missing `null` version only if a page ended at its key, and a write may have replaced it during the listing.
The simulator's judge at first took any earlier failed write for one. It now leaves out those that were seen before the listing, or under a number, and failed markers.
