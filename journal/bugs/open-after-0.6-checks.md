# What the checks of 0.6 found, and is still open

Models found all of these in `e78254ac`, on real processes. The causes are from reading, and no cure has been tried. Each is among the [known issues](../../docs/known-issues.md).
`grep -rE 'known_issue\(2311,' tests` finds a number's test. Paths are under `crates/`, without `src/`.

## Versions after two disks are lost

| | Cause | Cure |
|---|---|---|
| 2311 | Only a head says which version is `null`. If the survivor has the archive and not yet the head, `model/reconciliation.rs` makes one up, and that version gets a number | Mark the archived copy. That is a new format, and a key may then have two |
| 2312 | The survivor is a backup that has pulled a key's newer head, but not compared its archive. `table/recovery/reconciling.rs` takes the purged version for a live one | None in today's format |

A head remembers only its latest deletions, and the tombstone is gone everywhere. So the survivor of 2312 holds the same bytes whether that version was deleted or not, and dropping it would lose live ones ([851](bug-851-961-one-replicas-versions.md)).
Taking a head only together with its archive would pass the test, but the version would come back all the same, as the current one: that is known issue 120. Heads that vouch for their whole archive would narrow it, and `accept-loss` could name the keys.

## Reads of versions beside promotions

A promotion is the deletion of a current version by its id. It leaves a tombstone in the archive, and a reader who meets one looks at the head again.

| | Cause |
|---|---|
| 2315, 2340 | `objects/versions/archive.rs` goes round for as long as any promotion falls between two of its reads. No entry at all sends it there, and so does the tombstone of a key's only version |
| 2341 | `objects/versions/listing.rs` follows each such tombstone in turn, at three trips each |
| 2343, 2336 | `objects/versions/aliases.rs` walks the key's whole archive for an imported id, and starts over after a promotion. After an import from Cobble it does so for every id of that bucket |
| 2431 | `objects/versions/changes.rs` deletes a batch's ids in steps, the oldest first, and takes `null` for the oldest even when it is the current marker |

**Cure:** one test of absence in `model/versions.rs`. A version that a head shows is gone if the archive, read afterwards and in the same set of shards, has a tombstone no later than the head's token, or has nothing and is resolved no further.
Otherwise look again, up to a deadline. "No entry means deleted" is unsafe, since a purge or a move leaves none either. Try Cobble's own number before an alias, and keep an index of aliases as a hint. A batch should choose each step's ids by that attempt's head.
The tests lack the converse: that a live version never gets 404 amid promotions, moves and purges.

## Dates

**2195.** `objects/uploads/completion.rs` takes a key with no entry for one that never changed, but a purge or a move also leaves none. **Cure:** call the date ambiguous if the set, or its resolved watermark, is newer than the upload's start.
That widens 753 to long uploads of new names, but a wrong 412 is better than a wrong deletion.

## The log of changes, and usage

The rule should be that a search lacks a change only where it names the node and the time.

| | Cause | Cure |
|---|---|---|
| 2193 | `admin/inquiry/changes.rs` goes on before the last time that it has shown, which two changes can share | End a page only between two times, in each node's cut too |
| 2318 | `activity/changes/files.rs` drops the oldest lines, whoever has filled the log | Put what exceeds an account's share into a part of its own. Dropping it would let a thief hide behind a flood |
| 2319 | `activity/changes/mod.rs` writes every few seconds, and does not know how the last run ended | Mark a clean stop, and otherwise report a gap |
| 2044 | `s3/http/changes.rs` logs by the rights that were checked, and CreateBucket checks none | Each operation notes its own subject, which mends 1683 too |
| 2085 | The log has an imported key's inner id, and `admin/routes/activity.rs` searches for the given one | Resolve it both ways |
| 2086, 2045 | `admin/inquiry/mod.rs` asks only today's nodes, and `activity/traffic.rs` begins a damaged month anew | Report both as gaps, and keep the damaged file |
| 2046 | `s3/download.rs` counts a compressed page without asking whether its body is wanted | Pass that on |

## Connections and lines at their limits

| | Cause | Cure |
|---|---|---|
| 2000 | `s3/admission/connections.rs` closes the oldest connection, which is the longest transfer | Close the one that has been idle longest. A trickle must not count as busy, nor a newcomer as idle |
| 2003 | `peers/lines/admission.rs` serves requests in order of arrival | Order them by the member's priority, as disks do |
| 2335 | `s3/http/mod.rs` says `Connection: close` only after `Expect` | Say it whenever a body was left unread |
| 2047 | `s3/http/mod.rs` takes CORS rules that it cannot read for none | Pass the 503 on |
| 2284 | `s3/ops/multipart.rs` confirms the upload beside the body, and waits for both | End the body when the confirmation fails |
| 2317 | `s3/presence/probe.rs` asks once whether the client is there | Ask at doubling intervals. The bytes for that are few (930) |
| 2002 | `objects/upkeep/deletion.rs` fetches every tombstone's name, and notes no progress | Seal first, and list by sketches. A live name on one replica must still count |

## Full nodes

Whatever frees room should never wait for room.

| | Cause | Cure |
|---|---|---|
| 2131 | `disk/staged.rs` asks whether the packs have room, and then writes a small block into the rows' log. With no byte left, `disk/rows/compaction.rs` cannot flush, and so deletes no log | Stage only within the rows' room, and keep some back for one flush. Never delete a log before it |
| 2162, 2163 | `cluster/layout/relief.rs` and `table/recovery/copying.rs` give a full node no pass, and only a pass drops what was deleted | Give it a pass that only prunes, and does not count as one. Erasing its copies would lose what `accept-loss` may need |
| 2440, 2441, 2442 | Not traced. These older tests failed in 5 of 9, 2 of 13 and 2 of 21 runs | |

## Upgrades and packages

| | Cause | Cure |
|---|---|---|
| 2250, 2251, 2260 | `is_well` in `cluster/restarts.rs` looks only at `meta/`, and `cobble/program.rs` tries only `--version`. `exec` waits for a thread that a hung disk holds | Take a turn only if no call to a disk is stuck, and the new program accepts the settings. End it only with as many working disks as before |
| 2255, 2256 | `cluster/layout/upgrade.rs` skips newcomers when forced, and a node answers only for its running program | Ask every program that may run next |
| 2259 | `cobble/program.rs` asks a hanging program anew for each caller | Keep its last answer |
| 2121, 2254 | `packaging/debian/preinst` asks only a running node, and nothing guards the way back | Read the format from the folder, and refuse in `postrm upgrade`. With dummy packages that worked, and `prerm` did not |
| 2115 | The package has no file in `/etc/needrestart/conf.d`. Only needrestart's listing was run | Add one |
| 2253 | `blocks/resync/last_copies.rs` sleeps for a third of the old `stand_in_after` | Wake on a change, and count from the last look |

## Containers

| | Cause | Cure |
|---|---|---|
| 2252, 2258, 2333 | `cobble/run.rs` passes on an error from `peers`, and takes an empty folder, or one with no layout, for a new cluster | Found one only if nothing shows one: not the folder, an unreadable file, or a mark beside the token |
| 2257 | It writes the variables over the settings at every start, as it promises | Let the commands refuse, and name the variable |

## A restart beside a refill

**2316.** The only other witness is empty, so a restart with `doubt_every_start` and a rollback leave the same bytes (`table/recovery/copied.rs`). There is no cure but `confirm-folder`.

## The members' page and the dashboard

Most were seen once or twice, by hand. Paths are under `page/src/`.

| | Cause | Cure |
|---|---|---|
| 2400 | `views/keys.tsx` lists stored keys, and a passkey's sign-in is none | List such sign-ins, and say which links outlast a passkey |
| 2401, 2407 | `views/rewind.tsx` takes the time to undo to from the preview, and loses it with the dialog | Take it just before the first write, and tell it after a cancel too |
| 2402 | `api/rewind.ts` cannot see what was erased | Say that the nearest earlier version is taken |
| 2406 | `api/finding.ts` tries four spellings | Search the listing itself, or say that capitals matter |
| 2408 | A sign-in is known by its key's name (`session.ts`) | Refuse that name for other keys |
| 2409 | `views/delete.tsx` does not ask for the bucket's protection | Ask first |
| 2410 | A second tab resumes the first one's upload, and aborts it at Stop | Hold a lock between tabs |
| 2404, 2405 | With no word from the newcomer, a move's time left (`admin/health/mod.rs`) seems to go by how fast its empty partitions moved. The dashboard's `nodes.js` has no state for a node that hands over | Show what a move waits for, and who must keep running |
| 2411, 2412 | Not traced. Only the stored size and the count of keys have tests | |

## Seen only in a benchmark

Each is from one or two runs of `cobblenet` on crowded cores, and has no test.

- **2005.** With a `collection_delay` of 20 s, four nodes purged 5 tombstones in 115 s of the peak, and 1,041 at a quarter of it. `table/repair/anti_entropy.rs` notes a pull only when its whole exchange has ended, which at the peak is seldom.
  Note each partition as it ends. To vouch for a time once all spans below it are in can bring deleted objects back, since a key that was rewritten since lies in none of them.
- **2006.** The gauge showed 4,808 late entries when a trace had 38,006 left out and 12,114 pulled. The replicas were not inspected, and the cause is unknown.
- **2007.** With `--set load.buckets=1 --set load.home_share=0.0`, 32% of the requests got 503. Two sites' uplinks were offered more than they carry, while four sites' disks idled.
