# Bugs 801 and 802: what the fixes of 471, 640 and 723 left

A model found these on real nodes, as it tried to break those fixes. The tests are in `tests/faults/layout/test_moved_votes.py`.

**802, mended: 15 of 40 policies of 17 kB got 503 in a healthy cluster of three sites.** The fix of 471 let such a record spread only alone, as if there were twelve sites, and refused the rest after 20 s.
A change now counts by the sites that it goes to, and waits for up to 55 s. With twelve sites they still go one at a time, which was not run with such large records.

**801, [mended since](bug-801-810-survivors-decide.md): `accept-loss` never succeeds if no survivor is a voter.** All voters are struck off, and the election has nobody to ask. That was so before, for the second node of a site. Since 723 a whole site can be without a vote.
No fix was built. Letting the operator's word decide, as it does for reborn voters, is one line in `layout/change.rs`. But two such commands on two survivors could then make two layouts of one version.
So the survivors must vote, or one of them alone may decide, and that needs a model.

**640 is wider than it was thought.** With a site away and a node dead, a pause or a cut of 8 s between the others ends their leases, since catching up again needs whole sites. Release 0.4 does as badly. [The leases are mended](bug-640-votes-follow-failures.md#a-pause-or-a-restart-among-the-rest).

**A lead, not run.** Once the absent site is struck off, each half of a last pair may win the tie, so two `accept-loss` at once might decide two layouts. That is [810](bug-801-810-survivors-decide.md).
