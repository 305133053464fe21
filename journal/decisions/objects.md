# Buckets and objects in terms of entries

All figures here were taken with three nodes on the loopback of one shared and very busy machine (load 25 to 65 on 32
cores), with data in memory. They compare with each other and with nothing else. Only the first section's bytes are
exact.

## What a small object costs

A GET must be one `read` and a PUT one `write`. So keys and buckets come from the bulletin, and everything about an
object is in its one entry: tags, ACL, checksum and encryption too. A 5,000-byte PNG has a 20-byte head and 18 bytes
beside its body (a test holds these two numbers). Its Last-Modified is the stamp's time and costs nothing.

The bucket's record is decoded afresh for each request. We had meant to cache it, but all of `cobble_objects` is 1% of
a gateway's profile. Only policies, CORS rules and website settings are cached, keyed by their own text.

**40,000 members**, each with a key and a bucket, were made in 70 s. Then 40,000 requests of 5 kB went either all to one
member or one to each. CPU of the three nodes together, two runs each:

| | PUT | GET |
|---|---|---|
| One member, before the others exist | 711, 741 µs | 320, 274 µs |
| One member among 40,000 | 865, 933 µs | 344, 298 µs |
| All 40,000 in turn | 856, 935 µs | 352, 322 µs |

Spreading the load over members costs 0 to 8%. The first row is lower, but the store also grew fourfold down the table,
and we did not separate the two. Each node grew by 107 to 124 MiB while the members were made; that includes the
storage engine's buffers for 280,000 or so writes, so it is an upper bound on the bulletin's share.

ListBuckets was the one request that would have read every member's buckets. A hint entry for each owner and bucket,
written before the bucket is made, makes it one listing and a lookup for each hint.

## Deleting a bucket

The first design said: seal a quorum of each shard, then list. That is wrong. With replicas a, b and c, seal {a, c}
and list {b, c}: a PUT that a took before its seal, and that b takes after the listing, is acknowledged and unseen. We
found it by hand, writing out which quorum meets which. Now the listing itself seals each replica that answers it. The
simulator holds that story, and one more that followed from it (behind a seal, a single copy must count).

## Long block lists

Up to 64 references stay in the entry. More go into pages of 8,192, stored as blocks, with each page's span in the
entry. One list cut into blocks at any byte would have been simpler, but then a ranged read of a 1 TiB object fetches
40 MiB first; with spans it fetches one page.

**A 10 GB object** (10,000,269,312 bytes, one PUT, so two pages) went up in 90 s and came down through another node in
23 s with the same MD5. The peak resident memory of the gateway rose from 62 to 227 MiB, and that of the other two from
51 and 57 to 123 and 99 MiB.

A transfer keeps up to 20 blocks in flight: 200 Mbit/s for two round trips of 300 ms. Transfers share a pool of 64
equally, with a floor of one. A semaphore would be simpler, but stalled readers would hold all its permits. With three
sites, 300 ms and 200 Mbit/s between each pair, a 600 MiB PUT ran at 236 Mbit/s; either link can carry the second copy.

An upload's stamp first had the time of its first trip, which runs when the body begins. That is linearizable, but a
slow upload then loses to a quick one that began and ended meanwhile, and three of Ceph's tests expect S3's answer: the
last to finish wins. The stamp now has the time of the end.

## Usage and quotas

| Option | Why not, or why |
|---|---|
| A counter that each PUT updates | a trip or a write more for each PUT, and it must know the size that it replaces; drifts with every failed request |
| Every node scans its entries and publishes totals | up to 640,000 totals (40,000 buckets of 16 shards) for each pass, nearly all of which nobody wants |
| A LIST of the bucket | about 60 bytes an object over the WAN, for every gateway that enforces the quota |
| **Replicas add up heads when asked** | a few bytes a shard; costs nothing for a bucket without a quota; cannot drift |

Only the last was built; the others fell to this arithmetic. Its quotas did not hold, and were dear: see [quotas.md](quotas.md).

## Tags, ACLs and expiry

They must not beat a concurrent PUT, or old bytes come back. [edits.md](edits.md) tells the three designs that we built.
