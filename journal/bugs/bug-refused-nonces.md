# Three refused nonces failed an order

**How it showed.** `test_another_node_takes_over_an_order_and_the_authoritys_limit_is_kept` failed once in a full run of the tests.

**The cause.** pebble refuses some good nonces on purpose, as any authority may. The library gives up after three, and the order then waited for its next turn.

**The fix.** Each step of an order is taken up to four times for that error. It costs nothing otherwise.

**Test.** `test_an_order_outlasts_an_authority_that_refuses_half_of_all_nonces`, which is slow.
