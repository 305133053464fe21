# Parts that nobody could see counted toward a quota for a day

**How it showed.** A member with nothing stored got `QuotaExceeded`, after a part had ended later than its upload's abort. A finished upload counted twice if its node was killed just after the answer.

**Cause.** Parts were removed once, in a task that began after the upload's end, and otherwise by the daily housekeeping.

**Fix.** After storing a part, the gateway looks for its upload again in the background, and removes the parts if that is gone. A completion or an abort waits up to 2 s for its parts to go
before it answers, and a repeated completion removes them too. What a gateway leaves by dying in between, or in a longer removal, still waits for housekeeping.
That became [bug 711](bug-711-parts-of-dead-gateways.md).

**Cost.** Counted from the code: one read for each part, which no answer waits for, and about three round trips for each completion or abort.

**Tests.** `test_a_part_that_ends_after_its_upload_was_aborted_takes_no_room` and `test_a_finished_upload_counts_once_after_its_node_was_restarted`.
