# The target of 0.6, once, whole

[`cobblenet` passes](cobblenet-passes.md), but it has a fifth of the nodes, lines and load, and 144 members. [The last runs at full size](where-the-time-goes.md) had 720 members and no dead node.
They failed requests after a choke, and their PUTs missed the bar. One machine of 32 cores cannot carry the whole peak on slow disks.

## The question

**Do 120 old desktops behind 12 home lines carry the whole peak for 40,000 members?** They run healthy, with a site cut, healed, with a site choked, with a dead node and then a site away, and while 20 nodes are added.
The bar is no failed request, no wrong answer, replicas that converge, and a small p99 within 1.1 trips and 120 ms with a site cut or choked.

The same run also shows how long 40,000 accounts and buckets take to make, how evenly they are placed (known issue 1260), what fails at 1.25 times the peak, and when late copies, stand-ins and a move end.

The smallest rig that can answer it has about 38 machines of 8 cores. With 29, and five nodes on most, packets were late and the waits void.
First, on four small machines: does `testing/fleet` find its tools there, and hold their clocks together?

The first run's waits were void, since hosts withheld up to 60% of some machines' time. So the question is still open, and a second run asks it in slow motion, on 31 machines.
A third asks it of the program after the later changes to moves, disks and CPU, which may change the answer.

## The answer

**Yes with time slowed, and not shown in real time.** The last run passed every gate, with processors that seemed twice as fast as they are. No run was on time by the lab's rule, which allows 0.5% of packets to be late.
Late packets should only lengthen waits, so the figures that meet the bar probably stand.

| | A | B | C |
|---|---|---|---|
| The nodes | `15418f02` | `15418f02` | `437a9220` |
| Time slowed by | 1 | 2.5 | 2 |
| Buckets made | the busiest first | the busiest first | **in a shuffled order** |
| Machines of 8 cores, with the judge's | 38 | 31 | 34 |
| The most that a host took in a phase | 63% | 66% | 60% |
| Packets over 5 ms late | 3.5 to 17.0% | 1.2 to 3.4% | 2.1 to 5.4% |
| Seconds of load | 860 | 770 | 558 |
| Wrong answers, with the last reads | 0 of 26.4 million | 0 of 24.0 million | 0 of 18.6 million |
| Failed at connected sites | **6,971** | **1** | 0 |
| Keys at the end, and those whose replicas differ | 5.5 million; [4,318, by the lab's count](#what-failed) | 5.1 million; 0 | 4.3 million; 0 |
| Members whose buckets got new objects, of 40,008 | 17,871 | 16,913 | 14,594 |

All had 1.5 million objects at first, of which the load reads 600,000, and `cobblenet`'s caches of 3 MiB after one round of warming. A request picks among all of a home's buckets by Zipf's law, so most members sent nothing.

| Small GET and PUT p99, ms | Bar | A | B | C |
|---|---|---|---|---|
| Healthy | | 374; 497 | 294; 384 | 299; 385 |
| Gdansk cut | 450 | 400; **537** | 310; 378 | 317; 397 |
| Healed | | 499; 641 | 309; 392 | 320; 410 |
| Montreal choked | 416 | **1,293; 1,628** | 307; 405 | 317; 406 |
| Just after the choke | | 462; 562 | 315; 427 | 408; 510 |
| 1.25 times the peak | | 1,142; 1,209 | 616; 769 | 477; 645 |
| A node in Lyon dies | | 459; 570 | 317; 406 | 314; 402 |
| A quarter of the peak | | 305; 380 | 268; 312 | 272; 314 |
| Its stand-ins have finished, and Gdansk is cut | 450 | 336; 410 | 316; 392 | 312; 395 |
| Healed, and 20 nodes join | | 345; 450 | 336; 441 | 348; 476 |
| They enter the layout | | 403; 539 | 343; 518 | 356; 527 |
| The move goes on, at a quarter | | 306; 461 | 284; 515 | 295; 470 |

**The choked PUTs meet their bar by only 10 ms.** In the moves of B and C the PUT p99 is 1.35 to 1.37 times the healthy one, where `cobblenet` asks for 1.25.
[What the requests waited for, and which nodes were last](where-the-time-goes.md#with-40000-members), is beside the earlier runs.

| Seconds | A | B | C |
|---|---|---|---|
| 40,008 accounts, each with a key and a quota. None was refused | 107 | 101 | 56, with 1,920 at once and not 960 |
| Their buckets | 67 | 61 | 61 |
| Stand-ins for about 100 partitions: half, 90%, all | 15, 82, 163 | 17, 62, 89 | 8, 28, 53 |
| The entries of 1,740 moving partitions: half, 90%, all | 81, 120, 208 | 76, 110, 162 | 50, 82, over 131 |
| Partitions still moving at the end, blocks included | 86 after 256 | 219 after 197 | 374 after 131 |

Members were made on fast disks and wide lines. The stand-ins had 5 to 18 s at the peak and the move 36 to 56, and the rest at a quarter. **No move ended under load.** C's store was smaller by then, so its times do not show what the changes to moves gain.
With the limits lifted and the dead node back, all was settled 30 to 36 s after the load.

## What failed

**A's failures came in five bursts of 2 to 9 s,** each on a machine that lost 35 to 55% of its time, or behind such a machine's router. The largest was 5,727 requests, when Gdansk's router fell 50 to 94 ms behind while Montreal was choked.
Some requests of other sites then waited for 20 s, although Gdansk was well again after five. That is known issue 1521. The other bursts were 505 at 1.25 times the peak, 609 as the stand-ins began, and 130 at a quarter of the peak.
B and C had none of them, but they also had more CPU, so we cannot say that a slow processor would do no harm.

**B's one failure is the store's.** A GET of 16.5 kB got 503 after 435 ms, at a quarter of the peak and 82 s into the move. Lyon's disks were 82 to 95% busy, and its machines lost 0 to 5%. It was not traced, and is known issue 1500.

**A's 4,318 keys lay in nine buckets that moved to new shards** while the replicas were inspected. Each had three equal live replicas, and three more entries for the old shards, where a move leaves tombstones.
`testing/fleet` now inspects such a bucket again, and then counts only its live entries. That would miss tombstones that differ from each other. B and C needed no second inspection.

## Where the buckets lay

| % | Of the nodes | Of the replicas of the load's new objects: A | B | C |
|---|---|---|---|---|
| Lyon | 11.4 | **15.5** | **15.6** | 12.8 |
| Gdansk | 11.4 | **16.2** | **15.9** | 13.3 |
| Denver | 11.4 | 10.4 | 10.4 | 12.2 |
| Montreal | 10.7 | 10.8 | 10.7 | 11.2 |
| Osaka | 10.7 | 9.8 | 10.2 | 11.6 |
| Perth | 10.7 | 8.0 | 7.8 | 9.4 |
| Athens | 9.3 | 10.5 | 10.6 | 9.4 |
| Reykjavik | 7.9 | 8.4 | 8.4 | 8.4 |
| Pune | 5.7 | 5.4 | 5.5 | 5.4 |
| Recife | 5.0 | 2.6 | 2.7 | 3.5 |
| Porto | 2.9 | 1.1 | 1.1 | 1.4 |
| Nairobi | 2.9 | 1.4 | 1.2 | 1.3 |

These are from after the move. The lab gives its lowest bucket numbers most of the traffic, and A and B made those in the first seconds, when no bucket sees another (known issue 1260).
Lyon's busiest disk was then 96 to 100% busy in every phase at the peak. **C steps round that issue by its shuffled order, which is a change of the load and no gain of the store.** Its busiest disk did 142 operations while healthy, and not 148. The p99 was no better.

## Other things that the runs showed

- **Late copies grow by about 1,000 a second at the plain peak,** with cuts and chokes among it. A healed site catches up only once the load falls.
- **Montreal's own members wait 660 to 1,070 ms in the gateway** just after its choke, in the slowest 1% of all requests.
- **Twenty newcomers take 4 to 5% of all lines for half a minute,** in the call `Missing`. That is probably the members' records, which their own sites hold too.
- **A stand-in reports late blocks for as long as the node is dead:** about 700 on one node in A, with an age of 0.
- A node has 220 to 305 MiB on average with all these members. A request costs 1.3 to 1.7 ms of CPU while all is well, and 0.9 in `cobblenet`. The starved machines explain an unknown part of that.

## The rig, and our wrong guesses

[`testing/fleet`](../../testing/fleet/README.md) ran all of it, on virtual machines with AMD EPYC processors, in 545 core-hours. A trial on four small ones passed. B and C set shorter phases with `run.phases`, and a `load.fill_per_s` of 40,000 and 36,000.
The judge allowed the clocks to differ by 17 to 18 ms. C's nodes lack only four later changes, to restores, the verdict of safety, listings among deletions and a text of `doctor`.

- **We expected a probe to find the good machines.** We kept the best 38 of 70. The one that had lost 0.4% then lost 47% while all was well. A machine's loss over a whole run says a little more, and chose those of B and C.
- **We expected more machines to keep the routers on time.** They were only 30% busy, and later than the 29 had been. Slow motion helped, and was not enough for the lab's rule.
- **We took A's nine buckets for moves in progress,** and expected a later inspection to find them settled. Their tombstones stay.
- **The judge's machine gave up on B after half an hour,** since it waited for all phases at once. We started its part again 45 s later, in the last phase, and no record was lost. Clocks went unsteered meanwhile. It now waits for each phase.

Not run: machines that have their processors, a store of real size, warm caches, the turning drive, photos, and restarts in turn.
