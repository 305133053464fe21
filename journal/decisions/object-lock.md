# Object lock

**The problem.** With the key that the members' guide has in `~/.cobble`, an AI tester removed a Deny policy, every version and the bucket in 1.9 s. An add-only key helped only those with a second, clean machine.
[The protocol's page](../../docs/internals/protocols/object-lock.md) says what was built. It needed no new call: a key's [head](versions.md) already orders every change of its versions.

## Where a lock lies

| Option | Why not |
|---|---|
| An entry of its own | A lock and a deletion would be swaps of two entries, with no order between them |
| A field of the attributes, as the storage class is | A copy takes fields along unless told not to. A default would rewrite the body after its room was reserved, and a full quota would refuse a lock |
| A new variant of the head | Replicas know a delete marker by its first byte, and a marker's head must be able to amend a locked version |
| **A second record after the head** | Chosen. A head without a lock keeps its bytes. One with a retention has 16 more |

## S3's default does not protect a backup

It counts from a version's making. restic stores each piece once, so yesterday's snapshot needs packs from last year. With a default of 30 days, the switch would have passed its test on the first day, and from the 31st a thief
could have erased nearly everything.

| Option | Cost for a repository of 100,000 files | |
|---|---|---|
| The member extends every retention from a timer | 100,000 swaps each time, and as many when the switch is turned on | It needs a terminal, and lapses silently |
| Housekeeping does that | The same swaps | It lapses while housekeeping is behind |
| Date a version's replacement by its successor | A scan of the archive for each deletion, since it sorts newest first | |
| **Refuse to remove a current version, and date it in the step that replaces it** | Nothing until a file is replaced. Then one amendment, which the key's next step or daily housekeeping writes | Chosen: the **rolling** default |

The thief can change the bucket's settings too, so the end of a rolling default is itself delayed by its period. It is asked for by S3's unused token and not by a header of ours, since the AWS CLI can send only that.

Delete markers are not locked, as in S3. So a thief can bring pruned files back, and a copy "as of yesterday" then has more files than yesterday had. The guide's test does that, and restic restores all the same.

## Which time

- **A retention ends by the proven time, without the rules' margin of ten minutes.** That margin covers the date of an object, and a retention names its own date.
- **A default counts from the steady time.** Objects are dated by the later of the two times, which is safe for a rule. For a lock it would turn a day of clocks that are 70 years ahead into 70 years of compliance.
- **Except after a jump ahead of up to 30 days.** A tester cut all power for two days, started the nodes with slow clocks, and let NTP correct them. A default of one day then counted from before the cut, and ended at `confirm-time`.
  No node can tell that correction from a wrong jump, so the error goes to the safe side: a lock may last 30 days too long. Following only where the steady time lies before the proven one would miss clocks that resume where they stopped.
  A version that is made while all clocks are still behind counts from the start of the cut, since nobody knows better.

## Wrong guesses

- I took the seals to be enough against a gateway that believes versioning to be suspended. But a change can fail between the register and the seals, and gossip then tells some nodes of it. One of those locks the `null` version,
  and another replaces it. So a null write now reads the version that it replaces. That costs a suspended bucket one trip, where the null version is an old one.
- I took the proven time for exact. On real nodes it lay 0.02 to 0.4 s behind, since each takes it from a heartbeat. Ceph's suite deletes a version at the very end of its retention, and two of its tests failed for that.
  Allowing a second of slack would let wrong clocks end a lock early, so the deletion waits instead.
- Signature version 2 covers neither `?retention` nor `?legal-hold`. So whoever had a presigned URL for an upload could add one, and lift a hold or lock the object for a century. Both now need version 4, and a unit test
  demands the same of every parameter that a later operation brings.
- I took it that keeping every version was enough. An AI tester found no way to remove one in 23 kinds of request, but began an upload in parts and completed it later. S3 dates that by its start, so the guide's rescue
  fetched the thief's bytes. In a bucket with object lock it is now dated by its completion.
- A step looked at the seal only when it read its head. The tester froze a gateway amid 120 requests and turned protection on: 15 of 33 deletions then removed a current version. The swap's prepare now heeds the seal too, at no cost.
  An accept that was already on its way still passed. I thought that only a fence on all three replicas could stop that, but [a quorum's promises](../bugs/bug-140-steps-under-way.md) are enough.

## What we measured

| What | Result |
|---|---|
| The model, with holds, a rolling default and a stale null write | 1,334,201 states. Both broken variants are caught. It leaves out the bucket's register and time, which scenarios test |
| `cobble-sim run --locks`, at `22d0504` | 400 of 400 seeds pass, 120 with `--shards`, and 60 with `--small-limits`. If a step need not follow the head that it read, 10 of 10 fail |
| `faults.py locks`, with six absences of a site | 283 contested versions: 141 kept, 142 deleted, no breach |
| Ceph's 39 tests | all pass |

## What is left

- An operator can take down a whole bucket, and no single version. A thief can lock rubbish for a century, and the member must then copy what is good to a new bucket.
- `--even-if-locked` is needed for any bucket with object lock, even if nothing in it is locked. Finding out would take a scan.
- A bucket that holds objects still gets its first versioning only with all its sites up (known issue 67), so the switch may have to be tried again.
