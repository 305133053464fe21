# Attempts to break the fixes of 0.6

A tester who wrote none of the code read each change for holes, and then staged them on real nodes, on one overloaded machine.
The scripts were not kept, except as the tests named here. Each case ran once unless a count is given.

## What broke

| | How | Seen | Since |
|---|---|---|---|
| 1100 | A node's disk is rolled back, and its cache folder is read-only at the next start. The note there was not read | 27 of 50 deleted objects came back. 0.5.0 fails too | mended, and the same steps pass |
| 1101 | A sign-in is switched off, and the account later forgets it: its typed key is switched off and on, or it runs out and the account makes its twentieth key | its shared link worked again | mended, and the same steps pass |
| 961 | The survivor misses versions, and only then does the bucket begin to move. The move waits for that node, so this window lasts as long as its outage | 17 versions were hidden, and 14 of them came back after a DELETE by id | [mended](../bugs/bug-851-961-one-replicas-versions.md), and the same steps pass |

The first two came from reading: each is a place where a missing piece of evidence counts as permission. The third came from doubting the wording of a known issue.

## Copied folders: 850, 1001, 1003, 1007

On `f31252b1` and `02091d76`. No read may be wrong, and with two honest folders the cluster must heal on `confirm-folder` alone.

- **Random fates, 12 seeds of up to four rounds.** Two nodes take uploads and deletions, and stop or are killed. Each of the three is then left alone, moved, given a new owner, restored with or without its note, emptied,
  set to `doubt_every_start`, or has its note damaged. They start in any order, and in half the rounds one is killed again within 2 s. All held.
- **Five pairs of fates in five settings.** The pairs were two backups, two moved folders, and an emptied disk beside a moved, doubted or restored folder. The settings were a move of the layout, a move of a bucket,
  a stopped node with a spare in its site, folders that 0.5.0 last ran, and the same before the switch. All 25 held. Four are kept in `restores/test_copies_amid_moves.py`.
- **Two nodes go back to their untouched old machines** after a run on new ones, which the third node had seen. Reads got 503, and never 404. If the third has not seen that run either, this is known issue 25. That was not staged.

## Accepted losses: 851, 961

On a build of the fix from before it landed. 150 keys get random uploads, markers, deletions by id and changes of tags. One node misses four rounds of them, and catches up at 1 Mbit/s for 5 to 14 s. The other two then lose their disks.
Afterwards no version that all three had may be gone, each listed one must read rightly, and deletions and the next upload may neither uncover nor lose any.

- **0.5.0 fails,** with 64 versions uncovered and 18 lost after a repair, and 37 and 15 after a join.
- **Thirteen cases held:** a repair; a join; suspended versioning; versioning turned on while the survivor was off; a bucket that had moved; two nodes in the survivor's site; a survivor killed while it catches up, or during `accept-loss`;
  a second loss within seconds; a lost disk that is found again; and data of 0.5.0, with the survivor upgraded after the loss, before it, or beside two nodes of 0.5.0.
- **On `73e19496`** those held again with new seeds, and so did a cluster of four sites.
- **Amid a bucket's move,** three runs hid 12, 13 and 17 versions. On `87af36e9` five runs hid none, with the loss in the stages up to copying.
  They did not stage what stays of 961, which is a write after the copying has begun.
- **With bodies in blocks,** 19 listed versions got 503. The survivor had been off when they were written, so their bytes were on the lost disks alone. `status` said so.

## A second import

From a real MinIO, on `02091d76` and a build from just before it. Tombstones lasted 6 s. All 24 cases held.

- **Fourteen kinds of change by members,** copies and batches among them, against a changing source, with versioning off, on, suspended, or turned on by the member. Between runs the bucket moved, a node died, and an importer's node was killed.
  Members' keys stayed as they were, and all others equalled the source, with ids and tags.
- **Races.** Members wrote and deleted beside two importers, of which one was killed, also amid a move. Others deleted the bucket and made it again, or finished the import, during a run.
- **Rules and settings.** What a lifecycle rule had deleted stayed deleted, also once the source retagged it. So did a policy. Members' holds and retentions stayed, and so did a hold that one had lifted.
- **Full disks.** Deletions succeed although each leaves a trace. A run on a full cluster exits with 1 at once, and the next brings the rest.
- **Also:** versioning turned on for an emptied bucket with a node dead, a source that was deleted and made again, and a new layout during a run.

Thirteen of these ran again on `87af36e9`, and held.

**After an accepted loss** (three runs on `73e19496`), a second run made every key's current version right, and left members' keys alone. It cannot put a lost version beneath one that survived:
it lists each, and exits with 1 from then on. In the run with suspended versioning, 37 versions also showed under other ids than the source's.
They are probably `null` versions that came back under a number, which was not checked.

Another Cobble as the source, and objects in many parts, were not tried here.

## `cobble run`, and disks that fill

On `02091d76`.

- Three new nodes were killed twelve times while they founded their cluster, in eight runs. Each ended as one whole cluster.
- A node that had lost `meta/` and `blocks/` came back and refilled. One that had lost its whole volume waited for a token.
  The first node, with `COBBLE_FIRST_NODES` still set, instead founded a cluster of its own, which answers 503. The others went on without it.
- Another program filled and freed all three disks at random, around stops and kills, under a checked load. Three runs, of 10,365 requests, had no wrong answer and no salvage, and healed.
  They did not aim at a flush, as the test of 1002 does. Quotas on btrfs (1041, 1042) were not tried.
