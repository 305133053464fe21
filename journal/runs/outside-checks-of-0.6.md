# The new write path of 0.6, checked from outside

**In 21 runs and 617,481 requests, no acknowledged write was lost, and no read or listing was found wrong.** Some requests were refused although they had a quorum, and one drain was too slow.

A model that wrote none of the store ran [the outside checker](../../testing/outside/README.md) on builds of 0.6 while it was being written. No rule, limit or load was changed, and no run was repeated, except on 0.5.0 as a control.

## The method

The scenarios were chosen to meet what had changed: the one `commit` of all writes, the rules for copied folders and joins, full disks, and the upgrade from 0.5.0 to format 10, which `roll` and `roll+` make.

The builds had `opt-level = 1`. Each run had two cores where the checker asks for three, and shared them with compilers: the machine's load average was 80 to 200, on 32 cores.
So these runs test answers, and say little about speed or about refusals under load.

## The runs

| Commit | Scenario | Seed | Requests | Cores busy | Breaches |
|---|---|---|---|---|---|
| 6ef56b36 | `roll+` | 7100003 | 27,669 | 99% |  |
| 6ef56b36 | `races` | 7100004 | 30,689 | 99% |  |
| 6ef56b36 | `feature_moves` | 7100005 | 44,424 | 100% | `serves` 12 |
| 6ef56b36 | `full_disks` | 7100006 | 36,490 | 100% |  |
| 6ef56b36 | `roll` | 7100007 | 23,731 | 99% | `serves` 2 |
| 6ef56b36 | `bucket_faults` | 7100008 | 35,481 | 99% |  |
| 6ef56b36 | `null_versions` | 7100009 | 16,429 | 99% |  |
| 6ef56b36 | `retries_in_moves` | 7100010 | 18,674 | 93% |  |
| 6ef56b36 | `full_disks+` | 7100011 | 48,493 | 99% | `serves` 1 |
| 6ef56b36 | `bucket_disks` | 7100012 | 34,212 | 99% |  |
| 6ef56b36 | `stale_pair` | 7100013 | 16,294 | 97% |  |
| f31252b1 | `disks+` | 7100014 | 39,705 | 100% | `serves` 1 |
| f31252b1 | `crash_loops` | 7100015 | 27,052 | 100% |  |
| f31252b1 | `flaps+` | 7100016 | 22,794 | 88% |  |
| f31252b1 | `mayhem+` | 7100017 | 72,418 | 100% | `serves` 50, `health` 1, `in time` 1 |
| f31252b1 | `long_uploads` | 7100018 | 14,497 | 96% |  |
| f31252b1 | `expiries` | 7100019 | 18,293 | 99% |  |
| 02091d76 | `roll+` | 7100020 | 29,031 | 99% |  |
| 02091d76 | `races` | 7100021 | 37,950 | 99% |  |
| 02091d76 | `flapping_folders` | 7100022 | 17,184 | 98% |  |
| 02091d76 | `crowds` | 7100023 | 5,971 | 87% | `serves` 2 (no full verdict) |
| 0.5.0 | `feature_moves` | 7100001 | 45,366 | 100% | `serves` 37 |
| 0.5.0 | `full_disks+` | 7100002 | 33,834 | 100% |  |

## The breaches

| Rule | Breaches | In | Cause |
|---|---|---|---|
| `serves` | 4 | `roll` 7100007, `mayhem+` 7100017 | [Known issue 970, with an ordinary version](#a-put-beside-the-deletion-of-the-only-version) |
| `serves` | 51 | `feature_moves` 7100005, `mayhem+` 7100017 | `SlowDown`, "short of CPU" or "crowded". The cores were full. 0.5.0 gave 34 of these in `feature_moves` |
| `serves` | 11 | four runs with features | 503 for an upload whose right ended meanwhile, which [s3.md](../../docs/s3.md) allows. 0.5.0 gave two |
| `serves` | 2 | `crowds` 7100023 | Known issue 56: completions on a crowded key. The search for an order gave up on the two crowded keys, as it always does |
| `in time` | 1 | `mayhem+` 7100017 | A removed node took over 240 s to drain, while eight nodes shared two full cores. About 400 s after the change of layout, every node said that all was safe and nothing moved |
| `health` | 1 | `mayhem+` 7100017 | One 503 at a connected node, just as a killed site had come back on those cores. **Not traced** |

## A PUT beside the deletion of the only version

Twice, a PUT and the deletion of a key's only version held each other up, and both got 503. Neither took effect.

| Run | The version | Gateways | Other writers of the key | Took | Answer |
|---|---|---|---|---|---|
| `roll` 7100007 | a PUT's | the PUT's ran 0.5.0, and the deletion's 0.6 | three, which came later, and waited 5 to 8 s | 10 s | "could not confirm that the client still waits" |
| `mayhem+` 7100017 | a completed upload's | both ran 0.6, and no node was away | none | 20 and 26 s | `SlowDown`, "others are changing this object too" |

That is the shape of [issue 970](../bugs/bug-970-put-beside-a-last-deletion.md), whose row then spoke only of a version from before versioning. Both versions here had ordinary ids, as had one in [the check of 0.5](outside-checks-of-0.5.md#a-put-and-a-deletion-that-both-fail).
The records show only that shape, and no trace inside a node confirmed the cause.

## The checker in the repository

`testing/outside/` is the checker of 0.4 and 0.5, laid out by ruff. With docstrings left out, the syntax trees of its 13 files equal the original's but for two strings: the words for promise U1, and the default name of the last release's program.
The runs above used the original.

The checker exits with 1 for known issues too, so a stage that went by that would always fail. The stage `outside` reads the verdicts instead. It reports four kinds of refusal without failing: those of issues 56, 59 and 790, each only in its own scenarios, and the one for a right that ended.
The 74 scenarios have not yet been played through that stage.

## A second reading of the changed tests

The same model read each change to an existing test since 0.5.0.

| Commit | What changed | Judgment |
|---|---|---|
| f8c2c1d0, 864cd6cd | The fault tests moved into folders | As strict. Of 1,979 top-level statements in `tests/`, imports aside, 1,971 have the same syntax tree. Six differ in a path, and two in a local variable |
| 61458207 | Tests of release 0.4 and format 8 went | Each deleted test needed one of those. But issue 843 lost its only test, three issues of inherited data lost their rows, and the upgrade's scenario no longer looked at real records. 02091d76 mended those three points. The test of 663 stays deleted, since it needs format 8 |
| fe7cbfc4 | Calls of the old write functions | As strict |
| 4224fabb | Issue 841's test | **Weaker.** It demanded the exact count amid the move of a large bucket, and failed. It now demands an upper bound that is marked as one |
| f31252b1 | Tests of moved and restored folders | **Weaker, with the product.** Two or three folders that are moved within their machines needed no command, and the test now gives `confirm-folder`. A restored folder beside an emptied witness is no longer required to refuse after that command. Both follow from [the fixes of 850 and 1001](../bugs/bug-850-1001-1003-1007-who-vouches.md) |
