# Bug 795: refused nonces failed an order of a certificate

**Found by** a model, which traced a test that failed now and then. Against an authority that refuses half of all nonces, 2 of 12 clusters lost their first order, and one its second too.

**Cause.** After three refusals in a row, a whole step was repeated. One step says of four challenges that they are ready, so it said that twice of some. Pebble answers "Cannot update challenge with status valid".
And four tries were too few for a step of four requests.

**Fix** (`certificates/src/authority.rs`). Each challenge is repeated alone, and a step has ten tries.

**Cost.** More requests to an authority that refuses every nonce.

**Test.** `test_an_order_outlasts_an_authority_that_refuses_half_of_all_nonces` now allows no error of the authority's. The refusals are drawn by Pebble, so it shows the bug only in some runs.
