# An add-only key got 200 for other bytes with the same MD5

**How it showed.** An AI tester found it. The second body of a published collision got 200, and was not stored.

**The cause.** A repeated write was recognised by its size and its ETag.

**A first fix** compared checksums too, where both bodies had one of the same kind. That left bodies without one, and CRCs, which are easier to match than MD5.

**The fix.** The bytes are compared by BLAKE3. A PUT by an add-only key is hashed as it comes. A copy or a completion is first compared by its list of blocks, which are named by their hashes, and otherwise read.

**The cost.** A repeated PUT reads the object that is there, which before only an upload in other parts did. Repeating an encrypted upload in parts needs the customer's key at its completion, and otherwise gets 403.

**Tests.** `test_an_add_only_key_is_not_told_that_other_bytes_with_the_same_md5_are_stored`, in `tests/faults/clients/test_true_answers.py`.
