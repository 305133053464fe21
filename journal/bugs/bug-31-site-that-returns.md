# Bug 31: a site that returned lost the nodes that booted late

**How it showed.** A reading of 6f2fd36 found it. A site was off for longer than a node's three days. When its first node was back, the others were replaced at once.

**The cause.** One timer counted each node's silence, and only its limit depended on whether the site was away. The opposite could happen too: all nodes of a site that returns seem up for some seconds, and that
reset the timer of a dead one.

**The fix** (`cluster/src/layout/replace.rs`). A node's three days count only while its site answers, and pause otherwise. A site's fourteen days count from when it last fell silent. Only an answer from the node itself
resets them. A node that has been silent for both limits together is replaced in any case, so a site that is hardly ever up keeps no dead node for good.

**What it costs.** A node that died with its site is replaced three days after the site's return. Each voter makes one call to a node that seems to be back.

**The tests.** `a_site_that_returns_within_its_limit_keeps_the_nodes_that_boot_late`, `a_site_that_flaps_keeps_its_live_node_and_not_its_dead_one`, and the slow
`test_a_site_that_returns_within_its_limit_keeps_all_its_nodes`.
