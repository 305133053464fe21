# A forged export was restored, and an export forgot deleted accounts

Bugs 2328 and 2508 were found by models, on real nodes.

## 2328: whoever could write to an export chose what a restore took

A body and its ACL were changed, and the hashes above them made anew. The restore exited with 0, and strangers got the forged bytes. Only the accounts depended on the passphrase.

**Each run is now signed** with a key from the passphrase (`export/src/signature.rs`). The signature is a file of its own, so older releases still read the run. Three things had to hold besides.

| The forger | What stops it |
|---|---|
| Deletes the signature | The encrypted accounts end with a line break, which says that there must be one. Their JSON can take no new field |
| Waits for the next run to take his rows over, and sign them | A run signs only on top of a signed run or checkpoint. Otherwise it warns, until an operator vouches with `--adopt` |
| Takes the accounts out of the manifest | No accounts are restored, and the next run is not signed |

I first meant a run to refuse an unsigned base, or to write it all again. But a run with `--no-accounts` looks just like a forged one, and a nightly job beside an hourly one of that kind would then stop, or rewrite everything each night.

**It costs** three more Argon2 hashes of 64 MiB in a run. A run that goes back to one with `--no-accounts` needs `--unsigned` to be restored with the passphrase.

**It leaves** a forger free to delete runs, and so to put an older one in front (known issue 2647). One who has kept accounts from before signatures can use those until the passphrase is changed. `--new-passphrase` cannot check the run before it, and signs what was forged (2646).

## 2508: a second restore left a deleted account open

A run took its deleted accounts from gossip, which forgets them after an hour or two. Now it also keeps the last run's, and asks the register about each account that has gone since. A run with `--new-passphrase` cannot read the last one's, and begins the list anew (known issue 2645).

## Tests

`tests/test_export_signatures.py`, and `test_what_was_deleted_hours_before_a_run_is_known_to_be_deleted` in `tests/test_export_after_a_disaster.py`.
