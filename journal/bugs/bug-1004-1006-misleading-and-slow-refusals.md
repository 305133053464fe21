# Bugs 1004 and 1006: a refusal that blames the wrong cause, and one that comes late

## 1004: an upload that had expired said "no quorum"

**Cause.** Its gateway stood still for longer than its references ran, and two holders freed its blocks. The renewal then needed the one holder that was away, and named that site.

**Fix.** A renewal that finds no quorum, for references that had run out, says that the request stalled for too long. Both are a 503.

**Test.** `test_an_upload_that_has_expired_blames_no_site`.

## 1006: a node that was cut off just after its start refused a write after up to 12 s

**Cause.** An error is [held](../decisions/stamp-clock.md) until every gateway has passed the write's stamp. The gateway knows that from what its witnesses showed one term ago. Without so old a reading it held for a whole term, from each resend.

**Fix, in part.** The oldest reading counts however young it is, with the time that it lacks. That is the same argument, and replaces the special case. No error is then held beyond the node's first term.

In the simulator, with four sites, a node that is cut off 1, 2 or 3 s after its start now refuses after 7.3, 6.3 or 5.3 s. From 4 s on it takes the usual 4.3 s.

**What is left** is known issue 1006. The clocks may have jumped just before the start, and nothing tells the node that they have not.

**Tried, and undone.** A write took two trips while its hold would have been over 4 s, so that a cut-off node failed before any stamp had left. It is three lines in `should_write_fast`.
But after every start all writes would pay a trip and send more copies. A choked line in a new cluster carried 1,079 uploads, where its scenario demands 1,600. Writes that were between their trips at the cut would still have been held.

**Tests.** Two scenarios in `availability.rs`, of which one is marked.
