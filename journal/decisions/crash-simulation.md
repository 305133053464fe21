# The row log under a crash simulation

**The problem.** The simulator replaces the whole store, so only real processes tested the code that decides when the disk syncs. A real power cut takes seconds and hits one step by chance.
That code is about to change for speed, and `disk` had one named rule. [The fault model](../../docs/internals/protocols/disk.md) is the result, and this page has the choices.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| Files | A trait of 17 methods, each one system call (`vfs/mod.rs`) | `LD_PRELOAD` or FUSE: a crash then costs a process and a mount, and threads spoil the seed |
| The index | A trait of 12 methods. Its fake keeps every state since the last flush, and a crash picks one | The real RocksDB on tmpfs: each crash needs a copy of its folder and an opening. RocksDB on the fake: the bindings have no file system of one's own |
| Crashing at every step | Before each change, copy the disk and start a second engine on the copy. Pages are shared, so a run is linear in its steps | Run again up to step 1, 2, 3: quadratic |
| Threads | The same hook may run a commit, a compaction or a sync of the marks inside another, unless that would wait for a lock | Real threads under a scheduler such as `shuttle`: every lock would have to be its own |
| The judge | A map, and the commits in doubt. On a sound disk even a reported loss is a violation | Judging only silent losses: the store could then pass by always listing everything as lost |

The engine was one type with RocksDB's parity, salvage and handles in it. Those are now `rocks.rs`, and opening is `recovery.rs`. The move itself changed no byte on disk, and added no system call to a commit.
One core does about 10,000 starts a second at `opt-level=1`, and a seed has about 1,000.

## What it found

The code of 0.5.0 broke the model in 22 of the first 64 seeds. Each row is mended, and has a rule whose test fails without it. None had shown on real nodes.

| What happened | Result | Rule |
|---|---|---|
| The thread that syncs the marks' times shared a descriptor with the receipts, and could take the error of a receipt's write for itself | A commit was acknowledged without its receipt, which reopens bugs 7 and 24 | `receipt_has_its_own_descriptor` |
| After a failed sync or `fstat` of a mark, a claim named every time | A restored backup passed | `claim_excludes_later_times` |
| A backup ended in a commit that failed, or that a power cut then lost. The next commit made the same claim, and so did not break it | A restore after exactly one more commit passed | `empty_commit_follows_a_failure`, `start_breaks_the_claim_of_a_lost_commit` |
| A new store had only one receipt | Damage to the first commit and its receipt was silent. A spoilt sector in that commit listed all keys as lost | `new_store_has_both_receipts` |
| A start failed to write the last receipt, or found it only in the page cache, and commits went on | A sound node counted as a copy | `owed_receipt_precedes_a_commit` |
| A power cut brought back a deleted log with a failed commit, after a start had chosen without it | All keys were listed as lost | `start_syncs_the_names` |
| A read of a log failed twice in a row at a start, or its sync failed once | All keys were listed as lost, or a commit was shown that was not durable | `start_waits_for_an_error_to_pass`, `replay_syncs_first` |

Two of some 6,000 further seeds showed one more: a failed `stat` made one start overlook a log that had only its second name, and the next start found its failed commit. That has an ordinary test.
One of 9,000 showed a silent loss after five faults. A start met a gap and overwrote the lost commit's receipt, a power cut undid the mark's time, and a restored backup then passed (`time_replaces_a_lost_commits_receipt`).

**The cost.** A start has about four more syncs, and always writes one receipt. A commit that follows a failed one is preceded by an empty commit. A usual commit is unchanged.
A start with a bad sector in a log waits 2 s for each such log.

## Wrong guesses

- Writing the receipt at every start made a new false alarm: a power cut could spoil it, and with one receipt gone the replay judged old garbage by its looks.
  The replay now asks only whether the one mark is sound that the commit in question would have written (`Receipts::would_show`).
- We expected that `commit.at > synced` in the replay is what mends bug 24. Without it the commit is dropped, but the log then ends before its receipt, and that is reported.
  The silent loss needs `receipt_is_synced` or `log_reaches_its_receipt` taken out. Bug 7 is `claim_is_checked`.
- The fake first stopped a failed write at any byte, so a record could be whole although its write had failed. Linux stops at a page.

## What is left

- **A commit that was never acknowledged,** which a start has shown after failed calls, can be taken away in silence by damage or a restore until the next acknowledgement. That is three faults in a row, and the model allows exactly it.
  Closing it means that a node which cannot write its marks serves no reads, and a full disk on btrfs is such a node.
- **A backup from before the first acknowledged commit** may hold no claim, and then looks like a new store. The simulation makes none. One seed made one after a start had shown an unacknowledged commit, and failed.
- **Three syncs have no rule.** Later ones cover those of a spare log and of a new `values` folder. The third follows a clean-up by another program, which the model does not have.
- **The packs are not simulated.** Their index has a log of its own and other promises, and they use holes, `SEEK_DATA` and anchors. That takes a second fake index and a second model. Do it before their syncs change.
- **Logs are still named `*.log`.** 0.5 must be able to read a folder until the switch to format 10, so `second_names.rs` can go only in a later release.
