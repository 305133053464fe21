# Damaged rows

## The problem

A node that met one bad checksum used to move its whole store aside, and a scrub that found one bad row erased the
partition. Each waited until both other replicas could refill it. Two nodes that were waiting for the same absent site
then discarded their rows in the same instant, and two flipped bits became two lost replicas. EIO, which is how a real
disk reports a bad sector, was not treated as damage at all. `tests/faults/test_rows.py` stages these cases.

The cure is protocol-aware recovery (Alagappan et al., FAST 2018): tell damage from absence, know what it touched,
and mend just that from the replicas that have it.

## The protocol

**The store** never hides damage (`host/src/disk.rs`). A large row's value may fail alone, and its key is then known.
Any other damage fails reads until the store has been salvaged, and is then a durable **lost range** of row keys, in
which rows may be missing, out of date, or back from deletion. What is left there is kept.

**Rebuilding, with no peer.** An entry is a head (by name), a version (by stamp, with name and body) and an item (a hash
of name and stamp). A row is trusted if it is readable and outside every lost range. For each name the trusted head
decides; failing that a trusted version; failing that, whichever leftover matches a trusted item. If the versions have
no lost range, or every item is trusted and accounted for, a name with none of these is absent. Reads in a lost range
fail until its partition has been rebuilt, and the partition serves no pull and makes none. Two things may remain.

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

**Bookkeeping** (the disk's history, the layout, marks and ballots) is written twice, far apart. If both copies of a table
are damaged, or the store loses its tail, the replica has an old disk: it keeps its entries and joins again.

**`accept-loss`** closes unproven names with the newest version that any replica can read, leftovers included, unless a
sound replica's floor proves it dead. References may be among what was lost, so every replica of such a partition first
takes a permanent reference to each block that it holds, and frees nothing until it has.
