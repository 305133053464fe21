# A second reading of the tests that changed after release 0.3

A test that moves, changes or goes must be as strict as before, and somebody who did not change it checks that. **These verdicts are a model's reading** of the differences since `f7d41da`, and no person's.
It wrote none of that code. It ran only what [the last section](#what-was-run) names, and no Rust test. Its own mends, which are those in Python, have had no second reader.

## Weaker

| Change | What is no longer caught | Since |
|---|---|---|
| Three tests of running beside 0.2 and two scenarios went. `test_stored_data.py` upgrades all nodes at once | Keys, grants, quotas and versions while old and new programs run side by side. No test at all reached `require_format` | Mended by `test_mixed_releases.py`, for 0.3 |
| `explore/known.rs` excuses [three more waits among swaps](../decisions/random-streams.md#random-runs) | Such seeds failed, and now pass with the product unchanged. Each excuse needs its cause on the request's own trail, and none covers a wrong answer. But nothing bounded how often they were used. And a write that met any seal in its first 4 s may be late at any time, so its 12 s can have gone anywhere | Open, as known issues 56, 57 and 60. It asked for a bound of one request in 100 |
| `the_nearest_site_does_not_fill_up…` has links of 50 to 250 ms, for 100 to 500 | Blocks avoid a site whose jitter looks like a queue. The staging now keeps clear of that, and the product still does it | Open. The other cause was mended, and has its own scenario. It asked for a run on the old links that bounds the nearest site |
| `other_sites_leave_a_saturated_line…` begins each line at the slowest rate | A line that is fast from the start was not spared on some draws. The cause is a guess | Open |
| Four scenarios of uploads and removed rules, and `the_time_catches_up_with_watermarks…`, run only with a rule taken out | They test the way of format 7. `sightings.rs` and `stamp_clock.rs` test the new way, on other stagings | Their author now runs those four as the code stands too |
| The tests of known issues 25 and 72 let the node that remembers return | Both cases are now assumptions, with sound arguments. But ordinary repair would pass these tests too, so they do not show that the disk is "exposed" | Left. The simulator's scenarios of witnesses show that |
| `test_waits_and_room…` expects "too early to say" | Right for 20 s of history. No test reaches "It runs out in about" any more | Open |
| The gate replays a corpus, and fixes the seed of property tests | New inputs, advisories and the instrumented build of the fuzzers are only in `--long` | Meant |

## Rightly replaced

| Change | Why |
|---|---|
| Known issue 2's test went | No node can tell such a proxy from a client that waits. `test_given_up.py` demands the bound of 30 s, though only among the `slow` tests |
| Known issue 15's mark, and 71's test | Now assumptions. The first asserts the remedy. For the second [an attempt](../bugs/bug-71-thiefs-move.md) is recorded, and only forged stamps have a test |
| Refusals of features before format 7, and the rule `upload_takes_effect_once` | Format 6 no longer runs. The two other rules of that scenario are still shown to be needed |
| An empty first page, and 206 for an ambiguous date | Each demanded the bug |
| The revived version that lacks a block | It demanded what known issue 69 called wrong. Both halves are kept, and the mark became a rule |
| `test_a_stranger_pays_for_the_delete_markers…` is held to format 7 | Format 8 skips a pure run of them. A new test, with a control, demands the charge for those that lie between objects. No test bounds what a stranger's skipped runs cost the disks |
| Scenarios of the lease on rules, and of setbacks of the clock | Their rules are deleted. The same steps now need the rules that replaced them |

## As strict

- **`recover_while`** skips a block only if no node has it and no node holds the version that claims it. A lost block of a live object still fails the run, and the end still demands that the reference is gone.
- **Waits before a fault** in `registers`, `joins`, `absence`, `staging` and `World::found`, the traps in `crowding`, `accounts`, `returning` and `forced_deletions`, and the links in `fast_writes`. No assertion changed. Together they do leave the first seconds after a cluster's founding less tested.
- **Rounding trips down** still notices one trip more or less.
- **`Shows::Rarely` and `by_chance`** accept a pass, as all those marks did before. The other marks, and every Python mark's message, are stricter. But ten marks still cannot say when their bug is gone in one run, and two of the rare ones [have not been seen to show](../decisions/test-gate.md#marks-of-known-issues), so `--long` may fail on them.
- **The gate** runs every other lint and test of the old `./run test`. Its two filters for Rust are each other's complement, no test in `tests/` is `slow`, and a stage that fails, raises or is not run fails the whole.
- The unit tests of `presence` and of media types, the planted bugs, the brake in `test_site_loss.py`, `hold_the_same`, and the name in `test_trespass.py`. `jitter_is_not_taken_for_a_queue` and the judges are stricter.

## New tests

| Test | Finding | Since |
|---|---|---|
| `test_the_same_holds_over_tls` | Its connections closed with a session ticket unread, so a reset told the node that the client had left. Release 0.3 failed only 1 of its 14 cases | It reads the tickets. 0.3 now fails 8 |
| `test_the_disk_of_a_running_node_or_of_another_cluster…` | It asked once for findings that come from other nodes. It was not seen to fail | It waits for them |
| `test_stored_data.py` | We feared that the archives' dates would fail it some day. One archive each passed with the clock 40 and 800 days ahead, and a day behind | |

## What was run

On four busy cores, with the program of `758662f`: three times each `test_dead_disks.py`, `test_given_up.py`, `test_true_answers.py`, `test_empty_pages.py`, `test_admin_api.py` and `test_dashboard_truth.py`,
without their `slow` tests. All passed. So did `test_mixed_releases.py`, twice from the real 0.3 and once from its stand-in.
With later programs, `test_page.py` passed seven times, the two tests of delete markers three times, and `test_lost_seconds.py`, `test_failed_writes_and_clocks.py` and that test of mixed releases twice or more. None was run on an idle machine.
