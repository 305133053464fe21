# One batch deletion held a serving thread for seconds

**How it showed.** A member's policy was within its limits, and took a millisecond to match against a long `Referer`. Her batch deletions then held two nodes for so long that other members' reads
through the third got 503. A reading of `6f2fd36` found it.

**The cause.** A batch judged each of 1,000 keys several times, with no pause, and was charged only for its XML.

**The fix.** A policy knows how many steps an answer can take. Wherever many keys are judged, which includes the second judgement at the commit, `Call::pace` adds those up. For each millisecond's worth it
charges the sender and lets other tasks run. A website no longer looks for an index or an error page whose name is longer than any key.

**What an attempt to break it found.** The second judgement could now wait for seconds, and then went by the key and the bucket that it had begun with, so a batch outlasted its key. It is now repeated until a pass
has had nothing long to do. And the quick look of a fast write began that judgement, was charged and dropped it, once for each key, so an ordinary batch got 503. It no longer begins it. Both are in `tests/faults/clients/test_second_looks.py`.

**What it costs.** By arithmetic: an ordinary policy adds about 20 kB to what a full batch is charged, and the costliest makes it wait for some 20 seconds. Without a policy nothing changes.

**Tests.** `test_one_members_policy_and_batch_deletions_do_not_stop_other_members` and `test_a_website_whose_index_is_longer_than_a_key_looks_for_no_such_object`, in `tests/faults/clients/test_neighbours.py`.
