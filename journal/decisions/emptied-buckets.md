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

## Options

| Option | Verdict |
|---|---|
| After a difference, a page twice as wide | Built first. Pages still took up to 20 s, on starved cores, and most of each was live rows that nobody needed: 53 MB through one node in 90 s. A faster deleter would win again |
| **Keep what the sketches show after their difference, and ask only for the gap** | Chosen. The gap does not grow, so the deleter's speed no longer matters |
| **Runs of at most 128 names,** and 131,072 in a sketch | Chosen, from format 10 on, since both replicas must cut alike. The gap begins at most 128 names early. A million tombstones are 7,800 runs of about 40 bytes |
| **Leave out a replica that lacks 64 old changes of a page** | Chosen. It costs one trip for each request that meets such a replica |
| Remember runs at the replica until a write touches them | Not built. It would spare the reading, but a promise or an aborted write changes a run too, and the salt rules out a kept digest |
| An index of live names | Not built: a row more for every write |

No call or stored byte is new. Replicas also read tombstones 2,000 at a time and not 256, since each page takes four turns of threads that the deletions keep busy.

## The result

**The bar is missed.** Each column is one run on a machine of 32 cores with a load of 60 to 270, so the waits are void and only show the kind of trouble. No page was wrong.
Neither run fitted a million keys into its five minutes. The gains were not measured apart.

| Pages, s | `916cc127`, stopped after 490,000 of a million keys | With these changes, 500,000 keys |
|---|---|---|
| All well | 59 for the slowest, which lasted nearly the whole phase | 2.8 median, 22 slowest |
| A site dead | 3.3 to 9.0, behind 290,000 tombstones and more | 2.2 median, 3.1 slowest, behind up to 250,000 |
| After its return | not reached | 17 median, **67** slowest |
| The bucket empty | not reached | 3.7 median, 5.4 slowest |

**A wrong guess:** that replicas differ only where deletions are under way. That holds with a site dead, when each write needs both others. With three up, third copies come late, and a replica that is over 512 names behind in a shard
fills its sketch with rows that are no longer live. The sketches then share no row, there is no gap to fill, and the chase goes on. We read this from the phases, and did not trace it.

## What is left

- **Fix the page's end first.** Ask a second sketch from where the replica that is furthest ahead shows live rows, and keep those as items without moving the shard's cursor. The page's last name is then known, and the rest is finite.
- **A walk that has nothing to show should not start again.** After its 16 trips' worth it forgets its wide rounds and its laggards, although `s3` calls it again at once.
