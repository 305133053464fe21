# What release 0.4 had left open around lost disks

| Row | What it was | End |
|---|---|---|
| A10 | After a backup of `blocks/index`, a freeing and a crash within one second, a restore counted missing blocks as held. | Mended: the anchor is replaced before the hole is made, unless the disk is too full for that. `the_anchor_of_an_earlier_index_is_gone_as_soon_as_a_block_is_freed` |
| A11 | A full node that salvaged its index deleted the values whose rows were lost. | Mended as [672](bug-671-674-cannot-tell.md). `test_values_whose_rows_are_lost_stay_until_the_damage_is_closed` |
| A12, D19 | If a deletion was lost from every disk, `accept-loss` listed its object again, and each GET got 503. | Marked: [120](bug-120-lost-deletions.md), `test_accept_loss_leaves_no_object_whose_bytes_were_freed` |
| A13 | The list of versions that `accept-loss` had revived was in memory, and was cut at 250,000. | Mended: the list is gone, and the names to review are ranges in a stored row. `an_accepted_loss_outlasts_a_restart_of_all`, `an_accepted_loss_revives_no_version_whose_blocks_were_freed` |
| A20 | A full node that got room just as a version's blocks were released could still pull that version, which a loss of the other two would show. | No bug, by reading. Every quorum outvotes it. After a loss the review goes through every entry, and claims its blocks or deletes it, as for any revived version. If the references are lost too, it is 120 |
| A21 | After `accept-loss`, records that only a stopped node had were dropped. | Mended as [671](bug-671-674-cannot-tell.md). The time until that node returns is [700](bug-700-stopped-nodes-records.md), which stays open if no survivor has heard of that node |
| A39 | `accept-loss` answered before the nodes had saved its order. | Mended as [407](bug-303-407-heirs.md). `an_accepted_loss_outlasts_a_restart_of_all` |
| A40 | After `accept-loss`, partitions freed no room while a node was away, and the blocks that were held then kept theirs for good. | The wait is no bug: until every entry has claimed its blocks, any may be needed. The leak is mended for objects that survive: `blocks_that_were_held_at_a_loss_go_with_their_versions`. The rest is marked: [701](bug-701-room-after-a-loss.md), `those_of_a_version_that_was_deleted_by_then_go_too` |
| A44 | A bad footer beyond parity on each of two nodes stopped those keys until `accept-loss`. | No bug. Two replicas cannot prove what they held, so there is no quorum. The command then loses nothing: `test_a_bad_footer_without_parity_on_two_nodes_loses_no_write_whose_rows_are_sound` |
| A68 | After damage on all three nodes, recovery did not end within 120 s of `accept-loss`. | Mended before 0.4: `rot_on_three` has ended since [the index has parity](../decisions/index-parity.md), and recovery no longer waits for blocks that nobody can read (`recovery_ends_without_unreadable_blocks`). Not run again |
| D7 | If two of an object's three disks die before new copies exist, the latest writes are lost. | No bug: a write that must succeed with a site away has two copies. The length of that time is a matter of speed. Older data that went with them was [651 and 670](bug-651-670-old-objects-on-two-replicas.md) |
| D14 | Two sites that were restored from backups at once lost writes with no warning. | Mended as [314](bug-314-two-restored-folders.md). `test_folders_that_are_restored_at_once_lose_no_write_in_silence` |
| D15 | Nothing stopped `accept-loss` on both sides of a cut. | Mended unless the operator vouches for something false: `test_neither_side_of_a_cut_shuts_the_other_out_by_a_mere_yes`. That is marked: [309](bug-309-loss-or-cut.md), `test_an_operator_who_falsely_vouches_for_a_loss_splits_no_cluster` |
