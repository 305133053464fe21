# Bug 650: a leaving stand-in was dismissed once a late replica had its entries

**Found by** a model, on real nodes of ba226733. The fix of [570](bug-570-leaving-stand-ins.md) was incomplete.

**How it showed.** A stand-in gave way to another while a second replica caught up over a thin line. Without the third replica's site, 39 and 48 of 100 photos then got 503.

**Cause.** The late replica's first audit found nothing missing, since it had not heard of the references, and marked the partition complete. The guard of 570 ended when the entries arrived, and the mark was still there.

**Fix.** An audit that begins before the replica has caught up beside a stand-in completes nothing (`blocks/src/resync/fetch.rs`).
Clearing the mark whenever a block is missing would keep a leaver for as long as members upload.

**Tests.** `a_stand_in_is_dismissed_only_once_a_late_replica_has_fetched_the_blocks_of_which_it_has_heard`, and `tests/faults/layout/test_leaving_stand_ins.py`.

**Cost.** The leaver stays until those blocks have been fetched.
