# A gallery waited in line behind 16 streams

## The problem

A website's HTTP/2 connection allowed 16 streams, since it pays for their memory in advance. So 200 thumbnails took 13 rounds, each of a trip to the node and a trip to a quorum.

## Options

Only the last was built.

| Option | For and against |
|---|---|
| Allow 128 streams, and pay for them | A visitor takes 48 of a node's 1,024 places for strangers, not 6. And 128 photos of 3 MB weigh 4,224, where one stranger may hold 2,048: half would get 503 |
| Pay as streams are opened | 21 visitors in a minute would fill those places, and push out others' downloads |
| **16 own streams, and more on loan from the node** | A crowd falls back to 16 each, and waits |

A node lends one stream for each 16 MiB of its memory, and an object takes one more for each 64 kB. If too few are left, it waits for one of the connection's own.
Waiting requests hold their heads, so only one connection for each 64 MiB is told that it may open 256.

## Measured

Chromium loads a page of 200 pictures of 26 kB. It and three sites are all 150 ms apart, on lines of 100 Mbit/s, as in `tests/first_request.py`. The machine was busy.

| | 16 streams (`a07b805`) | With loans |
|---|---|---|
| First visit, 3 runs | 5.9 to 6.0 s | 3.1 s |
| Later visit with nothing cached, 6 runs | 4.5 to 4.9 s | 1.3 to 1.7 s |

A plain server was not measured on these links. One visitor can hold all of a node's loans, and the others then have their 16.

## Presigned URLs get HTTP/1.1 at the S3 name

They share their host name with S3 tools and with browsers' uploads, and the protocol is chosen before any request is seen. Writes need HTTP/1.1 for [their probes](given-up-probes.md).
A way that is still untried: offer HTTP/2 only to a browser's TLS hello, and reset each write with `HTTP_1_1_REQUIRED`. It needs a trial in Safari and Firefox first, or their uploads could break.

## So websites' names take them too

Those names already have HTTP/2, a wildcard certificate and no writes. A presigned GET or HEAD of an object at `BUCKET.web.DOMAIN` now goes to S3, and waits for streams as a visitor does.
No S3 client sees a change. The price is that an application must sign for that name.

`tests/outside_clients.py gallery`, with the code of `207c609`: the same pictures, 100 ms apart, on lines of 100 Mbit/s. Medians of three visits, in ms. The bar is the plain server's time and 200.

| | First visit | Later visit, nothing cached |
|---|---|---|
| A plain server of HTTP/2 (Node) | 1,620 | 955 |
| A website | **2,033** | 961 |
| Presigned for the website's name | 1,815 | 974 |
| Presigned for the S3 name | **9,888 once, twice over 10,000** | **9,017** |

A first visit needs a quorum for the page and another for the pictures, which is the whole allowance. It also asks a far name server, where the plain server's name came from beside the resolver.
