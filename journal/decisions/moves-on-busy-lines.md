# Moves and stand-ins on busy lines

**The problem.** With [moves that copy first](copy-first.md), `cobblenet` moved about one partition a second at the peak, and no move had been run to its end under load. Stand-ins for a full node had never been timed.

Figures are single runs. Those marked * are from a machine with three busy threads for each core, so only their counts are usable. The others are from an idle machine of 32 cores that ran two or three scenarios side by side.
Before is `916cc127`.

## Where the time went

A trace* of `growing:100` at the peak, before:

| Question | Answer |
|---|---|
| What is spare? | Only repair's part. Members wait for 58 to 67% of the four downlinks. Three of them get under 3% in third copies on time, so repair makes nearly all of those, on 14 to 20% of the line |
| How much of that had the newcomer? | 61 to 110 kB/s, of 290 to 870. It was one node among three or four, and its pages were one flow among dozens at each source |
| Where did the pages come from? | The own site if it had a replica. Otherwise the two nearest owners, however thin their lines. One pass took 88 s |
| And the handovers? | The 20 places were taken all the time, but only 1.2 came free a second. A tenth of the joins took over 12 to 27 s, since they pull the late copies of their first source from a second, over a line |
| And blocks? | They are late copies, and follow the entries |

At a quarter of the peak the lines are no limit. A handover took 6.4 s: 0.6 for the join, 4 for fast writes to end, and 1.8 for the epochs and the pauses between them.

## The share of the line

| Option | Result |
|---|---|
| Send the pages as members' blocks, and change nothing else | [Tried before](copy-first.md#what-each-change-gained): no gain, since the newcomer's own share held them back |
| Have the pages push back the third copies that are on time, by a rate that follows the congestion level | Built (`b0974198`), and never run. A fluid model gave it 14 to 21% of a full line. **Wrong guess:** the trace then showed that at the peak there are next to no such copies to push back |
| Let the newcomer take more, and its neighbours notice | A neighbour cannot tell that from an unfair share, which it must undo |
| **Moves have four fifths of what the whole site has for repair, at both ends** | Chosen. The nodes tell each other what their moves use. The source spaces its pages out too, so they can travel as members' blocks do, and no longer fall to two packets a round trip |

It replaces the weights between moves and late copies inside each node's throttle. Every byte of a move delays a byte of a late copy, and nothing of members'.
Until format 10 the nodes do not tell each other, so neighbours do not make way.

| `growing` at the peak | Before* | With the share, and the prune below |
|---|---|---|
| Entries moved, of 458: after 100 s; after 355 s | 112 | about 170; 395 |
| A newcomer's pages, kB/s, and its part of its site's repair | 61 to 110; 13 to 25% | 233 to 423; 45 to 62% |
| Failed requests; small GET and PUT p99 over healthy | 0 | 0; 1.16 and 1.13 |
| Late copies of entries after 90 s; of all kinds at the end | 26,000 | 26,000; 131,000 |

**The limit at the peak.** The last newcomer is Athens', whose site has 375 kB/s for repair. It had 233 in the first 100 s, which is 1.6 times the least time, and the handovers were the limit then. Four fifths would be 1.25 times.
The move did not end, and on this line it hardly can. The lab's store grows by 0.8% of its first size a second, so each partition that waits costs more. After 220 s only 18 moved a minute. A real store grows 400 times more slowly.

## The handovers

The 4 s keep a fast write from before the join from losing the replica that knows its fate. Nearly always there is no such write.

| Option | Result |
|---|---|
| A shorter pause | It is already about what an abort takes on the longest links |
| Count it from the learner's first vote | Writes that it takes during its join are in the same doubt |
| **Ask each voter to wait for the fast writes that it has open** | Chosen. If one does not answer, or a writer does not confirm, the 4 s stand. The model `fast_writes_in_a_move` already lets the move end at once, so no answer depends on it |

What it gives up is a write that no voter has seen by then, that meets a rival, and whose other staying replica dies just as the move ends. Before, that write had to be 4 s late as well.
The rebalancer also looks again after 0.1 s, and not after 1 to 1.5. After a failure it waits 2 s: without that, its ballots kept outbidding those of `accept-loss`. Moves that cross a line go first.

| `run.peak=0.25` | Until all entries had moved |
|---|---|
| Before | 146 s |
| With the share of the line alone | 149 s |
| And with these handovers, and the choice of sources below* | **64 s** |

Athens took 37 MB, and had 1.1 MB/s to spare beside the moved blocks, so the limit is about 33 s. **That is 1.9 times.** A handover now takes 2.8 s, of which the join is 0.8. To reach 1.5 it would have to take 2.2 s, which is little more than its two epochs.
That bounds a change of any size to a minute or more. Partitions of 40 MB take far longer to copy than that.

Of two busy sources, the one whose site has more nodes now comes first, and a join waits up to a second for a third owner that is much freer. That was not measured by itself.

## Stand-ins

`cobble-lab run stand-ins` is a twentieth of the death of a node with 1.2 million objects. Each of six survivors has its share of the load and of the lines, and stands in for one partition of 39 MB.

**Wrong guess: that the share of the line would be enough.** With it, only the dead node's own site was fetching, no partition had moved after 320 s, and `wait` said 29 minutes. The planner took half of a line for free, allowed it 20 minutes, and took each partition for as large as the mean one.
Now it asks each site what its line carries, counts on a tenth of that for 5 minutes, and has the owners count the dead node's entries.

Each survivor then got one partition, and pulled 27 entries a second at first*, at which 12,700 take eight minutes. **But the pulls slowed down, and a run with a third of the objects had not ended after 204 s*.**
The likely cause was the memory for pages: those of late copies took their part of it before they waited for the line, so a backlog left none for a move. A page now takes its memory last.
All figures above are from before that change, and from before receivers named a limit for each flow.

With both, and `--set sample.objects=3922`, two of the six had moved after 204 s*, the first after 178. The sites fetched 73 to 148 kB/s in all, with their lines 72 to 80% full, and 3 requests failed.
**So the ten minutes are missed.** A whole partition at four fifths of those rates needs 330 to 670 s, and the runs point to over 600 for the last. Where the rest goes was not traced. Some joins began again with their other source.
The next things to try are to let stand-ins use the room that the budget keeps for bursts, and to pull from both sources at once.

The price is that most of the dead node's shards leave their home until it is back, so reads of them cross a line. In the planner's test of twelve homes, no line needs over six minutes at a tenth of its rate.
The rig is harsher than the target in that no site can pool its line, and kinder in that no line is thinner than the mean.

## One last pass

A newcomer mirrored once more before it voted, and a returning node pruned, since a prune dropped up to 24 neighbours of each change. A prune now descends to pairs of entries, and finds a single replaced one by its sum. So both prune, and the model has lost the newcomer's own step.
No page has to cross a busy line while the newcomer cannot vote: a tenth of them took over 0.9 to 1.5 s to enter, against 2.4 to 6.3* before.

On an idle line it takes a trip or two longer. In seed 44 of `--moves`, on a build that descended to single entries, three requests took 4.3 to 4.9 s. A staying replica was cut off, and they waited for two newcomers in turn, for 1.9 and 1.6 s.

## The time left

`wait` took the pace of all planned moves together, of which those within a site end first. It now takes the slowest site's too. At a quarter of the peak it said 114, 102, 74, 49 and 27 s when about 106, 86, 65, 44 and 24 were left.
At the peak it said too little, 209 s when over 230 were left, since the lab's partitions keep growing.

## The last run at the peak

One run of the finished change on a crowded machine moved the entries of 234 of the 458 partitions in 95 s, where the build before moved 112. No request failed, at most 20 partitions needed both quorums, and the small p99 was 1.06 (GET) and 1.11 (PUT) times the healthy one.
**Only six moved in its last 20 s.** That was not traced. A pass that takes longer than `FRESH` may have to begin again.

## What was not done

- **A return still has its own loop of passes,** and takes all its places back in one version. It must work before format 10, which has no plans. It shares the mirror, the prune, the join and the share of the line.
- **A stand-in has no mirror.** Its partition has lost a replica, so it gains nothing by waiting to vote.
- **A join pulls from one source at a time,** so a stand-in gets no more than one site's uplink has for moves.
- **Known issues 675, 730, 843 and 932** are about buckets that change their shards, and about lifecycle rules. None of that uses the layout's moves.
