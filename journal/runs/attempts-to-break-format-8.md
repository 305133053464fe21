# Attempts to break the first fixes of format 8

The fixes of disks, the S3 front and the admin API (`7cf44d5` to `758662f`) were read for faults by an AI tester that had not written them. What looked promising was then staged on real processes,
once each unless a test is named.

## What broke

| What | How it was found | What became of it |
|---|---|---|
| A node deleted an operator's own files from a data disk's folder, if their names began with `node-`, `cluster-` or `anchor.`. It took them for stale labels | Reading, then real nodes: three of three files were gone after one start | Mended. A label is an empty file whose name ends in hex digits. `an_operators_own_files_are_no_labels_and_stay` |
| A replica read on from a [run of deleted keys](../decisions/dead-runs.md) into a damaged range, and so lost its vote on the names before it. With two replicas damaged at different names, the listing failed | Reading, then the simulator | Mended. A run ends at damage. `a_run_is_listed_though_two_replicas_are_damaged_at_different_names` |
| A run passed over a late absence that lay just behind a full page, since the page was cut to its limit | Reading only | The cut is gone. Such a row is unconfirmed, and so ends the run |
| A data disk that comes back after `accept-loss` has blocks freed that listed objects need, and `status` says that data is safe | [It was suspected](../bugs/bug-found-disks.md). Seven sites lost three nodes, whose heirs joined late: 22 of 76 listed objects could not be read, and for 16 a sampled block was on no disk any more | [Mended later](../bugs/bug-100-late-disks.md), `test_late_disks.py` |
| Node's `fetch` fails on a [probe](../decisions/given-up-probes.md) that is a whole `100 Continue` | Real clients against a node that was frozen for 15 s | Narrowed in `640788d`. It still takes an `Origin` header, or a DeleteObjects that needs over seven probes. The client gets an error, and may send the request again |
| An upload in parts that was under way while its bucket moved counted as [ambiguous](../bugs/bug-82-date-of-an-upload.md), so `If-Unmodified-Since` with its own date got 412 | Real nodes, with versioning. By reading, the completion goes by the entry's stamp too | Left. It errs toward refusing, and the ETag works |

**Why issue 100 was not mended at once.** Each holder takes lasting references to what it holds when the loss is accepted, and then forgets the loss. A disk that comes later is judged by references that look complete.
A mend has to keep, for good, which partitions have lost references, for instance in the layout, and must then retain whatever a newly opened disk holds of them. That is a change of format.

**By reading only.** `accept-loss` deletes a revived version on condition of its date, which an ambiguous upload in parts does not meet. Such a version stays listed, and `doctor` does not name it. That was [mended with issue 100](../bugs/bug-100-late-disks.md).
CreateBucket for a bucket that exists, as rclone sends it, now needs a node that is caught up or hears most sites. In the one blackout that we staged for this, release 0.3 refused it too.

## What held

| Attempt | Result |
|---|---|
| Two of three nodes with `data_disks` went from release 0.3 to the new one, back, and forward again, with uploads and deletions at each step | Every object was right, also with the third node dead. No disk was refused, and no log had a warning |
| Three of seven nodes died, and their heirs joined with their `blocks/` before `accept-loss`, with or without a layout that had them | Every object that was still listed could be read |
| Every disk full to the last byte: keys, quotas, suspension, the audit log, deletions, a restart, and an upgrade | As in release 0.3. The node started, and served every object |
| About 40 commands of release 0.3 against a new node, and the reverse | All worked |
| Deleting what was shown, on a terminal: a bucket and an account, with versions, during a move, and with a site away | Each went through at the first try |
| Acts on a node that was cut off, with one partition and with four | The urgent ones reached the log after the cut, once each. An account was refused |
| Probes to the AWS command line, rclone, s3cmd, the JavaScript SDK and curl with HTTP/1.1 and 1.0, directly and through HAProxy, with batches of 300 keys | All read their answers. restic was not tried |
| 1,617 listings of 20 keys among 9,000 deleted ones, with prefixes, delimiters and small pages, with and without versioning. A replica had missed half of the deletions, the bucket moved, a node died, and another was removed | None was wrong or failed, and no page was empty before the last |
| Storage classes through edits, copies, uploads in parts, moves and versions | Each read and listing showed the right one |
| Unsigned chunks that were empty, too long, too short, wrongly summed, or followed by more | The sound ones were stored whole, and the others not at all |

**Not tried:** two new nodes that are each full of the other's blocks, a stopped node's disk given to another, storage classes in a mixed cluster, and secrets that come with a 503.

**Wrong guesses.** We expected a run of deleted keys to skip a key that a damaged replica had lost, but the store itself refuses such a read. We expected the audit layer to keep an operator from deleting a bucket on full disks, but the log's writes went through.

## Sightings, leases and the stamp clock

`c3f55fe`, `b2a10c4` and `53c3a10` were read by an AI tester that had written none of them, and then staged on three or four real nodes, once each unless a test is named. No data was lost.

| What broke | How it was found | What became of it |
|---|---|---|
| While stamps lead the date, an upload in parts counts as [ambiguous](../bugs/bug-82-date-of-an-upload.md) if its key was written or deleted within that lead. The completion compares the entry's stamp with the upload's date | Reading, then a blackout: its own date got 412 from a read and from a deletion, and no 304. Release 0.3 gave 200, 204 and 304 | Known issue 101, `test_dates_after_a_blackout.py`. A live object without a history needs no stamp there, since it has a date. A tombstone has none, and subtracting the lead would let a jump hide a change |
| In a mixed cluster, two of three clocks went an hour ahead for 6 s. The new node's stamp clock stayed there. A gateway of 0.3 then overwrote one of its keys, and took the stamp for the date | Reading, then real nodes: Last-Modified was an hour ahead, and after the next overwrite `If-Modified-Since` got 304. Three nodes of 0.3 were right | Left, and in the README. Release 0.3 expects stamps to come back with the clocks, so a mend would keep the old rules for setbacks until the switch |

| What held | Result |
|---|---|
| A gateway was killed amid 60 completions, each at another step. The keys were then read, listed, tagged, copied or not looked at, then replaced or deleted, and each completion was repeated. Also with a move before the repetition, and with versioning turned on | Every repetition got 200. No object that had been seen came back, and no upload stayed |
| The same with 80 completions, then disks without a free byte, a site away and a restart | Reads, a listing and all deletions worked. Once there was room, none of the 21 objects that had been read came back |
| After a blackout, a rule was removed in mid-pass over 900 objects, while the node that had put it was dead or frozen | It took 4.6 s. Nothing more was deleted, also after that node's return |
| Keys were revoked while a node was frozen, cut off or dead, and while a second restarted. A bucket was made private while one was frozen or cut off | Each took 4 to 4.4 s. Afterwards the node that had been away served no such request |
| Upgrading node by node under small, large and conditional PUTs, going back once, and the switch, also forced with a site away | No request failed. The slowest took 2.6 s, at the forced switch |
| Restarts with a site away, under the same load | None failed. The slowest took 2.9 s, against 1.9 s in release 0.3. Each restart added 5.3 minutes to the lead |
| Dates after a blackout: PUTs of three sizes, copies, tags, ACLs, parts, completions, a move and versions. And 2,300 overwrites across six jumps of the stamp clock | None was ahead. Versions kept their order across three jumps |
| Full disks, a site away and a restart, so that a reservation was due | Deletions, reads and the removal of rules worked |
| One clock a year ahead through a blackout, then a fourth site with a fast clock and a new layout | The stamp clock did not follow either. While only that site and one other ran, objects were dated a year ahead and its gateway answered 403, both as in release 0.3 |
| All clocks a year ahead for 6 s, with a `collection_delay` of 2 s, a PUT and an upload in parts under way, and then a move | Both ended well, and every object was right |

**Not tried:** choked links, sites of several nodes, bucket policies, `confirm-time`, the horizon, and requests that are given up while stamps lead.

**Wrong guesses.** We expected writes to fail at the switch, when no node is a witness yet, but gateways ask again. We expected writes that wait for a restarting node to be dated ahead by its jump, and met none.
