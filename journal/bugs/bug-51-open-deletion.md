# Bug 51: a deletion that was left open kept a bucket from moving

**How it showed.** A reading of 6f2fd36 found it. A node died in DeleteBucket, after it had marked the bucket and before it had sealed a shard. The bucket went on being used, and every move of it was refused.

**The cause.** Only a request that met a seal ended such an attempt, and a move did not begin beside one.

**The fix.** A move makes the attempt that it has seen fail, which is always safe (`objects/src/moving.rs`).

**What it costs.** A DeleteBucket that is under way just as a move begins gets 503, and can be sent again.

**The tests.** `a_bucket_moves_although_a_deletion_is_open_that_has_sealed_nothing`, and the slow `test_a_bucket_can_move_after_a_node_died_while_deleting_it`.
