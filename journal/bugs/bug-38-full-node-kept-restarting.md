# Bug 38: a read error that had passed kept a full node restarting

**How it showed.** One read of the index failed once, on a node whose index was larger than its reserve. The node restarted every 17 s for as long as it was full. A reading of 6f2fd36 found it.

**The cause.** Only a repair or a salvage took back the request for one. There was nothing to repair, and no room to salvage.

**The fix.** Without that room, a start reads every table from the disk and has RocksDB check every block. If all is sound, it forgets the error. With room it still salvages, which moves the rows
off a weak sector. If the damage is real and the room lacking, the node serves what it can, and restarts once there is room, or after ten minutes. It begins no copy with less than half the index's size free.

**The cost.** Such a start reads the index twice more.

**The tests.** `test_a_read_error_that_has_passed_does_not_keep_a_full_node_restarting`, and its quick twin `without_room_for_a_salvage_an_error_that_has_passed_is_forgotten_and_one_that_lasts_is_not`.
