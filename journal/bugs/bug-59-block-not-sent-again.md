# A block whose call failed late was never sent again

**How it showed.** With a site away, an upload got 503 if its gateway had stalled for some seconds, and the error blamed a healthy site. Found by a reading of 6f2fd36.

**The cause.** A replica that fails is tried again for 4 s. Those ran from the start of the attempt, so a pause or a slow line used them up before the first failure.

**The fix** (`blocks/src/write/place.rs`). They run from that replica's first failure, and the node's own pauses do not count.

**The cost.** An upload that has no quorum may be refused up to 4 s later. One that has stood still for 30 s is still refused, for the sake of [bug 2](../../docs/members/s3.md#requests-that-are-given-up).

**Tests.** `a_gateway_that_was_frozen_for_five_seconds_sends_a_block_again`, and on real nodes `test_uploads_survive_a_long_freeze_of_their_gateway_while_a_site_is_away`.
