# Bugs 2132, 2135, 2136, 2541 and 2542: the index of blocks, and what the packs' simulation found

A model found the first three by reading, and showed them on real nodes of e78254ac. The packs' crash simulation found the other two, which have not been staged on real nodes.

## A failed write was taken for something else

| Bug | How it showed | The cause |
|---|---|---|
| 2132 | After one write at a btrfs quota, a node stored no block, and filled its disk with new packs | RocksDB takes that failure as final. Nothing opened the index again, and each put appended a record that could not be indexed |
| 2136 | Two failed writes, months or a millisecond apart, had the whole disk read again | A failed write counted as unreadable, and that count never fell |
| 2135 | A damaged index kept the whole node from starting until the disk was read: seven hours for 4 TB | Unread packs were read inside the opening |

**The fix.** A failed write says nothing about what is stored.

- Nothing is appended while the index is halted. Its disk is set aside, and the index is opened again once a trial write succeeds.
- An index is given up only for corruption, or for a read that fails for two seconds. At an opening, that must be one which writes nothing. The count of failures is gone.
- An opening reads unread packs for 5 s, and upkeep reads the rest, 2 s in every 3. The disk takes and serves blocks meanwhile.
  Listings fail until that first round has ended, or repair would fetch the whole disk again.

**The cost.** Making an index again takes half as long again. Meanwhile none of the node's disks is audited, and their used room is understated.
A read of a failing index waits 2 s once.

**What stays.** One failed write to the index of the *rows* still restarts the node for a salvage. RocksDB reports a compaction's bad sector in the same way, and that needs the salvage.

## The simulation

The shelf now reaches its files through `vfs`, and its index through a trait. The simulation (`blocks/shelf/crashes/`) crashes it at every step, with errors in bursts and a disk that fills.
The fake disk writes a file's last page again when the file grows, so it finds [2130](bug-2130-2134-shared-pages.md) with the padding switched off. Eleven other rules fail there too.
The fake index may keep a write that has failed, halt for good, go back beyond its last sync, or be lost.

**2541: a saved block was given up for a copy in a pack without a saved name.** A put failed before its new pack's folder was synced. That pack was read later, its record replaced the saved one, and that was punched out.
A power cut then took the pack. An unread pack's name is now synced before it is read. It takes a second record of a saved block, as after the index was lost.
**2543.** Further seeds showed that such a move could also be lost with the end of the index's log. So a sound record now stays in its place, and the second one is punched out.

**2542: a put was confirmed by a record that the next start would not have.** A put of a block that is there writes nothing. But its removal may have failed in an index that then halted, and show after a restart.
Or an index that had gone back named a hole, which reads as a block of zeros. Such a put now needs an index that takes writes, and the record's header.

## Tests

`tests/faults/disks/test_indexes_of_blocks.py` and `test_a_disk_that_was_at_its_quota_takes_blocks_again` have real nodes. They also demand that no block is lost or fetched again.
