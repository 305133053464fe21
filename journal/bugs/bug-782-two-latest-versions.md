# Pages of versions showed two latest ones

A model found it on real nodes. No release has it.

**How it showed.** A key had `null` < v1 < v2 < v3. After a page with v3 and v2, a PUT replaced `null`. The pages showed v3 as the latest, v2, the new `null` as the latest, and v1.

**The cause.** The first fix of [bug 345](bug-345-null-version-between-pages.md) showed the new `null` version late, and `testing/checks` had been changed to allow that.

**What was tried.** The marker carried the old `null` version's row, and the next page showed it in its old place. A model then found that page showing a purged version, and one of a deleted bucket.
It also called `null` an old version when that was the current one, so a client that prunes old versions deleted an acknowledged object.

**The fix.** Both are deleted. A marker is only a position, and a page shows only rows that it has read. The judge demands the order again.

**The cost.** Bug 345 is open again, as in 0.4.

**Tests.** `tests/faults/buckets/test_two_latest.py`, `tests/faults/buckets/test_stale_null_row.py` and `later_pages_show_no_replaced_null_version_and_all_others_in_order`.
