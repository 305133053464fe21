# What was left of loosened tests and untraced failures

Models listed these for release 0.4. A model that had changed none of those tests then read each against the present code.

## Tests and judges

| Row | What it was | End |
|---|---|---|
| T1 | The test of a rolled-back image lost its mark | Marked again: 25, in `test_restores.py` |
| T2 | So did that of a lying disk | Marked again: 72, in `test_power_cuts.py` |
| T3 | A test demanded that deleted objects come back | It demands the opposite again, marked: 120 |
| T4 | The test of a thief's move was deleted | Back, and marked: 71, in `test_theft.py` |
| T5 | A scenario demanded that a thief makes keys | It demands the opposite again, marked: 15 |
| T6 | The test of short waits behind a proxy was deleted | `test_proxies.py` and `test_http_proxies.py` have them, marked: 530 |
| T7 | Two models of stand-ins let each move wait for the last, and a broken variant was deleted | **Still weaker.** They had not finished in their first form, and we did not try again. No model shows that the second mirror is needed |
| T9 | `needs_rule` looks at 32 draws, not four | As strict: each draw must pass with the rule, and a lost rule still fails the test. CONTRIBUTING.md is corrected |
| T16 | A bound on a read allows a tenth for jitter | As strict: the near site's bound fell from 75 to 65 ms. The far one's rose from 275 to 285, and a wrong choice takes 800 |
| T17 | The nearest site may get 60 blocks on long links, not 50 | Looser, and kept. 50 still holds on links of up to 250 ms, where the rule is needed. It bounds balance, and no answer |
| T18 | About twelve scenarios were staged anew | As strict: they add waits and remove no assertion. Jitter only adds time, so rounding down hides no trip. A world without a layout has no verdict to test |
| T19 | The seeds that find planted bugs were picked anew | No bug: a seed is only tried first, and the test fails unless some seed finds the bug |
| T22 | Marks with `by_chance` pass either way | Those of 60, 156 and 199 are gone. **Nine newer marks are of that kind,** and were not staged anew |
| T24 | Two tests of lines are `should_panic` | The marks hid three further cases and all bounds on use. Those are now asserted apart. Two of those cases fail too, and are marked: 130 |
| T25, U3 | Tests of neighbours and revocations bound waits in real time, and one failed on a busy machine | Unchanged, since the wait is the bug. Its control has failed too, so the policy is not the cause. **It can still fail under load** |
| T26, U7 | Each of ten shifts failed some tests, two of them untraced | **Open:** the whole gate was not run under new shifts. The test of seeks passes under 41010 and eight more. That of an heir failed under 41009 until other changes drew it anew, and is still untraced. Two catch-up scenarios failed under 7000 by 791, and one under 1000, where it waited for a counter that stayed short although the replicas were equal. Both now pass |
| T27 | Seven of Ceph's tests are expected to fail | No bug: there Cobble follows Amazon. The suite was not run again |
| T28 | Large models run only in `--long`, which had no `--deaths` | It now has `--deaths` and `--absence`. Tests that need root are still skipped without it |
| J1 | A write without an answer could replace any later one | Mended in `history.py`, which has both bounds of 310. The simulator has the longer one. **Still unbounded:** its conditional and versioned writes, its repeated completions, and the lab, which checks only linearizability. One deletion still explains many absences in this rule |
| J8 | The lab excuses failures at a cut or choked site, and a void run's waits | No wrong answer is excused. But **the lab does not check that a choked site serves its own members,** and `--load-only` checks no convergence |
| A58 | The judge flagged answers in two runs on many machines | Cannot be traced: [the records are gone](bug-29-flagged-answers.md), and we have one machine |
| A63 | The judge's search gave up on two keys | No excuse: both judges in this repository report that as a failure. Those two keys have no verdict |
| A64 | A judge overlooked that a broken-off change of tags can make an object due | A false alarm. Ours does not raise it: `test_a_change_of_tags_that_was_broken_off_explains_an_expiry` |
| A67 | Three paused nodes died without a word | Probably [the end of the shell that started them](../decisions/test-gate.md). Not proven for that run |
| U8 | A test of recovery failed at a load over 100 | Not examined: the list does not name the test |
| U9 | An order of a certificate failed in one run of five | Mended as [795](bug-795-refused-nonces.md) |
| U15 | A scenario passed without its rule under 2 of 30 shifts | No bug: under eight shifts it needed the rule within three draws |

[Dropping 0.3](../decisions/dropping-0.3.md) took the test from one rule that still ships, `write_waits_out_a_lead`. `leads.rs` needs it again. The test that replaced that of `oldest_proposer_goes_first` does not switch its rule off.

## Speed, and runs on many machines

These are by reading alone. No run on many machines could be repeated.

| Row | What it was | End |
|---|---|---|
| A35, D58 | A panic in another node's call ends the process | Unchanged, and meant. No such input is known, and we did not search for one. The suspension that a dead node leaves is marked: 408. The interrupted expiry pass was not examined |
| A70 | Four figures got worse in 0.4 | Speed. Not traced |
| D61 | 120 old desktops failed 2 to 4% of requests at the peak | Capacity. The README's limits say so. Not repeated |
| D66 | A site whose line is too slow refuses its members | Likewise |
| D70 | Real power cuts and the soak were last run before 0.3 | Still unchecked, as docs/promises.md says |
| D71 | A healed site needs 40 minutes on 20 Mbit/s | Speed: that is the time of 6 GB on that line |
| D72 | The full size has never run | Still so, as docs/promises.md says |
| D73 | The half hour of stand-ins was arithmetic | docs/failures.md now calls it an estimate |
| D74 | "Home lines carry the whole peak" rests on runs in slow motion | The README no longer says it, and docs/benchmarks.md only of fast nodes. Not repeated |
| D75 | The outside checks had at most nine nodes | Still so, as docs/promises.md says |
| D77 | Six known issues had become assumptions | All are listed and marked again: T1 to T6 |
| U5, U6 | 4, 19 and 50 requests failed on 120 nodes with one dead | Not traced, and not repeatable here. They may be bugs |
| U10 | A shrunk run on one continent failed 81,218 requests | Not traced or repeated |
| U11, U12, U13 | Requests failed on starved processors | The README's limits say that such nodes refuse requests. Not traced |
| U14 | A choked site's clients had 113 failures, and 41 before | One run each shows no difference. Not repeated |
