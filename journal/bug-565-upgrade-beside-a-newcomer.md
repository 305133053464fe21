# Bug 565: `upgrade finish` shuts out an older node that is not yet in the layout

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A node of 0.3 had joined, and `status` showed it as up. The others were upgraded. `upgrade finish` succeeded without `--force`, and that node was shut out until it was upgraded. It held no data.

**Cause.** `concerned_nodes` in `crates/cluster/src/layout/upgrade.rs` has only the layout's nodes and holders.

**It is open,** and no fix was tried.

**A possible fix.** Also ask nodes that have joined and are up. A silent one must hold nothing back.

**Test.** `test_finishing_an_upgrade_shuts_out_no_node_that_answers` in `tests/faults/test_finished_upgrades.py`, which is expected to fail.
