# A node that stops or starts says so

## The problem

While all nodes of [cobblenet](../runs/cobblenet-after-the-first-changes.md) restarted in turn, one request in 2,000 failed. We expected full disks, cold caches or the door's permits.
A trace of `916cc127` had 626 failures, **all refused by the admission of one site's line,** around one of the 24 restarts.

Reykjavik has two nodes and 12 Mbit/s. While one is away, half of its bodies come from other sites, and its members need about all of the downlink.

| Second | | Offered to the downlink, Mbit/s | Served, of 580 | Refused |
|---|---|---|---|---|
| 1, 2, 3 | the node is down | 9, 13, 13 | 487, 556, 509 | 0 |
| 4, 5 | it runs, and does not count yet | **14, 17** | 392, 317 | 0 |
| 6, 7, 8 | it is healthy | 12, 11, 13 | 742, 481, 548 | 70, 397, 143 |

1. **The worst came as the node returned.** Calls to a node with no session wait for 2.5 s while it is dialled, and a node is away only after 4 s. So third copies waited, crossed the line together, and were refused by a node that did not count yet.
2. **Admission then refused beside a line with room,** since one wait of 1.75 s cut all others to 200 ms. [That is mended too](after-a-choke.md#letting-no-pile-form).

## Options

| Way | Verdict |
|---|---|
| Drain before the stop | The transport's goodbye already fails the calls in flight at once, and they go to another replica. It would spare about 50 requests one trip, and lengthen every stop |
| Take a node for away at its goodbye | Changes of rights, stand-ins and alerts all go by that state, and it would end at the first heartbeat, before the node counts |
| No third copies for any suspect | One late call makes a suspect, so there would be many more late copies |
| **The node says that it rests,** at its stop and from its start until it counts and has read its saved cache | One packet to each node, and one a second meanwhile. It is a suspect that gets no third copy and no second chance |

A rest only orders the asking, so a quorum that needs the node still gets its vote. It lapses after 8 s without a word, and a node ends its own after a minute.
It also covers the 12 s in which [a full node reads its index and cache](saved-cache.md#the-rig), and refused a third of its reads. That was not measured.

The older announcement of a stop stays. It makes requests wait for the node, and is sent only while another is away.

**The cost:** repair makes the third copies that the rest has left out.
