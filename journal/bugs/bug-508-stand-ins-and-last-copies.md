# Bug 508: a stand-in with room did not fetch blocks that had one copy left

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A node was dead and had a stand-in, and a second replica's data disk died. `status` rightly said that blocks had at most one reachable copy. The stand-in had room, and did nothing.
When the third site went a minute later, 16 and 19 of 40 photos got 503.

**Cause.** Whether a stand-in left old blocks went by the layout alone. So it also left them beside a replica that was full, or that was dead and could get no stand-in of its own.

| Option | Why not, or why |
|---|---|
| Stop deferring once another replica takes no blocks | A node that is merely full would have whole partitions copied. And each further cause needs a test of its own |
| Ask about every block in every audit | Millions of lookups for a node of 4 TB, again and again |
| **Sample** | Chosen. It looks at the copies, and not at why one is missing |

**Fix.** Every five minutes a stand-in asks the other holders about the next 256 old blocks of each partition (`blocks/src/resync/last_copies.rs`). If a batch has had blocks with one copy for `stand_in_after`,
it goes through the whole partition, and fetches those that have one. It stops at nine tenths full, since new uploads need its room while the second replica is out.

**Tests.** The first two of `blocks/second_failures.rs` in the simulator, and `test_a_stand_in_copies_blocks_that_have_one_copy_left`.

**Cost.** By arithmetic, about 7 kB/s for the stand-ins of a node with 103 partitions. A site that is away for over 15 minutes beside a dead node sets off copying of the partitions that they share, at the pace of repair, until it is back.
A lone missing block in a partition of 40,000 is found within 13 hours.
