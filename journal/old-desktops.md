# Carrying the peak on old desktops

An old desktop has one disk of 150 operations a second, and memory for a quarter of what it stores. At its share of the
peak `6bdc213` drowned. [spinning-disks.md](spinning-disks.md) is about the storage engine that followed. This file is
about everything above it, and has the measurements.

## The rig

Each site was a virtual machine with 3 cores, running one node inside `cobble-lab desktop` with 1.5 GB of memory, and that
site's members. Six sites, 40 to 228 ms apart, held 2.4 million objects: 1.2 million or more on each node. The load was
`old-desktops`. Many such clusters ran side by side, each on its own machines, whose speeds differ. The disk is emulated:
every operation takes 1/150 s, in order of arrival. Waits are the p99 of small GETs and PUTs in milliseconds. On fast
disks they were 208 and 209 (one run).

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
minutes at an even 6,000 to 8,000 reads a second. `cobble-lab run` still warms by flood alone, and so shows worse waits.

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
- A read leaves the queue when its caller on the same node has gone. The transport does not tell a replica that a
  remote caller has, so there only the queue's bound holds.

One cluster was then taken through rising loads, for 40 s each. It carries about 1.25 times the peak.

| Offered | Answered a second | GET | PUT | Failed |
|---|---|---|---|---|
| 1 | 1,921 | 292 | 309 | none |
| 1.25 | 2,397 | 467 | 349 | 1 GET |
| 1.5 | 2,822 | | 427 | 2.7% of GETs, 99% of them within 0.8 s |
| 3 | 4,637 | | | 23% of GETs within 2.0 s, 4.5% of PUTs within 3.0 s |
| 1 again, from 10 to 40 s after | 1,781 | | 787 | 9% of GETs |

No node died, and work did not collapse. Two bars are missed. Refusals at three times take 2 s or more, since the
gateway delays them on purpose once it is crowded, and 1 failure in 25 was a closed connection instead of a 503. **And the
cluster is not well 10 s later.** A node had reached 1,047 MiB, so its cache had probably given way, and a cache takes
minutes to learn again. Of two earlier runs, one refused 3 GETs in that time and one 355.

## The result

Three clusters each, at `d1e9314` without the choice of shards by home. `6bdc213` ran an hour earlier, on other machines
of the same kind, warmed by flood alone and still repairing gaps from its fill. The phases followed each other, and lasted 40 to 120 s.

| | `6bdc213`: GET | PUT | Now: GET | PUT | Now: failed |
|---|---|---|---|---|---|
| A quarter of the load | 381, 324, 304 | 1,547, 1,047, 594 | 238, 238, 239 | 277, 274, 305 | 0 |
| Half | 19,948, 2,677, 1,100 | failed, 4,022, 1,877 | 238, 233, 237 | 300, 281, 300 | 0 |
| All | 54, 48, 52% failed | 96, 92, 92% failed | 318, 323, 331 | 358, 354, 361 | 0 |
| All, beside photos | 68 to 69% failed | all failed | 294, 324, 302 | 326, 322, 341 | 0 |
| All, a site cut for 82 s | not measured | | 343, 425, 411 | 347, 359, 384 | 1, 8, 0 of 138,000 |
| All, while it catches up | not measured | | 315, 361, 385 | 336, 352, 413 | 0 |

**The bar is 120 ms over fast disks, and is met at half the load but missed at all of it:** GETs take 110 to 123 ms more,
and PUTs 145 to 152. A disk then does 80 reads, 23 writes and 18 flushes a second, which is 81% of its time, and the
busiest is at 85 to 90%. A queue that full has this tail. The run of rising loads above, warmed more calmly, did meet
the bar, at 84 and 100 ms.

The site that was cut had not caught up two minutes after its return: it pulled 60 to 230 entries a second
from disks that give background work 8 operations a second.

| For each request, all disks together | Operations | Seeks | Read | Written |
|---|---|---|---|---|
| `6bdc213` at a quarter | 1.85 to 1.86 | 1.43 to 1.66 | 9.0 to 10.5 kB | 10.9 to 13.2 kB |
| Now, at a quarter | 0.76 to 0.89 | 0.46 to 0.61 | 3.7 to 6.4 kB | 5.2 to 13.6 kB |
| Now, at all of it | 0.38 | 0.31 to 0.32 | 4.9 to 5.2 kB | 9.5 to 9.9 kB |

With one slow disk among the six sites, an earlier build took 210 and 232 ms at the whole load, and failed nothing.

**Over an hour it gets worse, and the bars are missed.** These ran with a collection delay of 10 minutes, so that purges and
sweeps were at work. The earlier builds lack the cures for the patrol and for compaction. GET and PUT, by ten minutes:

| | First | Last | Failed | Reads a second |
|---|---|---|---|---|
| As above, the whole load, 39 minutes | 381, 335 | 506, 394 | 383 of 4.5 million | 86 to 92 |
| An earlier build, the whole load, an hour | 334, 372 | 888, 529 | 11,045 of 6.9 million | 79 to 98 |
| An earlier build, three quarters, an hour | 243, 399 | 342, 634 | 37 of 5.2 million | 61 to 75 |

Every node crept up to 880 to 920 MiB, where its caches give way. An hour's uploads also add half again to what a node
stores, and to its index. Which of the two matters more was not measured.

**In three runs the judge found 24 answers wrong,** having been told that the machines' clocks agree within 50 ms. In
those clusters they were then measured to be 162, 184 and 251 ms apart. Each of the 13 cases that we read lay within that
error, and involved a machine whose clock was ahead. Told the measured error, the judge passes the same records. So these
runs could not show an answer that was stale by less than that.

## One node at its real size

Three sites of one node, with 6 cores, 4 GiB and 102 partitions. Each held 10 million objects of 1.5 kB, or of 1 kB where
the catch-up had real bodies. One node had the slow disk, and the others stood for a hundred peers. Each figure is one
run, under the node's share of the peak, with no limit on the line. The builds were from before `d1e9314`.

| | |
|---|---|
| A cold start: serving | 3 to 4 s |
| ready to repair, with its index read | 2.6 and 3 minutes; 7 with one background lookup at a time, as now |
| the cluster's GET p99 until then | 270 to 400 ms, against 120 |
| A LIST of 1,000 keys, over 116 ms | 252 ms at first, then 125 to 128 |
| A refill of 15 GB | 25.5 minutes, with members' p99 at 125 ms; about 8 on a fast disk with no load |
| Catch-up of 4 million changes, half of them deletes and overwrites, with bodies of 100 B | 6.2 minutes after it was ready to repair |
| The same with bodies of 1.5 kB, 4.5 GB in all | 13.9 minutes |
| Purging the million tombstones | 5 minutes |
| Scrubbing | one partition of 45,000 entries in 7.6 minutes, at which pace all would take 28 hours |
| Memory during all of these, page cache aside | under 500 MiB; few bodies were read from this node |

A site has ten minutes to catch up. That holds for a node that kept running, and not from a cold start. Its tenth of a
200 Mbit/s line would also need 30 minutes for the real bodies.

A cold node is slow to read its index. By reading the code, the patrol that warms it could begin before the caches had
their size, and then stopped at 48 MiB. They now get their size first. What that gains has not been measured.

## What is left

- Gaps that are scattered through a partition, such as dropped third copies leave, are repaired at 1,000 to 2,500 entries
  a second on fast disks, against 20,000 for one stretch. The source reads every body in a span to send a few.
- What a node holds besides its caches, 300 to 400 MiB, is as much as the cache of bodies. Less of it would mean fewer seeks.
- Blocks are read from the nearest holder, and their caches are not divided. They cost 7 reads a second.
