# A leak that was two allocators

**The problem.** In an hour's soak, nodes that held 25 MiB of blocks grew to 328 MiB and were still rising. A full node, with
ten million entries at its share of the peak, reached 321 MiB in three minutes, where its caches and write buffers allow
RocksDB 124.

**How we knew.** Under heaptrack, a node of the soak never had more than 43 MB allocated in seven minutes, 26 of them in write
buffers. Its twins without heaptrack were 140 to 200 MiB resident by then. So nothing was lost: it was free, and kept.
Sorting each process's mappings by owner showed two keepers, and both follow the number of threads.

- In the soak it was mimalloc, which serves the Rust code. A node with 21 threads had 81 MiB in it, and one with 56 had 245.
- On the full node it was the C library's allocator, which serves RocksDB: 237 MiB.

Work that waits for a disk runs on tokio's blocking threads. That pool wakes its threads in turn, so one that a burst has
started never idles long enough to end, and each has a heap of its own in both allocators.

**The options.** The largest of three nodes after about five minutes of `testing/checks/steady.toml`, which fills every cache, on
8-core VMs. The variants of one table ran side by side, once each.

| Rust, and RocksDB | MiB | |
|---|---|---|
| mimalloc giving back at once, and the C library as it comes | 311 to 362, and 458 after half an hour | a run of its own |
| mimalloc for both, giving back at once | 312 | |
| mimalloc giving back at once, and the C library with one heap | 282 | |
| jemalloc for both | 221 | **hangs at the start under libfaketime** |

Repair could start a thread for each of 256 pages that it packed at once; one node had 125 threads. With that bounded to
four, and one heap for the C library, after four minutes:

| Rust's allocator | MiB | CPU per request of `peak`, µs, twice |
|---|---|---|
| **mimalloc giving back at once** | 231 | 611, 611 |
| jemalloc | 193 | 615, 615 |
| the C library's | 161 | 623, 620 |

jemalloc for both was the best at no cost in CPU. But it reads the clock while it starts, and libfaketime, with which anybody
would test a wrong clock, allocates when the clock is first read. We kept mimalloc, since CPU is the bar that we miss and
memory is not. Whoever needs 70 MiB more than 2% of the CPU can delete one line of `cobble/src/memory.rs`.

**What did not work.** mimalloc gives memory back after a delay, a second by default. We expected 20 or 200 ms to do nearly
as well as none. They did no better than a second (161 to 226 MiB in the soak, against 95 to 142 with none). Giving back at
once cost no CPU that we could measure (515 and 511 µs, against 519 and 520).

The C library's setting is read when a program starts, and setting it later takes `unsafe`, of which the project has none.
So `cobble serve` starts itself again with `MALLOC_ARENA_MAX=1`, unless that is set already.

**What bounds a node now**, in MiB: the program 30, RocksDB 124, the site's block cache 64, the gateway's entries 16, and
what is in flight. [outside-checks.md](../runs/outside-checks.md#long-runs-and-slow-disks) shows it levelling off. The full node now
peaks at 171 MiB, and a node that catches up on ten million changes at 168, where it took 258 to 320.
