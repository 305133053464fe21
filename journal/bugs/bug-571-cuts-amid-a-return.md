# Bug 571: a short cut amid a return erased the node's entries

**Found by** a model, on real nodes of 3420cf1. The fix of [417](bug-417-506-509-returns.md) had caused it.

**How it showed.** A node's line dropped for 7 s just as it took its places back from stand-ins. It kept none of about 4,500 entries, and copied them all again.

**Cause.** A node that prunes starts from nothing if a quorum waits for it. It took that to be so wherever two other replicas did not answer, and so also when it heard nobody.

**Fix.** It is awaited only where another replica says that it counts, since its vote completes no quorum otherwise (`table/src/recovery/returning.rs`).
A cut can begin between a near replica's answer and a far one's, so two looks in a row must agree.

**Tests.** `one_whose_own_line_drops_while_it_compares_keeps_its_entries_but_not_what_was_deleted`, and `tests/faults/layout/test_cuts_amid_a_return.py`.

**Cost.** Where a quorum does wait for a node that cannot prune, it waits up to 5 s in place of 4.
