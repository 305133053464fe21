# The work of one listing grew with the deleted keys

**How it showed.** After 50,000 long keys were deleted, 16 listings of one key took 885 MiB, and over 20 Mbit/s every listing got 503. A stranger who asked for one upload had 1,024 fetched, and paid for one. Found by a reading of 6f2fd36.

**The cause.** A listing went on until its page was full, and asked each shard for up to 2,000 rows at once, of any length.

**The fix.**

- A replica's page ends at 256 bytes for each row that was asked for. So rows bound bytes, with no new call.
- A later round asks all shards together for what the first did, or 128 rows. Four rounds of a node at a time may ask for 8,192, which is 2 MiB. The others do not wait for that (`table/src/coordinator/list.rs`).
- A member's page ends once deleted names have cost 16 trips or 1 MiB, at the lowest point that all shards have reached (`objects/src/scan.rs`). The cluster's own walks go on to the end, in the same rounds.
- A listing of uploads fetches what it lacks, and a stranger pays for all that any listing has passed over.

**Where the next page starts.** A page that shows anything ends at its last item, as ever. An empty one names the last deleted key, or version. But a marker inside a common prefix means that the prefix has been shown. Such a page, and one that ends at a key
which XML cannot carry, gets a marker that spells out its position and is longer than any key.

**A wrong guess** was that every tool follows the marker of an empty page. An AI tester found that s3cmd stops there, and that `s3cmd sync` then deleted its own copies. So the two calls that it makes go on, page after page, until
they have something to show, unless the client asks for encoded keys, as the SDKs do. Such a request holds no more memory, and a stranger pays for each step, but its time grows with the deleted keys.

That was mended for s3cmd alone. Since then [no listing has empty pages](../decisions/dead-runs.md).

**The cost.** Passing over short deleted keys takes about four times as many trips, also for DeleteBucket and lifecycle rules. Long live keys take a trip or two more. A client must follow the marker of an empty page, as it must with S3's delete markers.
Whoever may list a bucket can see the names of some deleted keys. Pages end early only once an upgrade from 0.2 has ended, since an old node could not go on from them.

**Tests.** The scenarios in `short_pages.rs`. `tests/test_short_pages.py` lists across empty pages with the AWS CLI, boto3, rclone, restic and s3cmd, in each version of the call. The four that showed it are in `tests/faults/buckets/test_listings.py`.

**A stranger could not get past an empty page.** An AI tester found that, and `test_a_stranger_pays_for_the_delete_markers_that_a_listing_passes_over` failed. Each further round was charged beforehand, and his debt for the last one had it refused,
with no marker to go on from. The rounds are now owed, as a whole listing was before. An empty page would have made his s3cmd delete its own copies. `tests/faults/buckets/test_public_listings.py` shows it too.
