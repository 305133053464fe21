# Planning a layout

**The problem.** Moving 15% of 540 TB takes days, and every replica that changes site crosses a home line. So the
planner has to move the least, keep moves on LANs, and still leave every disk equally full. It also has to mix sites
well, or a gateway finds no candidate partition with a replica in its own site.

## Options

| | Balance | Moves | Why not |
|---|---|---|---|
| Rendezvous hashing, on two levels | a node's share is binomial: at 102 replicas a node, one standard deviation is 10% | the least, on average | the fullest of 120 nodes sets the usable capacity, and it is about 25% over (arithmetic, not built) |
| One minimum-cost flow over partitions, zones and nodes | exact | exactly the least | a flow takes the first of many equal answers, so sites pair up unless ties are broken at random; and a solver is more to maintain (not built) |
| **Shares first, then a greedy pass with a repair step** | exact | the least in every case measured below | |

Shares come from D'Hondt's method, capped at one replica of each partition for a zone. It maximises usable capacity
exactly, and a new node never raises another's share. The greedy pass can strand a few slots: a zone needs one more,
and every partition on offer is in that zone already. A detour through one other zone always exists (the argument is
at `cheapest_route`), so no general path search is needed.

## Measured

4,096 partitions, 12 sites, nodes of 2 to 8 TB. One core of a busy shared machine. The least is the sum of what the
nodes gain.

| Change | Time | Moved | Least | Within sites | Worst node against its share |
|---|---|---|---|---|---|
| first layout of 120 | 11 ms | | | | 1.6% |
| add 20, spread over the sites | 6 ms | 1,820 | 1,820 | 87% | 1.0% |
| add 20 to four of the sites | 7 ms | 1,820 | 1,820 | 33% | 1.0% |
| add 20 as two new sites | 7 ms | 1,820 | 1,820 | 0% | 1.0% |
| remove one node | 5 ms | 42 | 42 | 2% | 1.9% |
| remove a site | 6 ms | 1,023 | 1,023 | 0% | 1.2% |
| first layout of 1,000 | 12 ms | | | | 6.3% |
| add 20 to 1,000 | 8 ms | 360 | 360 | 89% | 4.6% |

How much stays within sites is set by where the nodes are added, and not by the planner: a site whose part of the
capacity grows must take data from the others. Removing one node looks worse than expected for the same reason. Its
nine neighbours could take everything over the LAN only by running a tenth fuller than everybody else.

A layout is 34 kB at 120 nodes, 43 kB in mid-move, and 113 kB at 1,000, of which most is the nodes' keys.

## Is the estimate right?

`layout show` first charged each transfer to the line of the site that gives the replica up. Nobody had timed it.
`cobble-lab bench estimate` removes one of 12 sites that holds 192 MiB, and adds it again. Removing took 13 and 16 s of an estimated 32,
since a block comes from whichever holder is quickest, and so the eleven receiving lines are the limit. Adding took 40 and
52 s, for headers and the move's own steps. The estimate now counts the receiving lines at 80%, and ten seconds.

| Seconds, two runs each on 8-core machines that also ran the simulator | First estimate | Estimate now | Measured |
|---|---|---|---|
| Remove a site, 50 Mbit/s | 32 | 13, by arithmetic | 19, 17 |
| Add a site, 50 Mbit/s | 32 | 50, by arithmetic | 48, 54 |
| Remove a site, 20 Mbit/s | 80, by arithmetic | 19 | 32, 37 |
| Add a site, 20 Mbit/s | 80, by arithmetic | 111 | 110, 114 |

The two constants were fitted to the first two rows, and the other two test them. A removal takes up to twice the estimate at
this size, where each site receives only some 17 blocks, and we suspect that the unluckiest decides. No move of days has been timed, and members'
traffic comes first on every line, so give `--line-mbit` what is left.
