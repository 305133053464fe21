# Shorter queues on busy lines

**With a site cut or choked, `cobblenet`'s small p99 fell from 345–388 to 316–344 ms for GETs, and from 467–514 to 405–434 for PUTs. Members still wait for 54% of the lines, and the bar is 52.**

## The problem

After [the first changes](../runs/cobblenet-after-the-first-changes.md), the slowest 1% of requests waited 130 to 220 ms on lines. A traced run of `916cc127` showed why.

- **Downlinks overflowed,** and lost 0.2% of all packets, four times what the links lose. Uplinks hardly did. Nothing paced what came in: a window reacts after a round trip, when a block has arrived.
- **Uplinks were overrated** by 5 to 25%, so their budgets left no room.
- **Repair's rate swung between 7 and 60% of a line** within a second. It followed the last 400 ms of a random load, and showed on the line 300 ms later.
- **A PUT to a site that had just been cut off waited 0.6 to 1 s** before it asked the third replica, since a slow disk's sync is allowed six times its mean. That was a third of the slowest 1% in the cut.

## How the options were compared

The lab's waits were useless on a machine with three times as many busy threads as cores. So a throwaway model ran the real transport and the real gauge, capacity, budget and levels in simulated time, under `cobblenet`'s lines, distances and sizes.
It has no disks, hedges or admission, and its placement is fitted to one run. Its lines' loads, levels and overflows resembled the lab's. Each row is one run of 60 to 80 s, and the same settings differ by up to 8 ms.
**Undone** is the third copies that were not made, in % of all lines. Leaving one point more undone buys about 6 ms by itself, so compare rows with that in mind.

| Model, healthy | GET p99 | PUT p99 | Overflow on downlinks, % | Undone |
|---|---|---|---|---|
| Before | 319, 322 | 381, 385 | 0.13, 0.11 | 3.7 |
| Before, with two fifths more room for bursts | 307 | 369 | 0.06 | 5.6 |
| A limit in each ack, alone | 314 | 377 | 0.07 | 4.4 |
| **All of the first three changes below** | **294** | **358** | **0.01** | 5.7 |
| Those without the limit | 300 | 362 | 0.03 | 5.8 |
| Without the easing | 305 | 365 | 0.05 | 4.8 |
| Without the new estimate | 299 | 362 | 0.02 | 5.7 |
| No third copies at all: the floor | 271 | 324 | 0 | all |
| 120 nodes on whole lines, 30 s: before, and after | 273, 268 | 327, 320 | 0.01, 0 | 1.9, 2.5 |

So about half of the model's gain is bought with third copies. In the product, the bytes that reads no longer take pay for that while all is well.

## What changed

| Change | By itself | What it costs |
|---|---|---|
| **A limit in each ack.** One of members' blocks may take 40% of what small calls leave, and twice that after 86 kB. Repair's sources share its rate | See the model | 4 bytes an ack, and more acks: what no call explains rose from 2.8 to 3.5% of the lines |
| **Easing.** Repair's rate and that limit follow the budget over 2 s, but fall at once behind a queue | See the model | Third copies |
| **The estimate of a line's rate.** For a second, any higher load replaces the first guess. A queue ends a probe at once, and what only lengthened an uplink's queue does not count as carried | See the model. The three tests of known issue 130 that still failed now pass | |
| **Smaller promises on a full line.** Blocks are assured a quarter of it and not two fifths, and repair's tenth shrinks to a fiftieth as members go from 83 to 90% | Model at 1.25 times the peak: PUT p99 from 673 to 439, and overflow on uplinks from 0.7 to 0.08% | There, the p99 of large PUTs doubles |
| **A write heeds what reads have found.** It looks every 50 ms whether its replica has become a suspect | In the slowest 1% of PUTs with a site cut, `late replica` fell from 251–312 to 66–80 ms | A timer or two for each write |
| **A pressing write.** If the trip alone uses up its 200 ms, its commit begins as soon as no member waits for a seek | One crowded run, with a threshold of 150 ms: 6 ms off the mean commit, and 14 off Perth's median PUT | 4 commits a second on each disk at that threshold, which is why it is now 200 |
| **A far reader's own replica sends** while its disk's queue is shorter than the line is worth | 1.3% of the lines | About 3 seeks a second on each disk |
| **The site's cache has up to three quarters of the gateway's memory** to itself | It answers 12 to 17% of far reads, where it answered about 5 | Other reads hit 22% of the time and not 28 |
| A small block stays in a thin site whose holder is well | At most 0.4% of the lines | |
| Beyond 200 ms, a sender's extra distance counts five times | Not measured | |

The limit replaces nothing. The throttle still orders repair's fetches, and is all that holds back a sender of release 0.5.
The meter also counted replies to calls that get none. That was 0.4% of the lines, and **its correction is no gain.**

## Measured

`916cc127` and these changes on top of it took turns on an idle machine of 32 cores, untuned: `cobble-lab run cobblenet --scratch /dev/shm --load-only --set run.phases=healthy,cut,choked`.
Neither has the later changes to placement, admission and CPU. All new runs and the last old one ended with 20 s at 1.25 times the peak. No answer was wrong, and no run was void.

| | Before | After |
|---|---|---|
| Healthy: GET p99, ms | 362, 341, 384 | 305, 311, 307 |
| PUT p99 | 523, 438, 508 | 421, 400, 418 |
| GET and PUT p50 | 137–153, 205–219 | 116–117, 194 |
| Cut: GET p99 | 383, 368, 388 | 337, 337, 344 |
| PUT p99 | 492, 478, 514 | 405, 412, 428 |
| Choked: GET p99 | 357, 345, 361 | 316, 317, 328 |
| PUT p99 | 485, 467, 480 | 417, 415, 434 |
| Large PUT p99, cut | 1,342, 1,384, 1,576 | 1,441, 1,382, **1,818** |
| Large GET p99, choked | 724, 704, 717 | **765, 742, 809** |
| Awaited, % of the lines | 56.4, 56.5, 58.6 | 54.0, 53.7, 54.1 |
| Packets that overflowed, healthy, % | 0.21, 0.06, 0.31 | 0.03, 0.02, 0.01 |
| Third copies and repair, % of the lines: healthy | 22.6, 23.3, 22.2 | 22.6, 23.5, 23.6 |
| Cut | 18.6, 18.5, 18.2 | **18.3, 17.7, 17.5** |
| Choked | 20.7, 21.4, 20.6 | **18.8, 18.0, 16.9** |
| Late copies after the choke | 23,618, 20,249, 21,792 | **25,918, 25,986, 24,589** |
| Operations of the mean disk, and of the busiest | 114–117, 137–144 | **120–121, 141–144** |
| Failed just after the choke | 12, 24, 488 | 24, **1,620**, 4 |
| At 1.25 times the peak: failed | 108 | 0, 0, 0 |
| GET and PUT p99 | 1,255, 1,397 | 422–507, 586–647 |
| Large PUT p99 | 3,161 | **4,797, 4,954, 6,737** |

On fast disks 0.5.0 had 361 / 390 cut and 354 / 401 choked, so PUTs now take 14 to 38 ms longer. Fast disks were not run with these changes, and would gain too.
Twenty seconds do not show that 1.25 times the peak can last: blocks queue on the thinnest uplinks. A typical PUT still waits 63 ms for its commit. Twice as many commits would take 15 ms off that, and a fifth of the disk.

## What members still wait for

In % of all lines, from counters in a throwaway build. A vote is 217 bytes, of which 130 are the two packets' headers.

| Item | Now | Floor | What stands between |
|---|---|---|---|
| Small writes | 24.0 | 23 | A packet's 65 bytes, the vote and the confirmation |
| Blocks written | 11.4 | 10.5 | Probably the blocks for which none of 16 candidates has a replica in the writer's site |
| Blocks read | 4.2 | 3 | The same, for its readers |
| Votes: 6,770 a second | 5.2 | 3 | A vote of 140 bytes leaves 10 for the key and the stamp, which take 52. About 170 is possible if replicas find a key by its hash |
| Bodies for far readers | 7.0 | 5 | A cache of 768 KiB. Its best is about 6 |
| Bodies that a late third copy, a write in flight or a busy disk keeps from their usual sender | 1.9 | 0 | A late copy at home crosses with its first read, and then need not again |

Hedges are no excess: reads at home ask 1.008 other sites each. Shorter votes and a perfect cache would together just reach 52.

## Late copies after a peak

This is one run of `916cc127`, so without these changes: 100 s of the peak with the cut and the choke, and then 60 s at a quarter. Half of the nodes had caught up after 42 s, and 90% after 59. Of 23,600 late copies 736 were left, most in Reykjavik.
Its downlink was 90% full throughout, so **the line is the limit.** At that rate it needed about 70 s, and **ten minutes of peak need about 7 by arithmetic.** Ten minutes were not run.
In the model, which lacks the savings on reads, the changes leave a third more undone and take two fifths longer over it. That would be about 10 minutes.

The gauge of late copies learns of a gap 10 to 30 s late. By the bytes that repair then moved, the backlog was about twice what it showed.

## What failed

| Idea | Result in the model |
|---|---|
| Repair only in the gaps that the node's own small calls leave | 1 ms off the uplinks' queues, and as much on the downlinks', since repair came in bursts |
| Repair's rate in proportion to the queue | Nothing. A queue is over before the feedback arrives |
| All third copies by repair, which is paced | No more than the copies that it left undone explain |
| Loads averaged over 1.6 s and not 0.4 | The lines were underrated, and 8.9 was left undone |

**Our wrong guess** was that the missing limit on downlinks was the main cause. Alone it halved the overflows and hardly moved the p99.
