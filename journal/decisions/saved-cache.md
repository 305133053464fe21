# A cache that survives a restart

**The problem.** An old desktop's cache of values takes an hour of peak to fill. In its first minute a node of 1.2 million
objects wants 109 seeks a second for bodies, or 128 if all three replicas serve a key (both simulated), where a warm one wants 25. The bar is 40.

## The rig

`crates/disk/examples/rows.sh 1200000 1536 60 saved saved cold` runs the real row store, alone, on the lab's disk of 150 operations a second and
in 1.5 GiB. Its rows have a replica's keys and sizes. Each second it gets 200 reads of bodies and 300 further votes (Zipf 0.9, all of old keys), 200 writes and
8 listings. It is warmed by two hours of that load, killed, and started with an empty page cache, as after a reboot. The load begins the moment that the store is open.
The script has since taken 200 MiB of that for the rest of a node. The machine was crowded, so counts are usable and waits are not.

| The first minute, a second | Misses | Refused, of 708 requests | Misses in its last 10 s | Refused then |
|---|---|---|---|---|
| Without the file | 70, which is all that the disk can do | 86 | 82 | 34 |
| With it, two runs | 26 and 27 | 44 and 40 | 28 and 29 | 0 |

**With the file, all refusals fall in the first 12 s or so,** in which the disk reads 200 MB of index and 448 MB of cache. A third of the requests are refused then, with the file or without, and
the other two replicas must take them. A refused read is not counted as a miss.

## On a whole node

`cobble-lab bench desktop-reboot` does the same to a real node with blocks and a peer, after two hours' reads. In one run on crowded cores it was healthy 7 s after its start, and failed no request.
It missed **27 times a second** in the minute that followed. That flatters it: for the first 10 s it was reading its saved cache, left nearly all bodies to its peer, and had a p99 of 5 s. From then on it missed 32 times a second.

## What to save

| Option | Verdict |
|---|---|
| Only the places, and read the values again | No wrong byte by construction, and 3 MB. But the values lie all over 4 GB, which is 35 s of the whole disk, and 5 minutes on a full node |
| The whole cache every hour, and at a stop | A burst of 448 writes, a second copy until the rename, a timer, and a path for stops that a crash does not test |
| **One segment in place, after every 256 misses** | Chosen. A cold cache fills a segment in as many misses, so each is written about once. A warm one is written round in 75 minutes, at 0.1 operations a second. There is no timer, no sync, and no difference between a stop and a crash |

The price is 4 kB written for each miss, and at most 4 MB/s. An SSD pays that too, for little gain. Saving only on slow disks would have hung on the scheduler's guess, and left the path untested on most machines.

## Why it gives no wrong byte

The cache was keyed by a value's place, and a hit was not checked, since no place is used twice in one run. **Across runs places are used again:** after a restore,
and also when the sorted file with the highest number was deleted before a restart. We first meant to drop the file when the store was put back. That misses the second case, and a run of 0.5 in between
erases the evidence. So every hit is now checked against the checksum of key and value in its row, exactly as a read from the disk is. A stale value of another key
would have to match two checksums of 32 bits, in the same place and with the same length. The check is a CRC of 3 kB, and also catches a flipped bit in memory.

## Reading it back

The patrol reads a megabyte at a time, and so gets one turn in seven on a disk that cold requests have filled. The warmer keeps eight in the disk's queue, and since these runs 32 for the index. It begins only when the node serves, so that
a start's own reads never wait behind it, and reads the index first, since every vote needs that.

## What to evict

Simulated: misses a second after 12 hours, with 200 reads a second. In a drift, that share of the keys changes its rank every hour.

| | 1.2 million objects, 448 MiB | drift of 10% | of 50% | 10 million, 340 MiB | drift of 10% | of 50% |
|---|---|---|---|---|---|---|
| GreedyDual-Size, as before | 24.5 | 25.4 | 27.7 | 78.4 | 79.6 | 84.1 |
| Reads per byte, fading by a fifth at each turn | 27.6 | | | 83.6 | | |
| By a sixteenth | 22.7 | 24.0 | 27.1 | 76.6 | 77.9 | 82.9 |
| **By a thirty-second** | 22.0 | 23.8 | 27.2 | 73.5 | 76.3 | 83.2 |
| By a sixty-fourth | 22.2 | 24.3 | 28.4 | 71.5 | 76.6 | 85.3 |
| The ideal: exact counts of every key, per byte | 19.3 | | | 63.9 | | |

So it gains 2.5 of the 5 that could be had, and 5 of 14 on a full node. It replaces the turns and their toll. With fading by a tenth (24.1), remembering how often an evicted key
had missed was a loss (25.8), and so was freeing a thirty-second of a segment in place of an eighth (30.1), which only turns the hand faster.

## A node that was just filled

Sorting a log has every value in memory. On a slow disk it now offers those of up to 4 kB to the cache, which takes them only into free room, and evicts them first. That costs no operation.
Simulated, a newcomer's first minute then has 52 misses a second in place of 109 (61 with a bound of 2 kB, and 81 with 1 kB). Knowing which third of its keys it will be asked for would give 34, but the store does not know.
This was not measured on the rig. A node that has lost only the file, or comes from 0.5, starts cold once: finding its small values would mean reading the whole store.

## Restarts that restored nothing

Three of nine restarts of a small store read back no value. The saved cache names values by their places, and compaction changes those.

- **A start's compaction raced the reading.** It merges small files with the last log, and the saved values of a file that had gone were dropped. The first survey now waits until the saved cache has been read.
- **Moves were never saved** unless misses followed. A value that moves now counts toward the next save, as a miss does.

Keys made of checksum and length would need no renaming at all. But an older value of the same key and length would then have to match only one CRC, which a member can arrange.
