# A slow disk that only made third copies kept getting new blocks

**How it showed.** `gateways_learn_to_steer_around_full_and_slow_disks` failed under [other seeds](../decisions/seeds.md).

**Cause.** A node timed its disk only for blocks that a gateway sent it. One that is far from the gateway is only told to fetch a third copy, so it called itself fit.

**Fix.** If the sync of a third copy's reference takes 400 ms or more, that counts as the disk's time too, and the answer says so (`third_copy_reports_a_slow_disk`).

**Cost.** Quick syncs of that kind are not counted. So one slow sync has such a node avoided until it is forgotten, after 10 s. No format or call has changed.

**Test.** `a_slow_disk_that_only_makes_third_copies_is_steered_around`, which fails without the rule.
