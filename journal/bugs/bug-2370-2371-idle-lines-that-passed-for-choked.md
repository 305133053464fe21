# Bugs 2370 and 2371: an idle line passed for choked

A model found both on real nodes. Beside 1% of loss, a longer route, a clock that was slewed by a second, or a stop of 12 s made four uploads in five fail, for minutes to hours.

## The cause

A queue is the one-way delay less its least ever, the base. The base rose only after four steady seconds with no loss on either node's line, and otherwise by 0.2 ms a second.
A packet's wait in the socket was subtracted only up to 1 s. The rest counted as delay in 16 bits, so 12 s wrapped to a negative delay, which became the base.

## The fix

All is in `net/src/session/delay.rs`, `losses.rs` and `net/src/waits.rs`. No packet has changed.

- **The limit of 1 s is deleted.** The subtraction wraps as the stamps do, so any wait comes out right.
- **Neither direction's queue can exceed the round trip less its least,** since the clocks cancel there. A base that says otherwise is raised at once. That mends a slew while it lasts, and any packet that seems early. A negative round trip is no sample.
- **A steady delay belongs to the route if it adds no loss.** Each direction counts its loss apart for the seconds with a queue. After 100 packets, up to 1.5 times the earlier share and two points more is "as before".

A household's traffic is still given way to. TCP's queue is not steady within 2 ms for four seconds, and a flood's queue adds loss.

| Not built | Why |
|---|---|
| Start the base afresh after tens of seconds at the least window | A timer, and a flood that lasts as long would pass for the route |
| Start it afresh at a new address | The steady rule takes some seconds there too, so it would be a second rule for one case |

**Cost.** A few additions for each packet. A steady flood that overfills a line by under 2% now passes for a route on a lossy line, as it already could on a clean one.
A household's flow with a fixed window kept 3.3 to 3.5 of 5 Mbit/s, where it had kept 3.8 to 4.1, in a model's runs on a crowded machine. Calls were unchanged, and flows like TCP's nearly so.
On a link with one packet a second beside loss, a longer route takes 100 s to be learnt, and less as soon as the link is used.

## Tests

Those of `Pair` in `delay.rs`, `nor_is_it_on_a_line_that_loses_packets`, and on real nodes `tests/faults/lines/test_lossy_lines_after_mishaps.py`.
