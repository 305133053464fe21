# An add-only write got 503 beside a deletion

**How it showed.** A model found it in release 0.4. An add-only key sent the bytes that a key held, while the owner deleted that key. Either order gives 200, and it got 503.

**The cause.** Such a write has three steps: it is refused because an object is there, reads that object to compare the bytes, and stores it again to bury failed writes.
If the object went between two steps, the request had no way on, since its body was gone. Copies and completions gave up at the same place.

**The fix.** The write begins again, for up to 20 s. A draft whose condition has failed now keeps its body or its blocks (`Draft::try_to_commit`).

**What we weighed.** Answering 200 by the object that the first step met is shorter, and unsafe. The deletion may be one that had failed earlier, and it would then undo an acknowledged write.

**The cost.** None without the race, but for one more copy of a long upload's list of blocks. A body of one block is sent again at each attempt.

**Tests.** `test_so_is_every_other_kind_of_add_only_write` has three sizes, a copy and a completion. `test_an_add_only_put_is_answered_although_the_owner_deletes_its_key` first showed it.
