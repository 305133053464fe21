# Where the time goes

## The questions

One machine of 32 cores carries 24 old desktops, on lines that are shrunk to a fifth. There a packet takes five times as long on its line, four sites have one node, and
a bucket's 16 shards lie on one to three machines of its home. Only more machines can say whether that model holds.

1. On 120 old desktops behind 12 whole home lines, at the whole peak: what does the typical small request wait for, and what the slowest 1%, beside the least that the hardware allows?
2. How much of their time do processors, disks and lines work?
3. When have half, 90% and all of the nodes finished filling, catching up and moving, and why were the last ones last?

First, on four machines: how many nodes can share one, with its router on time?

## Before the changes of 0.6 to reads and commits

The nodes are `2067e767` with the counts of `dfa8c699`, built without link-time optimisation. This is one run at the whole peak, with cold caches, and with all buckets made at once as the lab does.
**None of 14.4 million answers was wrong, and the replicas converged. 863,000 requests failed.** Times are in ms for requests, and in seconds for the rest. A failed request is an infinite wait.

| | Limit | Typical, or half | 90% | p99, or the last | Failed | Where the time went | Why the last were last |
|---|---|---|---|---|---|---|---|
| GET, healthy | 109; p99 256 | 262 | | failed | 6.0% | Typical: distance 144, line 77, disk 10. Slowest 1%: **disk 1,948**, a late replica 553, distance 95, line 85, the rest 152 | Waiting for others: every disk is full. No gateway had over 1% of the slowest |
| PUT, healthy | 124; p99 269 | 373 | | failed | 3.8% | Typical: **commit 144**, distance 138, line 70. Slowest 1%: **975 in the gateway**, line 264, commit 203, distance 137 | A full uplink, at which a site holds its own members back. Nairobi had 21% of the slowest, and 2.5% of all |
| GET, Gdansk cut | p99 300 | 277 | | failed | 6.6% | Slowest 1%: disk 1,749, a late replica 563 | The same |
| PUT, Gdansk cut | p99 313 | 380 | | failed | 4.4% | Slowest 1%: 1,528 in the gateway | Porto had 28% |
| GET, Montreal choked | p99 269 | 296 | | failed | 6.7% | Slowest 1%: disk 1,671, a late replica 1,032, line 371 | A fault. Denver, which shares most with Montreal, had 30% |
| PUT, Montreal choked | p99 282 | 409 | | failed | 5.1% | Slowest 1%: 1,453 in the gateway | Athens had 36% |
| GET, 20 nodes added | p99 256 | 534 | | failed | 19.7% | Typical: distance 157, line 128, gateway 78. Slowest 1%: disk 1,161, further rounds 548 | More work: 1,740 of 4,096 partitions moved at once |
| PUT, 20 nodes added | p99 269 | 595 | | failed | 14.7% | Typical: commit 192, distance 147, line 118 | The same |
| Fill, 120 nodes | 42, its pace | 42 | 42 | 44 | | It is paced, on fast disks and wide lines, so it says only that the store kept up | Porto's machine was slower |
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
- **The causes** are [the gateways' own counts](../../docs/metrics.md#what-small-requests-wait-for), of answered requests only. The slowest 1% is the mean of that 1%, and so lies above the p99. The typical request is the mean of ranks 45 to 55%.

## The rig

29 virtual machines of 8 cores (AMD EPYC) and 32 GiB, with one to three for each site and three to five nodes on each. They were 23 to 68% busy.

| | The target | These runs |
|---|---|---|
| Nodes, lines, requests | 120, 1,120 Mbit/s, 38,400 a second | the same |
| Members | 40,000 | **720,** each with a quota and one bucket |
| Objects | 400 million | **600,000 at first,** and 2.8 million at the end. As in `cobblenet`, caches of 3 MiB stand for a full node's cache five minutes after its start |
| A site's own network | under 1 ms | 2 to 4 ms for a round trip between machines |
| Processors | their own | shared. The host took 1.8% of the median machine's time, and **46% of Porto's** |
| Packets | on time | 1 to 2% were over 5 ms late at the peak, and 4 to 9% in the move. The mean was about 1 ms. **The lab calls these waits void,** so read them within some ms |

The plan is `cobblenet` with `--nodes 120 --scale 5 --set links.rate_scale=1 --set partitions=4096 --set load.buckets=720 --set load.fill_per_s=18000`. Its phases were 20 s of warming up, 40 s each of
`healthy`, `cut`, `healed` and `choked`, 10 s after the choke, 90 s at a quarter of the peak, 20 s in which the new nodes start, 60 s of `growing`, and 60 s at a quarter again.

Each machine runs the same script, which waits for all others after each step. [The lab's guide](../../docs/lab.md#other-stores-and-separate-machines) has the commands.

1. Steer the clock towards one machine's, every second, by the quickest of six UDP echoes. Most stayed within 1 ms, and the worst strayed by 3.3.
2. Keep all cores two thirds busy for 12 s, and replace a machine that loses over 5% to its host. We replaced seven. It helps little, since the loss moves from machine to machine within minutes.
3. Start `cobble-lab router`, and each node through `cobble-lab desktop`, with its disk's image in memory and at `nice` 5. Apply the layout.
4. Make the members, 116 at a time, in 30 s. Run the stages `buckets` and `fill`, wait for the late copies, and run `warm` once at a sixth of its rate.
5. Write the plan with a start ten seconds ahead. Run one process of `traffic` beside each node, as one part of its site's.
6. Wait for late copies and moves, save `cobble inspect entries` from every node, run `sweep`, and judge it all on one machine. The inspection took 8 minutes, and the rest of this step 5.

[The last such run](the-target.md) needed 177 machines, since each packet crossed the virtual network by itself. Now the routers pass them in batches, and ahead of their time.
On four machines, five nodes kept one half busy, with under 0.1% of packets late.
