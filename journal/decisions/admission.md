# Every cost has a payer

## The problem

An outside check of 6bdc213 locked every member out of a node with 260 idle connections, took 2.4 GiB with twenty unsigned
bodies, and sent 21 MB to other sites with one unsigned LIST. They are now `tests/faults/clients/test_strangers.py`.

The node already shared its room fairly, but among the wrong parties. An unsigned request counted for the bucket that it
named, so each made-up name was a new member. Its weight was the length that it claimed. Bodies were parsed before rights
were judged, and nothing counted what a request made the node send.

## The design

A **payer** is the member who signed, or else the address. Nothing that a client can make up is one. Members and strangers
have separate shares, because addresses are cheap and keys are not. [docs/s3.md](../../docs/members/limits.md#what-one-client-can-cost-a-node)
has the figures. Only the options in bold were built.

| What | Options | Why |
|---|---|---|
| Connections | Refuse new ones when full; **close the oldest of whoever has most** | Who is behind a new connection is not known, so a refusal could meet a member |
| Requests in progress | A fixed cap for each; equal shares; **as much as is still free** | A cap wastes an idle node, and equal shares can be claimed only once somebody finishes. This always leaves room for a newcomer, with no queue |
| Traffic between sites | Count requests; **count bytes, and make the payer wait** | One LIST costs 3 kB or 1 MB. A wait slows a sync tool without failing it |
| Refusals | At once; **after two seconds, but for the first 1,000 a second of members** | A flood that is refused at once comes back at once. Delaying all of them made [an overloaded disk](old-desktops.md) cost connections too |

## What we first missed

We charged each request for the calls that it sends, and forgot the replies. Writing the lab's attackers showed three short
requests that fetch much and deliver little or nothing: a read of a private object (16 kB, to see its ACL), a lookup of a bucket full of
documents (80 kB from each replica) and a listing of long keys. Their size is known only afterwards, so the payer owes it, and
the next request waits. A denied read costs the same whether the key exists or not, or the wait would tell.

The first attackers shared one address. Their thousand idle connections then had the node close their own other
connections, and most tricks never got through. Each trick now has an address of its own.

## In the lab

`cobble-lab run hostile`: twelve sites on home lines with one node of 1 GiB each, and 3,850 requests a second. Three nodes are
attacked for 30 s with eighteen tricks at once. The attackers sit in the site, so they need no line of their own.

Three runs of 776cd82 on an otherwise idle machine of 32 cores, healthy and then attacked:

| Small GET p99, ms | Small PUT p99, ms | Failed | Small p99 at Pune, attacked | WAN, Mbit/s | Largest node |
|---|---|---|---|---|---|
| 276, 300: 1.09 times | 279, 337: **1.21 times** | 0 | 542 ms | 145, 211 | 223 MiB |
| 267, 283: 1.06 times | 272, 315: 1.16 times | 0 | 534 ms | 140, 204 | 207 MiB |
| 275, 311: 1.13 times | 281, 326: 1.16 times | 0 | 474 ms | 144, 218 | 212 MiB |

No answer was wrong, and memory stayed far below the 768 MiB that such a node plans for. The bar of 1.2 times was **missed once**,
narrowly, and it holds only over all sites: at Pune, the attacked site with the thinnest line (50 Mbit/s), the p99 was 1.7 to
1.9 times the healthy one of all sites. Its line was half full, but 1% of all packets met a full queue. We suspect bursts, such as
the answers of 256 shards at once, and have not shown it. 6bdc213 was not run in this scenario.

Before quotas held, we ran it once with each of three sets of tricks, to see who did the harm:

| Attackers | Small GET p99, healthy and attacked | Small PUT | Failed | WAN, Mbit/s | Largest node |
|---|---|---|---|---|---|
| The stranger alone | 276, 278 ms | 280, 283 ms | 0 | 145, 162 | 186 MiB |
| Both, without the uploads of 9 MB | 277, 311 ms | 282, 324 ms | 0 | 144, 254 | 223 MiB |
| Both | 266, 304 ms | 279, 324 ms | 3 large PUTs | 142, 279 | 270 MiB |

So most of the traffic was the member's, whose writes were not yet bounded: 7,600 unfinished uploads in the second run, and fifteen uploads of 9 MB in the third,
under a quota of 10 MB.

## What is left

- A member's uploads, downloads and listed rows are bounded in memory but not in rate, and so are downloads of public objects,
  even by a client that hangs up. Whoever asks for enough of them fills a line.
- Each node keeps its own accounts. An attack on all ten nodes of a site gets ten times the rate, which is more than a line of
  20 Mbit/s carries.
- What is owed afterwards can be overdrawn once, by as many requests as may be in progress.
- A stranger at a member's own address, or a crowd of thousands of addresses, can have that member's new connections closed
  before their first request. Behind a reverse proxy all strangers are one payer.
