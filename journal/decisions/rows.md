# Rows in RocksDB

This is the first store. Bodies have since moved to [a log of our own](spinning-disks.md), and the caches follow the
machine's memory. RocksDB still holds the index.

**The problem.** A node holds ten million entries, must stay under 256 MiB, and must serve within ten seconds of a crash.
It makes about 200 synced commits and 1,000 reads a second, and a hop to another thread costs more than a cached read.

**The engine.** In a first trial with 64 writers, RocksDB made 42,000 to 53,000 synced writes a second, fjall 6,400 and
redb 3,400. Its price is half a CPU-hour of C++ in the first build.

| Choice | Instead of | Why |
|---|---|---|
| A read is tried on the caller's thread with the disk forbidden, and only a miss goes to a blocking thread | always a blocking thread, or never | Filters and cache answer without a hop. Reading the disk inline would let one hung disk stop the node's network. |
| Indexes and filters live in the one cache of 48 MiB, in pieces | pinned whole | Memory does not grow with the store. |
| Values from 1 KiB up go to blob files | in the tree | Compactions move keys, and not bodies of 5 kB. This was reasoned, not measured. |
| At most 96 MiB of log | RocksDB's default, four times its write buffers | It bounds the start after a crash. |
| A damaged log opens at the last whole commit | refusing to open | The node's position shows the disk to be old, and it refills by itself. |

**Measured** with an earlier `crates/disk/examples/rows.rs`, ten million entries with empty bodies, on a machine busy with other work:

| | |
|---|---|
| Filling, 1,000 entries a commit | 54 s, at most 127 MiB resident, 6 threads |
| On disk | 1.9 GB |
| Opening after the process was killed | 0.5 s |
| Then 80,000 reads of random entries and 20,000 commits | at most 101 MiB resident, 10 threads |

A read that misses the cache is looked up twice, and pays for the hop as well: four such reads and a commit took 0.8 to
1.2 ms of CPU, of which the kernel had nearly half. That is the price of never blocking.

RocksDB is built for any x86-64, so its checksums are in software: 0.6% of a node's CPU at the peak, and 4.5% under PUTs
alone. Asking for SSE 4.2 would shut out the oldest desktops.
