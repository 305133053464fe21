# Bugs 365, 374 and 375: ends that did not hold

Models found all three on real nodes of 0.4.0.

## 365: links and sign-ins outlasted their key, and a link its bucket

**How it showed.** A revoked key got 403, and its link for a year still read the whole bucket. A link to a deleted bucket opened the member's next one of that name.

**The cause.** Neither knew its maker, and a link held only its bucket's name.

**The fix.** The account's record notes both, in format 9 (`objects/src/accounts/origins.rs`). A link takes its maker's state and end at each request, so switching a key off and on does the same to its links.
A sign-in is removed in the change that ends its maker. What a sign-in makes counts as made by the key that was typed, so a link still outlasts the sign-in.

| Rejected | Why |
|---|---|
| Hide a hash of the maker in the link's handle, which needs no format | Five bytes cannot also name the bucket, and tell a mismatch from an older link |
| Compare the dates of link and bucket | A wrong clock would break good links |
| End the keys and passkeys that a key has made | Members replace a key by making the next with it. `key revoke` says that those stay, and `account show` lists them |
| End the sign-in that deletes its own typed key | The page would close on a member who has just replaced her key. A thief gains nothing by it: he could have made a key |

**What it costs.** A member who replaces a key must share her links again. `CreateLink` looks its bucket up. A link takes about 20 bytes more, out of the same 12 KiB.
Links and sign-ins from before the switch have no noted maker, and end as they used to.

**Tests.** `tests/faults/rights/test_ways_in.py` tries 13 ways in against 18 endings, at every node. `test_ends_of_rights.py` has the first cases.

## 374: a stolen disk and one old answer of a passkey

**The cause.** The passkey signed a random challenge, and only the ticket had a date. The key that seals tickets lay on every disk, and was never replaced. So a thief could date an old answer anew.

**The fix** has two parts, and the test has a case for each. The challenge is now a hash of the whole ticket. And the key is replaced, since a thief on the path could still have had a ticket answered that he had dated ahead.
Its register is named after the expulsions, so each expulsion brings a new key with no step of its own. Replacing it in each rotation of an account would have changed one register 40,000 times.

**What it costs.** A sign-in that spans an expulsion, or begins and ends at nodes of different releases, must be tried again.

**Test.** `test_a_stolen_disk_and_an_old_answer_of_a_passkey_sign_nobody_in_after_the_guides_steps`.

## 375: a refused deletion lifted another operator's suspension

**The cause.** A deletion suspends for its last count. If that refused it, it restored without asking whose suspension it was by then.

**The fix.** Its suspension is a state of its own, with a random number, which `suspend` and any other deletion replace (`objects/src/upkeep/last_count.rs`). It lifts only that.

**What it costs.** A deletion changes the record once more. Of two at once, the first may be refused. Before the switch to format 9, one that its last count refuses leaves the suspension, and says so.

**Tests.** The scenario of `last_counts.rs`, and `test_a_refused_deletion_lifts_no_other_operators_suspension`.
