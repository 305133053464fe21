# Bugs 170 and 210: two figures of `status` fell to zero too early

**Found by** models: 170 on real nodes, and 210 in the simulator under other seeds.

**170.** While any partition moved, no block counted as waiting for its third copy. The figure fell from 36,568 to 0. It was meant to leave out what a move has yet to bring, and left out everything.
It now goes partition by partition. While entries move, only a new replica leaves its blocks out. While leavers drain, a replica does so unless its audit has found fewer than three holders.
One such block makes all that the partition lacks count, so the figure can be too high for a while. The test is `late_blocks_are_counted_while_another_site_moves_partitions`.

**210.** A node that was catching up showed no backlog halfway. We had supposed that it had finished one partition and not yet surveyed the next. That was wrong: a trace showed both under way.
The figure compares counts of entries in spans of time, where an overwrite and its predecessor cancel. In one run it was 4,532 of 10,000, and each pulled entry used it up. Under 9 of 18 seeds it reached zero early.
A partition now counts at least one entry until it has caught up. The figure is still a lower bound, and the time left can be too short: an exact one would need the walk that the catch-up itself makes.
The test is `the_backlog_shows_between_two_partitions_too`, which now looks every 50 ms.

**Cost.** None that we know of.
