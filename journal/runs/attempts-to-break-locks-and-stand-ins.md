# Attempts to break locks, rivals, bulk work and stand-ins

An AI tester that wrote none of these held them to their documents, on real processes. Most were tried on builds from before they were merged with each other, on a machine that was short of CPU.

## What broke

| | What happened | What became of it |
|---|---|---|
| 155 | A version from an upload in parts was dated by the upload's start. So a thief could add one to the past, and the guide's rescue by date returned the thief's bytes | Mended, and tried again |
| 156 | Deleting a bucket of 40,000 tiny objects with names of 600 bytes used up the ballast, where another program had filled the disks. Everybody's deletions then got 507, as with 0.3. With the reserve intact, an expiry took two disks to 1 MB or less, and they recovered | Open: `test_mass_deletions.py`. Such a tombstone takes more than its object frees |
| 157 | With `oidc_sign_up`, a member could remove her identity and sign up again, with a new quota and no suspension | Mended, and tried again |
| 158 | Removing a domain that was written with capitals got 200, and removed nothing | Mended, and tried again |
| 159 | Changes that stalled in a gateway while a rolling default was turned on went by the old record. Of 98 versions that were read as current afterwards, 48 were removed | Narrowed to 8 of 99. The rest has [been mended since](../bugs/bug-140-steps-under-way.md) |
| 160 | Among three writers at distant sites, deletions of the `null` version took up to 56 s. The simulator's test of that had passed | Mended, and tried again: `test_null_deletions.py` |

Smaller things, which are as they were:

- A key or a partition without a quorum [holds back the switch](../bugs/bug-110-inherited-uploads.md) if it has an open upload. `upgrade finish` then says that running nodes do not answer. For a damaged key, `doctor` gave the true reason, and `accept-loss` ended it.
- After the sign-in provider has changed its key, sign-ins get 503 until the node fetches the keys again, which it does after a minute. A token with two audiences is refused.
- If a node's last working disk is drained by force, `doctor` says that repair is fetching its blocks. `status` rightly says that it can take none.

## What held

| Feature | What was tried |
|---|---|
| Object lock | Over twenty kinds of request at random with the owner's key, amid kills, pauses, cuts, a move and quick collection, also on objects of 0.3. Holds against stalled changes. Full disks, and operators' deletions |
| Rivals | Five settings, a counter and its tags through six nodes under faults, also with half of them on 0.3 |
| Requests, on four threads | The statuses of 122 requests beside those of 0.3, in 15 states: full disks or quota, a site away, a move, mixed releases, versions. Two differed, both on full disks and both harmless |
| Completions | Against aborts, new parts, reads and themselves, through an upgrade and moves. Parts 1 and 10,000 among 1,300 others |
| Inherited uploads | The switch with full disks, two damaged copies, and moving, suspended or deleted buckets. Repeated completions after an expiry, and after writes through emptied, new and restarted gateways |
| Listings | 1,080 against a model, with odd delimiters, runs of deleted keys, stale replicas, moves and an upgrade |
| Expiry and deletion | Rewrites and new tags amid a pass. Removing the rule amid 12,000 expiries, also with a site away. A new bucket of the same name amid a deletion |
| Stand-ins | Three deaths in turn, the stand-in's own death, removals, replacement, a return with a full, old or empty disk, and an accepted loss before or after the return |
| `cobble disk` | Three operators who add and drain at random, amid writes and kills. Others' folders, an unmounted disk, too little room, and going back to 0.3 |
| Contacts | Three deaths gave one message each, by ntfy |
| Healing and pacing | Revoked rights at a site that returns. A line that goes from 20 to 2, 20 and 100 Mbit/s: no request failed, and large uploads were slower for the first 15 s at 100 |
| Sign-in and domains | Tokens with a wrong issuer, audience, date, nonce or signature. Six sign-ups at once, and odd names. Broken answers from DNS, and two members who race for a host |

The outside checker ran 33 times, four of them with stand-ins, and found no wrong answer and no loss. In three runs one request failed: 160, a completion on a crowded key (like known issue 56), and a write in a gateway that was frozen for 20 s (like 59).

Two of four passes of expiry whose nodes were restarted or killed had left objects behind a minute later. Those wait for the next daily pass, as the docs say: the prompt one lives only in the memory of the node that took the rules.
`what_an_interrupted_pass_has_left_goes_in_the_next_daily_one` shows both, and that the dead pass's notice is not in the way.

## Not tried

Locks under wrong clocks or after an accepted loss, and the real end of a default's days. E-mail, SMART, and a node that takes a smaller share. A bucket that leaves its home by itself. Pacing with several nodes behind one line.
Buckets of over 40,000 objects, power cuts that drop unsynced writes, and the page in a browser.
