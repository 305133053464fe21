# Cobblenet after the first changes of 0.6

**No run gave a wrong answer. Failures fell from about 95,000 a run to between 53 and 1,082, so every run still misses the gate.**
What is left fails just after a choke, or while nodes restart.

## Before and after, in turn

Before is `2067e767`, which carries the peak as [0.5.0](cobblenet-0.5.md) does. After is `4084c86a`, with [the home as the sender](../decisions/senders.md),
[fewer operations on a strained disk](../decisions/strained-disks.md) and [moves that copy first](../decisions/copy-first.md). Each ran under the lab of its own commit, with the same pinned scenario.
They were built with `cargo build --release`, without the tuning of `./run build`, and took turns on an idle virtual machine with 32 cores of AMD EPYC. Caches were cold, time was not slowed, and no reported phase was void.

| Run, in order | Options of `run cobblenet --scratch /dev/shm` | Requests | Failed in all | Of them in `unchoked` |
|---|---|---|---|---|
| Before 1 | `--load-only --set run.phases=healthy,cut,choked,growing` | 1,267,687 | 97,713 | 7,128 |
| After 1 | the same without `--load-only`. The replicas converged after 113 s | 1,626,857 | 53 | 53 |
| Before 2 | as Before 1 | 1,266,851 | 93,390 | 7,123 |
| After 2 | as Before 1 | 1,268,246 | 647 | 647 |
| Before 3 | as Before 1 | 1,269,382 | 94,603 | 6,513 |
| After 3 | `--load-only`, so with photos and restarts | 3,418,396 | 1,082 | up to 73 |

Only the end of each report was kept. After 3 failed 73 requests in phases of preparation, and the lines that were kept name `unchoked`.

Waits are small GET and PUT p99 in ms, where a dash means that over 1% of them failed. Disk operations and misses are a second, and CPU is in µs for a request.

| Run | Phase | Failed | % | GET | PUT | Mean disk | Busiest | Misses | Awaited, % | CPU | Late copies |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before 1 | healthy | 5,967 | 3.91 | - | 2,904 | 147 | 149 | 100 | 72 | 1,165 | 6,782 |
| | cut | 4,459 | 3.29 | - | 1,328 | 132 | 149 | 88 | 60 | 1,071 | 9,522 |
| | healed | 6,373 | 4.20 | - | - | 146 | 149 | 103 | 70 | 1,252 | 29,111 |
| | choked | 4,500 | 3.28 | - | - | 139 | 149 | 92 | 64 | 1,142 | 38,395 |
| | growing | 61,930 | 20.19 | - | - | 143 | 149 | 85 | 72 | 1,382 | 78,377 |
| Before 2 | healthy | 6,480 | 4.22 | - | - | 147 | 149 | 102 | 72 | 1,131 | 9,767 |
| | cut | 4,610 | 3.41 | - | 1,017 | 134 | 149 | 88 | 61 | 1,063 | 12,897 |
| | healed | 5,324 | 3.51 | - | 2,056 | 147 | 149 | 104 | 69 | 1,159 | 21,098 |
| | choked | 3,741 | 2.73 | - | - | 139 | 149 | 93 | 63 | 1,059 | 30,436 |
| | growing | 59,314 | 19.33 | - | - | 143 | 149 | 86 | 73 | 1,363 | 74,088 |
| Before 3 | healthy | 6,927 | 4.51 | - | - | 148 | 149 | 101 | 72 | 1,135 | 8,165 |
| | cut | 4,498 | 3.32 | - | 2,047 | 132 | 150 | 90 | 59 | 1,012 | 12,800 |
| | healed | 6,770 | 4.48 | - | - | 147 | 149 | 104 | 69 | 1,133 | 19,532 |
| | choked | 3,304 | 2.41 | - | 2,123 | 140 | 149 | 95 | 63 | 1,044 | 38,063 |
| | growing | 59,695 | 19.37 | - | - | 143 | 150 | 87 | 71 | 1,207 | 66,861 |
| After 1 | healthy | 0 | 0 | 370 | 494 | 117 | 142 | 80 | 56 | 1,187 | 4,424 |
| | cut | 0 | 0 | 373 | 479 | 100 | 141 | 72 | 50 | 1,039 | 8,221 |
| | healed | 0 | 0 | 368 | 485 | 114 | 141 | 81 | 55 | 1,140 | 17,323 |
| | choked | 0 | 0 | 362 | 498 | 106 | 138 | 74 | 52 | 1,116 | 20,270 |
| | growing | 0 | 0 | 384 | 502 | 108 | 145 | 71 | 58 | 1,234 | 43,563 |
| After 2 | healthy | 0 | 0 | 359 | 465 | 115 | 137 | 79 | 57 | 1,205 | 3,124 |
| | cut | 0 | 0 | 383 | 487 | 101 | 141 | 72 | 50 | 1,012 | 7,846 |
| | healed | 0 | 0 | 377 | 531 | 114 | 137 | 80 | 55 | 1,193 | 18,554 |
| | choked | 0 | 0 | 349 | 450 | 105 | 143 | 74 | 50 | 1,076 | 23,319 |
| | growing | 0 | 0 | 393 | 527 | 110 | 144 | 71 | 57 | 1,166 | 39,727 |
| After 3 | healthy | 0 | 0 | 365 | 488 | 114 | 143 | 79 | 56 | 1,165 | 3,356 |
| | cut | 0 | 0 | 367 | 479 | 102 | 141 | 72 | 50 | 1,012 | 8,180 |
| | healed | 0 | 0 | 381 | 512 | 115 | 139 | 82 | 56 | 1,130 | 17,821 |
| | choked | 0 | 0 | 362 | 488 | 105 | 146 | 74 | 50 | 1,007 | 22,325 |
| | photos | 0 | 0 | 483 | 641 | 117 | 143 | 83 | 68 | 1,178 | 35,509 |
| | restarting | 1,009 | 0.05 | 566 | 684 | 116 | 142 | 85 | 60 | 1,178 | 99,710 |
| | growing | 0 | 0 | 444 | 571 | 108 | 145 | 71 | 58 | 1,214 | 119,881 |

In After 3 all 24 nodes restarted, in 5.5 s each and 8.8 s at most.

| 40 s of `growing`, in which 458 of 1,024 partitions are to move | Before 1, 2, 3 | After 1, 2, 3 |
|---|---|---|
| The most that needed both quorums | 458 in each | 20 in each |
| Their entries had moved | not reported | 47, 31, 42 |
| Wholly moved | 3 in each | 0, 1, 2 |
| Small GET p99, over that when healthy | | 1.04, 1.09, 1.22 |
| Small PUT p99, likewise | | 1.02, 1.13, 1.17 |

## Single runs of earlier builds

These ran once each on the same kind of idle machine. Home is `dc9d984f`, in which the home's replica sends the bodies. Commits is that with the changes to strained disks and [commits of one sync](../decisions/commits-of-one-sync.md).
A blank was not recorded. Operations, shares and CPU are of `healthy`.

| Caches, disks | Build | GET / PUT p99: healthy | Cut | Choked | Mean disk | Busiest | Awaited, % | CPU |
|---|---|---|---|---|---|---|---|---|
| Cold | Home | 703 / 567 | 1,035 / 729 | 996 / 673 | 146 | 149 | 58.5 | 1,150 |
| | Commits | 370 / 484 | 388 / 533 | 382 / 560 | 115 | 143 | 56.6 | 1,315 |
| Warm | Home | 365 / 519 | | 370 / 550 | 141 | | | 1,026 |
| | Commits | 362 / 466 | | 343 / 437 | 81 | 103 | | 1,152 |
| Warm, 7,200 rpm, only `healthy` | Home | 581 / 943 | | | 113 | | | 1,170 |
| | Commits | 350 / 499 | | | 79 | | | 1,153 |

No request failed in these phases. **All four runs with a choke failed 779 to 1,902 requests just after it.**

## What the runs show

- **The home as the sender ends the failures, and the commits end the long waits.** With the first alone the disks are still full, and GETs take up to a second.
- **With a site cut or choked, GETs wait at most 22 ms longer than on fast disks, and PUTs 49 to 97 ms.** The reference is one run of 0.5.0: 361 / 390 cut, and 354 / 401 choked.
  The single cold run of Commits was worse, with PUTs 143 and 159 ms longer.
- **The refusals after a choke are fewer, and [not mended](../decisions/after-a-choke.md#it-was-not-mended).** `4084c86a` was meant to end them. It failed 53, 647 and up to 73 here, and 810 and 745 on a crowded machine.
- **Restarts still fail requests:** 0.05%, where 0.5.0 failed 5.9%. Their cause was not traced in this run. [An earlier one](../decisions/senders.md#photos-and-restarts) failed them while one of a site's two nodes was away.
- **A move no longer fails requests, but is slow at the peak:** about one partition a second. None was run to its end under load.
- **The busiest cold disk is still 91 to 97% busy,** so it has little room for more.
- **CPU did not fall.** While healthy it was 2, 7 and 3% higher in the three pairs.
- **Late copies still pile up at the peak,** to 120,000 in the longest run. How soon a quieter time makes them was not measured.
