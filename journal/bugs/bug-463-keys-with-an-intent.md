# Bug 463: in a move, a failed write stopped its key's swaps for as long as a site was away

A model found it on real nodes.

**How it showed.** A site was cut off amid PUTs while their bucket drained. Conditional writes of those keys through other sites got 503 until it returned.

**The cause.** Each PUT had stored its [intent](bug-failed-write-in-a-move.md), and might lie on the absent replica of the new set. So the key could not be swapped in the old set.
Nor could it be in the new one before the old set was final, which takes all three replicas.

**The fix** (`objects/src/entries/intent.rs`). One key can be made final by a quorum. A swap that has waited a second for the write **closes** the key: it settles it in the old set, copies it, and goes on in the new set. Two kinds of request may still be on their way to the old set.

- **Plain writes.** The closing stamp lies above the [floor](bug-67-versioning-by-quorum.md) that none of them passes. They are then late, and end as swaps.
- **Swaps** that looked for the intent too early. A lower ballot is included or buried, as always. A higher one finds a settled base under the move's seal, looks for the intent again, and leaves. Only replicas with that seal count for the closing, so it cannot be missed.

| Rejected, on paper | Why |
|---|---|
| The intent carries the write, and the swap finishes it | An intent on one replica is missed by one swap and found by the next, and the write then undoes the first |
| A marker in the new set that lets the old entry show | Every read and listing would have to know it, and the copy must lose to writes and beat the marker |
| Close under a stamp far ahead | Its tombstone would never be purged |
| Every swap looks for the intent after its prepare | A fourth trip for all swaps in every move |
| All writes stay in the old set, as swaps | Plain writes would wait for the freeze too |

**The cost.** The first such swap of a shard through each gateway waits for a change of rights and a term of the stamp clock: by the code 8 to 12 s with three sites, and 9 s more with twelve. Later ones wait a second and about five trips.
A swap in a draining set whose base has been settled takes two more trips. Before format 9 the bug stays, since a gateway of 0.4 would build on a closed key.

**Tests.** `closed_keys.rs`, and `test_conditional_writes_succeed_in_a_move_with_one_site_away`. The model is `intents.rs`, which refutes five broken variants.
