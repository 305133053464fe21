# Just after a start, blocks with one copy could be fetched last

**How it showed.** `blocks_with_one_copy_are_fetched_before_those_with_two` failed in 7 of 40 draws.

**The cause.** A node asked only those holders that it had heard since its start. If the first round came between two heartbeats' answers, the blocks that only the other holder had seemed to have no source.

**The fix.** It asks every holder that is not known to be away. If one is, unknown to it, its first round waits a moment longer.
