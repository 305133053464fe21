# The fixes of bugs 1 to 18, checked from outside

**No acknowledged write was lost, and no answer was wrong. 347 of 397,389 requests failed though they had a quorum, about a third of them in ways that the fixes brought.**

The build was `dcf0392` with the fixes of bugs 3, 4, 13, 15 and 16 as they stood before they were merged. [A later round](#a-second-round) is below. Each scenario ran once, with every
node a process of its own. The runs shared cores that were 96 to 99% busy, so they were short of CPU and sent half as many requests as on an idle machine. Their clients never stood still for more than 1.7 s.

## An independent checker

It was written from the documents alone, and shares no code with the store or with `testing/checks/`. Its 27 scenarios cut, freeze and kill nodes, restore disks, falsify clocks
and move buckets and partitions, and each ends by destroying a site. It excuses no failure while at most one site is away.

| Breaches | `6f2fd36`, seed 8812345, on idle cores | With the fixes, seed 52001 |
|---|---|---|
| (Requests) | 832,527 | 397,389 |
| A lost write, a stale or partial answer, or replicas that differ | 0 | 0 |
| A second completion of an upload takes effect, or answers otherwise | 735 | 0 |
| A listing leaves out a folder | 33 | 0 |
| A listing has neither the old `null` version nor the new | 22 | 0 |
| A request fails with a quorum | 469 | **347** |

Of the 347, 132 are changes of tags and 80 are conditional writes on contended keys (bugs 57, 58 and 60). 19 are plain writes on such keys, or deletions of a `null` version (56 and 64).
Seven were at a gateway that froze for 20 s (59), and one is a first PutBucketVersioning (67). The other 108 are new:

1. **When a node's clock steps forward by 30 s or more, writes that are under way there get 503** "the request was held up for long" (100, in `clocks`, `clocks_back`, `mayhem` and `storm`).
   So they do when a clock that was behind is corrected. It came with the fix of bug 2: `d934856` had it too, with seed 41003. It has since been [mended](../bugs/bug-overdue-by-a-clock-step.md). Times are seconds.
   ```text
   43.83        the clock of lyon1 goes from an hour behind to right
   44.27 44.66  PUT at lyon1 -> 503 ServiceUnavailable
   ```
   On `d934856` the same answer also went to seven uploads at a gateway that froze for 40 s, as [s3.md](../../docs/members/s3.md#requests-that-are-given-up) says that it may.
2. **A plain PUT or DELETE can get 503 `SlowDown` beside the completion of an upload** (8), on a key for which no client sets a condition. It looks like bug 56, and no build without the fix of bug 3 showed it.
   ```text
   22.21 24.82  complete an upload -> 200
   22.75 23.93  PUT                -> 503 SlowDown
   ```

Before that round, 18 runs of `df22e09`, `d934856` and `dcf0392` (seeds 41001 to 41004, 520,893 requests) showed only bugs that those builds had yet to mend, and the first of these.

## Given-up attempts, and old rights

That checker lets a failed write take effect at any later time, and tries few rights. So `testing/checks/` has two more scenarios, which [docs/promises.md](../../docs/promises.md#how-the-checks-work) describes. They take no seed.

| `retries`: keys on which | `6f2fd36` | `d934856` | With the fixes |
|---|---|---|---|
| (Writes that were given up) | 1,031 | 930 | 1,148 |
| an attempt undid a later write | 55 | 0 | 0 |
| a folder was not listed | 9 | 0 | 0 |
| a copy onto itself undid a write | 74 | 61 | 0 |
| an upload took effect again, or made two versions | 101 | 82 | 0 |
| an aborted upload took effect | 126 | 124 | 0 |
| a second completion was refused | 154 | 174 | 0 |

| `old_rights`: uses of an ended right | `6f2fd36` | `d934856` | With the fixes |
|---|---|---|---|
| (Tried) | 18,488 | 20,329 | 19,854 |
| obeyed at a healthy node, after the body was held back | 360 | 0 | 0 |
| obeyed at a node that had been frozen, cut off, stopped or killed | 192 | 122 | 0 |

**A rule of `retries` was corrected after it had failed the last run,** on 143 keys. It took a repeated completion that got 200 for a new write, and so wanted the upload to replace
the write that came between, which its other rule forbids. It now takes all completions of an upload as one write. The records were judged again, and not made again. The two earlier ones kept every count.

**No breach does not mean no window.** A quarter of the tools reach their nodes over the WAN, where a cut can hide that they have hung up. These runs did not hit the window that s3.md describes, and do not aim at it.

## A second round

It ran on `fc3b278`, with seed 63001, on cores that were 84 to 98% busy. **None of 664,610 requests showed a lost write or a wrong answer, and 409 failed though they had a quorum.**
The refusals after a step of the clock are gone. `retries` and `old_rights` passed.

| Failures | What | Known issue |
|---|---|---|
| 389 | `SlowDown` on keys that others were changing. They were not traced one by one | 56 to 58, 60, 64 |
| 14 | "held up for long", at a gateway that was frozen | the [price](../../docs/members/s3.md#requests-that-are-given-up) of mending bug 2 |
| 4 | other failures at that gateway | 59 |
| 1 | a completion that a crash left in doubt | 3 |
| 1 | a first PutBucketVersioning with a site away | 67 |

Ceph's suite passed 530 of 883 there, one fewer than before, which led to [one more fix](../bugs/bug-first-rules-waited.md). No checker saw [the completion that stored nothing](../bugs/bug-completion-that-stored-nothing.md), which a reading of the code found.

## A third round

It ran on `b7e403b`, with seed 74001, on cores that were 67 to 100% busy. **None of 468,802 requests showed a lost write or a wrong answer, and 308 failed though they had a quorum.** Ceph's suite passed 531 again.

They were of the same kinds, and one deletion of a `null` version had no answer in 35 s. Five of 5,216 completions were left in doubt. One of those met no fault: it was conditional, on a key
that plain writes contended for, during a change of layout. That was not traced. At the frozen gateway, 14 of 34 refusals spoke of a later write where nobody else had written the key.

## Promises that none of these runs checked

- **Objects:** the full size and the limits, strict reading of changes, checksums and SSE-C, the recipes for members' tools, lifecycle rules for old versions, and that a removed rule deletes nothing more.
- **Rights:** that members are kept apart, scopes, a rotation's overlap and `rotate --all`, ACLs and conditions in policies, forced deletions, quotas, and that wrong clocks revive no URL and expire no object early.
- **Operating:** two changes of layout at once, buckets' homes, replacing dead nodes, bad sectors, full disks, `accept-loss`, upgrades, sites that fail together, the cap on traffic, the freeing of space, and the webhook.
- **Security and the one name:** everything, `expel` included.

The older scenarios of `testing/checks/` aim at many of these, and were not run on this build.

## After most of bugs 19 to 72: `1a6c453`

**39 runs, 861,851 requests. No acknowledged write was lost and no read or listing was wrong. 73 requests failed although they had a quorum,** which breaks B6 and V4 of the frozen list.

| Scenarios | Seeds | Requests | Lost or wrong | Failures with a quorum |
|---|---|---|---|---|
| All 27 of the outside checker, once each | 111000 to 111030 | 659,447 | 0 | 22 "held up for long", 1 "stalled for too long" and 1 that blamed a healthy site (issue 59), all after a gateway froze for 40 s; 4 deletions of a contended `null` version unanswered for 35 s (issue 64); 1 first versioning with a site away (issue 67) |
| New: full disks, with a crash, a cut and a bucket's move | 111040 | 29,228 | 0 | none; requests through the full node itself were not held to this |
| New: a gateway freezes for 40 s with no site away, at collection delays of 1 h and 5 s | 111050, 111051 | 29,519 | 0 | 37 "held up for long", 4 "stalled for too long", 1 that blamed three healthy sites |
| One client for each key, where a failed write may not undo a later one: 9 runs of moves, crashes, lost and full disks, wrong clocks and a frozen gateway | 111002, 111008, 111015, 111020, 111032, 111034, 111036, 111038, 111042 | 143,657 | 0 | 2 "stalled for too long" |

The known issues of that commit list neither "held up for long" nor "stalled for too long", nor any failure after a freeze with no site away. 38 of the 59 that were "held up" were told that they would
replace a later write, though no other write of their key overlapped them. "Stalled" showed only with a collection delay of 5 s.

The build was lightly optimised, and five or six runs shared nine cores that were 71 to 98% busy. That may have lengthened the four unanswered deletions; it does not explain the rest.
Every run of the outside checker has a full verdict. In the last row, the model gave up on one key of 1,080, and 39 requests to a node that was frozen past their timeout, or was being destroyed, are not counted.

**Not checked:** B14, O10 to O12, O14, O15, V5, K5 to K12, K14, M3, M5, M8, M10 to M13, M15, M18, M20, M21, S1 to S8 and N1 to N3. Of these, the last row tries O10, and the full disks try a part of M11.
Rows that the list marks as partly covered are still so. No run aimed at the known issues of lost data and wrong answers that need a proxy, an upgrade, a rolled-back image, a lying disk, damage or a thief.

An AI tester had run that checker on `e487a5a` just before: 28 runs, about 570,000 requests, seeds from 101000, with no loss that its judge can see, and 404 failures with a quorum. That judge lets a failed write take effect
at any time. The same tester found five ways to lose a write that it cannot see, by reading and then on real nodes. They are mended, and [listed](../README.md#bugs-one-by-one).

On `bb3ad77`, after the last changes to rival writes, another tester ran `races`, `null_versions`, `bucket_moves` and `bucket_faults` with the seed 121000. Of 133,943 requests none was lost or wrong, and four deletions of a contended `null`
version had no answer in 35 s (issue 64).

## With most fixes of 0.5: `26836915`

A model ran 32 scenarios on seeds from 41001, five of them its own: **1,098,079 requests, with no lost write and no wrong read.** 25 runs were clean, and one had no full verdict.
Six had failed requests: issue 56, bug 892, refusals of rights that had ended, 114 `SlowDown` on saturated cores, and three that were not traced. Two of those were waiting clients at healthy nodes that got
"could not confirm that the client still waits" (`crash_loops`, 41022), which is now [bug 930](../bugs/bug-930-tenth-probe.md). One was a first versioning that got 503 after 11.8 s in a move (`feature_moves`, 41013).

At `1503f1ef` six more scenarios, with the seed 43001, lost nothing. Neither run is of the release, and the other standard scenarios were not run.
