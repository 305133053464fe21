# A sound block under a damaged header was taken for absent

**How it showed.** `test_injector.py` failed now and then at seed 2, in about one run in ten. A node lacked a block by `inspect entries`, and never fetched it. Once, `doctor`
called an object lost, and one of its copies was probably sound.

**The cause.** The fix of [bug-blocks-beyond-a-restored-pack.md](bug-blocks-beyond-a-restored-pack.md) made `has` compare the record's name. With a bit flipped there, `has` said no, while `list` and `get` still
found the block. So its node saw nothing to mend, and told the others that it had no copy. If theirs were damaged or missing, they never fetched it. A folder that was a copy dropped it. No release had this bug.

**The fix** (`disk/src/blocks/pack.rs`). Where the name differs, the block's bytes are read. Only zeros are a hole. Anything else is held, and its hash decides when it is read.

**The cost.** Each `has` of such a record reads the whole block. The header stays damaged, so a new index leaves the record out, and the block is then fetched again.

**The tests.** `a_sound_block_under_a_damaged_header_is_still_held_also_in_a_copy`, and `test_the_last_copy_of_a_block_is_fetched_although_its_header_is_damaged`.

The injector can also hit both copies of a write made while a site is cut off. It now keeps a sample of what each flip hit. The test uploads an object again only if it was hit on two disks,
lies intact on none, and no node serves it.
