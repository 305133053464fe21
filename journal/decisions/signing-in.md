# Invitations, passkeys and shared links

**The problem.** Volunteers had to hand 40,000 secrets to members, and again after each theft of a disk. A member could not share a folder, publish a site or add a domain without a terminal or an operator.

## Where a sign-in lives

Every node keeps every account's record, and each change goes to all 120. The first page made a real key at each sign-in. The figures here are arithmetic, for one sign-in a day by each member.

| Option | Cost |
|---|---|
| A stored key for each sign-in | 40,000 changes of rights a day, so 4.8 million records of some 500 bytes. Each waits for a silent node, and takes one of the account's 20 places |
| A session in a register that is not gossiped | A lookup before each request and another after each read: three trips for a GET |
| **A derived key** | No gossip and no trip. Signing out is one change of the record, which keeps 16 such nonces and otherwise moves a cut-off |

The key's id holds the passkey's handle, a time and a nonce. Its secret is a keyed hash of those, with a seed in the account's record. It is an ordinary S3 key for `access.rs` and the last look, so there is no second way to data.
A passkey's sign-in takes one lookup, and one write to a register that is not gossiped, which makes its answer good only once. An account with one passkey takes under 250 bytes, so 10 MB a node for all.

A typed key is still traded for a stored one, since that must work before the upgrade has ended.

## One register for the invitation and the passkey

With a register for each invitation, a crash between using it up and storing the passkey would lock the member out. So inviting makes the account at once, without a key, and joining is one compare-and-set of it.
That adds no protocol, and so no model. The same request can be repeated for ten minutes, and after that the passkey itself gets the member in. The price is that an invitation which nobody takes up keeps its name.

The page's challenges are sealed and handed to the browser, so a stranger stores nothing, and the answer may reach another site. The provider's state and nonce are hashes of PKCE's verifier, for the same reason.

## What a rotation ends

A thief with a disk has the seed, so he can forge a fresh sign-in, and add a passkey with it. So can a thief with a full key. A rotation therefore replaces the seed and removes every way to sign in that a key has added.
The one that came by an operator's link stays, since nodes keep only that link's hash. So after a theft nobody hands out secrets. A member who has replaced her first passkey needs a new link.

## Shared links

| Option | |
|---|---|
| Presigned URLs | One object, for as long as the page's key lasts. They cannot be listed or ended |
| A stored, read-only key | 20 places. Its prefix `a.jpg` also covers `a.jpg.bak`, and it reads older versions |
| **A derived key, with a line in the record** | About 25 bytes and the path. `access.rs` allows it only GET and, in a folder, LIST |

Its holders pay as those of presigned URLs do, apart from the member. Expired links leave the record at the member's next change from the page.

## Websites and domains

A website is a bucket's root. A policy on a folder would put the site under `/folder/`, break its absolute links, and leave a private bucket one slip from being public. So the page copies the folder to a bucket of its own, which it tags,
and never fills or empties one without that tag. The copy counts against the quota.

A domain needs a TXT record with the account's id. A CNAME proves nothing, since one that was forgotten would be anybody's. The proof is checked once, by the node's resolver, without DNSSEC. A domain's record never leaves the gossip map, so an account's ten include removed ones.

## Libraries

| For | Taken | Passed over |
|---|---|---|
| WebAuthn | `webauthn_rp`: pure Rust, strict, with a state that can be serialised | `webauthn-rs` is under the MPL, which `deny.toml` keeps out of the program. `passkey-auth` has no RSA, which Windows Hello may need |
| OpenID Connect | `openidconnect` 4.0, which shares its curves | 4.1 would bring second versions of them |
| The tests' provider | `oidc-provider`, from its maker's package | Debian's Glewlwyd, which was not tried |
| Thumbnails | `exifr`, on the first 68 KiB of a JPEG | Making them on a node would have it decode members' pictures |

A stored passkey is in `webauthn_rp`'s own encoding, which a unit test pins.

## Large folders

With 100,000 objects in a folder, on three nodes of one busy machine with no delay between them, each of the page's eight listings took 4 to 9 ms, once (`pytest -m slow -s tests/test_page_sharing.py`).
A tile of the grid costs 68 KiB if its photo has a thumbnail. Three load at once, and only near the screen.

## What surprised us

- A second passkey on the same device overwrites the first. The first draft kept only a hash of each id, and so could not name them as excluded.
- The library judges its timeout by the machine's clock, and refuses a name with a space. So it gets neither.
- A provider that follows the standard puts no name into the ID token, so the first account that signed up was called `member`. The node now asks for the user's information.
- A public bucket is served only while its owner has a working key. A member with only a passkey had to be counted too.

## What is left

- A sign-in, link or invitation that was made while most clocks were ahead is refused after `confirm-time`, but works for its span when that time really comes.
- Passkeys work at one host, and not at `SITE.site.DOMAIN`. With the whole domain as their party, members' websites could overwrite them.
- Signature counters are not followed, so a cloned security key is not noticed.
- Only Chromium is tested, with its virtual authenticator.
