# A refused conditional write kept an object from expiring

**How it showed.** A lock file is to expire by a rule, and others keep trying to take it. It never went. Found by a reading of 6f2fd36.

**The cause.** A refusal leaves a promise. The expiry is stamped below that, so the key was settled under a new stamp instead, and the pass went on to the next.

**The fix** (`objects/src/housekeeping.rs`). If an expiry is not made, the pass reads the key. If the head is still the listed one, with the same date and the same editors, it deletes that by a swap. So an overwrite or new tags still win.
Another edit would not do, since a busy rival would win against each.

**The cost.** A read for each expiry that is not made, and a swap for some.

**Tests.** `an_object_expires_although_conditional_writes_were_refused_for_it`, `an_expiry_loses_to_new_tags_that_it_did_not_see`, and on real nodes `test_a_rule_expires_an_object_that_a_conditional_write_was_refused_for`.
