# A listing left out a folder whose own key had been deleted

**How it showed.** File managers make an empty object `2027/` for a folder. Once that was deleted, a listing with `delimiter=/` did not show
`2027/`, although it held objects. It took no fault. In a bucket of one shard it always happened, and `rclone sync` then deleted its own copies.

**The cause.** The tombstone `2027/` and the common prefix `2027/` have one name, and `table/src/coordinator/list.rs` told items apart by name in two places.
One shard's listing passed over the folder's keys because its last item "was" their prefix. And where shards are merged for a moving
bucket, one shard's tombstone took the place of another's prefix.

**The fix.** Both places ask whether the item is a prefix.

**A cousin,** found by reading: a replica did not report a late absence behind a live row of the same folder, since that row shows the folder anyway.
It counted a delete marker as such a row, which shows nothing. It now uses the same test as the rest of the listing. That has no test of its own.

**The cost.** None.

**Tests.** The scenarios in `folders.rs` compare listings of objects, versions and uploads with a model. Keys are made of `a`, `a/`, `/`, `0` and `é`, so they
end in the delimiter, and are the first name after a folder. Prefixes, delimiters, markers and page sizes are drawn at random, one replica misses each change,
and the bucket is at rest, in mid-move and moving on, with versions and without. They found nothing wrong at the ends of pages. Each half of the fix has a rule, whose need
sixty folders show, since random keys do so only on most draws. On real nodes: `test_a_folder_is_listed_after_the_empty_object_of_its_name_is_deleted` and `test_every_folder_is_listed_in_a_bucket_of_many_shards`.
