# The second outside check of 0.6

**On 4084c86a, 7 runs and 172,916 requests lost no acknowledged write, and no read or listing was found wrong.** With the earlier builds there were 18 whole runs and 441,133 requests.
Their breaches were refusals, silences and two slow moves. Two findings may be regressions: [a listing of versions that gives up](#a-listing-that-gives-up), and [a slow move on slow disks](#a-slow-move-on-slow-disks).

A model that wrote none of the store ran [the outside checker](../../testing/outside/README.md), with no rule, limit or scenario changed. Seeds were repeated only on 2067e767, as controls.

## The method

Each run had three cores, which compilers or the gate shared: the load average was 40 to 170, on 32 cores. So these runs test answers, and say little about speed.
The build called "early" is of about dc9d984f. It has the new senders, the saved cache and the imports, but not the changes to commits, versions or moves.

The checker's folders lie in memory and hold few entries, so by itself it reaches neither commits of one sync nor moves that copy first. In the runs marked **slow**, a script around the program added 12 ms to each sync, with the fault tests' `slow_syncs.so`.
On 4084c86a it also set `copy_first_from = 0`. Each of those four runs had nodes that revoked a waiver. Only `mayhem` changed the layout, and no gauge was read to confirm that it copied first.

**Not checked:** 59 of the 74 scenarios were played on no build, and 67 not on 4084c86a. Later commits were not run. The checker has no scenario for `accept-loss`, imported keys or real power cuts: it only kills processes, which tears no frame.
[Known issues](../../docs/known-issues.md) 1250, 1300 and 1302 are losses beyond its reach.

## The runs

| Build | Scenario | Seed | Requests | Cores busy | Breaches |
|---|---|---|---|---|---|
| 2067e767 | `layout+` | 7200001 | 47,891 | 100% | `serves` 44, `in time` 1 (no full verdict) |
| early | `crashes` | 7200002 | 31,138 | 97% | |
| early | `disks` | 7200003 | 17,949 | 100% | `serves` 2 |
| 2067e767 | `disks` | 7200003 | 34,950 | 95% | |
| early | `roll+` | 7200004 | 12,035 | 100% | |
| early | `clocks+` | 7200005 | 8,583 | 100% | `serves` 8 (no full verdict) |
| early | `two_deaths` | 7200006 | 28,988 | 100% | |
| early | `pauses+` | 7200007 | 26,958 | 99% | |
| early | `drains` | 7200008 | 12,934 | 83% | |
| 4084c86a, slow | `blackouts+` | 7200009 | 32,081 | 83% | |
| 4084c86a | `roll` | 7200010 | 14,962 | 96% | |
| 4084c86a, slow | `mayhem` | 7200011 | 21,884 | 96% | `serves` 16, `in time` 1 |
| 2067e767, slow | `mayhem` | 7200011 | 36,522 | 99% | `serves` 3 |
| 4084c86a | `bucket_disks` | 7200012 | 37,327 | 96% | |
| 4084c86a | `null_versions` | 7200013 | 17,896 | 89% | `serves` 3 |
| 2067e767 | `null_versions` | 7200013 | 10,269 | 96% | |
| 4084c86a, slow | `crash_loops` | 7200014 | 33,214 | 88% | |
| 4084c86a, slow | `stale_pair` | 7200015 | 15,552 | 98% | |

## The breaches

| In | What | Cause |
|---|---|---|
| `layout+` | 33 times "short of CPU" or "crowded", three 503s on contended keys, and a drain of over 240 s | Most likely the machine: the clients themselves stood still for 12 s |
| `layout+` | Eight uploads whose right ended meanwhile | [Allowed](../../docs/members/s3.md) |
| `clocks+` | Four 503s on contended keys, and four silences | Most likely the machine: the clients stood still for 8 s |
| `disks` | Two PUTs at one gateway took 35 s, during a refill over lossy links | **Not traced.** The control was clean, on a calmer machine |

A control of `clocks+` on 2067e767 was killed after 37 s, to make way for the last build. Its judge reported six uses of a policy after its end, all in the last 2.2 s.
The record lacks requests that were still under way, the next grant was due just then, and a pause had been in force. That would explain them, but the record cannot prove it.

### A listing that gives up

In `null_versions`, with nobody away, three listings of versions got 503, "others are changing this object too", after 6 to 9 s. A page begins again when its first key's versions change in certain ways, and gives up after eight attempts (`objects/src/versions/listing.rs`).
That code is unchanged. But in the same 45 s, 4084c86a made 467 writes of those keys, and the control 289. Twelve of its 550 listings took over 3 s, and none of the control's 397.

So the faster versioned writes may starve a distant listing more often. One run of each does not prove that, and the control's cores were busier. No known issue names this refusal, and the stage `outside` would fail on it.

### A slow move on slow disks

In `mayhem`, one bucket's move took over 240 s, and a removed node 151 s to drain. The control took 123 and 67 s. Thirteen requests were refused or got no answer, against the control's three. Three more were broken off as the checker destroyed the drained node, just after that timeout.
The replicas converged afterwards. The load average was 76, against 42 for the control, so **this needs a run on an idle machine.**

## A second reading of the changed tests

The same model read the changed and deleted lines of existing tests, from 2067e767 to 05f3faf7. It ran none of them.

| Commit | What changed | Judgment |
|---|---|---|
| 2067e767 | `test_new_owners.py` sets the owner itself | As strict. It skips only a file that was renamed meanwhile |
| dc9d984f | `site_loss.py` reloads after a browser's timeout, and curl checks the server | As strict about the server since e3c0e1d4. Before, a failed look-up skipped the check |
| 7016c841, 4e73d148, 35cc2713, 25743ff8 | The tests of 1102, 1001 and 961 | Stricter. Three that 35cc2713 deleted came back in 25743ff8, with more cases |
| 25743ff8, 784dc33d | Random losses amid a move | A new mix, which steers round two losses. One was only in the journal, and is now known issue 1300. The other is 1250 |
| df6f3107 | The staging of four slow tests | The assertions stand. The tags' staging now retries. The frozen gateway's body ends 20 s after the wake, so its control no longer has one that ends at once |
| 40c944e0 | The choice of a sender | **Weaker, with the product.** Three disks must share the keys at seeks of 40 ms, where it was 20. The test of the weighting by size went with that weighting |
| e563e506 | `test_moving_in.py` uses imported keys | Stricter |
| 77919a64 | Filler in logs | The injector, the power cuts and the crash simulation are as strict. **`testing/checks/drives.py` was not changed, and would have damaged filler in place of records.** 903e8526 mended that |
| 2a3d7c28 | Trips, locks and races of versions | As strict, or stricter. The trips are fewer, but are now counted 2 s apart. One rule went, and its scenario stays |
| c1644ebb | The saved cache on real nodes | **Weaker.** It demanded 100 values after a restart, and now passes with none. Only the store's own tests show that any come back |
| d894dba2, 43e8a263, 0b42045f, 8a1c968c, b2f769b7, fe1f6372, 05f3faf7 | New signatures, fields and cases; the staging of a second attempt; the mark of 1301 | As strict |

One corner of `rows/frame.rs` was only read. No damage produces filler, but a member's body can consist of it. Damage to such a page of the last frame would pass for a write that was never finished.
