# A listing of versions showed neither the old `null` version nor the new

**How it showed.** Versioning is suspended, and a key has an old `null` version under a newer one. A PUT replaces it while a distant site lists. The
listing had no `null` version of that key, in a single page. A tool that mirrors or empties a bucket from it missed a version.

**The cause.** A listing reads the heads, then the archive, and then the heads again, to notice versions that have left the archive meanwhile. That second look asked only
about promotions. But the PUT also takes a version out of the archive, and puts its successor in the head, which had been read already.

**The fix.** The second look also notices another `null` version, if the old one lay in the archive and the page lacks it. The page then ends before that key, or begins again if it
is the first. A key whose current `null` version is rewritten all the time sets off nothing, since that one is shown from its head.

**What is left.** If a page ends within a key, the new `null` version lies where the listing has been. That became [bug 345](bug-345-null-version-between-pages.md).

**The cost.** Such a page is shorter, or takes its three trips again.

**Tests.** `a_listing_shows_a_null_version_that_is_replaced_between_its_trips`, in which it is the judge that objects. The judge used to excuse any listing without a `null` version. It now does
so only if a page ended at that key while a write may have replaced it, as `testing/checks` does, and objects to two in one page. Both still count a `null` delete marker as an absence.
On real nodes: `test_a_listing_of_versions_shows_a_null_version_that_is_replaced_meanwhile`.
