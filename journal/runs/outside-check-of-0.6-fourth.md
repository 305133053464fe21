# The fourth outside check of 0.6

**58 runs and 1,730,406 requests lost no acknowledged write, and no read or listing was found wrong.** Only 2 of those runs were of the last build, b20f64e1.
The breaches were refusals, silences, one slow move, one usage that was too high for a while, and a fault of the judge.

A model that wrote none of the store ran [the outside checker](../../testing/outside/README.md). It played all 50 scenarios that [the third check](outside-check-of-0.6-third.md) had left out, and 7 others.

## The method

Three runs at a time shared eight cores with compilers and the gate. So they test answers, and say little about speed. Every verdict below is by the unchanged judge.

As in the third check, runs with odd seeds had `copy_first_from = 0` added to their settings, except `roll` and `roll+`. No gauge was read to confirm that they copied first, or that listings recalled runs.

| Build | What it adds | Runs | Requests |
|---|---|---|---|
| 2994fa46 | The log of changes, restores of single objects, and the fixes of 1400 and 1520 | 37 | 893,283 |
| e061a0bb | The row store's memory, listings among deletions, early confirmations, and the plain PUT | 9 | 273,506 |
| 437a9220 | Joins that fetch from all owners, and more room for moves | 10 | 460,573 |
| b20f64e1 | The last fixes: of a verdict during a refill, of a page's limit, and of restores | 2 | 103,044 |

**Not played:** `chokes`, `absence`, `disks`, `layout`, `bucket_faults`, `restarts`, `settings`, `names`, `mayhem`, `same_bytes`, `stand_ins`, `drains`, `feature_moves`, `chokes+`, `two_away+`, `clocks+`, `stand_ins+`. The third check played them on older builds.
The checker has no scenario for restores, the log of changes or a tight quota, and its lines are never full for long.

## The runs

*Load* is the machine's load average, on 32 cores, over the five minutes before a run ended.

| Build | Scenario | Seed | Requests | Load | Breaches |
|---|---|---|---|---|---|
| 2994fa46 | `crashes` | 7500001 | 31,005 | 82 |  |
| 2994fa46 | `races` | 7500002 | 41,603 | 81 |  |
| 2994fa46 | `frozen_gateway` | 7500003 | 20,025 | 84 |  |
| 2994fa46 | `pauses+` | 7500004 | 29,897 | 85 |  |
| 2994fa46 | `clocks` | 7500005 | 33,982 | 83 |  |
| 2994fa46 | `expiries` | 7500006 | 16,750 | 83 |  |
| 2994fa46 | `first_versioning` | 7500007 | 1,894 | 78 |  |
| 2994fa46 | `retries` | 7500008 | 19,985 | 69 |  |
| 2994fa46 | `flaps` | 7500009 | 11,253 | 69 | `serves` 1 |
| 2994fa46 | `long_uploads` | 7500010 | 14,462 | 68 |  |
| 2994fa46 | `crash_loops` | 7500011 | 34,058 | 65 |  |
| 2994fa46 | `odd_tunings` | 7500012 | 33,986 | 62 |  |
| 2994fa46 | `leaks` | 7500013 | 12,712 | 62 |  |
| 2994fa46 | `blackouts` | 7500014 | 24,243 | 62 |  |
| 2994fa46 | `clocks_ahead` | 7500015 | 16,271 | 57 |  |
| 2994fa46 | `broken_lines` | 7500016 | 3,721 | 57 |  |
| 2994fa46 | `late_wakers` | 7500017 | 4,338 | 56 |  |
| 2994fa46 | `crowds` | 7500018 | 5,814 | 55 | `serves` 4 |
| 2994fa46 | `three_nodes` | 7500019 | 26,993 | 58 |  |
| 2994fa46 | `two_away` | 7500020 | 11,552 | 56 | `counted` 1 |
| 2994fa46 | `stale_pair` | 7500021 | 20,233 | 58 |  |
| 2994fa46 | `clocks_back` | 7500022 | 23,724 | 58 |  |
| 2994fa46 | `storm` | 7500023 | 24,520 | 68 |  |
| 2994fa46 | `cuts` | 7500024 | 25,962 | 89 |  |
| 2994fa46 | `pauses` | 7500025 | 28,871 | 87 |  |
| 2994fa46 | `calm` | 7500026 | 14,560 | 86 |  |
| 2994fa46 | `three_nodes+` | 7500027 | 27,633 | 98 | `serves` 1 |
| 2994fa46 | `stale_pair+` | 7500028 | 36,579 | 102 |  |
| 2994fa46 | `clocks_back+` | 7500029 | 34,407 | 99 | `serves` 2, `granted` 31 |
| 2994fa46 | `clocks_ahead+` | 7500030 | 21,636 | 109 | `serves` 2, `granted` 35 |
| 2994fa46 | `flaps+` | 7500031 | 22,023 | 109 | `serves` 2, `mode` 6 |
| 2994fa46 | `frozen_by_default` | 7500032 | 30,201 | 109 |  |
| 2994fa46 | `calm+` | 7500033 | 30,408 | 96 |  |
| 2994fa46 | `restarts+` | 7500034 | 27,302 | 95 |  |
| 2994fa46 | `blackouts+` | 7500035 | 63,894 | 94 |  |
| 2994fa46 | `storm+` | 7500036 | 46,113 | 75 |  |
| 2994fa46 | `flapping_folders` | 7500037 | 20,673 | 84 |  |
| e061a0bb | `roll+` | 7500038 | 26,144 | 81 |  |
| e061a0bb | `full_disks` | 7500039 | 26,377 | 77 |  |
| e061a0bb | `full_disks+` | 7500040 | 56,644 | 98 |  |
| e061a0bb | `large_versions` | 7500041 | 1,552 | 75 |  |
| e061a0bb | `races` | 7500042 | 21,576 | 100 |  |
| e061a0bb | `crashes+` | 7500043 | 31,653 | 93 |  |
| e061a0bb | `cuts+` | 7500044 | 57,252 | 90 |  |
| e061a0bb | `null_versions` | 7500045 | 14,304 | 91 |  |
| e061a0bb | `bucket_moves` | 7500046 | 38,004 | 88 |  |
| 437a9220 | `stand_in_storm` | 7500047 | 43,712 | 91 |  |
| 437a9220 | `layout+` | 7500048 | 81,526 | 74 | `serves` 2 |
| 437a9220 | `roll` | 7500049 | 23,191 | 88 |  |
| 437a9220 | `two_deaths` | 7500050 | 53,659 | 76 |  |
| 437a9220 | `bucket_disks` | 7500051 | 34,819 | 74 |  |
| 437a9220 | `replacements` | 7500052 | 35,851 | 79 |  |
| 437a9220 | `mayhem+` | 7500053 | 103,990 | 64 | `serves` 200 |
| 437a9220 | `short_of_cpu` | 7500054 | 27,763 | 57 | `serves` 10, `in time` 1 |
| 437a9220 | `stand_in_storm+` | 7500055 | 28,257 | 73 | `serves` 1 |
| 437a9220 | `retries_in_moves` | 7500056 | 27,805 | 48 |  |
| b20f64e1 | `disks+` | 7500057 | 98,425 | 57 |  |
| b20f64e1 | `broken_lines_in_moves` | 7500058 | 4,619 | 56 |  |

The search for an order gave up on one key each in `crowds` and `flapping_folders`.

## The breaches

| In | What | Cause |
|---|---|---|
| Several | An upload whose right ended meanwhile gets 503 | [Allowed](../../docs/members/s3.md) |
| `crowds` | Four completions get "others are changing this object too" | Known issue 56 |
| `clocks_back+`, `clocks_ahead+` | 66 uses of new links get 403 | They match known issue 790 |
| `two_away` | A bucket's usage was 5,243,671 bytes too high, about a minute after a completion whose node was cut off | That is the size of its parts, which [count for up to twenty minutes](../../docs/members/s3.md#quotas). The manual says so only of a node that dies. [0.5 did the same](outside-checks-of-0.5.md) |
| `flaps+` | Six writes went by "an old setting" of versioning | **The judge was wrong.** See below |
| `mayhem+` | 186 refusals for lack of CPU or room at two nodes within 45 s, five silences, and three other 503s. A drain took 208 s | Most likely the machine. See below |
| `short_of_cpu` | Ten silences, and a move of over 240 s | Five nodes shared one core with a busy loop, and with other work. [0.5 had one silence and such a move](outside-checks-of-0.5.md). Played again on three free cores each, the same seed had no breach on `15418f02` or on `07756a12`. Nor had `stand_ins` with seed 7500059, on the latter |

### `mayhem+` 7500053, three times

| Build | Load | Refusals and silences, but for ended rights | Drain | Longest move of a bucket |
|---|---|---|---|---|
| 437a9220 | 64 to 90 | 194 | 208 s | 226 s |
| 15418f02, from before these changes | 47 | 0 | 48 s | 114 s |
| b20f64e1, stopped once its replicas were equal | 57 | 0 | 29 s | 126 s |

The last has the same code for moves and admission as the first. Neither repetition is counted above.

### The judge forgot a failed change

In `flaps+`, the last PutBucketVersioning got 503 and took effect, as writes showed from that second on. The judge allowed a failed change only for a minute, and then demanded the setting from before it.
It now keeps a failed change that some write has shown within that minute, until another is acknowledged. `doctored.py` has two new cases: one that first shows later, and one that outlasts the next. The record passes that rule now.

## A second reading of the changed tests

The same model read the changed and deleted lines of existing tests, from c5be035d to b20f64e1. It ran none of them. `cobblenet.toml` is byte for byte as it was.

| Test | What changed | Judgment |
|---|---|---|
| `test_nothing_more_is_sent_for_a_client_that_has_left` (1400) | Nothing, against 916cc127 | As strict |
| `find_planted_bugs` | It searched 20,000 seeds for every rule, where it was 2,000 | Weaker, and restored in 385b05db. **It stays ten times weaker for `stamp_above_what_was_heard`,** which has a scenario of its own |
| `test_import.py`, a profile | Its fields were only in capitals | Weaker, and restored in 385b05db |
| `slow_sources.rs`, two scenarios | They ran only with the prefetch off | Weaker, and restored in 19041609 |
| `test_a_second_restore_names_…` | Replaced, since a restore now closes what it only named | As strict. It tries each way in, and adds deleted accounts and buckets |
| `listings.rs`, the lowest cut; `recovering_survivors.rs` | Their rules must be needed only with other guards off | As strict. Each still has to pass as the code stands |
| `budget.rs`, `pages.rs` | Moves get more room, and keep more pages under way | Changed with the product, and still exact |
| `test_page_folders.py` | The empty search is for another word, since capitals no longer matter | Changed with the product |
| `noise_is_not_tried_…`, which is new | It demands that mixed bodies are tried, and no longer that they shrink | Weaker than its first form, which failed |
| The tests of 1443, 1446 and 1680 to 1682 | They are no longer expected to fail | Stricter |
| The models of moves and listings, and the crash simulation | More actions and cases | Stricter |
| The rest | Names of calls, signatures, and more assertions | As strict |

The limit on deleted keys in one page rose to 6 million in the manual, against the 4 million that 0.4 promised. 6d56edc9 took that back.

Three benchmarks changed, so their figures from before and after do not compare:

- **The fleet makes its buckets in a shuffled order** since f8a093e8, and at most 80 at a time in each site. That steps round known issue 1260. `cobblenet` has 12 in each site, and is not affected.
- **The fleet's second inspection** leaves out the tombstones of buckets that had not settled.
- **The benchmarks of one desktop** have less memory since 44a63f6b, and a read-ahead of 128 kB where it was 2 MB.
