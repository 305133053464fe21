# Bugs 877 and 878: given-up requests behind the guide's proxy

A model found both on real nodes, behind HAProxy on a line that had broken. In each, an acknowledged write was undone.

## 877: a request of several steps

**How it showed.** A completion waited for its blocks to cross a thin line, and its client gave up. A later PUT got 200. 35 s on, the completion replaced it.

**Cause.** Once any step had passed, every newer write was taken for the request's own, and the request was judged by its progress and no longer by its client's silence. Blocks that keep leaving are progress.
Through another gateway that was always so. The fix of 803 opened it for the same gateway, where the PUT used to queue behind the completion.
The fix of 67 opened it for a first versioning, which undid a later one after 140 s.

**Fix** (`s3/src/presence/mod.rs`). A request notes when its steps passed, and takes a write for its own only if that is dated from 5 s before one of them to 2 s after. That also covers versioned writes and copies.

| Option | Why not |
|---|---|
| Take no write for its own | A completion stamps its key anew before it stores. Over far lines each retry could be refused for that |
| Have the completion say whose stamp it sees | It would leave the other requests of several steps |

**What stays** is a write within those seconds of a step, which issue 530 now names. Its marked tests do not stage that case.

## 878: a client whose clock is ahead

**How it showed.** The clock was 60 s ahead, and the connection had served only a GET. The next request lay on the line for 15 s, and then undid a PUT or a DELETE.

**Cause.** Only changes taught a connection how its client's clock stands. So the first one's date, which was still in the future, counted as proof that it was fresh.

**Fix.** Behind a proxy that passes TCP, reads teach it too, and the first date on a connection proves nothing.

## 879: a first versioning that was refused for its own step

Through the proxy, just after a site had stopped, it got 503 after 10 s. Its wait for the third replica counted as standing still. It now counts as progress.
That was not enough: it stores its floor without a look, and since the fix of 877 took that for another's change. A look now follows.

## Cost and tests

Behind a proxy, more slow requests get 503 if others write their key meanwhile. So does the first request on a connection that has been idle for over 3 s. A read there has its date parsed once more.

There is a unit test of each in `presence/tests.rs`, and the slow `test_given_up_long_requests.py` and `test_fast_clocks_behind_proxies.py`.
