# A write that got an error undid later ones, behind a full downlink

A model found it, as a tester of release 0.4.0.

## How it showed

Stamps led the date, as they do after a power cut. A node restarted while its downlink held packets for a second or more. A PUT elsewhere got 507 or 503, and a DELETE or PUT through that node then succeeded.
The failed write won for about 25 of 30 keys.

## The cause

The node's [stamp clock](../decisions/stamp-clock.md) was behind by the time that a heartbeat's answer took, and any answer gave it a lease. Errors are held for half a second. That an answer is quicker was only assumed.

## The fix

An answer counts toward a lease only if it proves that the node is within that half second: its own clock, plus the margin, must have passed the reading plus the whole round trip. A node without a lease asks the key's replicas, as before.
Slow answers still count as cover for a stamp, since there a reading that is too low does no harm.

The other assumption of that kind was that no machine is suspended. One that has been now has no lease until it has heard from most sites again.

We first meant to drop every answer that took over half a second. But a node whose clock is right can prove that behind a full downlink too, and should keep its single trip.

## What it costs

A node whose heartbeats to most sites all take over half a second *to get there*, for five seconds or more, writes in two trips until a quick one comes. It cannot tell a full uplink from a clock that is behind.

## The rest of it

Its part in format 7 [went with that format](../decisions/dropping-0.3.md). That one node spoke for its whole site has [a page of its own](bug-307-split-sites.md).

## Tests

The scenario `nor_when_the_later_gateway_has_heard_of_it_over_a_slow_line`, which fails without the rule; the two slow tests with a full downlink in `tests/faults/late_writes/test_failed_writes_on_slow_lines.py`; and the unit tests of `stamps`.
