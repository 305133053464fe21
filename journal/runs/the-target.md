# The target, once, whole

No run has had 120 old desktops behind 12 home lines at the whole peak, with 40,000 members. One machine of 32 cores
carries that load only with time slowed, which also makes its disks and processors seem faster than they are.

## The questions

1. Does `homes` at the whole peak meet its bars on 120 old desktops with 40,000 members: healthy, with a site cut, after
   the heal, with a site choked, and while 20 nodes are added? Is every answer right, and do the replicas converge?
   If the whole peak is not carried, what share is?
2. One node dies, stand-ins come, another site is cut, and a second node dies in a third site. Does any request fail?
   With 120 nodes on one overloaded machine, tens of thousands did.
3. After ten minutes of the whole peak, how soon does a quarter of it leave room for the late third copies? The bar is
   15 minutes.

First, on three machines: can one virtual machine forward all the packets of a site's line?

## The answers

1. **No.** No answer of 38 million was wrong, but 2 to 4% of the requests failed at the whole peak, and 18% while nodes were added. Half the peak
   failed nothing while all was well, and its PUTs missed the bar. The machines were poor, so the share on good ones is not known.
2. **Yes: 974 of 2.1 million,** all but 4 in a cut that began before the stand-ins had caught up.
3. **Not shown.** Three quarters of the late entries were made in 6 minutes, a pace at which all would take 8.

## The rig

One sitting of `149164c`, not tuned, on 177 virtual machines: one of 2 cores for each node, one for each site's members,
two routers for each site, and the judge. A machine passed 60,000 packets a second and lost some at 90,000, and a wide
line needs 33,000 each way. So each direction had its own `cobble-lab router`, reached over VXLAN. Filling, warming, the
end of the move and the last reads had the world map's delays, but no limit on lines or disks.

| | The target | This run |
|---|---|---|
| Members | 40,000 | **17,000**, with 22,000 buckets. The load used 3,600 of them, each with a quota |
| Objects on a node, and its memory | 1.2 million, 1.5 GB | 240,000 at first (9.6 million in all), 900 MiB. Reads followed Zipf's law over all, after one round of warming |
| Processors | their own | **shared.** The host took 11 to 15% of a node's time on average, and up to 67% |
| Routers | on time | in the ramp, up to 13% of a router's packets were over 5 ms late, and later 21%. **On one machine the lab would call these waits void** |
| Gateways | 120 | 118: two machines were too slow to finish their part of the fill, and served only as replicas |
| Deaths | none | one machine in Athens was lost for good, about 100 s before the peak ended. Requests that were sent to it are reported apart |
| Stand-ins after | 15 minutes | 30 s |

The load's clocks were steered towards one machine's, and strayed by up to 9 ms in the phases that we looked at. The judge was told 10.

## Making members is slow, and a flood of it collapses

| Calls at once | Through | Accounts and buckets a second | |
|---|---|---|---|
| 2,880 | all nodes | about 130 | Every node's script gave up, nearly all after a minute of 503s. Live nodes were taken for silent, which made 17 layouts. It recovered by itself |
| about 160 | all nodes | 77 | none failed |
| 300, beside warming | three nodes | 46 | 3 refusals |

One node sent up to 1 MB/s of `PushRecords` in the flood, at 40% of a core. Six nodes make 500 a second, and we had
guessed that 120 would do as well. That is why the run has 17,000 members. The cause was not traced.

## The ramp

Small p99 in ms, 20 to 35 s each, all connected. The bar is 440.

| Share of the peak | GET | PUT | Failed | A disk's reads, writes, flushes | Disks busy | Lines full |
|---|---|---|---|---|---|---|
| 1/2 | 359 | **492** | 0 | 38, 31, 29 | 58 to 70% | 41 to 81% |
| 3/4 | **2,113** | **2,706** | **4,520** of 722,000 | 64, 30, 27 | up to 97% | |
| All | **failed** | **failed** | **36,663** of 1.3 million | 84, 29, 24 | 80 to 95% | 66 to 100% |

- **At three quarters the machines did most of it.** All but 4 failures were at two gateways, from which the host took over 60%.
- **At the whole peak they are not the only cause.** The 20 gateways that lost under 5% still failed 0.8%, and 18% of their answers took over 460 ms, though
  their replicas were on slow machines too. Disks and lines were both full.
- **Syncs take over a third of a disk at any load:** 53 to 60 of its 150 operations. Six nodes of 0.2 used 42. That leaves under 100 for reads, and the peak asked for about 90.
- **Reads take the lines.** At half the peak `Read` alone took 23 to 32% of the lines of Montreal, Porto and Osaka. The budget had 16% of all lines for reads at the whole peak.
  The likely cause is that slow disks [divide the keys between the replicas' caches](../decisions/old-desktops.md#the-engine-was-not-enough), so that a body crosses the line even where
  its home has a copy. `homes` on fast disks, with its 40,000 keys, cannot show that, nor can `old-desktops` on its wide lines.

## The run

It followed the ramp, on the same keys. Waits are the small p99 in ms. The bars are 440 to 456, and 450 cut and 416 choked.

| Load | Phase | Seconds | GET | PUT | Failed at connected sites |
|---|---|---|---|---|---|
| All | Warm-up | 20 | | | 57,833 |
| | Healthy | 130 | failed | failed | 129,053 of 5.0 million |
| | Gdansk cut | 90 | failed | failed | 71,432 of 3.1 million |
| | Healed | 150 | failed | failed | 113,898 of 5.8 million |
| | Montreal choked | 90 | failed | failed | 113,849 of 3.1 million |
| | Healed; a machine dies | 120 | failed | failed | 108,418 of 4.6 million |
| 1/4 | Catching up | 360 | 661 | 875 | 1,240 of 3.4 million |
| 1/2 | Healthy | 20 | 732 | 1,017 | 19 of 381,000 |
| | Gdansk cut | 30 | 8,232 | failed | 5,025 of 505,000 |
| | Healed | 30 | 496 | 677 | 0 |
| | Montreal choked | 30 | 439 | 660 | 0 |
| | Healed; 20 nodes join | 30 | 379 | 541 | 50 of 567,000 |
| | They are added | 50 | 1,233 | 1,406 | 1,358 of 952,000 |
| All | The move goes on | 30 | failed | failed | 203,545 of 1.1 million |

The whole peak did not collapse: its medians stayed at 233 to 257 ms for GETs and 374 to 408 for PUTs, for about 1.5 ms of CPU a request. In the healthy phase, four
gateways logged seven eighths of the refusals, and seven eighths said that a node was short of CPU or crowded. The rest, 0.2% of the requests, were the cluster's.

**Convergence.** The 80 s under load moved 5 of 1,748 partitions. With the limits lifted, the rest took 230 s. Then 547 of 15.7 million keys were not settled. The five that
the judge named had one version in three sites, and lacked blocks only in Athens, where a stand-in votes without them. The others were not looked at.
Nine slow nodes were still being inspected when the last reads began, and those reads were stopped after 70 s, so not every key was read again. Of those 1.7 million, none was wrong and 1,085 timed out, probably at the lost machine, which was still among their endpoints.

## Late third copies

| Minutes after the peak | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| Late entries, thousands | 1,038 | 920 | 775 | 650 | 530 | 400 | 280 |

These are read between samples 30 s apart. The oldest had then waited 19 minutes by the metric, which is an upper bound. Disks were the limit: those of Lyon and Denver were over 90% busy while their lines were
40% full. Members paid for it, as the table above shows.

**Late blocks are hidden while any partition moves.** The metric fell from 36,568 to 0 when a stand-in took 51 partitions, and stayed there. `late_copies` reports no blocks on any node during a move,
though only those of the moving partitions have three old copies. This is known issue 170.

## A dead machine and an absent site

**Under load a stand-in is slow.** Of the lost machine's 51 partitions, 16 were still moving 8 minutes later, when Gdansk was cut. Seven then had no quorum, which is the 5,025 failures above.
A node at its real size holds five times as much or more, so an hour may not be enough.

Then came `dead-node` at a quarter of the peak, with photos, in new buckets on the same 139 nodes and their 15.7 million objects. No answer was wrong. Convergence was not checked.

| | Seconds | Failed | |
|---|---|---|---|
| A node in Lyon dies | 70 | **4** | not traced |
| Gdansk cut | 25 | **970** of 210,000 | the stand-ins were 30 s old, 24 of 88 partitions were still moving, and 14 had no quorum |
| Healed | 15 | 0 | |
| A node in Montreal dies | 70 | 0 | |
| Pune cut | 20 | 0 | |

So this cut came too early to test the promise, and no run has yet cut a site once the stand-ins of a full node had finished.

## What to try next

1. The same on machines that have their processors, after checking the stolen time of each under load. Make the accounts before most nodes join.
2. Let a full line count when a gateway chooses the replica that sends the body, and space syncs further on a disk whose reads queue.
3. Put a stand-in's entries before late third copies.
