# Why requests failed at the whole peak

**The problem.** [Every run of `homes` at the whole peak](whole-peak.md) failed 900 to 2,000 requests, mostly after a site had returned or at the start. `Store` calls then
carried three or four times their usual bytes, and we did not know whose they were.

## How we found out

`cobble-lab run --trace` saves every request, and each second of every line and node. For two runs we also counted each body by the reason for which it was sent.
Unless it says otherwise, a figure is from one run before and one after, in Mbit/s of the shrunk lines' 392:

```
cobble-lab run homes --nodes 36 --shrink 0.35 --seconds 10 --until healed --slow-motion 3 --load-only --trace
```

In the three old runs at the end of this page, every failure was a 503 `SlowDown`. Of 2,979, Gdansk had 1,022 and Reykjavik 1,549, all after Gdansk's return. Athens had 408 around the cut.
Reykjavik has 60 Mbit/s, lies between two continents, and holds copies of Gdansk's buckets.

## A returned site had no rights of its own for 3.3 s

A node that returns waited 2 s until the others would count on it, then pulled their gossip, and only then asked for [leases](leases.md). Until then each request looked up its key
and its bucket by quorum. A write could not pass its last look at once, so it was no fast write: it asked twice, looked both records up again, and **sent its body to all three
replicas**. Those were the `Store` calls. When the leases came, the slow writes and the new fast ones left together, and the uplink overflowed.

| Option | Why not, or why |
|---|---|
| Shorten the 2 s | Being caught up also lets a node grant leases and drop tombstones, which do need that wait |
| Let a write of two trips leave out its third copy | It halves the bytes and leaves the wait. Busy keys are written that way, and their readers would need write-backs. Not built |
| **Take leases at once, from most sites not counting the own** | Built |

A lease is safe whether or not its holder is caught up. That was needed only to count the node's own site, from which it has no lease. The model now checks the case without it.
The first lease from each site after a return brings all its records, and none is asked for before the node has heard of expulsions.

| Gdansk, in the seconds after its return | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Small p50 before, ms | 1,405 | 1,203 | 990 | 219 | 112 |
| **After** | 943 | 198 | 80 | 71 | 88 |
| `Store` on its uplink of 52, before | 0.3 | 11.7 | 26.9 | 18.4 | 3.1 |
| **After** | 0.3 | 18.1 | 3.1 | 0.9 | 1.1 |

It costs no call that was not made anyway. A node that has run for under 20 s, or that reaches too few other sites, waits as before.

## Reads fed the queues

A fifth of the reads are of new keys, and some meet a write that is still under way. Such a read got the body back from the second replica unasked, wrote it back to both others, and
fetched it from both again to confirm it. The longer the queues, the more reads do that. At the start of a run all keys are new, and that was its collapse.

| Bodies that were | First 4 s, before | After | Healthy, before | After | What changed |
|---|---|---|---|---|---|
| sent unasked to a site with a replica | 18.5 | 4.8 | 4.0 | 0.8 | A replica remembers the writer's site |
| written back while their writer was at work | 7.3 | 2.5 | 1.7 | 0.1 | On a full line the reader waits for the writer's word, until the stamp is 1 s old |
| fetched again to be confirmed | 9.2 | 0 | 1.3 | 0 | The reader keeps what it has |
| read past the own site's late copy | | | 5.0 | 3.4 | The reader hands it to that replica, so it crosses once |
| sent to a hedge | 7.7 | 5.3 | 5.3 | 4.1 | A hedge asks for no body that has come. Most of this fall may be owed to shorter queues |
| **All `Read` calls** | 79 | 53 | 64.5 | 55.3 | |

The wait costs a reader up to a second if the writer has died, and only on a full line. The writer's site takes 16 bytes for each remembered write.

## Repair left through the fullest uplinks

A late copy lies on two replicas, and was pulled from whichever came up first. So half left through the writer's uplink, which is the one that had no room for them. A session now leaves a
partition to its other holder if that one's uplink is two levels freer, for a minute at most. In the second run, pages also passed the throttle of their source. That is on the branch `pages-paced-at-source`, and
is not in the product, because the transport is the better place to pace an uplink. We have no figure for either alone.

## Together

| Small GET and PUT p99, in trips | Healthy | Cut | Healed | Late entries at the end |
|---|---|---|---|---|
| Before | 1.35, 1.61 | 1.21, 1.38 | 2.80, 3.37 | 8,800 |
| After | 1.27, 1.49 | 1.12, 1.23 | 1.26, 1.45 | 3,300 |

Then `af9fc2a` against these changes without the pacing at the source, alternately on 32 idle cores, untuned: `homes --nodes 36 --shrink 0.2 --seconds 12 --load-only`. Lines that are shrunk
so far make all waits worse. A dash is a phase in which one site failed over 1% of its requests. No run gave a wrong answer.

| | Healthy | Cut | Healed | Choked | Failed |
|---|---|---|---|---|---|
| Old 1 | 4.27, 4.36 | - | - | 3.32, 3.43 | 1,240 |
| Old 2 | 4.06, 3.77 | 3.34, 3.32 | - | 4.27, 4.57 | 1,204 |
| Old 3 | 2.81, 3.09 | 3.29, 3.36 | - | 3.82, 3.98 | 535 |
| New 1 | 1.88, 2.23 | 2.86, 3.01 | - | 1.84, 2.24 | **323** |
| New 2 | 1.43, 1.68 | 2.62, 2.79 | 2.15, 2.55 | 1.87, 2.13 | 0 |
| New 3 | 1.44, 1.69 | 2.10, 2.27 | 3.66, 3.83 | 2.17, 2.46 | 0 |

The 323 were all at Reykjavik. These changes alone do not keep repair from filling that line.

## What is left of the awaited bytes

| Healthy | Mbit/s | Could it be less? |
|---|---|---|
| Small writes | 90 | Hardly. One copy with its headers, and a second for the eighth that have no replica in their site, come to 88 |
| Reads without their bodies | 24 | They are 236 bytes a call, of which 130 are IP, UDP and encryption. Leaving out a stamp that the gateway has named would save about 1 |
| Bodies from other sites' buckets | 23 | A thin site's nodes already share them |
| Bodies past a late copy, and of hedges | 3.4, 4.1 | They go with the queues. One read in ten is hedged |
| Confirmations | 2.2 | `lines.txt` shows twice that on uplinks, since it counts a reply that is never sent |

An eighth of what repair fetches is a version that the puller has already replaced. Avoiding that takes a trip for the names first, and was not built.

## Wrong guesses

- That the `Store` calls were third copies which the cut had held up. The transport gives those up after 4 s.
- That they were write-backs of what Gdansk had missed. Those were 2 Mbit/s for two seconds.
- That one byte of a node's id could name the replica beside the writer. In the simulator all ids begin alike, and a scenario's control noticed.
- That the cost by which reads choose a sender would do for repair. It takes a route that has become longer for a queue, for minutes.
