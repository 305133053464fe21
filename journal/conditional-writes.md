# Conditional writes

**The problem.** Table formats and embedded databases commit by creating a key that must not exist, or by replacing the version that
they read. That is a compare-and-set, here called a **swap**, among plain writes that take one trip and must not pay for it. It has to work from
absence, with new blocks, with a site away, and without any setting on the bucket.

## The design

A swap is Paxos **in the key's own entry**, and its ballot is the entry's stamp. A plain write counts as a value that was accepted under its stamp.

1. **Prepare.** A quorum stores a **promise** beside the entry, for a time above the entry, every earlier promise and the announced watermark, and
   says what it holds. The newest of those is the **base**, which the condition is tested on.
2. **Accept.** The new entry is stored under the ballot's time, by each replica that has promised nothing higher and **holds nothing newer than the base**.

That is two trips. The rest keeps everybody else from contradicting it.

- An entry (or absence) is **late** at a replica that has a promise above it, unless the replica held it already before any such promise. The promise's row records that, as
  a node and a stamp: a fact that stays true wherever repair carries the row. A promise below the resolved watermark binds no more, since its swap has arrived or never will.
- **A replica casts no vote for what is late:** not for a read, a listing's row, a write, a write-back, an abort, an edit or the release of a block. So whatever has been
  acknowledged or read was on a quorum in time, and every higher ballot has seen it. A read during an uncontended swap still takes one trip.
- A first trip reports the promise as the stamp to pass. So only a plain write that is **already under way** can be late.
- Whoever gets no quorum for that reason **settles** the key: a swap that stores the base again under a new stamp, which buries whatever a lower ballot may have left
  anywhere. The entry keeps its date and its upload. A swap whose condition fails does the same, unless a quorum holds the base in time and none of its own attempts is above that.
- A vote for a write or write-back that is **superseded** counts only between plain writes. Those are blind, so the loser can be ordered just before the winner. A swap is not.

**Who won.** Beside each swapped entry lies its **lineage**: the stamps of the last 32 bases that led to it. An attempt took effect if it is in the lineage of an entry that is
chosen. It never will if it is missing from a lineage that reaches back before it. A late plain write asks the same way, and is then made again as a swap. Only if a plain write has
cut the lineage meanwhile is the outcome unknown, and the answer 409. Promises and lineages are purged like tombstones.

**Blocks.** A stamp's writer is the upload's id, and a swap has a fresh stamp with its own upload, within the deadline of its references. One bit of the writer marks the
stamp as a swap's. Such a stamp is covered by every claim of its upload, whatever the deadline, since settling gives it a later time.

**Moving a bucket.** A swap is decided where the key's entry lies: in the new set if that has one, and otherwise in the old set until that is frozen, also from absence. After that it
copies the one entry, as an edit does. Once the old set is final, a last seal says so, and its replicas no longer heed promises.

## The options

| Option | Why not |
|---|---|
| An edit with a new body, under Gryff's stamps | Absence has no stamp to follow. Above the closed watermark a creation buries a failed write that a reader has since returned; below it, it counts as dead. Four trips |
| A mode of the bucket, behind a fence, in which every write goes through Paxos | With a site away, the fence misses the failed writes on that site's replica. They surface between a creator's prepare and its commit, so readers must heed promises all the same. Then the mode adds nothing, and costs each plain write two more trips |
| Paxos beside the entry, and a commit | Three trips, the same rule for readers, and proposals that name blocks for as long as anybody finishes them |
| **Paxos in the entry** | Chosen. Every read and write looks up one more row, which is nearly never there |
