# A Deny that could never apply was accepted

**How it showed.** PutBucketPolicy answered 204 to a Deny with an account's name as its principal, a misspelt action, another bucket's name, or the bucket's own ARN for an action on objects.
Its author believed something closed that stayed open. Release 0.2 has the bug.

**Cause.** A policy was checked for its syntax alone, and each of these is well formed.

**Fix.** When a policy is put, each Deny is checked against its bucket (`s3/src/rules/policy_denials.rs`). Every principal must be an account, every resource must lie in the bucket, and every action must
match one that requests are judged by, on one of those resources. A condition that needs a prefix needs a listing, and no list may be empty. Each item is checked, and not only the statement as
a whole, since one slip in a list leaves as much open. An Allow is not checked: one in vain opens nothing, and Ceph's suite puts some. Stored policies are read as before.

**Cost.** A Deny of an action that Amazon has and Cobble lacks must be taken out, as must one for a deleted account. An account that the node has not heard of costs a lookup. No format changes.
Conditions that contradict each other are not noticed, nor is a mistyped folder, which could come to exist.

**Tests.** `test_a_deny_that_can_never_apply_is_refused`, `tests/test_s3_denials.py`, and the unit tests beside the check.
