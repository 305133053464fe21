# An empty bucket got `BucketNotEmpty`

A model found it on real nodes of 774372d.

**How it showed.** DeleteBucket met a change of versioning or of the lock through another node. Over half of such races got 409.

**The cause.** Those changes end a deletion's attempt, as a write does. The deletion took every failed attempt for an object.

**The fix** (`objects/src/upkeep/deletion.rs`). Only a listing that shows an object gives that answer. Otherwise the deletion begins again, under a new seal. It goes on for 20 s, and then gets 503.
At first it made three attempts, and a model showed on real nodes that six changes of versioning in a row failed two thirds of the deletions. That was bug 842.

**The cost.** A deletion that loses to a write lists once more.

**Tests.** `a_deletion_that_meets_a_change_of_versioning_does_not_call_its_bucket_not_empty`, and on real nodes `test_a_bucket_that_never_held_an_object_is_not_called_not_empty`, which now demands 204. The test after it is that of 842.
