# The new write path of 0.6, checked from outside

**On 87af36e9, the last build, 20 runs and 639,943 requests lost no acknowledged write, and no read or listing was found wrong.**
With the earlier builds there were 47 runs and 1,497,487 requests. In one of those, a DELETE that its client had just given up undid an acknowledged PUT, [within the window of known issue 310](#a-deletion-that-was-given-up).
The other breaches were refusals, one slow drain, and one count that was too high.

A model that wrote none of the store ran [the outside checker](../../testing/outside/README.md) on builds of 0.6 while it was being written. No rule, limit or load was changed, and no run was repeated, except on 0.5.0 as a control.

## The method

The scenarios were chosen to meet what had changed: the one `commit` of all writes, the rules for copied folders and joins, displaced versions, the row log, full disks, and the upgrade from 0.5.0 to format 10, which `roll` and `roll+` make.

The earlier builds had `opt-level = 1`, and each of their runs had two cores where the checker asks for three. 87af36e9 was the gate's release build, and its runs had three.
Compilers or the gate shared those cores throughout: the machine's load average was 40 to 200, on 32 cores. So these runs test answers, and say little about speed or about refusals under load.

**Not checked:** 46 of the 74 scenarios were not played on any build, and 56 not on the last. The checker has no scenario for `accept-loss`, imports, proxies or power cuts, and restores only one folder at a time.
So it does not reach the fixes of 850, 851 and 961, and it crashes the row log only by killing its process.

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
| 02091d76 | `stand_ins` | 7100024 | 35,427 | 99% |  |
| 02091d76 | `blackouts+` | 7100025 | 29,958 | 97% |  |
| 02091d76 | `layout+` | 7100026 | 86,664 | 100% | `serves` 1 |
| 179cb558 | `storm` | 7100027 | 21,879 | 99% |  |
| 73e19496 | `stale_pair+` | 7100028 | 35,366 | 93% | `hung up` 1 |
| 73e19496 | `bucket_moves` | 7100029 | 30,769 | 99% |  |
| 87af36e9 | `roll+` | 7100030 | 39,559 | 79% |  |
| 87af36e9 | `feature_moves` | 7100031 | 58,231 | 91% |  |
| 87af36e9 | `null_versions` | 7100032 | 17,774 | 80% |  |
| 87af36e9 | `full_disks` | 7100033 | 44,481 | 80% |  |
| 87af36e9 | `roll` | 7100034 | 26,126 | 81% | `serves` 2, `counted` 1 |
| 87af36e9 | `stale_pair` | 7100035 | 22,225 | 86% |  |
| 87af36e9 | `races` | 7100036 | 33,362 | 91% |  |
| 87af36e9 | `mayhem+` | 7100037 | 54,306 | 97% | `serves` 3 |
| 87af36e9 | `bucket_disks` | 7100038 | 37,834 | 98% |  |
| 87af36e9 | `long_uploads` | 7100039 | 14,912 | 81% |  |
| 87af36e9 | `crash_loops` | 7100040 | 28,945 | 94% |  |
| 87af36e9 | `retries_in_moves` | 7100041 | 21,473 | 87% |  |
| 87af36e9 | `first_versioning` | 7100042 | 1,897 | 85% |  |
| 87af36e9 | `flaps+` | 7100043 | 26,513 | 89% | `serves` 1 |
| 87af36e9 | `bucket_faults` | 7100044 | 37,735 | 93% |  |
| 87af36e9 | `broken_lines_in_moves` | 7100045 | 5,335 | 50% |  |
| 87af36e9 | `blackouts` | 7100046 | 23,892 | 54% |  |
| 87af36e9 | `full_disks+` | 7100047 | 51,533 | 95% |  |
| 87af36e9 | `blackouts` | 7100048 | 38,962 | 66% |  |
| 87af36e9 | `full_disks+` | 7100049 | 54,848 | 85% |  |
| 0.5.0 | `feature_moves` | 7100001 | 45,366 | 100% | `serves` 37 |
| 0.5.0 | `full_disks+` | 7100002 | 33,834 | 100% |  |
| 0.5.0 | `mayhem+` | 7100017 | 66,152 | 100% | `serves` 5 |

## The breaches

| Rule | Breaches | In | Cause |
|---|---|---|---|
| `hung up` | 1 | `stale_pair+` 7100028 | [Known issue 310](#a-deletion-that-was-given-up) |
| `serves` | 4 | `roll` 7100007, `mayhem+` 7100017 | [Known issue 970, with an ordinary version](#a-put-beside-the-deletion-of-the-only-version), before its fix |
| `serves` | 2 | `roll` 7100034 | "Could not confirm that the client still waits", for two deletions of one key, one of them of `null`. It looks like 930 or 970. Both gateways still ran 0.5.0 |
| `counted` | 1 | `roll` 7100034 | A bucket's usage was 625 bytes too high. That is the one part of an upload whose gateway, of 0.5.0, was stopped as it completed it two minutes before. [Such a part counts for up to twenty minutes](../../docs/members/s3.md#quotas) |
| `serves` | 51 | `feature_moves` 7100005, `mayhem+` 7100017 | `SlowDown`, "short of CPU" or "crowded". The cores were full. 0.5.0 gave 34 of these in `feature_moves`, and none in `mayhem+`. 87af36e9 gave none in either |
| `serves` | 16 | runs with features | 503 for an upload whose right ended meanwhile, which [s3.md](../../docs/members/s3.md) allows. 0.5.0 gave seven |
| `serves` | 2 | `crowds` 7100023 | Known issue 56: completions on a crowded key. The search for an order gave up on the two crowded keys, as it always does |
| `in time` | 1 | `mayhem+` 7100017 | A removed node took over 240 s to drain, while eight nodes shared two full cores. About 400 s after the change of layout, every node said that all was safe and nothing moved. With that seed 0.5.0 took 137 s, optimised and on a calmer machine. `mayhem+` 7100037 on 87af36e9 was in time |
| `health` | 1 | `mayhem+` 7100017 | One 503 at a connected node, just as a killed site had come back on those cores. **Not traced** |

## A deletion that was given up

This was on 73e19496, while the three nodes were recovering from restarts with two sites away. Times are in seconds.

| Began | Ended | Site | Request | Answer |
|---|---|---|---|---|
| 74.973 | 74.995 | gent | DELETE | none: the client closed its connection |
| 74.995 | 75.435 | lyon | PUT | 200 |
| 75.435 | 75.517 | lyon | GET | 404 |

The PUT began within a millisecond of the closing, far inside [the half second that issue 310 leaves](../bugs/bug-305-319-310-given-up-requests.md#what-must-remain). The rule `undone`, which allows that window, held in every run.
The check of 0.5 met no such case in 74 runs. One case cannot show whether it has become more likely, and the two stamps were not recorded.

## A PUT beside the deletion of the only version

Twice, a PUT and the deletion of a key's only version held each other up, and both got 503. Neither took effect.

| Run | The version | Gateways | Other writers of the key | Took | Answer |
|---|---|---|---|---|---|
| `roll` 7100007 | a PUT's | the PUT's ran 0.5.0, and the deletion's 0.6 | three, which came later, and waited 5 to 8 s | 10 s | "could not confirm that the client still waits" |
| `mayhem+` 7100017 | a completed upload's | both ran 0.6, and no node was away | none | 20 and 26 s | `SlowDown`, "others are changing this object too" |

That is the shape of [issue 970](../bugs/bug-970-put-beside-a-last-deletion.md), whose row then spoke only of a version from before versioning. Both versions here had ordinary ids, as had one in [the check of 0.5](outside-checks-of-0.5.md#a-put-and-a-deletion-that-both-fail).
The records show only that shape, and no trace inside a node confirmed the cause.

1cc777f1 then mended 970 for format 10. On 87af36e9 the shape did not come again after the switch, but it had been rare before.

## The checker in the repository

`testing/outside/` is the checker of 0.4 and 0.5, laid out by ruff. With docstrings left out, the syntax trees of its 13 files equal the original's but for two strings: the words for promise U1, and the default name of the last release's program.
The runs above used the original.

The checker exits with 1 for known issues too, so a stage that went by that would always fail. The stage `outside` reads the verdicts instead. It reports four kinds of refusal without failing: those of issues 56, 59 and 790, each only in its own scenarios, and the one for a right that ended.
The 74 scenarios have not yet been played through that stage.

## A second reading of the changed tests

The same model read the changed and deleted lines of existing tests, from 0.5.0 to 87af36e9. It ran only the tests of which it says so.

| Commit | What changed | Judgment |
|---|---|---|
| f8c2c1d0, 864cd6cd | The fault tests moved into folders | As strict. Of 1,979 top-level statements in `tests/`, imports aside, 1,971 have the same syntax tree. Six differ in a path, and two in a local variable |
| 61458207 | Tests of release 0.4 and format 8 went | Each deleted test needed one of those. But issue 843 lost its only test, three issues of inherited data lost their rows, and the upgrade's scenario no longer looked at real records. 02091d76 mended those three points. The test of 663 stays deleted, since it needs format 8 |
| fe7cbfc4 | Calls of the old write functions | As strict |
| 4224fabb | Issue 841's test | **Weaker.** It demanded the exact count amid the move of a large bucket, and failed. It now demands an upper bound that is marked as one |
| f31252b1 | Tests of moved and restored folders | **Weaker, with the product.** Two or three folders that are moved within their machines needed no command, and the test now gives `confirm-folder`. A restored folder beside an emptied witness is no longer required to refuse after that command. Both follow from [the fixes of 850 and 1001](../bugs/bug-850-1001-1003-1007-who-vouches.md) |
| 24ce69ed | Displaced versions: the model, scenarios, the custody judge and a fault test | As strict, or stricter. The judge excuses fewer nodes, and the fault test has six cases and more assertions. One scenario now purges a marker and not an object, and must fail without its rules |
| 49a58a74 | The staging of bug 315's fault test | The assertion is the same, but the cut now follows the replacement. **This reading did not show that it still fails without that fix** |
| e6ed8fd9, c32021aa | The row log's tests | As strict. Two moved into a module. The new crash simulation makes backups only after the first acknowledgement, and one rule's seed changed |
| 1cc777f1 | The delays of 970's fault test, as its mark went | Stricter, by a run: on 0.5.0 the old form gave 4 refusals and the new one 24. **The old form passes on 87af36e9 too** |
| 1cc777f1 | The marks of 930, 657 and 955, and the scenarios of fresh starts | As strict. But the rest of 930 keeps a row that has no test, as does the rest of 850 |
| 0918b40b | The staging of a rotation that loses its first round | As strict. It now asserts that the link exists before the rotation |
