# Bug 902: a write waits twice for a slow disk, and then begins again

A model found it in random runs. It loses nothing, and gives no wrong answer.

**How it showed.** In two runs a PUT of one block succeeded after 4.4 s and 4.5 s. The runs allow 4 s.

**The cause.** Round trips took 250 to 360 ms, and a nearby replica's disk was slow or hung. Placing the block took about 1.5 s, since it waited for that disk. The fast write then went to the same replica,
and cost over a second more. By then a later write of the key had arrived. So the PUT read, aborted its fast write, claimed its block again, and took two more trips.

A late call makes its replica a suspect. But the checks beside the block's transfer need no disk, and each answer to one lifted the suspicion. So every later round relied on that replica anew.

**The fix** (`blocks/src/transfer/steering.rs`, `peers/src/health/disks.rs`). A replica that keeps a block waiting, and says itself that its disk is slow, stays a suspect at that gateway for 5 s whatever it answers.
That only changes who is asked first.

| The write and a rival, 120 seeds | Over 4 s | Slowest |
|---|---|---|
| Round trips of 330 to 360 ms, before | 8 | 4.43 s |
| The same, after | 0 | 3.32 s |
| 250 to 280 ms, before and after | 0 | 3.70 s and 2.89 s |

**The cost.** For those 5 s the gateway's requests go to a further replica, even if the slow one keeps its index on another disk, which is well.

**Test.** `a_write_that_another_passes_waits_only_once_for_a_slow_disk`. For a while the random runs excused such a write for up to 6 s. That excuse is gone, and so is the marked search among their seeds, which rested on it.
The seed that first showed the bug (`--moves`, 820024) had stopped showing it before the fix, as other changes moved its draws.
