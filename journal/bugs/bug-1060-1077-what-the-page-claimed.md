# Bugs 1060 to 1077: the page and the dashboard said what was not so

They were found on 0.5.0, by using both in Chromium on three real nodes, also at 390 by 720. Stored bytes were always right.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 1060 | Ending another sign-in left its links, against the dialog's words | A link was tied only to the typed key | Below |
| 1061 | A folder seemed private inside a public bucket or a published folder | The dialog looked only at the folder's own copy | It asks for the folder's files as a stranger, in the bucket and in each copy of a folder above |
| 1062 | After Stop: "4 uploaded", and 6 were replaced | Breaking off a request does not take it back | A file whose last request was sent is listed as in doubt, until the page finds it stored. The same after Give up |
| 1063 | Delete erased a file that came after the question | A failed count was hidden, and repeated unseen | The second count is deleted. The button works only beside a count |
| 1064 | A tap on Replace ticked a photo | A checkbox's `z-index` reached above the panel | Each tile is its own stacking context |
| 1065 | "7 days", while versions were locked for a year | A node did not tell of an earlier promise while a default rolled | `x-cobble-earlier-retention` |
| 1067 | A full quota left a new `index.html` without its files, and no word of it | Files were copied in order of name | Pages go last. The dialog lists how the copy differs from the folder, from two listings |
| 1075 | Each bucket of over 20 files had one that "is still public" | Wording | It says what was checked |
| 1076 | A suspended website was "a name in use". A link to a deleted bucket was listed as live | Each 403 passed for "no such tag". `ListLinks` did not look at buckets | A suspension is an error of its own type. Each link has a status |
| 1066, 1077 | The dashboard showed an object for a date, hid object lock, kept the last view after a failure, and did not say that a rotation signs the member out | | A view that was not asked for is hidden. The rest are words |

**Not done.** A deleted folder cannot be restored as a whole (1070). Subfolders come in the order of names, so behind the first 100 files, and Back with a picture open leaves the folder (1071). The audit log shows raw fields (1078).

## Which end of a sign-in ends its links

An account's record notes the sign-in that made each link, from format 10 on. Deleting, revoking or switching off that key ends the link, unless the sign-in deletes itself, which is signing out.

The page used to delete the oldest of five sign-ins when a sixth began. A node cannot tell that from End, so it would have ended links that nobody meant to end.
Nodes now do it themselves, in the change that makes the sixth key, and the page's loop is gone.

| Option, not built | Why not |
|---|---|
| A parameter of `DeleteAccessKey` that End sends | The AWS CLI and `cobble key revoke` would leave a thief's links |
| The page deletes the links, and then the key | The other browser can share in between |
| End every link of the typed key that is younger than the sign-in | It needs no format, but ends the member's own links too |

A link from before the switch has no such note. So the dialog promises nothing in general: it lists the links that the store ties to the sign-in, and counts those that stay.

**What it costs.** 12 bytes a link, until its sign-in's key goes. A thief who signs out keeps his links, as the member does.

## Stop

Letting the last request finish would give a certain count, but it sends up to 8 MiB a file after Stop, and never ends on a dead line. One look at the name is not enough either, since the write may land after it.
So the page looks five times in 45 s, and only finding the file ends the doubt.

## A link's holder took the room of presigned URLs

`test_the_holder_of_a_shared_link_takes_none_of_the_members_room` got a 503 on a quiet machine and passed on a busy one, and the product was at fault. Stalled downloads give way to another address after 1 s, so it failed only if it was quicker than that. A second test uses one address, where it takes 8 s.
[The fix of 364](bug-364-368-369-others-room.md) gave the URLs of a sign-in a payer of their own,
but those of an ordinary key still shared one with the account's links. The page signs with such a key when it cannot trade it. They are now two payers in the same room, so an account can use one more share of a node's traffic.

**Tests.** `tests/test_page_{changes,links,publishing}.py` and `tests/test_dashboard_truth.py`.
