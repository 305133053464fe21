# Bugs 852 to 859: shortfalls that the guides admitted

A model found them by reading. None had a test or a row among the known issues. Each has now been staged.

## Mended

**854: the audit log lost an urgent act.** With the log out of reach the act waited only in memory. Now it is written to a file in `meta/` before it is carried out, and again with its outcome (`admin/src/unlogged.rs`).
A start logs what it finds there. While the log is out of reach, an act costs two synced files, and waits at most a second for each. A node that stops between logging an act and removing its file logs it twice.
A node whose own disk takes no writes still has only its memory. Test: `test_unlogged_acts.py`.

**855: Node's `fetch` failed on a long batch of deletions.** That is the same as [871](bug-870-874-clients-that-are-kept-waiting.md). `test_fetch.py` stages it with Node 20.

**859: a node that could not save a layout failed its health check.** The rule was from before [bug 438](bug-438-layouts-behind-a-hung-disk.md), since whose fix such a node serves. The rule is deleted. Test: `test_a_node_that_cannot_save_a_layout_serves_and_says_so`.

## 853: a moving bucket reached twice its quota (mended in part)

A quota took the greater of the counts of a move's two sets. New objects go to the new set, so they were free until that had outgrown the old one. A move that waits for a site stays so for days.

Until the copying begins the two counts are now added. That errs high only by rewrites and deletions, and a write that seems not to fit [gets a walk](bug-780-781-inexact-counts.md), as before.
The cost is that a large bucket near its quota may answer 503 until that walk is done. Test: `a_quota_holds_amid_a_stalled_move`.

**While entries are copied it stayed open** until [a later fix](bug-2281-quotas-refused-what-fits.md). These options were judged by reading.

| Option | What is wrong with it |
|---|---|
| Add the counts then too | Each copy raises the sum, so every walk is out of date when it ends. A large bucket that is over half full would get 503 throughout |
| No count lowers a gateway's estimate | It holds through one node only, since gateways do not add up each other's writes |
| Replicas count copies apart from members' writes | It looks sound. It needs new tallies on disk and in a call |

## Open

**852: a passkey from a stolen node's sign-in link outlasts `key rotate --all`.** It becomes the way that the member joined with. A rotation that ended every such passkey would lock out all who have ever needed a link,
and stop the websites of those without a key. Marked in `test_after_a_theft.py`.

**856: a request can be replayed after most clocks jump.** For a day, dates near either time are accepted, so that a wrong clock refuses nobody. A client whose clock is right cannot be told from a recording, since
[nothing shows which time is right](bug-790-new-links-after-a-jump.md). Marked in `test_doubtful_dates.py`, as is an older URL of version 2 that runs out early. One of version 4 went on working there.

**857: a copy onto itself gives up on a busy key.** It may replace only the version that it has read, and a far gateway loses that race each time. Calling it a success that was overwritten at once would lose it
to a rival that had read the old metadata. Holding plain writes back would cost them a trip. Marked in `test_busy_copies.py`.
We built the first, and ran it on real nodes. The marked test passed. But beside a client that kept copying the object to change its tags, five copies of five got 200, and none of their metadata was there afterwards.
It would be right only if the version that replaced the source was a plain write. To prove that, a swap would have to decide by its key's lineage in a new way, which needs a model. That was only reasoned.

**858: `confirm-time` revives a key that got its end from release 0.3 under clocks that were ahead.** That release did not note when an end was set. The record equals that of a key which was meant to last so long,
and which must go on working. Marked in `calendar.rs`, where a rule that is switched off stands for that release.

## Fixes of 852, 856 and 858 that were built, and are not in the product

Each made its marked test pass, and shut out somebody honest.

| | What was built | What it broke |
|---|---|---|
| 852 | A link's token names the node that made it, and the passkey's handle is a hash of that name, so no new record is needed. A rotation removes the passkeys whose node is expelled | On real nodes, a member who had been invited through that node before the theft could no longer sign in. One invited through another node could |
| 856 | After a jump back, only dates near the steady time are accepted | On real nodes, `test_right_dates_work_and_expired_urls_do_not_when_most_clocks_jump`: a date that agrees with the new time gets 403. If the jump was a correction, that is every client whose clock is right |
| 858 | An end with no note counts as set at its own date, so `confirm-time` leaves it ended | In the simulator, `confirming_the_time_gives_no_key_more_life_than_it_had_left`: keys that were made with an end under right clocks are ended for good, since they have no note either |

The rest is reasoned, and was not run.

- **852.** The thief and the operator give the same commands, so only the time of the theft tells their links apart, and no node knows it. Operators tend to invite everybody through one node, so the fix could lock out
  all members. A thief who changes the program names another node. An option with which the operator gives that time would narrow the first harm, and not the second.
- **856.** A wrong jump back with a recording, and a correction with an honest client, show a node the same clocks and the same request. One of the two gets the wrong answer. After a day the new time is believed anyway.
- **858.** The record cannot tell the two keys apart. The audit log might, while it still has the `key expire`. That was not tried.
