# The cap on a site's line holds for downloads too

## The problem

`site_send_mbit` counted only packets between nodes. At 5, one visitor's download made a site send 90 Mbit/s. And a change of the cap took a restart of every node.

## Options

Only the last was built.

| Option | For and against |
|---|---|
| The kernel's pacing of each socket | It caps a connection, not a site, and knows nothing of the traffic between sites |
| A token bucket for each node, with an equal part of the cap | With ten nodes, one download gets a tenth of an idle line |
| Pace large bodies, and let small answers pass | 16 streams of 26 kB thumbnails at 50 ms are 66 Mbit/s |
| Strict priority for the traffic between sites | A repair keeps the queue long for days, and no download would move |
| **Every byte to a client enters the imaginary queue that the site's nodes already share** | No new message, and one node can use the whole cap |

The queue's length gives the order. Transfers between sites slow down above 100 ms. Answers of up to 64 kB wait above 90 ms, and downloads above 30 ms. Whatever its length, small answers get 30% of the cap and downloads 10%,
in equal parts for each node. Connections take turns in pieces of 10 ms. Each piece is reported to the site's other nodes at once: in the usual 40 ms, ten nodes could queue 400 ms unknown to each other.

The wait lies below TLS and HTTP. A connection that was handed over is paced by the node that serves it, which knows the client's address.

## Measured

Five nodes in network namespaces, three of them in a site with a cap of 5 Mbit/s, on links with no delay or limit. Each row is one run of 6 s. The line is counted at the site's router, and a GET of 5 kB runs beside the downloads.

| | Line at `a07b805`, Mbit/s | Line now | Of that, downloads | Small GET now: p50, worst |
|---|---|---|---|---|
| No download | 0.4 | 0.4 | | 7 ms, 21 ms |
| One download | 292 | 4.6 | 4.3 | 9 ms, 22 ms |
| Six, at three nodes | 505 | 4.7 | 4.2 | 9 ms, 31 ms |
| The same, while a PUT's blocks leave the site | 402 | 4.95 | 0.55 | 9 ms, 41 ms |

### On a real uplink, with clients outside

`tests/outside_clients.py uplink --mbit 20 --round-trip-ms 60`, with the code of `207c609`, one run on a busy machine. Two visitors download from a site of three nodes, where a member makes 400 requests of 5 kB of each kind. None failed.

| Cap | Downloads, Mbit/s | GET p50 / p99, ms | PUT |
|---|---|---|---|
| none, idle | 0 | 135 / 148 | 201 / 285 |
| none | 19.4 | 472 / **1,170** | 667 / **2,065** |
| 16 | 15.2 | 145 / **268** | 230 / **453** |

The cap holds, and the medians with it. **The bar of 1.5 times the idle p99 is missed:** 1.6 to 1.8 times with the cap, and 7 to 8 without, where TCP fills the router's queue.
Pacing downloads by the line's measured rate would need no cap, and was not tried.

A first run let clients follow the name. They then received 37 Mbit/s, more than the line carries, so some had been led to other sites. That run was discarded.

## What it costs

- With a cap, a write to a client passes through one more task, and a site at its cap sends 100 reports a second to each node over its LAN. With none, a write takes one more read lock.
- Each node reads `cobble.toml` every 2 s.
- What TCP sends again is not counted, nor are its acknowledgements of uploads.
- A proxy on the site's own network looks like a local client, and is not capped.
- In HTTP/2, a small answer shares its connection's turn with a download on that same connection.
