# Bugs 2313, 2320 and 2505: whose name a host is

Models found all three on real nodes. In each a node went by its own copies, and took "I know of none" for "there is none".

| Bug | How it showed |
|---|---|
| 2313 | `PUT friends.store.test/letters/one` replaced `one` in the bucket `letters`, through a node that had missed the making of `friends`, or after its owner had deleted it |
| 2320 | Any member's new bucket `store` turned all requests to the unlisted `store.example.test` into 400 |
| 2505 | A node that had missed a new domain served the members' page, or another member's bucket, under it |

## The fix

- A node without a lease asks a quorum about the fronts of an unlisted host, and for a visitor about its domain (`s3/src/http/unlisted.rs`, `website.rs`). With a lease it has heard of every bucket whose making was answered.
- The first change under an unlisted name asks a quorum in any case, and is refused if its signer has deleted such a bucket. If it succeeds, it notes the name in one register (`objects/src/buckets/endpoints.rs`), and members can make no bucket that would block it.
  An account notes two names at most, and all of them 128. Listing a name in `s3_domains` frees its bucket's name and its place.

| Not chosen | Why |
|---|---|
| No change under an unlisted name | It stops every backup that uses one, at an unattended upgrade |
| Everybody's deleted buckets count | Among 40,000 members somebody has had a bucket `backup`, so `backup.example.net` would stop for good |
| A reserved state in the bucket's own record | It needs a new format, and any member could keep any number of names from others. Older nodes pass over a register that they do not know |

**Cost.** One trip for a name's first change, and for every change under a name that found no room or is used only by presigned URLs. One trip for each request under an unlisted name while its node has no lease.
A member who has deleted a bucket `store` cannot be the first to write to `store.example.net`.

## What stays open (known issue 2313)

A bucket that never existed, or another member's deleted one. A mistyped bucket before an unlisted name sends the same bytes as a new endpoint.

## Tests

`tests/faults/clients/test_host_names.py` and `test_new_domains.py`.
