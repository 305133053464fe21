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

## First we tried the transport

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

We kept the last row for a while, and it was no cure. It also had a price: with windows of one piece, a far peer's transfer
could starve, and now and then a large GET ran out of time.

## Then fewer transfers

The transport can slow each transfer, but cannot make them fewer, and the gateway can. It also knows the zones, which the
transport does not. When the latest calls to most other zones have all waited in a queue, that queue is on the site's own
line. [`peers/src/lines/transfers.rs`](../../crates/peers/src/lines/transfers.rs) acts on that.

Each row adds to the one above. The figures are of the 25 s after the line is freed, on 8-core machines, two runs at a time.

| | Runs that failed a request | Small PUT p99, ms | Offered, % of the line |
|---|---|---|---|
| `391b676`, the transport's changes alone | 4 of 4 | 484 to 4,221 | 114 to 169 |
| No block is sent twice while the own line is full (`e6ec216`, as `1607d6f`) | 0 of 4 | 1,257 to 1,979 | 120 to 122 |
| A session remembers its path's delay, and lets it rise only as fast as clocks drift (`3769999`) | 0 of 2 | 654, 1,710 | 109 |
| Members' blocks take turns, and repair gets a block every 5 s | 1 of 5 | 300 to 1,351 | 95 to 116 |
| A holder with a busy line sends the fetcher to the other holder | 0 of 5 | 310 to 395 | 98 to 109 |
| Repair rests 3 s longer and gets a block every 15 s, and uploads share the turns (`fc04796`) | 0 of 8 | 281 to 808 | 93 to 108 |
| Small blocks trickle by their size, and one late call is no queue (`2fa8908`) | 0 of 8 | 305 to 669 | 93 to 109 |
| Repair slows down by halves instead of resting (`e0cc999`) | 1 of 8 | 311 to 922 | 96 to 114 |
| The own site takes its copy last (`83e1407`) | 0 of 8, and 2 of 8 more on machines that we had overloaded by mistake | 301 to 857 | 82 to 104 |
| Photos queue apart from whole blocks, and long transfers keep 4 under way (`363aded`) | 1 of 16 | 292 to 859 | 78 to 111 |
| **An ended transfer or a full line makes no zone count as silent** (`ee001fe`) | 0 of 20, with two later builds | 294 to 1,408 | 86 to 120 |

We also took single parts out of the fourth and fifth rows, one or two runs each. Without the turns, and without the trickle,
nothing failed and the line was offered 111% and 108%. Without the longer patience for a silent peer, the site sent twice as
many blocks in the one run that we counted, and an upload ran out of time. Asking shaky holders last changed nothing that we could
see, since the thin site served hardly any reads, and we left it out.

**Most of repair's bytes were copies of uploads that had not finished.** A gateway's own site takes a block at once. Ten
seconds later the other two replicas have its reference by repair, miss the block, and fetch it from that site, beside the
gateway's own slow transfer. So a line that had fallen behind carried each block up to three times. We saw it in the count
of refused fetches, which came to several times the site's uploads.

Refusing those fetches was not enough: one upload still ran out of time. On a line that has been full, the own site now takes its
copy only once another has it, so there is nothing to fetch. The line was then 53 to 95% full in the last 25 s, not 77 to 102%.

**Resting starved repair, twice.** Six of 1,500 seeds never converged, all with 30% of the packets lost for good: to those nodes
their line was always full. Then the outside check waited over 120 s for a wiped node, on a machine that was short of cores. We
take it that its line looked full once every few seconds, which was enough never to stop resting. Now a full second halves repair's
pace and a free one adds half, so it keeps its pace unless the line is full for over a third of the time.

**The stray 503s were a bug of their own,** in one run of eight or sixteen. A transfer asks its peer a tiny question now and then. If it
ended before the answer came, the zone was left looking silent until the next call or probe, up to 11 s later. A request
then gave that zone only two round trips, as it does one that is away, and on a full line two lost packets ended it. We found it by reading, once
one failure had come 18 s after the line was freed. A story shows the bug; that it was the cause of those runs' failures is an inference.

**What it gained** in `photos` with 120 nodes, side by side with `391b676` on four machines, at `fc04796`: the fullest line
carried 47 to 70% of its rate instead of 58 to 98%, since third copies now come from the freer holder. The slowest backup
parts took 4 to 11 s instead of 6 to 17. The small p99 was the same or a little better.

**What it cost.**

- A line that looks full for other reasons, most of the time, holds repair to 70 kB/s a node. A home's own uploads
  can do that, and so can a machine that is short of cores. Members' blocks then go a few at a time on each node.
- While two of a key's zones are away and the own line is full, a large upload can take 8 s to be refused.
- A photo's median upload took 510 to 806 ms, against 521 to 736. Taking the own site's copy last added 20 to 70 ms,
  in four more pairs.
- A third copy may be asked for three times before it comes.
- Nothing that we could measure on free lines, one run each: 2,000 missed photos took 54 s against 55, and one transfer at
  1% loss got 84 and 77% of the line against 85 and 80. With 40 ms of jitter, `photos` held its gates and its waits.

**Not done then;** see [thin-lines.md](thin-lines.md). While the line is choked to a tenth of its need, the site's own clients still lose 19 to 37% of their requests.
Small messages have no window, and they drown it. And it takes two other zones to tell whose line is full, so three sites of
which one is away have only the transport's manners.

## Wrong guesses

- That the duplicate blocks were the cause. We had read that off the code. They are one cause of three, and the site's
  own uploads were only a quarter of its line.
- That the least window was the cause. Its first two runs, of a milder scenario, passed by luck.
- That repair was polite. We believed it until we counted the bytes, which we should have done first.
- That a transfer which begins on a busy line always adds a queue of its own, as in LEDBAT. A test of that passed with the old
  code, since the earlier transfers back off and let the queue empty. It takes a queue that never empties.
- That a block every 5 s was a trickle. Ten nodes made it half the line.
- That a flaky test of the remembered delay was the test's fault. It failed whenever the other end had begun the handshake, since only
  that end had then timed the path. A review saw through the call that we had added to its set-up. Now both ends time it.
