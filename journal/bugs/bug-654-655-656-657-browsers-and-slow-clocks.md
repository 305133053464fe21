# Four side effects of earlier fixes

A model found these on real nodes of ba22673. No release had them.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 656 | Publishing again erased a redirect that the member had set on a copy | The copy's mark did not cover that header | It does, and a source's redirect is published too |
| 654 | Over HTTP/2, a page waited for 77 s behind eight films | Since bug 462, all answers took weight from one queue | Up to 256 KiB pass on a connection's own 16 streams |
| 655 | The page gave a photo up, beside the member's own tools | It waited in their lane, and a page cannot see signs of life | Browsers have a lane of their own |
| 657 | Behind a proxy, a client whose clock is behind gets 503 in a bucket that it has just made | Its request looks older than the bucket | **Open** |

For 655 we weighed having the page wait for as long as a small request is answered. After a failover that would reach another node, and the upload would hang.

For 657, such a request has the same bytes and dates as one that was given up before its bucket was deleted and made again. Only a bucket that is known to be the first of its name could be spared, which [was built later](bug-657-first-of-its-name.md).

**The cost.** A member with a browser and tools gets two shares of a full line. A connection may hold up to 5 MiB more.

The tests are `tests/faults/lines/test_browsers_on_thin_lines.py`, with twins among the unit tests of `admission`, the last of `tests/test_page_publishing.py`, and the marked `test_slow_clocks_behind_proxies.py`.
