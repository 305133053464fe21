# One rule for the reserve: bugs 32, 34, 86 and 87

**The problem.** [Ranks](../bugs/bug-32-reads-took-the-reserve.md) kept a floor for deletions, and four things still got under it.

| Bug | What took the room | Why nothing stopped it |
|---|---|---|
| 32 | Reads' write-backs, after each restart | The count of what they had taken was in memory |
| 87 | Changes of tags that did not grow | They had the rank of a deletion, and an entry that replaced another counted only by what it added. The old value stays in its file until that is rewritten |
| 34 | The store's own reclaiming | It weighed only the files of values. Each value that it moves also writes its row of the index again |
| 86 | Another program, before a copied folder's start | The ballast had been given up whole, and such a start must commit |

Three of them are one mistake: each took room for free because it would come back later. **The rule is that room counts as taken until the disk has it back.**

- The count is saved, a sixty-fourth of what is left ahead of itself. So a restart can only raise it, and it costs a few dozen commits for each time that a disk fills.
- A value that is replaced stays in the count, and the count falls as the store shrinks and the disk has that room back.
- Compaction leaves an eighth of what is free, and counts the files that it has deleted while a snapshot of repair still holds them open.
- A change of tags or of an ACL is a successor, and so has a quarter. The replica decides that, by comparing the bodies, so no call has changed.
- On a [tight](../bugs/bug-34-flush-waited-for-room.md) disk, a file is rewritten only if its dead bytes outweigh the rows that its live values would add to the index.

The fourth is not covered, since no rule binds another program. The ballast keeps back 8 MiB more, which only the start of a copy frees.

## Tracing 34

Its test failed in one of six runs at `af9fc2a`. Of the ballast's 64 MiB, the nodes of five of those runs had 11 to 56 left after two minutes. Our first guess was a compaction that had begun before the disk
filled. The manifest showed four flushes of 15 MiB instead, in two pairs. Each pair followed the rewriting of a file of 1 MB, which held the tiny values of all those keys of 1 kB.

With that mended, 50 MiB were left, and one deletion still failed: the first, which met an error that RocksDB had kept from the moment before the ballast went. A commit now resumes the index and tries again.

**Our first mend of 87 passed its test by luck.** The disks were at zero after 13 of 20 rounds, since files that were deleted but still open counted as given back.

## The options

| Option | What is wrong with it |
|---|---|
| Floors in bytes, with no count | Another program may leave less than any floor. A key whose last write reached one replica could then never be read |
| Measure the count, as the fall in free space | Another program's bytes would count as ours, for good |
| Measure it as the store's growth | The index grows only at a flush, so long names would count far too little |
| Refuse changes of tags at the rank of a deletion once that is used | Deletions of versions would be refused with them |

## What it costs, and what is left

On a full disk, removing tags or making an object private gets 507 once the quarter is used. Deleting the object still works. Until an upgrade has ended, the count is not saved.
Tombstones themselves have no floor: deleting thousands of tiny objects with long keys can fill a disk whose index cannot be compacted.
A second copy of a folder does not start if the disk has had no free byte since the first.

**Tests.** The scenarios in [the list of rules](../rules.md), `reclaiming_on_a_tight_disk_takes_no_room_where_keys_are_longer_than_values`, and four slow tests on real nodes:
`test_drained_reserve.py`, `test_tags_on_full_nodes.py`, `test_full_copies.py` and that of a large index in `test_full_nodes.py`.
