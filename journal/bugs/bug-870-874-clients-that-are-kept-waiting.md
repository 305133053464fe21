# Bugs 870 to 874: clients that are kept waiting

A model found these with real clients, as it tried to break the fixes of 83, 461 and 759. None lost data.

| | What showed | Cause | Fix |
|---|---|---|---|
| 870 | After a restart of its node, an upload by the AWS CLI or boto3 hung for ever, with no error | The signs of life of 461 had spelled `HTTP/1.1 100`. botocore takes that half line for a `100 Continue`, and then looks for the end of its headers for ever | Python's clients get spaces after `HTTP/1.1`, and no interim response |
| 871 | On Node's `fetch`, a copy of over 18 s and a batch of deletions of over 5 s failed, and were not retried | It refuses a `100 Continue` that it did not ask for | Its bytes spell a `102 Processing`, which it passes over. A batch that comes through a proxy gets spaces, since the proxy passes a `100` on |
| 872 | `s3cmd mv` of over 1 GiB never ended over 20 Mbit/s | A sign was due only if one step had taken 45 s, and a copy has many short ones | A sign is due by the time since the client was last read or sent anything |
| 873 | The page could upload no film beside twelve other members on that line | It gave each part up after 40 s of silence, and a browser shows no sign of life | Each such silence doubles its patience with uploads, up to 640 s |
| 874 | Over HTTP/2, a slow download that was handed on within a site lost its last bytes | The fix of 759 made only the serving node wait. The one that carries the connection closed it after 2 s | It reads on until the client has acknowledged the end, for up to 120 s |

The code is in `s3/src/presence/probe.rs`, `page/src/api/http.ts` and `names/src/balance.rs`.

| Option | Why not |
|---|---|
| Whole `102 Processing` for every change from `fetch` | Built, and undone. A second model found that an nginx which does not make itself known takes the first for the answer, so plain uploads failed |
| Spaces for all clients | By reading, the parsers of Node, aiohttp and Amazon's CRT refuse them |
| Have the kernel reset the connection when the node dies amid a half line | A proxy or a carrying node turns that into an orderly end |
| The page asks for the node's health before it gives up | The answer may come from another site, while the upload's own is cut off |
| A copy of a part adopts the source's blocks | It would send nothing, but is work on speed. The part's MD5 still needs all of its bytes |

**Cost.** Clients are told apart by their headers. botocore under an agent's name of its user's own, or behind a proxy that speaks HTTP and passes half lines on, is treated as before.
A proxy that refuses spaces before a status, as Apache does by reading, fails a batch of over 5 s.
After a silence, the page notices a site that has gone away later, until it is loaded again. A connection that is handed on can keep its place for two minutes more.

**Tests.** Unit tests in `probe.rs`, `test_fetch.py`, and the slow `test_signs_of_life.py`, `test_page_beside_backups.py` and `test_ends_of_handed_http2.py`.
