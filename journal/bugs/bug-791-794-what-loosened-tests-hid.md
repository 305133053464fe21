# Bugs 791 to 794: what loosened tests hid

**Found by** a model, which read the tests that had been changed along with fixes, and ran them in their first form. The causes here are from reading. [791](bug-776-791-figures-of-a-catch-up.md), [792](bug-775-792-timers-and-restarts.md) and [794](bug-794-safe-after-a-disk-has-gone.md) were mended later.

| Bug | How it shows | Cause | Marked test |
|---|---|---|---|
| 791, the rest of [210](bug-170-210-figures-that-showed-nothing.md) | With 4,521 of 10,000 entries still to come, a node shows two missing, and no time left | The count overlooks overwrites, and is used up early. Reckoning from those two would only show a wrong time | `so_does_the_time_that_is_left` |
| 792, the rest of [406](bug-405-406-510-who-counts.md) | While all other nodes restart every 8 s, a dead node is not replaced in three times its delay. At 20 s it is | A node needs several seconds after each start to time a silence and have it confirmed | `test_a_dead_node_is_replaced_although_the_others_restart_every_night[8]` |
| 793, a price of [373](bug-373-leases-by-node.md) | A node that reaches only one other site gives a good key 503, or no answer in 20 s, for objects that the two hold. It serves them if it is its site's voter | It has no leases from most sites, so it needs a quorum for the key and the bucket too. It was [mended later](bug-793-forwarded-lookups.md) | `test_a_node_that_reaches_one_other_site_serves_the_objects_that_the_two_hold` |
| 794, the rest of [433](bug-347-433-436-564-hung-disks.md) | `status` says that data is safe 12 s into a disk's hang, and for 4 s after `drain --force`, while the node lacks up to 41 of 120 blocks | A change of disks is noticed only between two rounds of resyncing. That may not be all. `lacking_blocks` could count every partition as unchecked until then | `test_a_node_refills_after_its_hung_disk_is_let_go_by_force`. It showed in three runs of three, but is a race, so its mark is `by_chance` |

Three more were restored, and pass: the plain replay of a passkey's answer, the unit assertion that an answer fits only one date, and the later uploads in the control of [432](bug-432-two-full-nodes.md).
