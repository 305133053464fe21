# One file for each block, or packed files

## The problem

A node's share is about five million blocks, on a spinning disk that does 100 operations a second. Every block must be
synced before it is acknowledged, and the node must now and then compare what it holds with what it should hold.

## The two that were built

| | Files | Packs |
|---|---|---|
| A put | write a draft, sync, rename, sync the folder | append to the open pack; all who wait share one sync |
| Finding a block | the file system | an index of its own (RocksDB), not synced: it is recovered from the packs' tail |
| Freeing | unlink | sync the index, then punch a hole; delete the pack when it is all holes |
| What is held, and how much | read every folder; `stat` every file | scan the index; one sum for each pack |

Both are in commit 93715d0 (packs behind the feature `packed`). Commit 45f15cc removed the files.

## Measured

`crates/disk/examples/block_bench.rs`, on one single-core VM for each, the disk capped at 100 operations a second, one
run. The cap counts requests, not distance or bytes, so it is kind to scattered writes: a real arm would favour packs
more. Two file systems, since the journal changes what a sync costs. Blocks a second, and in brackets the disk
operations for each block, opening the store and later write-back included:

| Work | Files, no journal | Packs, no journal | Files, ext4 journal | Packs, ext4 journal |
|---|---|---|---|---|
| Put 450 kB, one at a time | 12.5 (8.5) | **25** (4.2) | 5.9 (17) | **10.1** (12) |
| Put 450 kB, 16 at once | 15.3 (6.6) | **105** (0.9) | 30 (3.4) | **37** (3.5) |
| Put 32 kB, 16 at once | 16.4 (5.7) | **111** (0.8) | 30 (3.2) | **48** (2.2) |
| Get 450 kB, cold cache, 8 at once | 56 (1.5) | **115** (1.2) | 86 (1.1) | 83 (1.5) |
| Remove, 8 at once | **100** (0.1) | 25 (3.2) | **12,700** (0.1) | 11 (9.2) |
| In a store of 200,000, cold: 400 gets | over 90 s | **3.4 s** | | |
| The same: list 10 partitions | over 90 s | **0.4 s** | | |

The journalled file system was on a loop device, which adds operations of its own. The last two rows are not the cost of
a get or a list alone: the file store measures its size in the background at each start, one `stat` for each file, and
that walk took the disk. At five million files it would do so for about an hour after every restart.

## The choice

Packs. They win every put, by 1.2 to 7 times, and puts are what a member waits for. They lose on freeing, which nobody
waits for; removals have since been made to share one sync, as puts do. That has not been measured on the capped disk.

The guess beforehand was that files would do, because the journal shares their syncs. With a journal and 16 writers that
is nearly true. It is the lone upload and the start of a full node that decide.

## A node's whole share

Five million blocks of 2 kB in one store, on a 2-core VM with its disk not capped and the page cache emptied before each
line, one run. This is the block store alone, without the references.

| | |
|---|---|
| On disk | 311 files; the index takes 217 MiB, 45 bytes a block |
| Opening it and reading one block | 0.05 s, 15 MiB resident |
| Listing all 100 partitions, as an audit of everything does | 1.4 s, 32 MiB resident |
| Puts, 32 at once, from the first million to the fifth | 5,500 to 6,900 a second |
| Gets, 8 at once; removals, 16 at once | 30,000; 5,100 a second |

## What packs cost

- The index is a single point of failure for its disk. So it holds nothing that the packs do not: each record carries its
  name and a checksum, and a damaged index is thrown away and made again, also while the node runs. That reads the whole
  disk, hours for 4 TB, during which others steer around the node.
- **An error is not absence.** The first rebuild took a pack that it could not read for an empty one, and deleted it without
  a word. Now such a pack is kept and tried again, the blocks that it may hold are fetched from other sites meanwhile, and
  `doctor` names the disk (`tests/faults/disks/test_blocks.py`).
- A pack's apparent size stays until its last block goes. `du` tells the truth and `ls -l` does not, and a backup of
  `blocks/` should keep holes. On a file system that cannot punch holes, space returns a pack (64 MiB) at a time.
- A block takes whole pages, 2 kB of waste on average, as a file would.
- A second small database for each data disk: 12 MiB of memory at most.
