# Bugs 2130 and 2134: a write shared a page with saved bytes

A model found both by reading, and showed them on real nodes of e78254ac. The fault model lets a power cut leave garbage in one sector
that was being written. The row log never writes a page twice for that reason. Packs and RocksDB's manifests did.

## 2130: a power cut amid an upload destroyed the block before it

**How it showed.** With one site off, a photo was acknowledged. The other two lost power amid the next upload. The first photo then had no sound copy.

**The cause.** A record ended within a page, and so did its pack. At the next append, ext4 and XFS zero the rest of that page and write it again.

**The fix** pads each record to its span (`blocks/pack.rs`). Packs that end at the block's last byte still count as whole, and are never appended to.

**The cost** is one more `pwrite` for each block, into a page that is written anyway. No sync and no format is new.

## 2134: a power cut amid a start cost the whole index

**How it showed.** Two nodes lost power again as they started. Both lost all rows, and the cluster needed `accept-loss`.

**The cause.** A start writes a new manifest, and its flush appended to the only sector of that, before there was any parity.

| Option | What is wrong with it |
|---|---|
| Make the parity before the first flush | RocksDB also appends by itself, as when a compaction follows a flush. Parity comes a second later, and a full disk has none |
| Keep the old manifest | It names tables and logs that may be gone |
| **Never append: each change writes a new manifest** | Chosen. It covers the index of blocks too |

**The fix** sets RocksDB's limits for a manifest to nothing (`rows/options.rs`). It syncs the new file before it names it in `CURRENT`.

The store used to hold the manifest open, to copy it back after a clean-up. That handle would now often be an old manifest's. So a manifest that has
vanished is replaced by a flush, which writes a new one. That deleted the copy, and the restart that had to follow it.

**The cost** is two more syncs and a whole manifest, some kilobytes, for each flush and compaction. A new manifest has no parity for up to a second,
where only its last records had none. Long work of the upkeep thread now brings the parity up to date between its steps.

**What stays.** The log of the blocks' index still shares pages. It holds nothing that the packs do not: an index that has gone back reads them on from its end,
and its anchor shows whether a block was freed since.

## Tests

`tests/faults/disks/test_spoilt_sectors.py` has both on real nodes. The first case of 2134 cut the power at an append to the manifest in use, which no longer happens.
It now cuts at each write to any manifest in turn. `a_manifest_in_use_never_grows` fails without `manifest_is_written_once`,
and [the packs' crash simulation](bug-2132-2135-2136-indexes-of-blocks.md) without `record_fills_its_last_page`.

The three tests of real power cuts at all sites passed on ext4 and btrfs, with six cuts each, and so did the case of 2130. On XFS one of them gave no verdict:
a cut had torn a block of a directory, and XFS refused to mount. The others passed there.
