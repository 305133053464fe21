# Bug 401: with four sites, a second failure froze the layout

**How it showed.** A model gave two of four sites new disks, or one while another was dead. They never refilled, `doctor` found nothing, and `accept-loss` said that there was no loss.

**The cause.** An empty disk waited for its vote before it refilled, and giving that back takes three sites of four. `accept-loss` could have struck the lost votes, but stopped if no partition had lost two replicas.

**The fix.** A refill needs only to know the latest layout, which two sites of four can show (`cluster/src/layout/agree.rs`). It still waits if a step is pending, and still tries for its vote first.
That alone would hide a frozen layout. So `doctor` names lost votes, and `accept-loss` goes on for them, with the [same consent](bug-309-loss-or-cut.md) as for any loss.

Giving the votes back unasked is not safe: two voters that have forgotten could let a second step be chosen for one epoch. [Bug 610](bug-610-four-sites-and-a-lost-vote.md) has the case in which it is.

**The cost.** None for requests.

**Tests.** `an_empty_disk_refills_although_too_few_sites_are_left_to_give_its_vote_back`, and `tests/faults/layout/test_lost_votes.py`. Both also change the layout afterwards.
