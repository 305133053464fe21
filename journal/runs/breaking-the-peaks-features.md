# Attempts to break the features for the peak

The changes from `2067e767` to `4084c86a` were read for a lost write, a deleted object that returns, a wrong byte or a right gained. The suspicions were then staged on real nodes.

## What broke

| | Steps | Result | Cause | In `2067e767` |
|---|---|---|---|---|
| 1300 | Back up a node, move the bucket, lose all three disks, restore the backup, and accept the loss | All 50 objects get 404 | They lie under the old set's names, and a node that remembers the move supplies the bucket's record | Yes |
| 1301 | Import a user, rotate her key, disable her or narrow her policy in the old store, and import again | The new key still writes, and the command exits with 0 | In `accounts/intake.rs` a replaced key no longer vouches for its account, and nothing follows `replaced_by` | No import |
| 1302 | Add a node by a change that copies first, lose the three old disks amid it, and accept the loss | 70 of the 144 objects on the new node get 404. With a move at once, none does | `layout/loss.rs` and `layout/heirs.rs` gather from a placement's holders, and a newcomer is none | No plans |

1301 is mended: an import now passes a state and a scope on to the successors of a key. The others have a marked test and [a row](../../docs/known-issues.md). Two replicas lost beside a stale third should do for 1302 too, but that was not staged.
A cure has to keep a newcomer from being the heir, since its copy may hold a failed write or a purged object.

## What held

Each row is one or two runs on a crowded machine, so it rules out only common faults. Those marked * were staged once, and are not among the tests.

| Feature | Beside | What was checked |
|---|---|---|
| Versions, parts and aborts in fewer trips | Kills of one node or all, pauses and cuts, together with each of: strained disks, bucket moves, changes of the layout that copy first, clocks that jump by up to 5 s | About 12,000 answered requests in `test_versions_beside_faults.py`. No version was lost or came back, and no upload was both completed and aborted |
| The same * | Nodes that restart as 0.5 or 0.6 at random, and then the switch of formats | The same. No node waived a receipt before the switch |
| The same * | 12 accepted losses, half of them with the survivor cut off for some seconds before, and half after a bucket's move was begun | Every version and deletion from over 3 s before the fault stood |
| A version's deletion * | 500 races with a legal hold | Never did both succeed |
| Room that is freed after the answer * | A quota that one version nearly fills. DeleteBucket just after deletions and an abort | No refusal |
| Commits of one sync | A last commit that a backup or zeroed pages take away, while the only other copy is off | `test_last_commits_under_strain.py`. One page is mended, and the rest gets 503. The backup differed only in the log, so the waiver alone exposed it |
| The same * | Two disks fill, and then all nodes are killed, three times | No wrong answer, and no folder was taken for a copy |
| The saved cache * | An older file, another node's, and a newer one in a restored folder, with overwrites and deletions | No wrong read |
| Imported keys | A revocation while a node is off, its start behind a cut, a second import and a restart of all | The key stayed revoked |

In the run of the saved cache, five of nine starts restored no value. Two of them had been given an old or a foreign file on purpose. The other three followed overwrites and an earlier restart, and were not traced.

## Only read

No fault was found in the table of places, which needs a larger index than these tests have, or in the choice of a body's sender. Stale replicas were read from in the runs above, but nothing there showed that a home had sent the body.
No power was cut: a kill leaves the page cache.

## Wrong guesses

- **That a legal hold could slip between the two steps that delete a key's last version.** `end_key` compares only the histories, but every change of a lock takes a new token.
- **That a part could go to a moved bucket's old set,** by the upload that a gateway remembers. Its key comes from the request's own record of the bucket.
- **That some step could settle a head by its unraised token.** Every write to an archive starts from `read_to_write`.
