# Ten million objects on a spinning disk and 2 GB

**The problem.** At the brief's size a node has 10 million objects, and an index of 150 to 170 bytes for each. The page cache gets half of the memory, so the index no longer fits, and votes seek.
The bar is that the node carries its share through its upkeep with no rise in waits, and that a vote costs no seek.

## The rig

It is that of [the saved cache](saved-cache.md#the-rig), with 10 million objects and 2 GiB, of which 200 MiB are withheld for the rest of a node. Its steps were run by hand, so that all builds could use one store.
Bodies that the load never reads are left out, so the values take 2.7 GB and not 35. The index has its whole size, 1.47 GB. There are no blocks, no repair and no peers, except that the items are read once after each start, as for the Merkle trees.
Every run began with an empty page cache. The machine had a load of 50 to 160 on 32 cores, so **counts are usable, and waits and the lengths of starts are not.** Each row is one run.

| A second, once the start is over | Watched for | Misses of bodies | Other reads | Writes and flushes | Refused, of 708: mean | worst 10 s |
|---|---|---|---|---|---|---|
| Before, with the saved cache | 110 s | 17, for lack of turns | 114 | 17 | **210** | 254 |
| The place table, and a paced survey | 140 s | 75 | 18 | 46 | 2.3 | 9 |
| And commits of one sync | 350 s | 69 | 43 | 27 | 9.3 | 54 |
| And dropping what passes through the page cache | 690 s | 75 | 25 | 28 | 2.3 | 37 |
| Of that run, the last 340 s | | 77 | 12 | 31 | **0** | 0 |

Only the last two runs met a compaction of the index. Between spells of upkeep the disk made 74.7 reads a second for 74.5 misses, so **votes, writes and listings cost no seek.** The store held 880 MiB, and the page cache 700.

**The bar on upkeep is missed.** Sorting logs, the survey and the reading of items refused nothing, even together. But all refusals of the last run fell in the 160 s in which RocksDB also compacted, reading 170 MB and writing 280.
The first 20 s of those were a stall of the machine. Bodies (77) and commits (30) leave 43 operations. The survey and the items take 8 each at least, and RocksDB's compactions do not pass the scheduler at all.

**A wrong first measurement:** with the whole 2 GiB and a cache that was two thirds full, the old code's index just fitted in the page cache, and only 2 to 22 requests a second were refused. No real node has that room.

## Where the bytes go

By arithmetic from the rows, which the sizes of the files roughly bear out:

| Rows | Bytes | Read by |
|---|---|---|
| Head: name, stamp, ETag, size | about 70 | 500 votes, 20 overwrites and 8 listings a second, at random |
| Place: stamp, name, place | about 55 | 200 reads of bodies a second, at random, also when the body is cached |
| Item: time, id | about 22 | repair, in order |

A disk has some 100 operations left for reads. Zipf's law at 0.9 leaves bodies 94 misses a second with a cache of 150 MiB, 78 with 340, 64 with 672 and 51 with 1,200 (simulated, with the former policy). So nothing else may seek, and each 100 MB is worth about five seeks.

## Options

All but the chosen one are arithmetic.

| Design | Memory, MB | Verdict |
|---|---|---|
| Heads and places in the page cache | 1,400 | Leaves bodies 150 MB, and the page cache no slack |
| A cache of popular heads | 200 | A quarter of the votes miss: over 100 seeks |
| Heads in the page cache, and bodies cached by key | 750 | Each miss is two seeks: 106 |
| Fingerprint, stamp and place in a table, and nothing in the page cache | 530 | 15 fewer seeks for bodies. But overwrites need the old head (20 seeks), and listings the sorted ones (8 to 20). Votes would need a new call into the store |
| The place inside the head | 900 | A new stored format and a migration, and each compaction rewrites heads. It saves 150 MB over the next |
| **Heads in the page cache, and places in a table** | 750 + 350 | Chosen. Nothing stored changes, and nothing above the store. Votes, writes and listings cost no seek, and a body one |

The table only ever answers "it lies here". So it may be partial, which makes loading, shrinking and erasing simple. It is sorted lists of 32-byte rows, grouped by partition, which waste a tenth where a hash table would waste a third.
It is on only while the index is 128 MiB larger than the caches, since a smaller store has all of it in the page cache anyway. It replaces no mechanism: the patrol still keeps the heads, and finds damage.

## What else took the disk

- **The survey** read all places twice, unpaced, at each start and after every sixteenth of the rows had changed. It is now background work, and stops to prepare the next log.
- **Repair's scans** read pages of 4 kB. On a full node they now read ahead 256 kB. This was not measured by itself.
- **A wrong guess:** that heads stay in the page cache if they fit. After five minutes, RocksDB's first compaction came on top of a survey and two logs, and filled it. Linux evicts by age, and the patrol, which
  shares its thread with the survey, had not been round. A file of heads had lost half of its pages, and votes waited for over a second. Now whatever only passes through is dropped every 4 s, and the page cache stays 150 to 300 MiB short of full.
  We took that for the whole cause of the refusals. It was at most a part.

## What is left

- **Pacing RocksDB's compactions.** Its limiter covers only writes, and starts at 10 MB/s. Limiting reads too, or holding the survey back meanwhile, is the next thing to try.
- **A start after a reboot** reads 1.6 GB, which is 14 s of the whole disk, and loads the table in about 12 s of one core (at `opt-level = 1`). On the rig that took 50 to 120 s, three quarters of it waiting for a core, and a fifth to four fifths of the requests were refused meanwhile.
  Saving the table like the cache would spare the CPU, but would have to prove each place current.
- **Blocks pass through the page cache too,** and are not dropped. A whole node with photos has not been run at this size.
- **Longer keys need more memory,** since the heads hold them. The design with stamps in the table is the one to try then.
