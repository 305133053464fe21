# The last known losses and wrong answers, checked from outside

Speed work waited for this. Somebody who wrote none of the fixes ran the [independent checker](outside-checks-of-format-8.md) on new seeds, with its rule on failed writes, and staged what nobody had tried.
Each staging ran on real nodes, once unless it says otherwise. The builds were lightly optimised, and the machine's load average was 30 to 140.

## The checker

| Build | Runs | Requests | Lost or wrong | Failed with a quorum |
|---|---|---|---|---|
| `545cc48`: 23 scenarios, seeds between 92003 and 92027 | 23 | 669,914 | none | one deletion of `null` versions, which is known issue 64 |
| `6f2fd36`, then `545cc48` | 5 | 188,537 | none after the upgrade | none after the upgrade |
| `a07b805` with the fix of issue 100: seeds 93001 to 93010 | 10 | 271,620 | none, but the judge's search gave up on one key of `mayhem` | nine completions of busy keys, which is issue 56, and one more of 64 |

The second row is a new scenario. All nodes of `6f2fd36` are killed or stopped amid the whole load while four buckets keep moving. They return as the new program, switch formats, and meet further faults.
Every run had breaches, and all of them lay before the upgrade: the old program's own bugs of folders, completions and rivals.

`cobble-lab run homes --scale 0.25 --nodes 60` ran twice on the last build, with a million requests each. Neither run had a wrong answer, or replicas that differed.
The first **failed** its gates: at a load average of up to 139, 57,462 requests failed at connected sites, nearly all with `SlowDown`. For the second other work was held back, and it **passed** with none.

## What broke

| What | How often | What became of it |
|---|---|---|
| `6f2fd36` died between the two writes of a completion. Under the new program the object was read and deleted, and a repetition made it again | One to four of 80 completions around the kill. Never with versioning, nor from 0.3 | Known issue 110, `test_inherited_completions.py` |
| The stamp clock jumped in the second in which a key was stored and deleted and an upload of it began. The deleted object's date then got 304 | 14 of 1,385 such keys, amid 18 restarts and jumps. None of 856 before the fix of issue 101 | [Foreseen](../decisions/dates-while-stamps-lead.md), and left. Both objects show one date, so S3 would give that 304 every time |
| 0.3 died amid a completion in a moving bucket. After the upgrade the object was deleted, and repetitions got 503 | Three of 80 | [Foreseen](../decisions/sightings.md#what-is-left). The error is true, and says what to do |
| All nodes were killed just after `accept-loss` had answered, and the partitions stayed without a quorum | Twice of two that were traced | `status` says so, and the command works when it is run again |

## What held

| Attempt | Result |
|---|---|
| Folders of `6f2fd36` with versions, swaps and open uploads, opened in place: with a site behind, a dead disk, no free byte, or two buckets draining | Every object, version and listing was as before, also after the switch with a site dead |
| Two owners repeated CreateBucket for 40 names on both sides of a cut for 45 s, while other buckets were deleted and made again. Five sites, also with the small side restarting, and four | The small side gave no 200. No name had two owners, and no acknowledged bucket or object was gone |
| Issue 101: an upload's own date after a blackout, with and without versions | Right in 36 of 36. `545cc48` was wrong in 24 of 24 |
| A gateway died amid 90 completions. Only their folders were listed, also in a move. The keys were deleted, and the completions repeated 45 s later | None of 100 came back. With `545cc48` 4 of 46 did |
| Issue 100: two data disks came after `accept-loss`, with a `collection_delay` of 3 s and copies whose sources were deleted. Meanwhile the bucket moved, versions were buried, a site joined, all nodes were killed, or the format was still 7. Also with open uploads, objects of 70 MiB, and the disks in new nodes | Every surviving object was read whole |

In format 7, `status` said that data was safe while those disks were away, since references are rebuilt only after the switch.

**Not tried:** a second loss during the rebuilding, that room is freed after it, and the revived upload in parts, which has only its author's scenario.

**Wrong guesses.** Twice the last large object was unreadable, and we blamed the fix of issue 100. Its list of blocks is small, so it was still staged under `meta/` when we destroyed both copies of that.
And a first test of dates blamed 2,400 answers that were about two objects completed in one second, which no date can tell apart.

## A second look, at the first fix of 110 and at 120

The build was `af9fc2a` with that fix: a node that starts before the switch ends an inherited upload before it replaces its object. The load average was 30 to 110.

| Check | Result |
|---|---|
| The checker, 12 scenarios, seeds 94003 to 94014 | No breach |
| Upgrades from 0.3, node by node under load: the checker with seed 94001, and `upgrades.py rolling_upgrade` | No breach, and no request failed that had a quorum |
| `6f2fd36` killed under load and upgraded, seed 94002 | Six breaches, all before the upgrade |
| `cobble-lab run homes --scale 0.25 --slow-motion 3`, 120 nodes | Passed, with 1,012,770 requests. An earlier run with a factor of 2 was cut off by a time limit before its verdict |

**That fix had a hole.** `6f2fd36` was killed amid 420 completions. Each object that showed was replaced or deleted at once, in one of 12 ways, and its completion was repeated. Each row ran once.

| The new nodes start | The gateway of the writes | Writes undone |
|---|---|---|
| 25 s apart, without the fix | an old member | 40 of 305 |
| at once; at once amid moves; 25 s apart; 25 s apart with a forced switch | an old member | none of 1,159 |
| 25 s apart | came back with an empty `meta/` | **34 of 295** |
| 25 s apart | has just joined | **32 of 296** |
| 25 s apart | was restarted after a plain `upgrade finish` | **25 of 294** |

Those three gateways start in no confirmed format, or in format 8, and so rely on the replicas' pass. The first node makes its two early passes without a quorum, and its next after 20 minutes.

**Issue 120.** Before `accept-loss` all 60 keys got 503. After it 22 were listed, and each got 503. `doctor` named five "and 17 more", and `status` named none.
`status` said that data was at risk, but also that there were "only two copies" of blocks that had none.
Listing such an object and refusing it is right where a disk may still come. In this staging, though, every original data disk is mounted and lacks the block, so a program that knew its disks could tell.
