# Whom to ask, and when to stop waiting

## The problem

A cut link is silent, and a choked one answers seconds late. A gateway cannot know either in advance, and a timeout long
enough to be safe is ten times a healthy wait. Yet without a quorum the client should hear so within five seconds.

## The options

| | Bytes for a GET | At the moment of a cut |
|---|---|---|
| Ask all three, always | Three calls, and either two bodies or an extra trip when the one with the body is the slow one | Nothing is lost |
| Ask two, and the third after a timeout | Two calls | Every request that chose the cut site waits out the timeout |
| **Ask the likeliest two, and the third as soon as one is late** | Two calls | One round trip is lost, until the site is a suspect |

Late means the smoothed round trip, plus four deviations, plus 15 ms. One late answer makes a node a *suspect*, and
silence from its whole zone makes all of that zone's nodes suspects at once, so a gateway pays for a cut about once. A
suspect is still asked once a second, but never relied on, and its first answer clears it.
[slowest-requests.md](slowest-requests.md) adds warnings between neighbours, and hedges beside a link that is queued.

A request gives up only when no quorum is left to hope for: a zone has been silent for 4 s, or a node for 8 s while its
zone answers. A zone already known to be away still gets two round trips, because it may have just returned. A node that
hears no other zone at all refuses at once.

## What failed

- **A round that never ended.** Two replicas that refused in turn were each retried before the other's patience was
  checked, so one was always awaited. The simulator found it within minutes of first running.
- **A pace of many seconds.** When a cut ends, everything that it held up arrives at once and looks like the link's
  round trip, which would be waited out at the next cut. Now an answer is late after a second whatever the pace.
- **"At once" was 630 ms.** Inside a cut-off site each request still gave the away zones their two round trips. Refusing
  them all without asking failed the scenario in which a link returns and the very next request must succeed. So the
  first request after a lull still asks (one a second did at first, and at a quiet site that was the p99). The price:
  for up to a probe interval after its link returns, a busy site still refuses.
