# Bug 563: beside stand-ins, a removed node does not become safe to stop

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A removed node was off when its move ended. Another node died, and got stand-ins. The removed one started, and 50 s later `status` still said "keep it running".

**Cause.** `replicas_to_ask` in `crates/blocks/src/resync/strays.rs` wants no draining replica, and an absent node is one. Nor do all three replicas have a block while a stand-in defers it.

**It is open,** and no fix was tried.

**A possible fix.** Wait only for nodes that really leave. A stray that is still needed is then the third copy, so the stand-in must fetch it.

**Test.** `test_a_removed_node_becomes_safe_to_stop_beside_stand_ins` in `tests/faults/test_beside_stand_ins.py`, which is expected to fail.
