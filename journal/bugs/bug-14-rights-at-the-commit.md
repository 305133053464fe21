# A request outlasted the key that had signed it

## How it showed

A thief sent the head of a request, and its body only after `key rotate` had ended his key. He could so put a policy, delete objects or overwrite them, minutes later.

## The cause

The key was looked up once, when the head came. An upload's bucket was too.

## The fix

`access.rs` notes each right that it finds for a changing request, so no operation has to list its own. The [last look](bug-02-given-up-requests.md) before each stamp or ballot
(`s3/src/pending.rs`) finds the key, its account and each bucket again, as a new request would. The key must still work, and account and bucket must be in service. If the key or a bucket's
settings have changed, every noted right is judged again: also that to read a copy's source, and the public access block. The signature and a form's policy are not, so their dates may pass during an upload.

The answer is 403 if nothing of the request has left the gateway. Otherwise it is 503, since an earlier attempt or another key of the batch may have taken effect, and the retry gets the 403.
A change of a register that meets its own result takes no look, so a policy that locks its author out is not refused for that. IAM's changes already judged their signer within the account's own compare-and-set.

That was not enough for a right to change the bucket's own ACL or policy. The look judges by the gateway's copy, which lacks a revocation that is in the same ballot or has only just been accepted. Whoever kept putting his own
grant so put it back, and the revocation that had been acknowledged was void. A change of settings is now also judged within its compare-and-set, by the settings that it replaces (`Call::configure`), and gets 503 if those refuse it.

## What it cost

By reading, and not measured: a change copies its bucket's record, and decodes it and its account's once more for each look. It takes no trip that a new request would not. An upload
now fails if its key expires before it ends.

What is left is the time from the look to the replicas, and the round trip in which a revocation reaches the gateway.

## Tests

`test_an_upload_does_not_outlast_its_right`, `test_nobody_gives_himself_a_right_back_while_it_is_taken_away` and `test_an_upload_outlasts_its_presigned_url` in `tests/faults/late_writes/test_last_look.py`. `test_a_request_that_was_held_back_does_not_outlast_its_key` first showed it.
