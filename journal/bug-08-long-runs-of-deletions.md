# Bug 8: a restored folder kept deleted objects beyond 200,000

**How it showed.** A folder was restored from before 205,000 objects of one partition were deleted and purged. It kept 5,000 of them,
while `status` said safe. After a second folder was restored, all three nodes served them again.

**The cause.** A pull splits spans by the *source's* items, so the puller may have any number in one span. It names at most 100,000 of them in a
request, and only those could be found to be extras. The rest were neither dropped nor noted as strays.

**The fix.** Every item that the source neither shares nor sends is an extra (`table/src/repair/pull.rs`). Lifting the limit alone would count live entries as
extras, since the source sends again what was not named. Only the rule that keeps the edits of held writes would then save them. So what it sends is first struck off the list.

**The cost.** None below the limit. No call or format has changed, so a source of release 0.2 serves such a join as well.

**The tests.** `restored_folders_bring_back_none_of_very_many_deleted_objects`, and its twin
`restored_folders_keep_all_of_very_many_objects_beside_deleted_ones`, which has more live entries than can be named. The first fails without the fix. The twin
passes without the striking off too, because of that other rule. They run with small limits (`mutation::Limit`), where a request names four items.
