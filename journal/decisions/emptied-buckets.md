# Listing a bucket while it is emptied

**The problem.** With a million keys being deleted in order, pages from the bucket's start took over 20 s in 0.5.0. The bar is 2 s.
We had blamed the tombstones, which replicas must read.

## The rig

`cobble-lab bench emptied-bucket`: three sites of one node, 100 ms apart, and a bucket of 16 shards. Four requests of 1,000 deletions are under way at all times, and a lister in each site asks for the first page again and again.
One site is dead for the second quarter. Every page is checked.

## Where the time went

At `916cc127` **a page took 59 s behind only 20,000 tombstones,** so reading them was not the cause. The listing was chasing the deletions.

1. Replicas differ where the deletions are, so their last runs differ, and the gateway used nothing from there on. That run could be three quarters of the way.
2. It went on with whole pages of at most 512 names a shard, and read each name whose deletion was under way.
3. By the next round the deletions had moved on. After 16 trips' worth it began again, with small rounds.

A replica that has missed deletions is a second cause: each name on which it differs is a read and a write.

## The first try

| Option | Verdict |
|---|---|
| After a difference, a page twice as wide | Built first. Pages still took up to 20 s, on starved cores, and most of each was live rows that nobody needed: 53 MB through one node in 90 s. A faster deleter would win again |
| **Keep what the sketches show after their difference, and ask only for the gap** | Chosen. The gap does not grow, so the deleter's speed no longer matters |
| **Runs of at most 128 names,** and 131,072 in a sketch | Chosen, from format 10 on, since both replicas must cut alike. The gap begins at most 128 names early. A million tombstones are 7,800 runs of about 40 bytes |
| **Leave out a replica that lacks 64 old changes of a page** | Chosen. It costs one trip for each request that meets such a replica |
| Remember runs at the replica until a write touches them | Not built. It would spare the reading, but a promise or an aborted write changes a run too, and the salt rules out a kept digest |
| An index of live names | Not built: a row more for every write |

No call or stored byte is new. Replicas also read tombstones 2,000 at a time and not 256, since each page takes four turns of threads that the deletions keep busy.

**It missed the bar.** Each column is one run on a machine of 32 cores with a load of 60 to 270, so the waits are void and only show the kind of trouble. No page was wrong.
Neither run fitted a million keys into its five minutes. The gains were not measured apart.

| Pages, s | `916cc127`, stopped after 490,000 of a million keys | With these changes, 500,000 keys |
|---|---|---|
| All well | 59 for the slowest, which lasted nearly the whole phase | 2.8 median, 22 slowest |
| A site dead | 3.3 to 9.0, behind 290,000 tombstones and more | 2.2 median, 3.1 slowest, behind up to 250,000 |
| After its return | not reached | 17 median, **67** slowest |
| The bucket empty | not reached | 3.7 median, 5.4 slowest |

**A wrong guess:** that replicas differ only where deletions are under way. That holds with a site dead, when each write needs both others. With three up, third copies come late, and a replica that is over 512 names behind in a shard
fills its sketch with rows that are no longer live. The sketches then share no row, there is no gap to fill, and the chase goes on. We read this from the phases, and did not trace it.

## The second try

We traced each round of each listing. There were four causes.

1. **The chase.** Deletions under way filled a sketch's rows, so two sketches shared no live row, and the listing never learnt where its page ends.
2. **The reading.** Each listing read every tombstone again, on two replicas.
3. **Waiting for the slowest shard,** in each of up to twelve rounds.
4. **Tombstones that stay pending.** Gaps of about a thousand names in each shard did not close by waiting. That is the 16,384 fast writes that a replica remembers.
   By the code, a replica that is late for the quorum gets the confirmation before its writer has come to the write, and drops it. Repair's copies of fresh fast writes get no confirmation at all.

| Change | What it is for | What it costs |
|---|---|---|
| Each **gap** has a cursor of its own, and the listing goes on from the furthest replica's end. This replaces filling one gap inside a step | 1 | Up to four sketches before a gap's names are read. Listings with gaps had three times the patience in the runs below. That went again, since it broke the stated limit on what a page passes over |
| Deletions under way take none of a sketch's rows, and runs are sent whole | 1. The gateway also sees a laggard without asking for pages | Up to 1,024 rows more for each shard, and about 22 bytes for a run, where its hash took 9 |
| Stamps decide where runs end, and digests have no salt. Replicas **remember** runs | 2. Sketches also agree again right after a difference | 4 MiB, and a look at each commit's names. The first listing after a restart still reads all |
| `SketchUntil`, call 94, ends at the gap's end, and gaps do not wait for the round | 3. A gap's sketch had run on to the deletions, and sent hundreds of live rows | A new call |
| An early confirmation waits for its fast write | 4 | Under 1 MiB. The model of fast writes already lets it arrive at any later time |

We did not build a call that confirms many fast writes at once. A page does not tell a pending row from a late one, and a late one must not be confirmed.
Nor do pending copies expire sooner, since aborts need them.

## The result

Each column is one run on 14 idle cores, at about 6,500 deletions a second. No page was wrong, and none failed.

| Pages, s: median, slowest | `15418f02`, 200,000 keys | The first three changes, 300,000 keys | The first four, 200,000 keys |
|---|---|---|---|
| All well | 0.9, 5.7 | 1.4, 4.9 | 0.7, **1.0** |
| A site dead | 1.6, 2.8 | 1.1, 5.1 | 0.7, **0.9** |
| After its return | 9.8, 16.8 | 4.7, 10.3 | 1.3, **3.0** |
| The bucket empty | 1.9, 3.8 | 2.1, 4.1 | 0.4, **3.6** |

**So the bar is met with all well and with a site dead, and missed after its return.** There the returned replica's copies are pending, and are read one by one.
Since those runs, old pending tombstones get no further sketch, pages follow pages in a short gap, a gap's reads leave out the laggard, and early confirmations count. **Those four were not timed,** and nor was a million keys.

**A wrong guess:** that fixing the page's end would do. With that alone the slowest page took 10 s, since the gaps were slow to close.
