# The transport between nodes

**The problem.** At the peak, each of 120 nodes calls each other node about seven times a second, over links of 40 to
300 ms that lose a packet now and then. Beside that go blocks and repair, on a line that ten nodes share. The number that
matters most is the slowest 1% of the small calls. We began with iroh (QUIC with BBRv3), because it punches holes in home
routers, and we prefer a library to our own code. The first trials had already shown that two of its calls would use the
whole CPU budget of a request. So we built three transports behind one interface, and measured them.

| | Where it is |
|---|---|
| **QUIC**: iroh 1.4, BBRv3, a connection for each peer, a stream for each call, priorities by class | added in `633dc41`, removed in `211bc10` |
| **TCP**: the kernel's BBR, rustls, a connection for each peer and class, many calls on each | added in `7667ff3`, removed in `a4bdf0f` |
| **Datagrams**: Noise over UDP, with our own resending and windows | `crates/net` |

## The transports alone

`crates/net/examples/mesh.sh LOAD`: ten nodes in each of two sites on the lab's WAN, 150 ms, 20 s, one thread a node.
Each figure is one run on an otherwise idle 8-core VM. Runs on a busy machine gave the same order in every row but CPU.

| Load | Figure | QUIC | TCP | Datagrams |
|---|---|---|---|---|
| `small`: 100 B each way, 7 calls a second a pair, 0.1% loss | packets a call | 3.9 | 3.1 | **2.0** |
| | bytes a call besides the 200, with handshakes | 467 | 248 | **126** |
| | p99, ms | 356 | 152 | 152 |
| | CPU of both ends a call, µs | 331 | 181 | **154** |
| `small` with 5 kB replies and 1% loss | p50, p99, ms | 209, 763 | 156, 438 | **152, 153** |
| | bytes a call besides the 5,100 | 727 | **533** | 1,770 |
| | CPU a call, µs | 967 | **240** | 334 |
| `large`: one upload, 50 Mbit/s, 1% loss | Mbit/s | 26.0 | 43.2 | 43.6 |
| | p99 of small calls beside it, ms | 307 | 393 | **228** |
| | CPU for each MB, ms | 62 | **6** | 27 |
| `large` at 200 Mbit/s | Mbit/s | 147 | 70 | **155** |
| `shared`: nine nodes upload on one 50 Mbit/s line | Mbit/s | 41.2 | 42.4 | 43.8 |
| | p99 of the tenth node's small calls, ms | 708 | 961 | **252** |
| `repair` with `BULK=8`: eight nodes repair, one uploads | the upload's Mbit/s | 0 | 5.9 | **37.3** |
| | p99 of small calls, ms | 710 | 834 | **223** |

TCP's CPU is flattered: the kernel receives and acknowledges its packets in the lab's threads. Its 70 Mbit/s is probably
the default socket buffers. CPU at this low rate is mostly the waking of an idle core.

## The whole store

The same commit, built on each of two transports. TCP was not tried here: it had lost the shared line, and cannot cross
two home routers. One run each on an 8-core VM; waits are p99, in trips.

| | QUIC | Datagrams |
|---|---|---|
| `cobble-lab run peak --nodes 24 --scale 0.1 --seconds 10`: small GET, healthy | 1.64 | **1.05** |
| a site cut: small GET, small PUT (of two trips, then) | 1.41, 2.86 | **1.01, 2.02** |
| a site choked: small GET, small PUT | 2.27, 3.57 | **1.01, 2.03** |
| CPU a request when healthy, µs | 1,472 | **841** |
| packets a request | 11.2 | **7.9** |
| failed requests at connected sites | 4 | 0 |
| `cobble-lab run photos --nodes 36 --seconds 25`: small GET, small PUT | 2.73, 4.68 | **1.14, 2.13** |
| large PUT, p50 and p99, s | 2.7, 14.8 | **0.6, 4.8** |

QUIC misses every bar for waits, and datagrams meet every one. But the QUIC build was a plain one, so these tables
overstate the gap. A 5 kB reply took 50 ms longer at the median, and we first blamed the protocol. That was wrong: a tuned
QUIC showed no such delay on a lossless path. Two causes remain:

- **Every reply is acknowledged**, and at seven calls a second the acknowledgement finds no other packet to ride on.
- **BBR keeps up to a round trip's worth queued**, and ten nodes' connections know nothing of each other. Priorities
  order one connection's streams, and do nothing at the line, where the small call of another node waits.

We thought of keeping QUIC for blocks and sending only small calls our own way. But a small call is up to 16 pieces, so it
needs resending of its own anyway, and the shared line needs a controller of our own anyway. That would have been most of
this code, and QUIC besides.

## A second look

We later tried libraries for only the lower part, without sockets, at seven small calls a second each way:

| | Lines of ours that would go | Cost |
|---|---|---|
| As it is | | 2.0 packets and 4.5 µs a call |
| QUIC datagrams (`noq`, tuned) | about 400 | 2.4 to 3.7 packets and 6 to 11 µs; no one-way delay, no window for each class |
| WireGuard (`gotatun`) for the handshake and cipher | about 300, less 150 of glue | 8 bytes a packet; it reads its own clock, and refuses a peer whose clock went back |

So the transport stays ours, and [pays for that in other ways](wire-review.md).

## What it is

The Noise IK handshake and the cipher come from `snow` on `ring`, and batched system calls from `noq-udp`. All else is ours,
and that includes parts on which security rests: the cookies and allowances against floods, the replay window, the
counters that serve as nonces, rekeying, roaming, and the mapping of ids to keys. They follow WireGuard's ideas, but share
neither its code nor its proofs. [docs/wire-protocol.md](../../docs/internals/wire-protocol.md) specifies them. The scheduling is ours too:

- **The reply acknowledges the request**, and the caller, who knows when it is due, asks again.
- **Every packet measures the one-way delay**, with four bytes. Large messages follow the delay in queues and ignore loss
  below 8%. All nodes behind a line see the same queue, so they share it with no coordination, and repair yields by
  having a lower target, 12 ms against 25.
- **A parity piece** goes with small messages once a node sees 0.5% loss. That is the 153 ms above, and its price is the
  1,770 bytes. At the 0.05% of `peak` it is off, and a GET costs 377 bytes and a PUT 955 (`cobble-lab run overhead`).
- **An idle peer costs under a byte a second** (about seven behind a router), so every node keeps every other warm. With
  connections for only some, a cluster of 1,000 had paid a handshake on most requests: 2.24 trips for a GET. With
  all kept warm, 360 nodes took 1.07 trips, and idled at 196 B/s a node.
- **Relays and hole punching** are 300 lines, because a packet that is already sealed can be carried by any member.

## What it costs

About 3,300 lines that we must keep right, with no outside review and no other implementation. The engine has no socket
and no clock, so its tests run days of faults in seconds. Large transfers take four times TCP's CPU. A network that blocks
UDP cannot host a node. Beside a TCP upload that fills a router's buffer, a window that follows delay gives way more than
is fair. A killed process is noticed after four seconds of silence and not by ICMP, though a gateway moves on as soon as
it is late. Small requests have no window: a choked line is still offered more than it can carry, and 22% of all packets
of that phase of `peak` die there. What floods and forged packets can still do is among the
[known weaknesses](../../docs/internals/wire-protocol.md#known-weaknesses).

What a cut and a heal cost among 1,000 nodes has [a page of its own](large-sites.md).

## Wrong guesses

- *One number can tell the callee which replies to forget.* One slow block then pinned every small reply behind it. Each
  class now has its own numbers, and old replies make way.
- *Prefer a direct session to a relayed one.* The end that had been idle kept preferring the dead one. The newest wins.
- *A relayed pair may take its time to go direct again.* It tried after 3, 6, 12 s. A fault test healed one pair and then
  cut its relay, and a site lost both its peers for 7 s. A pair in use now tries twice a second, and calls in flight move
  to whichever route last opened a session.
- *A fixed allowance for serving will do.* On an overloaded machine a request took 12 packets and not 8, partly from asking
  again. The allowance is now learnt, up to 2 s.
- *A silent peer is worth a new handshake at once.* Under overload, handshakes took 3% of the CPU. The wait is now longer,
  calls are held meanwhile, and a repeated hello gets the first one's welcome.
- *A window should double in each round, as TCP's does.* Most blocks go to a peer that has had none lately, so most transfers
  are all start. In a simulated line with photos at 72%, starting twice as high and growing by half cut small calls'
  p99 from 400 to 355 ms at 20 Mbit/s and from 385 to 315 ms at 100 (a 200 ms path). In single runs of `photos` and of a
  large transfer, the difference was lost in the noise.
- *Most of a request's CPU is the transport.* With its cipher it is 9% of a node's profile, and sending in the kernel about
  7% more. The rest is spread thin.
