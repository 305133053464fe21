# Older findings about voters and gossip

| Row | What it was | End |
|---|---|---|
| A30, D37 | A revoked key worked in a part of a split site, and for 3.5 s on a virtual machine that had been frozen. | The split site is mended (373): `one_side_of_a_cut_through_a_site_revokes_keys_and_neither_obeys_a_revoked_one`, but for issue 722. The frozen machine is marked as [720](bug-720-722-rights-that-outlast-their-end.md), with `test_frozen_machines.py` and a README row |
| A31 | A write that had passed its last look could land after its right had ended. | Marked as 721, with `a_write_that_is_held_up_after_its_last_look_does_not_land_once_its_right_has_ended` and a README row |
| A43 | No dead node is replaced while two unrelated sites are away. | No bug. [The guide](../../docs/operators/failures.md) promises it, since the fault may then be the observer's own line |
| A51 | Changes of one bucket's rules through six nodes waited for 25 s, and 30 of 74 failed. | Long links alone do not cause it: `test_changes_of_one_buckets_settings_through_many_nodes_all_succeed` and `changes_through_120_nodes_at_once_all_succeed` pass. Nodes that are short of CPU were not examined |
| D46 | A flood of 2,880 new accounts and buckets at once collapsed on 120 nodes. | Its likely cause is mended as [471](bug-471-changes-that-multiplied.md), and new accounts take turns. The flood itself was not examined on 120 nodes |
| U2 | 120 nodes made 46 to 130 accounts a second, where six made 500, and a flood collapsed. | The rate is a matter of speed, since each account goes to every node. The flood is D46 |
| D62 | With a node dead, a site that goes away takes quorums until the stand-ins have caught up. | No bug: two of three replicas are gone, so those requests must fail. How soon stand-ins catch up is a matter of speed. The other requests are served since [640](bug-640-votes-follow-failures.md): `a_site_or_a_second_voter_can_fail_before_a_dead_voter_has_stand_ins` |
| D63 | A node that dies or restarts while a site is away takes some quorums until one is back. | No bug, for the same reason. The other requests are served: `any_node_can_die_while_a_site_is_away` |
