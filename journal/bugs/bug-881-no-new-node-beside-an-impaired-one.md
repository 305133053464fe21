# Bug 881: no node could be added while another refilled or had a failing disk

**Found by** a model, which ran all the slow fault tests. The fix of [510](bug-405-406-510-who-counts.md) had caused it, so no release had it.

**How it showed.** One node's `meta/` hung, and an operator added a node in a fifth site. `layout apply` was refused for as long as the disk hung, although no partition would have lost its quorum.

**Cause.** A node that is not in the layout yet counts as silent until it has answered a poll. That poll was made only if silence alone took a quorum away.
Impaired nodes were counted after it. So the new node and the impaired one were two missing votes in each partition that they shared.

**Fix** (`cluster/src/layout/version.rs`). Whatever is missed, the silent nodes are polled, and both counts are made again.

**Cost.** A change that is refused for an impaired node takes two more polls.

**Tests.** The scenario `a_node_is_added_while_another_refills`, and four cases of `test_a_hung_disk_costs_no_answer_and_destroys_nothing_when_it_wakes`.
