# Bug 833: `status` blamed the lines for a dead node

**Found by** a model, on real nodes. A site's only node of the layout was dead, and a joined or removed node ran beside it, as when a machine is being replaced. Every node said that no full packets pass to that site.

**Cause.** The fix of 333 tries paths only to nodes of the layout, but took any node's answer as proof that the site was there. Likewise a site counted as narrow if the node that was tried had just died, and another was heard.

**Fix** (`cluster/src/survey.rs`). Only a node that was tried, and is still up, shows that a path is to blame. It costs nothing.

**Test.** `test_beside_dead_nodes.py`, which also has bug 832's case on real nodes.
