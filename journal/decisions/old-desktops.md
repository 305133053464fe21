# Carrying the peak on old desktops

An old desktop has one disk of 150 operations a second, and memory for a quarter of what it stores. At its share of the
peak `6bdc213` drowned. [spinning-disks.md](spinning-disks.md) is about the storage engine that followed. This file is
about everything above it, and has the measurements.

## The rig

Each site was a virtual machine, running one node inside `cobble-lab desktop` with 1.5 GB of memory, and that site's
members. Six sites, 40 to 228 ms apart, held 2.4 million objects: 1.2 million on the average node, and 0.9 to 1.5 million on
each, since buckets lie near their homes. The load was `old-desktops`. Many such clusters ran side by side, each on its own
machines, whose speeds differ. The disk is emulated: every operation takes 1/150 s, in order of arrival. Waits are the p99 of
small GETs and PUTs in milliseconds.

Up to `d1e9314` the machines had 3 cores, and fast disks gave 208 and 209. From `265f416` on they had 2, the links were those of the
lab (jitter, and 0.05% loss), and fast disks gave 219 and 223. Their clocks were then steered to within 17 ms of each other, and the judge was
told the measured error. The caches were warmed by two rounds of `warm`. The collection delay was 10 minutes, so that the sweep
of references worked six times as hard as by default, and purges took place.

## The engine was not enough

With the new engine, and reads going to the nearest replica, 4 to 8% of the requests failed at the whole load. Each disk
did 120 reads a second. Zipf's law at 0.9 has a long tail: a cache of a tenth of a node's bodies missed about four reads
in ten, because the three replicas of a key all cached the same popular keys.

**So the replicas' caches divide the keys.** Every gateway ranks a key's replicas alike, by a hash. It asks for the body
where the wait costs least: the extra trip, plus that disk's seek, which counts many times over on the second and third
replica (`gateway/source.rs`). Replicas report their disks' times with each vote. On fast disks the seek is nothing, and
the nearest replica wins. With the keys divided, two or three reads in ten miss.

Each row is one run of two minutes at the whole load, so small differences mean little.

| Weight of a miss | Seeks at once | Syncs every | Also | GET | PUT | Failed of 216,000 |
|---|---|---|---|---|---|---|
| 1 | 4 | 40 ms | | 475 | 1,612 | 179 |
| 3 | 4 | 40 ms | syncs pass waiting reads, leaner cache | 591 | 880 | 497 |
| 10 | 4 | 40 ms | | 723 | 827 | 555 |
| 10 | 2 | 60 ms | | 554 | 576 | 273 |
| 10 | 1 | 60 ms | one background lookup at a time, calm warming | 322 | 320 | 1 |
| 30 | 2 | 80 ms | | 262 | 343 | 0 |

We took 30, two seeks and 60 ms. One seek at a time did better under overload, but would leave a real drive idle between
requests, and an SSD mostly idle.

**A wrong guess:** that the weight was what mattered. From 3 to 10 it changed nothing, because the lab warmed the caches
with a flood. That made links look shaky, reads went elsewhere, and every cache filled with everybody's keys. Caches take
longer to learn than a run lasts, so how they were warmed decides the result. The later runs were also warmed for some
minutes at an even 6,000 to 8,000 reads a second. The lab now warms at an even rate too.

**A disk's time is kept apart from the link's.** Otherwise each seek is a late answer, which is hedged with a second
seek. A hedge to a slow disk now asks only for the stamp, while the replica that has the body to send is not yet late.

## What else took the disk

A trace of the block device named the rest.

- **The index's patrol** took one file from the disk again every 20 s: up to 17 reads a second, in bursts. On a disk that
  is slow and in use it now does so every half hour.
- **Compaction** read a megabyte of which some pages were cached, so the kernel sent a request for each gap, up to 16 at
  once. It now drops those pages first.
- **A sync** is a write and a flush, and queued behind reads twice. New reads now wait until it has passed.
- **A purge** read every body near a tombstone. The item of a tombstone now holds its name, so a purge reads no body.
- **The sweep of references** reads a page of them together, in the order of the disk, as background work.
- **Repair** reads the heads that a batch will replace as background work, before the batch reaches the writer.

## Overload killed nodes

Under lasting overload, waiting requests took the node from 1.04 to 1.4 GB of its 1.5. The index left the page cache,
every request then needed seeks, more of them waited, and the kernel killed the node. A cache 60% larger than the default
died the same way at lower load, so a larger cache is not the way to fewer seeks.

- Values were cached in the heaps of a hundred blocking threads. With the copy made on the thread that serves, a warm
  node that was started after the fill holds 0.72 to 0.9 GB. That is up to five eighths of the machine, against a promise of half.
- Caches shrink once the node holds five eighths of its memory.
- A disk whose queue has long been full refuses further seeks at once. The gateway then asks the third replica, and last
  the one that gave only a stamp. Only then is the member refused. A long queue of block reads refuses too.
- A read leaves the queue when its caller on the same node has gone.

## What `d1e9314` still missed

| In three clusters, or as noted | |
|---|---|
| The whole load | GET 318 to 331, PUT 354 to 361: up to 152 ms over fast disks |
| A site cut for 82 s | 1, 8 and 0 of 138,000 requests failed, and the site had not caught up two minutes after its return |
| 39 minutes (one cluster) | GET rose from 381 to 506, and 383 of 4.5 million failed. An earlier build failed 11,045 in an hour |
| Three times the load (one cluster) | Refusals took 2 to 3 s, and from 10 to 40 s afterwards 9% of GETs still failed |

The judge of those runs also found 24 answers wrong, having been told that the clocks agreed within 50 ms. They were then measured to be
up to 251 ms apart, and told that, it passed the same records. That is why the clocks are now steered.

These were the cures. The measurements of each alone were lost, so only their sum is known: it is the column of `265f416` below.

| Problem | Cure | Commit |
|---|---|---|
| Every node crept up to 900 MiB, where its caches give way. Values that were allocated one by one left gaps that no eviction closed | Values lie end to end in segments. A miss is one seek whatever its size, so small values stay longer (GreedyDual-Size) | `bc5758d` |
| Threads that one burst had started took jobs in turn, so none ever ended, and each kept megabytes | Idle threads end | `603b76c` |
| A wait for a core was taken for a slow disk, which spaced out syncs and sent reads far away | The thread's time in the run queue is subtracted | `382ede6` |
| Nodes in a crowded region hold half again as much, on the same one disk | They come first for fewer of their keys | `896477c` |
| A queue of 25 reads is usual at nine tenths of a disk's capacity, and was refused | It may reach 600 ms | `f14ea06` |
| Small blocks waited for the nearest disk, however long its queue | They come from another site when that is sooner | `1071922` |
| A replica went on seeking for gateways that had given up | The transport tells it, and the read leaves the queue | `d713923`, `9adc604` |
| Every refusal of a crowded gateway was delayed by 2 s | Only those beyond 1,000 a second are | `a430dc1` |
| Repair got 8 operations a second, even on an idle disk | Its reads also take the time that members leave | `af44a3d` |
| Scattered gaps took dozens of trips each | They are named hundreds at a time | `4c1bf44` |
| A long compaction left no log prepared, so that each sync cost twice as much | It stops to prepare one | `348ec84` |
| Housekeeping scanned buckets that had neither rules nor parts | It does not | `cc1758d` |
| A cold node stopped reading its index at 48 MiB | The caches get their size first | `d23d890` |

## The patrol stalled the syncs

`265f416` failed nothing, but its PUTs took 190 ms longer than on fast disks. The slow ones came in bunches, all through one replica,
for 300 to 900 ms. A trace of the block device showed the log's write waiting behind dozens of 4 kB reads of the index.

Linux had evicted scattered pages of the index, and the patrol that keeps it warm reads a megabyte at a time. The kernel sends one
request for each gap, all at once. Compaction had met the same thing, and been cured of it; the patrol had not. Now, on a slow disk that is in use:

- The patrol looks for a gap 32 kB at a time. If it finds one, it drops the megabyte and reads it with one request.
- Values leave the page cache once they are in our own cache, and so does a newly sorted file. They only pushed the index out.
- The patrol reads each megabyte twice, since Linux protects a page only after its second read.

In a minute's trace the longest pause between two syncs fell from 128 to 253 ms (four nodes) to 94 to 113 (three), and the p99 of PUTs by about 100 ms in two clusters of three.
**The price is bytes:** a request now costs 11 kB of reading, not 5, in about as many operations, because a megabyte is read for each gap.

**Two wrong guesses.** The second read was meant to end that. It did not: without it (`75f288d`, one run) a request read the same 11 kB, and waits were 249 and 332.
Why these machines evict pages that are read twice a minute was not found. The other guess was that the 60 ms between syncs made the tail. They make the median, which is 60 ms over fast disks.
Locking the index in memory was not tried. It needs a privilege, and a machine that is short of memory could not take it back.

## The result

`770ab2c` has the store of release 0.2. Three sets of machines ran the builds in turn: `265f416`, `75f288d`, `770ab2c` on one; `265f416`, `6bdc213`, `770ab2c` on
the second; `6bdc213` twice and `770ab2c` on the third. The phases followed each other, and lasted 40 to 120 s. No answer was wrong. After the last run on the third set, every key that it had written was read again, and the replicas of all 2.6 million agreed. The fast disks are one run of `265f416`.
**Bold** misses the bar, which is 120 ms over fast disks.

| GET / PUT | Fast disks | `6bdc213` | `265f416` | `770ab2c` |
|---|---|---|---|---|
| A quarter of the load | 218 / 224 | **1,176 / 1,566**, 242 / **595**, 238 / **570** | 241 / 333, 247 / **350** | 241 / 290, 239 / 280, 241 / 286 |
| Half | 219 / 224 | **14, 4 and 11% failed** | 245 / 310, 252 / **384** | 240 / 314, 229 / 296, 242 / 298 |
| All | 219 / 223 | **70, 71 and 73% failed** | 275 / **408**, 287 / **415** | 243 / 313, 243 / 310, 320 / **392** |
| All, beside photos | 222 / 228 | **65 to 68% failed** | 266 / 348, 275 / **356** | 245 / 318, 248 / 329, **364 / 397** |
| All, a site cut for 60 s | 244 / 252 | | **379** / 364, **386 / 426** | 267 / 336, 347 / 359, **446** / 366 |
| All, the minute in which it catches up | 220 / 225 | | 271 / **373**, 271 / **352** | 245 / 318, 243 / 307, 255 / 325 |
| One and a half times | | | **408 / 387**, **752 / 447** | **464 / 366**, **489 / 394**, **432 / 371** |

At `770ab2c` no request failed at a connected site in any of these phases, and the site that was cut had caught up 20 to 50 s after its return. **Two clusters met the bar in every
phase up to the whole load, and the third missed it for four minutes.** Its medians were 13 to 30 ms higher in the first three of them, with no more work on its disks, so we suspect its machines; that was not shown.
At one and a half times the load, `265f416` failed 0 and 3 requests, and `75f288d` 498. PUTs of over 16 kB, which take a block, have a p99 of 694 to 968 ms, against 409 on fast disks.

The comparison is a little unfair to `6bdc213`. Filling it leaves gaps, which it was still repairing in its first run. The other two were filled more slowly, and left fewer.

| For each request, all disks together | Operations | Seeks | Read | Written |
|---|---|---|---|---|
| `6bdc213` at a quarter | 1.80 to 1.85 | 1.30 to 1.72 | 6 to 12 kB | 12 to 16 kB |
| `770ab2c` at a quarter | 0.72 to 1.22 | 0.41 to 0.94 | 29 to 34 kB | 5 to 13 kB |
| `770ab2c` at all of it | 0.37 to 0.40 | 0.30 to 0.34 | 11 to 12 kB | 10 to 12 kB |

A disk then does 76 to 87 reads, 23 writes and 19 flushes a second. That includes the sweep of references, which takes the time that members leave, so how busy a disk is says little.

### For an hour

At the whole load, with compaction, purges and the sweep at work. The uploads add half again to what a node stores. One run of each, by ten minutes:

| | GET | PUT | Failed |
|---|---|---|---|
| `265f416` | 283, 267, 272, 273, 303, 265 | **391, 345, 367, 358, 387, 360** | 0 of 6.9 million |
| `75f288d` | 251, 250, 256, 279, **361, 380** | 329, 329, 341, **370, 463, 467** | 0 of 6.9 million |

**Neither met the bar for the whole hour.** At `265f416` waits did not rise, and the fullest node held at most 801 MiB. `75f288d` was better for half an hour and worse in the last
20 minutes, in which its medians rose too, while its disks did about as much as before. Whether the machines or the change to the patrol did that was not found out. `770ab2c` has not run for an hour.

### Twice what the disks carry

The clusters carry one and a half times the peak, 2,880 requests a second, and were offered three times for 40 s. At `770ab2c`:

| | |
|---|---|
| Answered | 4,405 to 4,730 a second, since requests that need no seek go on |
| Refused | 18 to 23%: 99% of the GETs within 1.2 to 1.4 s, and of the PUTs within 0.4 s |
| With a closed connection in place of a 503 | **2 to 4 in 1,000 of those**; the gateway's bound on connections closes the oldest |
| The 10 s after | 11 to 35 more were refused |
| From 10 to 50 s after | none failed; 248 / 325, 278 / **361**, 243 / 316 |
| `cobble doctor` | named all six disks as the limit during the overload, and none before it or after |

## 120 old desktops on home lines

This is `homes` at half the peak, 19,200 requests a second, with all 12 sites, their real lines, and 120 nodes on a machine each, most of one core.
It ran once, at `770ab2c`. It is smaller than the target in one way: a node held 450,000 objects on average, and not 1.2 million, since those machines
could fill no more in the time that they were there. It had 800 MiB, which leaves its cache about the same share of them. It is harsher in another: **the
caches were cold.** The nodes had been restarted, and had a minute of this load before the first phase. Each disk did 57 to 68 reads a second, against 34 to 51
for a warm one at this load.

| 40 s each | GET | PUT | The bar: 1.25 trips + 120 ms | Failed |
|---|---|---|---|---|
| Healthy | 343 | 381 | 440 | 0 of 768,000 |
| A site cut | 402 | 442 | 495 | 0 of 680,000 |
| Healed | **978** | **1,053** | 456 | **37** of 763,000 |
| Another choked | 418 | **459** | 456 | 0 of 684,000 |
| The 20 s after that | 406 | **460** | 456 | **13** of 379,000 |
| The whole peak | failed | failed | | 27%, and the load itself fell behind |

**So it misses the gate.** The 37, and that phase's p99, are of one stall of 6 s, half a minute after the healing. It began in the second in which
we ran a command on all 120 machines, which probably took their one core; that was not checked by a second run. The 13 were refused within one second, 2 s after the choke
ended. Nine more were refused in the first minute, which is not reported. At the whole peak the cold disks were full.

The judge first found 1,017 answers wrong. One of the 120 processes that filled the store had given up, after a minute of refusals from machines that were
short of CPU, and the judge took its keys for written. That is also why warming failed. Told that those keys, 1 in 120, may not have been written, it found none wrong in 6.1 million.

## One node at its real size

Three sites of one node, 80 ms apart, with 4 cores, 4 GiB and 102 partitions. Each held 10 million objects of 1.5 kB, which is 15 GB. One node had the slow disk, and the others
stood for a hundred peers, so few bodies were read from it. Each figure is one run, under the node's share of the peak, with no limit on the line. The node was killed, missed
4 million changes, half of them deletes and overwrites, and started with an empty page cache. One of its peers was still repairing gaps of its own. The flood that made those changes had 1 to 11% of members' requests refused.

| | | Commit |
|---|---|---|
| Serving, after that start | 4.1 s, and 5.6 | `265f416`, `75f288d` |
| Repairing | within a minute; it had been 3 to 7 | both |
| Caught up, with bodies of 100 B | **11.5 minutes** after the start, against a bar of 10 | `75f288d` |
| With bodies of 1.5 kB, 4.5 GB in all | **3.5 million in 11.7 minutes**, when the rig's disk of 22 GB was nearly full. An earlier build, with room, took 13.9 for all | `265f416` |
| A LIST of 1,000 keys through it, while it is behind | 1.0 to 2.3 s | both |
| The same once it has caught up | 0.21 to 0.22 s | `75f288d` |
| Members' p99 while it catches up, by two minutes | 94 to 182 ms, and none failed after its first minute | `75f288d` |
| A refill of 12.3 million entries | 9.7 million in 21 minutes, when the run ended. Members' p99 was 95 to 340 ms, and none failed | `75f288d` |
| A whole refill of 15 GB | 25.5 minutes | before `d1e9314` |
| Purging the million tombstones | 5 minutes | before `d1e9314` |
| Scrubbing | one partition of 45,000 entries in 7.6 minutes, at which pace all would take 28 hours | before `d1e9314` |
| Memory, page cache aside | under 500 MiB | both |

While it caught up, its disk was busy 98% of the time, with 70 to 90 reads a second of about 25 kB, 40 writes and 20 flushes. The reads are probably the old heads that each change
replaces, and so the limit. Earlier builds took 6.2 minutes, but after a start of 3 to 7. Its tenth of a 200 Mbit/s line would also need 30 minutes for the real bodies.

## What is left

- Why waits rose late in the second hour's run.
- The patrol reads megabytes again that it has just read. Keeping the index in the node's own cache would end that, at the cost of the bodies' share.
- When a site is cut, its keys go to replicas that have not cached them. That is the worst phase for GETs.
- The caches start empty after every restart, and take far longer to fill than the index does.
- Blocks are read from the nearest holder, and their caches are not divided. They cost 4 to 10 reads a second.
