# A block's second copy goes to the site that has it soonest

**The problem.** A gateway sent a block to the sooner of its partition's two other replicas, but chose the partition without regard to distance or rate. An upload waits for its slowest block, so a photo made in Lyon waited for Pune or Denver.

**The choice.** Candidates are now also ranked by when their nearest other site would have the block: its round trip, and the bytes at [its line's rate](hurried-starts.md). That counts after fitness, congested lines, fuller disks and the bucket's home.
So a near site takes more second copies only until its disks are 3% fuller than the mean. Sites within one step of 60 ms count as equal.

Ranking by what is under way at that moment would be sooner still. It was not built, because a repeated block would then go elsewhere each time, and be stored again. For the same reason a site's distance is updated only by large steps.

**What it gains.** In the simulator, with one site 10 ms away and four 300 ms, twenty blocks are in two sites after 21 to 37 ms, and without the rule after 330 to 349 (24 draws). It was not measured by itself on real processes.

**What it costs.** The ranking has changed, so a block that was stored before may be stored once more when it is next uploaded.

**A wrong test.** The scenario passed without the rule at first. It had lengthened the round trips of a running gateway, which took them for queues, and avoided those sites anyway.
