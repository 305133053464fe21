# A rotation succeeded and ended nothing

A model found it on real nodes of 774372d.

**How it showed.** `key rotate --account` succeeded, and a thief's sign-in, link and passkey went on working, for 1 to 5 of 28 accounts. They had no working access key, and the operator's node had lost a round to another change of the account.

**The cause.** `edit_keys` took equal keys for its own earlier result, and skipped the edit. Such a rotation changes no key. So its second round proposed the record unchanged.

**The fix** (`objects/src/accounts/keys.rs`). An operator's edit always runs: each recognises its own result. The shortcut stays for members, whose edits change only keys, and whose key may end itself. `edit_web` compares the part that it edits. It costs nothing.

**Tests.** The scenario `a_rotation_that_loses_its_first_round_still_ends_the_links` always fails without the fix. `tests/faults/rights/test_rotations.py` is the case on real nodes.
