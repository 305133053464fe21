# Do the checks have teeth?

**The problem.** A check that passes says little until it has been seen to fail. So we put in ten bugs that stores of
this kind are known for, one at a time, and noted which checks catch each and which miss it. Each bug is a named
`probe::rule` taken out; [simulator.md](../decisions/simulator.md) says why it is a switch and not a patch.

Four kinds of check can use the switch: a **story** in `testing/sim/tests/scenarios`, a **model** in `testing/proofs`,
**random runs** of the simulator, and the checks of **real processes**. The stories and models below are part of
`./run test`, which fails if one of them passes without its rule. [rules.md](../rules.md) lists all the other rules.

## Stories and models

| Bug | Rule | The story that catches it | Model |
|---|---|---|---|
| Acknowledge on one copy | `two_copies` | `an_acknowledged_write_survives_the_loss_of_its_gateways_site` | none |
| Skip the sync | `sync_before_reply` | `a_write_that_is_not_yet_synced_counts_as_no_copy` | none |
| Stamp from the clock alone | `stamp_above_what_was_heard` | `a_later_write_wins_although_every_clock_has_jumped_back` | none |
| Skip the write-back | `write_back` | `a_version_that_one_read_returned_is_returned_by_every_later_read` | none |
| Filter tombstones before merging a LIST | `list_merges_tombstones` | `a_listing_hides_a_key_whose_deletion_one_replica_missed` | none |
| Purge on a timer | `purge_on_proof_alone` | `a_deleted_key_does_not_return_with_a_replica_that_was_away_while_others_worked` | none has a clock; `forgetting` catches the milder `purge_needs_all_resolved_watermarks` |
| Let an empty disk vote | `joining_does_not_count` | `an_empty_disk_does_not_count_until_it_has_joined` | `forgetting` |
| Write to the new layout only | `old_quorum` | `a_read_during_a_move_finds_what_only_the_old_replicas_hold` | `moves` |
| Free a block early | `release_waits_for_resolved_watermarks` | `an_entry_that_is_long_on_its_way_still_finds_its_blocks` | `blocks::release` |
| Undo a failed overwrite | `never_undo` | `an_overwrite_that_fails_leaves_the_old_version_or_the_new` | none |

"None" means that no model has that switch. Without `old_quorum`, neither reads nor writes wait for the old replicas.

## Random runs

`cobble-sim run --seeds 400 --without RULE`, once for each rule, on the code of fd2609d with the timer of 9fcdbd0. With
every rule in force, all 400 seeds pass. A seed counts under the first check that it fails.

| Rule | Seeds that fail | Of those, by the judge's verdict on the history | The others |
|---|---|---|---|
| `two_copies` | 329 | 195 | 95 reads that cannot settle, 39 multipart uploads |
| `sync_before_reply` | 154 | 5 | 140 with a node that never recovers, 9 various |
| `stamp_above_what_was_heard` | 37 | 37 | |
| `write_back` | 38 | 2 | 36 reads that cannot settle |
| `list_merges_tombstones` | 254 | 254 | |
| `purge_on_proof_alone` | 50 | 3 | 47 clusters that never converge or recover |
| `joining_does_not_count` | **1** | 1 | |
| `old_quorum` | 8 | 8 | |
| `release_waits_for_resolved_watermarks` | **0** | | |
| `never_undo` | 5 | 5 | |

Four of their relatives, each with a story too:

| Rule | Seeds that fail | By the judge | The others |
|---|---|---|---|
| `old_disk_is_detected` | 14 | 2 | 11 that never converge, 1 refused PUT |
| `purge_needs_all_resolved_watermarks` | 2 | 0 | 2 that never converge |
| `release_needs_quorum` | **0** | | |
| `never_restamp` | **0** | | |

### What that told us

- **Random runs missed a block that is freed early,** in both forms, although they skipped those two rules 101,000 and
  20,000 times. The story has to hold an entry on its way for many collection delays. So a clean run of many seeds said
  little about freeing.
- **They nearly missed an empty disk that votes.** A read must ask it and the one replica that lacks a write, before
  repair has reached either.
- **The judge alone would be a weak check.** Three bugs show mostly as requests that fail or replicas that never
  converge, so a run must demand availability and convergence too.
- **A wrong guess.** We expected the existing story of a long absence to catch the timer. It did fail, but only on a
  leftover tombstone: its cluster is idle, and an idle node does not look for anything to purge. The new story keeps
  writing another key, and the deleted object really returns.

### Ambushes

More of the same faults would not have helped. No fault lasted as long as a reference runs, and on busy keys the next
write replaced the damage. So each run now ends with one of three **ambushes** (`explore/ambush.rs`): an aimed sequence of
faults, with random timing, on keys that are written once. It has dice of its own, so older seeds replay as they did.

| Seeds of 400 that fail | Before | First ambushes | Sharpened |
|---|---|---|---|
| `joining_does_not_count` | 1 | 2 | **101** |
| `release_waits_for_resolved_watermarks` | 0 | 16 | **35** |
| `release_needs_quorum` | 0 | | **20** |

The first ambush for the empty disk cut a site off for a second, and was useless: a short cut only delays the third
copies, which all arrive when it ends. They have to be lost. With every rule in force, 4,000 seeds pass.

**A second defence hid one of them again.** Once a release also waited for the third replica, the ambush with a lost site no longer showed
`release_waits_for_resolved_watermarks`, and its test passed on the luck of a rare seed until other changes reshuffled them: then none of 2,000 did. A fifth of the runs now
end with a further ambush, in which all three replicas answer while the entries are late. It found the bug in 2 of the first 48 seeds.

## Real processes

```sh
cargo build --release --ignore-rust-version -p cobble -p cobble-lab --features cobble/plant
COBBLE_WITHOUT=old_quorum target/release/cobble-lab run reshape
```

The feature `plant` is in no other build, and a node says in its log when it first skips its rule. We ran each bug, and no
bug, once through three of the lab's scenarios and eight of `testing/checks/faults.py`, on 8-core VMs, four runs at a time. The
code is that of c925ef4. Counts are of wrong answers, unless they say otherwise.

| Bug | The lab's scenarios | `testing/checks/faults.py` | Added for it |
|---|---|---|---|
| Acknowledge on one copy | `all-faults` 23, `reshape` 7 | all eight, 22 to 173 | |
| Skip the sync (`disk_syncs`) | cannot | cannot | `machines.py` through a real power cut: 956, and 1,247 keys unreadable |
| Answer before the sync (`sync_before_reply`) | `all-faults`, by failed requests alone | `empty_disks`, which gets stuck | the same power cut: 1; `slow-disks`: all 4 keys |
| Stamp from the clock alone | **none** | `clocks` 634, `mayhem` 147, two others 1 and 2 | `clocks-back` 119 |
| Skip the write-back | `all-faults` and `reshape`, by failed requests alone | all eight by failed requests; `two_away` 3 | `slow-disks`: all 4 keys |
| Filter tombstones before merging a LIST | all three, 3 to 107 | all eight, 10 to 2,413 | |
| Purge on a timer | **none** | `empty_disks` 198, `long_absence` 171, `cuts` 10, `crashes` 8 | `long-cuts` 132 |
| Let an empty disk vote | **none** | `empty_disks` 379 | `stale-site` 193 |
| Write to the new layout only | `reshape` 1, and 72, 94 and 96 in three more runs | `moves` 145 | |
| Free a block early | **none** | **none** | `long-cuts`: 36 keys without their blocks, 89 failed GETs |
| Undo a failed overwrite | **none**, nor `long-cuts` | `cuts` 9, `long_absence` 1 | |

Without a bug, all eleven passed, as did the four new scenarios and the power cut (75,671 acknowledged writes). The
lab counts a key once, however many of its answers were wrong.

After the reads of offers and the catch-up had changed (880ee22), we ran each bug again through one check that had caught
it, except the two of syncs. All were caught again but the write-back in `two_away`. `slow-disks` was written for that, and
ran only on this later code.

- **The lab's `all-faults` had every fault and missed six bugs of the ten.** It shifts one clock at a time, which the median
  hides. Its collection delay is an hour, so nothing is freed. And it wipes a disk when all replicas agree. A fault finds a
  bug only if it comes with the right second fault.
- **Nothing caught a block freed early,** and neither did the first two forms of `long-cuts`. It needs an entry that is
  stored in the cut-off site alone, after its blocks were acknowledged. The lab's cut also drops what is on its way into
  the site, so no acknowledgement ever arrived late enough. The site has to go mute a moment before it goes deaf.
- **Adding 20 nodes to 120 does not need the old quorum.** `grow-faults` gave no wrong answer without it, at full load or a
  quarter. Such a change replaces one replica of a partition, so nearly any new quorum meets an old one. `reshape`
  replaces all three at once.
- **The write-back shows mostly as failures,** because a read of an offer that it may not confirm gives up. A wrong answer
  needs a write that stays on one replica for longer than a read takes. Disks capped at 80 or 30 operations a second were
  still too quick for that; at 4, a write takes a second.

### Versions

The lab's scenario `versions` passes, and at `f5dc7b1` it caught both bugs that we planted: 228 wrong answers without `current_version_is_archived_first`, and 21 without
`step_follows_the_head_that_it_read`. The simulator's random runs (`--versions`) find three more in every `./run test`.

### What it found in the product

Two failures had nothing to do with the planted bug.

- **A node that thawed refused requests.** In one run of `reshape` and both of `grow-faults` at full load, 7 to 24 requests
  got `SlowDown` just after a frozen node woke. The pause was forgiven, but working off what had piled up in it looked
  like overload. A node now gets three seconds for that. `grow-faults` failed 5 runs of 8 before and none of 8 after, on the
  same four VMs.
- **Small blocks caught up slowly.** After a cut of 55 s under uploads of 25 kB, some blocks still lacked their third copy
  110 s later. A replica fetched eight blocks at a time whatever their size, which is 40 a second at 200 ms. The
  number now follows the line (`blocks/width.rs`).
