# Conditional writes

**The problem.** Table formats and embedded databases commit by creating a key that must not exist, or by replacing the version that
they read. That is a compare-and-set, here called a **swap**, among plain writes that take one trip and must not pay for it. It has to work from
absence, with new blocks, with a site away, and without any setting on the bucket.

## The design

A swap is Paxos **in the key's own entry**, and its ballot is the entry's stamp. A plain write counts as a value that was accepted under its stamp.

1. **Prepare.** A quorum stores a **promise** beside the entry, for a time above the entry, every earlier promise and the announced watermark, and
   says what it holds. The newest of those is the **base**, which the condition is tested on.
2. **Accept.** The new entry is stored under the ballot's time, by each replica that has promised nothing higher and holds nothing newer than the base.
   If the base was chosen, a plain write that has passed the promise is no obstacle: the swap is ordered just before it.

That is two trips. The rest keeps everybody else from contradicting it.

- An entry (or absence) is **late** at a replica that has a promise above it, unless the replica held it already before any such promise. The promise's row records that, as
  a node and a stamp: a fact that stays true wherever repair carries the row. A promise below the resolved watermark binds no more, since its swap has arrived or never will.
- **A replica casts no vote for what is late:** not for a read, a listing's row, a write, a write-back, an abort, an edit or the release of a block. So whatever has been
  acknowledged or read was on a quorum in time, and every higher ballot has seen it. A read during an uncontended swap still takes one trip.
- A first trip reports the promise as the stamp to pass. So only a plain write that is **already under way** can be late.
- Whoever gets no quorum for that reason **settles** the key: a swap that stores the base again under a new stamp, which buries whatever a lower ballot may have left
  anywhere. The entry keeps its date and its upload. A swap whose condition fails does the same, unless a quorum holds the base in time and none of its own attempts is above that.
- A vote for a write or write-back that is **superseded** counts only between plain writes. Those are blind, so the loser can be ordered just before the winner. A swap is not.

**Who won.** Beside each swapped entry lies its **lineage**: the stamps of the last 32 versions that led to it. An attempt took effect if it is in the lineage of an entry that is
chosen, and never will if the lineage covers its stamp without it. A plain write does not say what it replaced, so it leaves a **gap** after the last swap that a quorum accepted. An attempt
in a gap gets 503. A late plain write asks the same way, and is made again as a swap unless a greater plain write has overwritten it. Promises and lineages are purged like tombstones.

**Blocks.** A stamp's writer is the upload's id, and a swap has a fresh stamp with its own upload, within the deadline of its references. One bit of the writer marks the
stamp as a swap's. Such a stamp is covered by every claim of its upload, whatever the deadline, since settling gives it a later time.

**Moving a bucket.** A swap is decided where the key's entry lies: in the new set if that has one, and otherwise in the old set until that is frozen, also from absence. After that it
copies the one entry, as an edit does. Once the old set is final no promise there can be kept or broken, so a gateway that knows this reads late entries too.

[Later work](../bugs/bug-56-57-58-rivals-for-one-key.md) decides the attempts that lie in a gap, and mends the 503s that are told of below.

## The options

| Option | Why not |
|---|---|
| An edit with a new body, under Gryff's stamps | Absence has no stamp to follow. Above the closed watermark a creation buries a failed write that a reader has since returned; below it, it counts as dead. Four trips |
| A mode of the bucket, behind a fence, in which every write goes through Paxos | With a site away, the fence misses the failed writes on that site's replica. They surface between a creator's prepare and its commit, so readers must heed promises all the same. Then the mode adds nothing, and costs each plain write two more trips |
| Paxos beside the entry, and a commit | Three trips, the same rule for readers, and proposals that name blocks for as long as anybody finishes them |
| **Paxos in the entry** | Chosen. Every read and write looks up one more row, which is nearly never there |

None of the others was built. The rules are in `model/src/swap.rs`, and each has [a scenario or a model](../rules.md#conditional-writes).

## What went wrong on the way

| Found by | The hole | The cure |
|---|---|---|
| A review | The middle of three replies needs no write-back, so no replica is asked to vote for it. It could be a write that a swap then buried | The replica that holds more must be bound by no promise |
| The same review | We had meant to answer 409 where the outcome is unknown. Rust's `object_store` takes that for "another has won", and commits the same change again | 409 only where nothing was changed |
| The same review | Each loser's settling took a place in the lineage, so a crowd would push the winner out | Settling takes none |
| The same review | Swaps go on in a moving bucket's old set, whose replicas are then never equal, and the move never ends. A scenario with 50 creations a second showed it | Below |
| The outside check | About 0.6% of conditional writes, and a few plain ones, got 503 on keys that had both kinds. Any plain write cut the lineage, and one that overtook an accept made the replica refuse it | Gaps; accepting under a plain write; no fast writes while a promise binds |
| Random runs | A read of a contested key waited its turn among the proposers, for over 4 s | It goes on reading while it settles, and takes whichever ends first |
| Random runs | A learner waited 4 s for the seals of a source that had fallen silent, and so did writes. That was older than swaps | It asks every source |

**Ending a move took three tries.** First, swaps paused before the old set was frozen. But some third copies are always missing, so next the frozen replicas began anti-entropy at
once. That takes over 3 s on long links, and with the pause it held creations for more than 4 s. Now a gateway that swaps in a shard which is being left tells the third replica to pull that one key. The
replicas were equal 0.7 s after the freeze, and nothing pauses. The requests that wait for a freeze to end also had to take turns, or they outbid each other at the bucket's register.

**A wrong guess.** We thought that a replica must refuse a swap whenever it holds anything newer than the base, for the sake of purged tombstones. The model was sound without it: a late absence gets no
vote either. The rule is needed only where the base is a fast write that has lost, which is what let us relax it.

## How it is checked

The model (`testing/proofs/src/swaps.rs`) has up to three ballots, a stalled write, repair of each row by itself, a watermark with its purge, and a lost disk. It catches ten rules when they are taken out. It
leaves out edits, aborts of fast writes, blocks and moves, which are in the scenarios. `cobble-sim run --swaps` adds racing creators and two contested keys to any mix, and `cobble-lab run swaps` does so on real nodes.

The judge checks a key that has conditional requests by a search, since a swap ties a read to a write. It agrees with a search through every order on 200,000 random histories.

## What the runs say

| `cobble-sim run --swaps` | Commit | Seeds | Wrong answers | Other failures |
|---|---|---|---|---|
| alone | `426cc3f` | 400 | 0 | 5: a plain write among swaps got 503 (4), or took over 4 s (1) |
| with `--shards` | `426cc3f` | 300 | 0 | 22: such a 503 (8); a creation (5) or a change of tags (5) took over 4 s; a reference was not released (3); a block that no quorum ever held had rotted, and its reference stayed (1) |

An earlier build gave no wrong answer in 2,000 seeds, 500 each alone and with `--shards`, `--moves` and `--damage`. It did not yet demand that plain writes among swaps succeed.

**These failures are not mended.** The three 503s that we traced were fast writes. One replica had not answered and another held something greater, so the writer had to abort. But a replica that has
promised a swap refuses to, and a plain write had left a gap in the lineage. A replica could tell the writer, with its refusal, that it has promised nothing above the fast write. A reference stays for as long as
its key is late at a replica, and a ballot from wrong clocks can make that long.

`cobble-lab run swaps` on the same code gave no wrong answer in 81,288 requests, and **missed its gate**: 8 of 4,050 conditional writes at connected sites got 503 `SlowDown`, all during faults. No other request there failed.

`peak` and `homes` were run at a tenth of their load on 12 nodes, three times each in turn with release 0.2, on one shared virtual machine. The waits and the bytes were the same within their spread, apart from one run that was void. The CPU for a request was higher
in all six pairs, by 2 to 30%, but that of 0.2 itself ranged from 384 to 950 µs. That needs measuring on a quiet machine. Every vote on an object did look up one more row.

**So a node now remembers which partitions have no promise** (`table/src/replica/promise_filter.rs`), and skips that lookup there. At `55ad2a6` the simulator ran the filter too. Its one extra scan reshuffled every seed, and
three tests then failed. For a while the filter lay in the binary's wiring, so that those tests passed with their earlier draws. It is [back under the simulator](../bugs/bug-28-filter-of-promises.md). The three were:

- Two of the 32 seeds with conditional writes met failures from the table above: a slow change of tags, and a reference that stayed.
- `an_edit_is_not_outbid_for_ever_by_watermarks_that_are_ahead_of_the_clock` passed without its rule.
- In `partitions_that_a_thief_has_moved_away_give_no_answer_until_the_loss_is_accepted`, keys were gone. Without the filter that happens in 2 of 30 seeds. In both, the thief's move of some
  partitions had ended before the scenario stopped it, so the honest nodes no longer held them.

**With the filter, other buckets still pay.** `a237037` and `9e8e533` ran in turn, three times each, untuned, with 48 nodes on 32 cores. No request failed. The host disturbed the newer build's first two runs, and the third pair differs by 6 to 8%
with a site cut. We have not profiled it, so it may be accounts or versions as well as conditional writes.

| With a site cut | `a237037` | `9e8e533` |
|---|---|---|
| `peak --scale 0.2`: CPU for a request, µs | 883, 869, 927 | 1,094, 1,097, 1,001 |
| its small GET p99, trips | 1.00 in all | 1.02, 1.01, 1.00 |
| its small PUT p99, trips | 0.96, 0.94, 1.07 | 1.06, 1.05, 0.99 |
| a node's memory, MiB | 91 | 98 |
| `homes --scale 0.25`: CPU for a request, µs | 813, 823, 855 | 897, 993, 905 |
| its small GET and PUT p99, trips | 0.92, 0.94 | 0.92 to 0.93, 0.94 |
