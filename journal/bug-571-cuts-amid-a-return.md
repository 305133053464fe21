# Cuts amid a return

A model found it on real nodes of 3420cf1.

**How it showed.** A node whose line drops for some seconds just as it takes its places back from stand-ins erases its entries, and copies them all again.

**The cause,** by reading. table/src/recovery/returning.rs, `awaiting_this_node`: a node that hears nobody takes every partition for one whose quorum waits for it.
`prepare` (join.rs) then erases, going by sources that it asked before the cut. Cut off, its vote helps nobody.

**It is open.** No fix has been tried.

**Test.** `tests/faults/test_cuts_amid_a_return.py`.
