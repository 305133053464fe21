# Bugs 811 and 812, and a slow test that had become wrong

A model found 811 in a slow test that failed, and 812 by reading. No release has either.

## 811: `confirm-time` just after a power cut ended no delay

**How it showed.** `test_rules_go_on_after_sites_have_retired` failed, and so did its controls. With a pause of 4 s before its `confirm-time` it passed.

**The cause.** A node [notes a blackout](bug-306-confirmed-time.md) after a random pause of up to 2 s. A confirmation that came sooner found no note, and so put off the expiry of all that was stored, for good.

**The fix** (`objects/src/skipped_time.rs`). A confirmation waits until its node has made its note, and for 3 s more, since another may have given an earlier date. At first a node that had seen no blackout did not wait, and the test still failed now and then. After 10 s it is refused.
Making the note itself would skip that wait, and could expire an object early.

**The cost.** The command takes up to 5 s longer just after its node has started. The scenario is `so_it_does_in_the_first_moment_after_the_blackout`.

## 812: a deleted `null` version came back under a number

**How it showed.** In the simulator, a replica got a key's later heads, but not the archive's tombstone for its `null` version. The other two were lost. That version was then listed under an id that no client had been given.

**The cause.** Only the head says which number is `null`. Once it has ceased to, an entry of the archive or a [displaced](bug-651-670-old-objects-on-two-replicas.md) one looks like any other version.

**The fix** (`table/src/replica/displaced.rs`). The displaced row says whether its version was `null`, and a row without content says so of one that lies in the archive.
`accept-loss` takes such a version for deleted if the head that is left has another `null` or none. Dropping the version as soon as such a head arrives would be shorter, but a head that was never chosen could then take it.

**What stays.** A numbered version whose deletion the survivor has missed comes back under its own id. That is the loss which the operator accepts.

**The cost.** Each replica reads one small row more when a `null` version is replaced or deleted, and writes one if that was an old version. The scenario is in `versions/accepted_losses.rs`.

## The slow test of a removed node's disk

`test_a_removed_node_whose_disk_was_not_mounted_for_a_while_keeps_the_last_copies` mounted an empty disk over a plain folder, and then took it off. Since [bug 578](bug-578-folders-beneath-mounts.md) a node sets
such a bare folder aside, and says so. No block was lost. The test now makes the right disk a mount too. Its fault and its assertions are the same.
It shows bug 316 by chance: release 0.4 failed it in one of four runs, and its earlier form in two of three.
