# Bugs 900 and 901: a returning node that votes late, and a move that made no room

A model found both in the simulator. Neither loses data or gives a wrong answer.

## 900: a returning node voted after 5 s (mended)

**How it showed.** In a random run with `--moves`, a site lost power 0.3 s after `layout apply`. Reads, listings and writes of some partitions waited until it was back, 4 s later.

**The cause.** A learner that still holds entries of a partition prunes them before it votes (`returning.rs`). Its source fell silent meanwhile, so the new replicas had no quorum without it.
It gave up pruning only after two looks in a row had missed another replica. Each look paused for 0.5 s and then waited for 2 s. The random runs allow a request 4 s.

**The fix.** If one replica answers the first look within 0.5 s, that look ends then, and the second waits 1.5 s for the other. So the node votes after 2.5 s and a trip at most. If nobody answers so soon, as behind
a slow line of its own, both looks still wait for 2 s. Either decision is safe at any time: a wrong one only makes the node fetch its entries again.

| Tried first | Why not |
|---|---|
| Two looks of 2 s that overlap | By reasoning: when a cut of its own line ends, one session can resume just before both deadlines and the other just after, which is [bug 571](bug-571-cuts-amid-a-return.md) again |
| A look of 0.5 s, and then one of 2 s | Built. The test failed under 2 shifts of 78. In the one that we traced, trips took 300 ms and the write 4.06 s |

**Cost.** A node that is still pruning now also drops its entries if one replica answers at once, and the other takes between 1.5 and 2 s, or is silent for 2 s where it took 4.5 s before.

**Test.** `a_write_is_prompt_although_a_replica_falls_silent_while_a_returning_node_compares`.

## 901: a move made no room (mended)

**How it showed.** `a_move_ends_although_disks_hold_its_bucket_only_once` failed under 6 shifts of 100. In the one that we looked into, two small disks had taken 151 copies of 200, and the large one all. Nothing was ever erased.

**The cause.** A move that is out of room first erases the old entries of deleted keys, and then [those that have three copies](bug-632-675-names-and-full-replicas.md). The first step reads each key's copy.
A read of a copy that only one replica has must write it back, and there was no room for that. The error ended the round before the second step.

**The fix** (`objects/src/upkeep/moving.rs`). That key is passed over. Its old entry stays, which is always safe. It costs nothing.

**Test.** `copies_that_only_one_replica_had_room_for_do_not_keep_a_move_from_making_room`.
