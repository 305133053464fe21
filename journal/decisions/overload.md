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

## A soak on one core

**The problem.** The hour's soak of `4e0d171` failed 802 requests in one minute. It had been given a single core for its eight nodes, the links and the
load, on a busy machine. Twelve shorter runs did not bring that back, so it was only a guess that the core was the cause.

**How we knew.** We took the soak's load and the phase that had failed, held the lab to one core with `taskset`, and set a process at `nice -20` beside it,
which spins for part of every 4 ms. Once that left the nodes about a third of the core, the same errors came: `SlowDown`, large requests without
an answer, and a few closed connections. The whole soak of the same build, on four cores, passed. So the core was the cause.

But a core that is only just full should make requests slow, and not fail them for a minute. Counters showed work that grew with the waiting:

| A second, in all nodes | A free core | A starved one, at its worst |
|---|---|---|
| Calls that serve members and repair | about 800 | about 850 |
| Checks of a peer for which a transfer waits | under 10 | 750 to 990 |
| Pieces that were given up as lost, on links that lose one in 2,000 | 1 or 2 of 1,900 | 130 of 770 |
| Nudges | 25 | 500 |

- **Each transfer checked its peer for itself,** several times a second. The slower the transfers, the more there were, and the checks
  came to outnumber all other calls. Now all transfers to one peer share a check (`blocks/check.rs`).
- **A peer that was not scheduled for 100 ms looked as if it had lost a whole window.** The pieces were sent again, and the loss cut the
  window too, so large requests crawled and filled the gateway until it refused small ones.

| Tried, side by side on one core each | Failed requests | |
|---|---|---|
| As it was | 18,527 in 18 runs | |
| Shared checks | 8,266 in 18 | Kept |
| And 500 ms of silence before a piece is lost, not 50 | 5,799 in 18 | Every lost last piece would cost half a second on any line |
| And neither windows nor turns heed delay | 7,903 in 6 heavier runs, where the row above failed 350 | No gain. So we did not go on to tell the socket's queue from the line's by the kernel's timestamps |

| How long to allow for silence | Pieces given up in five runs | In five more | |
|---|---|---|---|
| 50 ms, and no shared checks | 21,047 | | |
| Twice a silence that proved to have lost nothing (`ae01934`) | 4,126 | 3,082 | The proof is mostly ambiguous: the late receipt covers the second sending too |
| **Four times the most that a receipt was lately late** (`7c5844b`) | | 964 | Chosen, and the simpler. It learns before anything is given up |
| 500 ms | 494 | 402 | |

With that slack, one of three runs of `full-line` had an upload of 28 s, against at most 14 s in three of the old build. Review had said why it might: where packets are really dropped,
every loss at the end of a window would wait a second. So a receipt with three gaps puts the slack back to 50 ms (`0498dcc`). Six more runs of each then had a longest large request
of 15 s, and 24 s in the old build. No run failed a request.

**The result,** with tuned builds, side by side. The spinning process asks for the share shown, and gets somewhat less.

| | `4e0d171` | `3ddf0ea` |
|---|---|---|
| 58%: runs that failed a request | 1 of 20, with 45 | 0 of 20 |
| Large GET p99 in the median run, s | 3.4 | 1.4 |
| 66%: runs that failed a request | 0 of 10 | 1 of 10, with 1 |
| Large GET p99 in the median run, s | 3.6 | 1.5 |
| 77%: runs that failed a request | **8 of 10, with 2,182** | **1 of 10, with 43** |

The speed of this machine's cores varies from one minute to the next, so only runs that were side by side compare. None of 244 gave a wrong answer.

**Wrong guesses.** We expected most from no longer taking lag for a full line, and got nothing.
After the shared checks alone we could see no gain at all in four runs, and then in six.

**What remains.** A core that is too small is still too small, and large requests are the first to suffer, since a node takes its own lag for a
full line. Nudges still grow with the calls that wait. Spacing them out would let a callee forget a reply on a lossy line.

## What gave way in the wrong place

- **A download was broken off after its first block,** because every holder of the second was busy. A refusal there saves nothing, and wastes what was sent. Later blocks now wait for up to 20 s.
- **`cobble wait` did not end among 36 busy nodes.** It wanted a moment at which no node had any backlog, and third copies that were dropped are one. It now passes over backlogs that last under 15 s.
- **A full line refused some requests after 2.05 s.** Those in excess were given up only at the first refusal of a waiting one, which a longer wait had put off. We first blamed the requests that had waited, and
  then the length of the wait; neither changed the figure. Giving up as soon as the line is saturated did (`804e34d`), but one lab run then refused a request at a cold start. Now some request must have waited a second.
  That last form has run in the simulator and the outside checks, and not under `lines`.
