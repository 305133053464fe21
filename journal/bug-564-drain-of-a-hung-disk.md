# Bug 564: a plain `disk drain` of a hung disk makes `drain --force` and `disk add` hang too

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A data disk's syncs hung. `disk drain` did not end, and was interrupted. `disk drain --force` and `disk add` then never answered. Members were still served.

**Cause.** `Disks::drain` in `crates/cobble/src/disks.rs` holds the lock of all changes while it makes a file on that disk, and syncs its folder.

**It is open,** and no fix was tried.

**A possible fix.** Touch no data disk under that lock. A mark that is written late must not restart a drain that was called off.

**Test.** `test_a_hung_disk_can_be_let_go_after_a_plain_drain_was_tried` in `tests/faults/test_hung_disks.py`, which is expected to fail.
