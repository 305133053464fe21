# Growing at the peak: copy first, and move afterwards

**The problem.** In `cobblenet`'s phase `growing`, four nodes join 24. Release 0.5 [failed 18 to 21% of the requests](../runs/cobblenet-0.5.md) with cold caches and 1% with warm ones, and moved 1 to 6 of 458 partitions in 40 s.
All 458, which is 45% of the partitions, needed both quorums from the first second. Such a partition takes no writes in one trip, sends a fourth copy of each, and has its reads ask every replica.

## Where to keep a move that has not begun

| Option | Why not, or why |
|---|---|
| Copy before the version is applied, and then move everything | 45% of the partitions still change hands together, and the first copies are an hour old by then |
| A version for each few partitions | Each sends a whole layout to all voters, and counts as a change for rights and for operators |
| A flag on a moving placement that turns the new quorum off | Every reader of `replicas`, `old` and `voters` would have to know it: reads, writes, swaps, watermarks, blocks |
| **A settled placement with a planned destination** | Chosen. Nothing that votes sees a plan. The planner takes it for the regular replicas, and an epoch turns it into an ordinary move |

A plan rides in the list of draining replicas, as stand-ins do, so no call that carries layouts had to be doubled. Plans are made only in format 10.
Only a settled partition gets one. Otherwise a learner could miss that its move was called off and begun again within one version, which `is_followed_directly` takes to be impossible.

## How a newcomer's copy comes to count

It does not. The newcomer enters as a [returning node](stand-ins.md#returning) does: it compares with an owner under the move's own placement, votes, and then pulls from two owners. So the early copy could be anything.

We wanted to skip that comparison, since the copy is only seconds old and the join drops what a resolved watermark proves dead. The model refutes that in 23 steps. A failed put lies on one owner, the newcomer copies it, and the owner loses its disk.
The others then resolve past the put, and the newcomer brings it back.

| Model, with a newcomer that copies first | States | |
|---|---|---|
| Collection | 1.3 million | safe |
| Collection and a lost disk | 20 million | safe |
| Collection and a second change | 15 million | safe |
| An owner gets a stand-in before, and returns afterwards | 15 million | safe, if each move waits for the last |
| Collection and a lost disk, without the last comparison | 20 million | **wrong** |

A cut is a node that takes no step, so all of them include cuts.

A returning node **prunes**, which drops up to 24 neighbours of each changed entry. In a busy partition that is most of the copy. So a newcomer with a fresh copy mirrors once more instead.
Meanwhile the new quorum needs both replicas that stay. If one of them fails, the newcomer erases its copy and votes, as a returning node does.
For the same reason a partition with two newcomers, or with a staying replica away, gets no copy. It moves last, within the same 2%.

## What each change gained

Each row is one run of `cobblenet --slow-motion 1.5 --set run.caches=warm --set run.phases=healthy:15,growing:60`, on a machine with three times as many busy threads as cores. The counts are usable, and the waits are only a hint.
None of these programs had this release's changes to reads and commits.

| Change | Failed while growing | Small GET / PUT p99 over healthy | Most in both quorums | Entries moved in 60 s, of 458 |
|---|---|---|---|---|
| Large pages, their order and near sources alone (`copy_first_from` out of reach) | 2.9% | failed | 458 | 223 |
| **With planned moves** | 0 | 1.19 / 1.16 | 20 | 56 |
| And eight copies at once, with their pages in the class of members' blocks | 0.2% | 1.8 / 1.6 | 25 | 57 |
| The same class only for the pages of joins | void: it failed more before the move | | 20 | 51 |

One run with cold caches was void: the machine was so crowded that 16% failed before the move, and 29% during it. At most 20 partitions needed both quorums.

The first row moves more because its learners also get every write, and reads write back to them, in the class of members' requests. That is what fails the members.

**Wrong guess: that the sources' uplinks held the copies back.** A flow of repair gets two packets in a round trip on a busy line, which is 10 kB/s, and many passes were given up after 10 s. So we sent their pages as members' blocks. That moved nothing more, and was taken out again.
The pages were waiting for the newcomer's own downlink. A pull that waits there no longer takes its source for slow, and copies from within the site no longer queue behind those from outside.

## The limit

At the peak the four sites' downlinks are 86 to 91% full, so repair has its least share, a tenth. A newcomer gets its equal part of that beside two or three other nodes: about 90 kB/s, and 0.36 MB/s for all four.
A partition has about 0.5 MB of entries, and two in three cross a line. That allows about 1.1 partitions a second, and 0.95 were measured. The lab's store grows by 0.7% a second, so the whole move takes far longer than that rate suggests. It was not run to its end.

Where lines have room, the 2% are the limit. A handover takes about 7 s: 1 to 2 for the join, 4 for fast writes to end, and the rest for two epochs. Moving 45% of the partitions then takes under three minutes, and moving all of them six.
That is why a change of fewer than 250,000 entries moves at once, unless it has a tenth of those and a hundred writes a second.

## What the simulator and a review found

- **A stalled disk still says that it counts** (`--moves`, seed 7200045 of that build). The newcomer's last comparison waited for a staying replica whose syncs had stalled, and requests waited for the newcomer. It now also asks each to end its commit under way. A returning node had the same fault.
- **A returning node's patience is too long for a newcomer** (seed 7200050). When a staying replica died amid the last comparison, a PUT took 4.3 s. A newcomer now looks once, for 1.2 s.
- **An epoch every two seconds starves every version.** Planning one, or finding stand-ins, takes longer than that, and is void once its base has changed. A proposer that loses to a handover now has the rebalancers pause.
- **The size and order of a join's pages matter to a test.** With large pages the scenario for `joiner_drops_last` no longer needed its rule. The least page is therefore a `Limit`, and within one need the oldest still goes first.

## What was not done

- **Stand-ins** get the first place at their own line, and three quarters of repair's rate. They never wait for a plan. No node of full size was run, so the ten minutes are not shown. At the peak they have a tenth of each line, divided among its nodes.
- **A newcomer does not write sorted files directly.** Its disk has nothing else to do.
- **Known issues 675, 730, 843 and 932** are about buckets that change their shards, which is another mechanism. This design does not touch them.
- **No mechanism could go.** The mirror, the join and the move were all there, and small changes still use them alone. New are the plan, four small calls and the window of 2%.
