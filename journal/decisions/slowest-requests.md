# The slowest 1% of small requests

## The problem, and how we found its parts

One-trip writes had made the GET's tail worse, `photos` and moves missed their bar, and we had only guesses why. So a
throwaway build logged every call and reply of every request, and we joined that with the lab's record. The table sorts
the requests that waited over 1.05 trips by what happened to them, in % of all small requests of the phase. Each column is
one run on an 8-core VM: `peak` with 120 nodes at 4% and 24 nodes at 15%, `photos` with 24, and `grow` at a quarter.

| | GET, choked, 120 nodes | GET, cut, 120 | GET, healed, 24 | GET, `photos` | PUT, a move |
|---|---|---|---|---|---|
| The replicas are that far away | 0.60 | 0.60 | 0.62 | 0.29 | 0.85 |
| It met a one-trip write | **0.94** | **0.39** | **0.63** | 0.46 | |
| It relied on the cut or choked site | **0.71** | **0.51** | | | |
| It asked a farther pair than it needed | 0.21 | 0.03 | **1.25** | **1.18** | 0.10 |
| A lost packet, or a queue on the line | 0.02 | 0.08 | 0.15 | **1.04** | 0.39 |
| An ordinary write-back | 0.05 | 0.03 | 0.10 | | |
| It made no offer, and took two trips | | | | | **5.48** |
| A newer placement, or a newcomer that did not count yet | | | | | 0.73 |
| It waited for a core | | | | | 0.40 |

The first row cannot be helped, and is most of the 1%. So the p99 moves only when nearly all the rest is gone, and then it
jumps from one pair of cities to the next. The share over 1.05 trips and the p99.9 are the steadier figures.

## A read that meets a one-trip write

It took two trips, or three if only one of its replicas had the offer: read, write back, confirm.

| Option | |
|---|---|
| Return an offer that two replicas hold pending | Its writer may be withdrawing it: [case 2](one-trip-writes.md) again. Not built |
| The two replicas confirm to each other | Shortens the pending time by about 40% on paper, and does nothing for a reader of the third. Not built |
| The replica holds its reply until it hears from the writer | Looks like a slow link to the gateway, and stalls when the writer's site is cut. Not built |
| **The replica answers at once, and passes the writer's word on when it comes** | Built |

An acknowledged offer is on a quorum and keeps its stamp, so one replica's word of that is enough, and no write-back is
needed. The reader races that word against its own further trips, so it never depends on the writer. Such reads fell from
0.4-0.6% to under 0.1% when healthy or cut. With a site choked 0.2 to 0.4% remain, which we take to be offers from that
site, whose word is stuck in its line. The model shows that another reader's confirmation must not count as such a word
(`only_the_writers_word_is_final`), and the word must carry the writer's [seal](seals.md).

Meeting an offer was the reason for refusing offers to keys written in the last 3 s. Now that it is cheap, the quiet time
is 1 s. Slow PUTs with a refused offer were 0.32% at 3 s, 0.16% at 1 s and 0.07% at 0.5 s, with no change in the GETs. We
stopped at 1 s because a row lists only 32 past offers, and those must span a writer's withdrawal.

## Whom to ask

- **A link that looked slow got no calls, and so kept looking slow.** After a cut, some gateways avoided the healed site for
  over ten seconds. Now a replica that used to be quicker gets one call a second, and one prompt answer resets its estimate.
- **Each gateway found a cut by losing a request.** With 120 nodes at a light load that alone is 0.5% of a phase.
  The first to notice now tells its neighbours over the LAN, [nine at most](large-sites.md).
- **A link that is queued, or was late twice lately, is *shaky*.** A round that relies on one asks the third replica at
  the same time. At most one round in four is hedged so, and none while most zones are slow.
- **A node alone in its site ranked itself last**, because its own zone had never been timed.

Asking all three whenever a gateway's knowledge is old would need no warnings. But a quiet gateway's always is, and most of
its reads would fetch the body twice. Not built.

## Pairs that are offered more than they carry

At the whole peak, three pairs of sites are. `peak --nodes 24 --scale 0.2 --set links.rate_scale=0.17` does that cheaply,
with queues of up to 230 ms. Hedges add bytes, and in one run made things much worse. Steering requests away is not enough:
a replica that is asked last still gets every third copy, and those alone nearly fill the thinnest pair. So a read
now takes its body over the freer of its two links, and a replica passes the third copy on when the writer's own link is
queued. Three VMs, each running all three in another order:

| p99, ms | GET, cut | PUT, cut | GET, choked | PUT, choked |
|---|---|---|---|---|
| Before | 311, 355, 307 | 316, 360, 312 | 340, 399, 381 | 306, 396, 335 |
| Hedges, and reads over the freer link (`cae3065`) | **379**, 308, 306 | **403**, 314, 314 | **434**, 320, 287 | **767**, 293, 288 |
| And third copies passed on (`6fd92eb`) | 308, 309, 285 | 314, 312, 309 | 282, 284, 287 | 289, 287, 290 |

**Shrunken links overstate it.** With 120 nodes, load and links both at a tenth, the GET p99 beside a choked site was 1.12 to 2.46 trips in six
runs, and over its bar in two. We logged every round of every slow request. The choke was not the cause: the choked site is
Montreal, the cut one Gdansk, and without Montreal the busiest site turns to its two thinnest pairs. At a tenth those have 2 Mbit/s, where the first
window of one block is a queue of 340 ms; at their real rate it is 34. With load and links at a half, and so just as full, two runs gave 1.05 and
1.06. We left the window alone, since a smaller one [costs photos](#photos-the-queue-on-the-thin-lines) and would serve only links that Cobblenet lacks.
What remains at that rate is the first second of the choke, and 0.15 to 0.2% of GETs that take a second or third trip.

## `photos`: the queue on the thin lines

`photos --nodes 24`, 80 s of the healthy phase, one run each, three at a time on a VM. On idle links the p99 is 256.

| | Small GET p99, p99.9 | Small PUT p99 | Large PUT p50, p99 |
|---|---|---|---|
| With the changes above (two runs) | 277, 410; 267, 376 | 285; 282 | 556, 4,702; 556, 4,099 |
| Transfers aim at a queue of 12 ms, not 25 | 275, 335 | 274 | 549, 4,701 |
| Their first window is 32 pieces, not 64 | 268, 358 | 279 | 660, 3,547 |
| Both | 264, 322 | 272 | 698, 5,080 |
| The first window is 16, and doubles | 277, 373 | 280 | 720, 5,564 |
| It grows by a quarter, not a half | 265, 403 | 279 | 589, 3,595 |
| **New blocks avoid a site while its link is shaky** (two runs) | 262, 307; 263, 360 | 274; 276 | 526, 2,322; 522, 3,233 |

We expected the cure in the windows. They only trade the small requests' wait for the large ones', and a target of 12 ms
would starve transfers on a line with that much jitter. They are constants in `session/window.rs`, so there is no losing
code to keep. Steering helps both. Its price: the two thinnest sites received 13 and 31% fewer bytes in one pair of
runs, so they fill more slowly than their capacity says, and a block uploaded twice is less often put in the same place.
Large uploads still cross the WAN 2.13 times.

## Moves

We had blamed restarts on a newer placement. They are a tenth of it. The rest was one condition: no offers to a
partition that is moving. We dropped it, since an offer in flight when a move begins was always sent again under both
placements, so that case had to be right anyway. It was not quite: a review then found that an empty newcomer could
accept an offer that had been read and deleted, and later deny that it had ever counted. That bug was older, the change
made it likelier, and 22,000 random seeds had missed it. [one-trip-writes.md](one-trip-writes.md) has the cure. What
remains is mostly 140 nodes taking up an epoch at once on 8 cores. A node now lists its own partitions once for each
layout, and not at every change of its state.

## Refusals

Every refusal over 5 s that we traced, and every later one that was not at once, had a block in it. Uploads tried one
candidate partition after another, and downloads every holder after their relay had failed. Both now stop when no other zone
is heard. The first request after 4 s without any still asks, for about 0.7 s, in case the link has just returned.

## What it gained, and what it cost

`3e8f940` against the same with these changes, in turns, three times each. Each load had one 8-core VM. All held the gates.

| | Before | After |
|---|---|---|
| `peak --nodes 24 --scale 0.1`: GET p99 in trips, a site cut | 1.06, 1.10, 1.09 | 1.02, 1.02, 1.05 |
| a site choked | 1.10, 1.12, 1.11 | 1.03, 1.05, 1.03 |
| GET p99.9 in ms, a site cut | 510, 501, 498 | 352, 432, 353 |
| a site choked | 573, 529, 569 | 509, 503, 471 |
| GET's worst 5 s, over the healthy p99 | 1.22, 1.18, 1.17 | 1.11, 1.20, 1.19 |
| `peak --scale 0.1`, 120 nodes: GET p99 in trips, a site cut | 1.02, 1.13, 1.10 | 1.05, 1.02, 1.02 |
| a site choked | 1.21, 1.25, 1.18 | 1.02, 1.07, 1.06 |
| PUT p99 in ms, a site choked | 307, 288, 288 | 282, 277, 278 |
| GET's worst 5 s, over the healthy p99 | 1.38, 1.52, 1.41 | 1.12, 1.20, 1.20 |
| `photos --nodes 24`: GET p99 in the worst phase, over idle links | 1.42, 1.23, **1.56** | 1.27, 1.25, 1.21 |
| PUT | **1.73**, 1.07, 1.25 | 1.22, 1.38, 1.36 |
| `photos`, 120 nodes: GET | **1.52, 1.76, 1.76** | 1.21, **2.13**, 1.20 |
| PUT | **2.27, 1.77, 1.68** | 1.16, 1.32, 1.11 |
| `grow --scale 0.25`: GET p99 during the move, over that before | 1.16, 1.37, 1.10 | 1.30, 1.37, 1.06 |
| PUT | **1.69, 1.85, 1.75** | 1.43, **1.51**, 1.09 |
| A cut-off site's p99 after 5 s in ms, the six `peak` runs | 4 to **401** | 3 to 6 |
| CPU a request in µs, side by side, 24 nodes: healthy | 579, 610, 586 | 583, 606, 588 |
| a site choked | 603, 619, 607 | 616, 618, 613 |
| Packets a request, a site choked | 9.1, 9.2, 9.2 | 9.4, 9.4, 9.3 |
| WAN bytes of a 16-byte GET, and PUT (two runs) | 384, 373; 1,169, 1,170 | 383, 392; 1,178, 1,180 |

Bold misses its bar. The 2.13 was the ten seconds after a cut, in which one thin line was 92% full over the phase and
its own clients had the longest waits. A `photos` phase has only 700 PUTs, so their p99 is the seventh slowest. With a
site cut, the distances alone are 1.1 to 1.2 times those on idle links.

In those runs a download that was under way at the cut still took up to 5.4 s to fail, because each holder had its own
four seconds. Now all have four together, and the longest refusals of five more `peak` runs were 4.3 to 4.5 s. In
`photos` a large transfer can still take over 5 s from its start, since it may have run for seconds before the cut; we
did not rerun that.

Past the limit of the CPU, hedges at first added up to 8% more packets, hence the rule against them when most zones are
slow. With it, three overloaded runs side by side refused 8,092, 7,358 and 11,596 requests, against 5,946, 8,772 and
7,635 before any of this. That is too noisy to show that it costs nothing there.

## Not done

- **A lost packet still costs a trip**, for about 0.1% of GETs and 0.2% of PUTs. That is now most of the p99.9. A parity
  piece would cure it for about 1,400 bytes and two packets a request, which is over the bar for bytes.
- **A LIST moves more than its page.** A page of 1,000 takes one trip, but each of two replicas sends 1.4 pages. A digest
  from the second would halve that, and cost a second trip whenever any key of the page is being written.
- **One large transfer gets 78 to 84% of a lossy line**, whichever target its window has. Headers and the 1% lost leave
  94%, and the start and the last trips take over a second of the 26.
