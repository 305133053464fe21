# No empty pages, and skipping runs of deleted keys

**How it showed.** At `f7d41da`, after 20,000 deletions in a folder, pyarrow was told that it does not exist. It asks for one key, and takes an empty page for the last.
[Bug 30](../bugs/bug-30-unbounded-listings.md) had made the same wrong guess about s3cmd, and mended it for that tool's two calls alone.

**The fix.** Every listing goes on until it has something to show, whoever asks. That alone would bring bug 30 back: delete markers stay for good, and each would cross a line for every listing.

| Option | Verdict |
|---|---|
| Each replica leaves out its own deleted names | Wrong. One that has missed a deletion shows the key, and one that has missed a write hides it |
| Skip where no replica of the quorum holds a live row | Wrong, as the model shows. A deletion that only one replica holds would be shown without being written back, and a later read could find the object |
| Compare the hash trees | They are ordered by hash, and not by name |
| Keep an index of live names | Listing would cost nothing for the dead, and every write a row more. That is a matter for large buckets' speed |
| **Compare digests of the run** | Chosen |

A shard whose last page held only deleted names is asked for its **dead run** (`table/src/replica/range/dead_run.rs`). Each replica reads the pages that it would send, up to the first row that is live or unconfirmed,
and answers with digests of the names and stamps: after 64 rows, after each doubling, and at the end. The gateway goes on from the furthest digest that all share. There the pages would have been equal, so nothing was left to settle.
Where replicas differ, as while one has purged tombstones and the other has not, it lists in the old way, with one trip more for each round.

A sealed listing does not skip, since it must store its seal. Nor does that of a move's new shards, which needs the tombstones. The call is made from format 8 on.

**A wrong guess** was that skipping needs no bound on memory, since little is sent. With pages of 2,000 rows at the replicas, 16 listings among 50,000 long keys took 692 MiB, and bug 30's test failed.
A replica now reads a run in 16 pages, and only the four wide rounds of a node skip far.

**The cost,** by arithmetic. A trip skips up to 32,768 names of a shard and 131,072 in all, where a page carried 2,000 and 8,192. Its answer has at most ten names. The replicas still read every row, so a listing's time still grows
with the deleted keys before its first item, and a client can no longer spread that over several requests. A skipped row counts as 8 bytes, toward the end of a page and toward a stranger's debt.

Runs have since become part of [sketches](large-listings.md), and the call for them has gone.

**Tests.** The model `listings.rs`, the scenarios in `dead_runs.rs`, and `tests/test_short_pages.py`.
