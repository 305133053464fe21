# A home for each bucket

**The problem.** A small request waits for the second-nearest of its three replicas. With shards drawn at random, a
member who always comes through the same site gains nothing by it: three reads in four cross a line for their body, and
the median wait on the world map is 150 ms. On a 20 Mbit/s line those bodies are also most of the traffic.

**What is built.** A new bucket's shards are chosen among the partitions that the layout already has
(`model/src/shards.rs`). Of 4,096 partitions on 12 sites, about 19 lie in any given three, so there is plenty to choose
from, and the planner, the quorums and the promises stay as they are.

**The difficulty.** When a bucket is made, nobody knows whether it will be used from its home, as in `homes`, or from
everywhere, as in `lines`. If the busiest bucket of `lines` lies wholly behind a thin line, that line carries a quarter
of the cluster's writes. A [move](moving-shards.md) takes time and copies every entry, so the first choice has to be good for both.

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

[Later runs](../runs/lines-measured.md#homes) cover both maps, and near blocks.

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
  column. `LocationConstraint` `none` spreads such a bucket evenly, and so does `cobble bucket move --home none` later.
- A member who makes hundreds of empty buckets raises the price of their site, and so pushes others' new buckets away.

## Shards that were not at home

In a young cluster of five sites, only 83 to 89% of a bucket's keys had a replica at its home, although all had room. The price that
spreads a bucket over many nodes rose with each shard on the home's only node, until a partition elsewhere was cheaper. Within the home that price is now
counted from its least used node. It still spreads the shards there, and no longer pushes them out.

## Compact triples

The planner used to mix sites at random. It now swaps replicas between partitions by the Metropolis method, with the three round trips of a
partition as its energy (`model/src/layout/geography.rs`). A swap keeps every node's share, so disks fill exactly as evenly as before. In a change of
layout it may add no move, and only chooses which of the slots that are due go where. A pair of sites that [fails together](../../docs/operators/guide.md#sites-that-fail-together)
is the one cost that outweighs a move.

By arithmetic as above, but with the real planner and the real choice of shards. Means of three layouts of 120 nodes, Gdansk cut. *Far* are
the requests that come through another site than the bucket's home. A block takes the best of its 16 candidates for its gateway.

| World map / continent | Random triples | Temperature 0.5 | **1, as built** | 0.25 |
|---|---|---|---|---|
| `homes`: small p50, ms | 83 / 56 | 79 / 56 | 79 / 56 | 79 / 56 |
| small p99, trips | 0.84 / 0.67 | 0.83 / 0.67 | 0.83 / 0.67 | 0.83 / 0.67 |
| far members' p50, ms | 150 / 70 | 150 / 70 | 150 / 70 | 151 / 70 |
| far members' p99, trips | 1.00 / 0.92 | 1.00 / 0.94 | 1.00 / 0.92 | 0.93 / 0.92 |
| busiest node, over the mean | 1.36 / 1.67 | 1.33 / 1.65 | 1.34 / 1.68 | 1.33 / 1.72 |
| a block's second replica, p50, ms | 91 / 56 | 64 / 55 | 79 / 55 | 79 / 53 |
| blocks with no replica in their gateway's site | 4% / 4% | 5% / 5% | 4% / 4% | 7% / 5% |
| `lines`: small p99, trips | 1.00 / 0.76 | 0.91 / 0.76 | 0.97 / 0.76 | 0.91 / 0.76 |
| `peak`: small p99, trips | 0.93 / 0.83 | 0.92 / 0.83 | 0.92 / 0.83 | 0.92 / 0.83 |
| busiest pair of sites, over its link | 0.98 / 0.68 | 1.16 / 0.66 | **1.12** / 0.65 | 1.15 / 0.68 |

**A wrong guess: they do next to nothing for small requests.** Sixteen shards are picked from 4,096 partitions, and random triples already offer the best
ones. Blocks have only 16 to pick from, and gain. The price is that the fullest link of `peak` carries a seventh more on the world map. We first chose 0.5. But then distant
sites share so few partitions that, in a scenario, only 27 of 40 blocks which came through a far site got a replica in their bucket's home.

So the p99 of `homes` will stay about where it was measured, at 0.92 trips against a bar of 0.9. It is set by the 15% of requests that go to others' buckets: Perth and Osaka alone send over
3% of all requests that way. We also tried charging a partition for its distance from all sites, by the sixth power. A small
charge gave 0.81 trips with 120 nodes and nothing with 48, for 8% more on the busiest line. Three times that charge raised the median by half. It was not kept.

## Coming back

The planner does not know which buckets lie where. With 40,000 buckets every partition serves several homes, so it could not spare them all anyway. Instead each bucket is
looked at once a day, and moved if a fresh choice would bring an eighth of its shards more to its home.

## Where requests come from

Each gateway counts its requests for each bucket in memory, as a moving average over an hour. `cobble bucket show` asks one node of each site, which asks the others over
the LAN. Nothing is sent otherwise. The count starts from zero when a node restarts.
