# What was left of the upgrade from 0.3

This release [never runs in format 7](../decisions/dropping-0.3.md). "Gone" means that only 0.3 and 0.4 still have the bug, and that the steps in the operators' guide of 0.5 avoid it.
Those steps were derived by reading. Their stop, switch and start are tested by `test_folders_of_0_3_are_refused_even_without_a_label_and_then_open_by_way_of_0_4`.

| Row | What it was | End |
|---|---|---|
| A9, D10 | A disk that came after `accept-loss`, amid an upgrade from 0.3, lost blocks | Gone (311). A loss that 0.3 itself accepted has no record, so the guide has such a disk copied first. That case was not run |
| A17, D21 | Gateways of 0.3 dated objects ahead after a jump of most clocks | Gone |
| A22 | An upload that `6f2fd36` left half completed could be made again, if its object lay only on a node that had missed the upload or was forced past | The steps have every node present and force nothing. `housekeeping_ends_an_upload_that_was_left_open_behind_its_object` covers what comes to light later. A deletion before housekeeping was not examined |
| A23 | Until the switch to format 8, the bugs of 0.3 with rules, clocks, revoked keys and handovers stayed | Gone |
| D3 | In format 7 a failed write could undo later ones | Gone. `test_nor_during_an_upgrade` runs in format 8, unmarked. The rest of 307 stays marked |
| D9 | In format 7 a removed rule could delete 16 more objects | Gone |
| A45, D50 | A completion that was interrupted in format 7 can get 503 for good | Marked: 740, `such_an_upload_gets_its_answer`, and a README row. Nothing that is stored tells the answer |
| A46 | An open upload without a quorum held back the switch | Gone: nothing holds the switch to format 9 |
| D59 | No contact was told during an upgrade, or if half of the sites failed, or if none was set | The first is gone. The second was not examined. The third is no bug, since there is nobody to tell |
| T13 | The edit shipped without a model | It is deleted. `stored_edits.rs` tests what it has left on disks |
| T14 | Three tests of upgrades from format 6 were deleted | No bug: they tested refusals that no longer exist, and `test_stored_data.py` has the rest, now also the name that two accounts share |
| T15 | The fix for inherited uploads had no model, and its real test was always skipped | Both are deleted, since 0.4 does that work before its switch |
| T20 | The price of a listing over one long run of delete markers was tested only in format 7 | No bug: later formats skip such runs. The test of markers that are not skipped stays. The price itself was not examined |
| J4 | The check of planned restarts excused contention, and any failure at the restarting node | The first excuse is deleted. The second is no bug: a stopped process cannot answer |
