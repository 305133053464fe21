# Getting a dead node's votes back within the hour

**The problem.** At `af9fc2a` a dead node kept its partitions for three days. It shares some with every other site, so any site that went away in that time took their quorums.

## How long to wait

`testing/proofs/absences.py` draws 400 years. The rates are guesses, for 120 nodes and a year: 1,440 reboots with a median of 3 minutes, 100 nights of 9 hours, 17 deaths, and 40 absences of a site with
a median of 3 hours and a long tail. A node has 20 GB of entries, which stand-ins copy in 24 minutes, and a site's take 4 hours.

| A node waits | A site waits | Hours a year in which some partition has no quorum | Such outages of over an hour | TB of entries copied |
|---|---|---|---|---|
| 3 days | 14 days | 339 | 34.5 | 0.3 |
| 2 h | 14 days | 27 | 7.0 | 2.3 |
| 30 min | 14 days | 16 | 1.0 | 2.4 |
| 15 min | 14 days | 14 | 1.0 | 2.5 |
| 5 min | 14 days | 13 | 1.0 | 3.5 |
| 2 min | 14 days | 13 | 1.0 | 5.1 |
| 15 min | 24 h | 10 | 0.7 | 3.0 |
| **15 min** | **12 h** | 8 | 0.6 | 3.7 |
| 15 min | 3 h | 5 | 0.4 | 5.5 |

Below 15 minutes, reboots start moves and nothing is gained. What is left then is mostly the other order: a node fails while a site is away already. No quorum is left to copy from, so only stand-ins for the site
help. Twelve hours leaves the usual absence of a night to plain repair. 3.7 TB a year is about 1 Mbit/s over all lines together. A site of one node costs what a node does, and waits as long.

## What moves

| Option | Why not, or why |
|---|---|
| Replace the node after 15 minutes | One setting. But every night would start moving 4.5 TB, and the node would return to other partitions than it holds |
| A fourth vote that holds nothing | New quorums for every protocol |
| Heads first, and small bodies later | Heads are about 2 of the 20 GB. But a replica lists its missing bodies by name, which suits dozens and not millions. And with a site away, one replica would serve all reads |
| **An ordinary move, marked as temporary** | Chosen. No quorum changes. The mark keeps the absent node from being dismissed, and the stand-in from fetching old blocks |

**Bodies go with their heads, so one thin line is not enough.** 20 GB over half of 20 Mbit/s take 4.4 hours, and over twelve such lines 22 minutes. So the node's own site takes what its line can bring in 20 minutes, and the others share
the rest. A line counts as 20 Mbit/s unless the proposer has seen it carry more. These times are arithmetic: no node of that size was run. A bucket whose shard leaves its home is slower there until the node is back.

The mark is a list of the regular replicas, at the end of the draining ones. So a layout without stand-ins has the bytes of format 7, and no call that carries layouts had to be doubled.

## Returning

A learner starts from nothing, since what it kept may have been deleted and purged. That would copy all entries again after every night. Three ideas failed on paper:

- **Stop the watermarks while it is away.** Collection would stop too. And a failed write that only it holds would outlive seals that "all three replicas" had taken.
- **Join as an old disk does.** It has no vote meanwhile, and the new quorum already needs it.
- **Keep what lies below its cleared watermark.** Reads see through a purged entry, but a swap takes it for its base, and fails.

So it **mirrors** one owner while it has no vote, and once more under the placement in which it enters. After that it is like any learner that has pulled. The second pass is a few trips, in which the partition has no replica to spare.
In the simulator, a node with 624 entries that had missed 32 fetched 1,017 bytes of entries, against 12,335 without the mirror, and 4,250 bytes for the 4,096 of blocks that it had missed.

## Collection while a site is away

A reference is released only once all three replicas of its object are done with it. In the simulator, with one of 12 sites away, 30 of 100 deleted blocks stayed. The entries of only 23 were in that site. The other 7 were in the third of the
references that the absent replica walks, which the next one now takes over. So an absence ties up about a quarter of what is deleted, on three disks. At 1 TB deleted a day, two weeks were 12.6 TB of the 540, and would now be 9.7.
But stand-ins end that after 12 hours, at about 0.5 TB, and in the simulator all was then freed. With three sites nothing can stand in, and nothing is freed.

`status` adds up what the collector has had to pass over, which there was exact. It leaves out small objects, and those deleted within about two hours of their upload.

## Checks

The model of moves has the mirror. No read is wrong when a node returns while tombstones are collected (14 million states), while a disk is lost (14 million), or halfway (3.6 million). A mirror that only merges brings a dead put back.
Nor is one wrong when a second node has a stand-in, or the stand-in dies (17 million each), but those finish only if each move waits for the last. A search for what goes wrong without the second mirror
did not finish in five minutes, so its need rests on the argument above. 270 random runs passed, in six mixes.

`cobble-lab run dead-node --nodes 84 --scale 0.02`, on 10 shared cores, gives both sites that lose a node 9 or 10 nodes. Of 150,389 requests none failed at a connected site, none was wrong, and all replicas agreed at the end. `af9fc2a` failed 228 during
the first cut alone. Each is one run. With 120 nodes at a tenth of the peak those cores were overloaded, and tens of thousands failed, so nothing is known of that size.

**Wrong guesses.** All voters proposed at once in the first run, each with a whole layout, so now they take turns. And we had taken "hung" to cover a dead disk. One that answers with errors left its node up, and was never replaced at all (`tests/faults/layout/test_stand_ins.py`).

`cobble-sim run --deaths` has a node die, or be cut off, before each bout of faults. In a spell, requests must succeed promptly once it has stand-ins. In a storm it keeps returning and dying.

## What is left

- A node that dies in the first 12 hours of a site's absence takes some quorums until one of them is back. With three sites that holds for the whole absence.
- A node that dies again halfway back waits its 15 minutes anew.
- Old blocks have two copies for three days, as before, unless a second replica falls silent.

## Runs that begin with stand-ins

`cobble-sim run --absence` keeps a node dead, with stand-ins, through all faults. A third of its clusters have four sites of one node. A key is then revoked, and the node returns or is replaced by itself.
These runs and those of `--deaths` must come to rest: three copies of everything, and a further change of a key and of the layout at the first try.

| Mix and seeds | Passed | Notes |
|---|---|---|
| `--absence`, 0 to 499, before the fix of [610](../bugs/bug-610-four-sites-and-a-lost-vote.md) | 484 of 500 | Two were faults of the harness. The others that were replayed passed with the fix |
| `--absence`, 1000 to 2699 | 1,700 of 1,700 | 51 times the run had to start the dead node: operators had left two other sites, or `doctor` named lost votes |
| `--deaths`, 5000 to 5299 | 299 of 300 | In 5053, nodes kept catching up and losing that again, so all 15 were never caught up at once. That is [bug 641](../bugs/bug-640-644-voters-and-absences.md) |

They ran on the work that became e25c896e, before it was rebased.
