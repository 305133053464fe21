# Bug 110: an upload that an early build left half completed was made again

**How it showed.** `6f2fd36` stored the object and then deleted the upload. Killed between the two, it left both. If the new program then deleted the object, nothing showed that the upload had
taken effect, and a repeated completion brought the object back: one to four of 80 completions around a kill.

| Option | What became of it |
|---|---|
| Each replica looks for such uploads half a second after its start | Built first, and it stays. But members can be quicker, so the test passed only with a wait |
| Refuse to complete an old upload whose key has changed since | It would refuse sound uploads of 0.3, whose entries look the same |
| Read the key before every write until the format switches | Every PUT would take two trips for a day, also in an upgrade from 0.3 |
| The same, for a node's first minute | A partition can get its quorum later than that |
| **List each partition's open uploads once, and read only their keys before a write** | Chosen. It needs no timing, since such uploads are older than the node's start |

The write then ends the upload as a versioned write always does, so the protocol has no new step (`objects/src/writes/inherited_uploads.rs`).

**A wrong guess.** At first only a node that had started in format 7 did this, and the others relied on the replicas' pass. But where nodes started 25 s apart, that pass found no quorum and came back in 20 minutes.
A gateway with an empty disk, a new one, or one that was restarted after `upgrade finish` then undid 25 to 34 of some 295 writes. Now every node does it for as long as the format is 7. And a node answers the
question that precedes the switch only once it has read, by quorum, the key of each upload on its disk.

**The cost,** by count and not timed. Until the switch, a node's first write to each partition takes a trip more, and so does each write of a key that then had an open upload,
of a moving bucket, or in a partition with 256 open uploads. Each start reads one key for each open upload that the node holds. A new cluster pays nothing.

**What is left,** by reasoning: an object that nobody has read, and that lay only on a node which had missed its upload, or which a forced switch passed over. It is left to housekeeping when it comes to light.
