# The way into S3: what `s3s` does and what we do

Timings are from three nodes on the loopback of a shared, very busy machine (load about 50 on 32 cores).

The first version left everything that it could to `s3s` 0.17, and passed 319 of the 331 conformance tests on its first
run. It now passes 326; docs/s3.md explains the other five.

## Signatures

The plan was to open the library's check of dates wide and repeat it by the cluster's time. Tests showed why that was
not enough:

- With a node's clock 400 days ahead, every presigned URL had "expired". That check has no setting.
- **A hole.** Version 2 signs a parameter such as `acl` only if it appears exactly once, while the router takes any. So
  a presigned GET with `&acl&acl` added returned the object's ACL. Our test of added parameters found it.
- The `x-id` parameter chooses the operation and is not signed by version 2 either. We saw that in the source and turned
  it off.
- A request with `Date` and no `x-amz-date`, or with no Content-Length, was refused (three conformance tests).

So `http/signature.rs` now takes the steps, with the parsers and the arithmetic of `s3s-sigv4` and `s3s-sigv2`. We wrote
no cryptography and no canonical form. Bodies in chunks are still verified and decoded by `s3s`.

## Forms

`s3s` drops a form's `acl` and `tagging` fields, holds a form of unknown length in memory before anybody is
authorised, and takes the file's length from Content-Length, so a named submit button after the file breaks it. We
first used `multer`. It reads ahead without bound, so we fed it slowly, and then it called whole forms truncated: every
test with a real node failed while the unit tests passed. `s3s-multipart`, the parser under
`s3s`, pulls only what it needs.

## A short cut for plain GETs and PUTs, built and removed

In a profile of a gateway, `s3s` and its header lookups were about 9%. Commit 4e47b0f served plain object requests
without it. User CPU of the gateway for each 5 kB request, the median and range of five alternating runs:

| | GET | PUT |
|---|---|---|
| Through `s3s` | 63.6 µs (57 to 80) | 221 µs (199 to 233) |
| Short cut | 59.4 µs (52 to 67) | 205 µs (200 to 217) |

That is 7% of one node's user time, within the noise, and less of the whole cluster's. It does not pay for a second way
in that must be kept secure, so 5b88cc5 removed it. We had also meant to cache signing keys, but all SHA-256 is 0.6% of
the profile on a processor that has instructions for it.

It has since [come back for GET alone](cpu.md#a-fifth-round-changing-what-a-request-does), when a better ruler showed 3.5% of the whole cluster's CPU.

## Fairness

A fixed limit for each member would hold back a lone busy one on an idle node, and a queue would be a backlog in memory.
So everybody is let in until the node is crowded, and then only those under an equal share. One member floods a node with
5 kB PUTs while a neighbour GETs over two connections:

| Flood | Neighbour's p50 | p99 | Neighbour's errors | Flood's refusals in 12 s |
|---|---|---|---|---|
| None | 0.4 ms | 0.8 ms | 0 | |
| 500 connections | 39 ms | 94 ms | 0 | 0 |
| 6,000, refused at once | 1,500 ms | 2,560 ms | 0 | 394,710 |
| 6,000, refused after 2 s | 407 ms | 873 ms | 0 | 9,536 |

We had guessed that a refusal is cheap. A flood that is refused at once comes back at once, and the refusals took the
processor: the flood's own stored objects fell to 24,000, against 67,000 with the delay. The neighbour is served but
still waits behind the requests that were let in. Sharing the processor itself would need a scheduler by member.

## Slow clients

In one run, 1,000 connections each sent 60 kB of a head and stopped, and 100 asked for a 60 MiB object and read nothing.
The node peaked at 277 MiB. It closed the first kind after 100 s and the second after 120 s. Those waits are too long for
the test suite, which covers stalled and trickled bodies.

## A sync that sent one file twice

`test_aws_cli` failed once: the second `aws s3 sync` sent the largest file again. We date objects in whole seconds, as S3 does, so a file that is uploaded in the
second of its writing looks newer than its object. With the bucket made beforehand, that one file was sent again in 8 tries of 8. In the test's own order of
steps it did not recur in 64 tries, which took at least 0.07 s too long, so the cause is likely but not shown.

Our first cure dated the files in whole seconds. Review rejected it, since an object that is dated a second early would then have passed. The test now waits for
the next second, and checks each object's date from both sides.

## Conditions in policies, and public access blocks

Tools read a bucket's settings before they use it, and stopped at our 501. They now get the answer that S3 gives where nothing was set. Nothing here was measured.

| Question | Chosen | Not chosen |
|---|---|---|
| Who says that a request used TLS? | The connection, or `X-Forwarded-Proto`. A client that lies exposes only what it could have fetched over TLS | The connection alone, which would deny everything behind a proxy that ends TLS |
| Whose address is `aws:SourceIp`? | The one that connected | `X-Forwarded-For`. Here a lie gains rights, and nothing says which proxies to trust |
| Does a new bucket block public access? | No, since members host websites | Yes, as on S3 |
| When may a policy have the new conditions? | After the cluster has switched its format | At once. A node of 0.2 could not read it, and would refuse that bucket's requests |
