# Bug 416: a deleted bucket's parts kept their room if its name was used again

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A gateway died just after DeleteBucket had taken effect, and the member made the bucket again. The three copies of an unfinished upload stayed.

**Cause.** Only the deleted record leads housekeeping to the remains, and the new bucket replaces it.

**Fix** (`objects/src/upkeep/remains.rs`). CreateBucket looks into the deleted bucket's shards first, and clears them if they have an upload or a part. Erasing parts whose bucket a node does not know would be unsafe:
that node may be behind. So what 0.4 has left in this way stays.

**Cost.** Using a name again soon after its deletion takes one more round of listings, and needs a quorum in the old shards.

**Tests.** `a_bucket_that_is_made_again_first_clears_the_uploads_that_the_deletion_has_left`. The case on real nodes, `test_the_parts_of_a_deleted_bucket_are_freed_although_its_name_is_used_again`, takes over 20 minutes.
