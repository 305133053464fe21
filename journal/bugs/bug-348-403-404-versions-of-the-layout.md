# Bugs 403, 404 and 348: changes of the layout that did harm

**Found by** models, on real nodes of 0.4.0.

## 403: a change took quorums away

**How it showed.** A node was dead and had stand-ins, and a site was away. All requests succeeded until an operator added or removed a node, or the cluster replaced one. Then up to 19 of 128 partitions had no quorum.

**Cause.** The planner gives a dead node its share, with no stand-in in its new places. Only `layout apply` checked for quorums, and it blamed only nodes that were being added.

**Fix.** Every version but a trust list's first passes `version_step` (`cluster/src/layout/version.rs`). It gives absent nodes that have not recovered stand-ins in their new places, and refuses a version in which a partition would lose its quorum.
`accept-loss` is refused only for a silent new node, as before, since it has shut nodes out by then. The check is not part of the election, which must finish whatever step is pending.

**Open, as bug 510.** The check goes by who answers, so a node that is refilling counts as a vote. A model found that in reading the fix, and
`test_a_change_of_layout_takes_no_quorum_while_a_disk_refills` shows it. The cure is to ask each node in which partitions it counts. It has not been tried.

**Cost.** A poll of the absent nodes that get places, and of all nodes if one of those is still out. While two nodes in different sites are silent and lack stand-ins, a change or a replacement may have to wait.

## 404: stand-ins were taken for full replicas

| How it showed | Cause | Fix |
|---|---|---|
| A dead node was replaced although the rest had no room | The estimate of what is stored divided by all owners, and a stand-in holds few blocks | It goes by nodes that stand in nowhere. If there are none, it divides by their regular places, which errs on the high side |
| Adding a node elsewhere filled a small stand-in, and the move never ended | A leaver was dismissed only once all three replicas had every block | The two regular replicas suffice. That is safe since the leaver frees no block before both have it ([bug 316](bug-316-563-leavers-blocks.md)) |
| After a trust list, a stand-in of 10 GB kept the share of a stolen node of 100 | The stolen node was no longer listed, so `apply` saw nothing to change | It stays listed, with no partitions, until the next version |

## 348: `layout apply` applied another plan than it had shown

The request had no content, and the node planned again. A plan now has an id, a digest of its nodes with their sites and capacities, and of the sites that fail together. The command and the dashboard send it,
and the node compares it each time that it plans. Placements and epochs are left out, since they change while partitions move.

**Tests.** `blocks/changes_beside_stand_ins.rs` in the simulator, and `tests/faults/layout/test_changes_beside_stand_ins.py` and `test_shown_plans.py`.
