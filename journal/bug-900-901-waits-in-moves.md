# Bugs 900 and 901: a returning node that votes late, and a move that made no room

A model found both in the simulator. Neither loses data or gives a wrong answer.

## 900: a returning node votes after 5 s (open)

**How it showed.** In a random run with `--moves`, a site lost power 0.3 s after `layout apply`. Reads, listings and writes of some partitions waited until it was back, 4 s later.

**The cause.** A learner that still holds entries of a partition prunes them before it votes (`returning.rs`). Its source fell silent meanwhile, so the new replicas had no quorum without it.
It gives up pruning only after two looks in a row have missed another replica. Each look pauses for 0.5 s and then waits for 2 s. The random runs allow a request 4 s.

**No fix was tried.** Shorter looks would make a node behind a slow line drop its entries and fetch them all again. It would be better if a refused request told the learner that a quorum waits for it.

**Test.** `a_write_is_prompt_although_a_replica_falls_silent_while_a_returning_node_compares`, which is marked. The random runs do not excuse it.

## 901: a move made no room (mended)

**How it showed.** `a_move_ends_although_disks_hold_its_bucket_only_once` failed under 6 shifts of 100. In the one that we looked into, two small disks had taken 151 copies of 200, and the large one all. Nothing was ever erased.

**The cause.** A move that is out of room first erases the old entries of deleted keys, and then [those that have three copies](bug-632-675-names-and-full-replicas.md). The first step reads each key's copy.
A read of a copy that only one replica has must write it back, and there was no room for that. The error ended the round before the second step.

**The fix** (`objects/src/upkeep/moving.rs`). That key is passed over. Its old entry stays, which is always safe. It costs nothing.

**Test.** `copies_that_only_one_replica_had_room_for_do_not_keep_a_move_from_making_room`.
