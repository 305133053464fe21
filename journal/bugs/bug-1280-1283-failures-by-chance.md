# 1280 to 1283: four tests that failed by chance

CI failed four tests at `2067e767`, and a fifth had failed in two gate runs of four. I first took them for a crowded machine, and for a regression.
Pinned to two cores, five copies at once, most of them failed at will. Three were faults of the product. This page has all but `accept-loss`'s slow review.

## 1280: one dead node silenced its site

`test_doctors_advice_clears_a_node_that_never_got_into_the_layout[control]` failed 5 times in 20. `doctor` said "No node in gent answers", although one did.

A survey asks one node of each site, which asks the others. It chose among those that `is_up`, and a node that has just died is still a mere suspect.
`status` already showed it as down, by the stricter `shows_life`. Whenever the dead node had the lower id, the survey asked it, and counted the whole site as silent.

The survey now prefers nodes that show life, and asks a second one if the first gives no answer. The first alone would have mended the test, but not the seconds before anybody has noticed.
A site that has just been cut off costs a survey 4 s in place of 2, until it counts as away.

## 1281: a copied folder rebuilt 4,096 partitions, nearly all of them empty

`test_an_old_disk_brings_nothing_back` failed 5 times in 5, after 120 s, and once alone on one core.

A copied folder doubts all its values, which marked every partition of the cluster as salvaged, whether the node held a row there or not. Each then took a rebuild with its own commits, and each
commit copies the state of all 4,096. That went at 9 to 21 partitions a second. A node of the target holds about 100 partitions, so nearly all of this was waste there too.

A lost value leaves its head behind. So a partition with no row, whose heads and items are not in doubt, is no longer marked.

## 1282: a writer's own replica missed its confirmations

`test_no_listing_of_a_moving_bucket_has_an_empty_page` lists 4,000 tombstones of 1 kB. That took 3 to 5 s on two cores, and 25 to 41 MB, as it does on 0.5. On a crowded machine it passed the client's 20 s.

The bytes by call showed 11,000 single reads, although both running replicas held the same stamps. The far one sent only hashes, so its rows were confirmed. The gateway's own were not.
A `tell` to oneself ran as a straggler, and there are 1,024 of those at most. The test stops a replica just before the deletions, so the third copies that waited for it took them all, and the confirmations were dropped.
No read repairs that, since the other replica's word is enough for a read. The same happens at the peak, in the first seconds of a cut.

Such a call ends at once, so it now needs no place among the stragglers.

**Wrong guesses:** that the move's intents made the rows late, and that the scan's small pages were the cause. They do fetch each name three times, but only once the sketches differ.

## 1283: a new browser's first page

`test_transfers_outlive_a_site_that_falls_silent_with_the_settings_of_the_members_guide` failed while it staged its browser, before any fault. CI kept only that the title was wrong, so the cause is **not proven**.
No node logged a refusal then. On a quiet core, nine first pages just after a heal all loaded in 1.5 s, and curl got the page from every site. With three busy loops on that core,
nearly every new Chromium ran into its limit of 10 s before it had loaded anything.

So the staging now presses reload after such a timeout. To keep it as strict about the server, curl first fetches the page from each address of the name, within the same 10 s. Any other failure of the browser still fails the test, and now shows its page.

## Afterwards

At `05f3faf7`, pinned to two cores as before:

| Test | At once | Before | After |
|---|---|---|---|
| `doctor`'s advice | 5 | 5 of 20 failed | none of 20 |
| The old disk | 5 | 5 of 5 failed | none of 5, in 74 s each |
| The listing | 3 | none of 9 failed, in 46 to 70 s | none of 3, in 29 to 32 s |

The scenario for 1282 was not run without the fix.
