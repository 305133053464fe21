# Rows on a spinning disk

**The problem.** An old desktop has one disk of 150 operations a second. At its share of the peak, 6bdc213 asked for 120
reads, 360 writes and 100 flushes, so it carried a quarter of the peak and drowned at half. By arithmetic the work fits
only if a body that misses the cache is one seek, nothing else seeks, and a sync is two operations some 20 times a second.

This page is about the store. What lies above it, and the figures of whole clusters, are in
[old-desktops.md](old-desktops.md).

## Two stores

Both got the same scheduler, the same spacing of syncs, caches of the same size, and small blocks that ride in the rows' log.

- **RocksDB used well:** bodies in its blob files with a cache of their own, recycled logs so that a sync does not grow a
  file, and rate-limited compaction. It is commit 31b7f84, with `--features cobble-disk/rocksdb-alone`; 030951e removed it.
- **A log of our own** for the bodies, with RocksDB as its index (`disk/src/rows/`).

They ran at 31b7f84 on separate machines: six sites of one node, each with 1.2 million objects, 1.5 GB of memory and 150
operations a second. Three clusters of each ran side by side. Repair was still closing gaps that the fill had left, and
reads were not yet steered to the replica with the free disk, so both did worse than the finished code.

| Share of the peak | | Our own log | RocksDB alone |
|---|---|---|---|
| 1/4 | small GET p99, ms | 284, 232, 231 | 631, 489, failed |
| | small PUT p99, ms | 745, 514, 509 | 1,543, 1,284, failed |
| 1/2 | failed, of 108,000 | 37, 11, 0 | 20,854, 12,699, 11,516 |
| | disk operations for a request | 0.82, 0.79, 0.78 | 1.15, 1.05, 1.05, with the disks saturated |
| | written for a request | 10 to 12 kB | 18 to 23 kB |
| all | failed | 7.5%, 4.2%, 5.3% | 41%, 27%, 24% |

The comparison flatters us in two ways. In two of RocksDB's three clusters, five nodes in all ran out of memory while
warming, and began the run with colder caches. And RocksDB got one round of tuning. We did not trace where its extra
operations go. But its best cluster failed a tenth of the requests at a load of which ours failed at most one in 2,900, so
our own log stays. Its price is about 2,000 lines that can lose data, which is why they run under the
[fault injector](damaged-rows.md).

## How our own is made, and why

These choices were reasoned, and measured only together.

| Choice | Instead of | Why |
|---|---|---|
| One record holds a commit's bodies and its changes to the index, and RocksDB keeps no log | a log for each | One write and one flush. |
| A log is filled with zeros before it is used | growing it, or reusing an old one | A file that grows makes every sync commit the file system's journal too. A reused one keeps deleted bodies and old records that look valid. The zeros cost a second write of every byte, a megabyte at a time. |
| Each log is rewritten in the order of its keys | leaving values where they fell, as WiscKey does | Catch-up, refills and scrubs read one partition at a time. In an unsorted log that is a seek for each body. |
| A cache of values | the page cache | A body of 3.3 kB covers 1.8 pages on average, and uploads and photos push pages out. |
| What is dead in a file is counted by reading the index through | a count at each deletion | A commit never reads. |
| Blocks up to 64 kB go into the rows' log first, and into a pack every two seconds | a sync of their own | A dozen such blocks a second, at four operations or more each, would take a third of the disk. |
| Syncs are spaced out by how slow they have been | a setting | A fast disk never waits, and nobody has to say which kind a machine has. |
| Reads wait in our own queues, and few reach the kernel at once | handing them all over | What the kernel has can be neither overtaken nor taken back. |

## What went wrong

- **We counted the rows' syncs and forgot the blocks'.** Only 6% of the peak's objects are large enough for a block, and they cost
  as many operations as all the other writes together.
- **A warm index hides its own damage.** Once the whole index stayed in memory, a test that spoils its files under a running
  node waited in vain: the scrub read only caches. The node now compares each file's checksum whenever it reads it through, and takes
  one file from the disk again in each round (`rows/patrol.rs`).
- **Resting after a survey of the index starved compaction.** After a flood, 6 GB of logs were sorted at 1.4 MB/s on a fast
  and idle disk. It now rests only when nothing is left over.
- **Tiny values inside the index** would have spared the sweep of references its seeks. But a real node has millions of them, and
  the index has to fit in memory. The sweep reads them in the order of the disk instead. This was not built.
