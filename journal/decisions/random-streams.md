# A random stream for each link, disk and node

**The problem.** One stream fed the network, all disks, all nodes and the scenario. One more packet redrew every later round trip, node id and fault, so any change could fail a scenario that had nothing to do with it.

## Choices

| Option | Why not, or why |
|---|---|
| A stream for each link | A new heartbeat would still redraw the times of all reads on that link |
| A hash of the message and its time | Needs no state, but a message that leaves a millisecond later is redrawn, and so is all that follows it |
| **A stream for each link, direction and name of call, of which each message takes one number as its own seed** | Chosen. It costs a lookup by name for each message, which does not show in a profile |

Only the last was built. Round trips are drawn by the pair of sites, and ids by the node's number. A disk has streams for reads, syncs and accidents, and each life of a node has one. In random runs so have the faults and most clients.
So a seed keeps its cluster, its distances and its list of faults whatever the product does. What is still shared is tokio's choice between branches that are ready at once. And a change of timing still changes which request meets which fault.

**Planted bugs** try the seed that last found them, and search only if it misses. A change of protocol still makes about half of those seeds miss.

## What other seeds showed

Ten shifts of all scenarios gave 12 failures in 8 of them, none by the judge's verdict. `COBBLE_SIM_LOG=trace` was added to trace them. No limit has changed.

**One was the product's fault.** A block avoids disks that are 3% fuller than the mean. One node that stays empty, because it is away or looks degraded, pulls that mean down until all others are fuller. The nearest site then won every tie, and got 65 of 100
blocks where 40 are its share. Now ties go to the candidate that is least over the mean: `blocks_spare_the_fullest_disk_most`. We had blamed the layout, in which that site had no more partitions in common with the gateway than others.

| Scenario | What some draws did | Staging now |
|---|---|---|
| `the_nearest_site_does_not_fill_up…` | The simulated jitter of its link of 500 ms looked like a queue, so the furthest site was avoided | Links of 50 to 250 ms. A second scenario has a site away on purpose |
| `every_node_has_an_agreed_value_at_once…` | The cut came while a new node still asked who is expelled, and answered nothing. We first thought that a publisher does not wait for sites that it has not heard yet, and that cure changed nothing | It waits for the start to end |
| `a_key_that_is_overwritten_during_a_join…`, and in further shifts three more | The first fill after the start pulled a write that a replica was to miss | The helpers that stage such writes wait for that fill |
| `a_listing_shows_once_a_version…` | A third copy was still on its way, so the listing looked again, and rightly saw a later version | It waits for that copy |
| `a_read_loses_no_time_when_a_link_that_was_queued…` | In one of 320 worlds the third replica was not asked at once. We take it that a message at the drawn speed made its link look queued | The gateway restarts once those have arrived |
| `a_node_whose_pulls_keep_failing…` | The node stopped differing from the others, so we take it that the new bucket came by way of the leases | It also misses a plain record |
| `safety_counts_*` | Three faults left no node with a layout | Such a run loses no site |
| `a_joiner_drops_what_its_second_source…` | The trap caught a call of the node's last life | That call arrives first |
| `each_request_takes_the_trips…` | Jitter made seven trips take as long as 7.5, which was rounded to eight | It rounds down |
| `a_third_copy_comes_from_the_holder…` | The answers to calls that had been held since before the queue showed a free line for a moment | The full site's own calls are not held |
| `a_fast_write_that_stays_pending…` | The writer failed at the two nearest replicas, and rightly left the third alone | The replica that takes it is the nearest |
| `other_sites_leave_a_saturated_line…` | The first site was not spared behind the fastest line. We take it that the limit on requests caught that line before it was saturated | Each line begins as the slowest |

**A second was the product's.** `a_catch_up_that_is_interrupted_resumes` cost 1.70 in one of sixteen shifts, where it allows 1.45. A replica that is behind is left to pull first, but only while it gains. Over long links it needed 1.5 s after
the cut to get its first page, and by then its peers had given up and pulled its old entries. Now it has 5 s after an outage: `laggard_has_time_to_begin`. What only it holds may be fetched that much later.

**Open, and not marked.** In 2 of 30 shifts both scenarios of an interrupted catch-up fail in their check of the backlog halfway, which has not been traced. In 2 more, the second passes without its rule.

## Random runs

No seed failed of 200 in the broad mix and 120 with `--swaps`. With `--shards`, 6 of 260 did, and the tests run 32 such seeds. So about every second change of timing would have failed them. None gave a wrong answer.

**Requests that wait among swaps.** In these seeds up to a dozen clients write two keys over links of 300 ms, and completions of uploads swap them. That is known issue 56, and it is not mended. It has three more faces, each now a known failure that is recognised by its cause:

| Known failure | Excused only if |
|---|---|
| `ReadWaitsAmongSwaps` | A GET, LIST or copy lost a ballot or met a freeze within 4 s, while it settled a late key, and succeeded within 12 s |
| `PlainWriteWaitsAmongSwaps`, which is wider | Also a write that met a move of its bucket within 4 s, was then late, and succeeded within 12 s. That is the last sentence of known issue 57 |
| `PlainWriteStarvesAmongSwaps` | It was late and lost a ballot within 4 s, had no answer after 12 s, and had lost another in the last 4 |

**A referenced block that no replica has.** In the seed that we traced, a PUT failed on full disks with one copy of its block, and that copy rotted. No entry named the block. The reference should go, but was still there after ten minutes.
The holds of moves stop collection, and in these runs one move follows another. While buckets move, a run now waits for no block that is intact nowhere and whose version no node holds.
At its end it still demands that such a reference is gone.

With both, none failed of 220 fresh seeds with `--shards`.
