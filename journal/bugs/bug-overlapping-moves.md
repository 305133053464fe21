# A simulated replica lacked a block for as long as buckets kept moving

**How it showed.** `cobble-sim run --shards --swaps`, seed 6000059 at `9e504f7`, ended with "after 600s: 00000000 lacks block 48e6c18d". It still replays there.

**The trace.** A PUT at a site that was cut off stored its block and its reference on one node, and failed. That copy then rotted. No object ever named the block: its key was absent, and its bucket was deleted four seconds later.
So nothing was lost, and the reference only had to be released. That takes a resolved watermark past its deadline, and none came: the key's tombstone was still on all three replicas after 650 s, with a collection delay of seconds.

**The cause.** A move [holds](../decisions/moving-shards.md) the watermarks of its new shards' partitions. The run was waiting for all blocks between two spells of faults, while its operators went on moving four buckets, 75 times in all, among a
handful of partitions. Watermarks rise only in a round that finds no hold, so moves that overlap keep them still for as long as they go on. We saw the standstill and the moves, and did not print the holds themselves.

**A wrong guess.** The seed passed without `late_entry_frees_nothing`, so we had blamed a promise from wrong clocks. The key had no promise at all. Any change of timing let the seed pass, even reading the replicas' rows for this trace.

**The run asked too much,** and no longer waits for such a block while buckets move (`recover_while`). It still demands that no dead reference is left once they have stopped.

**The product is unchanged.** Collection in a partition is put off while buckets move into it without a pause, and catches up afterwards. The cure would be a hold that only caps the watermarks at its own base, which would then come from the clock. That changes the
replicas' rounds and the model of moves, and is untried.

**Test.** `room_is_freed_while_moves_overlap` stages the cause, and is marked as known issue 730.
