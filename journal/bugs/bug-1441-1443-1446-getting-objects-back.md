# Bugs 1441, 1443 and 1446: getting objects back, closing on a second restore, and a lost SIGTERM

[A tester](../runs/breaking-exports-and-restarts.md) found all three before a release had them.

## 1443: the export had an object, and no command gave it back

An import spares all that members have done, and in the bucket that an export came from, members have done everything. So a restore left an object whose blocks were lost, took its deletion for the owner's choice, and said of each untouched key that a member had changed it.

| Option | Verdict |
|---|---|
| Let `--again` pass over traces | It is also typed to resume a restore, which would then revive deletions unasked. It needs an open import and a new model |
| Write the lost blocks again under the old entry | It would keep the date and reach old versions. But the blocks of parts must be cut and compressed just as before, and be claimed for an entry that is not written |
| Only a copy under another name | It reaches every version, but leaves the owner to copy thousands of scattered objects back. Built too, as `--as` |
| **A member's conditional write of the export's object** | Chosen. It adds no record, call or rule, and works after `import finish` |

- **A plain restore does that for a lost body only.** It asks whether the blocks exist, as `cobble inspect` does, and reads the body only if one seems to be missing. That costs a read of the entry for each object that has blocks and no origin.
- **I first meant to keep the old date.** But rules count a version's age as an old one from its successor's date, so the member's newer version would have expired at once.
- **A copy under another name drops ACLs and locks.** Otherwise a page that its owner had taken down would be public again, and the copy could not be deleted.
- An export's version now counts as present if its id, size and ETag are, so untouched keys are not listed.

## 1441: a second restore left things open

The first fix only named them, since nothing records whether the new cluster has given a grant. But a wrong closing is named and can be undone, and a key that works on has no such cure. So a restore now closes.

| Here | Then |
|---|---|
| A key, passkey, link or invitation that the run lacks | It ends if it is older than the run. A key is only switched off |
| An account that was deleted there | It is suspended. Exports now list such ids, since the absence of an account says nothing: the cluster has its own |
| A bucket that came from this export, and that its last run lacks | It is suspended |
| The run is of this very cluster | No account changes. All that differs is newer than the run |

**What is left.** A rotated key ends, and its successor does not come, since a key that is missing here may have been deleted here. If a bucket was deleted there and its name was taken again, the old copy stays in service, and the restore names it and exits with 1.

## 1446: SIGTERM during a restart

Tokio's handler only writes to a pipe, which nobody reads once the runtime has ended. The same hole was in all four ways to start again, which now share one function.

A flag that is read before the `exec` leaves a gap after that read. Blocking the signal works for one thread only, and the next program inherits the mask, even if it is an older release.
So there are two flags: the handler ends the process if a restart has begun, and a restart ends it if the handler has run. `signal-hook` does both without `unsafe`.
