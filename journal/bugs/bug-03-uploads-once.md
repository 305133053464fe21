# A multipart upload could take effect twice, or after its abort

**How it showed.** A tool repeated a slow completion, the object was deleted, and the slow attempt brought it back. A completion that was repeated after
its gateway had died undid a later PUT. An abort got 204, and the upload then replaced the object. Two completions made two versions, and a repetition got 404 once
the key had been written again.

**Cause.** A completion wrote the object and then deleted the upload's entry, with nothing to bind the two. An abort only deleted that entry.

## The fix

The upload's entry decides who may write the object, and only ever changes by compare-and-set (an edit) or by its last deletion.

1. A completion reads the upload's entry, and then the object's. If the key has no entry, it first stores a tombstone, so that there is a stamp to name.
2. It takes a last look at its client and its rights, so that a refused request leaves nothing that could count as made. Then it lists an **attempt** in the upload's entry. The attempt names the stamp that it read, its **base**.
3. It swaps the object's entry, if that still has this very stamp. Under versioning that is an ordinary step.
4. It stores a **receipt** with the answer, deletes the upload's entry, and removes the parts.

All listed attempts have one base, and a stamp never returns, so at most one is made. A second completion joins the first on its base. An abort that finds an attempt gives
the object's entry a new stamp, after which the attempt has been made or never will be. It succeeds only in the second case. The lifecycle rule aborts in the same way.

An attempt leaves the list only on proof that it was not made. Once its base is gone, these tell (`model/src/completion.rs`):

| Evidence | Outcome |
|---|---|
| The key holds the upload's object, or its lineage shows the attempt's swap | made |
| Its own gateway was refused, the key still holds the object that was the base, or the lineage shows another successor | not made |
| The bucket has versioning, where a step first ends the upload whose object it replaces, and the upload is still there | not made |
| A plain write followed the base, the completion has no condition, and it is [the request that asks](bug-completion-that-stored-nothing.md) | it counts as made just before that write, which hides it either way |

The base was read after the completion was first sent, so the last row never puts it behind a write that had been acknowledged by then.

Tombstones and lineages are purged after an hour, and a move copies neither. So each partition's housekeeper looks for attempts on its own disk every 20 minutes, and
settles them, and so does a move before it clears the old shards.

Receipts are entries of a kind of their own, outside the bucket's shards. So they count toward no quota, show in no listing, need no moving and keep no bucket.
A full disk takes them. They are removed after one to two days. After that a repetition succeeds only while the key holds the object, and writes nothing in any case.

A plain write reads nothing and leaves no trace of what it replaced. But the key's lineage now [reaches across it](bug-56-57-58-rivals-for-one-key.md), and tells whether the attempt's swap came before.

**What was left,** until [sightings](../decisions/sightings.md) came with format 8. In a bucket without versioning, nothing may tell of an attempt whose gateway died or lost track of its swap, if the evidence was purged, moved away or pushed out before anybody looked.
It takes 32 swaps to push it out, or a fast write and, 30 s later, another write. The upload is
then **in doubt**. It is never made again. A completion gets 503, and an abort ends it and gets `NoSuchUpload`. The member has to upload the file again. Either guess would be
a wrong answer in some history. A mark in the object's own entry would settle it, but every conditional write, edit, expiry and listing would have to know of that mark.

A gateway can also die amid the edit that lists its attempt. No read shows that attempt, so housekeeping and moves pass it by, and the upload's next edit finishes the listing.
It was never made, but nothing says so any more. If its evidence has gone by then, the upload is in doubt too, and an abort gets `NoSuchUpload` even after a completion has got 412.

A completion that has stood still for 30 s takes a key without an entry, or its own new stamp, for a later write. It gets 503, and its repetition goes on.

While versioning was first being turned on, a gateway that knew of the fence and not yet of versioning replaced an upload's object without ending the upload. If the
completing gateway had died, a repetition made the object again. `replace_head` now goes by the fence, and the last scenario of `uploads/deaths.rs` fails without that.

**While a cluster is in format 6,** nodes of 0.2 can neither swap nor read an attempt. Completions and aborts then work as in 0.2, with this bug, until the upgrade has ended. Uploads that were begun
before are covered from then on.

**Not chosen.** Fixing the object's stamp in the upload's entry, and storing it any number of times. That stamp can be late beside a swap, fall below a closed watermark,
or lie in a shard that the bucket has left, and each case ends in the same question. Versions and conditions need a swap anyway.

## What it costs

These are counted from the code, and [the waits that were measured](../runs/costs-of-the-fixes.md) agree. A completion takes about 16 round trips in place of 5, and three more for a new key. Three of them remove the parts before the answer (bug 62). An abort takes about 7 in place of 2.
A completion is now a conditional write, so a plain PUT or DELETE of its key at that moment may have to be finished as a late one.
Replacing a multipart object under versioning takes one more
read. A receipt takes about 200 bytes, and a completion needs a quorum of the receipt's partition too. A move of a bucket with unfinished uploads takes 2 s longer. Format 7 gains a version of the upload's head, and the receipt.

## Tests

`testing/proofs/src/completions.rs` is the model, with four broken variants; it leaves out lineages and moves. `testing/sim/tests/scenarios/uploads/` cuts a gateway's power at every half trip of a completion, in all three kinds of
bucket, and races completions with each other and with aborts. `tests/faults/late_writes/test_late_requests.py` has the cases that first showed it.
