# Bug 402: with a node dead and a site away, a reboot stopped all changes of buckets and keys

**Found by** models, on real nodes of 0.4.0.

**How it showed.** One of three sites was away, and another had a dead node with stand-ins. After a reboot or a cut of 5 s, CreateBucket and `key create` got 503 until the site returned. A power cut did the same with dead nodes in two sites.

**Cause.** Once no node is caught up, one must pull from every node of most sites. The dead node's site never counted.

| Option | Why not, or why |
|---|---|
| Leave absent nodes out | One may be the only node of its site that saved a revocation. The model and the simulator both show the key working again |
| Each mate saves that it was caught up since the stand-ins came, and an absent node's answer counts for no change | It needs a new format, and every acknowledging node to hold the latest layout. It never ends if the power cut itself killed the node |
| **Compare with the registers** | Chosen. A change of rights is in its register before it is spread, and registers follow stand-ins like any entry. Acknowledging stays as it is |

**Fix.** A voter that has pulled from all but the absent nodes of most sites lists the registers of every partition on a quorum, and reads those that are newer than its map (`cluster/src/gossip/from_registers.rs`). It is then caught up, and the others pull from it.
Reading only the names that it knows would miss a new account, which `rotate --all` must not.

Announced sites have no register. Beside absent nodes they now also go to a quorum of the layout's voters, and the voter must have pulled from enough of those, under the latest layout. A proposer of 0.4 does not take that step.
An expulsion is still heard only from nodes that answer, so one that only an absent node and an absent site have saved is not known until either returns.

**Tests.** `keys_can_be_changed_after_a_power_cut_with_a_node_dead_and_a_site_away` and the two after it in `blocks/second_failures.rs`, the model `catching_up.rs`, and the first three of `tests/faults/layout/test_second_failures.py`.

**Cost.** Only in that state: each voter reads all registers once from two replicas. Every partition must have a quorum for it. Until the dead node has stand-ins, changes are refused as before.
