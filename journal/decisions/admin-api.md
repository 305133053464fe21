# An admin API that errs toward nothing

A trial as a new user found four faults of one kind: each route had to remember a duty, and some did not.
`"read_only": true` gave a full key, and a quota sent as `size` lifted the quota. 1,820 new accounts and a rotation of 1,831 keys
left no line in the audit log. Under overload, 50 requests for an account got 503, took effect, and lost their secrets.
A Delete dialog said "0 buckets", and destroyed one with data. The options below were argued, not measured.

## What is not understood

| Option | Why not |
|---|---|
| `deny_unknown_fields` on each type | It can be forgotten, and does nothing for a route that reads no body or no query |
| A strict extractor | A route that takes no extractor still ignores `?dry_run=1`, and acts |
| **One layer that checks each request against the OpenAPI description** | Chosen. A route can only be added with its description |

The layer checks names, nesting and required fields, and leaves types to serde. It refuses a list where an object belongs: serde fills a
struct from a list by position, so `[null, null]` would lift a quota.

A limit that is absent from a quota now stays, within the same compare-and-set, and null lifts it. Requiring both limits would have broken
every script that sends only `bytes`. `in_seconds` is required, since an expiry has no other field. A key without a `scope` is still a full
key: that is the documented default, and no misspelling can lead to it any more. The commands still lift a limit that is not named, as their help says.

## The audit log

A second layer records each request that is not a GET. A route that it has never heard of is logged under its path, before it acts.
Acts that make accounts and keys, suspend or delete are refused if the log is out of reach. Those that mend a cluster or shut somebody out wait a second
for it, and then go ahead. Their entries wait in memory, so they are lost only if that node stops before the log is back.

With one log of 10,000, the rotation that follows a theft would push out the thief's acts just before they are read. One larger log only moves
that point. So accounts, keys, rotations and quotas have a log each, of 100,000, and the reader is told when one has dropped entries.
They lie in the partitions after the first log's, with the same record and names. So there is no new format, and release 0.3 just does not show them.

An act costs a quorum read and two synced quorum writes more than before. Reading the log needs five partitions, not one.

## Secrets in doubt

A change that fails may take effect later, so no retry on the server ends the doubt. An idempotency key would help only the clients that send one.
So a 503 now carries the secrets that were proposed, and commands and dashboard show them. A new account first gets one more, urgent try, since
the caller's own retry would find the name taken. A rotation proposes the same successor in each round.

An answer that is lost on the way still loses its secret: `key rotate` mends that. IAM's errors have no room for a secret, but there the member's old key
still works, and can list and delete the new one. A join token that nobody has seen harms nothing.

## Deleting what was shown

The request names the buckets, bytes and objects that the operator saw. The node counts, suspends, counts again, and only then gives the order. If there is more, it
undoes its suspension. A node that dies in between leaves a suspension, and no loss. Left open: a write that was under way before the suspension can land after the
second count, and an object that was replaced by one no larger is not noticed.
