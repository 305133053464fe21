# Importing buckets, again and again

**The problem.** A collective that leaves MinIO copied its buckets with rclone. 100 versions became 15 objects, every date became today, and ETags changed wherever the parts did.
180 TB take months, so the copy must be repeated while both stores are in use. A second `rclone sync` replaces what members have written to Cobble, and a second `rclone copy` brings back what they have deleted.
[The protocol's page](../../docs/internals/protocols/import.md) has the result. This one has the choices.

## Where foreign things live

| | Choice | Not chosen |
|---|---|---|
| Date | `Head::modified`, which moves and edits already use for a date apart from the stamp. So lifecycle rules count from it with no change | A stamp in the past: closed watermarks refuse it, and it would lose to an old failed write |
| ETag | The usual field, which has room for an MD5 and a count of parts. The parts' sizes go into the manifest, so `partNumber` works | A text field, for stores whose ETags are no MD5. None was at hand, and every listing would carry it. Those get a hash of their ETag |
| Version id | An **alias** in the head. The version gets an ordinary number from an ordinary step, and `versions/` turns an alias into that number at its entrances | See below |
| "This was imported" | An **origin** in the head's tail: 14 bytes, and 37 more for a UUID | A row of its own, which would double the index of a cluster that has moved in |

A number orders a key's versions and names its archive entry, in 128 bits. A UUID has 122 random ones, so it cannot be the number. An index from alias to number would be a second entry for each version,
which every step, move and accepted loss would have to keep in line with the first. So an alias of an old version is found by a walk over the key's heads, 1,024 a trip, in one shard. The current version costs one more read.
**That is linear in a key's versions,** and deleting 100,000 of them one request at a time is quadratic. A batch walks once for each key. If that ever matters, put a hash of the alias in the number's random half, and let replicas filter.

Another Cobble's ids look like our own. A flag in the bucket's record says that such ids must be tried as aliases first, so other buckets pay nothing for it.

## Knowing that a member has deleted a key

An absent key has either not been imported or been deleted here. Its tombstone tells which for an hour or so.

| Design | Cost | Why not |
|---|---|---|
| A date: all older keys have been imported | nothing | A key that a member has deleted and the source then rewrites comes back. Skipped objects never arrive |
| A ledger of imported keys, written **after** each object | a row for each of 400 million objects | A kill between the two, then a deletion, brings the object back |
| The same, written **before** | the same | After a kill, each key that was under way is in doubt for good: about a thousand |
| A hidden placeholder, then the ledger, then the object | the same, and three writes | Exact, but blind to a key that a member writes and deletes before the import gets there. Every reader must hide placeholders |
| Deletions leave a hidden live entry, or tombstones stay | no trip | Listings, counts, DeleteBucket, full disks and moves would each need a case. Moves drop tombstones |
| **Deletions leave a trace,** a note outside the shards | a trip for each deletion, and a row, until `import finish` | chosen |

The trace costs nothing for an imported object, and leaves no key in doubt. It is the only one that charges members, which is why an import can be finished.
It adds no timer and no call: a note is an entry that nothing counts or moves, and the last look is the one that lifecycle rules take at their notices. No mechanism could go, since none remembered deletions.

The model (`proofs/src/imports.rs`) has two importers, a member, a rule, a source that changes and an operator who finishes, with kills at every step. Each of seven flaws fails it. Two are easy to write by mistake:
reading the traces before the ballot is fixed, and reading the bucket's stage before the traces.

**My first rule was that any deletion makes the key the member's.** Then a rule that expires last week's `db.dump` here keeps tonight's out for good, and the last run before the switch misses it.
So a rule leaves a trace of one version, and its delete marker gets an origin of its own kind, which an import may pass.

**I first left the trace as a request began.** Then a refused deletion of a locked version, which is how an operator checks that locks have arrived, would freeze its key. A change that can be refused now leaves it at its last look.

**The model has no versions, and the random runs found what it could not.** A member's new version leaves no trace, and a removal or a change of tags tested only its own version. So in 8 of the first 600 runs
an import retagged or removed an old version beneath one that a member had just written. Both now require that the current version is still an imported one.

**What is open.** Traces count toward no quota, so a member who deletes made-up keys can add rows until the import is finished, and only `bucket show` reminds an operator to finish.

## Deleting

A survey lists both stores to the end before anything is deleted, and the source is asked about each version that seems gone. So a listing that is short, stale or out of order deletes nothing.

**The threshold for asking was wrong at first.** It was a share of what the bucket held. The test's first run withheld 3 deletions of 5 and copied one new object, and the second found 3 of 6 and did not ask.
With a source that was wiped and refilled, any cron job would have got there. The bucket's record now remembers that consent is due.

## Where it runs, and with what

In the node, behind one streaming call of the admin API. In the command, every body would cross the admin port, which takes JSON of 2 MB and logs each change, and the simulator would need a second sink.
The price is that the node holds the source's key during a run, and can be told by an operator to make requests. The run stops when the command's connection closes.

| Client | Why not |
|---|---|
| `aws-sdk-s3` 1.168 | 249,000 lines and its runtime, for GET and HEAD. It keeps versions and delete markers in two lists, which loses their order, and drops MinIO's tags in listings. I did not build it |
| `rusty-s3` 0.13 | It has no listing of versions, and no call for tags, locks or settings but the policy. It only presigns |
| **`s3s-sigv4`, `s3s`'s XML types and `ureq`** | chosen. All are in the program already, and documents pass the parsers that members' requests do |

`ureq` blocks, and has no time limit for a single read. So a body comes in ranges of 4 MiB, each with a limit and its own retries, and at most 64 requests are under way.

Tags and locks change without a new date. MinIO shows tags in a listing if asked, and the origin has a digest to compare them with. Any other store, and any locked bucket, is asked about each version.
That is slow, but an option to do so would make the default wrong.

The writes are [bulk work](bulk-work.md), under the window that moves and expiries use.

## ACLs and checksums

A checksum is kept if Cobble would show it as it came. An object's ACL is kept only if it is `public-read`, and a request without a key gets the object from the source: Amazon can void every ACL by a setting of the account, which no import sees.
`authenticated-read` means other people here. A bucket's ACL is only listed as skipped, since its record has no digest by which a later run could tell the import's from a member's. Any store but MinIO now gets one more request for each version.

## The first figures

One run each, before the bound on keys below. Three nodes 60 ms apart and MinIO shared three cores of a machine with a load of over 50, and the program was built at `opt-level = 1`. The importing site's uplink had 100 Mbit/s.

| | Rate | The uplink | A member's small PUT meanwhile, median and worst |
|---|---|---|---|
| 20,000 objects of 1 kB | 900 a second | 17% | 0.12 s, 0.36 s |
| 400 of 450 kB | 9.6 MB/s | 82% | 0.09 s, 0.14 s |
| 10 of 20 MiB | 9.3 MB/s | 79% | 0.10 s, 0.19 s |
| The 20,000 again, unchanged | 5,700 a second, mostly MinIO's listing | | |

Each time includes the survey and making the bucket. Small objects were held up by the processor: the gateway took 1 ms for each, and MinIO 0.7 ms. **They miss the aim of 2,000 a second here,** and nobody has tried an optimised build on free cores.

**I trusted the window of bulk work to bound memory.** It lets 8,192 keys be under way, and the gateway grew to 690 MiB. A run now works on 1,024 at most.
With that bound its peak was 266 MiB for 20,000 objects and 292 for 60,000, from 70 at its start, and with its own replica's share. The rates were then 550 and 410 a second, but the simulator had the same three cores, so they say nothing of the bound.
A second run peaked at 94 and 101 MiB, and sent under 0.1 MiB to other sites. A million objects have not been tried.

## Nearer the limits

`tests/moving_speed.py` measures these. Three sites have one node each, lines of 100 Mbit/s and round trips of 60 ms. The machine had a load of over 100, and these runs had priority on it. Each is one run of an optimised build, so **times and processor figures are rough.** Bytes are exact.

| | Import from MinIO | Restore | The uplink in the run's middle half | The line's limit |
|---|---|---|---|---|
| 30,000 objects of 1 kB | 1,800 a second | 2,085 | 40% and 50% | 5,400 a second, at 2,305 bytes each |
| 700 of 450 kB | 10.2 MB/s | 10.4 | 93% and 96% | 11.8 MB/s |
| 16 of 20 MiB | 9.7 MB/s | 10.1 | 89% and 93% | 11.9 MB/s |

Each rate includes the survey and making the bucket. Of the small import's 16.7 s, 4 s were MinIO's listing, and its middle half ran at 2,170 a second. A member's small PUT meanwhile took 0.11 s, and 0.51 s at worst.

**Small objects wait for the processor, and not for the line.** The gateway takes 1 ms for each, with its own replica's share, so 2,000 a second need two cores. Its profile is flat: 15% kernel, 12% allocator, and nothing of ours above 4%. So only fewer calls would help.
Each object is a prepare, two reads of traces and an accept.

| Tried | Result |
|---|---|
| A run that is too large to remember read each key's two traces before its step, and again at the last look. It now skips the first until it has met a trace, and reviews 1,024 keys at once and not 256 | Such a run went from 500 and 790 a second to 1,050 and 2,290, without priority. The build became an optimised one too, so this is not its gain alone. It saves two of six rounds |
| 2,048 keys at once | 1,640 and 2,350 a second, for 85 MiB more. Not kept |
| Not built: one trace that says that a bucket has any, which a batch of swaps reads once | It would save two more rounds. But every deletion would write one hot key, and it needs a new model |

300,000 objects of a few bytes were restored at 2,908 a second. A second run took 11 s, with every body deleted from the export, so it read none. The node grew from 261 to 315 MiB in it, caches included.

A survey's memory was bounded in versions, of which each could have a key of 1 kB and ten long tags. The bound is now 32 MiB.

## On free cores

The figures above missed two bars: 2,000 small objects a second, and 85% of the line for backups. **Both misses were the crowded machine's.** The same script and loads ran three times on 14 cores of their own, once with 15418f02 and twice with the fix of bug 1443, which leaves this path as it was.

| | Import from MinIO | Restore | The uplink in an import's middle half | Of the line's limit |
|---|---|---|---|---|
| 30,000 objects of 1 kB, a second | 2,476, 2,611, 2,530 | 2,942, 3,058, 2,942 | 56 to 61% | 46 to 48% |
| 16 of 20 MiB, in MB/s | 10.9, 10.7, 10.8 | 10.9, 10.9, 11.0 | 97 to 98% | 90 to 92% |

Backups fill the line, and the rest is under 3 s at the start and the end. Small objects take 0.7 to 0.8 ms of the gateway each, and 3 of the 12 s are MinIO's listing. Nothing was changed for either.

**A million objects** (`--many 1000000`) ran twice on the crowded machine. Their bodies were deleted from the export after the first restore, and each later one exited with 0, so it read none.

| | Seconds | The node's memory, from the start to its peak, in MiB |
|---|---|---|
| The first restore | 324, 557 | 27 to 572, 26 to 594 |
| The second | 28, 48 | 474 to 644, 486 to 644 |
| A third | 55 | 640 to 647 |
| An export, and a second one | 328, 41 | 640 to 871, 859 to 865 |

The second restore's 170 bytes for each object looked like a leak, so I added the third. It does the same work in 7 MiB. So the growth is a cache that the first listing fills, presumably the row store's, which may take half of the machine's memory. The source was an export, and no MinIO.

## Files as people save them

105 variants of a list of keys, a passphrase's file and the AWS CLI's credentials had other encodings, ends of lines, separators, dates and the like. None was misread in silence.
Fields in capitals were refused though the AWS CLI takes them, and an empty file passed for a wrong passphrase. Both are mended. Dates such as `31/12/2030` are refused with their line, on purpose.
