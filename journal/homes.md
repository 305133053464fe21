# A home for each bucket

**The problem.** A small request waits for the second-nearest of its three replicas. With shards drawn at random, a
member who always comes through the same site gains nothing by it: three reads in four cross a line for their body, and
the median wait on the world map is 150 ms. On a 20 Mbit/s line those bodies are also most of the traffic.

**What is built.** A new bucket's shards are chosen among the partitions that the layout already has
(`model/src/shards.rs`). Of 4,096 partitions on 12 sites, about 19 lie in any given three, so there is plenty to choose
from, and the planner, the quorums and the promises stay as they are.

**The difficulty.** When a bucket is made, nobody knows whether it will be used from its home, as in `homes`, or from
everywhere, as in `lines`. If the busiest bucket of `lines` lies wholly behind a thin line, that line carries a quarter
of the cluster's writes. Shards cannot move yet, so the first choice has to be good for both.

## The options, by arithmetic

A model with the lab's maps, lines and traffic at the whole peak: 4.2 kB on the wire for each body, every write sent to
all three replicas, every body read from the nearest, no caches and no queues, Gdansk cut. It ranks choices, and predicts
no wait. World map, means of three to five layouts. *Line* is the busiest site's inbound traffic over its line, and *pair*
the same for the busiest pair of sites. Buckets are made through the sites in turn, unless a column says otherwise.

| Choice | `homes`: p50, ms | p99, trips | line | `lines`: line | the same, sites in random order | `peak`: pair | the same, all made through one site |
|---|---|---|---|---|---|---|---|
| At random | 151 | 1.00 | 2.26 | 2.32 | 2.32 | 1.66 | 1.66 |
| Nearest, with a low price for full sites | 79 | 0.82 | 1.20 | 3.06 | 2.96 | 1.66 | 2.76 |
| With four times that price | 84 | 0.83 | 1.58 | 2.64 | 2.51 | 1.51 | 2.19 |
| With twenty times | 114 | 0.91 | 1.84 | 2.34 | 2.32 | 1.41 | 1.60 |
| **Twice, and small sites dearer for others' buckets** | 79 | 0.84 | 0.97 | 2.08 | 2.46 | 1.61 | 2.43 |
| The same, heeding only the nearest two replicas | 117 | 0.90 | 0.91 | 2.00 | 2.43 | 1.56 | 2.37 |
| The same, with the price rising by the fourth power | 79 | 0.85 | 1.04 | 2.37 | 2.45 | 1.54 | 2.24 |

One price for everybody only trades `homes` against `lines`. What gains in both is to keep a small site's room for its own
members: they then read on their LAN, and their line takes few writes of others. The capacity of a site stands in for the
speed of its line, which nothing in the layout records.

**Wrong guesses.** We expected the third replica's distance to matter little, but with one of twelve sites cut it is the
second for a large part of the central sites' requests. And we expected compact triples to hurt members who come through a
far site. Their p99 is no worse than with random triples, since the sites that are far from everything set it in both.

## Measured

`6bdc213` and `579c44e` in turn, three times each, untuned, on one machine of 32 cores, on the world map. The newer build also has
the [row store](spinning-disks.md) and the care for [thin lines](thin-lines.md), so not all of the difference is owed to homes. No run was
void, failed a request at a connected site or gave a wrong answer. In one `peak` run of `6bdc213` five keys still differed 20 s after the load.

| With a site cut | `6bdc213` | `579c44e` |
|---|---|---|
| `homes --scale 0.25 --nodes 48 --seconds 12`: small GET p50, ms | 159, 163, 165 | 103, 95, 99 |
| small PUT p50 | 164, 167, 168 | 111, 112, 104 |
| small GET p99, trips | 1.03 in all | 0.92 in all |
| small PUT p99, trips | 1.04 in all | 0.94 in all |
| larger GET p50, ms | 174, 169, 178 | 121, 127, 126 |
| larger PUT p50, ms | 357, 358, 355 | 285, 286, 275 |
| WAN bytes for a request | 3,702, 3,825, 3,773 | 2,757, 2,763, 2,745 |
| `peak --scale 0.4 --seconds 12`: small GET p99, trips | 1.08, 1.09, 1.10 | 1.00, 1.00, 1.03 |
| small PUT p99, trips | 1.12, 1.12, 1.10 | 1.01, 1.01, 1.10 |
| CPU for a request, µs | 993, 1,012, 945 | **1,198, 1,235, 1,131** |
| a node's memory, mean, MiB | 64, 63, 63 | **83, 83, 84** |

The small median meets its bar of 0.8 times the old. The p99 misses 0.9 trips, and larger objects miss 0.7 times: their blocks
are not steered to near sites. With every site up, the fullest link of `peak` went from 50% to 67%. The continent map was not run this way.

## What it costs

- **Balance.** With 480 buckets the busiest node gets 1.4 to 1.5 times the mean of the requests, and central sites get the
  most. That is entries and small bodies only. Blocks, which fill the disks, are placed as before.
- **A bucket that is busy from everywhere** loads its home's links more than random shards would: by half in the last
  column. `LocationConstraint` `none` spreads such a bucket evenly, but only when it is made.
- **Not every shard is at home.** In a young cluster of few sites, 83 to 89% of a bucket's keys had a replica there, although all had room.
- **Near sites fail together more often than far ones.** Nothing lets an operator say which.
- A member who makes hundreds of empty buckets raises the price of their site, and so pushes others' new buckets away.

## Not built

Shards do not move or split, so a home cannot be changed. The planner does not know of homes: a change of layout that
takes a partition out of a site takes its shards along.
