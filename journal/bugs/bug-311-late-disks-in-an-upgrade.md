# Bug 311: disks lost their blocks in an upgrade from 0.3

A model found both halves, on real nodes.

**A disk that came after `accept-loss`.** Of some 600 surviving objects, 4 to 10 could no longer be read. A holder that ran 0.3 forgot the loss, so its partition got no mark, and the late blocks were freed for lack of a reference.

The command now refuses while a holder runs an older release, and names it. [Gathering](bug-303-407-heirs.md) needs that anyway. Every holder then owes the mark until the switch.
A node that gets the partition before the switch has heard of nothing, so until then no replica frees a block without a release on record (`blocks/src/resync/audit.rs`).

Demanding a finished upgrade was the first idea. But `upgrade finish` needs a quorum in every partition, which is just what is lost.
Letting the operator's node owe every mark does nothing about a node of 0.3, which frees the blocks itself.

**Another cluster's disk of 0.3** was emptied if `blocks/` was a new disk at the same start, since a `blocks/` without a label was taken for the first start after an upgrade. It must now have an index too (`cobble/src/machine.rs`).

**The cost.** Amid an upgrade, the holders of lost partitions must be upgraded first. Before format 8 some room comes back later.

**Tests.** `so_it_does_before_the_cluster_has_marks_in_a_node_that_never_heard_of_the_loss`, `test_a_loss_is_accepted_only_once_its_holders_are_upgraded`, and `test_a_disk_without_a_label_is_left_untouched_beside_a_new_one`.
The case that first showed it demanded "Accepted" beside nodes of 0.3. It was run again with those upgraded after the refusal, and counting the survivors straight after the command.
