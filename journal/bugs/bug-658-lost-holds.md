# Bug 658: after `accept-loss` amid a move, later deletions were undone

**How it showed.** A model found it by testing real nodes. A site was off when a bucket began to move, and two others then lost their disks. After `accept-loss` the move never ended, and up to 32 of 100 objects that were deleted afterwards came back.

**The cause.** A move's holds are stored once, on a quorum. The heir of some new shards had none, so their watermarks passed the base. Copies were refused, members' tombstones were purged, and the old set showed through.

**The fix.** An accepted loss already leaves its names on each replica's disk as unreviewed. While those include the holds, the partition counts as held (`table/src/replica/shard_move.rs`).
The review first places the holds of all moves in the node's gossip again, once that is caught up (`objects/src/upkeep/revival.rs`). It needs no new call or format, and outlasts restarts.
Since [651](bug-651-670-old-objects-on-two-replicas.md), a move also cannot end while a copy is missing.

**Rejected, on paper.** Placing the holds on all three replicas would keep a busy bucket from spreading while any site is away, and would not help an heir that is restored from a backup. Having the command place them needs a new call.

**The cost.** A lost partition purges no tombstone until its three replicas have caught up on gossip and begun their review. A move whose watermarks passed its base under an older release stays stuck.

**The tests.** `a_move_whose_hold_was_lost_ends_and_undoes_no_later_deletion`, and `test_a_move_ends_after_accept_loss_and_undoes_no_later_deletion`.
