# Less CPU for bodies, listings and small requests

## The problem

Release 0.5 spent seven times MinIO's CPU on a large PUT, twice the better peer's on a photo, and 1.3 and 1.4 times on a large GET
and a listing. Its small PUT cost a sixth more than 0.4's, and old desktops were 57 to 79% busy at the peak.
[cpu.md](cpu.md) has the six earlier rounds.

The virtual machines have no counters of instructions, so the shares below are `perf`'s samples of time, with the kernel. Those were
taken on a crowded machine. Only [the result](#what-it-gained) comes from an idle one.

## The rooflines

In µs, from parts that were timed alone on a Xeon.

| A megabyte that is uploaded | Each | Times | µs |
|---|---|---|---|
| MD5, for the ETag | 2,090 | 1 | 2,090 |
| Sealing and opening, with ChaCha20; with AES-GCM | 750; 250 | 4 | 3,000; 1,000 |
| UDP | 570 | 2 | 1,140 |
| Writing and syncing | 400 | 3 | 1,200 |
| BLAKE3 | 190 | 4 | 760 |
| HTTP, and the read for the third copy | 140, 130 | 1 | 270 |
| **In all** | | | **8,460; 6,460** |

A megabyte that is downloaded from the gateway's own disk needs 460: a read, BLAKE3 and HTTP.

A request of `homes` needs 4.8 packets, an HTTP exchange, a signature and two thirds of a replica's write. That is about 30 µs in a tight loop,
and it takes over 1,000. It makes about 10 system calls, which with all else in the kernel are a quarter of the time.

## Large bodies

Shares are of a PUT of 64 MiB before the changes. A gain is the share that was gone afterwards, with MD5 as the yardstick, since that did not change.

| Cost | Share, % | Change | Left, % | It costs |
|---|---|---|---|---|
| Page faults, and giving pages back | 33 | A pool of long buffers (`host/src/buffers.rs`) | 4.3 | Up to 32 MiB, until 10 s after the last transfer. A cached block may take a quarter more than its length |
| ChaCha20 | 9 | AES-GCM, if both ends have instructions for it | 1.8 | A byte in the handshake, and keys that are renewed after 2^28 packets and not 2^30 |
| Changes of thread | 5.5 | MD5 on the serving thread, for pieces of up to 128 KiB | 1.2 | That thread is held for up to 0.3 ms at a time, where it was 0.07 |
| Copies | 6.5 | One copy into a message and not several, and sealing in place | 2.8 | |

- **The pool does most of it, and on any processor.** The same change took a large GET's reads from 46% to 9%, and its 11% for giving pages back to 0.7.
- **One pass through the engine for a run of packets** saves two locks, a reading of the clock and an alarm for each. Those had about 1.5%.
  The first version let one run hold many acknowledgements, each of which releases a burst. The outbox then outgrew its spare, which was half of the faults that were left. A run now ends once it has 32 KiB to send.
- **A block is decoded without a copy.** That is three of its seven copies. It and the last point came after the profile, and were not measured alone.
- **The search for due audits** passed every partition twelve times a second, which was 3% on a node that has all 4,096. It now keeps its answer until a ledger changes.

The cipher is agreed for each session, inside the authenticated handshake. So it needs no switch of format, and leaves nothing behind when a node goes back to 0.5.

| Not built | Why |
|---|---|
| Letting the allocator keep freed pages, in place of a pool | [It costs 70 MiB](memory.md), without a bound. Beside the pool, a delay of 25 ms gained nothing that stood out from the noise |
| Carrying a block beside its message, by reference | Once the pages are warm, the two copies into messages are under 1% of what an upload cost |
| Verifying a block on the serving thread | It would save a change of thread, and hold that thread for a millisecond on a processor without AVX2 |
| `sendfile` | Every block is checked against its hash before it leaves |

## Listings

A fifth of a listing was page faults, mostly for a future of several kilobytes that each row got. The gateway also unpacked and hashed each item three times, and
searched both pages for each name. Making futures only for disputed rows, unpacking once and merging the sorted pages took a page of 1,000 from 52 ms to 22, side by side on a crowded machine.

Three smaller changes followed, and were measured only together. Scanned rows share chunks of 4 KiB. A partition that is known to have no promises is not scanned for them,
which saves a change of thread for each shard. And the answer is written row by row, through the same serializer.

## Small requests

**The profile is as flat as it was, and every part is ten times slower than in a loop.** Finishing a call, which is three removals from small trees and a wake-up, takes 5 µs.
The one instruction with over 0.5% is the allocator's load of the next free block, with 3.2%. So the cost is that of cold code and data, and only leaving work out helps.

| Part of `homes` | % |
|---|---|
| Sleeping and waking, of all threads | 16 |
| Commits, with their lookups and the store's upkeep | 17 |
| The transport, with its system calls | 15 |
| HTTP, signatures and rights | 16 |
| The gateway's quorums | 11 |
| Replicas' reads | 7 |
| The allocator, which is part of all of those | 10 |

| Change | Its share before, % |
|---|---|
| **Extra threads only while the first is busy.** `threads = 2` kept them on for good, and without it they came on for time that disks and compaction had used | 13 with that setting, in one pair of runs in which requests failed |
| Buckets and accounts are decoded once for each change, and not four times for each request. It takes up to 4 MiB | 2.3 |
| The outbox is used again, and a packet is sealed in it | 0.8 |
| A lookup does not slice its key to find the partition | 0.5 |
| A commit's record is allocated once | 0.4 |
| Housekeeping asks once for each layout whether a node is given up, and not by a search of all partitions for each partition | 2.5 of a PUT on three nodes |

| Tried or counted | Result |
|---|---|
| Huge pages for the heap; for the program's text too | 1,044 µs a request became 1,018 and 1,134, side by side, with 12 and 39 MiB more |
| Never giving pages back | 1,148 became 1,120, with 27 MiB more. That machine was so crowded that requests failed |
| Smaller stack frames. Some have 80 kB | Their probes have 0.2% of the samples |
| hyper fills 72 kB for each request, since we allow 1,124 headers | 0.8%. It has no way to allow many and prepare for few |
| Fewer checks of files at each commit | 1.8%. Each notices a deleted file or a full disk before a write is acknowledged |

## What it gained

0.5 is `cc920b02`, and 0.6 is `4243b592`, which has all other changes of 0.6 so far too. Both were built by `cargo build --release`, without the tuning of `./run build`.
They took turns on a virtual machine with 32 cores of AMD EPYC, with their data in `/dev/shm`. The three loads below ran at the same time, each on cores of its own.
No request failed, and no answer was wrong. Figures are µs, in the order of the runs.

| | 0.5 | 0.6 | Ratio of medians | Bar |
|---|---|---|---|---|
| `testing/checks/costs.py`: three nodes on the loopback | | | | |
| PUT 5 kB | 1,551, 1,922, 1,865 | 1,363, 1,167, 1,177 | 0.63 | 0.7 |
| GET 5 kB | 497, 565, 466 | 513, 466, 439 | 0.94 | |
| A listing of 1,000 | 28,151, 24,985, 23,676 | 13,096, 11,647, 11,342 | **0.47** | 0.36 |
| PUT 450 kB | 21,667, 22,964, 18,892 | 11,223, 9,568, 9,189 | 0.44 | 0.5 |
| GET 450 kB | 1,669, 1,681, 1,429 | 1,214, 1,143, 982 | 0.68 | |
| PUT 64 MiB, a MB | 39,771, 38,907, 32,802 | 16,038, 15,620, 14,290 | 0.40 | 0.4 |
| GET 64 MiB, a MB | 2,400, 2,290, 2,338 | 1,454, 1,523, 1,387 | **0.62** | 0.38 |
| The most memory of a node, MiB | 146, 146, 145 | 182, 181, 178 | | |
| `run homes --nodes 12 --scale 0.1 --seconds 25 --until healthy --load-only` | | | | |
| A request | 893, 919, 735 | 773, 802, 689 | **0.87** | 0.75 |
| Small GET p99, ms | 247, 248, 245 | 245, 247, 245 | | |
| Small PUT p99, ms | 250, 253, 248 | 253, 255, 251 | | |
| The same with `threads = 2`, as `cobblenet` has it | | | | |
| A request | 1,021, 1,052, 867 | 782, 782, 684 | 0.77 | |
| Small PUT p99, ms | 254, 254, 250 | 258, 256, 260 | | |

- **The peers were not run.** Three bars are shares of theirs, and are turned here into shares of 0.5's by the ratios at the top of this page.
- **The small PUT met its bar in two pairs of three.** Its figure includes the nodes' periodic work, of which three nodes with 4,096 partitions each have much. Part of the gain is there, and a larger cluster will see less.
- **`threads = 2` cost 0.5 14 to 18%, and now costs nothing.** That is this change's own gain.
- The p99 of a PUT is 2 to 10 ms longer in every pair. Buckets are also placed differently in 0.6, and we did not separate the two.
- No processor without AES was timed. By the shares above it keeps about seven eighths of a large PUT's gain.

What is left of a large GET is half system calls and BLAKE3. The rest is two changes of thread for each block, threads that live for only 50 ms, and periodic work.


## Wrong guesses

- That copies were the cost of a large body. They were a fifteenth. The fresh pages that they went into were a third.
- That a program of 70 MB in pages of 4 KiB loses its time in page walks. Huge pages changed nothing here, though the host may not back them.
- That many small savings of 0.5% would add up to a quarter. All that we could name add up to about a tenth.

## A second pass over small requests

The profile of six nodes of `cobblenet`, each at its share, was as flat as before: 170 callers make up three quarters of it. A request takes over two million cycles. If that is the cost of
fetching cold code, as the gain of PGO suggests, then only code that does not run at all is a saving. So we looked for whole paths to leave out.

Shares are of `homes` on six nodes, in one profile of each build on a crowded machine, unless they say otherwise.

| Change | Before, % | After | It costs |
|---|---|---|---|
| A PUT with ordinary headers does not pass through `s3s` | 1.5 | 0.1 | A second way from `strict` to the same function. One with metadata, a lock or chunks takes the old way |
| A small body is not compressed if four samples look like noise | 0.8 | 0.1 | Noise that repeats itself within 16 KiB is no longer compressed |
| A bucket or account is not looked up in the gossip map while that has not changed | 1.1 | 0.5 | A counter |
| RocksDB's first level is counted at every eighth commit | 0.45 | 0.1 | |
| Headers are found by comparing names, not by hashing them | 1.05 | 0.8 | |
| Places of bodies go into the lookup cache, and a miss of the value's cache does not look its place up again | 6.0 | 5.75 | They share its 4 MiB with the heads. The cold reads of `cobblenet` should gain more |
| The stopwatch keeps its file open, and long reads of values use the pool | 1.0 and 0.4 in `cobblenet` | not profiled | A descriptor for each disk thread |

Side by side, all but the pool took `homes` from 711 to 677 µs and from 742 to 719. They took the small `cobblenet` from 754 to 715 and from 792 to 751, but both builds failed requests there, at a load average of 100.

**That is 4 or 5%, and the bar needs 14.** What is left of `homes`:

| | % | Why it stays |
|---|---|---|
| The kernel: datagrams, the client's connection, naps | 12 | 5.2 packets and one HTTP exchange |
| Handing commits and reads to threads | 5 | The serving thread must not wait for a disk |
| RocksDB's lookups and writes | 8 | Many are a new key's three lookups that find nothing |
| Commits and the store's upkeep | 7 | |
| Everything else | 68 | No caller has over 2.5% |

Naps of 3 or 4 ms would [save 7 to 12%](cpu.md#a-second-round-the-whole-peak-on-one-machine), and about meet the bar. They add to every request's wait, so we left them as they are.

## Beside the peers

`costs.py` now runs MinIO and SeaweedFS too. [The benchmarks](../../docs/benchmarks.md#cpu) have the figures. The listing meets its bar, which the ratio from older runs had denied.

**A large GET at half of MinIO's is at our floor, or below it.** Of its 1,200 µs a MB, the kernel takes 43% to send it, 14% to read it, and BLAKE3 11%. That is 820 µs, and the bar was 630 in a run of the same build, where Cobble took 0.96 of MinIO's.
MinIO was slower in the two later runs, whose bars of 930 and 1,040 this floor would allow, though only just.

| Not built | Gain at most, % | Why not |
|---|---|---|
| Verifying a block on the thread that has read it | 7 | `BlockStore` would have to run its caller's code, inside the disk's turn |
| Splicing verified pages into the socket | 28 | HTTPS, which members use, cannot gain |
| Writing a listing's rows without the XML library | 5 | The bar is met without it |

A photo's PUT still costs more than MinIO's, which writes half the bytes and encrypts none.
