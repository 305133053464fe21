# Bug 27: the webhook gave the all-clear when a node fell silent

**How it showed.** A reading of 6f2fd36 found it. A failed disk was reported, its node dropped out, and the next message said that nothing needed a person. One missed survey also started a warning's day anew.

**The cause.** Findings are made from the nodes that answer, and the webhook took a missing finding for an ended one.

**The fix.** A finding stays in force while a node or site that it names is silent. One that is of several nodes, such as a full cluster, stays while their last reports would still give it
(`LastReports` in `admin/src/health/mod.rs`). It ends when the node answers without it, or has left.

**What it costs.** A trouble that was seen just before its node fell silent is reported, although it might have passed.

**The tests.** `test_the_webhook_gives_no_all_clear_while_a_failed_disk_is_only_out_of_sight`, and `a_finding_is_unseen_while_its_node_is_silent_and_ends_when_that_is_well_or_gone`.
