# Bugs 671 to 674: "cannot tell" was taken for "no"

A model found all four by reading. All are mended, but for a rest of 671, which was [narrowed later, and is known issue 700](bug-700-stopped-nodes-records.md).

**673: seals that could not be read counted as none.** A learner whose two sources both had such an error voted without the freeze or the fence of a shard. Such a source now says that it may have seals, and the learner waits for a listing of them.
It asks both sources, or one that is damaged beside one without seals would stop it for good. The cost: no learner enters while neither source can list its seals. The test is `a_learner_waits_for_the_seals_that_its_sources_cannot_read`.

**674: a live reference that did not parse counted as released,** and its block was freed. We know of no way to make one, since rows have checksums. It is now treated as damage: the audit mends the partition's other blocks, and frees none.
The test is `a_reference_that_does_not_parse_keeps_its_block`.

**671: a record that only stopped nodes had was dropped after `accept-loss`,** once the others had dropped any later tombstone. But only tombstones that were dropped *before* the loss can be missing from a register.
So the command now leaves a mark in each lost partition, with the version up to which the running nodes had dropped them. A node that returns with a newer record, and finds its register empty, puts it back (`cluster/src/gossip/late_records.rs`).
The mark is a register, and no gossip: a node that had yet to hear of it would drop the record. It costs one row for each lost partition, and one read for each such record. The test is `a_record_that_only_a_stopped_node_has_is_put_back_although_another_was_deleted_later`.

A deletion that *no running node* ever knew of is a lost write, so its record can come back. So it is with registers that are not gossiped, such as claims on names and sign-ins: they have three copies, as objects do.

**700: until that node returns, the record counts as absent,** and a new bucket can take its name. A bucket is acknowledged only once most sites have it, so this needs most sites to be off or wiped.
The command could refuse then, but it exists to go on without them, and it names them before it asks. Answering 503 for every unknown name would let nobody make a bucket.

**672: a full node deleted the values whose rows a salvage had lost.** [Bug 21](bug-21-sound-rows-given-up.md) chose that, since the node may need their room to mend itself. It now first asks both other replicas, and lets them go only if those are sound wherever it has lost anything,
or the loss is accepted (`Cluster::can_be_mended`). The cost: while one of them is away, deletions free nothing in that node's older files. No command puts back a value whose row is gone, so this only keeps the bytes.
The tests are the last of `disk/tests/salvage.rs`, and `test_values_whose_rows_are_lost_stay_until_the_damage_is_closed`.
