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

**The cost,** by count and not timed. On a node that has started before the switch, the first write to each partition takes a trip more, and so does each write of a key that then had an open upload,
of a moving bucket, or in a partition with 256 open uploads. It lasts until the node's first start in format 8. A new cluster pays nothing.

**What is left.** A node that starts after the switch relies on the replicas' pass. To beat that, an operator would have to force the switch and restart a node before the pass has once succeeded.
