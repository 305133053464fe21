# Refills after going back

A model found it on real nodes of 3420cf1.

**How it showed.** A node whose `meta/` was refilled after it went back to 0.4 counts as a copy at its next upgrade, so with a site away requests get 503.

**The cause,** by reading. cobble/src/meta_disk.rs:38. 0.4 does not keep used-lineage, so the only true meta/ counts as exchanged.

**The fix** (`cobble/src/last_run.rs`). A note does not outdate a record that 0.4 wrote, if that record's anchor is younger than the note.
The time alone would trust a clock that was reset. The release alone would excuse a disk that was absent at the first start after the upgrade. It costs nothing.

**Test.** `tests/faults/upgrades/test_refills_after_going_back.py`.
