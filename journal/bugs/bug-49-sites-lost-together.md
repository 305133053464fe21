# Bug 49: two sites that were lost together were never replaced

**How it showed.** A reading of 6f2fd36 found it. Two sites that `layout together` had named were lost for good. Neither was ever replaced, nor was any other node meanwhile.

**The cause.** The timers stop while two sites are away, since the fault may be the voter's own.

**The fix.** Sites that were said to fail together count as one (`cluster/src/layout/replace.rs`). A majority of the sites must still miss them.

**What it costs.** Nothing. Two sites that were not named still stop the timers, and the guide now says so.

**The tests.** `sites_that_were_said_to_fail_together_are_replaced_like_one`, and the slow `test_sites_that_fail_together_are_replaced_with_nobody_on_call`.
