# Bug 8: a restored folder kept deleted objects beyond 200,000

**How it showed.** A folder was restored from before 205,000 objects of one partition were deleted and purged. It kept 5,000 of them,
while `status` said safe. After a second folder was restored, all three nodes served them again.

**The cause.** A pull splits spans by the *source's* items, so the puller may have any number in one span. It names at most 100,000 of them in a
request, and only those could be found to be extras. The rest were neither dropped nor noted as strays.

**The fix.** Every item that the source neither shares nor sends is an extra (`table/src/repair/pull.rs`). Lifting the limit alone would count live entries as
extras, since the source sends again what was not named. Only the rule that keeps the edits of held writes would then save them. So what it sends is first struck off the list.

**The cost.** None below the limit. Beyond it a join holds an item in memory for each extra, as it always did where the source has nothing in a span. No call or format
has changed, so a source of release 0.2 serves such a join as well.

**The tests** run with small limits (`mutation::Limit`), where a request names four items. `restored_folders_bring_back_none_of_very_many_deleted_objects` fails without
the fix. `restored_folders_keep_all_of_very_many_objects_beside_deleted_ones` has more live entries than can be named, and that other rule alone gets it to pass.
`a_restored_folder_doubts_none_of_very_many_objects_that_its_sources_hold` fails without the striking off: where both sources differ from the joiner, live entries then
count as strays, and it abstains for them. The test of the same name as the first, in `tests/faults/`, has real nodes and 205,000 objects.
