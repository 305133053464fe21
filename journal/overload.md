# More load than there is CPU

**The problem.** A tenth over capacity, a cluster did not just slow down. The median wait rose to 5 s, a fifth of the
requests failed, many of them saying that healthy zones were unreachable, and further over, under 1,500 a second were
served. We want a cluster to go on serving what it can, and to answer the rest with `SlowDown`.

`cobble-lab run peak --nodes 24 --seconds 12 --until healthy --scale S` on 8-core VMs, which carry about 11,000 requests a
second beside the lab. Each figure is one run, and the VMs differ by a tenth or more.

| Served a second, of | 11,500 (S = 0.3) | 15,400 (0.4) | 19,200 (0.5) | Other errors than `SlowDown` |
|---|---|---|---|---|
| At first | four fifths, slowly | under 1,500 | under 1,500 | unreachable zones |
| Every waiting packet is taken before any alarm | 4,200 | 6,900 | | thousands of connections refused |
| **And shedding starts sooner and cuts deeper** | | **9,300; 10,500** | | 0.1% lose their connection |
| And refusals wait 100 ms, not 2 s (not kept) | all, p99 275 ms | 10,900; 10,700; 10,900 | 11,100 | the same |

- **The transport lost its own packets.** Its task gave up its turn whenever an alarm was due, after as few as eight
  datagrams. On a busy node a turn comes seldom and an alarm is always due, so replies lay in the socket while their calls
  were sent again and their peers were given up. We had looked for the cause in the gateway's hedging.
- **Shedding counted ticks, and a node that is far behind has few.** Six late ticks took many seconds, by when thousands of
  requests were in. It now counts time, and cuts in proportion to the lag. It also begins only at 80 ms of lag, not 40: near
  capacity, slow is better than refused. And it counts requests, not their bytes: a fault test had seen 13 clients
  refused.
- **A shorter delay for refusals** gains 4 to 15% under the lab's load, which opens a new connection for each request that
  waits. Real clients have a bounded pool, and against those the long delay is what protects other members
  ([s3-front.md](s3-front.md)), so it stays.

**What remains.** Requests that are let in wait up to 2 s at the p99. A node sheds by its own lag alone, so a gateway with
CPU to spare still sends to a replica that has none.

## Catching up on a machine with nothing to spare

With 120 nodes on 40 small machines at the whole peak, one machine of the site that had been cut refused 73 requests,
two to three seconds after the heal. It was the only one whose cores were all busy. Repair yielded the line and the disk,
but not the processor, so the node shed members to make room for work that nobody waited for.

Now a node whose tasks lag by 25 ms, with 64 requests or more in progress, works on one page or block of repair every
20 ms, until a second after the last such lag. Stopping repair altogether would let a node that is always busy never converge.

| Failed requests after the heal | Before | After |
|---|---|---|
| The same 40 machines | 73 / 0 | 0 / 0 |
| 24 nodes on 8 cores that cannot carry their load (`peak --scale 0.33`), in turn | 51,153 / 14,817 | 21,527 / 6,781 |
| Seconds until replicas had converged, on the 40 machines | 6 / 12 | 32 / 8 |

That is weak evidence: the failure did not repeat without the change, and the two builds differ in other commits too.
On a faster machine that just carried its load, no request failed with either, and the healed p99 was no better with it.
