# Pages of versions showed two latest ones

A model found it on real nodes. No release has it.

**How it showed.** A key had `null` < v1 < v2 < v3. After a page with v3 and v2, a PUT replaced `null`. The pages showed v3 as the latest, v2, the new `null` as the latest, and v1.

**The cause.** The first fix of [bug 345](bug-345-null-version-between-pages.md) showed the new `null` version late, and `testing/checks` had been changed to allow that.

**The fix** (`objects/src/versions/markers.rs`). Only the old `null` version, in its old place, gives both one `null` version and the right order. It is deleted by then, so the marker carries its row.
The next page shows that row if the key's `null` version now lies above the marker. If the key has none any more, nothing is shown. The judge demands the order again.

| Option | Why not |
|---|---|
| Show the new one as not the latest | The order stays wrong |
| Keep the old row for a while | A listing may pause for longer than any timer |

**The cost.** A page that ends above its key's `null` version takes one more trip, once for each key, and has a longer marker. The row is as old as that page.

**What is left.** A node of 0.4 refuses the longer marker, so it is used from format 9 on. Until then a listing misses the version, as in 0.4. That is known issue 785.

**Tests.** `a_listing_shows_one_null_version_between_whichever_pages_it_is_replaced` and `tests/faults/test_pages_of_versions.py` compare whole rows in order. They used to compare sorted ids.
