# A stranger filled the log, and former policies stayed in memory

**How it showed.** 50 unsigned requests with a long parameter added 18 MB to the log. And 150 policies in turn, for one bucket, kept 48 MiB. A reading of `6f2fd36` found it.

**The cause.** A 501 was logged as the server's failure, with a message that repeated the parameter. The caches of parsed documents counted entries, and not bytes.

**The fix.** A logged message is cut to 400 bytes, and 501s have ten lines a second of their own, so that they hide no other failure. Each cache holds 8 MiB, by an estimate from the text's length.

**What it costs.** A node that serves more than about a thousand ordinary policies, or 25 of the largest, parses some of them again.

**Tests.** `test_a_stranger_cannot_fill_the_log` and `test_a_members_former_policies_do_not_stay_in_memory`, in `tests/faults/clients/test_neighbours.py`.
