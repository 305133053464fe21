# Seeing 120 nodes from one chair

## The problem

A trial as a new operator found that monitoring stopped at each front door: to scrape another home, its whole admin API had to be opened over plain HTTP.
An anonymous upload left no line anywhere, so an abuse complaint could not be answered. Usage could be counted for 200 accounts at a time (1024), traffic not at all,
and a site was removed with no record (1023). Figures are of `2994fa46` or the builds just before it, on a 32-core machine that was busy with builds. Options without a figure were only argued.

## One way to ask every node

Metrics, the log of changes, traffic and the state of the disks are one **inquiry** (call 143). One node of each site asks the others, merges and compresses.
It is the fourth such relay, after surveys, trends and buckets' traffic. None of those could go: a node of 0.5 must still answer them, and they cannot say who was silent.
Trends and traffic can become topics of this one once format 9 is dropped.

| Choice | Why |
|---|---|
| The relay is the first of three to answer a greeting | A node that has just died seems up for seconds, and would take its whole site out of the scrape. Hedging the real question would search ten disks twice. It costs one trip |
| Metrics go in the class of requests | In that of repair, a full line would show its nodes as down just when somebody looks |
| Only the scraped node gives the verdict | Each verdict is a survey of all sites, so 120 would be 120 surveys |
| The token is a hash of the admin token | No file, no state and no call. It cannot be revoked by itself |

`tests/watching_costs.py scrape` has three sites of ten nodes, with 268 series each. In three scrapes, each other site sent **16.3 to 16.6 kB**, and 20 kB with the survey and the heartbeats of that moment.
So eleven other sites send **180 kB**. Nodes that have served more kinds of request have more series. The page has 26 kB for each node, which stay in the scraping home.

**The verdict costs more than the metrics,** as it does at `/metrics`. The first scrape took 97 kB for each site, since a survey has nodes try full packets if they have not for 30 s.
By arithmetic, 120 nodes then put 0.45 MB on every line in each direction, and 0.8 MB in all come down to the scraping home. At one scrape a minute that is 60 and 110 kbit/s, or 0.5% of 20 Mbit/s.
An older verdict would save that, but could say "safe" while `status` does not. Nothing was run with 120 nodes.

## The log of changes

| Where | Why not |
|---|---|
| In the object's entry | A deletion's tombstone is purged, an overwrite erases it, and every vote would carry it |
| In replicated entries of its own | A second write, with its trip and its syncs, on disks that have no operation to spare |
| In the row store, unsynced | Compaction writes it again, and it takes the index's memory |
| **In files of the gateway** | Chosen. It is lost with that disk, and is missing while that node is away. The search says so |

What is logged comes from the rights that a request has relied on, which the last look notes anyway. So no operation has a line of its own for it, and a new one cannot forget.
Only a batch names its keys, since each has its own outcome. It logs when the request is dropped, so a client that hangs up after the last look leaves an `unknown`.

**Libraries.** Lines are JSON by serde, in frames of Zstandard with checksums, so `zstdcat` reads them. We read two crates for the rotation, and took neither.
`file-rotate` 0.8 panics if it cannot make its folder, and a panic ends a node. `tracing-appender` 0.2 bounds only the number of files, fixed at the start and by the machine's own clock.

| Changes in 5 s | To note | To compress and write | On disk | To search, when cached |
|---|---|---|---|---|
| 1 | 0.5 µs | 44 µs | 218 B | 2.1 µs |
| 45 | 0.5 µs | 2.2 µs | 50 B | 0.8 µs |
| 450 | 0.6 µs | 0.8 µs | 41 B | 0.5 µs |

That is for each change, in one run of `the_cost_of_a_change_and_of_a_search`, with 3,300 uneven members and keys of 16 random digits. So 256 MiB hold five or six million, which a search reads in 3 to 5 s of CPU.
In a real gateway, at 520 PUTs of 1 KiB a second from one member, `perf` found the log and the meter of traffic in 1.1 to 1.4% of its samples: **7.0, 8.7 and 7.0 µs of about 640 µs,
and 14 B,** for each PUT in three runs. Caches are cold at that rate. Each part appends once in 5 s, with no sync, and the traffic's file takes one sync in ten minutes. The disk's operations were not counted.

Imports and expiries have 64 MiB of their own, since one of them can make millions. Refused requests are not logged, so a stranger cannot push anything out, but a member can, with six million changes through one node. The search then says from when it has dropped.

## Usage and traffic

Usage is the replicas' running counts, by quorum, as bulk work. The owners come from gossip, which spares a listing for each account. A new call that counts a whole partition would be about
a hundred times fewer calls, but would need its own rules for agreement, seals and moves. The counts that quotas publish are only to a twentieth, and only where there is a quota.

`tests/watching_costs.py usage` has 40,000 accounts with a bucket and an object each, on three nodes that share four busy cores and hold their folders in memory.
The command took **53, 49 and 70 s**, sent 5.6 to 6.4 MB between sites, and had all 40,000 rows right each time. It was not timed on spinning disks or a WAN.

Traffic goes to the bucket's owner, since a website's visitors sign nothing. A download counts as its bytes leave, since players ask for a whole film and hang up.

## The cluster's own acts

They have a seventh log, so that moves of buckets push out no operator's act. An act is logged after it is done, since no repair may wait for a log. A proposal also succeeds when a rival's has won,
so the proposer logs the difference that it then finds. **Left open:** a version whose proposer dies, or gives up while it may still be decided, is not logged.

## Advice

`doctor --json` is a list that scripts compare with the empty one, so advice is only in the text and at `/v1/advice`. Encryption is read from `/sys`, through LVM and RAID. ZFS, loop devices and
container overlays give "cannot tell". Real LUKS was not tried: the test lays out the files that the kernel would show.

## Wrong guesses

- That a write which gets 503 at a cut-off node is always in doubt. For some seconds after its start, a node asks before it sends, so nothing is stored and rightly nothing logged.
- That a test took 98 s because accounts without a quorum failed one by one. It was making its clients. They are left out by the verdict all the same, since each batch of them would wait for seconds.
- That the log may make its folder whenever it is missing. That would write on the bare mount point of a `meta/` that has just been unmounted.

## The page

Of 1071 to 1074 and 1078, three parts of 1071 and one of 1078 were left. A search now lists four spellings of what was typed, and so still misses `myFile` for `myfile`: all spellings would take two listings for each letter.
Subfolders are found on request, since looking ahead would cost every large folder many listings. An open file has an entry in the browser's history.
