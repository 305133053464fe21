# Bugs 333, 347 and 659: `status` spared sites and nodes that were needed

**Found by** models, on real nodes.

| How it showed | Cause | Fix |
|---|---|---|
| One data disk of many was dead. Without a spare site, up to 26 of 80 versioned writes got 503 (333) | The verdict assumed that a block can go to any of 16 partitions. An archived version's blocks cannot | A replica that lacks blocks and takes none does not count for that partition |
| Two other sites exchanged no full packets. Without the third, no upload ended (333) | A survey tried only the paths of the node that made it | One node of each site tries its own (`cluster/src/paths.rs`). The assessment is repeated as each hampered site sees the cluster |
| After a crash amid an `apply`, a site that had never joined counted for ever, and CreateBucket failed without a spare site (333) | The verdict counted the layout's sites, and requests the announced ones too. An `apply` with nothing to change made no version | Both use `counted_sites`. Such an `apply` makes a version while an announcement is open |
| Removed nodes were safe to stop, and all reads failed without them (347) | They were the only relays | They are needed while they can relay for a pair of sites for which no node of the layout can |
| A removed node was off with the only copy of 180 objects, and nothing named it (659) | Its row was dropped as soon as it was down | It is listed while it is a holder, unless the verdict is "safe". `doctor` names it once data is at risk or out of reach |

A lost quorum also hid blocks at risk from the headline. It now says both. Hung and read-only disks, and a dead one under btrfs, are noticed since [the probe writes](bug-347-433-436-564-hung-disks.md).

**What we did not do.**
- Dropping the announcement is unsafe, since its layout may have been chosen. The vote on the next version finds that out.
- Keeping only the relay in use would let two removed relays be called spare in turn.
- Warning of every removed node that is off would raise an alarm for each dead node that was replaced.

**Tests.** `tests/faults/operators/test_spare_sites.py`, `test_absent_leavers.py`, the simulator's `blocks/safety.rs`, and unit tests beside the code.

**Cost.** One more call to each site in a survey. While surveys go on, each site sends each other one echo in 30 s: by arithmetic 12 kB/s among 12 sites. So a path that has just turned narrow shows up to 30 s late.
A node of 0.4 tries no paths. A full node that lacks blocks now makes its partners needed, however few partitions it has.

## What a second model found

| How it showed | Cause | Fix |
|---|---|---|
| A narrow path to a site's second node was not seen (333) | One pair of nodes was tried for two sites | Every node tries its own paths, and one node gathers them for its site |
| A removed relay was safe to stop while the site behind it was off, or ran 0.4 (347) | A site that said nothing counted as needing no relay | No removed node that runs is safe to stop until every site has said what it needs. From 0.4 it is enough that it is not relayed |

All pairs of 120 nodes at once would put 3 MB on each uplink, and the echoes would time out behind each other. So a node tries at most 16 others in 30 s, those that failed first.
Up to five nodes in each of three sites, that is all. Among 120, the first round tries every node from every site, and a fault of one single pair can take ten rounds to show.

**Cost.** By arithmetic, 11 kB/s on each uplink among 120 nodes, only while surveys go on. One narrow pair counts as if its two sites could not talk. A removed node waits for an absent site, unless the last survey that reached it found it unrelayed. Our first fix always waited, which kept removed nodes running beside a dead site. That memory can be stale, and a restart loses it.

**Tests.** The simulator's `blocks/reports.rs`, `test_removed_relays.py` and `test_spare_sites_beside_narrow_paths.py`.

A replica that merely lacked blocks also made claims wait for their bytes (`test_spare_sites_beside_a_backlog.py`). That is bug 63.

## The judge

Every random run now looks at the verdict ten times a second (`testing/sim/src/explore/verdict.rs`). Whenever it is "safe", each saved object must have its entry and its blocks on running nodes in two sites.
It excuses rot and old disks that no node knows of, and of a long list of blocks it checks only the pages. `random_runs_find_a_planted_bug_in_the_verdict_on_safety` plants a survey that counts on silent nodes.
A verdict that ignores missing blocks passed 40 random runs, since they seldom leave a block with one copy. So that one has a scenario: `the_judge_of_the_verdict_sees_a_block_with_one_copy`.
