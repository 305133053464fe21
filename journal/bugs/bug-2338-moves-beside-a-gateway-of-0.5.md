# Bug 2338: a gateway of 0.5 lost old versions amid a move

A model found it in what the journal admitted, and showed it on six real nodes. Amid a bucket's move, a gateway of 0.5 archives a key's old version in the new set alone. If two disks were then lost, 4 to 17 of 150 versions that three nodes had held were gone.

Until the switch to format 10, a node of 0.6 now begins no move of a bucket with versions unless every node answers that it runs 0.6 (`objects/src/upkeep/moving.rs`). A node that is silent counts as old.

**Cost.** Such moves, also those that fit a bucket's shards to its size, wait for the upgrade, and while a node is away for the switch.

**What stays open (known issue 2653).** 0.5 cannot be mended. A move that a node of 0.5 begins, or that is under way when a node goes back, is as exposed as it is in a cluster of 0.5. The first of those lost 9 of 150 versions.

The test is `tests/faults/upgrades/test_moves_beside_the_last_release.py`.
