# Opening what earlier programs stored

**The problem.** `f7d41da` could not open what `6f2fd36` had stored, though both call it format 7. Every request for a versioned bucket got 500, and so did its owner's ListBuckets.
Fixtures guarded only released formats, and format 7 had run on main for weeks without being one. No test opened a folder that another program had written, except in a rolling upgrade from 0.2.

Three records had changed under their version number, and so had three calls.

| Record | What was added | What `f7d41da` did with the old one |
|---|---|---|
| bucket, second form | a set of grantees, at the end | refused it |
| promise of a swap | a time, at the end | took the key for late, and settled it |
| lineage of a swap | a time in each gap, and a stamp at the end | took it for absent |

**Options.**

| | For | Against |
|---|---|---|
| Rewrite the rows at the start | the reader stays simple | an entry's bytes belong to its stamp, and buckets' records also lie in gossip and in Paxos values. Three places to migrate, and no way back |
| A second type for each old shape | explicit | forty more fixtures for the bucket, whose only difference is one byte |
| **Pad with one zero byte, where the new field is last** | three lines. Postcard's empty set and its 0 are both that byte | a record of the new shape that has lost its last byte could pass. Rows have checksums, so none arrives here |

The lineage needs its own type. The shapes cannot be confused: after the same beginning, the old one has exactly 32 bytes for each gap, and the new one at least 33, and one more.
A converted gap may hide swaps up to its end, which is what the old program assumed of all gaps.

The calls are not mended. Their ids are the same and their bytes are not, so a cluster of `6f2fd36` is stopped and upgraded whole.

**So that it cannot happen again.** `f7d41da` is pinned as release 0.3, and `releases.txt` names each release's commit. `tests/test_stored_data.py` opens archives of folders that
`6f2fd36`, `f7d41da` and `a237037` really wrote. Each was killed while a bucket and some partitions moved, with open uploads, and the first two with versions and swaps. The archives take 1.3 MB, and the
test 40 s. With `f7d41da` as the program, the case of `6f2fd36` fails at its first ListBuckets. Unpacked folders count as copies and start by another path, so a second test opens fresh folders in place. It was also run once
on those of `6f2fd36`.

**Folders of 0.2 go by way of 0.3.** Opening them directly would take one line: the records are all readable. But whoever skipped a release on one node of a running cluster would then have a node
that no other can talk to, and whose disk has a format that keeps it from going back. The refusal changes nothing, and says what to do.

**What went with 0.2.** Every gate on format 7, the old heartbeat, six fallbacks for unknown calls, and the completion in two plain writes. The scenarios of upgrades need some record
that only the newer format has, so format 8 shortens eight more media types. Tags by edits are still there, reached only by the simulator: the scenarios of expiries need them as rivals, and both go with the edit.

**A wrong guess:** that the receipt file which 0.2 never synced could be forgotten too. `6f2fd36` writes it as well.
