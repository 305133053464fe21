# Bug 508: a stand-in with room does not fetch blocks that have one copy left

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A node was dead and had a stand-in, and a second replica's data disk died. `status` rightly said that blocks had at most one reachable copy. The stand-in had room, and did nothing.
When the third site went a minute later, 16 and 19 of 40 photos got 503.

**Cause.** `defers_blocks` in `crates/model/src/layout/stand_ins.rs` goes by the layout alone, and the audit never asks who has a deferred block.

**It is open,** and no fix was tried.

**A possible fix.** Have the stand-in ask the other holders, and fetch what only one of them has.

**Test.** `test_a_stand_in_copies_blocks_that_have_one_copy_left` in `tests/faults/test_beside_stand_ins.py`, which is expected to fail.
