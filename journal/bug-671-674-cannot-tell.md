# Bugs 671 to 674: "cannot tell" was taken for "no"

A model found all four by reading. 673 and 674 are mended, and **671 and 672 are open**.

**673: seals that could not be read counted as none.** A learner whose two sources both had such an error voted without the freeze or the fence of a shard. Such a source now says that it may have seals, and the learner waits for a listing of them.
It asks both sources, or one that is damaged beside one without seals would stop it for good. The cost: no learner enters while neither source can list its seals. The test is `a_learner_waits_for_the_seals_that_its_sources_cannot_read`.

**674: a live reference that did not parse counted as released,** and its block was freed. We know of no way to make one, since rows have checksums. It is now treated as damage: the audit mends the partition's other blocks, and frees none.
The test is `a_reference_that_does_not_parse_keeps_its_block`.

**671: a record that only stopped nodes have is dropped after `accept-loss`,** once the others have dropped a later tombstone. [Bug 20](bug-20-lost-registers.md) says why that cannot be told from a deletion, and what keeping tombstones would cost.
The command names the nodes that are off. Registers that are not gossiped, such as claims on names and sign-ins, go on from the third replica, and can lose their recent writes as objects do. The marked test is the last of `lost_registers.rs`.

**672: a full node deletes the values whose rows a salvage has lost.** [Bug 21](bug-21-sound-rows-given-up.md) chose that, since the node may need their room to mend itself. Keeping them helps only once a program can put them back. The marked test is the last of `disk/tests/salvage.rs`.
