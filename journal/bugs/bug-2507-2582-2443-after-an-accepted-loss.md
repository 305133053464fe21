# Bugs 2507, 2582 and 2443: after an accepted loss

A model that tested the operator's tools found the first two on real nodes, and traced the third.

**2507.** `accept-loss` keeps buckets from gossip, but an owner's buckets are known by their holdings, which are plain entries. For 10 of 16 members the bucket was served, and was missing from ListBuckets, from the quota and from `account delete`.
The review after a loss now writes the first holding of each bucket again, beside the holds of moves (`objects/src/upkeep/revival.rs`). That costs a read for each bucket whose owner's partition was lost.
The register that leads from an identity at the provider to its account is still not restored, which locked out 7 of 24 members. That is known issue 2655, in `tests/faults/rights/test_providers_tokens.py`.

**2582.** The check for older releases asked a call that 0.5 has too, and the steps that 0.5 lacks took "unknown call" for "done". So versions were hidden, and deleted ones came back. The command now refuses if a node that would go on with its entries runs 0.5, as the changelog had said.
We first refused beside any holder of 0.5. An existing test showed that to be too much: an emptied node has nothing to reconcile.

**2443** was the test's own fault. It waited until under 1 MB was stored, and three copies of one object take 600 kB. That object then rightly read whole. It now waits for under 200 kB, and asserts the same.

The tests are `test_owners_of_kept_buckets.py` and `test_survivors_of_the_last_release.py` in `tests/faults/losses/`.
