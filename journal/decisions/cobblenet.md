# Cobblenet: the target on one machine

## The problem

[120 old desktops behind home lines](../runs/the-target.md) failed 2 to 4% of the peak's requests, and 18% in a move. No scenario on one machine failed like that:
`homes` has fast disks, and `old-desktops` has wide links. A patched 0.5.0 then showed the failure on 24 nodes, but nobody could compare two releases by a patch.

## What the lab lacked, and what it got

| Lack | Options | Choice |
|---|---|---|
| A small store never misses: the caches could not go under 16 and 32 MiB | A store of full size, which is 95 GB for six nodes. Less memory, which starves the index first. Settings | `value_cache` and `gateway_cache`. The sizes of 3, 5 and 8 MiB were fitted to a simulation of a full node's cache, so their match with the large run is no independent proof |
| A small store sorts its log every 8 MiB, so new keys miss | | `least_file_size` |
| The page cache holds every body | Empty it every second, which also starts the write-back of dirty pages and so changes the counts. Empty it once | Once, before the load. Nodes drop what they read from a slow disk, and over 450 s about four misses in five kept reaching the disk. `disks.txt` shows both, in case a release stops doing so |
| The thinnest sites had not finished a fill after 6 minutes | | Lines have their rates only during the phases |
| No figure said what the disk's operations were for | Counters in the product, which miss the journal and which every change must keep up. Tracing in the kernel. Asking ext4 where each file lies | FIEMAP, every second. It needs no knowledge of the store, so a new file gets a row by itself |
| Misses could not be told from repair's reads | | `cobble_cache_misses` |

Against the patch, the scenario has quotas, as `homes` does, and more phases. In a first run its mean disk did 90 reads, 31 writes and 27 flushes a second. The patch had 87, 33 and 28.

## The phases

**Restarts.** The lab acts as a load balancer: it takes a node's new requests away, stops it 250 ms later, and gives them back once `/health` is 200. No failure is excused.
Four sites have a single node at this size. Their clients could cross their own line to another site, but Porto's read 6 Mbit/s and its line has 4.
They could all go to the nearest site, but Pune's alone read 14 Mbit/s, and Athens has 16. Either would fail for a reason that the target, with three nodes or more in each site, does not have.
So they are spread over all other sites, and enter there. I guessed 6 s for a node. 0.5.0 took 5 to 11, so each gets 10, and this phase is over half of the run.

**Photos.** `photos` fills the thinnest line to 70%, which cannot go on top of a peak that already needs 46% of all lines and about 64% of the thinnest.
A tenth of the thinnest line from every site, as in `dead-node`, would be 13 photos in 40 s. So photos and backups take 15% of each site's own line: about 90 uploads, and four parts of backups.

**Late copies** need ten minutes of peak and fifteen of ebb, so `ebb` runs only if it is named.

## A drive that turns

The usual disk charges 6.7 ms for everything. That already assumes the gain of a deep queue, which two seeks at a time forgo, and it cannot show what sorting them would win.
The second kind is fitted to typical figures for 7,200 rpm, which its unit tests hold. No real drive was measured.

| | The even disk | Typical | How the model gets there |
|---|---|---|---|
| A scattered read, two at a time | 6.7 ms | 12 | a seek of 1.5 ms, and 11.5 ms times the root of the distance; then the wait for the sector |
| The same, 16 to 32 at a time | 6.7 | 7 | it sweeps upwards through up to 32 waiting operations |
| The same in a small partition | 6.7 | 6 | `spread = 0.01` |
| A megabyte elsewhere | 8.7 | 20 | |
| A commit | 27 | 16 to 24 | a write ends on the platter, and a flush is then nearly free |

A store of 100 MB lies in a corner of its image, and would never seek far. Shuffling the image's zones would mend that, but would hide the gain of reading in order of place.
So the megabytes that have ever been written are laid evenly over the tracks, in their order.
The model has no write cache that reorders, and no choice by rotation, so a good drive would do better on a deep queue.

## Two faults of the lab

- **Added nodes had fast disks,** since disks were slowed once, before the load. A new disk now starts at the pace of the others.
- **With exactly 120,000 keys the judge reported three phantoms.** A site's share of the keys was rounded up, and its share could lose its last bit in the plan's JSON. The load then wrote one key more than the judge knew of. The rounding now allows for that.

## Wrong guesses

- I waited for the fill's third copies by inspecting every replica, and the last check of convergence ran on wide lines with their delays. An inspection makes a round trip for every 64 entries, so a run of 85 s took 19 minutes in slow motion.
  The wait now reads `cobble_late_copies`, and the last checks have no delays. A run of the same length then took 6 minutes, slowed by 2 and not 2.4.
- I expected the logs' operations under `*.log`. They showed under `*.kept`, which is each log's second name.

## What it cannot show

A restarted node refills 3 MiB in seconds, so the scenario says little of a cache that survives a restart. Its index fits in memory, which that of a node with 10 million objects does not.
