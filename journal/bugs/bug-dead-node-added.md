# `layout apply` added a node that was gone

**How it showed.** An AI tester found it. A node had joined once, and was off. With one site away, `layout apply` added it, and half of the partitions refused every request.

**The cause.** A plan takes every node that has joined, and a moving partition needs a quorum of its new replicas too. Only the voters' quorum was checked.

**The fix.** A change is refused if an added node is one of two silent ones among a partition's new replicas. Those that seem silent are asked first. So are all added ones, since another tester showed that a node which had only just died still got in. The error names the node, and the command that leaves it out.

**What it costs.** Such a change waits for the node or the site. So does the replacement of a dead node, which plans in the same way.

**Test.** `tests/faults/layout/test_gone_newcomers.py`.
