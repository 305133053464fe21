# Refusals after a choke has ended

## The problem

Every run of [cobblenet](../runs/cobblenet-0.5.md) failed about 1,000 requests, even on fast disks. A traced run failed 908, all of them Montreal's, from 2 to 4.5 s after its line had gone from 1 Mbit/s back to 20.
The lab counted rightly. One of the site's three nodes, which gets 280 requests a second and has about 30 in progress, logged this:

| Seconds after the choke | Queue, ms | Loss, by the gauge | Limit on requests in progress |
|---|---|---|---|
| 0 | 731 | 65% | 16 |
| 0.3 | 0 | 50% | 16 |
| 0.9 | 0 | 17% | 17 |
| 1.6 | 0 | 6% | 26 |
| 2.2 | 3 | 2% | 57 |
| 3.1 | 3 | 3% | 87 |

The queue was gone at once, but three things kept the refusals going.

1. The gauge remembered the choke's losses, and heard of more as the next packets showed their gaps. A line that loses a quarter counts as ruinous.
2. The limit grew as cautiously as after an overload on an unchanged line.
3. While anybody has lately been refused, a request waits only 200 ms. Behind the requests that had piled up, new ones were refused too, and so kept that going.

## Options

| Way | Verdict |
|---|---|
| Grow the limit faster after every overflow | A line that is offered too much would swing harder |
| Lift the limit once a long queue has gone | Admission itself ends queues, so it would undo its own work |
| **Act when the line carries twice its measured capacity** | The capacity is forgotten at that point already, 0.3 s after the choke. No overload on an unchanged line causes it |

When the line has widened in this way, losses are ignored for a second, and the limit is tripled. For five seconds every request may wait its full 1.75 s.
The limit is not lifted, since up to 500 requests wait on each node, and would overflow the line together.

## That was not enough

Each row is one run, with a choke of 10 or 12 s. The first two had fast disks, and the others cold caches on desktops.

| | Failed after the choke | What the trace showed |
|---|---|---|
| Before | 908 | the above |
| The above alone | 983 | The limit was no longer the trouble, but the queue in front of it stood at 1.75 s for five seconds |
| And new requests pass that pile | 757 | Requests that had waited for their rights all come in the first second. But the uplink was offered up to 36 Mbit/s, with 17 of `Store` |
| And a two-trip write leaves a full uplink once | 0 | `Store` took 9 at most |
| The same with the scenario's choke of 20 s, twice | **810, 745** | see below |

**The wrong guess** was that admission alone was at fault, since the first trace showed a line with room. It had room only because admission held members back.
For some seconds after a choke the site's writes take two trips, and such a write sent its body to every replica at once. So the site sent twice its usual bytes just when it had a backlog.
While the uplink's level is above that at which fast writes give up their third copies, `Store` now goes only to a quorum, and repair makes the third copy.

The last change was not measured without the first two. The uplink still overflows for two seconds, when the blocks that have waited leave together.

## It was not mended

After 20 s, about 2,400 requests have piled up at the site, which is three seconds of its load. Most are served in the first four seconds, and many reach admission too late to be told from new ones.
They overflow the uplink, the limit is cut, and new requests wait their whole 1.75 s and are refused. When the five seconds end, the wait of 200 ms refuses about 360 more, although the line has room by then.
Another 60 are refused at the door, where the pile holds the node's permits.

## Letting no pile form

A fourth timer was drafted, which refused the pile early and gave new requests 5 s. It was never built. A trace of `916cc127`, with 1,196 failures, showed why timers could not do it.

| Seconds after the choke | Served, of 830 | Offered to the uplink of 20 Mbit/s | |
|---|---|---|---|
| 2 | 1,996 | 21 | the pile arrives, and the limit has grown away |
| 3, 4 | 2,067, 892 | **41, 38** | the limit is halved again and again |
| 5, 6, 7 | 422, 322, 674 | 17, **13, 9** | 1,100 are refused beside an idle line |

**The pile was not in admission.** A choked node loses its leases, so each request first looks up its key and its bucket by quorum. Those lookups passed no admission.
They filled the choked line, and held their clients for up to 24 s, where the manual promises a refusal within about 2.

| Change | Why |
|---|---|
| A lookup of rights needs a permit, unless its request has one | So a choked site refuses within 2 s, and only a fifth of a second's requests wait when the choke ends |
| A request is refused only if the line is full, and the queue is more than it works off in 4 s | The fixed 1.75 s refused any backlog of that length, even a shrinking one. The rate is the count of permits given during the request's own wait, so it needs no estimator |
| A cut is a part of the requests in progress, and no longer of the limit. Losses that the gauge only remembers do not count | One overflow was answered with three or four halvings |
| While requests wait, the limit grows by at most 8% a tick | It had reached 20%, which more than doubles it before an overflow shows |
| All permits that are free are given at once | Each waiter had woken the next, which is one for each pass of a busy runtime. On a starved machine a node had 200 free permits, a queue of 100, and let nobody in for 4 s |

A widening now only forgets that the line was full, and raises the limit to three times its lowest. The five seconds of catching up, the second in which the pile arrives and the queue's two ranks are gone.

| Other ways, only reasoned | Verdict |
|---|---|
| Wait up to 10 s, since clients do | A node of 1.5 GB has room for 1,500 requests, which is 2.6 s of a site whose other node restarts. And every lasting overload would keep that queue |
| The newest first, while refusing | A request that is buried in a short dip is refused, although the line then has room for it |
| The disks' and the processor's [queue](one-queue.md) | It refuses within 200 ms or never, so a choke would keep its waiters for good |
| No special case for a widening | One long queue in the next two seconds starts the refusals again, and short waits keep them going. The unit test shows that |

In a first run nothing failed from a second after the choke, and the uplink was offered 16 Mbit/s at most. The choked site refused within 2.2 s at the p99, where it had taken 16.
