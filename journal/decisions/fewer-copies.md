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

These changes have yet to be timed on an idle machine. `testing/checks/costs.py` measures each kind of request.

## Wrong guesses

- That copies were the cost of a large body. They were a fifteenth. The fresh pages that they went into were a third.
- That a program of 70 MB in pages of 4 KiB loses its time in page walks. Huge pages changed nothing here, though the host may not back them.
- That many small savings of 0.5% would add up to a quarter. All that we could name add up to about a tenth.
