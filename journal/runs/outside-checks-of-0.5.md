# The last fixes of 0.5, checked from outside

**In 74 runs and 2,608,121 requests, no acknowledged write was lost, and no read or listing was found wrong. There were 158 other breaches, of which four show a new bug.**

A model that wrote none of the fixes ran [the outside checker](outside-checks-of-the-fixes.md#an-independent-checker) on a plain build of 730464af, which has the code of 0.5.0 and a fix of bug 957, since undone, that only requests through a proxy meet. No rule, limit or load was changed, and no run was repeated.

## The method

Each scenario had one seed, from 65001 to 65074, and three cores. Six ran at a time, on a machine that others also used. Every node was a process of its own, and `roll` and `roll+` upgraded from 0.4.
The cores were 11 to 100% busy, and the clients never stood still for more than 0.6 s. For some minutes, the tests that repeated the new bug shared them.

**All 74 scenarios ran to their end, and none was left out.** 58 were clean, and 14 had breaches. In the order of their seeds, they are `stand_in_storm+`, `stand_in_storm`, `two_deaths`, `feature_moves`, `roll+`, `roll`, `replacements`, `drains`, `stand_ins+`, `stand_ins`, `layout+`, `layout`, `bucket_disks`, `disks+`, `disks`, `stale_pair+`, `stale_pair`, `full_disks+`, `full_disks`, `mayhem+`, `storm+`, `bucket_moves`, `bucket_faults`, `retries_in_moves`, `broken_lines_in_moves`, `null_versions`, `large_versions`, `first_versioning`, `leaks`, `blackouts+`, `two_away+`, `restarts+`, `crashes+`, `pauses+`, `cuts+`, `chokes+`, `three_nodes+`, `clocks+`, `clocks_back+`, `clocks_ahead+`, `flaps+`, `calm+`, `mayhem`, `storm`, `absence`, `crash_loops`, `long_uploads`, `expiries`, `frozen_by_default`, `same_bytes`, `late_wakers`, `blackouts`, `retries`, `broken_lines`, `odd_tunings`, `two_away`, `restarts`, `races`, `flapping_folders`, `frozen_gateway`, `settings`, `names`, `crowds`, `short_of_cpu`, `clocks`, `clocks_back`, `clocks_ahead`, `flaps`, `chokes`, `three_nodes`, `crashes`, `pauses`, `cuts`, `calm`.

On one key in each of `stale_pair+` (65016) and `flapping_folders` (65059), the search for an order gave up. Those runs have no full verdict, and showed no breach otherwise. It also gave up on the two crowded keys of `crowds`, as it always does.

## The breaches

| Rule | Breaches | In | Cause |
|---|---|---|---|
| `serves` | 4 | `bucket_faults` 65023, `blackouts` 65052 | **New:** [a PUT and the deletion of a key's only version](#a-put-and-a-deletion-that-both-fail) both got 503, twice |
| `serves` | 41 | `frozen_gateway` 65060, `frozen_by_default` 65049 | Issue 59: 37 "held up for long" and 4 "stalled for too long", at a gateway that froze for 40 s |
| `serves` | 1 | `frozen_gateway` | "Stalled for too long" after a freeze of 12 s, with a `collection_delay` of 5 s. Issue 59 speaks only of over 30 s |
| `serves` | 4 | `frozen_gateway` | "No quorum", 5 s after that freeze of 40 s. It names the one site that was cut off, though the other two were up. Issue 59 allows a refusal then, but does not explain this one. **Not traced** |
| `serves` | 6 | `mayhem+` 65020, `chokes+` 65036, `three_nodes+` 65037, `flaps+` 65041 | 503 for an upload whose right ended meanwhile. Each overlapped that right's removal, so promise R2 allows it |
| `serves`, `in time` | 1, 1 | `short_of_cpu` 65064 | A GET of 1.7 MB had no answer in 35 s, and a move took over 240 s, while five nodes shared one core with a busy loop. Others took up to 67 s then. The replicas were equal 63 s after the loop had ended |
| `granted` | 83 | `clocks_ahead+` 65040 | Issue 790: new links for an hour got 403 while most clocks were an hour or more ahead, or just after |
| `granted` | 12 | `clocks_back+` 65039 | The same while all clocks were an hour **behind**, or just after. Issue 790's cause fits, but it speaks only of jumps ahead |
| `counted` | 2 | `drains` 65008, `absence` 65045 | A bucket's usage was 659 or 1,148 bytes too high, 67 and 163 s after a completion whose node was killed or cut off. That is the size of its one part, which [counts for up to twenty minutes](../../docs/members/s3.md#quotas). The frozen list has no such exception, and the runs ended too soon to see it go |
| `serves` | 3 | `crowds` 65063 | Issue 56: completions on a crowded key got `SlowDown` after 20 s |

## A PUT and a deletion that both fail

Two requests for one key held each other up for 6 s, while no change of it took effect. Both then got "could not confirm that the client still waits", the refusal of [issue 930](../bugs/bug-930-tenth-probe.md).
That issue and 56 take many writers, of which some win. This takes two, and no fault.

It is [known issue 970](../bugs/bug-970-put-beside-a-last-deletion.md), and was repeated on three real nodes. Each of 120 keys had one object from before versioning, and got one PUT and one deletion of that version, at two sites, within 0.2 s.

| 503s of 240 requests | The candidate | 0.4 |
|---|---|---|
| No fault, and the third site is far | 48, and 36 | 48 |
| The control: versioning came before the object | 0 | 0 |
| No fault, and the third site is near | 0, and 0 | not run |
| That site is frozen | 23, and 6 | 0 |
| The same, with clients that call themselves boto3 | 0 | 0 |

By reading, deleting a key's last version takes two steps. The PUT's renewal of the head undoes the first, and each step ends its request's place among the rivals, so they take turns.
No trace has confirmed that, and it does not explain why the control passes. In `blackouts` the version was not a `null` one.

## What nothing checks

The frozen list has 255 promises. The checker's table names 67 of them, and has a rule for each. Its rules also bear on some others, such as F2, O10, O17, G1, V7, L2 and R2.

**The checker leaves out** the members' page and websites (P, W), but for links that are made and ended; alerts (A); security (S); the one name, but for N3; and caps and speed, but for H12.
It also leaves out strict reading, checksums, limits and members' tools (O11, O12, O14, O15), the enforcement of quotas, rotations and the audit log, damage and `accept-loss` (M10, M12, M22 to M25), and going back from an upgrade (U2 to U8).
Those rest on the project's own tests and checks. They were not run here, and were searched for some promises only, so the table below may be short.

| Promise | What nothing checks on this release | In ["Not checked"](../../docs/promises.md#not-checked) |
|---|---|---|
| B14, O14 | The full size, and an object of 1 TiB | yes |
| O3 | Power cuts of real machines. The checker only kills processes | yes |
| M8, T1, T2, D6, L9, U3 | Their real periods, of up to days. Checks shorten or simulate them | yes |
| O4, M17, M25 | Real ZFS, real homes, and any hypervisor but QEMU | yes |
| B14, G5, G6, H11, H13, H15, H16 | Their figures. The benchmarks are of 0.4 or older, but for one load | no: it leaves such loads to the benchmarks, and does not say that those are old |
| O14, H18 | 1,000 buckets, for which the search found no test; and 10,000 parts on real nodes, which it found only in the simulator | no |
| U1 | The upgrade from 0.3 to 0.4, which the list names. These runs went from 0.4 to 0.5 | no, and it does not concern this release |

That page also gives the checker scenarios named *features*, *held* and *roll_new*. This checker has none of those names: its features run in `feature_moves` and in the scenarios that end in `+`.

Since this check, that page names the right scenarios and these gaps, and the row of issue 790 speaks of jumps both ways.

## The soak

`soak.py` ran for its hour on 01e41854, before the fixes of 865 to 867, 902, 910 to 912, 931, 957 and 960. It passed: 760,082 requests, no wrong answer, and none failed at a connected site. A node took at most 302 MiB.
