# Bug 21: a salvage gave up rows that were sound

**How it showed.** Two nodes had damage beyond their parity, and the third had missed the writes. One flipped bit in a footer on each lost 30 of 30 objects. Three flips in each table, at
different places, lost 219 of 2,000. A reading of 6f2fd36 found both.

**The causes.** RocksDB's repair sets aside a whole table for one flaw. Between two bad blocks the salvage only tried a few midpoints. The first compaction then deleted the values that the
lost rows had named. And a full disk got no parity at all.

**The fix.**

- The salvage finds each table's sound blocks itself, by their layout and their checksums, with no footer (`disk/src/rows/sound_blocks.rs`). The checksums are mixed with a number from the
  footer, which it works out from the blocks that agree.
- It has RocksDB seek to the first key after each bad block, so a lost range is only that block's. All sound blocks, of any table, fill the lost ranges with their newest rows.
  Our reader thus never decides which rows are trusted.
- A start that lists lost values keeps every file that it found, also across restarts, before compaction can run. The node lets them go once none of its partitions is recovering.
  Losses arise only at a start, and the cluster has taken them in by the time that it is asked.
- Parity may use the reserve, down to 2 MiB. A table that finds no room is tried again every second.

**What is left.** A bad footer still makes the table's whole range untrusted, so two such nodes need `accept-loss`, which now loses nothing. A node that is full lets the kept files
go early, but [only if the others are sound](bug-671-674-cannot-tell.md).

**The cost.** A salvage that meets damage reads every table once more. We now read a format that is not ours. Its version is pinned, and the tests fail if RocksDB changes it.
Until damage is closed, deletions free nothing in the older files.

**The tests.** `test_a_bad_footer_without_parity_on_two_nodes_loses_no_write_whose_rows_are_sound`, `test_flipped_bits_at_different_places_on_two_nodes_lose_no_write`,
`test_values_whose_rows_are_lost_stay_until_the_damage_is_closed`, the last two of `disk/tests/salvage.rs`, and `a_table_gets_its_parity_on_a_full_disk`.
