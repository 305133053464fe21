# A deletion of the empty key left a marker that nobody could see

**How it showed.** Under versioning, a batch deletion names the empty key. No listing showed the marker, and DeleteBucket failed. Found by a reading of 6f2fd36.

**The cause.** Listings begin after the empty key. Only a batch can name it, and the check for keys that no object can have let it through.

**The fix** (`objects/src/names.rs`). It is such a key, and gets no marker. That costs nothing.

**Test.** `test_a_batch_deletion_leaves_no_marker_that_no_listing_shows`.
