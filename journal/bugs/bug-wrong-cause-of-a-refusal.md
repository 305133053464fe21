# A 503 named the wrong cause

**How it showed.** `a_request_ends_although_two_replicas_keep_failing_it…` and `other_sites_leave_a_saturated_line…` failed under [other seeds](../decisions/seeds.md).

**Causes.** If time ran out while the last of many retries was a few milliseconds late, the error said "overloaded" and named no site. And calls that the
site's own full line had refused were blamed on the other sites, which that line's queue made look away.

**Fix.** A retry shows a busy replica only once it is a second late (`late_retry_is_no_overload`). While the own line is full, a call that was refused as busy is an overload.

**Cost.** None in trips or formats. A site that is cut off while its line still reads as full may say "slow down", and not name the sites that it misses.

**Tests.** `replicas_that_kept_failing_a_request_are_not_called_busy_because_its_last_retry_was_late`, which fails without the rule. The second cause shows only in some draws of `other_sites_leave_a_saturated_line…`.
