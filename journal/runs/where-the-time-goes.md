# Where the time goes

## The questions

One machine of 32 cores carries 24 old desktops, on lines that are shrunk to a fifth. There a packet takes five times as long on its line, four sites have one node, and
a bucket's 16 shards lie on one to three machines of its home. Only more machines can say whether that model holds.

1. On 120 old desktops behind 12 whole home lines, at the whole peak: what does the typical small request wait for, and what the slowest 1%, beside the least that the hardware allows?
2. How much of their time do processors, disks and lines work?
3. When have half, 90% and all of the nodes finished filling, catching up and moving, and why were the last ones last?

First, on four machines: how many nodes can share one, with its router on time?

## The answers

1. **Before the changes of 0.6, full disks.** The slowest GETs waited 2 s for one, and 2 to 7% of requests failed. **Now distance, lines and commits.** In the better of two runs the p99 is 1.3 to 1.8 times its limit, and only 180 requests failed, just after a choke.
   The store carries 1.15 times the peak, and not 1.3.
2. Lines work 90% of the time, disks 74%, and a node uses 57% of a core.
3. Catch-up and moves wait for the peak to end. The last nodes are those with more work, or behind a full line.

## Before the changes of 0.6 to reads and commits

The nodes are `2067e767` with the counts of `dfa8c699`, built without link-time optimisation. This is one run at the whole peak, with cold caches, and with all buckets made at once as the lab does.
**None of 14.4 million answers was wrong, and the replicas converged. 863,000 requests failed.** Times are in ms for requests, and in seconds for the rest. A failed request is an infinite wait.

| | Limit | Typical, or half | 90% | p99, or the last | Failed | Where the time went | Why the last were last |
|---|---|---|---|---|---|---|---|
| GET, healthy | 109; p99 256 | 262 | | failed | 6.0% | Typical: distance 144, line 77, disk 10. Slowest 1%: **disk 1,948**, a late replica 553, distance 95, line 85, the rest 152 | Waiting for others: every disk is full. No gateway had over 1% of the slowest |
| PUT, healthy | 124; p99 269 | 373 | | failed | 3.8% | Typical: **commit 144**, distance 138, line 70. Slowest 1%: **975 in the gateway**, line 264, commit 203, distance 137 | Probably a full uplink, at which a site holds its own members back. Nairobi had 21% of the slowest, and 2.5% of all |
| GET, Gdansk cut | p99 300 | 277 | | failed | 6.6% | Slowest 1%: disk 1,749, a late replica 563 | The same |
| PUT, Gdansk cut | p99 313 | 380 | | failed | 4.4% | Slowest 1%: 1,528 in the gateway | Porto had 28% |
| GET, Montreal choked | p99 269 | 296 | | failed | 6.7% | Slowest 1%: disk 1,671, a late replica 1,032, line 371 | A fault. Denver, which shares most with Montreal, had 30% |
| PUT, Montreal choked | p99 282 | 409 | | failed | 5.1% | Slowest 1%: 1,453 in the gateway | Athens had 36% |
| GET, 20 nodes added | p99 256 | 534 | | failed | 19.7% | Typical: distance 157, line 128, gateway 78. Slowest 1%: disk 1,161, further rounds 548 | More work: 1,740 of 4,096 partitions moved at once |
| PUT, 20 nodes added | p99 269 | 595 | | failed | 14.7% | Typical: commit 192, distance 147, line 118 | The same |
| Fill, 120 nodes | 42, its pace | 42 | 42 | 44 | | It is paced, on fast disks and wide lines, so it says only that the store kept up | Porto's machine, which was short of CPU |
| Catch-up of Gdansk's 14 nodes | 18 | 126 | 162 | 171 | | The last node: disk 92%, line 75%, CPU 69% | Waiting for members: most of it was done only once the load fell, at 90 s |
| Late copies at a quarter of the peak, 120 nodes | 393 | 81 | over 230 | over 230 | | The last node: line 83%, disk 64% | **More work.** Porto's three nodes were owed 196,000 copies, and the median node 2,345 |
| Move to 20 nodes | 19 | over 120 | over 120 | over 120 | | The last node: line 82%, disk 40% | Porto's line. Its newcomer had finished 4 of 87 partitions, and the median one 74 |

With the limits on lines and disks lifted after the load, all was settled in 99 s more.

**How busy the machines were,** in % of the time: the median one, 90% of them, and the busiest. The three overlap, so they do not add up. A node has two threads, and the share is of one core.

| | Computing | Disk | Line up | Line down |
|---|---|---|---|---|
| Healthy | 63, 77, 82 | 98, 99, 100 | 93, 101, 101 | 93, 96, 96 |
| Gdansk cut | 61, 77, 81 | 98, 99, 100 | 93, 100, 101 | 92, 99, 101 |
| Montreal choked | 60, 80, 84 | 97, 99, 100 | 93, 98, 101 | 94, 100, 105 |
| A quarter of the peak, catching up | 41, 54, 60 | 89, 93, 97 | 61, 64, 71 | 54, 94, 95 |
| 20 nodes added | 64, 80, 85 | 97, 99, 100 | 96, 101, 102 | 89, 100, 100 |

So the machines were busy, and did not wait for each other: disks and lines were both full, and each must be given less to do. A disk did 86 reads, 32 writes and 28 flushes a second.
Members waited for 73% of all lines, of which reads took 32.

**`cobblenet` on one machine predicts this well** while all is well: [it has](cobblenet-0.5.md) 147 operations, 100 misses, 71% and 4% failed, against 145, 100, 73% and 5.6% here.

### How the limits were counted

- **A typical request** needs one round trip to the second replica. With this placement that was 109 ms on average, and 111 for a PUT, as measured at a quarter of the peak, where gateways are free to ask the nearest. A seek at home can overlap it.
  A PUT needs one write and one flush more, which take 13 ms.
- **The p99** is the lab's trip: the p99 of the round trip to the second-nearest of three random sites. A PUT again needs 13 ms more.
- **A catch-up** needs its copies' bytes, at 5 kB each, over the whole line. Gdansk was owed 66,000 on 150 Mbit/s, and Porto 196,000 on 20. Had the late copies been spread by the lines' rates, all would have needed 14 s.
- **The move** gives each newcomer about 240 MB, which its disk writes in 2 s. If a fifth of that crosses a line, the thinnest needs 19 s.
- **The causes** are [the gateways' own counts](../../docs/operators/metrics.md#what-small-requests-wait-for), of answered requests only. The slowest 1% is the mean of that 1%, and so lies above the p99. The typical request is the mean of ranks 45 to 55%.

## After the changes of 0.6 to reads, commits and moves

The nodes are `4084c86a`, at the whole peak with cold caches, and with [the buckets made in turn](#making-many-buckets-at-once-spoils-their-placement). There were two runs, and neither passed the gate of failed requests.

| Run | Machines | Answers | Failed at connected sites |
|---|---|---|---|
| A: all phases and checks | **Lyon's first machine lost 48% of its time,** and three more over 15%. 8% of packets were late, so its waits are void | none of 12.2 million wrong; converged | **2,454:** 1,725 in the cut and 535 after it, all Athens' own members, and 194 after the choke |
| B: no move, no last checks, and then beyond the peak | the worst lost 8%. Up to 1.4% of packets were late, which makes the cut and the heal void | none of 7.8 million wrong | **180** up to 1.15 times the peak, all in the ten seconds after the choke |

Requests are of B, with A in brackets, except in the move. Work that has an end is of A. Times are in ms for requests, and in seconds for the rest.

| | Limit | Typical, or half | 90% | p99, or the last | Where the time went | Why the last were last |
|---|---|---|---|---|---|---|
| GET, healthy | 83; p99 256 | 108 (171) | | 326 (458) | Typical: distance 83, line 21, disk 1. Slowest 1%: **distance 249**, line 74, disk 13 | Distance: Perth had 52% of the slowest |
| PUT, healthy | 96; p99 269 | 182 (244) | | 412 (587) | Typical: distance 83, **commit 65**, line 23. Slowest 1%: **commit 191**, distance 181, line 74 | Waiting for a commit, far away: Perth had 33% |
| GET, Gdansk cut | 106; p99 300 | 153 (198) | | 398 (918) | Slowest 1%: distance 213, **line 169**, a late replica 52, disk 10 | Queues on lines. Perth had 40% |
| PUT, Gdansk cut | 138; p99 313 | 218 (271) | | **504** (1,107) | Slowest 1%: **line 223**, distance 157, a late replica 133, commit 121 | The same, and the fault |
| GET, Montreal choked | 140; p99 269 | 166 (192) | | 377 (633) | Slowest 1%: distance 198, **line 178**, a late replica 105, disk 8 | The same. Perth had 33% |
| PUT, Montreal choked | 150; p99 282 | 225 (264) | | **497** (852) | Slowest 1%: **line 224, a late replica 213**, distance 172, commit 107 | The fault: Denver had 26% |
| GET, 20 nodes added | 114; p99 256 | (183) | | (567) | None failed. Slowest 1%: line 314, distance 114, gateway 113, a late replica 83 | A slower machine: Lyon had 39% |
| PUT, 20 nodes added | 124; p99 269 | (259) | | (739) | None failed. Slowest 1%: line 354, commit 210, gateway 138, distance 106 | The same: 41% |
| Fill, 120 nodes | 42, its pace | 42 | 42 | 43 | It is paced, on fast disks and wide lines | |
| Catch-up of Gdansk's 14 nodes | 21 | **121** | 190 | 205 | The last node: line 84%, disk 82%, CPU 58% | Waiting for members: the load fell only at 70 s, and rose again at 130 |
| Late copies at a quarter of the peak, 120 nodes | 22 | 50 | 132 | 200 | The last node: disk 78%, line 71% | More work: it had 3,743 copies, and the median node 829. The peak came back at 60 s |
| Move to 20 nodes | 19 | **over 120** | over 120 | over 120 | The last node: line 94%, disk 31% | Reykjavik's line. Its newcomer had finished 35 of 87 partitions, and the median one 49 |

Of 1,740 partitions, 121 moved in 60 s at the peak, and 836 in 60 s at a quarter of it. With the limits on lines and disks lifted, all was settled in 61 s more.
[The limits](#how-the-limits-were-counted) are counted as before, except that a typical request's is the distance that it really crossed. Gdansk was owed 78,000 copies, and Montreal 54,000.

| Busy, in %: the median, 90%, the busiest | Computing | Disk | Line up | Line down |
|---|---|---|---|---|
| Healthy | 57, 70, 79 | 74, 85, 96 | 90, 93, 93 | 88, 92, 92 |
| Gdansk cut | 55, 69, 78 | 72, 86, 93 | 89, 93, 93 | 89, 93, 94 |
| Montreal choked | 56, 73, 81 | 72, 85, 95 | 89, 92, 95 | 91, 93, 96 |
| A quarter of the peak, catching up (A) | 37, 46, 52 | 55, 74, 86 | 58, 69, 76 | 49, 83, 87 |
| 20 nodes added (A) | 59, 72, 85 | 73, 90, 98 | 92, 95, 95 | 89, 94, 95 |

In B every request's figure is within twice its limit. The bar with a site cut or choked is 1.1 trips and 120 ms, which is 450 and 416. **GETs meet it, and PUTs miss it by 54 and 81 ms.**
Catch-up takes 2 to 10 times its limit, and the move over 6 times.

### Beyond the peak

Run B went on for 20 s at each load, all connected.

| Times the peak | Failed | GET p99 | PUT p99 | Answered a second | A disk's operations | Members wait for, % of lines | The fullest uplink, % |
|---|---|---|---|---|---|---|---|
| 1 | 0 | 326 | 412 | 38,500 | 111 | 57 | 93 |
| 1.15 | 0 | 452 | 616 | 44,200 | 120 | 65 | 95 |
| 1.3 | **2.2%** | failed | failed | 48,800 | 126 | 72 | 106 |
| 1.5 | **10.7%** | failed | failed | 51,500 | 127 | 72 | 103 |

An earlier build with the same reads and commits gave 0, 0, 1.8 and 9.5%, and 34% at twice the peak, where it still answered 51,000 a second. Back at the peak, 1.6% failed in the next 20 s.

### What stands in the way

1. **Lines are now the limit, and not disks.** At 1.3 times the peak the slowest 1% of GETs wait 1,367 ms in the gateway and 4 for a disk, and the sites that refuse have a line 98 to 106% full.
   Members wait for 57% of all lines at the peak, where the computed floor is 46. But a site cannot lend its line: Athens' members alone wait for 75% of its uplink, and Lyon's for 43%.
   In A that share rose to 87% during the cut, and Athens refused 1.6% of its requests. Lyon's slow machine may have sent more reads there, which we did not trace.
2. **Third copies and repair fill what members leave, and members wait behind them.** Lines are 90% full at the peak, and `line` is 170 to 220 ms of the slowest 1% with a site away, against 50 to 110 at a quarter of the peak.
   Late copies still grow: there were 13,700 after 45 s. So at the peak a healed site does not catch up: in B, half of Gdansk's nodes had not after 120 s.
3. **A typical PUT waits 65 ms for its commit,** where the disk needs 13. That is the price of spacing commits so that reads get the disk, and it is most of the gap between GET and PUT.
4. **A choked replica costs the slowest PUTs 213 ms** before another is asked. Its site is offered 21 Mbit/s upwards and 13 downwards, on a line of 5.
5. **Requests still fail just after a choke ends:** 180 and 194.
6. **A move at the peak makes 2 partitions a second.** At a quarter it makes 14, which is about [what the handovers allow](../decisions/copy-first.md).

Not run at this size: warm caches, the turning drive, photos, restarts in turn, a dead node, and a store of real size.

## With 40,000 members

This is [run C of the target](the-target-of-0.6.md): `437a9220`, with time slowed by 2, cold caches, and buckets made in a shuffled order. No request failed. **2 to 5% of packets were late, so the lab calls its waits void.**
Times are in ms for requests, and in seconds for the rest. [The limits](#how-the-limits-were-counted) are counted as in the last table.

| | Limit | Typical, or half | 90% | p99, or the last | Where the time went | Why the last were last |
|---|---|---|---|---|---|---|
| GET, healthy | 79; p99 256 | 104 | | 299 | Typical: distance 79, line 15, disk 3. Slowest 1%: **distance 225**, line 53, disk 35 | Distance: Perth had 46% of the slowest |
| PUT, healthy | 104; p99 269 | 181 | | 385 | Typical: distance 91, **commit 65**, line 19. Slowest 1%: **commit 202**, distance 171, line 50 | Waiting for a commit, far away: Perth had 31% |
| GET, Gdansk cut | 95; p99 300 | 133 | | 317 | Slowest 1%: **distance 213**, line 80, a late replica 42, disk 25 | Distance: Perth had 37% |
| PUT, Gdansk cut | 107; p99 313 | 195 | | 397 | Slowest 1%: **commit 172**, distance 166, line 89, a late replica 37 | A commit, far away: Perth had 25% |
| GET, Montreal choked | 128; p99 269 | 153 | | 317 | Slowest 1%: **distance 217**, line 76, a late replica 60, disk 16 | Distance, and the fault |
| PUT, Montreal choked | 132; p99 282 | 203 | | 406 | Slowest 1%: distance 171, commit 154, line 103, a late replica 63 | All four at once |
| GET, a dead node and Gdansk cut | 105; p99 300 | 118 | | 312 | Slowest 1%: **distance 223**, line 55, a late replica 43, disk 26 | Distance: Perth had 52% |
| PUT, the same | 107; p99 313 | 189 | | 395 | Slowest 1%: **commit 216**, distance 156, line 54, a late replica 38 | A commit, far away |
| GET, 20 nodes added | 84; p99 256 | 126 | | 356 | Slowest 1%: distance 158, **disk 131**, line 100, a late replica 45 | More work: the busiest disks are 98% busy |
| PUT, 20 nodes added | 114; p99 269 | 204 | | 527 | Slowest 1%: **commit 294**, distance 123, a late replica 102, line 92 | The same |
| GET, 1.25 times the peak | 99; p99 256 | 156 | | 477 | Slowest 1%: **line 320**, distance 155, a late replica 60, disk 48 | Uplinks are 92 to 96% full |
| PUT, the same | 119; p99 269 | 230 | | 645 | Slowest 1%: **line 389**, distance 163, commit 109, a late replica 81 | The same |
| Catch-up of Gdansk's 14 nodes | 10 | **215** | 221 | 224 | The last node: line 85%, disk 75%, CPU 43% | Waiting for members: the load fell to a quarter only at 170 s |
| Late copies at a quarter of the peak, 120 nodes | 35 | 62 | 83 | 105 | The last living node: line 84%, disk 47% | More work for a thin line: Reykjavik was owed 53,000 on 60 Mbit/s |
| Stand-ins, by partitions, nearly all at a quarter | 16 | 8 | 28 | 53 | Not traced | Not traced |
| Move to 20 nodes: the entries, by partitions | 35 | 50 | 82 | over 131 | 36 s of it were at the peak | Four partitions were left. 99% had moved after 95 s |
| The same with blocks, by nodes | | 130 | over 135 | over 135 | The last node: line 90%, disk 42% | Porto's line. Its newcomer still had 84 of 87 partitions moving |

Gdansk was owed 39,000 copies, and all nodes 267,000 when the load fell. The dead node held about 400 MB, which Lyon's line brings in 16 s, and each newcomer gets about 440.

| Busy, in %: the median, 90%, the busiest | Computing | Disk | Line up | Line down |
|---|---|---|---|---|
| Healthy | 46, 59, 84 | 76, 90, 95 | 87, 90, 92 | 85, 90, 90 |
| Gdansk cut | 40, 52, 79 | 73, 84, 94 | 87, 91, 91 | 81, 89, 90 |
| Montreal choked | 43, 56, 80 | 73, 92, 100 | 87, 91, 92 | 83, 89, 90 |
| 1.25 times the peak | 51, 67, 92 | 88, 97, 100 | 92, 95, 96 | 86, 91, 91 |
| A quarter of the peak, catching up | 25, 36, 40 | 52, 66, 73 | 45, 50, 51 | 41, 73, 80 |
| 20 nodes added | 45, 59, 85 | 80, 93, 98 | 89, 92, 93 | 86, 89, 92 |

Computing is CPU time for each slowed second, so it is what a node would use of one core in real time. Members wait for 56% of all lines.
With a site away, `line` has fallen from 170 to 220 ms of the slowest 1% to 76 to 103, and a choked replica costs the slowest PUTs 63 ms and not 213. **Commits are now the largest cause that distance does not explain.**

## Making many buckets at once spoils their placement

In the first run Porto had 2.5% of the space and 1.8% of the lines, but **7.1% of all replicas.** A new bucket's shards go near its home, unless the shards of earlier buckets have made those sites dear.
The lab makes all buckets in the same instant, so none sees another. We then made them over 50 s, 24 at a time. Each cell below is one run, with the failures in % while healthy, choked and cut.

| Nodes | Made at once | Made in turn |
|---|---|---|
| Before the changes | 5.6, 6.6, 6.3; in another run 4.9, **13.6**, 4.5 | 2.3, 1.8, 1.9 |
| With the home's replica sending bodies (`dc9d984f`) | 0.08, 1.1, 0.7 | 0, 0 (one request), 0 |
| Who holds too much | Porto 7.1% in one run, and Pune 10.5% in another | nobody: Porto has 1.0 to 1.2%, and Pune 5.3% |

So the two main tables differ in their placement too, which explains about three points of the failures. `cobblenet` on one machine makes its buckets at once, and `4084c86a` was not run so at full size.
This is known issue 1260.

**In the run that failed 13.6%, a thin line collapsed.** With Montreal choked, Porto's downlink of 20 Mbit/s was offered 100, and Porto answered 4% of its members. What no call explains on all uplinks rose by 94 Mbit/s,
so most of the excess was probably sent again. The transport earns its probes by packets that arrive, and Porto's uplink still worked. No later run showed it.

## The rig

29 virtual machines of 8 cores (AMD EPYC) and 32 GiB, with one to three for each site and three to five nodes on each. They were 20 to 81% busy. Eight runs and the trial on four machines took about 360 core-hours.

| | The target | These runs |
|---|---|---|
| Nodes, lines, requests | 120, 1,120 Mbit/s, 38,400 a second | the same |
| Members | 40,000 | **720,** each with a quota and one bucket |
| Objects | 400 million | **600,000 at first,** and 2.8 million at the end. As in `cobblenet`, caches of 3 MiB stand for a full node's cache five minutes after its start |
| A site's own network | under 1 ms | 2 to 4 ms for a round trip between machines |
| Processors | their own | shared. In the first table's run the host took 1.8% of the median machine's time, and **46% of Porto's** |
| Packets | on time | In that run 1 to 2% were over 5 ms late at the peak, and 4 to 9% in the move. The mean was about 1 ms. **The lab calls these waits void,** so read them with care |

The plan is `cobblenet` with `--nodes 120 --scale 5 --set links.rate_scale=1 --set partitions=4096 --set load.buckets=720 --set load.fill_per_s=18000`. Its phases were 20 s of warming up, 40 s each of
`healthy`, `cut`, `healed` and `choked`, 10 s after the choke, 90 s at a quarter of the peak, 20 s in which the new nodes start, 60 s of `growing`, and 60 s at a quarter again. Run A had 30 s in place of 40, and 60 in place of 90. Run B had 25.

Each machine runs the same script, which waits for all others after each step. [`testing/fleet`](../../testing/fleet/README.md) has since taken its place.

1. Steer the clock towards one machine's, every second, by the quickest of six UDP echoes. Most stayed within 1 ms, and the worst strayed by 3.3.
   Match each echo to its question. Our first script did not, and in four runs a third of the clocks drifted freely, which added up to 16 ms within some sites. Those are the earlier build beyond the peak, and the table of buckets but for its first cell.
2. Keep all cores two thirds busy for 12 s, and replace a machine that loses over 5% to its host. We replaced twelve. It helps little, since the loss moves from machine to machine within minutes.
3. Start `cobble-lab router`, and each node through `cobble-lab desktop`, with its disk's image in memory and at `nice` 5. Apply the layout.
4. Make the members, 116 at a time, in 30 s. Run the stages `buckets` and `fill`, wait for the late copies, and run `warm` once at a sixth of its rate.
5. Write the plan with a start ten seconds ahead. Run one process of `traffic` beside each node, as one part of its site's.
6. Wait for late copies and moves, save `cobble inspect entries` from every node, run `sweep`, and judge it all on one machine. The inspection took 4 to 8 minutes, and the rest of this step 5.

[The last such run](the-target.md) needed 177 machines, since each packet crossed the virtual network by itself. Now the routers pass them in batches, and ahead of their time.
On four machines, five nodes kept one half busy, with under 0.1% of packets late.
