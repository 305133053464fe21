# Moves and stand-ins at the whole peak

**The problem.** After [moves got their share of a line](moves-on-busy-lines.md), none had ever ended at the peak, and no full node's stand-ins had either.

**The result.** All but one of 458 partitions now move in about 200 s, where 168 were left after 125 s and hardly any moved then. That is about 2.1 times the limit, so **the 1.5 are missed.** Half of a full node's stand-ins were filled after 405 s. **The ten minutes are not shown.**

Before is `15418f02`. Every figure is one run, and each run draws another layout. Unless a figure is marked *, the lab had 14 cores to itself. **No run is of `ca5063a6` itself:** each row names what it had.

## The limit

The **spare line** is all of a downlink that is neither awaited by members nor acknowledgements. It includes what third copies need, and leaves no room for bursts.
Athens has 16 Mbit/s, of which 27 to 28% are spare: 540 to 560 kB/s. Osaka has 900 to 950. The newcomers' disks were about half busy, so lines set the limit.

The lab's store doubles in two minutes, and the partitions that Athens takes over a line grow by about 340 kB/s together. So the time is exponential in the inverse of the rate, and at the old 120 kB/s it is half an hour.
We divide the bytes that really crossed by the spare line. **That flatters a slow run,** which has more bytes to move.

## Where the time went

**The suspicion about `FRESH` was right, and small.** Far passes took 52 to 80 s and were then repeated, but that took 3 s. A throwaway build logged every page and every budget, and showed these causes.

| Cause | Evidence |
|---|---|
| The rate of moves fell at once behind any queue, and rose over 2 s, so it stayed near the lowest of its swings | Athens' budget averaged 175 kB/s where its formula gave 360 |
| Moves had none of the room for bursts | Athens' downlink was 82% full, and its newcomer got 120 kB/s |
| A page paid for 128 kB in advance, and had the window to itself | A join is dozens of small fetches, which went one at a time |
| One flow between two busy lines carries 45* to 140 kB/s | Stand-ins waited for their own line in a tenth of the ticks* |
| A source read the bodies that the puller had named | A quarter of all fetches came back empty, after a median 190 ms at the source's disk |
| A join of a busy partition descended to spans of 24 entries | One took 51 s, long after the line had become free |
| Partitions with two newcomers moved last | Eight took up to 30 s each, at the very end |

## What each change gained

`cobble-lab run cobblenet --load-only --set run.phases=healthy:15,growing:N`. No request failed in any row, no answer was wrong, and at most 20 partitions needed both quorums.

| Build | Athens' newcomer, kB/s | Left of 458 | Small GET and PUT p99 over healthy |
|---|---|---|---|
| Before | 120 | 168 after 125 s | 1.14, 1.10 |
| Pages that pay for what is expected, the prefetch, and the room for bursts up to 92% | 170 | 73 after 195 s | 1.10, 1.09 |
| **And the rate falls at once only if the line overflows** | 300 | 4 after 185 s, 1 after 215 | **1.10, 1.04** |
| And up to 96% | 380 | 40 after 175 s | 1.19, 1.22 |
| 96%, and the last three causes mended, beside a second lab | 400; 410, with headers | 17; 9 after 185 s | 1.12, 1.06; **1.26, 1.32** |

The changes within a row were not measured apart. **We chose 92%, with all causes mended.** At 96% one run in three missed the bar for waits, and none ended sooner, though Athens had more to move in them.

- **At 92%** Athens took 52 MB, which its spare line carries in about 100 s. The whole move took over 215 s, of which the last 25 were one partition of 17 MB.
- **At 96%** it used three quarters of its spare line, so a run could come within 1.5 times. Then members wait.

**What it costs.** While four nodes join, the p99 of large GETs is 1.3 times the healthy one, and that of large PUTs 1.3 too. Late copies pile up as before, by about 430 a second.
A source of a move makes twice as many seeks for the same bytes, since its least page is now 64 kB.

## The prefetch

| Option | Why not, or why |
|---|---|
| Take a span from a second owner only if its sum is the chosen source's | It needs no model. But at the peak one late overwrite spoils a leaf of 256 entries. The lab's untouched sample would have hidden that |
| Two whole pulls, from opposite ends | Spans of 4,096 entries would be fetched twice |
| **Each page from whichever owner is ready, before the pull that counts** | Chosen. It leaves what broken pulls would, and drops nothing |

Helpers get only what the chosen sources leave of the line. The model `moves` has the step, and is safe with collection (1.2 million states), with a redirected learner (14 million), and with a newcomer and a lost disk (24 million).

**It replaces nothing.** We meant to delete the rule that leaves a slow source. But a source that answers the first question and then stalls would be chosen for ever.
A newcomer now prunes by the owner that it has mirrored, since another may lack many late copies, which the prune would drop.

## Stand-ins

| `stand-ins`, whose partitions have 44 to 51 MB with what the load adds | Filled, of 6 |
|---|---|
| Before, with a third of the objects* | none after 177 s |
| The prefetch, at 92%* | none after 492 s |
| All changes, at 96%* | 1 after 586 s |
| The same beside one other lab | 3, after 345, 348 and 405 s. The run ended at 457 |

In the last run the sites used 10 to 14% of their downlinks for moves and late copies, and had 24 to 45% to spare. So the limit is 110 to 180 s, and **the transport holds them back.**
Pages travel in the class of members' blocks, whose window falls to 12 packets a round trip behind any queue of 25 ms, and sooner on crowded cores. Both ends space the pages out already, so that window could be left out for them. It was not tried.
The rig is harsher than the target here: its few pairs of nodes also carry all of members' blocks in those windows.

## What is left

- **The 2% bind beside the lines.** All 20 places were taken for three quarters of each run. A third to a half of Athens' bytes came in joins, which pull the late copies of the mirrored owner. A last pass from the most complete owner would shorten those.
- **The planner does not weigh partitions.** A tenth of the moved ones have most of the bytes.
- **`wait`** still shows the time left by the pace so far, and was not run again.
- **Three slow cases were not traced.** In seed 44 of `--moves`, requests waited for two newcomers in turn, each of which may take 1.7 s to notice that it is needed. That bound stands. In 150 new runs of that mix, no request waited too long.
  The drain of `layout` 7400029 fits the 2%: thousands of partitions, 81 at a time, for 3 to 6 s each. `feature_moves` 7400013 was not run again.

The four known issues use none of this, and stay open.

| Issue | Why it is not simple |
|---|---|
| 675 | A bucket's move needs three copies before it erases the old ones. A node that is full of other data cannot take its copy, so the move would have to choose new shards halfway |
| 730 | A partition has one pair of watermarks, which a bucket's move holds. [Both cures](../bugs/bug-56-730-773-rejected-cures.md) change how versions are proved dead |
| 843 | The owed pass lies in a register of another partition than the bucket's record. It would have to be part of that record, which changes its format |
| 932 | Each admission would have to [hold a guard](../bugs/bug-932-rows-that-come-at-once.md) until its row is written, in every caller |
