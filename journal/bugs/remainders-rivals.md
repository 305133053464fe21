# What became of 0.4's known faults under races and floods

Models listed the faults that the journal, the guides and the tests of release 0.4 admitted. This is how these rows ended.

| Row | What it was | End |
|---|---|---|
| A55 | Plain writes starved a completion | Marked: 56, `twelve_sites_that_keep_completing_uploads_of_one_key_all_succeed`. Beside twelve plain writers, none of 110 completions failed. Among twelve completers, 17 of 273 did |
| A55 | A swap that repair had spread without its lineage got 503 | No bug in repair: see below. What remains is marked: 57, `so_does_one_whose_gateway_stands_still_during_forty_more` |
| A55, D25 | A frozen gateway refused writes that nobody had overtaken, with 400, or blamed healthy sites | [Mended in part](bug-59-frozen-gateways.md). The rest is marked: 59, `test_frozen_gateways.py` |
| A55, A65, T8 | A far change of tags among near writers took over 6 s, and its test passed either way | Marked: 56, `a_far_change_of_tags_gets_it_within_six_seconds`, which must now show it. Its twin demands success, with writers who never pause |
| A59, U4 | Two changes of one versioned key got "held up for long" after 15 to 24 s, with a `collection_delay` of 5 s | Not examined by a run. The message and the short delay are those of issue 59, and the wait is that of 56 |
| U4 | 32 requests failed on a machine that was short of CPU | Not examined. [Bug 66](bug-66-floods-and-busy-disks.md) may have been among the causes |
| A65, T21 | A read was refused although one disk had time, and an unmarked test could fail for it | [Mended](bug-66-floods-and-busy-disks.md) |
| A65, T21 | A catch-up showed no backlog, and an unmarked test could fail for it | Mended as [210](bug-170-210-figures-that-showed-nothing.md) |
| A69 | 161 requests got `SlowDown` after a healing, while a compiler shared the machine | Not examined. A node that is short of CPU may refuse with that reason |
| A69 | Two catch-ups of 0.3 ended with an error of 0.3's lab | Not examined: both the node and the lab were those of an old release |
| D49 | Nodes stay overloaded for 10 s after a flood, and held refusals fill clients' pools | Not examined on real nodes. In the simulator a quiet member is served (`a_flood_starves_no_other_member`), and nothing is refused 5 s after a flood of twice the capacity |
| D64 | Some 16 far clients who keep making versions of one key get 503 after 20 s | Marked: 56, `so_do_thirty_clients_that_keep_making_versions_of_it` |
| T11 | A test asked for 15 changes of tags in place of 30, and its twin with a site away lost its `needs_rule` | No bug: the number is a speed. Both demand that no request fails, and the first still needs the rule |
| T12 | The model of turns proves that the older request gets its promises, and no longer that it wins | No bug: the stronger claim is false, and nothing promises it. A request that keeps losing is issue 56 |
| T23 | Marks that passed either way, and no test of 57 in the gate | Those of 56 and 57 must now fail. Those of 60, 66 and 210 have gone |
| J2 | The outside checker excused every `SlowDown` of a change of tags or of an ACL | Narrowed: only after 20 s (56), or on the terms of a conditional write (57). `test_a_change_of_tags_may_be_told_to_slow_down_only_after_its_whole_wait` |
| J3 | It excuses a conditional write beside a plain one while a site is in trouble, and a first setting of versioning | They stay, as known issues 57 and 67 |
| J5 | Random runs excuse known failures in up to 1% of requests | The four among swaps stay, and name issues 56, 57 and 60. 100 seeds with swaps met none |
| J6 | In storms no request is owed an answer, and clients of versions and locks never are | No bug for storms, which take quorums away. For those clients it is a gap in the judge that stays: their waits are issue 56, and only scenarios and the outside checker demand their success |

## Repair does not part a swap from its lineage

[We had believed that it does](../decisions/rivals.md#the-lineage). But repair goes by stamp and then by name, and a lineage has its swap's stamp and a lower name. So it comes first, or in the same page.
`so_does_one_whose_witness_is_cut_off_between_two_pages_of_repair` cuts the source off as soon as the swap has arrived, and gets a verdict.

By our reading a swap can still travel alone where a replica pulls that one key from a holder, as it does while a bucket moves. No test shows that. The README's row 57 names it.

## Why issue 56 stays

One key takes a completion about every six trips, and a version about every four. So even a perfectly fair queue passes 20 s with some 16 far clients, and [a fairer one was slower](../decisions/rivals.md#what-is-left-of-known-issue-56).
A longer limit would only move the failure into the client's own timeout. The cure is a change of protocol: a completion that may count as overwritten, and several versions in one step. Neither was built.
