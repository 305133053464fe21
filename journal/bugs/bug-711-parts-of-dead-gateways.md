# Bug 711: parts counted for a day after their gateway had died

A model found it as what was left of [bug 62](bug-62-orphan-parts.md).

**The cause.** A gateway ends an upload, and then removes its parts. If it died in between, only the daily pass found them, since parts do not name their key.

**The fix** (`objects/src/upkeep/leftovers.rs`). We had thought that a cure needs a new record of the ended upload. Its tombstone is one, and stays for an hour.
Every four minutes a partition's housekeeper looks for new ones on its own disk, and lists their parts. If there are any, it reads the tombstone by quorum, and removes them.

| Rejected, on paper | Why |
|---|---|
| The daily pass, more often | Each idle upload would cost a listing of its bucket's uploads every time, for good |
| A pass whenever a node has been away | A quick restart is not noticed |

**The cost.** One listing in one shard for each upload that ends, as bulk work. A completion that dies before it has deleted the upload's entry waits for the pass that comes every twenty minutes.
The daily pass is still needed where the tombstone is gone too soon: after a move, or with a `collection_delay` of a few minutes.

**Test.** `parts_take_no_room_after_their_gateway_has_died_amid_an_abort`.
