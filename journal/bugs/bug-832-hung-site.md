# Bug 832: a hung site was replaced while another was away

**Found by** a model, in random walks on real nodes.

**How it showed.** Of four sites of one node, one was off and had stand-ins. The disk of a second hung for `replace_node_after`, and it was retired. That left two working sites, even once its disk was back.

**Cause.** Nobody is replaced while two sites are away, but only nodes that did not answer counted toward that. A hung node answers.

**Fix** (`cluster/src/layout/silences.rs`). A node that asks to be replaced counts as silent, and so does any that has stand-ins. That also stops the mirror case, in which the site that is off was retired beside a hung one.

**Cost.** A site's time stands still while another site's nodes all have stand-ins, even if those have returned and are too full to take their places back.
A site's only node that hangs still goes after `replace_node_after`, and not after the longer time of a site.

**Test.** `nobody_is_replaced_while_one_site_hangs_and_another_is_away`.
