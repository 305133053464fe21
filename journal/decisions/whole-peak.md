# The whole peak on home lines

**The problem.** `homes` was carried at half the peak. By a rough sum the lines allow all of it: 560 Mbit/s of 1,120 must be waited for, and third copies are 320 more.

## Measuring it on one machine

The whole peak takes 32 cores for the nodes alone. A shrunk run needs fewer, but at a tenth a body of 16 kB holds the thinnest line for 65 ms, and the bar leaves 40 ms for all queues together.
So the lab now has **slow motion**: a preloaded library slows every clock and timeout of the lab and its nodes. The network keeps its proportions. Processors and disks seem faster, so
**these runs say what the lines allow, and nothing about CPU**. Unless it says otherwise, a figure here is one run of an untuned build on ten cores of a busy machine:

```
cobble-lab run homes --nodes 36 --shrink 0.35 --seconds 8 --slow-motion 2 --load-only
```

## What must be waited for

The nodes count their bytes by call. World map, in Mbit/s at full size, without the site that is away.

| | Small reads | Small writes | Block reads | Block writes | **Awaited** | Third copies and repair | Rest | Of the lines' |
|---|---|---|---|---|---|---|---|---|
| Healthy | 210 | 290 | 46 | 125 | **671** | 287 | 14 | 1,120 |
| Gdansk cut | 160 | 260 | 36 | 114 | **570** | 238 | 13 | 970 |
| Montreal choked | 162 | 260 | 36 | 102 | **560** | 262 | 31 | 1,020 |

The rough sum was a sixth too low. It forgot that a write to somebody else's bucket mostly sends two copies, and it had no hedges.

| Awaited, in % of the line, up / down | Mbit/s a node | Healthy | Cut | Choked |
|---|---|---|---|---|
| Porto, 20 | 6.7 | 65 / 50 | 74 / 48 | 66 / 51 |
| Nairobi, 20 | 6.7 | 69 / 38 | 64 / 46 | 63 / 39 |
| Recife, 40 | 6.7 | 60 / 48 | 58 / 40 | 61 / 38 |
| Pune, 50 | 7.1 | 67 / 56 | 70 / 56 | 61 / 52 |
| Reykjavik, 60 | 6.7 | 72 / 55 | 70 / 68 | 67 / 55 |
| Athens, 80 | 7.3 | 69 / 57 | 67 / 64 | 62 / 54 |
| Montreal, 100 | 7.7 | 66 / 56 | 63 / 63 | |
| Osaka, 100 | 7.7 | 66 / 59 | 60 / 56 | 63 / 63 |
| Perth, 100 | 7.7 | 61 / 47 | 55 / 46 | 58 / 43 |
| Gdansk, 150 | 10.7 | 58 / 68 | | 50 / 54 |
| Lyon, 200 | 14.3 | 57 / 71 | 59 / 61 | 52 / 70 |
| Denver, 200 | 14.3 | 44 / 53 | 43 / 51 | 42 / 36 |

So physics allows the whole peak: what members wait for fills the thin uplinks to about 70%. Of that, 52 points are the site's own uploads, which no steering can move. At 1.25 times the peak it would be 88%, before
repair's tenth. With all third copies the lines would be 90% full on average, and the thin ones over 100%, so some copies must be late.

## A small site's buckets were not at home

The first count showed small writes taking 58% of Porto's uplink, where arithmetic says 35%. A new bucket's shards are priced by how full each site is with all shards so far, and in a young cluster
one bucket makes a site with 2.5% of the disks look three times too full. So its shards went elsewhere, and its members' writes left twice. A home now has room for its share of 64 shards a site from the start.

| | Awaited on Porto's and Nairobi's uplinks | Failed requests | Small GET and PUT p99 with a site cut, in trips |
|---|---|---|---|
| Before | 87%, 84% | 4,786 | 5.58, 4.10 |
| After | 66%, 69% | 581, all in the warm-up | 1.44, 1.68 |

The price: where all of a young cluster's buckets are made through one thin site and used from everywhere, more of them now lie behind that line.

**It makes `lines` worse,** where the bucket made through Porto is used from everywhere. With Gdansk cut, small writes take 26 to 31% of Porto's downlink and not 17%, and it overflows.
Runs of `lines --nodes 36 --scale 0.4 --shrink 0.2 --seconds 12 --until cut --slow-motion 3`, of which none failed a request:

| | Small GET and PUT p99 with a site cut, in trips |
|---|---|
| Before | 1.31, 1.80; 1.37, 1.79; 1.37, 1.79 |
| **After** | 1.62, 3.29 |
| After, and other homes' shards keep off small sites in a young cluster | 1.50, 2.64; 1.91, 3.45 |

We first blamed repair's tenth, but the first row has that too. The last row was not kept. We chose for `homes`, the main job. No choice at a bucket's making can suit both:
one that turns out to be used from everywhere has to move.

## Reads that meet a late copy

Each of these is shown by a scenario. We have no figure for any of them alone on real lines.

- A holder lets a reader pass over a missing copy in one trip only while it remembers the write: 16,384 writes, or two minutes of the peak. It now remembers 131,072 more whose copy was left out, in about 4 MiB.
- It did not do so for a replica that was away, so a returned site's reads took a second trip until it had caught up.
- A hedged read brought a second body although the first lay in the reader's own site.

## What failed: pacing by a queue of 10 ms

Third copies give way only behind 30 ms of queue, and a round trip crosses four queues. So we tried holding each line's mean queue at 10 ms: a gauge that goes by the freest third of the other sites, levels and
repair's rate that move in proportion to the excess, pages paced at their source too, repair from the holder with the freer uplink, and detours of 15, 40, 100 and 300 ms. It passed its scenarios, and **it is not in the product**.
Single runs; those at full size had 48 nodes on 32 idle cores, with time slowed by 1.5. Small GET and PUT p99, in trips.

| | Healthy | Cut | Healed | Choked | Failed |
|---|---|---|---|---|---|
| Shrunk to 0.35, without it | 1.52, 1.64 | 1.44, 1.68 | 3.41, 3.50 | 1.52, 2.08 | 581 |
| With it, on a busier machine | 1.84, 3.05 | 1.37, 1.95 | 5.90, 7.23 | 1.68, 2.36 | 133 |
| Full size, world | failed, 8.98 | 1.63, 2.33 | failed | 1.48, 2.10 | 20,727 |
| The same with a target of 5 ms | 2.64, 3.58 | 3.15, 4.60 | 6.15, 8.55 | 1.38, 1.87 | 6,807 |
| Full size, continent | 1.91, 2.28 | 1.09, 1.40 | 5.03, 5.88 | 0.96, 1.07 | 2,513 |

No run gave a wrong answer. We have no run at full size without it. With it, `evening` shrunk to a half ended a peak of 30 s with 10,723 late entries, and had none 30 s later.

**The wrong guess** was that third copies make the queues. The nodes' traces show repair at its least share and levels at 11 to 15 for most of the time, and queues that still leap from 2 ms to 60 or 100 within
half a second, on wide lines too. Something arrives in bursts, and we have not found what. Members' blocks, each with a first window of 86 kB, and nodes that stall and then send all at once are the suspects. Each burst
then starts detours, which are useless when every line is full. The two worst spells are the start with empty caches, and the seconds after a site returns, when `Store` calls carry three to four times their usual bytes.
**So the whole peak is not carried yet**, although the lines allow it. The causes were [found later](line-budget.md).

## Old against new

`545cc48` against `87a8167`, untuned, alternately on 32 idle cores: `cobble-lab run homes --nodes 36 --shrink 0.2 --seconds 12 --load-only`. That checks neither convergence nor a last read of every key.
No run was void or gave a wrong answer, and **every one failed requests.** The figures are small GET/PUT p99 in trips, and "inf" means that over 1% failed.

| Run | Healthy | Cut | Healed | Choked | Failed | CPU a request, µs |
|---|---|---|---|---|---|---|
| Old 1 | inf/8.03 | 6.17/6.31 | inf/inf | 6.18/6.26 | 5,682 | 1,075 |
| Old 2 | inf/inf | 3.82/3.82 | inf/inf | 4.49/4.88 | 4,568 | 1,002 |
| Old 3 | 6.73/7.02 | 4.41/4.54 | inf/inf | 6.56/6.68 | 4,382 | 1,086 |
| New 1 | 2.23/2.40 | 2.52/2.59 | inf/inf | 5.40/5.52 | 1,996 | 1,032 |
| New 2 | 2.60/2.91 | 2.58/2.71 | 6.68/6.91 | 6.73/6.58 | 921 | 1,148 |
| New 3 | 3.30/3.54 | 3.31/3.52 | 6.86/6.99 | 7.12/7.21 | 1,537 | 1,146 |

At half the peak (`--scale 0.5 --until cut`) neither failed a request. With a site cut, the old took 0.93 to 1.00 trips and the new 0.93 to 0.96.
