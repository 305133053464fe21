# The third outside check of 0.6

**35 runs and 1,234,559 requests lost no acknowledged write, and no read or listing was found wrong.** Only 9 of those runs had all the changes to admission, lines, moves and compaction: those on 27b7ddb8 and 3bb8f3d5.
The breaches were refusals, silences and one slow move. [Two findings are not traced](#not-traced).

A model that wrote none of the store ran [the outside checker](../../testing/outside/README.md), with no rule or limit changed. One seed was repeated, on 916cc127, as a control.

## The method

Each run had three cores, which compilers or the gate shared. The load average was 25 to 270, on 32 cores. So these runs test answers, and say little about speed.

The checker's clusters hold too few entries for a move to copy first. So runs with odd seeds had `copy_first_from = 0` added to their settings, except `roll` and `roll+`. No gauge was read to confirm that they copied first.

| Build | What it adds |
|---|---|
| 4403243b | Exports, and restarts in turn |
| 42653299 | AES between nodes, pooled buffers, listings in one pass, rights that spread in batches, and a placement that was later taken back |
| 27b7ddb8 | The new admission, limits in acks, earlier hedges, faster moves, and the changes to compaction and to listings behind deletions |
| 3bb8f3d5 | Two fixes, of restores and of the webhook |

**Not checked:** 50 of the 74 scenarios were played on no build. The checker has none for `accept-loss`, exports, restores or restarts in turn, and its lines are never full for long.

## The runs

*Load* is the machine's load average over the five minutes before a run ended.

| Build | Scenario | Seed | Requests | Load | Breaches |
|---|---|---|---|---|---|
| 4403243b | `roll` | 7400001 | 13,609 | 120 |  |
| 4403243b | `layout` | 7400002 | 39,261 | 108 | `serves` 16 |
| 4403243b | `stand_ins` | 7400003 | 40,413 | 105 |  |
| 4403243b | `roll+` | 7400004 | 17,278 | 133 | `serves` 2 |
| 4403243b | `chokes` | 7400006 | 8,702 | 127 | `serves` 2 |
| 42653299 | `roll+` | 7400007 | 16,815 | 171 |  |
| 42653299 | `names` | 7400008 | 5,520 | 142 |  |
| 42653299 | `settings` | 7400009 | 10,124 | 188 |  |
| 42653299 | `cuts+` | 7400010 | 10,447 | 214 | `serves` 1, `soon refused` 94 |
| 42653299 | `roll` | 7400011 | 10,134 | 208 |  |
| 42653299 | `null_versions` | 7400012 | 5,875 | 187 | `serves` 1 |
| 42653299 | `feature_moves` | 7400013 | 31,858 | 137 | `serves` 680, `health` 4, `in time` 1 |
| 42653299 | `disks` | 7400014 | 25,285 | 158 |  |
| 42653299 | `bucket_faults` | 7400015 | 25,706 | 130 |  |
| 42653299 | `large_versions` | 7400016 | 1,337 | 125 |  |
| 42653299 | `crashes+` | 7400017 | 34,255 | 135 |  |
| 42653299 | `mayhem` | 7400018 | 31,868 | 130 |  |
| 42653299 | `feature_moves` | 7400019 | 43,233 | 81 |  |
| 42653299 | `cuts+` | 7400020 | 48,098 | 70 |  |
| 42653299 | `chokes` | 7400021 | 50,779 | 68 |  |
| 42653299 | `drains` | 7400022 | 10,459 | 53 |  |
| 42653299 | `same_bytes` | 7400023 | 31,071 | 49 |  |
| 42653299 | `absence` | 7400024 | 50,271 | 47 |  |
| 42653299 | `two_away+` | 7400025 | 20,942 | 47 |  |
| 42653299 | `stand_ins+` | 7400026 | 96,830 | 63 | `serves` 683 |
| 42653299 | `clocks+` | 7400027 | 50,760 | 54 | `serves` 1 |
| 27b7ddb8 | `roll+` | 7400028 | 28,242 | 64 |  |
| 27b7ddb8 | `layout` | 7400029 | 106,249 | 84 |  |
| 27b7ddb8 | `stand_ins+` | 7400030 | 86,428 | 71 | `serves` 3 |
| 3bb8f3d5 | `mayhem` | 7400031 | 50,273 | 86 |  |
| 3bb8f3d5 | `chokes+` | 7400032 | 43,151 | 77 | `serves` 1 |
| 3bb8f3d5 | `restarts` | 7400033 | 16,630 | 81 |  |
| 3bb8f3d5 | `disks+` | 7400034 | 80,006 | 54 | `serves` 3 |
| 3bb8f3d5 | `roll` | 7400035 | 31,970 | 65 |  |
| 3bb8f3d5 | `cuts+` | 7400036 | 60,680 | 50 |  |

The control was `feature_moves` 7400013 on 916cc127, with 67,330 requests, on a calmer machine. It had a move of over 240 s too, and three uploads whose right ended.

## The breaches

| In | What | Cause |
|---|---|---|
| Several | An upload whose right ended meanwhile gets 503 | [Allowed](../../docs/members/s3.md) |
| `layout` 7400002 | 16 times "short of CPU" or "crowded", at one node within 2 s | The cores were full |
| `stand_ins+` 7400026 | 679 such refusals, at the node that stood in for its neighbour | The run itself used 2.1 to 3 of its three cores. 7400030 had none |
| `cuts+` 7400010 | 94 slow refusals in a site that was cut off | Each overlaps a standstill of the clients, of up to 6 s. 7400020 was clean |
| `chokes` 7400006, `roll+` 7400004 | Three times "others are changing this object too", after 20 to 30 s | Most likely the machine: both clusters slowed down in the same half minute. 7400021 and 7400007 were clean |
| `null_versions` 7400012 | One more of those, for a PUT | Known issue 56, or the machine. The median request then took 2 to 5 s |

### Not traced

- **`feature_moves` 7400013** had 623 refusals for lack of CPU, 38 silences of 35 s, 19 other errors, four wrong 503s of the health check, and a move of over 240 s. The load average was 140 to 190, which would explain them, but the record cannot prove it. On a calmer machine the same build was clean with 7400019.
- **`layout` 7400029 took 210 s to drain a node,** of the 240 s that are allowed. 7400002 took 91 s, on an older build and a busier machine. The slower run was set to copy first and served 2.7 times as many requests, so the two do not show a regression. It needs a pair of runs on an idle machine.

## A second reading of the changed tests

The same model read the changed and deleted lines of existing tests, from 916cc127 to c5be035d. It ran none of them.
`cobblenet.toml` is byte for byte as it was, and so is what the lab counts as a failure. No named rule has gone.

| Test | What changed | Judgment |
|---|---|---|
| `a_bucket_lies_in_its_home_and_near_it_and_on_many_nodes` | It allowed four of 16 shards on one node, where it was three | Weaker, and restored in a3a8dcf0. 27b7ddb8 took the placement back, with its new tests |
| `explore/rights.rs` | A change was judged only once a creation beside it had answered too | Weaker, and restored in a3a8dcf0. The new check of creations then went from every change to every second one |
| `explore/losses.rs` | A quarter of the seeds got a new ending in place of the old one | Thinner, until fdaa2c58 raised the gate's seeds from 16 to 22. It no longer steers round 1250, which is stricter |
| `test_package.py`, `test_repository.py` | Either `guide.md` passed for the other | Weaker, and restored in fdaa2c58 |
| `throttle.rs`, the order of joins and copies | It no longer demands a quarter for late copies | **Changed with the product.** They now keep a fifth, which a test of the budget demands by arithmetic alone |
| `stand_ins.rs`, entries that stay in their site | A site takes 38 partitions where it took 103 | Changed with the product, which allows 5 minutes for 20. The old figures are still demanded of a line four times as fast |
| `planned.rs`, a change that is taken back | Its newcomers now drain, where they left no trace | Changed with the product, and still exact |
| `an_old_object_outlasts_the_loss_of_the_two_replicas_that_took_its_copy` | Its rule must be needed only with a new, second guard off | As strict. The scenario still has to pass as the code stands |
| The model of moves | A newcomer's last pass became a prune | It follows the code. The same cases must hold, and the same broken one must fail |
| The models of heirs and of listings | More states and actions | Stricter |
| The tests of 1250, 1300 and 1302, and four of 130 | They are no longer expected to fail | Stricter |
| `last_refusal_after_a_choke` | Slower trips and short queues after the choke, with the same limit | Stricter |
| `test_caches.py` | It demands 100 restored values again, after the logs are sorted | Stricter |
| The crash simulation, `waivers.rs` | Bodies that look like an unused log | Stricter. The old seeds draw as before |
| The random runs | Upgrades, imported accounts and new rights | More checks. Seeds now draw other runs |
| The guides' tests | New paths | As strict. The four guides' blocks have every command that they had |
| `test_restoring_again.py` | It counts refusals in the standard output alone | As strict. The exit code is still demanded |
| The rest | Signatures, fields, wordings of errors, and `./run test --quick` beside the whole gate | As strict |
