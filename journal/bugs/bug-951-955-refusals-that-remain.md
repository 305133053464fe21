# Bugs 951 and 953 to 955: refusals that remain

Models found these on real nodes, as they tried to break earlier fixes. None loses data or gives a wrong answer, and all are open.

## 951: a node that reaches only a site of release 0.4

**How it showed.** With the two partial cuts of bug 793, amid an upgrade, the node that was cut off from its voter answered all 128 uploads with 503. With 0.4 it had served half of them, as it does once the site in reach is upgraded.

**Cause.** Such a node gives up its leases, since the fix of 373, and has another node look keys up for it. Release 0.4 does not know that call.

**It is open, and no fix was built.** No call of 0.4 reads a register by quorum for another node. Keeping the lease, as 0.4 does, is what let a revoked key work in bug 373.
Where several sites are in reach, one is drawn for each lookup, so a retry finds an upgraded one if there is any.

**Test.** `test_partial_cuts_amid_an_upgrade.py`, marked.

## 953: a key that looks new for minutes

**How it showed.** With a site down, one node restarted. A key was written, and 30 s later each PUT of 16 MB onto it through the guide's proxy got 503, in one run 32 times in 205 s.

**Cause.** That restart puts [the stamp clock](../decisions/stamp-clock.md) up to 5.5 minutes ahead of the date, which wears off over a day. A key's age is taken by the date, so it is 0 until the date has passed its stamp.
Behind a proxy, an upload that has waited for 3 s replaces nothing that is so young.

**Narrowed** (`peers/src/clock/sightings.rs`). A node notes when it first saw such a stamp on a key. The write had begun by then, whatever any clock says, so a retry that begins later is not overtaken by it.
In four cases of four the first retry now passes. A client that hands over its whole body at once may need a second, by reading. It costs a lock and a lookup at each swap or slow write, and at most 16,384 notes.

**A cure of the first refusal was designed, and not built.** A node could take the age by its stamp clock, for stamps from after the last jump that it has seen. But two sites that hold a key's quorum can be cut off from most others and miss a jump.
Their writes would then look older by that jump, and a request that was given up could undo them as the cut heals. Forgetting the calm whenever a site is heard again narrows that to a second, and does not close it. A refusal is the lesser harm.

**Test.** `test_slow_uploads_behind_proxies.py`. Its mark excuses the first refusal, and not a third.

## 954: rclone's copies in parts

**How it showed.** With its cutoff scaled to 150 MiB and its timeout to 30 s, `rclone moveto` of 160 MiB had not ended after 240 s on 20 Mbit/s, and 535 MiB had crossed the line.

**Cause.** A part's copy reads and stores its bytes again, since its ETag is their MD5. rclone limits the wait for the head of the answer, so the signs of life of bug 872 do not help.

**No fix was built.** The head could go early, with padding after it, as on S3. Then an error has to come inside a 200, which not every client reads. With a higher cutoff rclone sends one CopyObject, which moves no bytes.

**Test.** `test_renames_by_rclone.py`, marked.

## 955: bug 879 under a used name

**How it showed.** Through the proxy, with a site away, the first versioning of a bucket with the name of a deleted one got 503 after 11 to 13 s. The retry passed.

**Cause,** by reading. For such a bucket any change of its record counts as a change of each key. The request's last look takes its own change of the record for another's. **No fix was tried.**

**Test.** `test_versioning_behind_proxies.py`, marked.

## More of 772

A node that has gone back to 0.4 by a backup [counts as a copy at its next upgrade](bug-861-snapshots-around-going-back.md). With a site away, all requests then got 503. `test_upgrades_after_a_restore.py` is marked, and the guide now warns of it.
