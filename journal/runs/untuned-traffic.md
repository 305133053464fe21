# Cobblenet under traffic that it was not tuned to

**No answer was wrong. Requests failed in bursts of 1.5 and 2 times the peak, and with 40% of requests away from home.** The bursts failed more than the lines explain.

Each row is one run of `15418f02`, untuned, with `cobble-lab run cobblenet --scratch /dev/shm --load-only`. Waits are the small GET and PUT p99, in ms.

| On an idle machine of 32 cores | Failed | Healthy | Cut | Healed | Choked | Mean disk, busiest |
|---|---|---|---|---|---|---|
| `links.map=continent` | 0 | 341 / 451 | 361 / 473 | 356 / 462 | 349 / 421 | the busiest 148 |
| `run.disks=7200rpm run.caches=warm` | 0 | 305 / 454 | 328 / 426 | 309 / 422 | 314 / 441 | 86, 100 |
| `run.peak=1.25` | 0 | 464 / 601 | 436 / 556 | 496 / 667 | 404 / 550 | 135, 148 |

The continent is no faster than the world, since its busiest disk is full.

| On 14 cores of a crowded machine, 15 to 20 s while healthy | Failed | Waits | Awaited, % | |
|---|---|---|---|---|
| `load.buckets=12`: one bucket for each site | 0 | 322 / 430 | 55 | as with 144 buckets |
| `load.versioned_keys=2000 load.versioned_per_s=100` | 0 | 336 / 514 | 55 | Over half of the slowest PUTs add a version, which takes two or three trips |
| `load.home_share=0.6` | **0.83%** | 1,692 / 1,988 | 80 | below |
| Twice the peak for 3 s, and 1.5 times for 8 s | **14,930** | | 96, 78 | [traced](../decisions/bursts.md) |

So versions were not why [a crowded run](cobblenet-after-the-new-admission.md) failed 18% while healthy. The connections that starved nodes closed were [bug 1520](../bugs/bug-1520-members-taken-for-strangers.md).
Cores four fifths busy were not run again.

**Away from home, the thinnest lines are the limit.** With 40% of requests away, reads take 30% of all lines and not 15, and block reads 9 and not 4. Members then wait for 80% of all lines.
Reykjavik has the most requests for its rate, and at the usual traffic its members wait for 1.3 times the mean share. That would be over 100%. Its uplink was 99% full, and it refused 11% of its members' requests.

## Late copies after a peak

With [the changes for bursts](../decisions/bursts.md), `run.phases=healthy:120,ebb:130` left 30,592 late copies. At a quarter of the peak half of the nodes had made theirs after 50 s, 90% after 78, and **all after 123 s**.
The last was in Reykjavik, whose downlink was 84% full. So the ebb needs about as long as the peak has lasted, and **ten minutes of peak about ten**, where the bar is 15. That is one run at a fifth of the length, and a straight line from it.

## Why restarts lengthen the p99

A traced run with `restarting:70` restarted 19 nodes. Its p99 was 539 / 608 ms, against 325 / 446 when healthy. The whole phase lasts 240 s, and most of that has no restart. None of this is mended.

| Of the slowest 1% of GETs | Cause |
|---|---|
| 34%, in Recife | It has one node, which has forgotten the line's rate when it comes back. Blocks and repair then overflow the line, and admission holds members back for 5 s. A site of several nodes gets that rate from the others |
| 26%, in Reykjavik | One of its two nodes was away, so half of its bodies came from other sites. Reads took up to 7.6 of the downlink's 12 Mbit/s, where they usually take 3 |
| Most of the rest | The members of whichever site had a node away, and who need two other sites |

Both of the first come of the scenario's small sites. At full size a site has 3 to 14 nodes.

## What members wait for

It is still 54 to 55% of the lines, and the bar is 52. We counted again what could go, and built none of it.

| Idea | Points | Why not more |
|---|---|---|
| Shorter votes | 0.7 | Of about 220 bytes, 130 are the packets' headers and 45 the key. Packing the flags and leaving out a stamp that the gateway knows saves 30 at most |
| A cache for far readers that always keeps the busiest keys | 0.7 | 576 KiB on each of two nodes hold 32 keys of each other home, which get 24% of far reads. It answers 12 to 17% now |
| More candidates for a block | 0 | There are 64, and not 16 as [we had written](../decisions/short-queues.md#what-members-still-wait-for). What lies above the floor is the packets' headers |
| Never leaving out a home's third copy | 0.4 | The same bytes would only count as a copy |
