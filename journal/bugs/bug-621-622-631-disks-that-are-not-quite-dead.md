# Slow, read-only and full disks, after their first fixes

A model found these on real nodes, as it tried to break those fixes.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 622 | `disk add` called a disk hung whose syncs took 1.2 s | RocksDB's opening, with about ten syncs, was one step of the watchdog | A thread's count of reads and writes, which the kernel keeps, also ends a step |
| 623 | So did a long listing, with reads of 100 ms | The whole scan was one step | The same |
| 631 | Beside two full, upgraded nodes, a gateway of 0.4 got 507 for listings and deletions | It cannot insist, so its promises had the lowest rank | **Open.** We ranked them as insisted on. Refused uploads then ate the reserve down to 3 MB, and the listing still failed, so that was undone |
| 632 | With two of five sites away, 46 of 48 deleted names could not be used again, against 26 before | The fix of 416 first lists every old shard | [The deleted record says that its clearing has ended](bug-632-675-names-and-full-replicas.md) |
| 621 | A removed node with a read-only data disk is never safe to stop | It cannot erase its blocks, so they keep counting | On a node with a failed disk, it is enough that the replicas have shown each block to be unneeded |

For 622 we weighed a longer limit for the opening, which would hold up a start beside a disk that has really hung. For 621, counting such a disk as empty would also end its drain early, and would ask for no proof.

**The cost.** One more read of `/proc` for each job that a look finds waiting.

By reading, a full node could also free spares in format 7, where a missing mark proves nothing. It now asks, as strays do. That has no test.

The tests are `test_listings_on_slow_disks.py`, `test_adding_slow_disks.py` with `a_long_call_that_keeps_writing_is_no_hang`, `test_removed_read_only_disks.py`, and the marked `test_full_nodes_amid_an_upgrade.py` and `test_names_used_again.py`.
