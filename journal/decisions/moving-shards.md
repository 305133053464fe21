# Moving and splitting a bucket's shards

**The problem.** A bucket's shards were chosen once. A little bucket paid 32 calls for each listing, a busy one was held
to 48 disks, and no home could change. Gateways may hold an old record of the bucket for any time, and any node may die.

Two things make it hard. An entry cannot keep its stamp in another partition, where it lies below the resolved watermark and counts as
dead, and a fresh stamp would bury newer writes. And a block's claim names its object's partition.

## The design

A move gives the bucket a whole new **set** of shards, of any size, whose entries have a new random **prefix** in place of the
old one. So splitting, merging and moving are one thing, and nothing left over from one set can show in another.

**The new set lies over the old.** Writes go to the new set at once. A read asks both at the same time, and takes the old
set's answer only if the new one has no entry, not even a tombstone. Each is one trip. The old entries are copied later, under
stamps just above a **base**, and below every member's write in the new set.

The stage is in the bucket's register. Every step may be taken by any node, twice, or late.

| Stage | Requests use | The step that ends it |
|---|---|---|
| Preparing | the old set | Put a **hold** on a quorum of each new shard, so that its watermarks stand still. The base is just above what they have announced. Seal **all three** replicas of each old shard against fast writes |
| Draining | both | Seal all three as *draining*, wait 10 s for writes in flight, and see that they hold the same |
| Freezing | both | Seal all three as *frozen*, and then compare them. At any difficulty, go back to Draining under a higher seal |
| Copying | both | For each live entry that still shows through: claim its blocks for the new key, then store it |
| Clearing | the new set | Seal a quorum of each old shard once more, lift the holds, and delete the old entries |

1. **A gateway that uses the new set has the key's old shard sealed as draining on a quorum before it answers** (in parallel, once for
   each shard). So a request that meets no such seal began before any write to the new set was acknowledged or read.
2. **A write is sent to one set only.** If its first trip meets that seal it starts again with the new record. Otherwise it ends in the old set, and is
   ordered before all writes to the new one. A fast write that was refused, but that a silent replica may have taken earlier,
   ends in the old set if the new one has nothing for its key, and otherwise fails.
3. **A frozen replica takes nothing from gateways,** but still pulls from its peers. So once all three are frozen and equal, under one
   placement, the old set never changes again. A later learner takes the seals before it votes. Everybody who copies therefore
   sends the same bytes under the same stamp. The comparison is one call, since replicas keep a running sum of their stamps.
4. **The hold** keeps the base writable, and keeps the new set's tombstones from being purged while the old entry would show.
   A copy that comes after the hold is lifted is an ordinary late write: it meets itself, a greater entry or the closed watermark.
5. **Members' writes to the new set are stamped above the copies,** whatever the clocks say.
6. **A read starts again** if the old shard has a seal that is newer than its record, since it may have been cleared. So it does if the new
   shard's resolved watermark has passed the base, since a tombstone may have been purged there.
7. **An edit** is decided where its version lies: in the old set until that is frozen, and then in the new set, after copying that one entry.
8. **Blocks** stay where they are. The copy's claim is made from the new key and its stamp, so all who copy make the same one. The old claim is released
   by the usual proof after Clearing. An upload that began before the move claims its blocks again when it commits.
9. **Deleting the bucket** works in any stage. Its attempts and the move's steps share one counter, which every seal carries, and no step is taken during an attempt.

## The options

None of the others was built. The figures are arithmetic.

| Option | Why not |
|---|---|
| Both sets in every quorum, as when a partition moves | Entries would have to keep their stamps, below the new partition's watermarks |
| Freeze a range of keys, copy it, switch | Every key's requests wait 2 s once, which is over 1% of them in any move shorter than 200 s. Each range is a gossiped record |
| Copy, then copy the changes, then freeze and switch | One node must copy faster than members write, which fails just when a bucket is busy |
| The same overlay, with only a quorum sealed | A failed write on the third replica can surface after the copy was made, be read, and then vanish. Copies would need stamps that keep their order, and a second pass |
| Copy under a stamp just above the resolved watermark, with no hold | A tombstone in the new set may be purged while the old entry is still there |

**A new bucket starts with 16 shards, and shrinks to one once it has been little and quiet for a day.** We had wanted it to start with one. But no
move can take effect sooner than about eight seconds after a load begins, and at the peak the busiest bucket gets 11,000 requests a second,
35 times a node's share. A bucket that is filled as soon as it is made would be refused for that long. The price is one more move for every little
bucket. A bucket that has shrunk and then meets such a load is still refused in part until it has spread.

Little buckets have since [stopped shrinking](bulk-work.md#small-buckets-stay), and copies are now bulk work.

## What went wrong on the way

- **The model found a wrong answer that the design and a review by reading had both missed.** At first a move could begin with one old replica
  away. That one may later take a fast write W which began after a write X to the new set had ended. A slow reader that saw the new set before X and the old
  one after W returns W, and the next returns X. Hence Preparing needs all three replicas. The rule that it replaced was longer.
- **One base stamp for all copies** would have put a million entries into one leaf of the Merkle tree, which divides by time alone. They are spread over a second.
- **Comparing in the call that freezes** is not enough: a replica that is frozen first can still pull from one that is frozen later.
- **We took the fast write that meets a silent replica to be rare.** In random runs it failed a promised request in one seed of five, because requests held
  records from before the move. Writes now look for a later record first, and finish in the old set where they can.
- **That was not the end of it.** In 3 of 800 seeds such a write still failed, because another member had written the same key in the new set meanwhile. We
  looked for a way to settle the doubt afterwards. Each needed a fence in the old set, and a fence that carries the new set's value could be edited there and lost. So a gateway
  that knows of the coming seal now sends no fast write, unless a replica is away and the move is stalled anyway. One that gossip has not reached can still get that 503.
- **Gateways that ask the register hold up the mover.** A lookup that meets a change in progress finishes it under a ballot of its own, and a crowd
  of them outbid each other for seconds. They now take turns, and take the record from gossip if that comes first.

## How it is checked

The model (`testing/proofs/src/shard_moves.rs`) has one key, the old shard's three replicas, a writer with the old record, one with the new, a reader and a
copier: 0.4 to 0.6 million states for each of three scripts, and ten broken variants. It leaves out edits, lost disks and changes of layout. Those are in the
scenarios, one for [each rule](../rules.md#moving-a-bucket), and in `cobble-sim run --shards`, which keeps moving every bucket under all the usual faults, and
at the end looks for holds and block references that are left behind.

In the simulator, with six sites and 50 requests a second for the minute in which a bucket spreads from one shard to 16, no request failed. The p99 over
that minute, against a bucket at rest, in eight seeds:

| | Least | Median | Worst two |
|---|---|---|---|
| GET | 0.98 | 1.01 | 1.01, 1.08 |
| PUT | 0.98 | 1.02 | 1.45, **1.58** |

So a PUT can miss the bar of 1.5 in a short move. The cause is the second or so between sealing the old shards against fast writes and the new record's arrival.

## What it costs

- A bucket at rest sends no message more. A write looks up the gateway's record of its bucket once more, and a first trip reads the seal.
- During a move, reads and listings ask twice as many replicas. For about a second at its start, a PUT takes two or three trips.
- **A change of tags that meets the freeze takes a dozen trips or more:** it waits for the stage to end, copies its entry, and starts again. With a site in trouble too, that took over
  the simulator's limit of 4 s in 7 of 800 seeds (6000 to 6799 at `265f416`). **Those seeds still fail.** We found no way to decide an edit before the old set is final.
- Every entry is copied, also when 16 shards become 64. One node does that, so a million objects take about three hours.
- A move cannot begin, or freeze, while a replica of an old shard is away. If one leaves later, the new shards' partitions collect no garbage until it is back.
- One object whose blocks are lost keeps its bucket in Copying until it is deleted or replaced. A move cannot be called off.
- Each move leaves a seal in every old shard and a lifted hold in every new one, for good: about 100 bytes each.
- The base is one time for all new shards. If wrong clocks have left one partition's watermarks years ahead, all copies are stamped there.
