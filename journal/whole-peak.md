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
