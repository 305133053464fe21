# `key rotate --all` left out accounts that its node had not heard of

**How it showed.** On a node that had just returned or joined, the command rotated some accounts or none, and succeeded. After a theft, the thief kept the other keys.

**The cause.** It took the list of accounts from that node's gossip map. No register can tell of a name that nobody asks for.

**The fix.** The command first has its node pull from a majority of the sites (`POST /v1/catch-up`): in each from a node that is [caught up](bug-13-returning-node.md), or else from all. If that fails, it rotates nothing and says why.
Making an account now succeeds only once a majority of the sites has heard of it, so the two meet.

`account list`, `key list` and `bucket list`, by which operators look for what a thief has left, do the same. If it fails they still print, and say that the list may be incomplete.
`certificate renew --all` was sound already: it changes one register, which every later order heeds. `account delete` lists the account's buckets by quorum.

**What it costs.** Two round trips more for each of those commands, by the code. `key rotate --all` needs a majority of the sites.

**Tests.** `test_a_node_that_knows_no_account_yet_does_not_claim_to_have_rotated_all_keys` in `tests/faults/rights/test_returning.py`, and the scenario `catching_up_on_demand_brings_every_account_or_fails`.
