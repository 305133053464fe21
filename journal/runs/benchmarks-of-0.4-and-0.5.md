# The published figures of 0.4 and 0.5

This is the page of benchmarks as it stood before the columns of older releases were taken out of it.

Cobble's main job is to serve small objects quickly through every connected site while one site is cut off or **choked**
(its line has become far too slow). **Release 0.6** was measured [on old desktops](../../docs/benchmarks.md#on-old-desktops-behind-home-lines), and for [versions and uploads](../../docs/benchmarks.md#versions-and-uploads). The rest of this page measures **release 0.4**, in the last builds before it. Of 0.5, which only mends bugs, [one load was measured](#what-05-costs). Beside 0.4 are release 0.3;
the [baseline](baseline.md), which is the first version that worked; and Garage 2.5, the closest existing store.
[The journal](release-0.4.md) has every run with its commit. [internals/lab.md](../../docs/internals/lab.md) defines the loads.

- **Small** is up to 16 kB. **p99** is the wait of the slowest 1% of requests.
- A **trip** is the p99 of one round trip to the second-nearest of three random sites: what distance alone demands. It is 180 to 300 ms here.
- **The peak** is 38,400 requests a second in 12 sites.
- A range covers all runs. **Bold** misses its target. No run of Cobble below gave a wrong answer, and none failed a request unless it says so.
- Commands are those of `cobble-lab`. Unless a section names another, the machine is a virtual one with 32 cores of AMD EPYC and fast disks.

## With a site cut off or choked

![The slowest 1% of small requests in each second, three runs of each store](../../docs/peak.svg)

`run peak --nodes 24 --scale 0.04 --seconds 12 --settle 30`, a load that every store carries. Each Cobble had 5 cores, and synced every write.
Garage had 8, its default of no syncs, and its timeout cut from 300 s to 10. The judge asks more than Garage promises, and that short timeout may provoke what it counts as wrong.

| | Target | 0.4 | 0.3 | Baseline | Garage |
|---|---|---|---|---|---|
| Runs | | 9 | 3 | 6 | 6 |
| Small GET p99, a site cut, trips | 1.15 | 1.00 to 1.10 | 0.96 to 1.10 | 0.93 to 1.09 | **36 to 50** |
| Small PUT p99, a site cut | 1.15 | 0.98 to 1.11 | 0.96 to 1.10 | **1.89 to 2.18** | **8 to 45** |
| Small GET p99, a site choked | 1.15 | 1.03 to 1.14 | 1.03 to 1.06 | 1.02 to 1.11 | **33 to 41** |
| Small PUT p99, a site choked | 1.15 | 1.00 to 1.11 | 1.04 to 1.09 | **2.03 to 2.11** | **35 to 41** |
| The worst 5 s, over the healthy p99 | 1.5 | 1.04 to 1.30 | 1.12 to 1.19 | 1.10 to 1.29 | **5 to 16** |
| The longest wait for a refusal inside the cut site, s | 5 | 4.3 to 4.4 | 4.3 | 4.2 to **5.05** | **25 to 30** |
| Its p99 after the first 5 s, ms | at once | 4 to 5 | 4 | **615 to 632** | **16,520 to 24,183** |
| Small GET p99, healthy, ms | | 273 to 277 | 275 to 276 | 249 to 260 | 864 to 1,018 |
| Small GET p50, a site cut, ms | | 119 to 121 | 119 to 123 | 135 to 149 | 291 to 3,403 |
| Small PUT p99 of the worst site, a site cut, ms | | 320 to 632 | 429 to 499 | 610 to 854 | 2,874 to 13,201 |
| Bytes between sites for a request, bodies included | | 4,701 to 4,942 | 4,695 to 4,897 | 4,893 to 4,997 | 9,282 to 9,511 |
| CPU for a request, µs | | 1,487 to 1,604 | [see below](#what-04-costs) | 1,271 to 1,466 | 2,689 to 2,982 |
| The largest node's memory, MiB | below Garage | **120 to 122** | 107 to 116 | 73 to 84 | 105 to 131 |
| Failed requests at connected sites | 0 | 0 | 0 | 0 | 0 to **3** |
| Wrong answers | 0 | 0 | 0 | 0 | **1 to 3** |

## On home lines

Each site is behind one line of 20 to 200 Mbit/s. In `homes` members mostly use their own site's buckets, in `lines` any bucket, and in `photos` large objects fill the thinnest lines to 70%.
A small p99 is the longer of GET's and PUT's.

| | Target | 0.4 | 0.3 | Baseline | Garage |
|---|---|---|---|---|---|
| `run homes --nodes 24 --scale 0.04 --seconds 12 --load-only` | | 9 runs | 3 runs | 6 runs | 6 runs |
| Small p99, a site cut, trips | | 0.95 to 1.03 | 0.95 to 1.03 | 2.03 | 39 to 46 |
| A site choked | | 0.93 to 0.99 | 0.92 to 0.95 | 2.10 to 2.11 | 30 to 43 |
| `run photos --nodes 24 --seconds 20 --load-only` | | 4 runs | 3 runs | 6 runs | 6 runs, 5 void |
| Small p99, a site cut, ms | | 307 to 312 | 307 to 331 | 610 to 649 | 15,766 to failed |
| The worst phase's, over that on idle links | 1.5 | 1.12 to 1.24 | 1.12 to 1.24 | 1.24 to 1.34 | **failed** |
| A photo's upload, p99, a site cut, s | | 1.8 to 3.8 | 1.9 to 2.6 | 4.9 to 11.2 | failed |
| `run lines --scale 0.5 --nodes 48 --seconds 10 --load-only --scratch /dev/shm` | | 4 runs | 3 runs | | |
| Small p99 at half the peak, a site cut, trips | 1.25 | 1.11 to 1.25 | 1.10 to 1.19 | | |
| The same, a site choked | 1.25 | 1.14 to 1.16; **1.26 and 1.40** while the host withheld CPU | 1.17 to 1.18 | | |
| `run homes --scale 0.25 --nodes 36 --seconds 12 --until cut --load-only --scratch /dev/shm` | | 1 run | | | |
| Small p99 at a quarter of the peak, a site cut, trips: over the world; on one continent | 0.9 | **0.94**; 0.73 | | | |

## At the whole peak

**Home lines carry the whole peak when the nodes are fast.** [The next section](../../docs/benchmarks.md#on-old-desktops-behind-home-lines) has old desktops.

`run homes --nodes 48 --slow-motion 2.2 --seconds 12 --load-only --scratch /dev/shm`, [three times each](../decisions/line-budget.md). Slow motion makes processors and disks seem 2.2 times as fast, so this shows what the lines allow.

| Small p99, trips | Target | 0.4 | 0.3 |
|---|---|---|---|
| Healthy | 1.25 | 1.00 to 1.04 | 1.13 to **1.30** |
| A site cut | 1.1 | 0.94 to 0.96 | 1.01 to **1.11** |
| Healed | 1.25 | 1.05 to 1.12 | **1.45 to 1.93** |
| A site choked | 1.1 | 0.97 to 1.04 | **1.11 to 1.32** |
| Failed requests, all in the warm-up | 0 | 0 | 0 to **3,243** |

## Traffic, catching up and growing

Two to six runs each, unless a row says otherwise.

| | Target | 0.4 | 0.3 | Command |
|---|---|---|---|---|
| Bytes between sites for a 16-byte GET | 400 | 400 to **408** | 381 to 383 | `bench overhead --nodes 36 --scale 0.16` |
| For a 16-byte PUT | 1,100 | 1,026 to 1,039 | 942 to 945 | the same |
| Copies that cross between sites: of a large upload; of a hot block, for each site | 2.2; 1 | 2.11; 0.79 | 2.11; 0.79 | `bench copies --nodes 24` |
| One upload at 150 ms and 1% loss, % of the line | 70 | 76 to 81 | 84 to 85 | `bench transfer --nodes 12` |
| One download | 70 | 77 to 85 | 82 | the same |
| Idle traffic of each of 120 nodes, B/s (1 run) | 1,000 | 886 | | `run idle --load-only` |
| A site catches up on a million changes over 200 Mbit/s, s | | 11.6 to 13.5 | | `bench catch-up --changes 999999` |
| Bytes sent for that, over the bytes missed | 1.1 | 0.89 to 0.90 | | the same |
| The same for only 1,000 changes | 1.1, and 64 kB | **1.68 to 1.72** | **1.64 to 1.76**, 1 run | the same |
| It catches up on 2,000 photos, s | | 49 to 53 | 50 to 52 | `bench catch-up-bodies` |
| A refill beside photos, % of what members leave of the line | 60 | 72 to 74 | 73 to 79 | `run refill-site --load-only` |
| A drain | 60 | 84 to 90 | 87 to 95 | `run drain --load-only` |
| Small p99 while nodes are added or removed, over that before | 1.5 | 1.06 to 1.27 | 1.17, 1 run | `run grow-lines --load-only` |
| GET p99 of keys that are being rewritten, trips: at rest; in a move | 1.5 | 1.33 to 1.36; 1.34 to **1.69** | 1.24; 1.44 | the same |
| PUT p99 of such keys | 2.25 | 2.08 to 2.21; 2.19 to 2.23 | 2.10; **2.51** | the same |

In one round the host withheld CPU. **The refill of 0.4 then failed 3 requests, and `grow-lines` was void, with 652 failures** (667 for 0.3).

## Each operation by itself

`bench operations`, once: 12 nodes in 12 sites. Here a trip is 100 ms, and each figure is the median request's. Wide lines have 1 Gbit/s.
Home lines have 20 to 200 Mbit/s, and their trips are what is left after 1.2 times the bytes' own time. Bytes include third copies.

| | Target | Trips, wide | Home | WAN kB |
|---|---|---|---|---|
| GET of 5 kB, HEAD | | 1.0 to 1.1 | | |
| PUT 5 kB; at once again | | 1.1; 2.1 | | 14; 23 |
| Conditional PUT or CopyObject, 5 kB | | 2.1 to 2.2 | | 14 |
| ListObjects; DeleteObjects, of 10 keys | | 1.1; 1.1 | | 6; 7 |
| PUT 450 kB, replacing | 2 | **2.3** | **2.2** | 994 |
| PUT 4 MB, replacing | 3 | **3.2** | **4.2** | 8,520 |
| Cold GET 450 kB | 2.3 | 2.2 | **3.5** | 511 |
| Cold GET 4 MB | 2.8 | 2.7 | 2.5 | 3,316 |
| Either, warm | | 1.1 | | |
| Cold range of 4 kB; of 300 kB | 2.2 | 2.1; 2.2 | | 5; 340 |
| CopyObject, 450 kB or 4 MB | 2.3 | **3.2** | | 3 to 5 |
| Changing an object's tags; its ACL | 2 | **2.1**; 3.2 | | 30 |
| GET of an old version | | 2.1 | | |
| ListObjectVersions; ListParts; ListBuckets | | 3.3; 3.1; 2.2 | | |
| UploadPart 5 MiB | 3.5 | **4.6** | | 11,454 |
| UploadPartCopy 5 MiB | | 4.0 | | 6,047 |
| CompleteMultipartUpload | 4 | **4.2** | | 20 |
| CreateBucket | | 7.6 | | 16 |
| Changing a bucket's CORS; lifecycle; policy; first versioning | | 4.3; 5.3; 8.4; 11.1 | | 13 to 39 |

### Versions and uploads

These are of 0.6, by `bench operations` on wide lines, on a crowded machine. [The journal](../decisions/fewer-trips.md#what-it-gained) has the simulator's exact counts. The row above for a part of 5 MiB is still that of 0.4.

| Trips | Target | 0.6 | 0.5 |
|---|---|---|---|
| Versioned PUT 5 kB: first; second; of an old key | 2 | **2.1; 3.2; 3.2** | **3.1; 4.2; 7.8** |
| Versioned PUT of one block: first; second | 3 | 2.3; **4.4** | **5.0; 7.5** |
| DELETE of an old version | | 3.1 | 6.2 |
| UploadPart 5 kB | 2 | **2.1** | **3.1** |
| AbortMultipartUpload | | 4.2 | 11.9 |

## Large buckets

`bench large-bucket --objects 1000000` lists buckets of 256 shards on six sites, through their home. These are medians of five pages in one run on 6 cores. A trip is the wait of an empty listing, which varied from 130 to 220 ms.

| A page of 1,000 | Keys: kB, ms, trips | Folders: kB, ms, trips |
|---|---|---|
| Target | 150 kB, 1.5 trips | 300 kB, 3 trips |
| 10,000 dated names | 107, 254, **1.9** | 200, 379, 2.9 |
| 100,000 | 111, 137, 1.0 | 257, 483, **3.6** |
| A million | 88, 135, 0.6 | 279, 1,098, **5.0** |
| 100,000 hashed names | 83, 140, 1.1 | 231, 393, **3.04** |
| 100,000 nested names | 86, 141, 1.1 | 291, 541, **4.1** |
| 100,000 dated names, through a far site | **236**, 186, 1.1 | **792**, 754, **4.5** |

## What 0.5 costs

`run homes --nodes 24 --scale 0.04 --seconds 30 --until healthy --load-only --scratch /dev/shm`, three times each, alternately.
No request failed. The CPU was 3 to 17% higher in each pair of runs. Faults and real disks were not measured. [The journal](cost-of-the-fixes-of-0.5.md) has each run.

| About 1,535 requests a second | 0.5 | 0.4 |
|---|---|---|
| Small GET p99; small PUT p99, ms | 241 to 242; 244 to 245 | 241 to 242; 244 to 246 |
| Large PUT, median, ms | 100 to 102 | 95 to 103 |
| CPU for a request, µs | 1,364 to 1,606 | 1,243 to 1,461 |
| A node's memory, MiB | 105 to 106 | 98 to 99 |
| Bytes between sites for a request | 3,011 to 3,052 | 2,981 to 3,029 |

## What 0.4 costs

- Against 0.3, a small GET sends about 23 bytes more between sites, which loses a target that 0.3 met, and a PUT about 90 more.
- One large upload takes about 6% less of its line.
- At rest, GETs of keys that are being rewritten wait about a tenth of a trip longer.
- CPU for a request is up to 6% higher: 1,642 to 1,769 µs against 1,579 to 1,712 in the first table's load, side by side on another such machine.
  In `run peak --nodes 12 --scale 0.12 --until healthy --load-only` it is 820 to 895 against 842 to 875.

## Not measured again

[The history](benchmark-history.md#from-release-02-to-04) has the last figures for these, from older builds.

- 1,000 nodes: the whole peak, the worst 5 s and idle traffic.
- The whole of `peak` on 12 sites, and the highest load against Garage's. **Both missed their targets.**
- The whole peak of `homes` on one continent, **which missed its target when healthy and when healed**.
- [120 old desktops with 17,000 members and 9.6 million objects](the-target.md), also with dead nodes. **0.4 failed requests there even at a quarter of the peak,** and 547 keys had not settled after a move.
- Catching up on 40 million changes, a node with 10 million entries or changes of backlog, and the data that moves when 20 nodes join 120.
- The time until a member's request succeeds after its site is lost.
- Overload of a line, a disk or a processor. **The last two missed some targets.**
- The pace of expiry, deletion by force and splits, and a listing after a million deletions. **All but deletion missed their targets.**
- Six old desktops at full size, against fast disks.
- Twelve sites that contend for one key.

Builds with less optimisation measured [commits on a spinning disk](../decisions/commits-on-an-idle-disk.md) and clients outside the sites. Only the journal has those figures.

## What these figures do not show

- All links were emulated, and all machines virtual.
- The builds lack the tuning of `./run build`.
- The machines' speed varies by a factor of two from day to day, so compare CPU only within a row.

`./run bench` measures most of this again, and prints each figure beside its target.
