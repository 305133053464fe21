# A restored backup lacked small objects' bodies, and counted as whole

**How it showed.** `tar` took a running node's files of values, and its index a little later. The restored node rejoined in seconds, and `status` said that all was safe. Two such restores and
one dead disk lost up to three quarters of the small objects, old ones too. An AI tester found it.

**The cause.** The index named files and bytes that the backup lacked. A join compares stamps, and reads no body.

**The fix.** A folder that is a copy lists its whole table of values as lost, before it records its new lineage (`cobble/src/machine.rs`). The replica then rebuilds each partition, as after a salvage: the heads are
trusted, every body is read, and the missing ones are fetched. Until then the partition is recovering. Looking only for missing files would not do, since a log has its full length from the start.

**The cost.** A folder that was merely moved reads all its values once, and each partition serves only after that.

**The test.** `test_a_backup_whose_index_is_newer_than_its_values_is_mended_before_it_counts_as_safe`.
