# In the overlap of a rotation the old key could not delete versions

**How it showed.** An AI tester found it. After `key rotate --overlap 7d`, a job that pruned a versioned bucket got 403 at once.

**The cause.** A key that is being replaced may change no settings, since those would outlast it. Deleting a version needs the owner's right too, and was refused with them.

**The fix.** It goes by the key's scope alone. That costs nothing, but a stolen key keeps this right for the overlap, like its others: give a stolen key none.

**Test.** `tests/faults/rights/test_overlap.py`.
