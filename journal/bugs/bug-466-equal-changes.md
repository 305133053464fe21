# Bug 466: equal changes used up an account's room for buckets

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** Three workers put the same policy on each of 24 buckets, under half of the account's 1 MiB. Five buckets then got `TooManyBuckets`, also after a restart.

**Cause.** Each request that enlarges a record writes a holding for the difference from the record that it saw, and all holdings were added up. So were those of a change that had failed and was sent again.

**Fix** (`objects/src/buckets/holdings.rs`). A holding's name now has the offset in the record from which it counts, and the same bytes count once. A request that finds its room made by another removes its own holding.
The value is as it was, so a node of 0.4 reads these holdings, and at worst counts too much.

| Rejected | Why |
|---|---|
| One holding for each size, shared by all who want it | One who backs out would remove what another relies on |
| Only remove the spare holding | A change that failed cannot tell whether it was made, and must leave its own |
| After a success, replace all holdings by one | That write can land after the bucket's deletion has released them, and would stay for good |

**Cost.** Each holding counts as 256 bytes at least, which bounds their number. So a change that fails in doubt takes that much until its bucket is deleted: an account has room for 4,096. Holdings of 0.4 count as before.

**Tests.** `test_a_policy_that_several_workers_put_at_once_counts_once`, and `the_same_bytes_of_one_record_count_once`.
