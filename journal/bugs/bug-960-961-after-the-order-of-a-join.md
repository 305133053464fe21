# Bugs 960 and 961: what the order of a join brought

A model found both on real nodes, as it tried to break [the fix of 851](bug-850-851-losses-that-remain.md). That fix stays, since it ends a loss: in the same trials the program before it lost 5, 8 and 0 old versions, and with it none was lost in six.

## 960: a join that never ended

**How it showed.** 600 versioned objects of 16 kB had been replaced, which took 40 s on the joiner's line. That line dropped after every 25 s. The join had not ended after 225 s, where it took 58 s before. A return from stand-ins did the same.

**Cause.** The first pass throws away the heads that it holds back, and the second begins only after an unbroken first.

**A cure that failed.** A head was taken at once if the replica's archive already had the version that it displaces. The join still did not end, after 106 MB, and a scenario of 851 failed, which was not traced.
Probably the copies of a burst of writes are all stamped after its heads, and so come last.

**Fix** (`table/src/repair/pull.rs`). Once a pull that has held something back breaks off, the next takes the entries as they come. It still drops last.

**Cost.** That next pull is open to 851 again, as the model's `PullsInAnyOrder` shows, and the README says so. It has no marked test of its own.

**Test.** The slow `test_joins_on_lines_that_drop.py`.

## 961: versions above an old head

**How it shows.** Two replicas are lost while the third joins, and has archived versions that are newer than its head. After `accept-loss` they are hidden, so deleting one gets 204 and removes nothing. They appear with the key's next PUT.
Of 150 that were deleted so, 13 came back before the fix of 851, and 60 with it, since the first pass now takes the archive ahead of the heads.

**It is open, and no fix was tried.** `accept-loss` could promote the newest such version of each key, or delete them all. Either is a change of protocol, and needs the model of displaced versions first.

**Test.** `test_versions_above_an_old_head.py`, marked.
