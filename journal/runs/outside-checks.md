# The outside checks' history

How each scenario works, what it found, and its earlier results. [docs/promises.md](../../docs/promises.md) has the latest.

## After release 0.2

**Conditions and versions.** `+swaps` adds seven clients at each node to any scenario, in buckets of their own. They race to create keys, count by read and compare-and-set,
mix conditional and plain writes, and make and delete versions, also while a bucket's versioning is switched on and off. `swaps.py` searches for a full order of each key's
requests. A search over stacks of versions would grow too fast, so `versions.py` judges each version as a register, and looks for a cycle in their order.

On real nodes, `mayhem+swaps` caught four [planted bugs](planted-bugs.md), each at its first run: `swap_heeds_promises` (4 keys with no order), `swap_tests_its_base` (133),
`current_version_is_archived_first` (2,733 reports of a lost version) and `step_follows_the_head_that_it_read` (621).

| Found | At | Since |
|---|---|---|
| Plain writes got 503 while a bucket was first given versioning | `b2de8dd` | mended |
| Conditional writes, and a few plain ones, got 503 when they met on one key | `be68fc9` | rarer, and documented. No plain one failed so at `ac49479` |
| Racing deletions of a `null` version got 503 | `b2de8dd`, `c5dcc30` | not wholly mended, and still counts as a breach. Not seen at `ac49479` |
| The pages of a listing gave a key's versions out of order, once its `null` version had gone | `c5dcc30` | mended |
| Through a node that had not heard of versioning, a mere writer could delete the `null` version. Review found this, and `unaware_gateways` shows it | `c5dcc30` | mended |
| One of 84 frozen uploads failed in `paused_gateways`, after a freeze of 24 s | `c5dcc30` | no fix. It passed at `ac49479` |
| One page of a listing showed neither the old nor the new `null` version | `ac49479` | open |
| Changes of one bucket's lifecycle rules from many nodes starve. `churn` had waits of 20 to 30 s at `265f416` too | `ac49479` | open |

`ac49479` ran the 94 earlier scenarios in the same crowds as release 0.2, and passed 88. The four that had been too slow still were, and so was `empty_disks+edits` beside them.
`overload` passed. Of the 32 new runs it passed 28. `old_disks+swaps` passed afterwards on a machine with room, which shows the cause and does not undo its failure.
`9e8e533` then passed `thin_line`, `overload`, `cuts`, `crashes+swaps`, `mayhem+swaps`, `rot_on_two+swaps` and the upgrade from 0.2, with 172,876 requests. No other ran on it.

**Rules that were changed after they had failed a run.**

- A conditional write's `SlowDown` is excused if a plain write of its key overlapped it, or failed up to 30 s before. A first PutBucketVersioning may get 503 while
  a site is away, or in a run with a move. Both limits are in [s3.md](../../docs/members/s3.md). At `ac49479` they excused 10 and 16 requests.
- A listing may lack the `null` version if that was being replaced, and a page ended at its key. No store could do better, since the new one lies where the listing has been.
  We first took both failures of this rule for that case, but in one of them no page had ended there.
- A malformed version id must now get 400, as on S3, and no longer 501.

## Release 0.2

Two rounds ran all 94 scenarios once each, on eight virtual machines of 8 cores, up to eight at a time on each. That kept the cores 75 to 95% busy,
which is harsher than any round before. `monthly.py` ran its scenarios singly, so each had the 470 s that a whole round otherwise has.

| Build | Passed | Requests | Wrong answers | Failed |
|---|---|---|---|---|
| `265f416` | 89 | 3,254,516 | 0 | `churn`, `storm`, `moves+edits`, `amnesia+edits`, `wide_disks` |
| `a237037`, the release | 89 | 3,012,735 | 0 | the first four again, and `overload` |

- **The four** shared one machine with `wide_moves`, and in each a move or a refill took over 120 s. Our first guess was that repair gave way too much.
  But its throttles were open, and the runs failed without them too: each node had about a tenth of a core. With a machine to themselves, the four passed at `265f416`.
  `6bdc213`, from before the present storage engine, failed three of them in the same crowd, so this is mostly not new. The limit was not changed, and they stand as failed.
- **`wide_disks`** failed because `cobble wait` did not return in 120 s after a site had been refilled. It passed in the release.
- **`overload`** passed at `265f416`. In the release, two downloads of over 1 MiB got their 200, and their second block was then refused as excess load.
- **`paused_gateways`** passed both times, but its last look at the replicas ended 161 and 181 s after the load. A look that begins within the 120 s counts, so those runs do not show convergence within 120 s.
- The lab called two passes of the release void, since 2% of packets were late: `parity_on_three` and `thin_line`. Their answers count, but their waits do not.
- `homes` and `rot_on_three`, which had failed at `2e8aaad`, passed both times.
- `machines.py` first cut the power under the present storage engine here: 6 times in 177,875 requests at `265f416`, and 7 times in 61,710 in the release.
  With one machine destroyed amid uploads and the others' power then cut, 7,641 and 2,907 acknowledged uploads were all read back.

## Before release 0.2

The rest of this page ends at `2e8aaad`, which it calls "the last build".

Every promise of the [README](../../README.md) and of these guides, with the check that would catch its breach. The list and
the programs in [`testing/checks/`](../../testing/checks) were written from the documents alone, without reading `crates/`.

**The result of the last build: 24 of the 26 [monthly faults](#the-monthly-faults) passed.** No answer was wrong, and no request failed that had to succeed.
After damage on all three nodes, recovery did not end after `accept-loss`, and too few of a bucket's keys were kept at its home.
The run before, at `5fec35e`, passed 20 and **lost acknowledged objects**. That defect is mended, and one run since has not shown it.

**Before that, at `3ddf0ea`, all 49 runs of the other scenarios passed,** each at its first try, with 3,327,215 requests. Of those, 2,456,757 had to succeed
and 81,586 had to fail, and all did. Another 59,420 ran through power cuts on separate machines, and nothing was lost.
The hour's [soak](#long-runs-and-slow-disks) of that build passed, on four cores and on one, and so did [100,000 simulated runs](../decisions/simulator.md#the-sweeps-after-that).

Every defect that those runs [found](#what-it-found) is mended. They do not reach a thin line that is full, or 1,000
nodes. Requests used to fail in both, and none did in the latest runs of [the benchmarks](benchmark-history.md).

## How the outside check works

```sh
sudo testing/checks/faults.py cuts crashes+edits wide_moves --binaries target/release --out /tmp/checks   # --help names all
testing/checks/machines.py HOST:PORT... --key key.json --seconds 100 --record record.jsonl               # you cut the power
sudo testing/checks/soak.py --binaries target/release --out /tmp/soak
```

Clients at each node send PUT, GET, DELETE and LIST, and never retry. They race on 4 hot keys, 100 warm ones and 4 large
ones (several blocks, copies and multipart, with blocks shared between objects), and write other keys only once. With
`+edits`, and always in `wide_*`, `large_*`, `churn`, `stalls` and `storm`, they also change and read tags and ACLs, have objects
expire, delete in batches and copy objects that are being replaced. Nodes run in the sites of `cobble-lab wan`, with a
collection delay of 5 s. `wide_*` has 36 to 56 nodes in 12 sites, `large_*` has 3 or 4 sites of 25 nodes, and the others have 3 to 6
nodes. Six rules judge the record.

| Rule | It is breached by |
|---|---|
| **Order** | a GET, LIST or copy that no single copy of the data could have given: a stale read, a lost write, a resurrection, an invented key |
| **Edits** | the same of tags or an ACL; a change of an object that was gone; an expiry of a version that was not doomed; a Last-Modified that changes |
| **Whole** | a body, size or ETag that is not wholly one write's |
| **Serves** | any failure, or 30 s of silence, at a healthy site while at most one other is away. A site is away until 2 s after its cut, choke or pause ends, or after its restarted nodes say that they have recovered. A change of tags or ACL may get `SlowDown` |
| **Refuses** | any answer but a 503 that names a site, at a site that reaches no other, or for a key with two of its three sites cut off |
| **Converges** | 120 s after the load, a key that any node holds live, and that is not alike, with all its blocks, on exactly three nodes in three zones. Only then is every key read once more |

`jumps_*` move most or all clocks by an hour to ten years, and after each jump restart one site and cut off another. They
try right and wrong dates at every node, in headers, both kinds of URL and forms. `expiries*` take a site away 18 times, mostly
with a rule just put. Each time, 48 objects must expire within 30 s, and 72 lone changes of tags must get their answer. These
five follow a fixed plan. `391b676`, from before these promises, fails the two that were tried on it: `jumps_ahead` and `expiries`.

`two_clocks` tries the same dates with one of three sites away for up to 150 s, and one of the other clocks wrong. `50c6f1e` fails it, though only
after two minutes of that absence. `paused_gateways` freezes a gateway for 3 to 24 s with a site away, under the default collection
delay. It and `large_cuts` also pass at `50c6f1e`, so they guard their promises but **do not show the defects mended since**: those took
[a narrower timing](../decisions/one-trip-writes.md#a-withdrawal-that-needed-all-three), or [1,000 nodes](../decisions/large-sites.md).

`left_behind` and `left_ahead` start all three nodes at once with clocks five days wrong, set two right, and take one of those away
for 170 s. `left_ahead` then restarts the other two, each alone and both together. `4e0d171` fails both: after two minutes of the
absence the third node refused right dates and, if behind, took URLs and forms that had run out, and after a restart objects expired early.
Once a node has restarted there, only the lives of objects and uploads are judged. **The node that was ahead then refused every
rightly dated request** until its clock was set.

Only `inspect entries` is believed, for convergence and for where a key lives. `status` and `wait` pace the faults, as they
would an operator. `tests/test_checks.py` shows that the rules catch each kind of lie and pass honest histories. They are
necessary conditions, for each key's body, tags and ACL on their own, and not a full search for an order.

## The monthly faults

```sh
sudo testing/checks/monthly.py target/release/cobble      # all 26 scenarios, in at most 8 minutes on 8 idle cores; --help names them
```

The same clients and rules, with about 100 requests a second and bodies from 40 bytes to 7 MB. Each node has a disk of its own,
which can rot, fail and fill. There are 128 partitions, and both scrubs run every 10 s. Uploads over 30 kB rest while a
scenario waits for repair. `--seed` chooses the faults, and not their timing. A scenario that has not ended in time fails.
`planted_loss` puts all three disks back at once, and passes only if the judge objects: it named 318 lost writes, 82 stale reads and 130 resurrections.

The results are of one run of all 26 on the last build, with seed 1 and 285,296 requests. Of those, 196,910 had to succeed and
3,540 had to fail, and all did. The machine was busy, and the lab called `planted_loss`, `odd_and_strange` and `overload` void: their answers
count, but their waits do not. Neither of the two runs that failed was void.

| Promise | Scenarios | Result |
|---|---|---|
| Flipped bits and bad sectors on one node, running or stopped, give no wrong answer and fail no request elsewhere | `rot_running`, `rot_stopped`, `rot_beside_stale`, `failing_disk` | held |
| So does damage to what was written last | `rot_in_the_last_write`, `rot_at_the_tail` | held after a kill, but see the limits below |
| Damage on one node needs no command | the same, `rot_small_files` | held |
| Damage on two or three nodes gives no wrong answer, and `accept-loss` makes every key writable | `rot_on_two`, `rot_on_three` | no wrong answer. Held on two nodes, but **failed on three**: see 1 |
| A full node starts, reads, lists and deletes; uploads get 507, and are taken again once there is room | `full_to_the_reserve`, `full_to_the_last_byte`, `full_beside_a_cut` | held |
| An emptied node or a restored copy gives no stale answer, even beside a stale site and with a wrong clock | `copies_beside_stale`, `on_its_word` | held |
| `status` does not say that any site can be lost while one is cut off or full | `full_*`, `two_away`, `rolling_cuts` | held |
| When it says so, one can | `on_its_word` | held: all 937 keys with an acknowledged upload were read after the last fault |
| With one site away, the others keep succeeding | all; `crashes`, `rolling_cuts`, `clocks`, `moves` | held |
| Without a quorum, a request gets a 503 that names sites | `two_away`, `rolling_cuts`, `homes` | held |
| A move goes on amid a rotting disk, a full one, a wrong clock, cuts and crashes | `bad_month`, `moves` | held |
| A quota holds through one node, and within its bound through three, with a site away; deleting makes room | `quotas` | held: of 2 MB, 1,965,000 bytes through one and 1,980,000 through three |
| An odd request is refused and changes nothing; strangers and other members get 403; idle connections and noise harm nobody | `odd_and_strange` | held, over 92 such requests and 3,000 connections |
| Under overload a node refuses with 503, gives no wrong answer, and recovers | `overload` | held |
| A bucket is kept at its home, and served while that is away; `/_cobble/health` is 503 at a site that is cut off | `homes` | served, but **failed**: see 2 |
| A charter shuts a stolen node out, and loses no acknowledged write | `charter` | held, with the move after it |
| The one name leads to a live site, and certificates renew themselves | none | only `test_one_name.py`, `test_site_loss.py` and `test_certificate_*.py` |

These are open.

1. **After damage on all three nodes, recovery did not end.** `accept-loss` was taken, but a node still counted partitions as recovering 120 s later,
   and the scenario ran out of time. So no key was tried for writing or read again, and the run does not show what survived.
   That node warned that 12 blocks had at most one reachable copy.
2. Only 466 of a bucket's 538 keys had a replica at its home. The check wants nine tenths. No data was lost.

Damage on two nodes passed, but **stopped the whole cluster until `accept-loss`**, as did damage on three. No partition had a quorum, and 763 and 801 keys
could not be read. After the command, `rot_on_two` writes and reads ten of those keys, and does not count how many of the others came back.

The run before, at `5fec35e`, passed 20 of 26. Of its 281,311 requests, 188,028 had to succeed, and 7 of them did not. The lab called `rot_*` and
`failing_disk` void. It found five things. These faults depend on timing, so one pass since is evidence of a cure, and no proof.

1. Mended: **acknowledged objects were lost by following `status`.** Of four sites, one got an old copy of its disk, the next an empty disk and
   the third an old copy, 2 and 3 s apart. Each time, `status` at another site had just said that any one site could be lost. Then 18 blocks were
   missing on all three of their nodes. At least five objects of 16 to 30 kB, saved and read in the five seconds before, gave 503 from then on.
   `status` did not count the newest blocks that a refilled disk had lost. It now does.
2. Mended: **a node whose disk had been full to the last byte for 35 s did not start** after a kill: "cannot open meta/rows: the disk is full". It did at `fe085fc`.
   A full disk now keeps room to start.
3. Still open on three nodes; on two it did not recur, though no fix aimed at it. After damage on two or three nodes, `accept-loss` was taken, but a node still counted partitions as recovering 120 s later, in three runs of
   three. So no key was tried for writing. Some blocks had no copy left, which may be why. In one run on three nodes **every bucket and
   access key was gone** afterwards, and `accept-loss` had named no bucket as affected. On the last build it named the bucket.
4. Still open: only 448 of a bucket's 501 keys had a replica at its home, with room to spare. The check wants nine tenths.
5. Not seen again: in `clocks`, one GET of 30,392 requests found its connection closed at once, 2 s after its node had restarted. The client had probably kept the connection from before the kill.

The run before that, at `fe085fc` on a machine that lost up to 60% of its CPU time, found five defects.

| Defect at `fe085fc` | At `5fec35e` |
|---|---|
| A flipped bit or zeros in a killed node's last writes gave stale answers | gone: such reads get 503 |
| A flipped bit in `meta/label.toml` kept the node from starting | gone |
| With the index damaged on three nodes, all forgot the layout, and `accept-loss` was refused | gone, but see 3 of that run |
| In `on_its_word`, `status` said without end that three blocks were at risk, though no read failed | worse: see 1 of that run, since mended. That alarm may have been true |
| With round trips of 40 ms that took up to 250, uploads of over 16 KiB ran out of their 30 s, and repair crawled | not seen, but such jitter was not tried |

Three paused nodes also died without a word in one run of `two_away` then. The cause is unknown, and three runs since did not show it.

These scenarios have limits.

- Nodes are killed, and no power is cut. The note of a node's last commit is not synced, so after a power cut, damage to that commit can still pass for a torn write and give a stale answer.
- Since larger uploads rest during repair, and the links have 200 Mbit/s, they do not show that repair and moves end beside such uploads, or on a thin line.
- The quotas are filled with objects of 15 kB, and so with no blocks and no multipart uploads.
- `inspect` may meet a damaged row for 60 s, which is six scrubs. In `bad_month` bits flip, but no sector is unreadable.

## Checked from outside

Every scenario is held to all six rules. Each row names those that aim at its promise. All results are at `3ddf0ea`,
with up to seven runs at a time on 16 cores. Before it, `4e0d171` passed the 47 runs that there then were, and the last four builds
that were checked in full before that each passed 43.

| Promise | Rule | Scenarios | Result |
|---|---|---|---|
| What was acknowledged survives a power cut at one site, or at all | Order, Edits, Whole | `machines.py` on three virtual machines that lose unsynced writes, one of which also ran the clients: three cuts of one site, four of all | held, over 11,849 acknowledged writes |
| It is in two zones, and survives the loss of any site | Order, Whole | `machines.py --burst`, with one machine destroyed during the uploads, and the power of the other two then cut; `lost_site`, `wide_moves` | held, over 3,398 acknowledged uploads, 2,028 of them before the power went |
| After a PUT or DELETE, every GET or LIST through any node shows it or something newer; so does every read after one that showed it | Order | all; `mayhem`, `wide_mayhem` and `storm` overlap every kind of fault with moves | held |
| That holds whatever the clocks say | Order | `clocks` (seconds, a day and ten years, each way), `wide_disks` and the three above | held |
| A node with a wrong clock refuses nobody, even when most clocks jump, or it has just started | Serves, and its own | the same, `amnesia`, `jumps_ahead`, `jumps_back`, `jumps_about` | held, also over 1,169 requests of their own. But see `left_ahead` above |
| Meanwhile a wrong date is still refused, and no URL, form or key that has run out is revived | its own | `jumps_*` | held, over 851 requests |
| Meanwhile no object expires early and no upload is aborted early, but what is due goes | its own | `jumps_*` | held, over 1,510 looks at objects and uploads |
| Of only two clocks in reach, a wrong one ends no URL, form, key or object early, and revives none | Serves, and its own | `two_clocks` | held, over 1,554 requests of its own and 3,399 looks |
| A jump stands while a site that made it is away: the node that was left out refuses nobody, and revives no form, key or URL of version 2 | Serves, and its own | `left_behind`, `left_ahead` | held, over 1,838 requests of their own |
| No object expires, and no upload is aborted, on the word of one clock against another, even after restarts | its own | `left_ahead` | held, over 2,053 looks |
| Changes of tags and ACLs are linearizable, keep Last-Modified, and get an answer | Edits, Serves | all with edits | held, over 84,949 changes; 6,585 more got `SlowDown` |
| An expiry is final, and removes only the version that it examined | Edits, Order | all with edits | held, over at least 4,276 expiries |
| Expiries and changes of tags go on while a site is away, also after an expiry was left half done | Edits, and its own | `expiries` (cut, killed, paused), `expiries_in_moves` | held: all 864 expired, within 8 s of their rule |
| A copy is a read and then a write; each deletion of a batch is a DELETE | Order, Whole | all with edits | held |
| No partial data is given as success, and no block is freed while in use | Whole, Converges | all; uploads take up to 40 s in `churn`, `stalls` and `storm` | held |
| Concurrent writes converge on one winner | Converges | all | held |
| Deleted stays deleted, after a long absence, a stalled writer or an old disk | Order | `long_absence`, `stalls`, `churn`, `old_disks`, `wide_disks` | held; 2,492 tombstones were seen to be collected |
| With one zone down, cut off or slow, the others keep succeeding | Serves | `crashes`, `cuts` (with flapping), `rolling_cuts`, `chokes` (down to 1 Mbit/s with 20% loss), `wide_links` (also a site that is only mute or deaf), `wide_disks` | held here, but see the benchmarks |
| A large site that returns, at once or node by node, carries the quorum within seconds, and none of its nodes is left behind | Serves, Converges | `large_cuts`, `large_returns`: another site is cut off 3 to 6 s later | held, over 299,581 requests |
| A write whose gateway stalls for under 30 s succeeds, even with a site away and rivals | its own | `paused_gateways` | held, over 99 frozen writes |
| Two sites that cannot reach each other still serve | Serves | `pairs`, `wide_links`: one way and both | held |
| Without a quorum, a request gets a 503 that names sites | Refuses | `two_away` (cut, killed, paused), `wide_quorums` (2, 4 and 6 of 12 sites cut), every cut site | held |
| A healed site converges by itself within minutes | Converges | all | held: at most 10 s after the load, but 52 s in `paused_gateways`, whose site missed 144 s of many more writes |
| An empty or old disk refills with no command, and counts in no quorum until then | Order, Converges | `empty_disks`, `old_disks`, each also beside a stale site; `amnesia`, `wide_disks` | held |
| Members are served during a move, through restarts and a further change; a node that is safe to stop holds nothing needed | Order, Serves | `moves`, which destroys every first node; `churn`; `wide_moves`, which adds 20 nodes during a cut | held |
| A lost site can be removed, and is replaced by the others | Serves, Converges | `lost_site`, `wide_moves` | held |
| A bucket's name has one owner; a new bucket works at once; its deletion swallows no acknowledged upload | its own | `bucket_races` | held |
| A new key works at once; a revoked one stops within a round trip, and within seconds at a site that returns | its own | `revocations`, which allows 1 s and 10 s | held |

## What it found

None of those runs has read stale data or lost a write. Eight defects broke other promises, and one of those let expired URLs in. No
scenario was changed because of them, with one exception: `jumps_*` now let a node that has just restarted answer 503, as
**Serves** always did. They still take no wrong verdict from it, and ask it again 3 s later.

| Scenario | What happened | Cause | Fixed in |
|---|---|---|---|
| all four runs of `jumps_*` at `2fa8908` | in its first second, a restarted node refused right dates, and with its clock behind **served URLs that had expired** | It went by its own clock until it had heard another | `b1302c2` |
| `jumps_back`, `jumps_about` at `2fa8908` | with most clocks behind, PUTs to a quiet bucket got a 503 just after one site was cut off | The first write after the jump needed that site | `8d69470` |
| `amnesia+edits` at `2fa8908`, once, on a busy machine | a node had not refilled some 450 MB after 120 s | Probably that repair gave way to a line that only looked full. It has not recurred in three runs | `e0cc999` |
| `mayhem+edits` at `4e83839`, `amnesia+edits` at `4a68707` | every node refused every request with 403 `RequestTimeTooSkewed` | Dates were judged by the median of the clocks alone, and the draw had left most of them wrong | `cc3b6d5`, [for a day](../../docs/operators/clocks.md) |
| `wide_*`, `churn`, `storm` | up to 7 changes of a hot object's tags or ACL a run got no answer in 30 s | They took turns with no deadline | `23ae781` |
| `wide_quorums`, in two runs of four | one read without a quorum got `SlowDown`, which names no site | The one replica left was late | `5f9a3e6` |
| `pairs` | 1 to 8 writes got a 503 with only one pair cut | A pair stayed relayed through the third site after its own link healed | `dfbb0cc` |
| `cuts`, once | 11 requests got `SlowDown` from a healthy node | A node short of CPU shed load however few requests it had | `dfbb0cc` |

It has missed others that were found by the lab, the simulator or review. Among them are the thin line, a move of busy
partitions that never finished (`71465c1`), a deleted object that a stalled write brought back after a move (`1ac4c34`), a lost
expiry that could beat a later change of tags (`ffe3e1f`), and the defects that `a619e0d` and `9c4d071` mend. `churn` and
`expiries` passed with such defects present. Races that narrow are the simulator's work: see
[its journal](../decisions/simulator.md).

## Long runs, and slow disks

These are the project's own runs, under the lab's judge, of `238ed51` unless another build is named. They shared one 8-core
machine with each other and with up to three more.

**Memory and disk use level off.** In `cobble-lab run testing/checks/steady.toml --seconds 320`, three nodes overwrite and delete the
same 20,000 keys for 22 minutes, with no restart. From the sixth minute on, the largest node stayed between 256 and 266 MiB,
and its folders did not grow. None of 938,695 answers was wrong. The run **missed a gate**: 39 requests got SlowDown in one
burst, at about the time when that machine had three times as much work as cores.

![Memory and disk use of each node](steady.svg)

**The soak**, `cobble-lab run testing/checks/soak.toml`, has 8 nodes in 4 sites at 212 requests a second, a collection delay of 20 s
and a fault every 100 s for an hour.

| Build | Minutes | Requests | Wrong | Failed at connected sites | The largest node, MiB |
|---|---|---|---|---|---|
| about `9cd7039` | 60 | 759,273 | 0 | 0 | 328 |
| `71465c1` | 60 | 760,254 | 0 | **2**, SlowDown, in a phase with a frozen site | 382 |
| `238ed51` | the first 23 | 284,816 | 0 | 0 | 172, and still rising |
| `4a68707`, alone on its machine | 60 | 759,952 | 0 | 0 | 240 |
| `a619e0d`, alone on its machine | 60 | 758,967 | 0 | 0 | 223 |
| `4e0d171`, all on one core | 60 | 759,667 | 0 | **802** | 202 |
| `4e0d171`, on four cores | 60 | 759,337 | 0 | 0 | 213 |
| **`3ddf0ea`, on four cores** | 60 | 759,289 | 0 | 0 | 227 |
| **`3ddf0ea`, all on one core** | 60 | 760,752 | 0 | 0 | 216 |

![Memory and disk use of each node over the hour, at 3ddf0ea on four cores](soak.svg)

In that run `meta/` stayed within 73 MiB a node, and `blocks/` within 82 MiB.

**The 802 failures were a core that was full.** They fell in 66 s, in which the nodes, the links and the load used 94% of their one core. Taking more of the
core away brings the same failures back at will, and showed two ways in which waiting made more work. [Both are mended](../decisions/overload.md#a-soak-on-one-core):
starved alike, `4e0d171` failed requests in 8 runs of 10, and `3ddf0ea` in 1. A core that is too small still fails requests.

The last four soaks shared their machine and its disk with other checks. We chose four cores only after the failure. The last soak's one core was
at most about nine tenths full, and only two thirds in the phase that had failed, so its pass alone does not show the cure.

At this light load the caches fill slowly, so the soak does not reach the level of the run above. The earlier figures were
[freed memory that the allocators kept](../decisions/memory.md), and no leak.

**A slow disk fails no request.** `cobble-lab run testing/checks/slow-disk.toml` holds one disk of three to 10 operations a second,
and then to one. None of 61,038 requests failed. The small GET p99 stayed at 125 ms or less, and the small PUT p99 rose from 129
to 257 ms. Large PUTs did wait: their p99 rose from 0.3 to 1.3 s, and was worst through the slow node itself.

## Checked only by the project's own tests

These were matched by name, and not run again for this list. `./run test` runs all but `tests/conformance` and the lab's
long runs, whose results are in [s3.md](../../docs/members/s3.md) and [benchmarks.md](benchmark-history.md).

| Promise | Where it is made | Check |
|---|---|---|
| `./run` starts three sites, and data survives Ctrl-C | README | `test_dev.py`; installing on a bare machine has no test |
| Every command and recipe in the guides works as shown | operators, members | `test_operators_guide.py`, `test_members_guide.py` |
| The package runs a node unprivileged | operators | `test_package.py` |
| Tokens expire and are used up; strangers and expelled nodes are not heard; secrets are private and never logged | operators | `test_commands.py` |
| `status`, `doctor`, the dashboard and the webhook tell the truth; the admin API wants its token; the log is quiet | operators | `test_watching.py`, `test_dashboard.py` |
| Two changes of layout at once make one version; a dead node is replaced by itself; two lost replicas need `accept-loss` | operators | `test_layout.py` |
| Bad sectors, flipped bits, failed and torn writes give no wrong answer, and are mended with no command | operators | `faults/test_rows.py`, `faults/test_injector.py`, `cobble-sim --damage` |
| A full disk refuses writes and loses nothing | operators, s3 | `test_disk_faults.py` |
| A slow disk holds nobody up, and what has rotted is never served and is mended | architecture, operators | `cobble-lab run all-faults`, the simulator |
| Homes behind routers join, are relayed and keep their cap | operators | `test_home_networks.py` |
| Supported operations behave as S3's, and the others get 501 | s3 | `test_s3_objects.py`, `test_s3_bad_input.py`, `tests/conformance` |
| Signatures, checksums, HTTPS, addressing and limits | s3 | `test_s3_protocol.py`, `test_s3_bad_input.py`, `test_s3_slow_clients.py` |
| Members reach only what is theirs or shared; grants and quotas take hold | s3, operators | `test_s3_isolation.py`, `test_s3_sharing.py` |
| A quota holds through one node, is passed by a stated bound through many, and costs a PUT no trip | s3 | `faults/test_quotas.py`, the simulator |
| One member's buckets neither stop gossip nor fill the nodes' memory | SECURITY | `faults/test_gossip.py`, the simulator |
| Operators at a majority of the sites can take the cluster back from a stolen node | SECURITY, operators | `faults/test_theft.py`, the simulator |
| A customer's key keeps bytes unreadable on disk | s3, members | `test_s3_objects.py` |
| Websites, CORS, and members' tools | members | `test_websites.py`, `test_clients.py`, `test_backups.py`, `test_applications.py` |
| Catching up costs what was missed; repair has no queue that grows, and never blocks uploads | README, architecture | `test_healing.py`, the simulator, `cobble-lab bench` |
| The first write after the clocks went back succeeds, even if a replica dies just then | README | the simulator: see [its rules](../rules.md) |
| The peak load; adding 20 nodes moves about 15% of partitions | lab | `cobble-lab bench`: see [benchmarks.md](benchmark-history.md) |

## Not checked

The outside check does not reach these, and the names of the tests in `tests/` show none that does.

- The full size: 400 million objects, 180 TB, an object of 1 TiB, and an absence of real hours or days. The outside check's
  clients send under 1,000 requests a second; only the lab's own judge has seen the peak.
- Sites of more than 25 nodes, and clusters of more than 100.
- Lines that members' own traffic keeps full. `machines.py` judges no failure or wait.
- Of a jump of the clocks: the end of the day after it, a site that made it staying away for over four minutes, the end of an invitation, and the warnings of `status` and `doctor`.
  Clocks are falsified for each process, so no machine's clock really jumps, and none is suspended.
- The table "What the links can carry", which is arithmetic.
- That a change of tags takes four round trips, and can be made 16 million times.
- That traffic between nodes cannot be read, changed or replayed, and that deduplication tells a member nothing.
- An upgrade between two formats, since no release reads an earlier one.
- Disks that lie about a sync or tear a sector. The power cuts here drop whole unsynced pages, and reach the three machines
  at nearly, not exactly, the same moment.
- The rollbacks to a snapshot that the operators' guide says may go unnoticed.
