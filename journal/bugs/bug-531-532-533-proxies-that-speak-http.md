# Proxies that speak HTTP let late requests through, and slow uploads not

A model found these, as a tester of [the fix of bug 310](bug-305-319-310-given-up-requests.md).

| Bug | How it showed | State |
|---|---|---|
| 531 | Behind nginx, Caddy, or HAProxy in `mode http`, a signed request that had been given up for 15 or 60 s undid later writes | Mended |
| 532 | Behind nginx with `keepalive`, an upload of over 4 s got 503 at every attempt. No release had this | Mended |
| 533 | Behind a proxy, a presigned PUT that replaces its own object after a pause gets 503. So do writers that wait for a versioned key's turn | The first is mended |

## The cause

The node took a request to be no older than its connection had been idle. That holds for a proxy that passes TCP on. One that speaks HTTP picks a connection once the request is there.
On a new or busy one, every old date passed for a slow clock (531). On an idle one, a request that nginx had held until its body was whole passed for late, and was refused whatever its key (532).

## The fix

Behind any proxy, a request whose date is over 3 s old when it comes replaces nothing that was written since that date. The connection's past has no part in this. It holds for each key of a batch.
Behind a proxy that adds a header, a date alone no longer refuses a request whatever its key.

The new age is kept apart from the client's silence. As one, they would have refused every change from a clock that is ten minutes behind, for ten minutes after a node was away.

## What it costs

- Behind a proxy, a client whose clock is over 3 s behind gets 503 for a key that was written within that time, plus 2 s. The node cannot tell it from a late request.
- A slow upload that a proxy has buffered gets 503 if its key was written meanwhile, or in the 2 s before.
- Behind a proxy that adds a header, a late request on an idle connection can now replace a write that is still under way, as it could on a new one.

## What stays open

**Known issue 530.** A presigned request has no date of sending, so nothing bounds its age behind a proxy that speaks HTTP. A conditional or versioned write is held against its date at its first step only, since a later one may meet the first.

**Known issue 533.** For the presigned PUT we first weighed closing the connection after each, which takes away its idle time, the only bound on the next request's age. The cause was simpler: the 2 s that allow for a rounded date were added where there is none.
An undated request now replaces what is older than its connection's last answer. The writers that wait for their turn stay refused.
Not counting a rival's write needs proof that the rival is the older request, and a key's age does not give that.
We built a small cure, and ran it once on real nodes: a versioned or conditional write is held against 10 s without progress, in place of 3 s of its client's silence. Of the marked test's 16 writes 6 still got 503, against 7 without it.
By reasoning it also widens known issue 530 from 3 s to 10 s for such writes, although the six tests of late requests that we ran with it passed. A longer limit would widen that further.

## Tests

`tests/faults/late_writes/test_http_proxies.py`, the last two tests of `test_proxies.py`, and the unit tests of `presence`.
`test_a_proxy_is_also_known_by_its_headers` had asked for a 503 on a key that nobody had written, which is bug 532. It now writes the key meanwhile.
