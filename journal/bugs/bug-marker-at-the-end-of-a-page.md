# A lone delete marker at the end of a page never expired

**How it showed.** By [reading what lies beyond each page](../decisions/small-limits.md). A lifecycle rule left a delete marker that was exactly the 1,000th version of its bucket, for as long as the ones before it stayed.

**The cause.** A page that ends with a marker cannot show whether older versions follow, so the marker was not taken to be alone. The next page never came back to it.

**The fix.** The marker is carried into the next page, and judged with that (`objects/src/version_expiry.rs`). It costs nothing.

**The test.** `a_marker_with_which_a_page_ends_goes_only_if_it_is_alone`.
