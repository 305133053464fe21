# A bucket that everybody uses

**The problem.** A bucket's shards lie at its [home](homes.md). If it is then used through every site, each of its writes crosses the home's downlink, and the home's own members
wait. That [made `lines` worse](whole-peak.md#a-small-sites-buckets-were-not-at-home) when small sites got their buckets. The cure is `cobble bucket move --home none`, and nobody is on call.

We built a rule that begins that move by itself. **It is not in the product,** since the moves did more harm than the buckets. It is on the branch `popular-buckets-spread`, with its scenarios.

## The rule

| Question | Options | Why |
|---|---|---|
| What changes? | The home; **only the shards** | The home also steers host names, and a member may have chosen it. With the record as it was, the daily look brings the bucket back by itself, and no format changes |
| What sets it off? | Visitors alone; **visitors and a full line** | A wide home carries its visitors well, and a move doubles the bucket's reads while it lasts |
| How soon? | At once; by the hour's mean; **after two minutes, once the visitors have made three requests for each entry** | As in renting skis: it moves once staying has cost as much as moving will. A bucket too large for that moves when the hour's mean is high |
| Who looks? | Every gateway; the bucket's housekeeper; **each gateway, with a chance of one in their number** | The first asks all sites 120 times over. The second may be in a site that does not use the bucket |

A bucket that gets more shards while it is mostly used from elsewhere gets them away from home too. That covers a home whose nodes are overworked behind a wide line.

**Not covered.** Visitors who follow the bucket's host name come through its home, and count as its members. A bucket that one other site uses is spread, where that site would be the better home. Blocks still
prefer the home while its line has room.

## What it did

One run of `lines --nodes 36 --scale 0.4 --shrink 0.2 --seconds 12 --until cut --slow-motion 4 --trace`, with a warm-up of 260 s, at `3bf67bf8` on a very busy machine. The rule moved one bucket each of Porto, Pune, Montreal and Nairobi,
the first after about two minutes and the last a minute later. No answer was wrong.

| Seconds | 40 to 120, before any move | 140 to 200 | 200 to 260 | 260 to 280 |
|---|---|---|---|---|
| Small p50, ms | 150 | 172 | 185 | 185 |
| Small p99, ms, as the mean of each second's | 331 | 586 | 806 | 517 |
| All lines, Mbit/s | 112 | 128 | 144 | 142 |
| `Read` calls, Mbit/s | 29 | 34 | 39 | 40 |

**1,539 requests failed, all after the 200th second.** For 20 s Porto's downlink was offered twice its rate. The cut that followed took 4.0 trips, where an earlier run without moves took 1.6 and 3.3. Reads had not fallen again
by the end, so we take it that the moves were still going on, and have no figure for afterwards. The machine's load may have added to the waits, and we have no run of that length without the rule. It does not explain the bytes.

**The wrong guess** was to price a move by its copies. While it lasts, every read asks both sets of shards, and the rule begins it just when the line has no room for that. A second try should move one bucket of the cluster
at a time, remember the need and act on it in a quiet hour, and make a read in a move cost one body.
