# A copy onto itself undid a PUT or DELETE that came between

**How it showed.** A change of metadata, beside a write of the same key, brought the old bytes back. It needed no fault.

**Cause.** The copy read its source, and later wrote it with no condition but the member's.

**Fix.** The write is a swap on the version that was read (`Original`, in `objects/src/copy.rs`). A version is known by its date in microseconds, its id and its ETag, and by its tags and ACL or
the edits that changed them. The stamp would not do, since moves, settling and renewals change it. If the key holds anything else, the copy begins again from that: it changes the
newer object, or gets `NoSuchKey`. After 15 s it gets 503. A copy of the `null` version, by its id, onto its own key is guarded in the same way by the key's current version.

**Cost.** Counted from the code: the write takes two round trips where it took one or two, and it can get 503 as a conditional write can. While a cluster is in format 6 it cannot
swap, and the copy works as in 0.2.

**Tests.** `testing/sim/tests/scenarios/uploads/copies.rs`, and `test_a_change_of_metadata_by_a_copy_undoes_no_acknowledged_write` on real nodes.
