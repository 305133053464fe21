# Bug 565: `upgrade finish` shuts out an older node that is not yet in the layout

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A node of 0.3 had joined, and `status` showed it as up. The others were upgraded. `upgrade finish` succeeded without `--force`, and that node was shut out until it was upgraded. It held no data.

**Cause.** `concerned_nodes` in `crates/cluster/src/layout/upgrade.rs` has only the layout's nodes and holders.

**The fix.** The command, and the switch that comes by itself, also ask the nodes that have joined and are up. A silent or removed one holds nothing back, and `--force` passes over all of them. It costs one more poll.

**Test.** `test_finishing_an_upgrade_shuts_out_no_node_that_answers` in `tests/faults/upgrades/test_finished_upgrades.py`.
