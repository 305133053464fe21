# A write that failed undid later ones: the stamp clock

## The problem

A write that fails may lie on one replica, where no quorum sees it. A later write beat it only if its gateway's clock was not behind. That was patched
three times ([85](../bugs/bug-85-failed-writes-that-surface.md), [92](../bugs/bug-92-stamps-of-a-slow-clock.md), and [the first write after a setback](wrong-clocks.md#the-first-write-after-a-setback)), and an AI tester still
undid acknowledged PUTs, deletions and changes of ACL: with one cut and 8 s of drift between two halves of the sites, and with one restart and a clock that was 50 s slow.
No judge could see it, since linearizability lets a failed write take effect at any time.

The rule that we want: **a write that has failed never replaces a write that began after it had failed.**

## One trip cannot do without time

We set out to find a cure that needs no clock. There is none that keeps the [fast write](one-trip-writes.md). Take replicas A, B and C.

> 1. W reaches A alone, and fails. Then V is acknowledged after one trip, on B and C.
> 2. V reaches B alone, and fails. Then W is acknowledged after one trip, on A and C.

In both, whatever follows the acknowledgement is lost and C goes away. A holds W, B holds V, and neither has heard anything else. A reader must return V in the first
and W in the second. So W or V must differ between the two, and as no message has passed between their gateways, only time can have made them differ.

What can be had is that no *wall* clock matters. Monotonic clocks are enough, if they run at about the right speed.

## The options

| Option | Cost | Why not, or why |
|---|---|---|
| An entry that only one replica holds gives way | A replica's stamp could fall, which repair, the Merkle trees and the watermarks all rule out | With C away, nobody knows that only one holds it: that is the case above |
| The failing gateway withdraws its write | The same, and the replaced version must be kept | It may be cut off from the replica that took it |
| Every write leaves a promise first, as a swap does | Two trips and two syncs for every small PUT | Needs no clock, and doubles the wait that matters most |
| The same only while a site is away | Two trips with a site cut | That is the p99 by which we are judged. And nobody is away in a fault's first moment |
| Each gateway reserves stamps at each partition's replicas | A first trip for every partition that it has not used lately; or heartbeats that grow with the cluster | 4,096 partitions, and most gateways are nearly idle |
| Lift stamps to the calendar unless most clocks agree within 1 s | Nothing | A fourth patch. It leaves the blackout, and all clocks being set back |
| **One clock for stamps, which never goes back** | Below | Chosen |

## What we built

`peers/src/clock/stamps/` has the rules. The **stamp clock** follows the time that most sites' wall clocks have passed, but only forward. Otherwise it runs on by the monotonic
clock, and every heartbeat's reply raises the caller's to the sender's. A node **reserves** five and a half minutes of it on its disk.

1. **A stamp is covered before it leaves:** most sites, and those of a quorum of the key's replicas, have shown that they have come as far, and have reserved it. If not, those replicas are told first.
2. **A gateway needs a lease:** most sites have answered within a **term**, which is 5 s more than heartbeats take to go round (7 s with 3 sites, 16 s with 12). If not, it asks the key's replicas.
3. **An error is held** until the stamp is behind every node that has a lease. That is half a second after the write left, and up to a term if the clock has just jumped.
4. **A node that starts** is a witness again once it has heard running nodes of most sites. If it cannot, it jumps to the end of its reservation.

Two sets of most sites have a site in common, and so have two quorums. A failed swap needs none of this, since its promise is on a quorum before its content leaves.
It is one clock for all partitions, so a move of a partition or a bucket changes nothing.

`testing/proofs/src/failed_writes.rs` has three sites, a jump, a restart and three ticks. Each of its six rules is needed, and without any it finds both of the tester's cases.
A first version with two restarts and four ticks passed 26 GB of memory unfinished.

## What went

The median of the replicas' clocks in a write's first trip, the least stamp by the steady time, and all that gateways did about setbacks: counting them, telling each other,
and estimating each partition's watermarks. Stamps no longer lie ahead of the clock by which they are judged, so what was written while most clocks were ahead
gives its room back as usual, which was known issue 52. Fast writes no longer need clocks that agree.

Watermarks that go on at half pace stay, with the other rules for stamps in the future: release 0.3 leaves such stamps, and runs beside this one during an upgrade. The first write above one takes the stamp clock there.

## What it costs

Counted from the code.

- A quiet key's small PUT is one trip and one commit, as before, and no message of it has grown. A heartbeat's reply has 16 bytes more.
- A node commits once in 285 s for its reservation. That commit carries the calendar, which an idle node saved every 300 s.
- Without a lease, or just after a jump, a plain write takes three trips. That is so for a second or two after a start, and for as long as a gateway hears no more than half of the sites.
- A write that has left and fails at once, as on full disks, is answered half a second later.
- **Stamps are no longer dates.** After a blackout, or a restart while a site of three is away, they are up to 5.5 minutes ahead. The clock loses 1 part in 256, so that is gone within a day.
  After most clocks were a year ahead, they stay so. Meanwhile each object carries its own date, in 9 bytes, and a request that has been held up takes every entry within the lead for newer than itself.
- An object that is being committed at the very moment of a jump gets its date from the stamp, and so may be dated ahead by the jump.

## What "failed" can promise

- **The gateway has answered with an error.** The rule holds from that answer on, however long the write's messages are still under way.
- **The client got no answer:** it timed out, or the gateway died. The [last look](../bugs/bug-02-given-up-requests.md) keeps the write from leaving afterwards. If it had left, nobody holds the error, so the rule
  holds for writes that begin half a second after it left, or a term after a jump.
- **Until an upgrade from 0.3 has ended** nothing is shared or reserved. Each node's own clock never goes back, and that is all.

It assumes that monotonic clocks lose no more than 1 part in 256, and that a heartbeat's reply takes under half a second. A machine that is suspended breaks the first for the second until its next heartbeat is answered.
Where a site has several nodes, it assumes that they hear each other within a term.

## Wrong guesses

- **That replicas could refuse a fast write whose stamp is too old.** If one has taken it, it can then be neither spread nor aborted. So the gateway must know beforehand, and that is the lease.
- **That most sites are witnesses enough.** The judge's new rule found otherwise at once, in a scenario about trust lists: two sites of seven went on by themselves with a key's quorum, and had not heard of a jump.
- **That the clock could come back once all sites are present.** Nodes would come back at different moments, which is the bug again.
- **That an entry's age can be read off the stamp clock.** A jump would make a write of a second ago look five minutes old, and a request that was given up could then replace it. The age is the lesser of that and the one by the date.
- **That half a round trip is a good enough guess at a reply's age.** On a line that takes 120 ms one way and 3 back, it put a node's stamp clock 58 ms ahead. A PUT that was given up there then undid one that
  began 20 ms later elsewhere, in 17 and 24 of the 60 tries of `test_contests.py`. A reading now counts as the node's own time wherever the round trip allows that.
- Registers' ballots still go by the date. They leave a promise, and the gossip map forgets deleted buckets by them.
