# The members' page

**The problem.** Somebody who tried Cobble as a new member opened its address, and got XML: "This request must be signed". Seeing a file, the quota or a key all took a terminal.

The page is in `page/`: TypeScript and Preact, built by Vite. `src/api/` has the calls of S3 and IAM, `src/uploads/` the transfers, and `src/views/` one file for each screen or dialog.
The node's part is `crates/s3/src/http/page.rs`, which only hands out a file. So the page can do nothing that the member's key could not.

## How it gets into the program

| Option | |
|---|---|
| `build.rs` runs npm | `cargo install --git` would need Node and a second registry, on every volunteer's machine |
| `build.rs` runs npm if it is there | Two programs of one commit, and one of them has no page |
| Plain JavaScript, as the dashboard | No types and no libraries, so our own signatures and hashes |
| **A committed bundle** | Cargo alone builds a whole program. A change of the page adds about 80 kB of generated text to the history, before compression |

A committed bundle could differ from its sources, by a slip or by malice. So `./run test lints` builds it again from the lock file, and compares the bytes. On a conflict in `page/dist/`, take either side and run `npm run build`.

It is **one HTML file** of 81 kB, with script and style inside. Separate files would need paths, and during an upgrade a browser could get the HTML of one release and ask a node of the other for its script.
It is sent uncompressed (gzip would make it 30 kB), with an ETag.

The page answers `GET /` only if the request accepts `text/html`, has no signature, and its host names neither a bucket nor a website. S3 had only a 403 for that. The member's place is in the URL's fragment.

## Members' files are on the same host

`/BUCKET/KEY` must keep working under the page's host name, and many clusters have only an IP address. So a second host name is no answer, and a second port would be one more for each home to forward. Three things keep files out of the page's origin:

- **A file that is opened gets `Content-Security-Policy: sandbox`,** as it already did, so its origin is opaque. Every object is sent with a type and `nosniff`. A PDF is exempt, and browsers give it no access to the origin.
- **The page's policy names its script and style by hash.** The usual `script-src 'self'` would admit any script that a member uploads. It also requires Trusted Types and allows no policy for them, so `innerHTML` throws. No page may frame it, and it can connect only to its own node.
- **The page never makes a `blob:` URL,** which would have the page's origin and none of the node's headers. Pictures are `img` elements of presigned URLs, and downloads are attachments.

Websites have their own hosts. The page uses no cookie, so a website under the same domain has none to read or to plant.

## Signing in

The typed key makes a key named `members-page`, and only that is stored, in `sessionStorage`. IAM's `until=` takes a day, so it lasts for 12 to 36 hours. Signing out deletes it. Three things follow from the rules for keys:

- **No key outlasts the one that made it.** So making a key asks for the secret again. That is also a gain: whoever finds an open tab cannot make a lasting key. They can delete files and keys.
- **An account has 20 keys,** and a closed tab leaves one behind. So a sixth sign-in ends the oldest.
- **A limited key cannot make keys.** It is then used as it is, in memory only. So is a key whose account has no room for another.

Ending the typed key does not end the sign-ins that it made. They are in the list of keys, and the dialog says to end them too.

Signatures come from Amazon's `@smithy/signature-v4`, with hashes from `@noble/hashes`. The smaller `aws4fetch` needs `crypto.subtle`, which browsers withhold on plain HTTP. The tests reach the page by a name, since a browser counts a loopback address as secure and would hide that.

## Uploads

The browser keeps no record of an upload: that would leave file names on a shared computer, and a file's size and date do not prove its bytes. Instead:

- A file whose ETag is already in the store is passed over. One with other bytes waits for the member's word. A new one is written with `If-None-Match: *`, so that a race replaces nothing either.
- An unfinished upload of the same key is taken up only if the MD5 of every part is that of the local bytes. It keeps the headers and the ACL with which it was begun.
- Every body has a signed Content-MD5. A request is tried six times in 15 s, and is given up after 40 s of silence.

That costs a HEAD and a conditional write for each file, so about two trips more than a plain PUT, and reading each file twice.

## Numbers

With 100,000 objects in one folder, on three nodes of release 0.3 on one busy machine, once: the folder opened in 76 ms, and each of the next seven pages of 100 in 61 to 76 ms. Measuring that bucket under Storage took 9.6 s, since the store
counts only whole accounts and the page must list the bucket. So it lists only the first 2,000 unasked.

## What surprised us

- A browser resolves `a/../b` in a URL, even with the dots escaped, and would fetch another object. Such a key is sent with its slashes escaped.
- Asking for `responseXML` of an empty answer makes Chromium build an error page with inline styles, which the policy reports. The tests fail on any such report.
- Sorting versions by date is wrong, since an upload in parts is dated by its start. They are shown in the listing's order.

## What is left

- Object lock. Invitations, passkeys, links, websites and thumbnails are in [signing-in.md](signing-in.md).
- Downloading a folder, restoring a whole folder, renaming, and a rule that removes old versions.
- A dropped folder that is empty is not made. Only Chromium is tested.
