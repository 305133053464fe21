# A line that stayed full

**The problem.** One `photos` run in seventeen with 120 nodes, at `4a68707`, failed 287 requests. A site's uplink of
20 Mbit/s fell behind for a moment, and never recovered: its nodes went on to offer it seven times its rate. No run with 24
nodes had shown this. `cobble-lab run full-line` provokes it, by holding that line to 2 Mbit/s for 25 s and then
expecting no failure.

## What kept it full

- **A queue that never empties does not show as delay.** A session that begins while the line is full takes the queue for
  part of the path, and most of a site's thousand sessions are idle most of the time. Only loss is left as a signal.
- **Loss could not make a window small.** It stopped at 12 pieces, and needed four losses in a round. Sixty such flows fill
  the line twice.
- **Repair did not yield,** since it yields by delay. We counted the site's bytes by kind: 7 to 17 Mbit/s, in 60 to 95
  sessions, were third copies that other sites were fetching.
- **Lost packets made every peer look silent,** so gateways sent their blocks a second time.

## What we tried

Each row adds to the one above, unless it says otherwise. Several runs shared one machine of 32 cores.

| | Failed requests | Offered in the last 25 s, % of the line |
|---|---|---|
| Loss may cut a window to 2 pieces | 131, 136, 80 | 392 to 529 |
| And no block is sent twice while the own line is full | 62, 8, 8 | 166 to 315 |
| And a small window heeds one loss, falls to one piece, and grows slowly | 20, 0, 26 | 98 to 188 |
| And repair rests for 3 s after such a cut | 1, 0, 0, 0 | 81 to 102 |
| The same, but reads are still sent twice (`1607d6f`) | 0, 1, 0, 0 | 94 to 98 |
| **The transport's changes alone** (`71a46f4`) | 16, 0, 2, 0 | 86 to 145 |

On 8-core machines, with a like scenario and the lines 90% full, `4a68707` failed 160, 185 and 205 requests, and the last
row 1, 55, 1 and 25.

**We kept the last row, and it is no cure.** The fourth makes a read wait for a silent holder, which a story forbids.
`1607d6f` (removed in `391b676`) looks better than what we kept, but it changes when gateways give up on a replica, and has
been through neither the simulator's seeds nor the outside check. That is the next thing to do. The few 503s that remain
with it are not traced.

**What it cost.** Ten runs of `photos` with 120 nodes had no collapse. Six on the large machine held the gates, with a small
p99 of 1.04 to 1.48 times that on idle links. Of four on small machines, one lost a large GET of the final sweep to its time
limit, which we have not traced, and two still lacked a replica of a key or two when they were stopped 10 s after the
load. On the large machine replicas needed 7 to 14 s to converge. A catch-up of photos takes 56 s, not 50 to 53.
One large transfer at 1% loss is as fast as before.

## Wrong guesses

- That the duplicate blocks were the cause. We had read that off the code. They are one cause of three, and the site's
  own uploads were only a quarter of its line.
- That the least window was the cause. Its first two runs, of a milder scenario, passed by luck.
- That repair was polite. We believed it until we counted the bytes, which we should have done first.
