# A frozen node blamed its clients and its peers

Models found these with the outside checker, which stops a gateway for 40 s.

| How it showed | Cause | State |
|---|---|---|
| An upload got 400, "The body came too slowly" | The 30 s for which a body is waited for ran on during the freeze | Mended. The wait is counted in steps of a second, and a freeze uses up one |
| A 503 called healthy sites unreachable | Only a round's timeout and the next tick noticed the pause. A task that woke before those saw 40 s of silence | Mended. Every judgement of a silence notices the pause first |
| A write got 503 although its key was last written before it, by up to 2 s | The later write that the rule guards may have its stamp from a clock that is behind | **Open** |
| So did a new key, with a `collection_delay` of seconds | A later deletion's tombstone may have been purged during the freeze | **Open** |

We found the second cause by reading, and a unit test shows it. The checker met that error once in 659,447 requests, and we did not reproduce it on real nodes. So it may have had another cause.

## Why two stay

Both refusals guard against a proxy that hides its client's end ([bug 305](bug-305-319-310-given-up-requests.md)). We weighed these cures, and built none.

| Cure | Why not |
|---|---|
| Trust the probe alone | A proxy that does not make itself known takes the probe |
| Allow less than 2 s for the clocks | A stamp clock lags by its downlink's delay, which a full line makes seconds. A later write would then be undone |
| Remember when the gateway first saw each stamp | It is exact, but only for keys that were written through this node, and every small write would pay for it |
| Keep tombstones for longer than any freeze | That is the default of one hour |

Issues 533 and 657 rest on the same comparison of ages, so they stay too.

## The cost

A body that is being waited for wakes its task once a second. Each look at a peer's health makes one more comparison.

## Tests

The unit tests `a_freeze_of_this_node_costs_a_client_one_step_of_its_time` and `no_site_looks_away_to_a_task_that_wakes_before_the_tick`. `tests/faults/late_writes/test_frozen_gateways.py` has real freezes, and marks what is open.
