# Fewer operations on a strained disk

## The problem

In [cobblenet](../runs/cobblenet-0.5.md) a warm disk did 144 of its 150 operations a second, and 75 of them were writes and flushes. Commits took whatever time reads left, at four operations each.
ext4's journal took 12 more, for the marks' times, the packs and the probes.

## What changed

All of it but the sweep and the single sync of a move applies only to a **strained** disk: a slow one whose last 32 syncs or so were under 200 ms apart on average. A fast or a quiet disk is treated as before.
We chose that over "slow" alone, since a lone client on a slow disk should not wait for reads that never come, and a failing disk should still be probed every second.

| Change | It replaces | What it costs |
|---|---|---|
| [A commit of one sync](commits-of-one-sync.md) | The receipt, in most commits | See there |
| Each sync puts the next commit off by 60 ms, and by up to 120 while reads queue. While members read, an idle moment no longer ends that wait | [Committing whenever the disk is idle](commits-on-an-idle-disk.md) | A write waits 30 ms on average for its commit to begin, and 60 where commits have two syncs |
| The marks' times are synced every 30 s | Every second | A claim names a range of 30 s. A restore is later than any of it, unless the clock goes back |
| Staged blocks move with one sync, when 4 MiB wait or after 16 s. Blocks of up to 512 kB are staged | A move every 2 s, with a sync for every 32 blocks; a sync of a pack for each block over 64 kB | Those blocks are written twice, so logs fill sooner |
| Staged blocks stay out of the cache of recent values | | If a log is emptied, they are not written back from there. They are still in memory, and reach the packs |
| A probe looks every 10 s, and writes every 100, unless one has failed or was slow | Every second, and every 10 | A disk whose commits work but whose reads all fail is noticed up to 10 s later by the probe |
| Up to 16 waiting seeks go in the order of their positions, which FIEMAP tells | The order of arrival | The most urgent read waits for one sweep, about 130 ms |
| Reads of blocks let a sync pass. Looks at a block's header (`pack::holds`) go two at a time, and those that no member waits for rest as repair's reads do | Up to 32 at once, outside the scheduler | |

## Measured

On an idle machine, one run each: `dc9d984f`, in which the home's replica sends the bodies, without and with this change and commits of one sync. No request failed in these phases. Waits are small GET and PUT p99 in ms.

| Caches, disks | Phase | Operations a second | Waits |
|---|---|---|---|
| Cold | healthy | 146 → 115 | |
| | cut | | 1,035 / 729 → 388 / 533 |
| | choked | | 996 / 673 → 382 / 560 |
| Warm | healthy | 141 → 81, and 103 on the busiest | 365 / 519 → 362 / 466 |
| | choked | | 370 / 550 → 343 / 437 |
| Warm, 7,200 rpm | healthy | 113 → 79 | 581 / 943 → 350 / 499 |

On fast disks, 0.5.0 had 361 / 390 in `cut` and 354 / 401 in `choked`. So **cold PUTs miss the bar of 120 ms more, by 23 and 39 ms.** They wait for two busy disks, whose commits move up to 120 ms apart while reads queue.

Three worse runs of the same code were on a crowded machine, slowed by 1.7. Warm, they had 87 and 89 operations, 116 and 122 on the busiest, and a p99 of 0.7 to 2.2 s, which came in bursts of some seconds.
In one of them every disk was sampled, and flushed in almost every quarter of a second. At 7,200 rpm 0.07% failed. The cause of the bursts was not found.

The sweep was not measured by itself. In the run below at 7,200 rpm the busiest disks took 10.3 ms for a positioning, where the model gives 12 without any order.

### By kind of file

Warm caches, the phase `healthy`, a second on the mean disk. The run of 0.5.0 is W of the baseline, on an idle machine. The others are **one run each on a crowded machine, slowed by 1.7, so their waits say nothing.**
They are of this change on top of `d894dba2`, before the home's replica sent the bodies.

| | Reads | Writes | Flushes | All | The busiest | Failed, % |
|---|---|---|---|---|---|---|
| 0.5.0 | 69 | 40 | 35 | 144 | 148 | 0 |
| Now | 69 | 21 | 17 | 107 | 136 | 0 |
| 0.5.0 at 7,200 rpm (run S) | | | | 113 | 125 | 2.93 |
| Now, at 7,200 rpm | 64 | 19 | 15 | 97 | 109 | 0.38 |

Each change acts on its own kind of file, so the files show what each gains by itself. The column of 0.5.0 is its cold run D, in which reads left commits less time than when warm.

| Operations on | 0.5.0 | Now | By |
|---|---|---|---|
| Logs, written and flushed | 22.5, in 10 commits | 29.4, in 14 commits | The spacing |
| The marks | 22.0 | 1.6 | Commits of one sync |
| ext4's journal | 12.2 | 4.1 | Marks' times, packs and probes together |
| Packs, written and flushed | 2.2 | 0.4 | Staging |
| Probes' reads | 2.0 | 0.2 | |

The roofline had 28 for all of these, with a commit every 80 ms. They now take 38.

## Not built

| Option | Why not |
|---|---|
| Hand the kernel 16 reads at once, and leave their order to the drive | A commit's write then waits behind them, for up to 110 ms, and none of them can be dropped or overtaken |
| Answer `holds` from the index | Its answer lets another node erase a copy. The header is a cheap witness, and packs took only 2.6 reads a second |
| Put reads of blocks into the rows' queue | A hung `blocks/` would take the threads that read rows |
| Reuse a log without preparing it | The filler is what tells a torn write. Preparing takes 1.3 operations a second |

The packs' order of syncs is as it was: a row is deleted only once a synced pack holds its block. Only the size of a group has changed, so they have no crash simulation yet. The real power cuts cover them, also under strain.
