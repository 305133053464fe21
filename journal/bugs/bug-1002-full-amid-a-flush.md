# Bug 1002: a disk that filled amid a flush cost its whole replica

**How it showed.** A flush of the index writes a table, and then two records to RocksDB's manifest. The disk filled at the second record, or at the sync.
A second later the table was gone, although the manifest named it. The next start found "No such file", and its salvage listed all keys as lost.
With two such disks, or a site away, every read got 503. No byte had been damaged.

**The cause was ours.** RocksDB guards against exactly this: after a failed write to its manifest it keeps the new tables in a quarantine, until a later write succeeds.
But `SetOptions` goes through the same code with an edit that writes nothing, and that counts as a success (`VersionSet::ProcessManifestWrites` in 11.12).
`rows/tight.rs` changes an option after every start, and whenever the disk becomes tight. Those are the two moments at which a flush meets a full disk.

**The fix.** `tight.rs` changes the option only while the index takes writes, and with deletions off. If a background job fails in that moment, deletions stay off,
and the node opens its store again. Nothing else in Cobble changes an option of an open index.

| Option | What is wrong with it |
|---|---|
| At a start, drop the manifest's last records if their table is missing, and replay the logs | This was the first idea. It cannot tell that table from one that was flushed and later deleted by something else, whose rows include moved values and lists of losses that no log holds |
| Pause RocksDB's background work around the change | That waits for a compaction of up to 400 MB, and no flush runs meanwhile |
| Keep deletions off until the next flush succeeds | Each failed flush leaves a partial table on a full disk, so none might ever succeed |

**The cost.** One empty write and one listing of the index's folder at each change of the option. A folder that 0.5 has already left in this state is salvaged as before.

**The test.** `test_two_disks_that_fill_amid_a_flush_cost_no_replica` fills the disk at each of the three steps. 0.5.0 fails at the last two.
The failure that falls into the change itself has no test.
