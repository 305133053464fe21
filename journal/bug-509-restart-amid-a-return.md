# Bug 509: a restart amid a return from stand-ins copies all entries again

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A node that had missed nothing was restarted just after it had asked for its places. All its entries, 19 MB, then crossed the lines, against 0.8 MB without the restart. Nothing was lost.

**Cause.** By reading: `Joins::caught_up` in `crates/table/src/recovery/join.rs` is only in memory, so after a restart the join begins by erasing.

**It is open,** and no fix was tried.

**A possible fix.** Let every learner that holds old entries mirror them, where it has two sound sources. Mind [bug 315](bug-315-returning-node-dropped-its-votes.md).

**Test.** `test_a_node_that_restarts_amid_its_return_copies_only_what_it_missed` in `tests/faults/test_catching_up.py`, which is expected to fail.
