# Every rule, and the scenario that fails without it

**The problem.** Most of what keeps Cobble right is a condition of one line, which looks redundant and breaks nothing
obvious when it goes. So each is a named `mutation::rule`, and `needs_rule` runs its scenario twice: it must pass, and then fail
without the rule. This page goes through the invariants and traps of [the architecture](../docs/ARCHITECTURE.md), to
show which have such a scenario. The scenarios are in `testing/sim/tests/scenarios`; `grep -r '"RULE"'` there finds one.

A rule marked † mends a counterexample that a model produced before the code existed. A dash means that there is no line
to take out, because the wrong way would be code that we do not have. The scenario then only shows the promise kept.

## Reading and writing

| Must hold | Rule | Scenario |
|---|---|---|
| A write is on two replicas before it is acknowledged | `two_copies` | `an_acknowledged_write_survives_the_loss_of_its_gateways_site` |
| They are in two sites, also before a layout follows a machine | `write_leaves_its_site` | `two_replicas_that_say_they_are_in_one_site_save_no_block_and_no_entry_alone` |
| Also before the gateway has heard of that | `carried_voter_names_its_site` | `nor_do_they_before_gossip_has_told_the_gateway` |
| A stamp passes all that was heard, whatever the clock says | `stamp_above_what_was_heard` | `a_later_write_wins_although_every_clock_has_jumped_back` |
| A failed write undoes no later one | `stamp_clock_never_goes_back`, `start_passes_the_reservation` | `nor_once_all_clocks_have_been_set_back`, `nor_after_a_blackout_of_the_other_sites_that_leaves_their_clocks_slow` |
| Its stamp has witnesses before it leaves | `stamp_is_covered`, `fast_write_is_covered` | `nor_when_its_gateway_alone_has_seen_most_clocks_ahead` |
| Also among its replicas | `replicas_are_witnesses` | `nor_when_most_sites_have_seen_that_and_the_later_gateway_is_cut_off_from_them` |
| A node speaks only for the mates that it has heard | `heartbeat_names_the_mates` | `nor_when_two_replicas_have_missed_it_and_their_mates_have_not` |
| A lease and an error's hold go by the key's replicas too | `lease_follows_the_replicas`, `hold_follows_the_replicas` | `nor_when_only_half_of_each_sites_nodes_have_heard_of_it`, `nor_when_the_later_gateway_was_in_step_with_a_replica_that_has_just_been_told` |
| The hold outlasts a write that is dropped | `dropped_write_passes_on_its_hold` | `nor_when_its_gateway_drops_it_at_any_point` |
| A later gateway has heard them | `stamp_clock_is_shared`, `gateway_without_a_lease_asks` | `nor_when_the_later_gateway_has_missed_that` |
| An answer that is too slow to prove the time gives no lease | `slow_answer_gives_no_lease` | `nor_when_the_later_gateway_has_heard_of_it_over_a_slow_line` |
| A jump of the stamp clock ages nothing | `jump_ages_no_entry` | `a_jump_of_the_stamp_clock_makes_no_entry_look_old` |
| No watermark stays ahead of it | `stamp_clock_passes_own_watermarks` | `the_stamp_clock_passes_watermarks_that_an_older_release_left_ahead` |
| One wrong clock dates no stamp and refuses no request | `median_clock` | `one_wrong_clock_dates_neither_stamps_nor_requests` |
| A jump of most clocks erases neither the time nor an object | `steady_time` | `the_steady_time_outlives_jumps_of_all_clocks_and_restarts_of_all_nodes`, `clocks_that_all_jump_ahead_expire_nothing_and_abort_no_upload` |
| A node that has just started judges no date by its own clock | `dates_wait_for_other_clocks` | `a_node_that_starts_with_a_wrong_clock_judges_no_date_by_it` |
| Of two clocks, the steady time picks the right one | `steady_time_breaks_a_tie` | `one_wrong_clock_of_the_two_that_are_left_ends_nothing_early` |
| But not against what most clocks last said | `tie_undoes_no_jump` | `clocks_that_were_set_right_do_not_go_back_when_one_of_them_leaves` |
| Nor on one site's word | `tie_undoes_no_jump` | `a_node_that_restarts_beside_a_clock_that_has_crept_back_revives_nothing` |
| A jump outlasts the absence of a site that made it | `absence_undoes_no_jump` | `clocks_that_were_set_right_do_not_go_back_when_one_of_them_leaves`, `nor_does_a_clock_that_was_left_ahead_then_expire_objects_early` |
| Nothing is removed on one clock's word against another's | `removal_waits_for_most_clocks` | `not_even_when_it_has_restarted_and_forgotten_the_clock_that_left` |
| An upload in parts is known by its date while stamps lead | `upload_notes_the_lead_of_stamps` | `an_upload_in_parts_is_known_by_its_date_while_stamps_are_ahead` |
| A fresh start by a node of 0.5 misleads no gateway | `fence_may_mean_a_fresh_start`, `upload_fails_a_fresh_start`, `dropped_set_answers_nothing` | `a_gateway_follows_a_fresh_start_that_it_has_not_heard_of`, `a_fresh_start_loses_no_write_that_races_it` |
| One clock dates nothing back | `date_heeds_the_later_clock`, `doubtful_stamp_is_no_date` | `one_of_the_two_clocks_that_return_from_a_blackout_dates_nothing_back`, `nor_does_a_clock_that_has_crept_back_while_a_site_is_away` |
| Not even after the other has restarted | `restart_takes_back_no_date` | `not_even_if_the_only_other_node_then_restarts_and_takes_its_time`, `nor_if_the_node_whose_clock_has_crept_restarts_after_that` |
| Nor does it stamp anything in the past | `time_heeds_the_calendar` | `a_node_that_starts_with_a_slow_clock_while_a_site_is_away_stamps_nothing_in_the_past` |
| No clocks bring an expiry forward | `rules_wait_for_the_proven_time` | `clocks_that_are_ahead_expire_nothing_early_after_a_blackout`, `clocks_that_are_slewed_ahead_bring_no_expiry_forward` |
| Nor does confirming the time | `confirmed_time_ages_nothing_newer`, `confirmed_time_is_the_operators` | `confirming_the_right_time_expires_only_what_is_older_than_the_blackout`, `a_time_that_the_operators_clock_does_not_show_is_not_confirmed` |
| It ends the delay however soon it comes | `confirmation_awaits_the_blackouts_note` | `so_it_does_in_the_first_moment_after_the_blackout` |
| Not by dating back either | `no_date_before_the_proven_time` | `clocks_that_are_all_behind_make_nothing_expire_early_once_they_are_set_right` |
| Retired sites do not stop the calendar | `calendar_counts_the_layouts_sites` | `rules_lose_no_time_once_half_of_the_sites_have_retired` |
| No clocks revive a URL or a key | `what_ran_out_stays_so` | `clocks_that_go_back_in_a_blackout_revive_nothing` |
| Nor do a few minutes that a blackout loses | `refusal_waits_for_the_calendar` | `what_was_refused_stays_so_when_clocks_lose_some_minutes_in_a_blackout` |
| Confirming the time revives no key | `confirmed_time_takes_back_ends` | `confirming_the_time_gives_no_key_more_life_than_it_had_left` |
| Nor an old key that got its end under wrong clocks | `end_notes_when_it_was_set` | `nor_does_it_revive_an_old_key_that_got_its_end_meanwhile` |
| And no invitation | `confirmed_time_ends_untimed_invitations` | `nor_does_it_revive_an_invitation` |
| One page of a listing costs little | `listing_ends_early`, `page_is_bounded_in_bytes` | `one_page_fetches_a_bounded_number_of_bytes_however_many_long_keys_were_deleted` |
| Deleted keys cross no line | `listing_skips_dead_runs` | `deleted_keys_and_delete_markers_cross_no_line` |
| But only those on which the replicas agree are skipped | `dead_run_is_agreed` | `a_deletion_that_only_one_replica_holds_is_written_back_and_not_skipped` |
| A remembered run hides no key | `change_forgets_its_run` | `a_second_listing_recalls_runs_and_still_finds_a_key_that_was_stored_among_them` |
| A listing that overtakes deletions misses no key among them | `listing_fills_its_gaps` | `a_listing_overtakes_keys_that_are_deleted_in_order_and_misses_none_among_them` |
| A row crosses a line as a hash | `far_replica_sends_hashes` | `a_page_of_keys_brings_only_hashes_from_other_sites` |
| But no hash hides a row | `sketch_ends_at_an_unknown_item` | `a_key_that_the_gateway_knows_only_by_its_hash_is_listed`, `a_key_that_one_replica_holds_as_deleted_is_not_skipped` |
| Few shards send each folder | `found_folders_are_not_sent_again` | `each_folder_is_sent_by_few_shards_and_none_is_missed_even_if_no_replica_is_told_of_them` |
| Long jobs are quick, and hold up no other | `long_jobs_go_in_bulk`, `long_pass_steps_aside` | those of thousands of objects in `large_buckets.rs`, `a_small_bucket_expires_while_long_passes_are_held_up` |
| Deletions share only a look at their notice that began after their ballots | `shared_look_begins_after_the_ballot` | `nor_one_whose_first_trip_was_held_up_while_the_rest_of_its_batch_went_on` |
| A move fails no swap that met its freeze | `old_set_outlasts_its_swaps` | `no_change_of_an_acl_fails_while_its_bucket_moves_over_the_longest_links` |
| Hints free blocks soon, and the sweep frees the rest | `sweep_follows_hints`, `sweep_checks_every_reference` | `hints_alone_free_the_blocks_of_deleted_objects_and_so_does_the_sweep_alone` |
| A run of them ends at a damaged range | `dead_run_ends_at_damage` | `a_run_is_listed_though_two_replicas_are_damaged_at_different_names` |
| And the next goes on inside a folder | `marker_resumes_within_a_prefix` | `pages_that_end_among_deleted_keys_leave_out_no_key_and_no_folder` |
| An object expires under whatever stamp it has | — | `an_object_expires_although_conditional_writes_were_refused_for_it` |
| A block is sent again however late its call fails | `retries_count_from_the_failure` | `a_gateway_that_was_frozen_for_five_seconds_sends_a_block_again` |
| Nor one that its node has not yet compared | - | `a_replica_that_has_heard_no_other_clock_yet_dates_nothing_back` |
| A few wrong clocks found no steady time | `steady_time_begins_with_most_sites` | `a_few_wrong_clocks_that_are_first_back_from_a_blackout_leave_no_time_behind` |
| What is not synced is no copy | `sync_before_reply` | `a_write_that_is_not_yet_synced_counts_as_no_copy` |
| A read gets its answer onto a quorum first | `write_back` | `a_version_that_one_read_returned_is_returned_by_every_later_read` |
| So does a listing | `write_back` | `what_a_listing_showed_a_later_read_returns` |
| A failed write is never undone | `never_undo` | `an_overwrite_that_fails_leaves_the_old_version_or_the_new` |
| † Nor is it sent again under a higher stamp | `never_restamp` | `a_write_that_was_seen_and_deleted_does_not_come_back_when_its_gateway_gives_up` |
| † A fast write takes a new stamp only once nobody can read it | `abort_before_restamping` | `a_fast_write_that_was_read_and_then_deleted_does_not_come_back` |
| Two replicas that held a fast write prove it valid | `two_holders_are_a_quorum` | `a_fast_write_that_two_replicas_have_held_is_acknowledged_though_neither_remembers_taking_it` |
| Also when they answer in turn | `first_holder_is_remembered` | `an_abort_that_hears_of_two_holders_one_after_the_other_ends_the_write` |
| Or when one of them took it | `taker_is_a_holder` | `a_replica_whose_acceptance_was_not_heard_still_counts_as_a_holder` |
| The copy of a fresh fast write is pending too | `copy_of_a_fast_write_is_pending` | `a_write_in_a_move_does_not_come_to_need_a_replica_that_falls_silent` |
| A gateway does not take its own pause for the replicas' silence | `own_pause_is_no_silence` | `a_gateway_that_was_paused_in_a_write_hears_its_quorum_out_with_a_site_away`, `a_gateway_that_was_paused_waits_for_answers_that_it_reads_only_a_moment_later` |
| A read takes the writer's word of any fast write that it has met | `read_listens_for_every_fast_write` | `a_read_ends_on_the_writers_word_of_any_fast_write_that_it_has_met` |
| A fast write below the closed watermarks waits for every refusal | `closed_out_fast_write_awaits_every_refusal` | `a_fast_write_below_all_closed_watermarks_is_given_up_although_one_refusal_comes_late` |
| Also when it is the gateway's time that is behind | `closed_watermark_is_judged_by_the_fast_write` | `so_is_one_that_is_below_them_because_its_gateways_time_is_behind` |
| A join casts no doubt on keys that it did not bring | `absent_key_has_no_past` | `a_join_that_brought_a_stamp_from_the_future_casts_no_doubt_on_new_keys` |
| Also after a replica has restarted | `remember_replaced_fast_writes` | `a_replica_that_has_restarted_still_knows_of_the_fast_write_that_a_deletion_replaced` |
| Also when a learner has taken the fast write as new | `early_fast_write_has_no_past` | `a_fast_write_that_was_read_and_deleted_before_a_move_does_not_come_back_after_it` |
| One replica's word ends a read only if it is the writer's | `only_the_writers_word_is_final` | the model in `testing/proofs/src/fast_writes.rs` |
| That word carries the seal that the writer met | `confirmation_reports_seal` | `a_read_that_straddles_the_deletion_shows_no_fast_write_that_came_after_it` |
| † The entry and the resolved watermark in a reply are of one moment | `entry_and_watermarks_from_one_snapshot` | `a_replica_that_purges_while_it_reads_does_not_answer_with_its_earlier_resolved_watermark` |
| A read never joins a query that left before it | - | `a_read_does_not_share_the_answers_of_one_that_left_before_it_began` |
| A listing merges tombstones before it drops them | `list_merges_tombstones` | `a_listing_hides_a_key_whose_deletion_one_replica_missed` |
| It shows nothing past the lowest cut of any reply | `list_stops_at_lowest_cut` | `a_listing_skips_no_key_behind_tombstones_that_fill_one_replicas_page` |
| It shows a common prefix only for a live key | `list_merges_tombstones` | `a_common_prefix_is_not_shown_for_a_deleted_key` |
| And always, even if the key of the same name is deleted | `tombstone_is_no_common_prefix`, `prefix_outlasts_the_tombstone_of_its_name` | `every_listing_shows_a_folder_whose_own_key_is_deleted`, `every_listing_shows_every_folder_while_its_bucket_moves` |
| A proposer that keeps losing goes before younger ones | `oldest_proposer_goes_first` | `a_far_proposer_gets_its_turn_where_acceptors_keep_none` |
| Replicas let the oldest request go first, also where ballots are ahead of the clock | `oldest_ticket_goes_first` | `six_sites_take_turns_at_a_register_whose_ballots_are_an_hour_ahead` |
| A node's changes of one register share a ballot | `changes_share_a_ballot` | `twenty_changes_through_each_of_twelve_sites_all_take_effect_in_one_order` |
| So do a site's | `site_shares_a_ballot` | `changes_through_120_nodes_at_once_all_succeed` |
| A rider's result is that of a chosen ballot | `rider_heeds_only_its_last_ballot` | `a_change_that_rides_in_two_ballots_gets_the_result_that_it_saw_last_only_if_that_was_chosen` |
| A change takes effect at most once | `change_takes_effect_once` | `a_change_that_was_read_and_replaced_does_not_come_back`, and the model `changes_once.rs` |
| A register keeps its promises | `promises_are_kept` | `a_claim_that_was_overtaken_between_its_two_trips_loses` |
| An operator's change goes before any number of members' | `urgent_change_jumps` | `a_thief_who_changes_keys_through_sixty_nodes_keeps_no_key_from_being_revoked` |
| Also before those of its own node | `urgent_changes_queue_apart` | `a_revocation_does_not_wait_for_a_thiefs_slow_changes_through_its_own_node` |
| A lookup finds its way around a partial cut | `lookup_is_forwarded` | `a_node_that_reaches_one_other_site_obeys_good_keys_and_no_revoked_one` |
| A lookup finishes a half-made change before it returns it | `lookup_finishes_changes` | `a_half_made_change_that_one_lookup_saw_is_seen_by_all_later_ones` |
| A value that repair has copied past a promise is not thereby chosen | `copy_past_a_promise_is_no_vote` | `a_lookup_returns_no_value_that_repair_has_copied_past_a_promise`, and the model |
| Lookups share a ballot only for one value, and only once a quorum has promised it | `finishing_ballot_names_its_value`, `finishing_ballot_needs_its_promises` | the model in `testing/proofs/src/registers.rs` |
| A value that is known to be chosen is returned whatever has been promised since | `lookup_passes_a_change` | `a_dead_proposers_promise_holds_up_no_lookup_of_a_gossiped_value` |
| A lookup does not outbid a change that may be alive | `lookup_waits_for_a_change` | `a_lookup_does_not_outbid_a_change_that_is_between_its_two_trips` |
| Unless changes keep beginning and never end | `overdue_lookup_goes_first` | `changes_that_are_begun_and_given_up_without_end_do_not_stall_a_lookup` |
| A node runs few lookups of one register at a time | `lookups_are_shared` | `a_node_runs_only_a_few_lookups_of_one_register_at_a_time` |
| Callers who leave do not use up those few turns | `shared_lookup_outlives_its_caller` | `strangers_who_each_leave_just_before_their_answer_do_not_stall_a_lookup` |
| A lookup shares only the answer of one that began later | `shared_lookup_began_later` | `a_lookup_never_shares_the_answer_of_one_that_began_before_it` |
| Reads that meet a dead deletion do not fight over the bucket | `one_read_fails_a_deletion` | `a_crowd_of_reads_that_meet_a_dead_deletions_seal_does_not_fight_over_the_bucket` |
| Uploads that begin together share one quota | `uploads_reserve_their_room` | `through_one_node_a_quota_holds_however_many_uploads_begin_together` |
| A restart gives no new room | `last_room_needs_a_count` | `a_restart_gives_no_new_room_and_a_deletion_does` |
| A replica that is behind takes no room | `disputed_count_asks_the_third_replica` | `a_replica_that_misses_deletions_is_outvoted_in_a_count` |
| A bound refuses no upload | `quota_refuses_by_an_exact_count` | `deleting_makes_room_while_one_replica_is_behind_and_another_away`, `deleting_makes_just_as_much_room_amid_a_stalled_move` |
| What no listing shows takes no room | `hidden_entries_take_no_room`, `walk_ends_with_any_change`, `walk_leads_to_the_leftovers` | `a_deleted_version_takes_no_room_although_its_gateway_has_died`, and others in `freed_room.rs` |
| An old count refuses no upload | `quota_refuses_by_a_fresh_count`, `written_buckets_are_counted_apart` | the two `an_account_with_many_buckets…` |
| A quota bounds the traces of deletions | `traces_need_room` | `traces_are_bounded_by_a_quota_and_a_full_one_lets_members_delete` |
| A quota holds amid a move, and counts each copy once | `quota_adds_the_sets_of_a_move`, `mover_publishes_its_copies` | `a_quota_holds_amid_a_stalled_move`, `a_quota_holds_while_a_move_copies`, `what_a_move_has_copied_counts_once_without_a_walk` |
| A deletion's question names all that goes | `operator_is_shown_all_that_is_there` | `an_operator_is_shown_both_sets_of_a_stalled_move`, `an_operator_is_shown_all_objects_although_each_replica_lacks_others` |
| A first pass outlasts its node | `first_pass_is_resumed` | `new_rules_are_applied_although_their_node_restarts_or_dies` |
| And an outage | `outage_costs_no_pass`, `unregistered_pass_is_owed` | those of `first_passes.rs` |
| A member is shown what is there | `shown_usage_is_walked` | `a_member_is_shown_her_deletions_amid_a_stalled_move` |
| A repetition frees what a dead gateway has left | `repeated_abort_removes_the_parts` | the last but one in `counts.rs` |
| Nodes hear of each other's uploads | `counts_are_published` | `through_many_nodes_in_turn_a_quota_is_passed_by_a_tenth_at_most` |
| Failed uploads count | `failed_uploads_count` | `failed_uploads_leave_room_for_one_retry_and_then_count_until_their_blocks_are_freed` |
| Keys and buckets cost no trip, and a miss asks a quorum | - | `finding_a_key_a_bucket_and_room_under_a_quota_waits_for_no_trip`, `a_node_that_has_not_heard_of_a_new_key_asks_a_quorum` |
| A record older than a dropped tombstone is read from its register | `old_gossip_is_checked` | `a_site_that_was_away_for_longer_than_a_tombstone_lasts_does_not_bring_its_bucket_back` |
| One member's bucket records stay within a budget | `records_stay_within_a_budget` | `documents_put_through_every_node_at_once_stay_within_their_owners_budget` |
| No PUT is acknowledged into a deleted bucket | `seal_before_listing` | `a_put_through_a_gateway_that_missed_the_deletion_is_refused` |
| A gateway that meets a seal finishes the deletion | - | `a_put_that_meets_the_seal_of_a_deletion_that_stalled_keeps_the_bucket` |

## Edits of format 7

| Must hold | Rule | Scenario |
|---|---|---|
| An expiry marker is buried only once its proposal is gone | `burial_waits_for_its_proposal` | `a_marker_is_not_converted_while_its_proposal_is_held` |
| An expiry marker stays until it is buried | `expiry_marker_is_not_purged` | `an_object_that_expires_while_a_site_is_away_stays_gone_and_is_forgotten` |
| Its burial covers no write, and no resolved watermark has passed it | `conversion_above_a_resolved_watermark`, `conversion_above_the_closed_watermark` | `a_marker_is_converted_only_where_the_resolved_watermark_has_reached_the_closed_one` |
| A replica that can take nothing does not end a write-back | `closed_watermark_lets_the_third_answer` | `an_edit_is_read_although_the_nearest_replica_missed_it_and_has_a_full_disk` |
| A joiner keeps an edit that one source lacks | `join_keeps_edits_of_held_writes` | `a_replica_that_joins_from_two_which_differ_by_an_edit_keeps_it` |
| A lost edit is not read under its successor's stamp | `edit_is_read_from_a_holder` | `a_slow_reader_does_not_take_a_lost_edit_for_the_one_that_got_its_stamp` |
| Nor kept on an old disk | `tree_tells_edits_apart` | `an_old_disk_does_not_keep_a_lost_edit_for_the_one_that_got_its_stamp` |
| A part is missing only if its upload is not | `missing_parts_need_their_upload` | `a_request_that_an_uploads_end_overtakes_does_not_take_its_parts_for_missing` |

## Conditional writes

The scenarios are in `swaps.rs` and `swaps_in_moves.rs`, and the model is `swaps.rs` in `testing/proofs`.

| Must hold | Rule | Scenario |
|---|---|---|
| A swap is made only if its test passes | `swap_tests_its_base` | random runs |
| Of racing creators one wins | `swap_heeds_promises` | `of_racing_creators_exactly_one_wins_and_nothing_is_left_behind`, and the model |
| What is late gets no vote | `late_write_gets_no_vote`, `late_stays_late`, `in_time_speaks_for_one_replica` | the model |
| A lookup finds a promise that was made while it waited | `filter_looks_again` | `a_lookup_that_waits_through_a_partitions_first_promise_does_not_vote_for_a_late_entry` |
| What is late is not read or listed | `late_entry_is_not_read`, `late_entry_is_not_listed` | `a_failed_write_that_surfaces_is_not_read_and_then_buried` |
| Nor is it the middle of three replies | `median_heeds_swaps` | `the_middle_of_three_replies_is_not_returned_if_a_swap_will_bury_it` |
| A write is not ordered unseen before a swap | `swap_supersedes_nothing` | `a_write_that_a_swap_overtakes_is_made_after_it`, and the model |
| A fast write that lost is no base | `swap_looks_again_at_a_fast_write` | the model |
| A fast write that was a base is not restamped | `abort_heeds_swaps` | `a_fast_write_that_a_swap_has_seen_is_not_made_again` |
| A swap takes effect once | `swap_looks_for_itself` | `a_swap_that_a_rival_has_finished_is_acknowledged_and_not_made_again`, and the model |
| A refusal is final | `refusal_needs_a_chosen_base`, `refused_swap_buries_its_attempts`, `lineage_must_reach_back` | the model |
| Also after a plain write | `plain_write_leaves_a_gap` | `a_swap_that_was_read_and_then_overwritten_is_not_said_to_be_refused` |
| A swap that was overwritten gets a verdict | `lineage_bridges_a_plain_write` | `a_swap_that_reached_one_replica_and_was_overwritten_gets_a_verdict` |
| That verdict is true | `remember_replaced_swaps`, `bridged_lineage_is_accepted` | `a_swap_whose_only_witness_is_cut_off_is_not_said_to_be_refused`, and the model |
| A late fast write takes effect, and once | `late_fast_write_is_traced`, `fast_write_that_was_read_is_made` | `a_fast_write_that_a_plain_write_and_a_promise_overtake_takes_effect_once`, and the model |
| A failed write undoes no later change | `idle_change_buries_failed_writes`, `creation_settles_a_deletion` | those in `failed_writes.rs` |
| A deletion in doubt looks again | `removal_in_doubt_looks_again` | `a_deletion_of_the_last_version_succeeds_beside_a_rival_while_a_site_goes_away` |
| A turn ends | `refused_rival_leaves`, `silent_rival_loses_its_place` | `twelve_sites_that_swap_one_key_commit_every_five_trips_or_sooner`, `a_gateway_that_dies_in_its_turn_holds_up_its_rivals_for_two_seconds` |
| Promises and plain writes are taken in the order of their times | `promise_waits_for_earlier_writes`, `write_waits_for_an_earlier_promise` | `plain_writes_take_two_trips_beside_swaps_and_changes_of_tags`, `a_far_change_of_tags_gets_its_turn_among_near_writers_who_never_pause` |
| A read does not chase swaps | `replica_repeats_its_vote` | `a_read_ends_with_its_write_back_although_the_key_has_been_swapped_again` |
| No gateway spreads a recent swap without its lineage | `swap_travels_with_its_lineage` | `a_swap_whose_only_witness_is_cut_off_gets_a_verdict` |
| No plain write is stamped ahead of right clocks | `write_waits_out_a_lead` | `a_write_that_was_given_up_during_a_lead_undoes_no_later_one` |
| Settling changes nothing | `settling_keeps_the_date`, `claim_covers_a_settled_entry` | `an_object_that_is_settled_keeps_its_date_and_its_blocks` |
| Blocks stay while a swap may name them | `swap_within_deadline`, `late_entry_frees_nothing` | `a_swap_that_arrives_very_late_under_a_stamp_in_the_future_still_has_its_blocks`, `a_write_that_is_late_proves_no_block_dead` |
| A promise survives its disk | - | `a_promise_outlives_a_disk_that_is_emptied_or_rolled_back`, and the model |
| In a move, a swap finds the entry | `swap_looks_under_the_new_set`, `swap_heeds_the_move`, `swap_heeds_the_clearing` | `a_creator_finds_the_object_in_the_old_shards`, and two more in `swaps_in_moves.rs` |
| A frozen shard is still read, and tells who won | `final_shard_heeds_no_promise`, `swap_stays_with_its_attempts` | `a_swap_that_is_late_when_its_shard_freezes_is_read_listed_and_acknowledged` |
| Swaps do not hold up a move | `freezing_waits_for_repair`, `swap_in_a_move_reaches_every_replica` | `a_bucket_moves_under_fifty_creations_a_second` |

## Blocks

| Must hold | Rule | Scenario |
|---|---|---|
| No entry is visible before its blocks are in two sites | `block_in_two_sites` | `an_acknowledged_block_survives_the_loss_of_the_gateways_site` |
| A block is verified on every receipt and read | `verify_blocks` | `a_read_that_meets_rot_is_served_from_another_copy_and_the_rot_is_resynced` |
| A site that is away is owed no new blocks | `steer_blocks` | `no_new_block_is_hinted_to_a_site_that_is_cut_off` |
| On a full line, blocks take turns | `blocks_take_turns` | `on_a_full_line_blocks_take_turns_and_a_photo_does_not_wait_for_a_whole_backup` |
| And repair uses other holders | `repair_keeps_off_a_full_line` | `a_third_copy_comes_from_the_holder_whose_line_is_free` |
| It does not fetch a block that is still on its way out | `own_site_comes_last` | `a_block_that_is_slow_to_leave_a_full_line_is_not_fetched_over_it_meanwhile` |
| A slow replica is not the last hope while a failed one may be back | `retry_beside_a_slow_replica` | `a_replica_that_failed_once_is_tried_again_when_the_one_in_its_place_is_slow` |
| A transfer that has ended leaves no site looking silent | `ended_transfer_leaves_no_silence` | `an_upload_that_has_ended_does_not_leave_its_sites_looking_silent` |
| Transfers that wait do not multiply the questions to their peer | `transfers_share_a_check` | `two_hundred_transfers_that_wait_ask_their_peers_no_more_than_one_would` |
| A site fetches a hot block once | `site_cache` | `a_hot_block_crosses_the_wan_once_for_each_site` |
| A range fetches only its piece of a block | `range_fetches_a_piece` | `only_a_piece_crosses_the_line` |
| A seek reads little ahead | `seek_reads_little_ahead` | `a_seek_reads_no_further_ahead_than_its_reader_has_come` |
| A block's second copy goes to the site that has it soonest | `second_copy_goes_to_the_soonest_site` | `the_second_copy_goes_to_the_site_that_has_it_soonest` |
| A newer version at one replica frees nothing | `release_needs_quorum` | `an_unacknowledged_delete_that_dies_with_its_replica_frees_nothing` |
| A reference is released only once resolved watermarks have passed its deadline | `release_waits_for_resolved_watermarks` | `an_entry_that_is_long_on_its_way_still_finds_its_blocks` |
| An entry is stamped by its references' deadline, or they are renewed | `commit_within_deadline` | `a_slow_upload_renews_its_references`, `a_gateway_that_was_frozen_until_its_blocks_were_freed_commits_nothing` |
| A copy may race with the freeing of its source | `block_lock` | `a_copy_that_races_with_the_freeing_of_its_source_either_fails_or_keeps_the_block` |
| A reference is acknowledged only with the bytes | `reference_needs_bytes` | `a_copy_moves_the_bytes_where_only_one_reachable_replica_has_them` |
| A reader of a replaced version gets a delay | `readers_get_a_delay` | `a_reader_of_a_deleted_version_has_the_collection_delay_to_finish` |
| A reference is noticed only once an audit can read it | `observer_hears_after_the_sync` | `a_block_whose_reference_comes_late_and_syncs_slowly_gets_its_third_copy` |
| A move ends however many blocks are lost | `every_lost_block_is_named` | `a_move_ends_although_more_blocks_are_lost_than_one_audit_names` |
| Each lost block is sought in its other candidates | `lost_blocks_are_sought_in_turn` | `blocks_that_are_lost_for_good_keep_no_other_from_being_sought` |

## Thin lines

None of these guards an answer, only a wait or a line's bytes.

| Must hold | Rule | Scenario |
|---|---|---|
| An overflowing line refuses the excess | `full_line_refuses` | `a_line_that_is_offered_twice_too_much_stays_at_work_refuses_the_rest_soon_and_recovers` |
| Also what it has let in already | `excess_requests_are_given_up` | `requests_that_were_let_in_just_before_a_line_was_choked_do_not_hold_their_clients` |
| It refuses no backlog that it works off in seconds | `backlog_that_fits_is_served` | `a_backlog_that_the_line_works_off_in_seconds_is_only_delayed` |
| Requests do not pile up for their rights | `lookups_of_rights_are_admitted` | `requests_do_not_pile_up_for_their_rights_in_a_choke_and_none_fails_soon_after_it` |
| Refusals end with a choke | `widened_line_starts_afresh` | `refusals_end_within_a_second_of_a_choke` |
| And transfers, behind a backlog | `backlog_refuses_transfers` | `a_line_that_is_far_behind_with_its_blocks_refuses_new_transfers_at_once` |
| A thin uplink is spared reads | `body_comes_from_the_freer_line` | `a_thin_site_is_not_asked_for_a_body_that_another_has` |
| And the third copy | `freer_line_passes_on` | `a_body_leaves_a_thin_site_once_and_a_holder_passes_it_on` |
| Among disks that are all fuller than the mean, the fullest is spared | `blocks_spare_the_fullest_disk_most` | `nor_does_it_while_an_empty_site_is_away` |
| A thin downlink is spared blocks | `blocks_spare_a_thin_line` | `new_blocks_go_where_downlinks_have_room` |
| And bodies that its site has | `site_shares_small_bodies` | `a_thin_site_fetches_a_small_body_once_for_all_its_nodes_and_never_serves_it_stale` |
| Also those of a bucket with a seal | `sealed_bucket_uses_the_sites_cache` | `a_thin_site_shares_the_bodies_of_a_bucket_that_was_given_versioning` |
| Among slow disks, the one in the bucket's home seeks | `home_sends_the_body` | `the_replica_in_a_buckets_home_sends_its_bodies_to_every_site` |
| A body that the site has in memory crosses no line | `own_site_sends_what_it_has_in_memory` | `a_body_that_the_readers_site_has_in_memory_crosses_no_line` |
| On slow disks, a read that lacks the newest body asks one holder for it | `second_attempt_brings_one_body` | `a_sender_that_is_behind_is_not_asked_for_its_old_body_again` |
| A holder remembers a late copy for minutes | `late_copy_is_remembered` | `that_holds_for_longer_than_fast_writes_are_remembered` |
| A holder stands in for a replica that was away | `absent_replica_is_left_out` | `that_holds_for_a_site_that_has_just_returned` |
| A read does not write back over a full line what its writer is sending | `reader_leaves_the_body_to_its_writer` | `a_read_does_not_send_a_body_over_a_full_line_while_its_writer_is_at_it` |
| A read that confirms a fast write keeps the body that it has | `confirmation_brings_no_body` | `a_read_that_confirms_a_fast_write_does_not_fetch_its_body_again` |
| A new body is not sent unasked to the site that wrote it | `body_does_not_return_to_its_writers_site` | `a_body_that_has_just_left_a_site_does_not_come_back_with_a_read` |
| A reader gives a late copy to its own site's replica | `reader_makes_its_sites_copy` | `a_body_that_a_returned_site_has_read_need_not_come_again` |
| Repair spares a full uplink | `repair_comes_from_the_freer_line` | `a_late_copy_comes_from_the_holder_whose_uplink_is_freer` |
| A write does not wait out a slow disk's tail for a site that is cut off | `write_heeds_what_reads_have_found` | `a_write_to_slow_disks_turns_to_the_third_replica_once_a_read_has_found_the_second_cut_off` |
| A hedged read spares the line a second body | `hedge_brings_no_second_body` | `a_hedged_read_of_a_body_that_the_site_has_brings_only_a_stamp` |
| A full one is spared third copies | `third_copy_yields` | `a_full_line_is_sent_no_third_copies_and_repair_brings_them` |
| Also those of writes that take two trips | `stored_copy_yields` | `a_write_of_two_trips_leaves_a_full_line_once` |
| And is made the third | `write_goes_around_a_full_line` | `a_write_takes_a_slightly_longer_trip_to_spare_a_full_line` |
| That costs a reader no trip | `holder_stands_in_for_the_left_out` | `a_reader_whose_own_replica_was_left_out_gets_the_body_in_its_first_trip` |

## Repair

| Must hold | Rule | Scenario |
|---|---|---|
| A backlog is never a queue | - | `a_replica_too_slow_for_the_load_holds_up_no_write_and_catches_up_later` |
| The oldest missing copy is fetched first | `oldest_copy_comes_first` | `late_copies_are_counted_with_their_age_and_the_oldest_are_made_first` |
| Repair gets a tenth of a full line | `repair_has_its_share` | `a_line_that_stays_full_gives_late_copies_a_tenth` |
| Spans with missing entries come first | `newest_first` | `the_versions_that_new_entries_replace_are_not_searched_for` |
| A few changes in many partitions share one call | `gaps_first` | `a_few_entries_in_each_of_many_partitions_are_as_cheap` |
| An outage is followed up | `follow_up_an_outage` | `what_is_missed_just_after_a_link_has_returned_does_not_wait_for_the_ordinary_pause` |
| A site's return is that of all its nodes | `return_of_a_site_excuses_its_nodes` | `no_node_of_a_large_site_is_still_left_out_once_the_site_has_returned` |
| One late call alarms only a few | `only_a_few_are_warned` | `one_late_call_does_not_alarm_the_whole_of_a_large_site` |
| A node that calls is not left for away | `absent_caller_is_probed` | `the_one_node_of_a_large_site_that_returns_is_found_by_its_calls` |
| Tombstones that may have been purged are not compared | `compare_without_cleared` | `tombstones_that_one_replica_has_yet_to_purge_are_not_fetched_back` |
| Each missing byte comes from one peer | `one_source_at_a_time` | `each_missed_entry_comes_from_one_peer` |
| A busy source is not taken to be behind | `later_writes_are_no_lead` | `a_partition_that_is_never_quiet_is_repaired_all_the_same` |
| † A pull reads one snapshot | `pull_reads_one_snapshot` | `a_key_that_is_overwritten_during_a_join_is_not_missed` |
| Blocks with the fewest copies go first | `fewest_copies_first` | `blocks_with_one_copy_are_fetched_before_those_with_two` |

That repair yields on the line is the transport's work, and is tested in `crates/net`.

## Forgetting

| Must hold | Rule | Scenario |
|---|---|---|
| No absence brings a deleted key back | `purge_on_proof_alone` | `a_deleted_key_does_not_return_with_a_replica_that_was_away_while_others_worked` |
| † The closed watermark refuses gateways, write-backs included | `closed` | `a_gateway_frozen_in_a_write_back_cannot_bring_a_purged_key_back` |
| A fenced replica pulls the key from a holder | `fenced_replica_fetches` | `a_version_below_the_closed_watermark_is_written_back_by_fetching_it_from_its_holder` |
| A closed watermark waits until all three have announced it | `closed_watermark_waits_for_all_announcements` | `a_fast_write_that_one_replica_has_taken_meets_no_closed_watermark_at_the_others` |
| Watermarks that are ahead of the time go on | `watermarks_go_on_ahead_of_the_clock` | `tombstones_that_are_stamped_in_the_future_are_purged_all_the_same` |
| If that brings nothing, the read starts again | `vain_fetch_ends_the_wait` | `the_write_back_of_a_tombstone_that_its_holder_has_purged_does_not_wait_for_a_dead_replica` |
| Also if the holder is late | `late_holder_is_not_waited_for` | `a_write_back_does_not_wait_for_a_holder_that_was_cut_off_after_it_was_read` |
| Only a current incarnation's entries pass the closed watermark | `pull_from_current_incarnation` | `a_page_from_a_disk_that_has_been_lost_since_does_not_pass_the_closed_watermark` |
| † A resolved watermark waits for the replica's own closed watermark | `resolved_watermark_after_own_closed_watermark` | `a_resolved_watermark_waits_for_the_replicas_own_closed_watermark` |
| And for its peers' closed watermarks | `resolved_watermark_after_source_closed_watermark` | `a_resolved_watermark_waits_until_the_peers_have_fenced_too` |
| And for a pull from both | `resolved_watermark_needs_both_pulls` | `a_resolved_watermark_waits_for_a_pull_from_both_peers` |
| † Those pulls take everything, also above the closed watermark | `pull_everything` | `a_resolved_watermark_waits_for_the_entries_above_the_closed_watermark_too` |
| A tombstone waits for all three resolved watermarks | `purge_needs_all_resolved_watermarks` | `a_tombstone_stays_until_the_replica_that_missed_it_has_pulled` |
| Absence below a resolved watermark means deleted, to a read | `absence` | `a_read_that_straddles_a_purge_takes_absence_for_the_deletion` |
| † And to a write-back | `absence` | `a_write_back_that_fetched_its_version_before_a_purge_does_not_store_it_afterwards` |
| And to a joiner | `join_drops_the_dead` | `a_joiner_drops_what_its_second_source_has_purged_since_it_copied_the_first` |
| Nobody else drops a live entry for a peer's absence | `only_a_joiner_drops` | `a_replica_that_has_lost_a_row_takes_it_from_nobody_else` |
| Where a disk has lost a row, the third replica decides | - | `an_entry_lost_without_trace_below_the_resolved_watermark_is_not_taken_for_deleted` |

## Joining

| Must hold | Rule | Scenario |
|---|---|---|
| A replica that may have forgotten does not count | `joining_does_not_count` | `an_empty_disk_does_not_count_until_it_has_joined` |
| An intact one counts although a site is away | - | `an_intact_disk_counts_at_once_although_another_site_is_away` |
| A join pulls from both others | `join_from_both` | `a_join_pulls_from_the_far_replica_too` |
| † It takes their watermarks | `join_inherits_watermarks` | `nor_can_it_through_a_replica_that_has_lost_its_disk_since` |
| † An old disk keeps nothing of its own | `join_keeps_no_strays` | `an_old_disk_keeps_nothing_that_its_peers_do_not_have` |
| It drops what is dead, however much | `unnamed_extras_count` | `restored_folders_bring_back_none_of_very_many_deleted_objects` |
| And doubts nothing that it only had no room to name | `what_was_sent_is_no_extra` | `a_restored_folder_doubts_none_of_very_many_objects_that_its_sources_hold` |
| A disk behind a peer's memory is old | `old_disk_is_detected` | `an_old_disk_is_exposed_by_what_its_peers_remember` |
| An intact one is never taken for old | `nothing_synced_proves_nothing` | `a_voter_whose_empty_disk_was_also_full_does_not_lose_its_vote_a_second_time` |
| A node counts only once others have confirmed its position | `confirm_before_counting` | `no_disk_counts_before_its_peers_have_been_asked` |
| Also those that were away at its start | `every_witness_is_heard` | `an_old_disk_is_exposed_by_a_gateway_that_was_away_when_it_started` |
| A copied folder waits for both other replicas | `copied_folder_is_noticed` | `a_restored_folder_waits_for_its_only_witness` |
| A copy that loses a source amid its join can still count | `joining_copy_stays_whole` | `a_disk_that_is_lost_while_a_copy_joins_from_it_needs_no_command` |
| An emptied disk cannot vouch for what may be a snapshot | `emptied_disk_is_no_witness` | `a_snapshot_that_doubts_its_start_does_not_take_the_word_of_an_emptied_witness` |
| Folders that only lost power do not wait for each other | `copies_do_not_wait_for_each_other` | `three_folders_that_restart_in_doubt_at_once_need_no_command` |
| † A lost disk's vote is void | `incarnations` | `a_vote_from_before_a_disk_was_lost_completes_no_quorum` |
| † A source syncs the new incarnation before it serves a join | `source_notes_incarnation` | the same |
| Two lost replicas stop their partition | - | `with_two_disks_lost_a_partition_refuses_requests` |

## Damage

| Must hold | Rule | Scenario |
|---|---|---|
| A replica abstains where it may have forgotten, until two sound peers have spoken | `damaged_range_abstains`, `lost_rows_leave_a_damaged_range`, `damaged_range_needs_two_sound_peers` | `a_damaged_range_is_not_taken_for_absence` |
| A saved cache gives no value that its row does not name | `cached_value_is_checked` | `another_rows_value_in_the_same_place_is_not_returned`, in `disk` |
| The place table has only what the index has | `changing_place_is_forgotten`, `erased_places_are_forgotten`, `changed_place_is_not_loaded` | `a_place_from_the_table_is_the_one_in_the_index`, in `disk` |
| Its earlier votes are void | `damaged_range_takes_a_new_incarnation` | `a_vote_from_before_a_damaged_range_completes_no_quorum` |
| Different damage on two replicas needs no command | `items_name_what_is_missing` | `two_replicas_that_have_lost_the_same_heads_and_different_versions_resync_themselves` |
| Scattered gaps are fetched hundreds of entries at a time | `scattered_gaps_are_one_fetch` | `gaps_that_are_scattered_through_a_partition_take_few_calls` |
| A bucket without rules or parts costs no scans | `bucket_without_rules_is_not_scanned` | `a_bucket_without_rules_is_scanned_only_if_it_has_parts` |
| A flood is no stall | `flood_is_no_stall` | `a_pass_that_goes_on_taking_work_in_refuses_some_and_one_that_has_stalled_does_not` |
| A suspect's own refusal is believed | `late_refusal_is_believed` | `a_sudden_flood_of_six_times_what_replicas_carry_is_told_to_slow_down` |
| A read turns to a free disk at any attempt | `any_attempt_turns_to_a_free_disk` | `so_does_one_through_a_gateway_that_remembers_an_older_version` |
| A read is refused only when no replica has time | `third_disk_is_tried` | `a_read_succeeds_while_any_one_disk_has_time` |
| Also if two refuse before the third has answered | `third_disk_is_tried_unheard` | `a_read_succeeds_although_two_disks_refuse_it_before_the_third_replica_has_answered` |
| A long queue refuses work | `long_queue_refuses` | `under_a_flood_work_waits_for_seconds_unless_a_long_queue_refuses` |
| A spent budget holds back no hedge around a silent site | `hedge_for_a_silent_site_is_free` | `a_spent_budget_holds_back_no_hedge_once_a_site_is_silent_or_another_node_has_time` |
| Overloaded disks do no work twice, and refuse within a second | `extra_calls_have_a_budget` | `overloaded_disks_refuse_a_read_within_a_second_over_any_links` |
| The replicas of a burst keep the same writes | `queues_go_by_priority` | `a_burst_through_all_three_replicas_at_once_does_not_waste_what_their_disks_take` |
| Too little CPU leaves no request waiting for long | `work_queues_for_the_cpu` | `twice_what_the_processors_carry_keeps_them_at_useful_work_and_the_rest_is_refused_at_once` |
| Nor does it let one member starve the others | `priority_follows_the_members_rate` | `a_flood_starves_no_other_member` |
| Nor a gateway drown its replicas | `gateway_heeds_a_cut_off` | `a_gateway_with_time_to_spare_stops_sending_what_busy_replicas_would_refuse` |
| A stall is no overload | `pause_is_no_overload` | `what_piles_up_while_all_nodes_stall_is_not_refused` |
| Replicas that fail every call are not called busy | `late_retry_is_no_overload` | `replicas_that_kept_failing_a_request_are_not_called_busy_because_its_last_retry_was_late` |
| A write waits only once for a slow disk | `slow_disk_is_waited_for_once` | `a_write_that_another_passes_waits_only_once_for_a_slow_disk` |
| A slow disk that only makes third copies is avoided too | `third_copy_reports_a_slow_disk` | `a_slow_disk_that_only_makes_third_copies_is_steered_around` |
| A small block does not wait for a slow local disk | `small_block_comes_from_the_sooner_site` | `a_small_block_comes_from_another_site_while_the_local_disk_is_slow` |
| A lost body fails no read that others can serve | `read_goes_around_a_lost_body` | `a_body_that_nobody_else_has_is_read_around_and_given_up` |
| No resolved watermark passes what a replica could not send | `damage_holds_resolved_watermarks` | `no_resolved_watermark_passes_an_entry_that_its_only_holders_cannot_send` |
| Untrusted entries do not spread | `untrusted_entries_are_not_pulled` | `an_untrusted_entry_goes_nowhere` |
| A joiner abstains where its source does | `join_inherits_damaged_ranges` | `a_join_goes_on_from_a_damaged_source_and_abstains_where_that_does` |
| It drops nothing that a source has merely lost | `lost_is_not_purged` | `an_old_disk_drops_nothing_that_a_source_has_merely_lost` |
| It misses nothing behind a stray | `join_misses_nothing_behind_a_stray` | `a_stray_on_an_old_disk_does_not_keep_out_the_version_below_it` |
| A move waits for mending | `move_waits_for_resyncing` | `a_move_keeps_its_old_replicas_until_the_learners_are_resynced` |
| A node keeps no damaged range where it is no replica | `stray_damage_is_erased` | `a_node_keeps_no_damaged_range_in_a_partition_that_it_does_not_hold` |
| One copy of the bookkeeping is enough | `bookkeeping_has_a_copy` | `the_second_copy_of_the_bookkeeping_spares_a_join` |
| None makes an old disk | `lost_bookkeeping_means_an_old_disk` | `a_replica_that_has_lost_both_copies_does_not_count_with_its_old_records` |
| A damaged range stops no repair of other blocks | `audit_steps_over_damaged_ranges` | `an_unproven_reference_stops_no_other_block_from_being_resynced` |
| A reference that does not parse keeps its block | `unreadable_reference_is_no_release` | `a_reference_that_does_not_parse_keeps_its_block` |
| An accepted loss keeps what is readable | `accepted_loss_keeps_untrusted_entries`, `forced_resyncing_hears_everybody` | `only_unproven_keys_fail_and_accepting_their_loss_keeps_what_is_readable`, `an_accepted_loss_waits_for_a_replica_that_is_only_away` |
| A redirected learner keeps what may be the last copy | `learner_erases_only_what_two_hold` | `a_learner_that_is_redirected_keeps_the_last_copy_of_a_write` |
| An accepted loss keeps the records that nodes have | `accepted_loss_keeps_gossiped_records` | `what_the_third_replica_missed_is_in_its_register_when_that_answers_again` |
| Also one that comes later | `register_does_not_fall_behind_gossip` | `a_record_that_returns_only_after_the_loss_was_accepted_is_put_back` |
| Unless it was deleted long ago | `lagging_node_restores_no_record`, `old_record_without_a_register_goes` | `one_that_was_deleted_long_ago_is_not` |
| It revives nothing that a replica kept while it was away | `lack_shows_a_deletion` | `a_third_replica_that_was_long_away_revives_no_deleted_bucket_or_account` |
| Nor what only its register kept | `dropped_tombstone_stays_in_its_register` | `a_deletion_that_only_the_third_register_missed_outlasts_its_tombstone` |
| Gossip that was lost was not deleted | `lost_gossip_was_not_deleted` | `a_node_that_has_lost_its_gossip_shows_no_deletion` |
| A lost copy calls for a count of every missing block | `loss_calls_for_a_count`, `learner_owes_a_count_before_it_has_joined` | those of `blocks/late_and_lost.rs` |
| Nothing else makes a site needed | `late_copy_calls_for_no_proof`, `lost_call_endangers_nothing`, `unfinished_upload_endangers_nothing` | those of `blocks/late_and_lost.rs` |
| No relief moves a partition to a silent node | `plan_waits_where_nobody_can_stand_in`, `owner_stays_for_a_silent_learner` | those of `blocks/silent_newcomers.rs` |
| A count takes no block to be on its way | `count_skips_no_new_block` | `an_operator_who_follows_the_assessment_loses_nothing_under_load` |
| The simulator's survey counts on no silent node | `survey_counts_on_no_silent_node` | `random_runs_find_a_planted_bug_in_the_verdict_on_safety` |
| A refill ends although new blocks are on their way | `refill_waits_for_no_new_block` | `a_refill_ends_although_some_new_block_is_always_on_its_way` |
| A block that nobody can read holds up no recovery | `recovery_ends_without_unreadable_blocks` | `a_block_that_no_node_can_read_names_its_object_and_holds_up_no_recovery` |
| Nobody counts before the heir has all that is left | `only_the_heir_joins_from_nobody`, `heir_gathers`, `damaged_range_is_gathered` | those of `accepted_losses.rs` |
| A loss takes no version that was moving between head and archive | `displaced_version_is_kept`, `removed_copy_is_no_deletion`, `loss_heeds_the_end_of_a_null_version` | those of `versions/accepted_losses.rs` |
| Nor from a survivor that does not count | `joiner_drops_last`, `full_joiner_keeps_what_it_could_not_replace`, `joiner_drops_what_it_kept_aside`, `resync_keeps_nothing_aside`, `dropped_version_is_displaced`, `heir_gathers_displaced_versions`, `heir_adopts_nothing_dead`, `resync_takes_counterparts_first`, `damaged_heir_puts_versions_back` | those of `versions/recovering_survivors.rs` |
| A loss hides no version, and leaves none to appear later | `loss_reconciles_heads`, `loss_removes_stray_copies`, `loss_believes_a_listed_deletion`, `reconciled_token_passes_the_archive`, `missed_head_beats_a_reconciled_one`, `promotion_needs_no_earlier_head`, `moved_copy_is_no_step`, `claims_outlast_the_review_of_a_loss` | those of `versions/reconciling.rs`, and the model `displaced/reconciling.rs` |
| Nor amid a bucket's move | `archive_lies_with_its_head`, `loss_looks_beneath_a_new_set`, `moving_key_may_have_its_head_elsewhere` | those of `versions/losses_in_moves.rs`, and the same model |
| A newcomer's copy is among what is left | `heir_gathers_from_newcomers`, `newcomer_of_an_ended_plan_drains` | `an_accepted_loss_keeps_what_only_a_newcomer_has_left`, the unit test `a_change_that_is_taken_back_leaves_only_its_newcomers_to_drain`, and the model `heirs.rs` |
| So is a set that its bucket has left, but for what was deleted since | `loss_forwards_left_sets`, `heir_that_saw_the_move_end_takes_nothing`, `forwarded_tombstone_hides_an_earlier_set`, `forwarded_head_denies_no_later_version` | those of `versions/left_sets.rs` |
| A loss hides no version, and leaves none to appear later | `loss_reconciles_heads`, `loss_removes_stray_copies`, `reconciled_token_passes_the_archive`, `missed_head_beats_a_reconciled_one`, `promotion_needs_no_earlier_head`, `moved_copy_is_no_step`, `claims_outlast_the_review_of_a_loss` | those of `versions/reconciling.rs`, and the model `displaced/reconciling.rs` |
| Nor amid a bucket's move | `archive_lies_with_its_head`, `loss_looks_beneath_a_new_set`, `loss_copies_the_head_under_a_promise`, `loss_buries_what_a_new_head_has_deleted`, `moving_key_may_have_its_head_elsewhere` | those of `versions/losses_in_moves.rs`, and the same model |
| Nor a record that only a stopped node has | `record_newer_than_the_loss_is_put_back` | `a_record_that_only_a_stopped_node_has_is_put_back_although_another_was_deleted_later` |
| A loss waits for a node that may alone know of a record | `loss_waits_for_who_may_know_more` | `a_loss_waits_for_a_stopped_node_that_may_alone_know_of_a_record` |
| Without a quorum of voters, all survivors decide | `every_survivor_votes` | `the_halves_of_a_last_pair_do_not_each_decide_a_layout` |
| Blocks that were held at a loss go with their objects | `rebuilt_reference_takes_over` | `blocks_that_were_held_at_a_loss_go_with_their_versions` |
| An accepted loss asks every node, and outlasts a move of the votes | `loss_asks_who_seems_away`, `moved_votes_refuse_no_change` | `a_loss_is_accepted_although_an_empty_replica_seems_away`, `a_stopped_node_that_may_know_a_later_layout_is_waited_for` |
| An accepted loss applies only the layout that was shown | `loss_applies_what_was_shown` | `a_removal_that_is_staged_after_the_survey_is_left_for_the_next_change` |
| Nothing purged comes back with it | `heir_takes_nothing_dead`, `old_disk_keeps_its_resolved_watermark` | `the_older_of_two_backups_brings_back_nothing_that_the_newer_has_purged` |
| Its order is saved, and covers no later loss | `acceptance_is_saved`, `acceptance_is_not_restored`, `acceptance_ends_with_its_place` | those of `accepted_losses.rs` |
| An empty disk refills without its vote | `refill_needs_no_vote` | `an_empty_disk_refills_although_too_few_sites_are_left_to_give_its_vote_back` |
| Backups do not vouch for each other | `backups_wait_for_an_operator` | `two_restored_folders_do_not_vouch_for_each_other` |
| A copied folder takes on no damage | `copy_inherits_no_damage` | `a_folder_that_is_moved_beside_a_damaged_replica_needs_no_command` |
| It frees no live block | `accepted_loss_keeps_blocks`, `leaver_hands_on_what_it_keeps` | `an_accepted_loss_frees_no_block_whose_reference_it_took`, `a_replica_that_is_leaving_hands_on_the_blocks_whose_references_were_lost` |
| Nor one on a disk that comes later | `lost_references_are_rebuilt`, `open_mark_keeps_blocks`, `open_mark_keeps_strays`, `strays_go_only_on_proof`, `lost_reference_is_no_release` | those of `versions/late_disks.rs` |
| Lost blocks are counted before data is called safe, and their objects are named | `safety_waits_for_claims_after_a_loss`, `inspection_asks_the_holders` | those of `blocks/verdicts.rs` |
| It deletes a revived version whatever date that shows | `revived_version_is_known_by_its_commit` | `nor_an_upload_in_parts_whose_date_is_ambiguous` |
| What it brings back has its blocks | `release_waits_for_the_third` | `the_version_that_an_accepted_loss_brings_back_still_has_its_blocks` |

## Full disks and lost blocks

| Must hold | Rule | Scenario |
|---|---|---|
| A long upload is in two sites at its end | `copies_are_counted_again` | `a_long_upload_is_in_two_sites_although_a_disk_was_lost_during_it` |
| A long upload outlasts a site beside a node that takes no blocks | `long_upload_moves_its_blocks` | `a_long_upload_outlasts_a_site_beside_a_node_without_room` |
| Reads leave a full node its reserve | `write_back_spares_a_full_replica`, `reserve_has_a_floor` | those of reads in `room.rs` |
| A full replica stops no collection | `laggard_is_pulled_from_in_the_end`, `pull_goes_on_without_room`, `full_replica_takes_a_successor`, `full_replica_awaits_no_version` | those in `blocks/full_replicas.rs` |
| A replica that is back has time to begin catching up | `laggard_has_time_to_begin` | `nobody_pulls_old_entries_from_a_replica_that_takes_a_moment_to_resume` |
| Rows that free nothing leave the reserve to deletions | `rows_that_free_nothing_are_rationed`, `deletion_insists`, `full_replicas_third_is_walked` | those in `room.rs`, `blocks/full_replicas.rs` and `versions/full_disks.rs` |
| A full node gets room in every state | `stalled_claim_is_restamped`, `full_node_frees_spares`, `owner_frees_during_a_move`, `full_joiner_abstains`, `mending_needs_no_room` | those in `blocks/full_replicas.rs` |
| Making room loses nothing | `held_watermark_is_not_stalled`, `freeing_asks_a_quorum`, `promotion_needs_no_room` | those in `versions/full_disks.rs` |
| A cleared bucket's shards are not needed again | `cleared_bucket_holds_up_no_other` | `a_name_is_used_again_although_the_cleared_shards_of_its_last_bucket_do_not_answer` |
| A deleted bucket's uploads go before its record | `new_bucket_clears_the_last` | `a_bucket_that_is_made_again_first_clears_the_uploads_that_the_deletion_has_left` |
| Deletions get a move out of a lack of room | `move_needs_room`, `move_passes_the_capacity`, `full_replica_lets_a_shard_go`, `stalled_move_erases_what_is_deleted`, `full_replica_takes_the_tombstone_of_a_copy`, `deletion_copies_without_room` | those in `versions/full_disks.rs` |
| But a copied entry stays in the old set | `only_deleted_keys_are_erased_early` | the model `every_rule_of_a_shard_move_is_needed` |
| Also through restarts | `floor_outlasts_a_restart` | `restarts_do_not_lower_that_floor` |
| So do changes of tags | `tags_leave_room_for_deletions` | `changes_of_tags_on_full_disks_end_before_they_could_have_used_up_the_reserve` |
| A lost list of blocks costs only its object | `references_stand_in_for_a_lost_list` | `a_key_can_be_written_although_its_list_of_blocks_is_lost` |
| New tags stop no deletion | `amendment_needs_no_room` | `an_old_version_can_be_deleted_although_the_disks_filled_while_its_tags_were_changed` |
| A version that changes places needs no bytes | `version_inherits_its_blocks` | those in `versions/lacking_replicas.rs` |
| A retry goes on with claims under which no entry has left | `retry_resumes_its_claims`, `sent_entry_spends_its_claims` | those in `uploads/long_jobs.rs` and `blocks/long_uploads.rs` |
| Full nodes free a failed part | `unwritten_part_gets_a_tombstone` | `two_full_replicas_free_a_part_that_never_got_its_entry_once_its_upload_has_ended` |
| A lost block costs only its object | `lost_block_is_claimed` | those in `versions/lost_blocks.rs` |
| Nor does it drop a bucket that was acknowledged | `new_bucket_is_known_to_most_sites` | `no_bucket_is_acknowledged_that_only_a_minority_of_the_sites_knows_of` |
| Nor keep a version whose bytes were freed | `freed_version_is_not_revived` | `an_accepted_loss_revives_no_version_whose_blocks_were_freed` |
| Operators are told of lost objects, and of nothing else | `loss_asks_the_object`, `revived_version_is_claimed` | `a_lost_block_is_reported_only_if_an_object_needs_it`, and one in `versions/lost_blocks.rs` |
| Nor of what an upload left at a site that is away | `block_out_of_reach_asks_the_object` | `a_block_that_only_an_absent_node_has_is_reported_only_if_an_object_needs_it` |

## Changing the layout

| Must hold | Rule | Scenario |
|---|---|---|
| One layout for each number | `adopt_pending_step` | `a_version_that_only_its_proposer_knows_of_is_not_made_again` |
| A read waits for the last replica that stays, and not for a write-back to a learner | `read_does_without_a_learner` | `a_read_needs_no_write_back_to_a_learner_that_is_still_pulling` |
| A request reaches a quorum of the old replicas | `old_quorum` | `a_read_during_a_move_finds_what_only_the_old_replicas_hold` |
| And of the new | `new_quorum` | `a_write_after_the_learners_have_joined_still_reaches_them` |
| A replica refuses an older placement | `same_placement` | `a_gateway_frozen_through_a_whole_move_cannot_finish_on_the_old_replicas` |
| A learner takes the closed watermark before it votes | `learner_takes_closed_watermark` | `a_learner_refuses_a_stalled_write_that_was_deleted_and_purged_before_the_move` |
| And then it votes, whatever it forgot before | `forgetting_ends_with_its_placement` | `a_node_that_left_before_it_had_refilled_counts_at_once_when_it_is_taken_back` |
| A move waits for its learners | `wait_for_learners` | `a_move_does_not_finish_before_its_learners_have_joined` |
| And for the fast writes from before it | `move_outlasts_fast_writes` | `a_fast_write_from_just_before_a_move_is_aborted_with_a_replica_down` |
| Blocks that a node finds on its disks go only on proof | `strays_go_only_on_proof`, `newcomer_keeps_strays`, `last_stray_is_handed_on` | those of `blocks/strays.rs` |
| A draining replica keeps its blocks until they have arrived | `draining_keeps_blocks`, `wait_for_blocks` | `draining_replicas_keep_and_serve_their_blocks`, `a_move_is_not_over_until_the_blocks_have_followed` |
| Nobody is replaced with more than one site away | `replace_with_one_site_away` | `nobody_is_replaced_while_two_sites_are_away` |
| Nor where that would overfill the rest | - | `a_dead_node_is_not_replaced_until_there_is_room` |
| Sites that fail together count as one | `named_sites_are_one_fault` | `sites_that_were_said_to_fail_together_are_replaced_like_one` |
| A node's time stands still while its site is away | `absence_of_a_site_pauses_its_nodes` | `a_site_that_returns_within_its_limit_keeps_the_nodes_that_boot_late` |
| Its site's return does not reset it | `only_an_answer_ends_a_silence` | `a_site_that_flaps_keeps_its_live_node_and_not_its_dead_one` |
| A gateway does not wait for its disk to save a layout | `gateway_goes_by_the_newest_layout` | `requests_pass_through_a_node_that_cannot_save_the_new_layout` |
| A hung disk counts as dead | `hung_node_is_replaced` | `a_node_whose_disk_has_hung_is_replaced_and_then_says_that_it_cannot_serve` |
| A silent node gets stand-ins | `silent_node_gets_stand_ins` | `by_default_a_node_that_died_an_hour_ago_and_any_absent_site_cost_no_request` |
| One stand-in leaves old blocks for later | `stand_in_defers_old_blocks` | `old_blocks_wait_until_a_second_node_dies_and_then_nobody_has_to_act` |
| But not those with one copy | `stand_in_fetches_last_copies` | `a_stand_in_fetches_the_old_blocks_that_a_second_replica_cannot_keep_and_no_others` |
| Nor a second copy that it has lost | `stand_in_looks_for_lost_second_copies` | those of `blocks/verdicts.rs` |
| No duty stays with an absent node | `work_leaves_an_absent_node`, `absent_node_is_no_voter` | those of `blocks/second_failures.rs` |
| A second dead node is seen to, also across restarts | `site_with_stand_ins_is_no_second_fault`, `silences_outlast_restarts`, `saved_silence_needs_most_sites`, `reborn_voter_breaks_a_tie` | the same |
| Rights can be changed beside a dead node, and none comes back | `catching_up_does_without_absent_nodes`, `registers_make_up_for_absent_nodes`, `voters_hear_of_new_sites` | the same |
| A node that refills is no vote | `version_counts_only_nodes_that_vote` | `nor_does_a_node_that_refills_count_as_a_vote` |
| A stand-in stays until a late replica has its blocks | `audit_before_catching_up_completes_nothing` | `a_stand_in_is_dismissed_only_once_a_late_replica_has_fetched_the_blocks_of_which_it_has_heard` |
| A cut amid a return erases nothing | `node_that_hears_nobody_is_not_awaited` | `one_whose_own_line_drops_while_it_compares_keeps_its_entries_but_not_what_was_deleted` |
| A returning node keeps its entries | `returning_node_keeps_its_entries` | `a_node_that_returns_copies_little_more_than_it_missed` |
| But only those that an owner has | `returning_node_mirrors_an_owner` | `what_was_deleted_and_purged_meanwhile_and_a_failed_write_do_not_come_back_with_it` |
| It drops nothing once it votes | `mirror_ends_when_the_node_votes`, `only_an_absent_node_catches_up` | `a_node_that_gets_its_places_back_while_it_catches_up_keeps_the_writes_for_which_it_votes` |
| No quorum waits for it | `returning_node_fetches_after_it_votes`, `awaited_node_votes_at_once`, `returning_node_looks_briefly_first`, `refused_body_waits_for_a_vote` | those of `blocks/returns.rs` |
| It brings no failed deletion back | `returning_node_drops_its_old_tombstones` | `a_node_that_is_put_back_into_the_layout_brings_no_failed_deletion_with_it` |
| A change beside stand-ins keeps every quorum | `absent_node_gets_stand_ins_in_new_places`, `version_keeps_every_quorum`, `stand_in_moves_over_for_a_returned_node` | those of `blocks/changes_beside_stand_ins.rs` |
| A replica beside a stand-in vouches for no block before it has caught up | `replica_beside_a_stand_in_doubts_its_blocks` | `beside_a_stand_in_and_a_replica_that_is_behind_the_third_site_is_needed` |
| Damage does not keep it away | `damaged_node_returns_too` | `a_node_that_returns_with_damaged_rows_takes_its_place_back_too` |
| An absent replica's references are collected too | `absent_replicas_third_is_walked` | `an_absent_site_holds_up_only_the_deletions_whose_entries_it_has_and_none_once_others_stand_in` |
| A new node gets the partitions whose blocks it has | `heir_gets_what_it_found` | `an_heir_in_a_large_cluster_keeps_all_that_it_found_even_if_the_dead_node_was_replaced_first` |
| A returning node waits for the other two replicas | `return_waits_for_the_other_replicas` | `a_node_does_not_take_its_place_back_while_another_replica_is_away` |
| Few partitions change hands at a time | `few_partitions_change_hands` | `few_partitions_need_both_quorums_at_a_time` |
| A handover waits for the fast writes that are open | `handover_outlasts_open_fast_writes` | `a_fast_write_from_just_before_a_handover_is_aborted_with_a_replica_down` |
| A newcomer fetches each entry once | `newcomer_keeps_its_copy` | `a_newcomer_fetches_each_entry_once_although_others_are_rewritten_before_it_enters` |
| Also where an owner has late copies | `newcomer_prunes_by_the_source_that_it_copied` | `a_newcomer_keeps_the_entries_that_another_owner_than_its_source_has_missed` |
| A join gets what all owners' lines carry | `all_owners_help_a_join` | `a_new_node_gets_what_all_three_lines_carry_together` |
| No quorum waits for it beside a stalled disk | `replica_with_a_stalled_disk_is_no_vote` | `a_newcomer_gives_up_its_copy_and_votes_if_the_disk_of_a_staying_replica_stalls` |
| Handovers starve no new version | `handovers_make_way_for_a_version` | `a_second_change_gets_through_although_it_takes_longer_than_a_handover` |
| A redirected learner erases nothing | `redirected_learner_keeps_its_entries` | `a_redirected_learner_has_the_last_copy_when_two_disks_die_before_it_has_pulled_again` |

A draining replica erases its watermarks and its entries in one batch, so there is no order to get wrong.

Smaller rules, which grew out of the code, are not listed, and have scenarios of their own. Two fail only in a model when
taken out: `absence_spends_no_permit` and `only_the_writers_word_is_final`. `disk_syncs` needs
[a real power cut](runs/planted-bugs.md). The rules of the row log are listed with their tests, in `crates/disk/src/rows/tests/crashes/mod.rs`,
and those of the packs in `crates/disk/src/blocks/shelf/crashes/mod.rs`. `manifest_is_written_once` has `a_manifest_in_use_never_grows`.

## Moving a bucket

The scenarios are in `shard_moves.rs`. So is the model, in `testing/proofs`.

| Must hold | Rule | Scenario |
|---|---|---|
| † No replica takes fast writes once the new set is in use | `move_begins_behind_three_seals` | the model |
| The old shard is sealed before an answer rests on the new set | `new_set_waits_for_the_seal` | `a_write_to_the_new_shards_is_seen_at_once_by_a_gateway_that_has_not_heard_of_the_move` |
| A gateway with an old record is told | `read_heeds_a_newer_seal`, `shard_that_is_left_refuses_fast_writes`, `first_trip_reports_the_move` | `a_gateway_that_missed_the_whole_move_reads_and_writes_the_new_shards` |
| No fast write is sent just before the seal | `no_fast_write_before_a_seal` | `a_write_that_begins_just_before_the_seal_succeeds_while_a_replica_is_silent` |
| A write is never sent to both sets | `doubtful_fast_write_is_not_spread` | `a_fast_write_that_a_silent_replica_may_have_taken_is_acknowledged_only_if_no_newer_write_hides_it` |
| A slow request does not come to that | `write_takes_the_latest_record` | `a_request_that_held_its_record_through_a_whole_move_is_served_while_a_replica_is_silent` |
| A frozen shard never changes | `frozen_shard_refuses_writes` | `a_write_that_stalled_until_its_key_was_copied_is_not_acknowledged` |
| | `copy_waits_for_all_three` | `a_move_waits_for_a_replica_that_is_away_and_everything_works_meanwhile` |
| | `learner_takes_seals` | `a_new_replica_takes_no_write_for_a_shard_that_its_bucket_has_left` |
| | `damage_may_hide_a_seal` | `a_learner_waits_for_the_seals_that_its_sources_cannot_read` |
| A key with an intent is made final by a quorum | `key_with_an_intent_is_closed`, `swap_heeds_a_closed_key` | `closed_keys.rs` |
| A move makes its own room | `stalled_move_erases_what_is_copied` | `a_move_ends_although_disks_hold_its_bucket_only_once` |
| The old set stays until each entry has three copies | `move_waits_for_the_third_copy` | `an_old_object_outlasts_the_loss_of_the_two_replicas_that_took_its_copy` |
| And so has each version that a later write has moved | `third_copy_holds_the_version`, `promoted_version_is_not_erased_early` | `a_version_that_was_promoted_or_archived_amid_a_move_outlasts_a_loss_however_long_after`, and the next |
| | `full_replica_is_sent_its_copies` | `a_move_ends_although_the_replica_that_missed_its_copies_has_no_capacity_for_them` |
| Holds outlast an accepted loss | `loss_may_have_taken_a_hold`, `lost_holds_are_placed_again` | `a_move_whose_hold_was_lost_ends_and_undoes_no_later_deletion` |
| A tombstone in the new set hides the old entry for good | `move_holds_the_closed_watermark` | `a_deletion_in_the_new_shards_outlasts_any_number_of_collections` |
| | `resolved_watermark_hides_the_old_set` | the model |
| | `listing_lays_tombstones_over` | `a_listing_in_mid_move_shows_exactly_what_is_there_with_any_delimiter_and_page_size` |
| A copy buries no write | `writes_stay_above_the_copies` | `a_write_under_clocks_that_went_back_still_beats_the_copy` |
| Blocks are claimed for the new key | `copy_claims_its_blocks` | `objects_keep_their_blocks_and_dates_and_the_old_shards_keep_nothing` |
| | `upload_claims_again` | `uploads_that_began_before_the_move_end_after_it` |
| No node is needed | `moves_are_resumed` | `another_node_finishes_a_move_whose_node_died_in_any_stage` |
| | `frozen_set_reopens` | `tags_can_be_changed_in_every_stage` |
| No hold stays without need | `move_waits_for_its_replicas` | `a_move_that_cannot_begin_holds_up_nobodys_garbage` |
| | `orphaned_holds_are_lifted` | `a_bucket_can_be_deleted_in_mid_move_only_if_both_sets_together_are_empty` |
| A deletion that was left open stops no move | `move_ends_an_open_deletion` | `a_bucket_moves_although_a_deletion_is_open_that_has_sealed_nothing` |

## Versions

The scenarios are in `versions/`. The model is `versions.rs` in `testing/proofs`.

| Must hold | Rule | Scenario |
|---|---|---|
| A version keeps its blocks, wherever it lies | `current_version_is_archived_first`, `archived_version_claims_its_blocks`, `promoted_version_claims_its_blocks` | `a_versions_blocks_stay_wherever_it_lies_and_go_with_it` |
| A step replaces only the head that it read | `step_follows_the_head_that_it_read` | `writers_at_every_site_each_get_a_version_and_none_is_lost` |
| A late write to the archive loses | `token_rises_with_every_step`, `token_is_good_in_one_set`, `token_passes_the_copies_of_a_move`, `archive_ends_below_the_head` | the model |
| | `token_follows_the_heads_stamp` | `a_deletion_that_is_settled_late_beats_the_copy_of_a_higher_ballot`, and the model |
| | `promotion_removes_a_stray_copy` | `a_late_copy_does_not_bring_back_a_version_that_was_deleted_as_the_current_one` |
| | `head_goes_after_its_archive` | `a_late_copy_does_not_bring_back_a_keys_last_version` |
| A copy and a tombstone never share a stamp | `token_stamps_each_entry_once` | `a_version_that_was_promoted_is_archived_again` |
| A change holds from its step on | `head_hides_removed_versions`, `step_completes_pending_writes`, `renewal_carries_pending_writes` | `a_deletion_that_never_reached_the_archive_holds` |
| | `head_shows_its_amendment` | `new_tags_that_never_reached_the_archive_are_read_and_promoted` |
| | `housekeeping_completes_deletions` | `housekeeping_frees_the_blocks_of_a_deletion_that_never_reached_the_archive` |
| No reader misses a version | `reader_follows_a_promotion` | `a_read_finds_a_version_that_is_promoted_between_its_two_trips`, `a_listing_shows_once_a_version_that_is_promoted_or_archived_between_its_trips` |
| Nor a page the null version (between two pages, known issue 345) | `listing_follows_the_null_version` | `a_listing_shows_a_null_version_that_is_replaced_between_its_trips` |
| Promotions neither starve a listing nor hide a version from it | `listing_follows_promotions`, `listing_fetches_a_promoted_version` | `a_listing_ends_and_misses_nothing_however_fast_versions_are_promoted` |
| A key has one null version | `null_version_replaces_the_last` | `while_versioning_is_suspended_a_key_has_one_null_version` |
| LIST shows no marker | `listing_hides_delete_markers` | `a_delete_marker_hides_its_key_and_its_folder_but_keeps_its_bucket` |
| Versions move | `move_copies_old_versions` | `versions_move_with_their_bucket` |
| No site starves | `oldest_request_takes_the_next_step` | `a_far_writer_gets_its_turn_beside_a_near_one_that_never_stops`, `a_put_and_the_deletion_of_the_only_version_do_not_undo_each_others_steps` |
| No plain write replaces a version | `fenced_shard_refuses_plain_writes` | `a_gateway_that_has_not_heard_of_versioning_keeps_versions`, `a_plain_write_that_stalled_before_versioning_replaces_no_version` |
| | `fence_follows_the_bucket` | `a_gateway_that_has_heard_neither_of_versioning_nor_of_a_move_keeps_versions` |
| | `learner_takes_the_fence` | `a_new_replica_that_has_pulled_nothing_yet_takes_no_plain_write` |
| | `versions_pass_all_plain_writes` | `a_failed_plain_write_on_one_replica_replaces_no_version` |
| | `fence_needs_all_three` | `a_deletion_that_failed_on_the_absent_replica_takes_no_object_once_versioning_is_on` |
| A fence holds without the third replica | `last_look_heeds_the_record`, `fence_buries_failed_writes` | `versions/by_quorum.rs` |
| Lifecycle rules keep the newest | `expiry_counts_newer_versions_again` | `a_version_stays_that_has_become_one_of_the_newest_since_the_rules_were_applied_to_it` |
| A change of the setting holds at once | `change_of_versioning_seals_the_shards`, `writer_heeds_a_change_of_versioning` | `a_gateway_that_has_not_heard_of_the_end_of_a_suspension_keeps_the_null_version` |
| | `step_seals_the_old_set_too` | `nor_does_one_that_has_also_missed_the_start_of_a_move` |
| Wrong clocks end no version early | `version_is_dated_by_the_later_time` | `a_version_that_is_made_while_most_clocks_are_behind_ends_nothing_early` |
| Nor do other buckets' stamps keep its blocks | `fence_ignores_other_buckets_stamps` | `a_deleted_version_frees_its_blocks_although_the_clocks_were_once_ahead` |
| One key holds up no other's expiry | `expiry_passes_over_a_key` | `rules_free_full_disks_although_those_take_no_marker` |
| Lifecycle rules spare what was restored | `expiry_spares_a_restored_version` | `a_version_that_is_restored_after_the_rules_were_applied_to_it_stays` |
| A rule deletes nothing once its removal is acknowledged | `deletion_looks_at_its_notice`, `change_of_rules_recalls_notices` | `a_rule_deletes_nothing_once_its_removal_or_change_is_acknowledged`, `nor_at_a_node_that_was_frozen_at_any_point_of_its_pass` |
| A lone marker expires wherever a page ends | `marker_at_the_end_of_a_page_expires` | `a_marker_with_which_a_page_ends_goes_only_if_it_is_alone` |
| Nor does a deletion that it had sent already | `recall_buries_deletions` | `nor_does_a_deletion_that_was_sent_in_time_and_is_held_up_on_its_way`, `nor_one_that_has_reached_only_a_replica_that_is_away_while_the_rule_is_removed` |
| No member removes a locked version | `removal_heeds_the_lock` | `a_locked_version_outlasts_tags_promotion_rules_a_move_and_collection` |
| Nor by a null version | `lock_keeps_versioning_enabled`, `null_version_heeds_the_lock` | `versioning_stays_enabled`, `a_gateway_that_takes_versioning_for_suspended_replaces_no_locked_null_version` |
| Nor by wrong clocks | `locks_wait_for_the_proven_time` | `no_clock_ends_a_retention` |
| A new default holds at once | `change_of_lock_seals_the_shards` | `a_new_default_holds_through_a_gateway_that_has_not_heard_of_it` |
| Also for a step that has read its head | `step_heeds_a_later_seal` | `a_step_that_read_its_head_before_a_rolling_default_goes_by_it` |
| And for one that has its promises | `new_default_buries_stale_steps`, `stale_steps_of_the_old_set_are_buried`, `step_heeds_a_later_record` | those in `versions/locks.rs` that begin with `so_does_one` |
| No open ballot is overlooked, or outlasts its burial | `survey_of_ballots_seals_first`, `unanswered_promise_is_open`, `entry_on_one_replica_is_open`, `ballot_is_open_until_a_quorum_has_resolved_it`, `burial_passes_the_promise` | the model `open_ballots.rs` |
| A default counts from clocks that were corrected | `default_follows_corrected_clocks` | `a_default_counts_from_the_right_time_once_the_clocks_are_corrected` |
| A rolling default protects old files | `rolling_default_keeps_the_current_version`, `rolling_default_keeps_what_is_replaced`, `rolling_default_outlasts_its_end` | the two in `versions/locks.rs` that name it |

## Multipart uploads and copies

| Invariant or trap | Rule | Scenario |
|---|---|---|
| A permit makes one object | `completion_keeps_to_its_permit` | `a_slow_attempt_does_not_take_a_deleted_object_for_the_absence_that_it_read` |
| Also across a move | `permit_holds_in_one_set` | `nor_does_it_take_a_tombstone_that_a_move_has_left_behind_for_that_absence` |
| An answer and an abort exclude each other | `upload_changes_as_it_was_read` | `a_completion_whose_object_was_deleted_unseen_and_an_abort_do_not_both_succeed` |
| A busy key keeps no completion out | `permit_runs_ahead_of_a_busy_key` | `a_completion_succeeds_although_its_key_is_overwritten_all_the_time` |
| Slow blocks hold up no other write | `slow_blocks_leave_the_queue` | `a_completion_that_waits_for_its_blocks_holds_up_no_other_write_of_its_key` |
| Parts go although their gateway has died | `tombstone_leads_to_the_parts` | `parts_take_no_room_after_their_gateway_has_died_amid_an_abort` |
| Blocks are claimed before their entry leaves | `entry_waits_for_its_adoption` | `no_object_shows_before_its_blocks_are_claimed` |
| An attempt of format 7 stays listed while it may have been made | `attempt_leaves_only_on_proof` | `an_upload_of_which_nothing_tells_is_not_made_again_and_can_be_ended` |
| So does a step that replaces its object | `step_ends_the_upload_first` | `a_repetition_undoes_no_write_that_replaced_the_object` |
| Also just as versioning begins | `fence_ends_the_upload_too` | `a_gateway_that_knows_of_the_fence_and_not_yet_of_versioning_ends_the_upload_whose_object_it_replaces` |
| No repetition is left in doubt | `completed_object_is_provisional` | `a_repetition_is_answered_however_late_it_comes` |
| An object that was seen is not made again | `read_records_a_sighting`, `listing_records_a_sighting`, `folder_records_a_sighting`, `swap_records_a_sighting` | `a_repetition_does_not_bring_back_an_object_that_a_member_has_seen_in_any_way` |
| A purged base may still be swapped | `absence_spends_no_permit` | the model's `each_step_of_a_completion_is_needed` |
| Sightings do not pile up | `notes_are_cleared` | `housekeeping_confirms_the_objects_of_dead_gateways_and_clears_the_sightings` |
| A conditional write leaves no doubt | `lineage_tells_of_an_attempt` | `a_conditional_write_in_between_is_neither_undone_nor_taken_to_have_replaced_the_upload` |
| Nor does the purging of tombstones | `housekeeping_settles_attempts` | `housekeeping_finds_out_what_became_of_an_attempt_before_the_tombstones_go` |
| Nor does a move | `move_settles_attempts` | `a_move_finds_out_what_became_of_an_attempt_before_it_leaves_the_tombstones_behind` |
| A refused completion lists no attempt | — | `a_completion_that_was_forbidden_does_not_come_to_count_as_made` |
| An abort stops every completion first | `abort_spends_the_permit` | `of_a_completion_and_an_abort_exactly_one_succeeds` |
| A repetition gets the first answer | `completion_leaves_a_receipt` | `a_repeated_completion_gets_the_first_answer_whatever_has_become_of_the_key` |
| Receipts do not pile up | `receipts_run_out` | `a_receipt_takes_no_room_keeps_no_bucket_and_runs_out` |
| A copy onto itself undoes nothing | `copy_onto_itself_replaces_what_it_read` | `a_copy_onto_itself_undoes_neither_a_write_of_the_same_bytes_nor_new_tags_nor_a_deletion` |

## Imports

| Must hold | Rule | Scenario |
|---|---|---|
| What a member has deleted stays deleted | `change_leaves_a_trace` | `what_a_member_has_deleted_stays_deleted_once_its_tombstone_is_gone` |
| Also amid a run | `import_looks_at_traces_last` | `a_deletion_amid_a_run_is_not_undone` |
| And so does a bucket | `import_spares_a_deleted_bucket` | `a_deleted_bucket_is_not_made_again_nor_is_a_new_one_of_its_name_filled` |
| A member's object is not replaced | `import_replaces_only_what_it_saw` | `a_write_amid_a_run_is_not_replaced` |
| Nor is anything beneath it changed | `import_reaches_under_no_members_version` | `nothing_beneath_a_version_that_a_member_writes_amid_a_run_is_retagged_or_removed` |
| An expiry keeps no later version out | `import_passes_an_expiry` | `what_a_rule_has_expired_stays_gone_and_the_sources_later_versions_arrive` |
| No Allow is in force before the copying | `import_closes_before_it_copies` | `no_allow_is_in_force_before_the_copying` |
| Nor while an old version is on top | `import_closes_for_old_versions` | `no_allow_is_in_force_while_an_old_version_is_on_top` |
| Nor while a step is left undone | `import_opens_only_a_whole_bucket` | `a_bucket_is_opened_only_once_it_is_whole` |
| An old version is not served as the current one | `import_covers_a_half_copied_key` | `a_key_whose_newest_version_is_missing_shows_no_other` |
| No rule deletes a stale copy | `imported_rules_spare_imported_versions` | `imported_rules_delete_nothing_that_the_source_has` |
| Another store's bucket is not poured in | `import_fills_no_namesake` | `a_namesake_in_another_store_changes_nothing_unasked` |
| An earlier run undoes nothing unasked | `earlier_run_only_adds` | `an_earlier_run_only_adds_unasked` |
| Nor does any run in the bucket that was exported | `restore_only_adds_to_the_original` | `a_restore_only_adds_to_the_bucket_that_was_exported` |
| No listing deletes by itself | `import_asks_before_it_deletes` | `a_listing_that_breaks_or_leaves_a_key_out_deletes_nothing` |
| A key that exists and is not listed is told | `import_tells_of_an_unlisted_key` | `a_key_that_the_source_has_and_does_not_list_is_told` |
| No version arrives twice | `import_doubts_a_repeated_version` | `a_version_that_is_listed_twice_arrives_once` |
| A listing of versions that lacks a key is noticed | `import_compares_two_listings` | `a_key_that_only_the_plain_listing_shows_arrives` |
| A key that was deleted here stays so | `import_revives_no_key` | `no_import_revives_a_key_that_was_deleted_during_it_or_before` |
| No key opens a namesake's buckets | `import_joins_no_strangers_account` | `no_key_joins_the_account_of_a_namesake_or_one_whose_first_key_was_revoked` |
| A restore brings back no key or account that was ended here | `restore_replaces_no_account` | `a_restore_replaces_no_account_that_is_here_or_was_deleted` |
| An imported key works at a node that was away | `returning_node_looks_up_an_alias` | `a_node_that_has_missed_an_import_obeys_its_keys` |

## Exports

The first five share one random run. `export_computes_aside` guards nothing: the simulator takes it out to stay on one thread.

| Must hold | Rule | Scenario |
|---|---|---|
| A lost bucket stays in the backup | `export_keeps_a_lost_bucket` | `no_run_drops_a_bucket_that_was_lost` |
| So does what has not been restored yet | `export_waits_for_a_restore` | `nor_what_a_restore_has_yet_to_bring` |
| And what `accept-loss` has cost | `export_keeps_what_a_loss_took` | `nor_what_an_accepted_loss_has_taken` |
| A manifest leads only to files that are there | `export_looks_for_its_files` | `a_run_ends_only_once_its_files_are_there` |
| Also if it replaces a rival's | `pruning_spares_a_rival_run` | `the_slower_of_two_runs_is_whole_on_a_store_that_lets_it_replace_a_manifest` |

## Upgrades

| Must hold | Rule | Scenario |
|---|---|---|
| A node follows the format of every message | `format_spreads_with_every_message` | `a_site_that_was_forced_past_is_told_and_loses_nothing` |
| Or refuses the message | `newer_formats_are_refused` | `an_old_node_takes_in_nothing_after_the_switch` |
| What an old release sends is refused too | `old_release_has_no_effect` | `a_write_through_an_old_node_has_no_effect_after_the_switch` |
| No record is newer than the format in force | `new_records_wait_for_their_format` | `until_the_switch_no_record_is_newer_than_the_old_release` |
| A disk says which format it holds | `format_is_saved_with_its_first_row` | `a_disk_says_which_format_it_holds` |
| And an older release leaves it alone | `newer_disk_is_refused` | `an_old_release_refuses_a_newer_disk` |
| Nobody follows an empty disk | `empty_disk_raises_no_format` | `an_empty_disk_does_not_switch_the_cluster_whatever_its_release` |
| The switch waits for a day | `switch_waits_a_day`, `going_back_voids_the_trial` | `the_format_switches_a_day_after_the_last_upgrade`, `a_node_that_went_back_has_a_whole_day_again` |
| And for every node's answer | `absent_node_holds_the_switch_back` | `an_absent_site_holds_the_switch_back_even_if_it_was_upgraded` |
| Forcing it leaves every quorum | `force_leaves_every_quorum` | `force_passes_over_neither_a_node_that_answers_nor_a_quorum` |
| Nodes restart by themselves one at a time | `one_node_restarts_at_a_time`, `turn_lasts_until_the_node_is_well` | `every_node_restarts_once_and_only_after_the_last_has_been_well` |
| And only if they can be spared | `indispensable_node_does_not_restart` | `nodes_that_an_absent_site_makes_indispensable_wait_for_it` |
| A broken release takes one node | `node_that_went_back_keeps_its_turn` | `a_node_that_is_put_back_to_the_old_release_stops_the_others` |
| No release is skipped | `upgrade_skips_no_release` | `no_node_restarts_into_a_release_that_cannot_read_the_format` |
| A node that stops or starts gets only the calls that need it | `resting_node_is_spared` | `a_node_gets_no_calls_that_others_can_take_from_its_stop_until_it_is_ready_again` |
| A planned restart fails no request | `requests_wait_for_a_planned_restart` | `with_a_site_away_requests_wait_for_a_planned_restart` |

## Accounts

| Invariant or trap | Rule | Scenario |
|---|---|---|
| A key that a failed change has made is not left without its secret | `secrets_in_doubt_are_handed_over` | `a_change_that_fails_and_takes_effect_hands_over_its_secrets` |
| A rotation that succeeds has ended all | `operators_edit_is_never_skipped` | `a_rotation_that_loses_its_first_round_still_ends_the_links` |
| A name has one account | `a_name_has_one_claim` | `of_three_sites_that_create_one_name_at_once_one_wins` |
| An invitation admits one credential | `an_invitation_is_used_once` | `of_three_who_use_one_invitation_through_three_sites_at_once_one_joins` |
| A passkey's answer signs in once | `a_challenge_is_answered_once` | `a_passkeys_answer_signs_in_once_and_changes_nothing_that_is_gossiped` |
| A revoked key leaves no heir, also through a gateway that has not heard | `keys_are_judged_in_the_change` | `a_gateway_that_has_not_heard_of_a_revocation_makes_no_key_for_the_thief` |
| A node that returns judges rights by quorum | `returning_node_asks_a_quorum` | `a_site_that_was_stopped_paused_or_cut_off_obeys_no_key_that_was_revoked_meanwhile` |
| A change of rights outwaits an absence that is too short to be noticed | `change_of_rights_waits_for_every_node` | `nor_does_a_node_that_was_away_only_while_the_revocation_was_made` |
| A pull from a node that was away too proves nothing | `witness_must_be_caught_up` | `sites_that_were_away_together_do_not_take_each_others_word` |
| A machine that was suspended has been away | `suspension_is_absence` | `a_machine_that_wakes_from_a_suspension_catches_up_before_it_trusts_its_gossip` |
| One whose clock was stepped has not | `clock_step_is_no_sleep` | `a_step_of_one_sites_clock_costs_no_request_a_trip_for_its_key` |
| Sites that are cut off together are away | `minority_is_away` | `two_sites_that_hear_only_each_other_are_away_and_acknowledge_no_revocation` |
| And acknowledge no change of rights | `change_of_rights_needs_most_sites` | the same |
| All sites but the expelled ones are enough for a change of rights | `expelled_sites_do_not_count` | `keys_can_be_ended_while_half_of_the_layouts_sites_are_expelled` |
| Of two halves only one is most | `only_one_half_is_most` | `of_two_halves_one_goes_on_and_the_other_obeys_no_revoked_key_whoever_is_expelled` |
| Sites that never joined stop counting | `apply_ends_an_open_announcement` | `a_site_that_an_interrupted_apply_announced_counts_until_the_next_apply` |
| Also while sites join | `new_sites_are_announced` | `sites_that_have_missed_the_joining_of_others_do_not_take_themselves_for_most` |
| A change of rights may be slow to come | `rights_need_a_lease`, `lease_needs_the_grantors_changes` | `a_node_to_which_a_revocation_is_slow_to_come_does_not_obey_the_key` |
| A node that returns judges by leases before it has caught up | `returned_node_takes_leases_at_once` | `a_site_that_returns_soon_judges_rights_without_a_trip_and_knows_what_it_missed` |
| Nodes that lack it do not keep each other going | `leases_of_most_sites` | `nor_do_two_that_have_leases_of_each_other` |
| It outlasts the leases of those whom it has missed | `change_outlasts_leases` | `nor_does_a_node_that_only_some_nodes_of_other_sites_reach` |
| A site counts on one side of a cut only | `own_site_gives_leases_too`, `each_grantor_speaks_for_itself` | `one_side_of_a_cut_through_a_site_revokes_keys_and_neither_obeys_a_revoked_one` |
| Nobody goes by former grantors alone | `new_grantors_are_announced` | `nodes_that_have_missed_a_change_of_grantors_do_not_go_by_the_old_ones` |
| A grantor confirms only what it has saved | `grantor_confirms_what_it_saved`, `new_grantors_save_all_records`, `old_grantors_save_the_announcement` | `nor_does_one_whose_disk_has_hung_or_had_no_room`, `an_old_grantor_hands_over_only_once_it_has_saved_who_follows_it`, `a_new_grantor_takes_over_only_what_it_has_saved` |
| A grantor that cannot catch up makes do with a lease | `lease_makes_up_for_catching_up` | `so_they_do_after_one_of_them_was_paused_or_has_restarted_and_it_obeys_no_revoked_key` |
| Absent voters, and those of a failed proposal, are not needed for good | `voters_are_appointed_anew` | `the_grantors_of_a_proposal_that_has_failed_are_not_needed_for_good`, `so_it_does_soon_after_an_upgrade_that_found_them_dead` |
| Votes follow failures | `votes_go_to_nodes_that_answer`, `voters_pair_up_while_a_site_is_away`, `absent_site_has_no_vote`, `cut_does_not_stop_a_grantor`, `hopeless_proposal_is_not_announced`, `failing_store_costs_the_vote` | the scenarios of `reappointing.rs` |
| A node without a share holds nothing up | `silent_idle_site_has_no_vote`, `idle_site_asks_for_its_votes`, `stand_in_has_a_share`, `idle_node_is_done_without` | the scenarios of `idle_nodes.rs` |
| A failed proposal's sites stop counting | `announcement_of_sites_is_ended` | `so_is_one_whose_proposer_died_when_it_had_announced_only_its_sites` |
| A partition's move fails no first versioning | `fence_gives_way_to_a_moving_partition` | `a_bucket_is_given_versioning_although_its_partition_begins_to_move_just_then` |
| Saved timers count only if they were kept up to date | `neglected_silences_are_dropped` | the scenarios of `saved_silences.rs` |
| Timers run out although nodes keep restarting | `hang_outlasts_restarts`, `due_replacement_resumes_at_the_start`, `first_looks_come_soon` | the same |
| Nobody is replaced while one site hangs and another is away | `hung_site_is_a_fault` | `nobody_is_replaced_while_one_site_hangs_and_another_is_away` |
| A new cluster that is called safe stays so | `founder_doubts_no_blocks` | `a_new_cluster_that_is_called_safe_stays_so_when_its_first_entries_come` |
| A change of disks voids every audit | `change_of_disks_voids_every_audit` | `a_disk_that_goes_amid_a_round_of_resyncing_counts_at_once` |
| A backlog counts overwrites | `backlog_counts_overwrites` | `the_backlog_counts_overwrites` |
| Another node's clock is no sleep | `another_nodes_clock_is_no_sleep` | `nodes_stay_caught_up_on_lossy_lines_although_the_clocks_of_each_site_disagree` |
| Many changes at once do not multiply | `members_changes_spread_in_turn`, `grantor_asks_before_it_pushes` | the last two scenarios of `gossip.rs` |
| New grantors have the old ones' changes | `new_grantors_take_over_all_records` | `new_grantors_do_not_take_over_without_the_changes_of_the_old_ones` |
| A new record reaches every node that has leases | `lease_lists_what_missed_its_holder` | `a_node_that_a_new_record_has_missed_gets_no_lease_without_it`, and the model `missed_changes.rs` |
| A node confirms only a record that it has | `pushed_record_that_looks_old_is_checked` | `a_new_record_is_everywhere_once_acknowledged_although_the_clocks_have_gone_back` |
| A flood of new members does not multiply | `new_records_spread_in_batches` | `new_members_share_their_calls` |
| The same, for bytes alone | `lease_leaves_out_new_names`, `grantors_push_no_new_records`, `wide_pulls_are_spaced_out` | No safety rests on them. [floods.md](decisions/floods.md#measured) has the runs without each |
| Many changes end no lease | `lease_lists_the_latest_changes` | `nodes_keep_their_leases_while_rights_keep_changing_and_a_site_goes_away` |
| A node that may have missed an expulsion gives no right | `returning_node_gives_no_right_alone` | `a_thief_makes_no_key_with_a_node_that_missed_his_expulsion` |
| Catching up finds deletions whose tombstones have gone | `catching_up_finds_what_was_deleted` | `a_node_that_returns_after_the_tombstone_has_gone_obeys_no_deleted_account` |

## A stolen node

| Invariant or trap | Rule | Scenario |
|---|---|---|
| Whomever an expelled node invites stays out | `invitations_of_the_expelled_are_void` | `nodes_that_an_expelled_one_invites_stay_out_although_an_absent_site_has_let_them_in` |
| No forged stamp or version is the last | `nothing_lies_beyond_the_horizon` | `a_forged_stamp_freezes_no_key`, `a_forged_version_keeps_no_access_key_from_being_revoked` |
| Whatever kind of record it claims to be | `register_passes_any_copy` | the second |
| A node that returns hears of expulsions first | `returning_node_hears_expulsions_first` | `a_site_that_returns_hears_of_an_expulsion_before_it_listens_to_a_nearer_thief` |
| Nodes under different trust lists do not hear each other | `generations_do_not_mix` | `a_trust_list_needs_a_majority_of_its_sites_and_the_others_follow_later_with_every_answer_right` |
| A trust list keeps a step that was chosen and not spread | `trust_list_takes_the_pending_step` | `a_step_that_was_chosen_and_that_only_an_absent_site_has_adopted_is_kept` |
| It calls off moves to untrusted nodes | `moves_to_thieves_end` | `two_sites_of_three_undo_a_thiefs_invitations_layout_and_expulsions_and_lose_nothing` |
| Entering a trust list again expels nobody | `trust_list_expels_only_once` | `a_node_that_has_lost_the_row_of_its_generation_expels_nobody_who_joined_since` |
| It voids every join token | `trust_list_voids_invitations` | `a_token_from_before_a_trust_list_admits_nobody` |

## Operators' acts

| Invariant or trap | Rule | Scenario |
|---|---|---|
| No gateway reads from a suspended bucket unawares | `suspension_seals_the_shards` | `a_gateway_that_missed_a_suspension_learns_of_it_by_its_first_read_and_a_move_goes_on` |
| A deletion by force outlives the node that began it | `forced_deletions_are_resumed` | `a_forced_deletion_is_finished_by_another_node_and_frees_every_block` |

## Requests that are given up

| Invariant or trap | Rule | Scenario |
|---|---|---|
| No content leaves under a stamp or ballot that was fixed after its client had left | `last_look` | `a_fast_write_that_was_given_up_takes_no_new_stamp`, and the others in `last_look.rs` |
| Only an object makes a bucket not empty | `empty_bucket_is_tried_again` | `a_deletion_that_meets_a_change_of_versioning_does_not_call_its_bucket_not_empty` |
| The deletion of a bucket takes another look before it ends | `deletion_looks_again` | `a_deletion_that_was_given_up_takes_no_later_settings_with_it` |
| A change that was withdrawn before it was proposed gives its holding back | `withdrawn_change_holds_nothing` | `changes_that_were_given_up_take_none_of_their_owners_budget` |

## The ones that were hard to stage

For a long time six of these failed only in a model, or nowhere. We had written that in the running code "another rule
always catches the fault first". That was wrong for each of them; the scenarios only had to be longer.

- **Absence.** A stale winner is normally stopped by the closed watermark when it is written back. But a gateway that remembers that
  version writes nothing back, so for it absence is the only guard.
- **One moment.** The replica must purge between reading its resolved watermark and reading the row, so the simulated disk had to
  learn to let one lookup lag behind later writes.
- **The replica's own closed watermark.** A resolved watermark above its own closed watermark hurts nobody at that replica. It hurts a joiner that inherits
  the resolved watermark. The model's shortest counterexample showed that, and the scenario follows it step by step.
- **What a joiner drops.** The first two attempts passed without the rule: a peer pulled the untrusted entry version, disputed
  it, and its read wrote the tombstone back. Only once every tombstone is purged does the untrusted entry stay.
