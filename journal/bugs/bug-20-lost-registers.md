# Bug 20: `accept-loss` dropped buckets whose records other nodes had

**How it showed.** A reading of 6f2fd36 found it. One replica missed the making of some buckets, and the other two disks died. After `accept-loss` those buckets got 404, although every node had their
records. The next CreateBucket gave each a new id, and so emptied it. In the same way a revoked key or a deleted bucket could come back.

**The cause.** The registers went on from the third replica alone. Nobody looked at the gossip map.

**The fix** (`cluster/src/gossip/restoring.rs`).

- Before a lost partition answers again, `accept-loss` asks every node that is up for its records, and gives the newest of each to the replicas. Only chosen values are gossiped, so this is what repair would do.
- A tombstone leaves the gossip map within two hours, and a node that was away may still have the live record. A node now drops tombstones only while it is caught up. So if it lacks a record that is
  older than one which it has dropped, that record was deleted. Unless a node that is caught up has it, the register gets a **bare tombstone**, and the log names it. A salvage that loses gossip
  also forgets what was dropped.
- A replica that drops a tombstone first puts it into its own register, in case it missed the deletion.
- A lookup or a change that finds the register older than its node's record puts that record back. This covers a node that returns after the command. One that is not caught up gets 503 where the
  register is empty, and gives up its record if the others show that it was deleted.

**What it costs.** `accept-loss` reads the lost partitions' records from every node. It fails, and can be run again, if a node that seems up does not answer for 30 s. A lookup and a change look at the gossip map
once more. There are two new calls, which release 0.2 can do without: its nodes neither give nor take records.

**What is left.** Registers that are not gossiped go on from the third replica. The command cannot use a node that is off: its records count only if they are newer than the last tombstone that was dropped.

**A bucket that only a minority knew of** was taken for deleted, once the others had dropped a later tombstone. At `accept-loss` that cannot be told from a deletion which the third replica missed, so waiting for more nodes does not help.
Keeping tombstones while any node is away would, but among 120 one nearly always is, and a member's share of the gossip map counts on their end. So CreateBucket is now spread as a change of rights is, and is acknowledged only once most sites have it.
That first missed a repetition: 5 s after a cut, a node of the small side had not yet noticed, found the bucket that its failed request had made, and gave 200. So a bucket of under 30 s is spread again.
It takes some seconds longer if a node has just fallen silent, and fails on the smaller side of a cut.

**The tests.** The scenarios of `lost_registers.rs`, and `test_accept_loss_keeps_a_bucket_whose_record_a_node_still_has`.
