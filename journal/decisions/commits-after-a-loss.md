# The commits that follow an accepted loss

**The problem.** The test of the operators' guide timed out in `cobble wait` on a crowded machine. After `accept-loss`, three idle nodes with ten objects took a minute to call their data safe, with a core each at work.

**Wrong guesses.** It was taken for the review of versions, and then for the pauses between tries. But the partitions were empty, and the nodes were never idle.

**The cause.** Each of 4,096 partitions had five commits of its own: to end the acceptance, two for the review, one for its retained blocks, and one for its mark. The first four were made four or eight at a time.
Every such commit copies the state of all partitions, and wakes the task of joins, which goes through all of them. So the work grew with the square of the partitions. A profile showed mostly that walk, and the copying of every acceptance's ranges.

| Option | Verdict |
|---|---|
| A persistent map for the partitions' states | It mends the copy and not the walk, and slows the lookup that every vote makes |
| More partitions at once, so that the writer groups their commits | A review holds up to 4 MB for each |
| **One commit for all that a round has finished** | Chosen. A review saves once a second, so a restart still loses little |

Acceptances are also shared between copies of the state. The end of a walk no longer holds one of the eight places of those that read, and the leader of a rebuilding rests briefly after its first turns.

**The result.** From the command to "safe", with three nodes on a machine whose load was twice its cores, one run each:

| | Seconds | CPU-seconds of the survivor |
|---|---|---|
| `2067e767`, optimised | 60 | 58 |
| With this, at the tests' `opt-level = 1` | 16 | 18 |

The changes were not measured apart. What is left is the rebuilding of references, which takes about fifteen requests for each partition, however empty. One order for many partitions would need new calls.

**The cost.** A partition waits for the end of its round of audits before it stores its mark. No walk could begin before the last mark anyway.
