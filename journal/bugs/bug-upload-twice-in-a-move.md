# While a versioned bucket moved, one upload made two versions

**How it showed.** An AI tester found it, with no fault. A completion was repeated at another node, just after a PUT of the key there. The versions were then the upload, the PUT, and the upload again.

**The cause.** Under versioning, an attempt whose object is not there was not made, *if the upload's entry is unchanged*. A compare-and-set of that entry was the proof. But while a bucket drains, the entry is edited in the
old set and ended by a tombstone in the new one. So the compare-and-set succeeded on an upload that had ended. An abort could get 204 in the same way.

**The fix.** Whoever changes an entry that lists attempts also reads the upload's receipt, which is stored before the upload ends. If there is one, the change counts as not made, and the upload is ended.

**What it costs.** One read beside that edit, and no trip more. A first completion lists no attempts yet, and does not pay it.

**Test.** `test_a_repeated_completion_makes_no_second_version_while_its_bucket_moves`, in `tests/faults/late_writes/test_buried_swaps.py`.
