# Bug 770: a data disk that crawled was never named

**Found by** a model, on real nodes. A data disk took 7 s for each write, beside a fast `meta/`. `doctor` said that any site could be lost, and without one, 16 of 16 uploads timed out.

**Cause.** Only the commits of `meta/` were timed. A data disk had only its watchdog, which waits 10 s for each call.

**Fix** (`disk/src/probe.rs`). The probe times its read and its synced page, and the best of the last three counts. From 300 ms on, `doctor` warns as it does for `meta/`. From 2 s on, the disk is named,
and gets only blocks that no other takes. If it is the only one with room, the verdict counts the node as taking no blocks.

| Rejected, by reasoning | Why |
|---|---|
| Time members' blocks | They include queues, and an idle disk shows nothing |
| Refuse blocks on such a disk | A slow upload is better than none, and a peak could close every disk at once |

**Cost.** Two more trial writes after a slow one. Requests pay nothing.

**What is left.** `disk add` calls a disk hung whose syncs take 6 s. It would be set aside at once anyway.

**Tests.** `test_crawling_disks.py`.
