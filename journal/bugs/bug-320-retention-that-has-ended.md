# An upload whose own retention had ended escaped the bucket's lock

A model found it on real nodes of 774372d.

**How it showed.** An upload in parts asked for a retention that ended before its completion. Under a default of 30 days, its version could be erased as soon as it was stored.

**The cause.** A version's own retention takes the place of the default, and was checked only when the upload began.

**The fix** (`BucketLock::for_new_version`). A retention that does not outlast the second in which the version is made yields to the default. One that still runs stays, also if it is shorter. It costs nothing.

The first fix lost data itself, as a second model showed: clocks that had jumped ahead made a running compliance retention yield to a governance default. So we had a weaker mode replace it only once its end was proven.
That brought the bug back after any power cut at all sites, since the proven time then lags (bug 653, found by a third model). Now nothing is chosen: the version gets the default, and is also kept until its own date, as by a rolling default.

**Tests.** `a_retention_that_seems_to_have_ended_binds_beside_the_default`, `test_locks_after_power_cuts.py`, `test_an_uploads_own_compliance_retention_holds_although_clocks_were_ahead`, and `test_an_upload_whose_own_retention_has_ended_gets_the_default_or_is_refused`.
