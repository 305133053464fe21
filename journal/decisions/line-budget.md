# A budget for each line

**The problem.** At [the whole peak](whole-peak.md), what members wait for fills the thin lines to 70%, and yet their queues leapt from 2 to 100 ms. Pacing by a shorter queue had not helped.

## What stood in the queues

A throwaway build (the branch `peak-trace`) logged every packet with its kind of call, and every call with its request. We replayed the packets through the lab's FIFO lines: once all, and once only small reads and writes,
which gives the floor. This is `homes --nodes 36 --shrink 0.5 --slow-motion 3.5` before any change, with Gdansk cut unless it says healthy. Loads are in % of the line.

| Line | Load | Queue p99, ms | Its floor | Level | In the tenths of a second over 110%: small calls, members' blocks, repair |
|---|---|---|---|---|---|
| Reykjavik, down | 98 | 98 | 8 | 14.7 | 68, 10, **40** |
| Athens, down | 96 | 74 | 5 | 14.5 | 63, 11, **47** |
| Montreal, down | 97 | 75 | 4 | 13.6 | 61, 15, **39** |
| Porto, up, healthy | 85 | 100 | 31 | 12.4 | 64, **59**, 17 |
| Pune, up, healthy | 88 | 100 | 14 | 12.1 | 75, **34**, 21 |
| Denver, up | 71 | 4 | 2 | 3.1 | none |

There were five causes.

1. **On downlinks, repair outranked members.** It took whatever kept the queue just long. That held the level at 14, so third copies were dropped and members' writes made detours, and repair fetched those copies into the room that they left.
2. **On thin uplinks, several members' blocks at once.** Each is over within its first window, so no window ever reacts.
3. **Parity latched.** After an overflow a line could pass for lossy, and that estimate stood still for as long as the line was busy. Parity then took 10 to 15% of it, both ways.
4. **A choked site was trusted again and again.** Its word that it is saturated lapsed after a second, and a site that is spared is seldom heard. Some 0.1% of requests waited a second for it.
5. **The test machine.** When it is short of CPU, the nodes stall and then send all at once, and the queues of nearly all lines leap in the same moment, wide ones too. One build took 1.24 trips in one run and 8.88 in the next,
   on shared cores. With data on a shared disk and a shrink of 0.35 it took 1.47, and 1.16 to 1.25 in memory at 0.5. Much of what earlier runs showed was this.

1.25% of small requests took over 1.1 trips in that run. Of those points, 0.47 were queues, 0.42 hedges after a late call (most in the second of the cut), 0.11 a second trip, 0.11 the machine or a relay, and 0.09 a lost packet.

## The design

Delay is a poor signal for a line that should be 85% full: a wide line has no queue at 95%, and a full buffer soon after 105%. Load is a good one, but it needs the line's rate and the whole site's traffic.

- **The rate** is what gets through while even the quickest packets from every site meet a queue. In the traces, most lines had it to within a tenth two seconds after their first overflow. A thin uplink was once a quarter too low.
- **The nodes tell each other their loads** over the LAN, ten times a second or less, and each works out the same budget.
- **Small calls get room to spare.** For random arrivals of about 8 kB, that is their share of the line times 4 Mbit/s whatever its rate, and we add 15% of their load.
- **The transport spaces out blocks and repair** on the uplink, over all sessions. On the downlink, repair asks for no more than its rate.
- **The level follows the load.** Third copies give way until repair has its tenth. Bodies are relayed once nearly all of those are gone, and writes make detours only if members alone fill 85%.

| Option | |
|---|---|
| A target of 10 or 5 ms for the queue | [Failed](whole-peak.md#what-failed-pacing-by-a-queue-of-10-ms) |
| An imaginary queue at 90% of the rate, as for an operator's cap | It would drive the same controllers, which double in a second and so overshoot a margin of 10%. Not built |
| Credit that a receiver grants for members' blocks | A trip more for each. Not built, so bursts of blocks remain on the two thinnest downlinks: 45 to 98 ms at the p99, shrunk to a half |
| The operator states the rate | Homes share their lines, and few know it. Not built |
| **A measured rate and a shared budget** | Built |

## What it gains

Small GET/PUT p99 in trips. `3bf67bf8` against the same with this, alternately on 32 idle cores, untuned: `homes --nodes 48 --slow-motion 2.2 --seconds 12 --load-only --scratch /dev/shm`.
That is the whole peak on lines of their full size. No run failed a request or gave a wrong answer. Slow motion says nothing about CPU, and `--load-only` checks no convergence.

| | Healthy | Cut | Healed | Choked | Healthy PUT p50, ms | Choked PUT p99.9, ms |
|---|---|---|---|---|---|---|
| Without | 1.07/1.13 | 0.97/1.02 | 1.07/1.18 | 1.04/1.10 | 115 | 1,126 |
| | 1.09/1.13 | 0.97/1.00 | 1.14/1.22 | 1.06/**1.16** | 115 | 1,167 |
| | 1.07/1.13 | 0.95/0.99 | 1.07/1.19 | 1.04/1.08 | 114 | 1,119 |
| With | 1.00/1.03 | 0.94/0.96 | 1.16/1.19 | 0.99/1.02 | 87 | 376 |
| | 1.01/1.05 | 0.94/0.95 | 1.16/1.19 | 0.97/1.01 | 95 | 371 |
| | 1.00/1.04 | 0.95/0.98 | 1.20/**1.29** | 0.97/1.00 | 89 | 349 |

**The budget by itself,** with causes 3 and 4 mended on both sides, in one run each at a shrink of 0.5: healthy from 1.16/1.27 to 1.04/1.07, and choked from 1.07/1.13 to 1.04/1.07. That includes the later relays.
With two fifths more room for small calls it gave the same. We have no figure for the mend of 3 or 4 alone.

**It made the healed phase worse.** We took the reasons to be that lines now carry more third copies when the surge comes, and that the returning site had lost its budget. So a line that is cut now keeps its level and
its budget, and the level rises five times faster behind a long queue.

With those two, and `photos` running beside it on the same machine, again no request failed. The world map's choked phase was not run again, and we have no run of the continent without the budget.

| | Healthy | Cut | Healed | Choked |
|---|---|---|---|---|
| World | 1.01/1.03 | 0.94/0.96 | 1.05/1.08 | |
| | 1.00/1.03 | 0.95/0.96 | 1.04/1.05 | |
| | 1.08/1.11 | 0.95/0.96 | 1.04/1.06 | |
| Continent, phases of 10 s | 1.15/1.18 | 0.83/0.83 | **1.35/1.38** | 0.80/0.81 |
| | 1.14/1.17 | 0.81/0.82 | **1.32/1.35** | 0.80/0.82 |
| | **1.31/1.32** | 0.82/0.84 | **1.32/1.36** | 0.81/0.82 |

The continent's trip is 205 ms when healthy and 229 when healed, and its waits are about 240 at best, so the bar leaves 15 and 45 ms. We did not trace its misses. A shrunk run of it on a busy machine failed 81,218 requests, which we put down to a lack of CPU.

The level can overshoot. Two tests of a model line miss their bounds, and are marked as known issue 130: writes make detours for 2.3% of the time where they should make none, and a shared line's queue is long for 1.2% and not 1%.

## What we got wrong

- **The level fell as fast as it rose.** On Reykjavik's downlink a level is 12% of the line, and it swung every three seconds.
- **We forgot a rate once the line had carried a quarter more.** Blocks that had piled up behind a low estimate then left at once, and overflowed the line.
- **A queue that the home's other traffic makes** looks like a rate that falls with every cut. So a budget ends when a queue has stood for five seconds in spite of it.

## What it costs

No trip, no sync and no byte on the WAN. On a busy line each node sends its neighbours up to 70 packets a second, and each packet between sites takes one more lock. CPU for a request stayed within the runs' range.

In three alternate runs of `photos --nodes 24 --seconds 30 --until cut`, small requests' p99 and the photos' medians stayed about as they were. **With a site cut, the photos' p99 rose:** uploads from between 1.6 and 2.0 s to between 2.6 and 3.3,
and downloads from between 1.3 and 1.5 to between 1.5 and 1.9. Healthy uploads went from between 2.0 and 4.4 to between 1.7 and 2.2. For uploads that is the fourth or fifth slowest, and we did not trace it.
We have no undisturbed run of a catch-up, a refill or `lines`.

**It replaces no code.** While there is a budget it stands in for the level's and repair's rules of delay. But those still serve a line whose rate is unknown, one that is choked, and one with under 15% of small calls, as in
`photos` or a catch-up. The line's admission still goes by the order of arrival, and not by the request's priority.

## Against release 0.3

`f7d41da` against `3936f8b`, alternately on 32 idle cores, with the first command above. No run gave a wrong answer, and CPU for a request was the same, at 1,040 to 1,210 µs.

| | Healthy | Cut | Healed | Choked | Worst p99.9, ms | Failed, all in the warm-up |
|---|---|---|---|---|---|---|
| Old | 1.13/1.27 | 1.02/1.09 | 1.45/1.72 | 1.11/1.31 | 1,544 | 1,515 |
| | 1.17/1.28 | 1.01/1.10 | 1.51/1.93 | 1.23/1.32 | 1,303 | 0 |
| | 1.17/1.30 | 1.04/1.11 | 1.53/1.86 | 1.12/1.21 | 1,178 | 3,243 |
| New | 1.01/1.04 | 0.94/0.96 | 1.05/1.08 | 1.00/1.04 | 458 | 0 |
| | 1.02/1.04 | 0.94/0.95 | 1.05/1.06 | 0.97/1.00 | 426 | 0 |
| | 1.00/1.04 | 0.94/0.96 | 1.06/1.12 | 0.97/1.01 | 585 | 0 |

So on this rig 0.3 comes near the bars too. Most of the step from the shrunk runs' 2 to 7 trips is the rig's, and not the product's.

## A second look at photos, `lines` and known issue 130

Nothing here changed the product. "New" is `149164c`. All runs had `--load-only --scratch /dev/shm`, and none that ended gave a wrong answer.

**`lines` met its bar at full size, in one run** on the world map: `lines --nodes 36 --scale 0.5 --seconds 10 --slow-motion 3.5`. Small GET/PUT p99 was 1.14/1.18 trips healthy, 1.08/1.10 cut, 1.16/1.17 healed and 1.15/1.11 choked,
and no request failed at a connected site. The [3.3 trips](whole-peak.md#a-small-sites-buckets-were-not-at-home) were measured on shrunk lines and before the budget, and we do not know which of the two made the difference.
Porto's downlink is still 91% full with a site cut, and its members' p99 is 493 ms.

**The photos' tail is not settled.** These are waits over 16 kB with a site cut, in ms, on 24 nodes. Each row pools three runs.

| | Build | PUT p50 | p99 | GET p50 | p99 |
|---|---|---|---|---|---|
| A cut of 30 s, all six runs side by side on 14 cores | `f7d41da` | 563 | 2,816 | 209 | 1,995 |
| | New | 404 | 2,526 | 212 | 1,633 |
| A cut of 120 s, in turn on two cores that compilers shared | `f7d41da` | 592 | 4,107 | 218 | 2,196 |
| | New, at opt-level 1 | 1,077 | **22,852** | 391 | **7,575** |
| | The same, and any block overtakes a longer one | 735 | 6,460 | 292 | 4,108 |
| | Instead, two whole blocks at a time for each node | 813 | 8,552 | 307 | 4,385 |

With like builds under one load, the rise of the p99 did not repeat, although downloads' p99.7 rose from 2.5 to 3.4 s. The second series was badly set up: its builds differ in optimisation, and the cores' other load varied.
In its second row one run was void, and **another failed 12 requests** at connected sites, which we did not trace. It cannot rank the two variants, so neither was kept. But every new row is worse than the old,
so the new code may suffer more from a lack of CPU. That needs runs of like builds on starved cores.

In the first series, most of the slowest uploads began in a thin site beside a backup's part. In the one spell that we followed, Porto sent 15.7 MB of members' blocks in 7 s, which is 90% of its line.
The part's five blocks each take a flow's share of that. A photo of 103 kB took over 2 s, probably because only blocks of up to 64 fragments overtake a longer one to the same node.

**Known issue 130 comes from the line's estimated rate,** as a log of each tick of the two tests shows.

- The first estimate is the load at the first long queue. That load is a mean over 400 ms, most of them before the line was full, and it lacks the neighbours' reports. On a line of 20 Mbit/s the estimate began at 1.2,
  and had reached 10.2 when the queue ended. Members then seemed to fill 96% of the line and not 55%, and made detours for 13 s.
- On the shared line, the long queue is the probe's own. The estimate had risen to 1.22 times the rate when a queue stood, and it settles over half a second, in which the queue grew to 44 ms.

The mends to try are never to estimate less than the line has just carried without a queue, and to end a probe at once when a queue stands. Neither was built.

The continent's misses are still untraced. Our one run of it, slowed by 6.3 on twelve cores, gave no report within its five minutes.
