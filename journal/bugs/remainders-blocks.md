# What became of 0.4's known faults of blocks and large requests

| Row | What it was | End |
|---|---|---|
| A41 | Two nodes whose disks are full of each other's blocks wait for each other. | No loss. Every block keeps three copies and can be read. With 2 MB to spare they sort the blocks out, and with none they wait for room, as any full node does: `two_full_nodes_with_each_others_disks_lose_nothing_and_sort_them_out_with_a_little_room`. Its nodes are old ones with swapped disks |
| A53 | A version could not be replaced while the only possible holder of one of its blocks was away. | Mended with [63](bug-63-versions-waited-for-their-bytes.md): `a_version_is_replaced_while_the_only_holder_of_its_blocks_is_away` |
| A54 | A copy, a completion or an object of one block failed if a site was lost in over 3 s before its entry, beside a full or dead node. | [Mended](bug-84-block-tied-to-its-partition.md): `a_slow_copy_outlasts_a_site_beside_a_dead_node` and the two after it |
| A56 | Parts that a dead gateway left count toward the quota for a day. | Mended as [bug 711](bug-711-parts-of-dead-gateways.md) |
| A60 | On some draws, a node with a dead node's disk found no block, or did not get their partitions. | No bug. In both failing draws of 62, the dead node had held no block, and all had their three copies. The scenario now kills a node that has some |
| A61 | In one run under faults, a PUT of 1.2 MB had no answer in 47 s, and a completion among rivals got 503. | The PUT was not examined. The completion fits known issue 56 |
| A66 | On one draw 500 reads took 527 seeks, and on another a write sent its body another way. | Speed, and not traced. The first now passes under its shift, 41010 |
| A71 | A saturated line that was fast from the start is not always spared, and blocks avoid a site whose jitter looks like a queue. | Speed: both only choose among replicas. `nor_does_it_where_the_furthest_links_look_queued` bounds the uneven filling. The first was not traced |
| D47 | After the run at full size, 547 of 15.7 million keys had not settled, and the five that were looked at lacked blocks on a stand-in. | No loss in those five. `inspect` counts the old blocks that a stand-in does without, although both other replicas have them: `what_an_inspection_finds_missing_on_a_stand_in_is_on_both_other_replicas` |
| D48 | Under full load, 5 of 1,748 partitions moved in 80 s, and late third copies were not seen to finish. | Speed. The rest moved in 230 s without load, and late copies fell steadily. Not run again |
| D57 | When a member's site dies, restic 0.14 hangs for 16 to 18 minutes, and rclone for 5. | No bug of the nodes: a dead site can send nothing, and the transfers end by themselves. [The guide](../../docs/members/guide.md#when-a-site-goes-away) has shorter timeouts |
| D67 | A slow change gets 503 if its client is silent for 4 s, or needs too many probes. Node's `fetch` cannot read the `100 Continue` of a long batch. | The refusals are the cost of [a fix of lost writes](bug-305-319-310-given-up-requests.md). `fetch` is mended as [871](bug-870-874-clients-that-are-kept-waiting.md) |
| U1 | The other 542 of those keys were not looked at, and 1,085 last reads timed out. | Not examined, since that needs the run again. The cause of D47 would explain the keys |
| | Beside full nodes, the blocks of a part without an entry stayed. | Mended as [710](bug-710-parts-without-entries.md) |
