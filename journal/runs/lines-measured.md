# Home lines, measured

What [homes](../decisions/homes.md), [near blocks](../decisions/near-blocks.md) and the care for [thin lines](../decisions/thin-lines.md) come to together, and which of their heuristics pay.
No run gave a wrong answer. Builds are untuned. Pairs of figures are GET and PUT. The clients sit inside the sites: in life members' own
downloads cross the same lines, which then carry less than this.

**The machines were shared with others, and that decides many runs.** Half the peak keeps about 25 of 32 cores busy. *Stolen* is the time for which the cores together
waited for their host. When it is long, packets leave in bursts, lines overflow at 85% of their rate, and sites refuse requests. A *shrunk* run has load and
lines scaled down alike, on 8 cores. Its packets take longer on a line, so its waits are worse than at full size.

## `lines` at half the peak

32 cores, full size. Small p99, in trips. The bar is 1.25 with a site cut or choked, and no failed request.

| Map, nodes, phases | Commit | Healthy | Cut | Healed | Choked | Failed | Stolen, s |
|---|---|---|---|---|---|---|---|
| World, 60, 15 s | `265f416` | 1.24, 1.27 | 1.07, 1.08 | 1.35, 1.26 (void) | 1.17, 1.13 (void) | 0 | 3 |
| World, 48, 30 s | `265f416` | 1.37, 1.70 | 1.08, 1.09 | 1.46, 1.50 | **1.52, 2.01** | **2** | 309 |
| Continent, 60, 12 s | `265f416` | 1.39, 1.49 | 0.83, 0.98 | 1.29, 1.29 | 0.82, 0.83 | 0 | 10 |
| World, 60, 12 s | `804e34d` | 1.56, 2.03 | 1.12, 1.17 | 1.46, 1.55 | 1.16, 1.12 | 0 | 70 |
| Continent, 60, 12 s | `804e34d` | 1.41, 1.52 | 0.85, 0.98 | 1.26, 1.26 | 0.82, 0.83 | **1, in the warm-up** | 5 |

That one GET came in the second in which the load begins with empty caches. We suspect `804e34d`, which gives up old requests as soon as a line looks saturated,
and not only once another has been refused. We have not confirmed it. With every site up, the p99 is mostly over 1.25 trips, since the lines then carry a quarter more.

At `265f416` the replicas agreed 20 to 40 s after the load, so the thinnest sites still fall behind with their third copies for as long as it lasts.

**Three quarters is out of reach.** We counted bytes by call in a shrunk run. Of 219 Mbit/s, 77 were small writes and their repair, 35 the two copies of new blocks,
75 reads and their bodies, and 32 the packets' own overhead. No body crossed more often than it had to, by any amount that we could see. Half as much again is 1,100 Mbit/s, on lines of 1,120 in all.

## `homes`

A quarter of the peak, a site cut, 36 nodes. Both maps ran at once, which was a mistake: of three alternating pairs, one was left that nothing disturbed.
In the others, with 228 to 330 s stolen, `6bdc213` failed up to 1,272 requests and the new build up to 11,127.

| | World: `6bdc213` | `20da0ce` | Over the old | Continent: `6bdc213` | `20da0ce` | Over the old | Bar |
|---|---|---|---|---|---|---|---|
| Small p99, trips | 1.04, 1.05 | **0.92, 0.94** | | 1.03, 1.05 | 0.72, 0.73 | | 0.9 |
| Small p50, ms | 164, 169 | 108, 113 | 0.66, 0.67 | 89, 93 | 72, 75 | **0.81, 0.81** | 0.8 |
| 16 kB to 1 MB, p50, ms | 175, 360 | 125, 161 | **0.71**, 0.45 | 100, 199 | 75, 119 | **0.75**, 0.60 | 0.7 |
| Between sites, Mbit/s | 281 | 203 | 0.72 | 282 | 206 | 0.73 | |

`265f416` alone, on 60 nodes, gave the same p99, and medians of 92, 98, 121 and 151 ms on the world map, and 65, 70, 73 and 103 on the other.
With only 24 nodes, release 0.2 has a p99 of 1.01 to 1.05 trips on the world map. The p99 there is set by Perth's requests to others' buckets, and
[we found no placement that shortens it](../decisions/homes.md#compact-triples) without raising the median. A larger GET now costs 3 to 29 ms more than a small one, so little is left to take from it.

| Small p99, cut or choked | Commit | Runs | Trips | Failed |
|---|---|---|---|---|
| Half the peak, shrunk to a quarter, world | 0.2 | 3 | 1.03 to 1.08 | 0 |
| The same, continent | 0.2 | 3 | 0.78 to 0.90 | 0 |
| Half, full size, world, 382 s stolen, void | `0ad9860` | 1 | **1.04 to 3.45** | **55** |
| Three quarters, shrunk to a fifth, world | 0.2 | 3 | **1.16 to 1.70**, and one void | 0, 0, **3,032** |
| The same, continent | 0.2 | 3 | **1.07 to 2.20** | 0, 0, **75** |
| Three quarters, shrunk to a quarter, world, 6 runs on five machines | `265f416` | 3 with CPU to spare | **1.08 to 1.31** | 0 |
| | | 3 without | **1.17 and up** | **6,019 to 40,538** |
| The same, continent, without CPU to spare, void | `265f416` | 1 | **over 2** | **15,032** |
| Three quarters, full size, world | `265f416`, `0ad9860` | 2 | **over 1.8** | **10,793, 21,108** |

So half is carried, and **three quarters is not**. At that load a site with its fair share of the disks has its line 83 to 100% full. And at full size the nodes alone
need 21 of the 32 cores, so those runs cannot tell the lines' limit from the machine's.

## A line that is offered too much

`surge --nodes 12 --shrink 0.7`, three alternating pairs. The site asks for 1,340 requests a second, of which its line carries about 850.

| | Answered a second | Their p99, s | The rest fail after, p99, s | Others' GET p99, trips | The site's own p99, 12 to 24 s afterwards |
|---|---|---|---|---|---|
| `6bdc213` | 973 to 1,027 | 17 | 20 to 30 | 1.51 to 1.67 | 306 to 329 ms |
| 0.2 | 882 to 1,030 | 1.9 to 2.5 | 1.8 | 1.05 to 1.15 | 197 to 242 ms, as before it |

At full size, `804e34d` was offered 2,490 requests a second in one run, on a line that carries about 1,080. It answered 1,212, and refused the rest within 1.8 s. Other sites stayed
at 1.05 trips, and nothing that was due after the surge failed.

A request now waits 1.75 s for a permit, and not 1.2. Nearly all cuts of the limit in a load that fits come in its first two seconds, when caches are empty, and
a longer wait rides them out. That is reasoning: neither wait failed a request in the two pairs that we ran. It has a price. In the first 10 s of a choke to a sixteenth, the choked site's
refusals take **2.7 s** at p99, and took 2.2. `804e34d` is meant to shorten that, which only the simulator has shown.

## Repair beside photos

What porto's downlink of 20 Mbit/s carried more than before, over what members had left of it. The bar is 60%. In a drain that includes the site's greater share of new uploads.

| | Refill of a site | Drain |
|---|---|---|
| `265f416`: up to 16 MiB asked for at once | 84, 86% | 87% |
| Only as many as come within 2 s, as in 0.2 | 74 to 78%, 4 runs | 83 to 93%, 4 runs |

We kept the second, although refills lose by it. Without it nothing bounds a fetch's wait, and ten nodes that refill behind one thin line would, by arithmetic, all reach their time limit together.

In two refills of four nodes in all, the time left was 0.7 to 2.9 times the truth, and within a factor of two in 46 of 52 looks. But there was none for the first quarter to half of the time.
**In two long drains it leapt to as much as 256 times the truth**, again and again: each partition that ended threw the measured pace away. `ba51d37` mends that, as a scenario shows.
Between the leaps it was 1 to 5 times the truth, partly because the load ended before the drain. We have not repeated those runs.

Small requests' p99 beside photos, in the worst phase and over that on idle links, was 1.27 and 1.29 at `265f416`. At 0.2 it was 1.19 to 1.23 on the world map, and 1.44 to **1.58** on the other,
three runs each, of which five had void phases. None failed a request.

## What it costs, and what suits it least

Three alternating pairs each, with a site cut. All but the first row are shrunk, on 24 nodes, and of a build between `6cdd5a9` and 0.2 that logged more.

| | `6bdc213` | Now |
|---|---|---|
| `peak --scale 0.3` (`20da0ce`): small p99, trips | 1.02 to 1.13 | 1.03 to 1.11 |
| its fullest link, all sites up | 38 to 44% | 59 to 62% |
| its CPU for a request, µs | 706 to 766 | **903 to 1,021** |
| Members who nearly always come through a far site: small GET p50, ms, and p99, trips | 160; 1.02 | 153 to 154; 1.02 |
| All sites 170 ms apart: small GET p50; larger PUT p50 | 178; 402 | 177; 208 |
| A quarter of `lines`, all buckets made through Perth: small GET p50; p99 | 158 to 167; 1.03 to 1.04 | **179 to 180**; 1.05 to 1.06 |
| The same through Porto, on 20 Mbit/s: small GET and PUT p99, trips | 1.04 to 1.22 | **1.19 to 1.64** |
| its fullest line | 53 to 62% | **97 to 102%** |

The last is the worst case: buckets that everybody uses, with their home behind the thinnest line. No request failed, but that site fell behind with its copies.
Such buckets need `LocationConstraint` `none`. Balance was not measured again; [homes.md](../decisions/homes.md#what-it-costs) has the arithmetic. No bucket should move by itself in these runs:
one starts with 16 shards, shrinks only after a day, and splits only once its moving average over an hour passes 4,800 requests a second.

## Each heuristic taken out in turn

Half of `lines`, shrunk to a fifth, twice without each and twice with all on the same machine. The figure is the small GET p99 in trips, as the mean of the four phases.
With all, it was 1.61 to 2.58 in 20 runs and usually about 1.9, so **only a large effect shows**.

| Without | p99 | |
|---|---|---|
| Leaving third copies to repair | 6.41, 5.70 | about 950 failed requests in each |
| A holder standing in for a replica that was left out | 2.32, 2.68 | against 2.00, 1.97; medians 3 to 14% longer |
| The site's cache of small bodies | 2.03, 2.00 | against 1.61, 1.91; 4 to 7% more bytes |
| Blocks sparing a thin line | 1.95, 2.25 | against 1.83, 1.96 |
| A freer line passing the third copy on | 1.82, 2.34 | against 1.70, 2.00 |
| Giving up requests that were let in before a choke | 2.16, 1.78 | the choked site answers four times as many, and refuses in 1.8 s; a scenario shows that its clients are held instead |
| Writes going around a full line; relayed bodies; bodies from the freer line, or the freer link | 1.62 to 2.20 | nothing shows |
| Sparing a saturated site; failing calls that predate saturation; counting waiting members as a queue | 1.72 to 2.31 | nothing shows |
| Hedging from the start; not hedging when all is slow; taking the quickest packet's queue | 1.72 to 2.02 | nothing shows |
| More patience on a full line; detours ending sooner; throttling pages of entries | 1.64 to 2.02 | nothing shows |

In `full-line` on 60 nodes nothing showed without turns for blocks, or without the own site taking its copy last. In `photos` nothing showed without the free start of small blocks, or the uplink's throttle on repair.

**What went.** `b33a34f` dropped three: hedging onto a node that is barely a suspect, second chances for a node that used to be nearer, and pulling from one peer at a time on a full line. Their runs were not kept.
`0ad9860` dropped the three of the last row. At full size it then gave 1.12 to 1.25 trips in two runs on the world map, and 7,672 failures in a third with 191 s stolen. On the other map a cut gave
1.09 and 1.40, and the scenario of a saturated line failed. Other things differed too, but that is no evidence that they can go, and the next commit brought them back. The rest in
which nothing shows are aimed at jitter, a bad link or a choke, which this load has little of. They are the first candidates for a finer test.

## Wrong guesses

- That moves which took over two minutes on a crowded machine were held back by the line's throttle, and then that it was the disk's scheduler. Logs showed both wide open. It was CPU.
- That a shrunk run could decide which heuristics to delete.
