# One name that leads to a live site

A member was given one node's address, and it died with its site: the cluster served, and the member could not tell. The
guide's answer was a load balancer, which is the central coordinator that we may not have.

The times here are from `tests/site_loss.py`: three sites 40 ms apart on 40 Mbit/s links, one of them three nodes behind NAT,
with unbound, restic 0.14, rclone 1.60, the AWS CLI 1.45 and Chromium 156. The machine was so busy that the lab called most
runs void, with up to 2.4% of packets over 5 ms late, but nearly all of each time is somebody's timeout.
[The members' guide](../../docs/members/guide.md#when-a-site-goes-away) has the tools' waits.

## Who steers

| Option | Why not |
|---|---|
| A load balancer | It is one place, and every byte crosses its line twice |
| Anycast | Homes cannot announce routes |
| A DNS service with health checks | It is an outside coordinator, and knows no bucket's home. It stays possible, by `/_cobble/health` |
| Nodes update a registrar's zone by its API | Each registrar has its own, and every node would hold a key to the whole domain |
| All sites in one fixed answer | Tools try a dead address for 30 to 60 s first, and a site that is cut off accepts connections |
| **The cluster is its own name server** | Chosen. Resolvers already try one name server after another. It needs three homes with port 53 and an address that stays |

We use `hickory-proto` for the packets and not `hickory-server`. The zone is a function of a dozen sites' health, with no
records to store, and the limit on amplification needs the sizes of both query and reply. As a pure function of one packet
it is also a fuzz target, which found nothing in 12 million inputs.

## How a name server knows

Heartbeats between nodes say nothing of port 443, the router's forwarding or the member's side of a full line. So each name
server opens a connection to each site's public address every 2 s, as a member would, and asks a node of another site about
its own. Nothing is agreed or gossiped, so nothing needs a quorum at the moment when one is lost. A node that nobody has
queried for a minute makes one check in 30 s. By arithmetic, one that is being queried spends about 5 kB/s on 12 sites.

By arithmetic a dead site leaves within 9 s: 2 between checks, 2 for the check, and 5 for the answer's lifetime.

Measured at the member's resolver, with ten transfers under way, in seconds after the fault:

| | Runs | The name leads only elsewhere | Every new request succeeds, with no retry |
|---|---|---|---|
| Cut | 3 | 3.5, 7.0, 8.1 | 3.6, 7.0, 8.2 |
| Nodes without power | 2 | 6.5, 8.1 | 6.5, 8.1 |
| Cut off from the other sites only | 2 | 6.5, 7.0 | 6.1, 7.0 |
| Choked to 2 Mbit/s | 2 | 6.0, 7.0 | 6.5, 7.1 |

A tool that is started within those seconds waits for its own timeout to connect: 31 s for restic, 61 s for rclone and up to 64 s
for the AWS CLI. Every transfer finished. Every byte was right, but for the first choked run, whose check ran out of time (see below).

## One address or two

Resolvers shuffle an answer, so the only way to prefer a site is to name no other. We did that for all of a bucket's names.
**That was wrong for websites.** Chromium keeps an answer for a minute whatever its lifetime, and then waits for Linux to give
up on the connection. A browser that was on the site when it went away got its page after:

| The answer holds | Cut | Nodes without power, router on | Cut off from the other sites only |
|---|---|---|---|
| The home alone | 312 s, left alone | 59 s, reloading every 10 s | 57 s |
| The home and one more | 23 s, reloading | 23 s, reloading | 57 s |

So websites have two, and half of their visitors go to a site that is not the home. S3 tools look the name up for each
connection, and keep the one address. The last column is a miss: the site accepts the connection and answers 503, so the
browser never tries the other address. Resetting the connection in its TLS handshake was no better, at 62 s. Closing port 443
should mend it, but then a member who arrives gets no word of what is wrong.

## How fast a cut-off site refuses

The first guess was at once. But a tool then spends its retries before the name has changed: the AWS CLI has five, over 7 s on
average. We started it every second for 8 s after a cut, three times over, against both kinds of port:

| A refusal takes | Commands that failed | Longest command |
|---|---|---|
| no time, as on port 9000 | 1 of 24 | 10.5 s |
| **4 s, for the first 20 s after the cut** | 0 of 24 | 12.3 s |

Two seconds are a fair price for a backup that does not fail. Later refusals come at once.

## A choked line

A check takes two round trips, so its time over the least ever seen shows the line's queue. Three slow checks of four take a site
out. Two things went wrong:

- **A site looks well as soon as its members have left.** With a fixed absence of 30 s, a line of 2 Mbit/s was offered again, and
  a restore of 30 MB that started then took over two minutes. The absence now doubles with each relapse, up to 16 minutes. Measuring
  the line's rate instead would cost the thinnest lines the most.
- Checks that timed out before a new site's ports were forwarded counted as a queue, and kept it out for its first 30 s.

A transfer that is under way on a choked line stays there, since it makes progress and no timeout fires. Breaking it off would
move rclone and restic, and ruin a browser's download. We only close a connection at its first response after a minute.

## Behind the router

A router forwards a port to one address. keepalived moves that address between nodes, and is well known to volunteers. Doing
VRRP ourselves would need a node to hold `CAP_NET_ADMIN`, and UPnP is off in many routers and slow to notice a dead node.

The node with the address hands each connection, still encrypted, to the site's node that has the fewest. An HTTP redirect
cannot do that, since there is one public address and S3 tools sign the host. The kernel's IPVS could, but needs root and
a list of nodes that somebody keeps. The price is one more hop on the LAN, and that the holder's death ends the site's connections.

## First and later requests

From `tests/first_request.py`, with the member and all three sites 150 ms apart, and objects of 5 kB. The median and range of five:

| | First | Later | Round trips |
|---|---|---|---|
| S3 | 927 ms (923 to 930) | 306 ms (305 to 307) | 6 and 2 |
| A website | 923 ms (921 to 926) | 311 ms (311 to 312) | 6 and 2 |
| A member's domain | 927 ms (923 to 1,083) | 311 ms (306 to 312) | 6 or 7, and 2 |
| The same, redirected from HTTP | 1,231 ms (1,228 to 1,388) | 464 ms (462 to 466) | 8 or 9, and 3 |
| A page of 30 pictures in Chromium, HTTP/2 | 2,020 ms (1,998 to 2,166) | 1,000 ms (993 to 1,024) | |
| The same, HTTP/1.1 | 3,128 ms (3,120 to 3,203) | 2,378 ms (2,347 to 2,404) | |

A later request is one trip to the site and one to a quorum. A first one adds one for TCP, one for TLS and two for the
name. We had expected one there; probably unbound first asks for `site.example.org`, to hide the full name. A member's domain may
add a read of its certificate. HTTP/2 more than halves the time of a later page.

The lab called two earlier runs void, on a busier machine. Their medians were up to 21% higher for single requests, and 89% for pages.
