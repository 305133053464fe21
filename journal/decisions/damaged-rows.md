# Damaged rows

## The problem

A node that met one bad checksum used to move its whole store aside, and a scrub that found one bad row erased the
partition. Each waited until both other replicas could refill it. Two nodes that were waiting for the same absent site
then discarded their rows in the same instant, and two flipped bits became two lost replicas. EIO, which is how a real
disk reports a bad sector, was not treated as damage at all. `tests/faults/disks/test_rows.py` stages these cases.

The cure is protocol-aware recovery (Alagappan et al., FAST 2018): tell damage from absence, know what it touched,
and mend just that from the replicas that have it.

## The protocol

**The store** never hides damage (`host/src/disk.rs`). A large row's value may fail alone, and its key is then known.
Any other damage fails reads until the store has been salvaged, and is then a durable **lost range** of row keys, in
which rows may be missing, out of date, or back from deletion. What is left there is kept.

**Salvage** (`disk/src/rows/salvage.rs`). RocksDB cannot drop a bad block, so the node starts again and copies its index:
forward up to each failure and backward from the other side. The other files' rows fill the gap as leftovers. If the index
does not open, or the log has a gap, every key is in a lost range and all that can be read is still kept. The old index is
replaced only after the new one has been read back and the lost ranges have failed a second time, so that a loose cable
discards nothing.

**Rebuilding, with no peer.** An entry is a head (by name), a version (by stamp, with name and body) and an item (a hash
of name and stamp). A row is trusted if it is readable and outside every lost range. For each name the trusted head
decides; failing that a trusted version; failing that, whichever leftover matches a trusted item. If the versions have
no lost range, or every item is trusted and accounted for, a name with none of these is absent. Reads in a lost range
fail until its partition has been rebuilt, and the partition serves no pull and makes none. An item that is left over names
the entry that is missing, so any one peer is asked for it first. Two things may remain.

1. A **lost body**: the head is sound. The replica goes on voting with the stamp and without the content, takes
   overwrites, and leaves the entry out of its hash tree. Any peer with that version or a later one mends it.
2. A **hole**: a range of names in which the replica may have forgotten something. Reads, writes and votes that touch it
   fail, and a listing's page ends where it begins. Opening one takes a new incarnation. Leftovers stay on disk, and no
   pull takes them.

**Closing a hole** is a join of a few names. Two other replicas that hold the partition's history each sync the new
incarnation, and then send their floor, their entries in that range, and their own damage there. Wherever neither is
damaged, the two are a read quorum without this replica, and it installs their verdict in place of its leftovers. Its
memory of fast writes for those names is reset as in a join. A lost body that both others soundly lack was never
acknowledged, and becomes a hole, which then closes. Where a peer is damaged too, the name stays **unproven**: only it
fails, and `doctor` lists it.

**Floors.** A pull counts toward a floor only if neither side had damage in that partition. So collection stands still
there, as it does while a replica is away.

**Joins** go on from damaged sources. A source names its damaged ranges with its snapshot. The joiner takes nothing and
drops nothing on that source's word in them, and ends with holes there, which close as above. A move waits for them.

A joiner no longer makes itself a copy of its first source, which discarded entries before the second had been heard.
It merges both, drops what their floors prove dead, and opens a hole at each entry that neither source holds.

**Bookkeeping** (the disk's history, the layout, marks and ballots) is written twice, far apart. If both copies of a row
are damaged, or the store loses its tail, the replica has an old disk: it keeps its entries and joins again. The copies are
far apart only in key order, so one sector of a tiny file can take both. That costs this one replica a join, and no hole.

**`accept-loss`** closes unproven names with the newest version that any replica can read, leftovers included, unless a
sound replica's floor proves it dead. References may be among what was lost, so every replica of such a partition first
takes a permanent reference to each block that it holds, and frees nothing until it has.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| What damage costs | The store; the partition; the rows | The rows. With either of the others, two flipped bits on two nodes stop requests for keys that all three can read |
| Getting rows out of a damaged index | `RepairDB`; parsing its files ourselves; iterating from both sides | Iterating. `RepairDB` drops a whole file for one block and does not say which keys went, so it only supplies leftovers. In `tests/salvage.rs`, two bad blocks put under 300 of some 5,400 rows in doubt |
| A last log record that fails its checksum | Damage; a torn write | Damage if the receipt (`rows/receipt.rs`) says that it was synced, and otherwise a torn write, or one power cut in two sites would need an operator. The receipt [is synced too](../bugs/bug-24-damage-passed-for-a-torn-write.md) |
| When a reference is released | A quorum of the object's replicas is done with the version; all three are | All three. Otherwise `accept-loss` brings back a version whose blocks are gone. The price: deleted objects keep their blocks while one of their replicas is away, as their tombstones do |
| Where faults are injected | In the stores' code; at the system calls | At the system calls (`tests/faults/support/injector.c`). The engine was replaced while this was written, and the injector never knew |

## What we got wrong

A review of the first version found no wrong answer in ordinary mending, and nine other faults.

- A hole covered every lost head as soon as one entry was missing. Replicas share one key order, so two such holes overlap
  as a rule, and waited for each other. Asking for the missing entries by their items avoids the hole.
- Lost bodies beyond the 4,096 that a partition's state lists were recorded nowhere, and could stop a join for good. They are holes now.
- `accept-loss` could revive a version without blocks, prefer a leftover that a floor proved dead, and miss a replica that was leaving.
- One hole among the references stopped all repair of blocks in its partition.
- Sixteen ranges to describe damage turned a hundred names into most of a partition. The limits are now in bytes.
- Bookkeeping was given up by table, and not by row.

We also expected a bad manifest to be an error. RocksDB takes a bad length in its last block for a torn write, and opens an
earlier state without a word. The log then shows a gap, or there are values and no checkpoint, and both count as a loss.

## The sweep

Each trial is three real nodes, four clients that check every answer, and 24 bursts of faults in 12 s
(`tests/faults/disks/test_injector.py`). 480 trials ran on eca658a, 120 of each plan, on a machine that was overloaded throughout.

| What struck | Times |
|---|---|
| EIO on a read, a write, a sync | 127,952, 23,069, 9,241 |
| No space | 20,714 |
| Torn writes with a power cut; lost writes | 2,749; 17,713 |
| Bits flipped in a write, or at rest; reads of a bad sector | 593, 481; 2,226 |

Of 692,708 requests, 69,452 failed and none got a wrong answer. There were 1,461 salvages. 473 clusters mended themselves.
Five, of the 120 with lasting damage on all three nodes, had lost ranges on two or more and needed `accept-loss`, after
which no key had gone back. **Two never came back**: one node hung in its start. RocksDB's reader loops for ever on a record
whose type a flipped bit has made "recycled". Flipping that bit by hand gave the same hang, and `precheck.rs` now looks for it.
We did not keep those two disks, so that this was their cause is an inference. The code from before this work failed 5 of 8 trials.

88 more trials ran after that fix, and after nodes had learnt to notice a copied folder. None hung or gave a wrong answer, 82
mended themselves and three needed `accept-loss`. **Three failed**: one node had lost its bookkeeping, and another took a
damaged `meta/lineage` for a copy, so neither counted. That file now has a checksum and a spare.

80 trials then ran on `5fec35e`, with 177,766 requests and no wrong answer. 78 mended themselves and one needed `accept-loss`.
**One failed** (seed 1006, lasting damage on all three): no partition had a quorum, although only one node had lost its bookkeeping.
Another had taken its folder for a copy while its disk gave read errors. That has been [mended](index-parity.md#what-we-got-wrong).

In the simulator (`cobble-sim --damage`), about one seed in 80 found that a lost range can leave a hole in a partition which
the node does not hold, where nothing closed it. It is now erased, and 3,200 seeds then passed.

One seed in a thousand later found a newcomer that joined from a damaged old replica although two sound ones answered. It
inherited the hole, the damaged site was cut off, and the new replicas had no quorum. A join now prefers sound sources.

## What others found afterwards

The [outside check](../runs/outside-checks.md#the-monthly-faults) went for what the sweep's random timing seldom meets.

- **One flipped bit gave a stale answer,** in a write that was acknowledged just before a kill. The store took it for a torn
  write. Our first cure was a receipt in the log, behind the last record. It shares a stretch of the disk with what it vouches
  for, so a zeroed tail took both. It is now a file of its own.
- **Three damaged indexes forgot the layout.** The two copies of a node's records are far apart in key order, but every flush
  makes one small file that spans all keys, and one bad footer loses them both. The layout now has a copy outside the index.
  That showed the next fault: with every elector's votes lost, `accept-loss` had nobody to ask. It now goes on the operator's word.
- **A flipped bit in `meta/label.toml` passed for another node's label.** The injector had been told to leave that file alone.
- **`status` said that any site could be lost while a refilled node lacked its newest blocks,** and three disks that were replaced on its
  word, seconds apart, lost acknowledged objects. A block under ten seconds old was taken to be still on its way, and a partition
  looked whole between its join and its first audit. The property test had no load, and so no new blocks.
- **A node that had spent its ballast could not start,** since RocksDB writes a new manifest to open. Half a megabyte is now kept for that alone.

A reading of the store found no single fault that lost a row unnoticed, and eight others. The likeliest: RocksDB takes a
quota or a lack of descriptors as final, so the node never wrote again, and on a full disk the store spent the reserve on
zeros for its next log and on compacting its index. All eight are mended. The changes without a test of their own are
those that spare the reserve, the key of the value cache, a race that called a sound value damaged, and staged blocks that were
never deleted.

[Parity for the index](index-parity.md) then took away most occasions for a salvage. Four more faults were mended with it.

- **Recovery never ended** if a block had no readable copy, since a holder with a bad sector says "cannot tell" and not "no". `doctor` now names such objects.
- **A newcomer whose move was redirected erased its entries,** which beside a dead replica and a damaged one were the last copy of a write. It now keeps them
  and joins as an old disk does. Our first version did so only beside a damaged source, and the scenario showed that `accept-loss` makes that source look sound first.
- **`status` could still lead an operator to lose objects.** We had mended that for an emptied disk alone. The property test now has load, damaged rows and moves,
  and its third seed lost a block: a node that had lost its blocks together with some rows took the newest to be on their way. Every start, change of disk and closed hole now puts all blocks in doubt.
- **A folder that was only moved joined from a damaged replica,** took on its damaged range, and the two waited for each other. It now votes as it is once both others have answered.
  That rests on what the damaged replica remembers of it, so that memory is now written twice.

## What is still open

All of these need damage on two nodes at once, and of their indexes more than parity repairs.

- A file of the index whose footer is bad makes its whole range lost, though [its sound rows are kept](../bugs/bug-21-sound-rows-given-up.md) as leftovers. If every index is ruined, `accept-loss` goes on without buckets and access keys, and warns of that.
- A hole closes only on the word of both other replicas. If the items are lost too, or the missing entry has been overwritten
  meanwhile, the hole covers the whole lost range of heads, and two such holes that overlap need `accept-loss`.
- Beyond 4,096 holes in one partition, neighbours are merged. The sound names between them then count as lost too, and can overlap another replica's hole.
- A leftover that `accept-loss` keeps may have been overwritten on all three replicas before, and then [lacks its blocks](../bugs/bug-69-blocks-of-no-object.md).
