# What the fixes of bugs 1 to 18 cost

`6f2fd36` against `fc3b278`, in three alternating runs on an otherwise idle machine. Three nodes were 100 ms apart, and objects had 1 KiB. Each wait is the median of the runs'
medians, of 15 requests one after another. Nothing was tuned. Each bug's own file has the costs that show only with a fault.

| Wait, in ms | Before | After |
|---|---|---|
| PUT of a new key | 107 | 108 |
| Overwrite | 208 | 210 |
| GET | 105 | 105 |
| DELETE | 208 | 208 |
| Copy onto itself | 310 | 312 |
| PutBucketAcl | 416 | 417 |
| **CompleteMultipartUpload** | 619 | **1,751** |
| **AbortMultipartUpload** | 309 | **722** |

The last two are the price of [an upload that takes effect once](../bugs/bug-03-uploads-once.md).

| CPU of all nodes for a request, in µs, with the runs' range | Before | After |
|---|---|---|
| PUT, 100 ms apart | 2,180 (1,908 to 2,322) | 2,372 (2,295 to 2,550) |
| GET, 100 ms apart | 1,165 (1,135 to 1,215) | 1,250 (1,200 to 1,375) |
| PUT, side by side | 2,268 (2,055 to 2,448) | 2,745 (2,228 to 3,742) |
| GET, side by side | 998 (935 to 1,042) | 1,245 (1,092 to 1,670) |

So a request takes 7 to 25% more CPU by the medians, though three of the four pairs of ranges overlap. That was not traced. Each request had a connection of its own, and the builds were plain, so these
figures do not compare with those of [docs/benchmarks.md](../../docs/benchmarks.md).

## What the fixes from bug 19 on cost

`e487a5a` against `f053ec3`, in three alternating runs of plain builds on an otherwise idle machine with 32 cores. Each figure is the median of the runs, with their range.

| The small run of [`old-desktops`](../../docs/internals/lab.md#old-desktops) | Before | After |
|---|---|---|
| **Small PUT, median, ms** | 147 (147 to 152) | **182** (179 to 182) |
| **Small PUT, p99** | 277 (276 to 287) | **326** (324 to 327) |
| **Large PUT, median** | 408 (407 to 410) | **525** (512 to 529) |
| **DELETE, median** | 160 (160 to 163) | **191** (184 to 192) |
| Small GET, median | 109 (108 to 116) | 109 (108 to 116) |
| Small GET, p99 | 234 (217 to 236) | 235 (221 to 235) |
| Failed requests, of about 38,000 a run | 0 in each | 0 in each |
| **The busiest disk, % of its time** | 45 (43 to 47) | **57** (57 to 59) |
| **Flushes of a disk, a second** | 26 (25 to 26) | **33** (33 to 34) |
| CPU of all nodes for a request, µs | 1,117 (1,095 to 1,140) | 1,129 (1,089 to 1,140) |

So on spinning disks the median write waits 19 to 29% longer. That fits [the second sync of bug 24](../bugs/bug-24-damage-passed-for-a-torn-write.md), though it was not measured apart from the other fixes.
The 131 failures which that file records on an overloaded machine did not come back: no request failed, no answer was wrong, and no run was void. The full size, where reads compete for the disk, was not run.

Three nodes were then 100 ms apart, with fast disks and objects of 1 KiB. A run's wait is the median of 9 requests, one after another.

| Wait, in ms | Before | After |
|---|---|---|
| PUT of a new key | 108 (107 to 108) | 107 (107 to 108) |
| Overwrite, about a second later | 107 (106 to 107) | 107 (106 to 107) |
| GET | 104 (103 to 104) | 104 (104 to 104) |
| **PutObjectTagging** | 414 (413 to 415) | **311** (310 to 312) |
| **DELETE, 3 s after that change of tags** | 106 (106 to 106) | **208** (208 to 208) |
| CompleteMultipartUpload | 1,748 (1,745 to 1,749) | 1,749 (1,746 to 1,753) |
| PutBucketAcl | 416 (415 to 416) | 416 (415 to 417) |

Both changes are what [bug 85](../bugs/bug-85-failed-writes-that-surface.md) counted from the code: a change of tags takes a trip less, and its key then takes no fast writes for about an hour. A DELETE of a key whose tags were never changed was not timed here.
The slowest overwrite of every run took two trips, as it does [within a second of the last write](../decisions/one-trip-writes.md), so that row does not compare with the first table of this file.

## What the first fixes of format 8 cost

`f7d41da` against `53c3a10`, which has leases, sightings and the stamp clock. Three alternating runs of plain builds on an otherwise idle machine with 32 cores, by `cobble-lab run homes --scale 0.25`.
All six passed their gates, with about a million requests each. Each figure is the range of the runs. No fix was measured by itself.

| Small requests' p99, ms | GET before | GET after | PUT before | PUT after |
|---|---|---|---|---|
| Healthy | 242 to 245 | 242 to 244 | 249 to 256 | 248 to 255 |
| A site cut | 266 to 276 | 264 to 276 | 277 to 281 | 266 to 280 |
| **Healed** | 250 to 251 | **268 to 276** | 258 to 268 | **280 to 282** |
| A site choked | 246 to 253 | 248 to 275 | 257 to 266 | 257 to 279 |

Medians did not move, and the ranges of CPU and of bytes between sites overlap in every phase. The rise after healing was not traced. A guess: a site that returns has no leases yet, so it reads keys by quorum and writes in three trips.

Three nodes were then 100 ms apart, with objects of 1 KiB. A run's wait is the median of five requests.

| Wait, in ms | Before | After |
|---|---|---|
| PUT of a new key | 111 to 113 | 111 to 113 |
| Overwrite, GET, DELETE | 106 to 109 | 106 to 109 |
| CreateBucket | 631 to 634 | 629 to 637 |
| PutBucketAcl | 419 | 418 to 419 |
| **CompleteMultipartUpload** | 1,768 to 1,769 | **2,080 to 2,085** |

The last is the price of [sightings](../decisions/sightings.md). Idle traffic, to which leases add, was not measured.
