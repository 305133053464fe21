# Moving and splitting a bucket's shards

**The problem.** A bucket's shards were chosen once. A little bucket paid 32 calls for each listing, a busy one was held
to 48 disks, and no home could change. Gateways may hold an old record of the bucket for any time, and any node may die.

Two things make it hard. An entry cannot keep its stamp in another partition, where it lies below the floor and counts as dead,
and a fresh stamp would bury newer writes. And a block's claim names its object's partition.

## The design

A move gives the bucket a whole new **set** of shards, of any size, whose entries have a new random **prefix** in place of the
old one. So splitting, merging and moving are one thing, and nothing left over from one set can show in another.

**The new set lies over the old.** Writes go to the new set at once. A read asks both at the same time, and takes the old
set's answer only if the new one has no entry, not even a tombstone. Each is one trip. The old entries are copied later, under a
**base** stamp that is below every member's write in the new set.

The stage is in the bucket's register. Every step may be taken by any node, twice, or late.

| Stage | Requests use | The step that ends it |
|---|---|---|
| Preparing | the old set | Put a **hold** on a quorum of each new shard: its fence stands still. The base is just above their announced fences |
| Draining | both | Seal **all three** replicas of each old shard as *draining*, and wait some seconds for writes in flight |
| Closing | both | Seal all three as *closed*, and find that they hold the same live entries. If not, go back to Draining under a higher seal |
| Copying | both | Copy each live entry: claim its blocks for the new key, then store it under the base stamp |
| Clearing | the new set | Seal a quorum of each old shard as *retired*, lift the holds, and delete the old entries |

1. **A gateway that uses the new set has the key's old shard sealed on a quorum before it answers** (in parallel, once for
   each shard). So a request that meets no seal began before any write to the new set was acknowledged or read.
2. **A draining replica refuses offers, and reports its seal in a write's first trip.** A write that was sent nowhere
   starts again with the new record. One whose first trip met no seal ends in the old set, and is ordered before all writes to the new one.
   An offer that some replica may have taken also ends in the old set. It is acknowledged only if the new set then has no entry
   by a member for its key. Otherwise it fails, and may have taken effect. It is never sent to both.
3. **A closed seal is a fence above every stamp,** for writes, write-backs and edits. Replicas still take entries from each other. So once
   all three are closed and equal, under one placement with no layout move, the old set never changes again. A later newcomer takes the
   seals with the fence, before it votes. Everybody who copies therefore sends the same bytes under the same stamp.
4. **The hold** keeps the base above the fence, and keeps the new set's tombstones from being purged while the old entry shows through.
   A replica that has one raises no fence and passes on no announcement, and a fence needs all three.
   A copy that comes after the hold is lifted is an ordinary late write: it meets itself, a greater entry or the fence.
5. **Members' writes to the new set are stamped above the base,** whatever the clocks say.
6. **A read starts again** if the old shard has a seal that is newer than its record, since it may have been cleared. It ignores the old
   set if the new shard's floor has passed the base, since a tombstone may have been purged there.
7. **An edit** is decided where its version lies: in the old set while that drains, and in the new set after copying that one entry. While it closes, edits wait,
   and reopen it if that takes seconds.
8. **Blocks** stay where they are. The copy's claim is made from the new key and the base, so all who copy make the same one. The old claim is released
   by the usual proof after Clearing. An upload that began before the move claims its blocks again when it commits.
9. **Deleting the bucket** works in any stage. Its attempts and the move's steps share one counter, which every seal carries, and no step is taken during an attempt.

While a replica of an old shard is away the move stays in Draining. All requests work, and collection waits in the new shards'
partitions, as it does anyway in those of a site that is away.

**A new bucket starts with 16 shards, and is narrowed to one once it has proved little and quiet.** No spreading can begin
sooner than a few trips after a load does, and at the peak three disks and one line would refuse requests in that second.

## The options

| Option | Why not |
|---|---|
| Both sets in every quorum, as when a partition moves | Entries would have to keep their stamps below the new partition's floor |
| Freeze a range of keys, copy it, switch | Every key's requests wait 2 s once, which is over 1% of them in any move shorter than 200 s. Each range is a gossiped record |
| Copy, then copy the changes, then freeze and switch | One node must copy faster than members write, which fails just when a bucket is busy |
| The same overlay, with only a quorum sealed | A failed write on the third replica can surface after the copy was made, be read, and then vanish. Copies would need order-keeping stamps and a second pass |
| Copy under a stamp just above the floor, with no hold | A tombstone in the new set may be purged while the old entry is still there |
