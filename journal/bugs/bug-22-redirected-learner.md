# Bug 22: a redirected learner erased what could become the last copy

**How it showed.** A reading of 6f2fd36 found it. A learner had pulled 300 objects that one old replica lacked. A second change kept it among the new replicas, and it erased them to begin again. Two disks
died just then, and 279 objects were gone.

**The cause.** A learner started from nothing under every new placement. That is needed only if the watermarks may have risen without it, and they stand still while a partition moves.

**The fix.** A node that adopts a layout and stays a learner keeps its entries, watermarks and seals (`table/src/replica/state.rs`). If the new placement directly follows its own, it goes on counting, and pulls only
the difference. The layouts' versions and epochs tell that. Otherwise the move may have been called off in between. It then keeps its entries too, but joins as an old disk does.

**The model.** `testing/proofs/src/moves` has both cases, and a broken variant for each. A learner that goes on after a missed placement brings back a dead put, in 27 steps. The right rules were checked in full
for a redirect, and for one beside a lost disk (12.9 million states). The two checks beside collection are larger, and have not been run to their end.

**What it costs.** A learner that has missed two versions does not count until it has pulled. Any other counts sooner than before. A former replica that is taken back still starts from nothing while two sound
sources answer. It would have erased those entries anyway.

**The tests.** The scenarios of `redirected_moves.rs`, and `test_a_learner_keeps_what_it_has_pulled_when_its_move_is_redirected`.
