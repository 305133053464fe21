# Trying to break the log of changes, the plain PUT and partial restores

The features between 15418f02 and d26552dc were tried on three or four real nodes on the loopback, by somebody who had not written them.
The program was built shortly before d26552dc. No object was lost. The causes below come from reading the code, and none was confirmed by a fix.

## What broke

| | Steps | What happens | Likely cause |
|---|---|---|---|
| 1680 | Restore `photos --as other`, export again, and restore `other --as photos` | It is not refused, and the live bucket loses its grants and its ACL. In a restored cluster it also lost its public access block, so an anonymous GET went from 403 to 200, and the command advised `--yes` to delete what the copy lacked | `Former::has_its_copy_in` compares only the dates of creation, and a copy inherits that date |
| 1681 | Export a public object, make it private or block public ACLs, delete it, and restore with `--replace` | Anybody can read it | `Draft::put_back` narrows the ACL only by a current object, and does not look at the block |
| 1682 | Restore into a new cluster. In the old one delete a bucket, make another of that name, and export. Restore again | The deleted bucket's public objects are still served | `suspend_the_deleted` looks only for the name in the catalog |
| 1683 | Change the hold, retention or ACL of one version | The log's entry has no version. Nor have the entries of a restore | `http/changes.rs` takes it only from the response's header |
| 1684 | Fill 70% of a quota with 20 quick PUTs or 100 parts, delete or abort, and PUT at once | 403 `QuotaExceeded` for up to 0.2 s, in 9 of 12 tries. 0.5.0 does the same, in 6 of 12 | `count_where_short` makes no count once the node's ration is used up, and the refusal goes by the old one |

1680 to 1682 have since been mended. A copy under another name gets a date of its own, a deleted object is put back private, and a bucket counts as deleted if the export's bucket of that name is younger.
The price of the second is that a deleted public object must be published again.

The first guess for 1684 was the earlier answer under a roomy quota. That was wrong, since the older programs show it too.

These have no number:

- A refusal of a plain PUT lacks the headers `Content-Security-Policy` and `X-Content-Type-Options`, which it had before. No browser shows the answer to a PUT as a page.
- With versioning suspended, `--replace` rightly spares an old `null` version, but says that "this access key may not" replace it.
- `--replace` does not count an object as different if only its content type has changed.
- A restore with no flag says "nothing changed" of a key that has a delete marker, and does not list it as kept.
- CreateBucket is not in the log of changes, while DeleteBucket is.

## What held

| Feature | Tried | Result |
|---|---|---|
| The plain PUT | 479 requests to this program and to 15418f02: checksums, Content-MD5, short and long bodies, odd headers and keys, conditions, limited and add-only keys, policies, default retention, quotas and a suspended bucket | The same answer and the same stored object in each, but for the two headers above |
| Listings | Four sites, batches of deletions and rewrites, two kills, two freezes and a bucket's move. 25 paged listings among 50,000 changes without versions, and 197 among 31,000 with them, beside listings of folders | No key was missing or revived, no request failed, and no page was empty but the last |
| Freed room | An abort, a completion and a deletion of a version at 30%, 45% and 95% of a quota, and then a PUT through another node | Only 1684 |
| ListParts | After an abort or a completion elsewhere, also at a node of 0.5; after the bucket was deleted and made again; after a move was begun | Always right |
| Restores | `--replace` beside locks, members' encryption, suspended versioning and another owner's bucket; `--only` with `--as`, twice, and from an earlier run | Nothing was lost |
| Watching | The token of the metrics at four routes of the API and at another node; an imported key; a deleted account; a node of 0.5, and going back to it | The token opened only its own node's metrics, which named no bucket or token. The node of 0.5 was named as missing |

Full disks, stand-ins, slow links and odd text in the log were not tried.

## A newcomer's notes

- `cobble dev` printed all that the README's upload and download need, and they worked at the first try. The README names only `./run`, and not `cobble dev`. Its bucket is `my-files`, and the printed one is `photos`.
- The first paragraph of the known issues says that only the first section concerns an ordinary member. The README's table does not say who can meet each row, and its first row puts 310, which any member can meet, among three that need a proxy or wrong clocks.
- The architecture's table leads to the log of changes at once: `crates/activity`. It does not name `s3/src/http/changes.rs`, which writes the entries, or `tests/test_changes.py`.
- The architecture mentions neither copying first nor the saved cache. The changelog links to their protocols. `layout.md` then names the files of the former, but the section of `disk.md` on the latter names neither code nor tests.
