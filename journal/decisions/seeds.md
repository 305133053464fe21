# Scenarios that passed only with some seeds

**The problem.** A scenario's seed draws its round trips, its layout and its disks' times. Nearly any change to the product draws them anew, so a scenario that
passes only with some draws fails for somebody who has not touched it. Under fifteen other seeds, about seven of 485 failed each time. None failed by the judge's verdict.

`COBBLE_SEED_SHIFT` adds a number to the seed of every simulated world, also in the tests of `peers`, `table` and `blocks`:

```sh
for shift in $(seq 1000 1000 30000); do
  COBBLE_SEED_SHIFT=$shift cargo nextest run --release --ignore-rust-version --workspace --test scenarios NAME
done
```

## Where the system was at fault

None of these changes a format or adds a trip to a request that succeeded before.

| Scenario | Cause | Fix |
|---|---|---|
| `a_read_succeeds_while_any_one_disk_has_time` | Two disks refused before the stamp of the third replica had arrived. The read tried again only with a replica that had answered, and so gave up | It tries the one that it had asked for a stamp. Where all three are busy, that refusal comes a trip later |
| `a_request_ends_although_two_replicas_keep_failing_it…` | Time ran out while the last of many retries was a few milliseconds late, so the error said "overloaded" and named no site | A retry shows a busy replica only once it is a second late |
| `gateways_learn_to_steer_around_full_and_slow_disks` | A node timed its disk only for blocks that a gateway sent it. One that was far from the gateway made only third copies, and called itself fit | A slow sync of a third copy's reference counts too |
| `other_sites_leave_a_saturated_line…` | A saturated site answers late, which made it a suspect, and a suspect is sent a trial read every second | Not while it says that it is saturated |
| The same | Calls that the own line's queue had refused were blamed on the other sites, which that queue made look away | While the own line is full, such a refusal is an overload |

## Where the staging was

No limit has changed.

| Scenario | What some draws did | Staging now |
|---|---|---|
| `a_replica_that_has_restarted_still_knows…`, `a_fast_write_that_was_read_and_deleted_before_a_move…` | After a slow read the deletion was a fast write too, and fell into the traps meant for the writer | The traps name the writer, and the deletion's third copy is awaited |
| The second of those, `a_learner_refuses_a_stalled_write…` | The planner gave the leaver's place to the idle fourth site, and not to the new node | Idle nodes leave the layout too |
| `partitions_that_a_thief_has_moved_away…` | Partitions moved in several steps, and the first ones' moves ended before the last had begun | All move in one step |
| `an_edit_is_not_outbid_for_ever…` | A round of watermarks takes 300 ms, so two prepares sometimes fitted into one | The gateway is 800 ms away, not 200 |
| `other_sites_leave_a_saturated_line…` | Behind its queue the site was no nearer than the others, and so was spared without the rule | A third, faster line |
| `blocks_that_come_through_a_far_site…` | The two sites had 7 partitions of 256 in common, so a sixth of the blocks had no candidate in both | The gateway's site has an average number in common with the home. A second scenario keeps the first pair of sites, and counts the blocks that can lie in both |
| `more_than_a_quorum_can_take…` | See below | The first trips of two gateways are held for 1.4 s |
| `a_new_replica_takes_no_write…`, `a_new_replica_that_has_pulled_nothing_yet…` | The two replicas that stay were the nearest, so the learner was not asked | The leaver is the nearest |
| `the_version_that_an_accepted_loss_brings_back…` | The replica that was down was the one that sweeps that upload | Each is down in turn |
| `a_gateway_that_was_paused_in_a_write…`, `of_racing_creators_exactly_one_wins_and…` | None of their many runs met the order that needs the rule | That order is staged as well. The second still passed without its rule in one draw of twelve |
| `a_write_that_a_swap_overtakes…`, `a_swap_that_is_late_when_its_shard_freezes…`, four that use `without_its_writes` | A message to the furthest replica was still on its way | They wait for it |
| `a_body_that_nobody_else_has…`, `a_stray_on_an_old_disk…` | The first fill after the start pulled a write that only one replica was to have | They wait for that fill |
| `a_slow_reader_does_not_bring_back_an_expiry…` | The replica's cleared watermark had no way left to rise, so it never looked at its marker | It lags at first. One draw of thirty still passes without the rule |
| `a_read_that_meets_a_fast_write_ends…` | Over short links the read used up its attempts before the writer was let go | The links are long |
| `a_lookup_does_not_outbid_a_change…` | The lookup heard the one replica that had accepted the change | The other is nearer |
| `a_put_under_a_roomy_quota_makes_no_count…` | The bucket's daily housekeeping, which counts it, fell into the run | It waits for that hour to pass |
| `shards_come_back_to_a_home…` | 15 of 16 shards lay in the home. A site that is very near may take its place | All sites are equally far from the home |

**A burst can waste most of what the disks take.** Each replica refuses on its own what does not fit its queue. When three gateways that are replicas send 3,000 writes each in the
same instant, each queue may fill with different writes. In one draw of fifteen only 421 reached two replicas, and the rest were told to slow down. Over three equal links of 200 ms it was 650 to 740 in each of six draws.
That is not mended, and the scenario's first staging is kept as a known issue.

## Draws that do not need the rule

About a dozen scenarios passed without their rule, or never came to it, in one or two of fifteen draws. Why has not been traced for each. `needs_rule` now goes on to another draw then,
up to 32 in all. Each must pass as the code stands, so no failure is tried again, and one must fail without the rule.

The limit was four at first. A scenario that needs its rule in a third of its draws then failed under one shift in five, and at `149164c` two did so under the first shift that we tried.
With 32 that is one in 400,000. Draws are made only until one needs the rule, so this costs time only where a rule is not needed at all.

## Still open

Each is marked as a known issue that shows on some draws. The mark accepts only this failure, and the judge still gives its verdict.

| Scenario | How it fails |
|---|---|
| `a_bucket_moves_under_fifty_creations_a_second`, `of_racing_creators_exactly_one_wins_in_every_stage…` | In one draw of fourteen a creation got 503, "the bucket moved to other shards". In the first every node was well, and it had waited 9 s |
| `a_burst_through_all_three_replicas_at_once…` | See above |
| `overloaded_disks_refuse_a_read_within_a_second…` | In two draws of thirty a refusal took just over a second, and once 1.2 s. Over links of up to 200 ms, `a_read_is_one_seek…` still demands less than one |

`a_write_takes_a_slightly_longer_trip…` once sent a body another way. That has not been traced, is not marked, and did not recur in thirty draws.
[random-streams.md](random-streams.md) goes on from here.

## Ten shifts before release 0.4

At `149164c` we ran the simulator's 1,085 tests under the shifts 41001 to 41010. Each shift failed one to four of them, and none by the judge's verdict.

| What failed | Shifts | Cause | Now |
|---|---|---|---|
| A layout was not equal to its own decoding | 8 | A move back to the owners left two stand-ins in another order | Mended |
| Three scenarios did not need their rules | 6 | Four draws were too few | 32 draws |
| A read beside a queued site took 275 ms | 1 | The bound lay inside the fake network's jitter | The bound follows the jitter |
| A far change of tags among 30 near writers took over 6 s | 2, and 10 of 60 others | See below | Known issue 56 |
| A catch-up showed no backlog halfway | 1 | It had just finished one of two partitions. We suppose that it had not surveyed the other | Known issue 210 |
| A read was refused although one disk had time | 1 | Not traced. We suspect the budget for retries | Known issue 66 |
| 500 reads took 527 seeks, against a bound of 525 | 1 | Not traced | It still fails under 41010 |
| An heir found no block, or did not get every partition whose blocks it had found | 1 | Steering had given the dead node no blocks | The scenario kills a node that has some |

**The far change.** Its promise makes some plain writes late. Those go first, and their accepts set back the count of vain turns, after which plain writes would have waited for it.
So we counted vain turns for each request, on the branch `vain-turns-of-each-request`. With limits of 4, 2 and 1, it still took over 6 s in 11, 6 and 3 of 40 draws. That count is not the whole cause, and we left it as it was.

## Shifts before release 0.5

No limit has changed. One failure was the system's: [bug 901](../bugs/bug-900-901-waits-in-moves.md).

| Scenario | Failed in | What those draws did | Staging now |
|---|---|---|---|
| `a_bucket_that_is_made_again_first_clears…` | About half | The part's third copy fell into the trap, so the gateway died before it had deleted anything | It waits for that copy. The trap also outlasts the crash, or erasures that were on their way made the rule needless |
| `a_site_that_an_interrupted_apply_announced…` | 8 of 40 | A near voter decided the layout before the announcement had reached the far site | The crash comes as soon as either voter has heard |
| The three that use `catching_up_is_cheap` | 5 of 100 | The trap held the first source's pages for 30 s, so the other rightly took over, and compared again | No source gives way in these three. The other scenarios of cost keep that rule |
| `that_shortcut_finds_an_outage…` | 1 of 30 | Comparisons that the trap had held were out of date, so the two whole replicas looked for gaps as well | They are lost, not held |
| `a_move_ends_although_disks_hold…` | 1 shift seen | In all 32 draws the disk let the last copies in at once, so the rule was never needed | That run stays. A second, with less room, needs the rule |
| `that_holds_for_longer_than_fast_writes_are_remembered` | 1 of 100 | A write was hedged to the replica that was to be left out, and its confirmation arrived first. The read took a second trip | Another key takes the place of a hedged one, at most twice |

## The last runs before release 0.5

- The shift 64101 of 95b86133 failed one scenario of `locks`, whose staging was at fault. [Bug 932](../bugs/bug-932-rows-that-come-at-once.md) still fails one under about 1 shift in 20. Ten clean shifts have **not** been shown.
- Of 200 new random runs with `--absence` at 730464af, the seed 660193 failed. All clocks had jumped, and a join token for ten minutes was refused at once. By its log that is known issue 790. 200 each with `--deaths` and `--versions` passed.
- `test_a_failing_disk_gives_no_wrong_answer_and_is_mended[2]` failed once in the gate, on a crowded machine, and passed 12 runs of 12 afterwards. It is **untraced**. After faults on all three disks, one folder counted as a copy,
  all three nodes were recovering, and `doctor` asked for an operator. The logs did not show two nodes that had lost rows, which alone would excuse that. No wrong answer was given.
- In the same gate, a PUT of `test_a_request_that_was_given_up_undoes_no_write_that_is_under_way_when_it_wakes` got no answer in time. That too passed 12 of 12, and is untraced.

## A planted bug that few seeds show

After the changes to lines, moves and gossip, the remembered seed 1189 no longer showed the lack of `stamp_above_what_was_heard`, and none of the 2,000 that the test then tries did. The stamp clock makes that rule matter very seldom.
Among about 720 further odd seeds, 3443 gives a stale read without the rule, and passes with it. The next change of messages may lose it again. Search with `cobble-sim run --without RULE --first N`, or give the random runs a fault that needs the rule more often.
