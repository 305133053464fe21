# Bug 67: no first versioning while a site was away

A model found it on real nodes. "Protect my backups" failed with it.

**The cause.** A plain write wins by its stamp, even from one replica. So all three were fenced, and asked for their latest stamps. [A fresh start](../decisions/fresh-start.md) helped only empty buckets, and a move ruled out both.

**The fix** (`objects/src/entries/plain_writes.rs`, `buckets/versioning.rs`). Where that fails, the gateways are fenced instead.

1. The fence goes into the record, onto a quorum of each shard, and to all gateways as a change of rights does. In a move it covers both sets.
2. A plain write checks the record at its last look, after its stamp is fixed. That look refreshed the record already, to judge rights.
3. One term later, the stamp clock has passed every stamp that was fixed before. That time is the **floor**, and is kept in the record.
4. Each object at or below the floor is stored again above it. Only then does the setting change.

The fresh start's page had rejected this for two reasons. Step 2 answers the gateway that freezes before it takes its stamp. Step 4 answers the failed DELETE on the absent replica.

| Rejected, on paper | Why |
|---|---|
| Versions outrank all plain stamps | Watermarks go by stamps, so nothing could be purged |
| The third replica drops what only it holds | It cannot tell that from an acknowledged write, and merging would no longer only go up |
| Store an object again when it is first read | Listings show objects too, and backups are protected without being read |

**A wrong guess.** A fence on a move's new set also refused the move's copies, which a scenario showed. Replicas now tell a copy by its rank.

**What it assumes** is what failed writes and revoked keys assume already: monotonic clocks that run at about the right speed. With all replicas there and no move, no clock matters, as before.

**The cost.** Every plain write of an object decodes its bucket's record once more, and allocates a few bytes. The request takes a term of the stamp clock, which is 4 s more than there are sites, and 10 s more if the absence is not yet noticed.
Then it takes one swap for each object, as bulk work, which the absent replica must later fetch. Before format 9 all replicas are needed, which stays as known issue 67.
A failed PUT of a key that had no object may still appear as its `null` version.

**A limit that went.** At first the request got 503 after 25 s of that work, which on real nodes was too little for 5,000 objects of 15 kB on 8 Mbit/s. It now goes on for as long as its client waits, with the signs of life of a long copy.
A repeated request still goes on from where the last stopped. The members' page cannot see those signs, and repeats it every 40 s.

**Tests.** `versions/by_quorum.rs`, `tests/faults/lines/test_long_requests.py`, and `test_versioning_can_be_turned_on_while_one_site_is_away`. The model is `fences.rs`.
What stays open is marked in `before_format_9_versioning_begins_with_a_replica_away`.
