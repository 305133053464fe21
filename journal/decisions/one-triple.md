# One triple of sites for each bucket

**It was built, and [taken out again](#why-it-was-taken-out), and then [tried once more](#the-second-try).** Shards are still chosen one by one, so the bar for two lost sites is missed. The patterns' code is at `3c592933`.

## The problems

**Two sites away.** A listing needs a quorum of every shard. [Shards were chosen one by one](homes.md), so a bucket's 16 lay in about six triples of sites, and any of six pairs could stop it.
With `homes` on 36 nodes, a lost pair stopped 10.5% of the other sites' buckets, and the worst of 16 pairs 34%.

**Buckets made at once** (known issue 1260). A shard's price came from the shards of earlier buckets. Those of the same second saw none, and all went to the sites in the middle of the map.
Porto got [three times its share](../runs/where-the-time-goes.md#making-many-buckets-at-once-spoils-their-placement), and failed requests at the peak.

## The options

| Option | Why not, or why |
|---|---|
| Draw a partition of the home at random | It is balanced and needs no knowledge, but gives up most of what near sites gain |
| Cap each site's part of one home's shards | It needs only the home's own round trips. But a far site needs its one neighbour in nearly every bucket, and with such a cap the central sites get twice their share. Not built |
| Weights for triples, from prices for sites | It balances sites and not nodes. A triple has about 20 partitions, so all buckets in it use the same few nodes. Not built |
| **Play out the making of buckets beforehand** | Built. The old algorithm was right when buckets came in turn, so each node runs it on imagined buckets, 32 for each home, weighted by the homes' sizes. A real bucket takes the next of its home's **patterns** |
| The same prices, but shard by shard | Built, as `Patterns::spread`. Wide buckets and those without a home use it. It is the row "spread" below |

The play needs the round trips between all sites, so a node asks each site once a minute while it makes buckets. It takes about 10 ms. The old choice took a sample of 512 buckets for each new one, and that is now taken once a second.

## By arithmetic

The real planner and the real choice, on the lab's world map with the lines of `homes`, as means of 4 to 12 layouts. A site's buckets have traffic by Zipf's law, and 85% of it comes through their home.
*Pairs* is the part of the other sites' buckets that a lost pair stops, over all 66 pairs. *Trip* is the mean round trip from the home to the second replica, and *p99* that of all requests, with Gdansk cut.
*Line* is the greatest part that a site gets of other homes' writes, over its part of all lines. *Node* is the busiest node over its share, and *home* the same for the reads of a bucket's home alone.
`testing/lab/tests/placement.rs` computes pairs and line for the product. The other columns and the old choice came from a larger copy of it.

| | Pairs: mean | worst | Trip, ms | with a cut | p99, ms | Line | Node | Home |
|---|---|---|---|---|---|---|---|---|
| **`homes`:** 36 nodes, 4,096 partitions, 60 buckets | | | | | | | | |
| Before, made at once | 14.1% | 62% | 81 | 91 | 256 | 2.06 | 1.54 | 1.07 |
| Before, made in turn | 11.4% | 56% | 79 | 90 | 256 | 1.71 | 1.33 | 1.07 |
| Spread | 18.9% | 85% | 87 | 108 | 270 | 1.51 | 1.43 | 1.09 |
| **Patterns** | **2.0%** | **11%**, at most 14 | 79 | 87 | 253 | 1.67 | 1.37 | 1.10 |
| **`cobblenet`:** 24 nodes, 1,024 partitions, 144 buckets | | | | | | | | |
| Before, made at once | 17.6% | 73% | 83 | 97 | 300 | 1.90 | 1.52 | 1.08 |
| Before, made in turn | 15.8% | 65% | 81 | 95 | 256 | 1.66 | 1.32 | 1.07 |
| Spread | 19.9% | 90% | 89 | 110 | 271 | 1.54 | 1.71 | 1.12 |
| **Patterns** | 3.1% | 15% | 80 | 93 | 246 | 1.59 | 1.29 | 1.15 |
| **The target:** 120 nodes, 4,096 partitions, 720 buckets | | | | | | | | |
| Before, made at once | 9.6% | 61% | 78 | 86 | 256 | 1.82 | 1.95 | 1.50 |
| Before, made in turn | 5.8% | 30% | 78 | 85 | 243 | 1.69 | 1.34 | 1.53 |
| Spread | 17.1% | 82% | 84 | 104 | 269 | 1.59 | 1.89 | 1.33 |
| **Patterns** | 2.0% | 12% | 78 | 87 | 247 | 1.54 | 1.38 | 1.33 |

One triple for every bucket would give 1/55, or 1.8%. With 1,024 partitions most triples have fewer than 16, so a bucket needs two. On the continent map `homes` gives 2.0% and 12%, where it gave 15.4% and 75%.
There the p99 is 213 ms against 205, and the busiest node 1.47 against 1.37.

## On real nodes

Runs of `cobblenet` on a machine that others crowded, with time slowed by 2 and phases of 12 s. There is one of each, ten minutes apart. An earlier run of the patterns at full speed collapsed and was void, as were runs of the old placement then.

| | Small GET and PUT p99, ms: healthy | cut | choked | Failed in those | just after the choke | The busiest disk's operations | CPU for a request, µs |
|---|---|---|---|---|---|---|---|
| Before, made at once | 409, 590 | 415, 555 | 390, 593 | 0 | 1,499 | 142 | 1,055 |
| Patterns | **514, 717** | **789, 1,150** | **533, 699** | 0 | 686 | 148 | 1,644 |

**So the p99 may have grown.** The patterns' run met the more crowded machine, as its CPU time shows, and this needs runs in turn on an idle one. In the cut, a quarter of its slowest requests came through Lyon, and waited for lines.
One guess is that some of Lyon's buckets lie in Gdansk and Porto, and so need Porto's thin line without Gdansk. A greater `SIZE_POWER` would test that.

## Why it was taken out

The small p99 with a site choked is the main job's number, and it was worse in every run that had the patterns. None of these comparisons is clean.

| Runs | Choked GET / PUT p99, ms: one by one | Patterns | The busiest disk, healthy: one by one | Patterns |
|---|---|---|---|---|
| Those above | 390 / 593 | 533 / 699 | 142 | 148 |
| [Idle machine](../runs/cobblenet-after-the-new-admission.md), `916cc127` against `fdaa2c58`, which has other changes too and ran two labs at once | 337 to 363 / 454 to 500 | 402 to 536 / 543 to 729 | 132 to 149 | 147 to 149 |
| `27b7ddb8` against `3c592933`, which differ only in this. One run each on 16 cores of a busy machine, and the patterns' build was less optimised | 341 / 469 | 388 / 556 | 137 | 147 |

In the last pair a cut gave 365 / 459 and 372 / 455, and neither failed a request. At 1.25 times the peak the patterns failed 8,214 requests in one run. Without them, and with [shorter queues](short-queues.md), three runs failed none.
The arithmetic had warned of the disk: the busiest home node has 1.15 times its share and not 1.08, and a cold disk has less than that to spare.

For 120 nodes the same arithmetic favours the patterns, 1.33 against 1.50, so they may be right at full size.

## The second try

We gave the arithmetic queues. A disk's and a line's waits are exponential, with means that grow as 1 / (1 - load), and each of the 12 sites is lost in turn. It uses the real choice of shards and an imitation of the planner.
*Disk* is the busiest node's reads a second, *line* the fullest line in %, *p99* the mean over the lost sites of GET / PUT, and *rows* the most that a node has of all replicas over its share. All are on the world map, as means of 32 layouts of 24 nodes, 16 of 36 and 4 of 120.

| | Pairs: mean, worst, % | Disk | Line | p99, ms | Rows |
|---|---|---|---|---|---|
| **24 nodes:** one by one, at once | 17.0, 76 | 106 | 78 | 269 / 363 | 1.56 |
| one by one, in turn | 15.4, 65 | 110 | 74 | 268 / 367 | 1.33 |
| the first patterns | 3.2, 14 | **118** | 78 | 275 / **404** | 1.29 |
| with new prices | 3.8, 14 | 103 | 79 | 272 / 362 | 1.44 |
| the same without the price of seeks | 3.5, 12 | 114 | 74 | 272 / 389 | 1.32 |
| the same without the price of a smaller site | 3.6, 14 | 104 | 78 | 271 / 363 | 1.42 |
| **36 nodes:** one by one, at once | 14.1, 62 | 102 | 82 | 261 / 352 | 1.55 |
| with new prices | **2.1, 10** | 95 | 79 | 268 / 342 | 1.30 |
| **120 nodes:** one by one, at once | 9.3, 62 | 121 | 74 | 249 / 357 | 1.95 |
| one by one, in turn | 5.8, 30 | 102 | 81 | 256 / 333 | 1.36 |
| with new prices | 2.1, 8 | 102 | 74 | 261 / 334 | 1.35 |

**A wrong guess: uneven nodes in the home.** A `NODE_PRICE` of 1 changed nothing, and a cap on each home node's shards spared the busiest disk 2%. That disk is Pune's only one, with 1.4 times the mean node's size.
As the neighbour of Perth, Osaka and Nairobi, it also serves Europe's reads of their buckets. So the new prices charged a site for its nodes' seeks, whatever their size, and for being smaller than the home.
Charging each node for its seeks instead parted a site's nodes into those with home shards and those with others', and the busiest disk of 120 rose to 152.

**Real nodes did not agree.** `cobblenet` ran with `--load-only`, in turn with `15418f02`, on an idle machine of 32 cores. No request failed. A third pair was void.

| GET / PUT p99, ms | Healthy | Cut | Choked | The busiest disk, healthy |
|---|---|---|---|---|
| One by one | 318 / 424, 316 / 415 | 340 / 410, 342 / 409 | 310 / 406, 308 / 404 | 143, 142 |
| Patterns with new prices | 332 / 430, 329 / 437 | 357 / **465**, 385 / **506** | 340 / 443, 338 / 426 | 144, 147 |

**So a sixth as many stopped buckets costs 55 to 97 ms of the main figure,** and we kept the main figure. The code is in the history, just before the commit "Choose a bucket's shards one by one, as the timed runs ask".
The arithmetic ranked the first patterns rightly, and missed this. We did not trace why. It lets a third copy weigh little on a line, and a bucket in one triple sends all of its writes over one other line once a site is lost.

## What is left of 1260

It is open. On 120 nodes with 40,008 buckets made in 67 s, Lyon and Gdansk had 1.4 times their shares of the replicas, and Lyon's disks were full.
We take that for 1260, and did not check it: the lab makes its busiest buckets first, and those of the first two seconds get about 60% of the objects.
By arithmetic, 2,880 buckets that each see all but the last 300 leave the fullest node 1.23 times its share. A steep price from 1.05 times on makes that 1.18, but takes the fullest line from 90 to 98% and the p99 from 258 / 330 to 266 / 338 ms. It was not built.

**The next try** is to play out the present choice in turn, and to deal its imagined buckets as patterns. That gives the rows "in turn" above, which are far better for 120 nodes and about the same for 24. It changes `cobblenet`, so it needs timed runs.

## What each price does

Each row changes one weight of an earlier set, for `cobblenet` unless it says otherwise.

| Change | Effect |
|---|---|
| A node's price from 0.1 to 0.3 | The busiest home node falls from 1.29 to 1.18 |
| A site's price by its size to the power 2.6, and not 2 | On 120 nodes Porto's part of others' writes halves, to 0.3 of its line's part |
| A pair's price from 0.1 to 0.04 | The worst pair rises from 15 to 19%, and nothing gains much |
| A site's price from 0.2 to 0.08 | On 120 nodes the line rises from 1.44 to 1.70 |
| A distance's square, and not itself | On the continent map and 120 nodes the p99 falls from 228 to 202 ms. On the world map it rises from 245 to 246. We took the power 1.6 |

**A wrong guess:** we expected one triple to cost trips, since the best triple has too little room. It costs none. Choosing shard by shard had itself gone to far sites, to find unused nodes.

## What it costs

- **A busy bucket loads two other sites, and not five.** With few buckets the fullest line differs more from one cluster to the next: up to 1.87 in `homes`, where shards chosen in turn gave 1.71 every time.
- **A bucket that loses its pair loses all its keys' quorums,** where it lost some. As many keys are out of reach as before, in a sixth as many buckets.
- **The patterns assume that sites make buckets by their size.** Where they do not, a sample of existing buckets marks a site as **crowded** at 1.5 times its share, and new shards keep off it. That still lags by a second or two.
  So a flood through one small site can give it up to a thousand buckets before it stops. We did not count buckets in progress, since a gateway cannot tell that flood from one through all sites.
- Buckets made through a crowded site take the patterns of any other site, and are then far from their home.

## Older buckets

A bucket moves if three pairs more can stop it than could stop a fresh choice. A lower threshold would move patterns of two triples to patterns of one, day by day, and undo the balance.
A move [doubles a bucket's reads](popular-buckets.md) while it lasts, so each bucket has one day in 64, and is passed over if it is busy then.

## The audit log

Its six logs lie in six partitions, and a read failed if any lacked a quorum. Now such a log is read from the replicas that answer, with a warning. Keeping all six in one triple would have needed a migration, and would still have failed for three pairs.
