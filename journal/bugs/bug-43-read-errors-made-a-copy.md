# Bug 43: read errors at one start turned a folder into a copy

**How it showed.** A node could not read `meta/lineage` and its spare for a few seconds of one start. From then on it counted nowhere until
the site that was away had returned, although its disk was well again.

**The cause.** "Cannot read" was taken for "differs" after 2 s, and for the anchor at once. The node then wrote a new lineage over the sound records.

**The fix.** The start waits up to a minute for such an error to pass, says so, and changes nothing meanwhile (`cobble/src/lineage.rs`). Only an error that lasts
makes the folder a copy, so a bad sector still ends in a start. The [marks](bug-07-restored-after-a-crash.md) at first had the same fault, and now have the same minute.

**The cost.** With lasting bad sectors under both records, one start takes a minute longer. So it does if a mark cannot be looked at.

**The tests.** `test_read_errors_that_pass_do_not_turn_a_folder_into_a_copy`, and `errors_that_pass_after_some_seconds_break_no_claim` for the marks.
