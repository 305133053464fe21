# Members' own tools over the WAN

## The problem

A container registry took 32 s to push 34 MB into 0.5, and nobody had set that beside a limit, or timed it since. The trips of single operations were known,
but from buckets without a quota, and nearly every member has one.

## The method

`testing/checks/real_work.py` runs restic, `aws s3 sync` and a registry in one of six sites, 100 ms apart, each behind 50 Mbit/s. The account has a quota of 1 TB.
A protected bucket has versioning and a rolling lock. All that is stored is read back. The gateway's metrics say what each operation took.
[The benchmarks](../../docs/benchmarks.md#members-own-tools) have the table.

## The worst ratio: the registry

It makes 184 requests, one after another. So 100 ms and one copy of the bytes allow 23.8 s, and the tools take 2.5 s by themselves.

| Requests | Each, ms: 0.5 | Now | Seconds beyond one trip each, now | Why |
|---|---|---|---|---|
| 6 UploadPart | 1,603 | 1,537 | 3.2, beside 5.4 for the bytes | A block and then its entry, each from a line that has been idle. Not traced further |
| 6 CompleteMultipartUpload | 946 | **425** | 2.0 | Two swaps |
| 12 ListParts | 312 | **208** | 1.3 | Parts go once their upload has ended, so it must be read after them |
| 6 CopyObject | 315 | 315 | 1.3 | A read, the claims, the write |
| 12 DeleteObjects | 158 | 157 | 0.7 | |
| 142 others | 110 | 110 | 1.3 | |
| **In all, s** | **39.2** | **34.6** | | |

**Under any quota, a completion waited until its parts were gone,** which took five more trips. So did an abort, and the deletion of a version. The aim was that the next upload finds the room.

| Option | Why not |
|---|---|
| Never wait | An upload that fits would be refused just after a completion. That is a weaker answer |
| A refusal waits for the clearing that its own node has begun | The next upload may come through another node |
| Every refusal counts again after 2 s | A member whose quota is full would hold each request for 2 s |
| **The answer waits only once over half of the quota is used. Below that, the refusal waits** | Chosen |

The refusal waits while up to 60% is used, since the gateway that answered may have been a tenth behind. It does not wait for an upload that is larger than the whole quota.
This gains 3.1 s of the 4.6. It costs one rule, `refusal_waits_for_room_that_is_being_freed`, which takes the place of the wait in the answer only for roomy quotas. And an upload of over two fifths of the quota
may get its refusal 2 s later. A burst that fills a tiny quota from under 50% to over 60% before the parts are gone could still be refused for their room.

**ListParts read the upload twice.** It now takes the first read from the gateway's memory, as UploadPart does. That gains 1.2 s, and deletes a copy of that logic.

## Wrong guesses

- That the 32 s were mostly ours. Over half of them are the registry's 184 trips, which no store with two sites in its quorum can avoid.
- That the scenario would meet the new rule through the node that had set the quota. That node had counted before, and took the upload on its estimate. `needs_rule` noticed.
