# Attempts to break exports, restarts in turn and faster moves

A model that wrote none of the code read each change for holes, and then staged them on three to six real nodes, on one crowded machine.
The scripts were not kept, except as the tests of the bugs. Each case ran once on each commit that it names.

## What broke

| | How | Seen | Since |
|---|---|---|---|
| 1440 | A member removes her bucket's policy and lifecycle rules after an export. The bucket is then restored in place, to get one object back | A new private object became public, and another was erased within 8 s | [mended](../bugs/bug-1440-1442-restoring-again.md) |
| 1441 | Between two runs, an ACL is narrowed, a key revoked, and a bucket and an account suspended. Both runs are restored into one cluster | All stayed open there, and both commands exited with 0 | [mended](../bugs/bug-1441-1443-1446-getting-objects-back.md) |
| 1442 | A key gets a new version and loses its old one between the export's listing and its read | Three of three such keys were missing from each of three runs, which exited with 0 | mended |
| 1443 | An object's blocks are lost. The restore leaves it, its owner deletes it, and the next restore takes that for her choice | The export has the object, and a GET gets 404 | mended |
| 1444 | Operators suspend and delete a bucket, and later restore all buckets into the same cluster | It was public again | mended |
| 1445 | The cluster's webhook is set while the node with the lowest id runs 0.5 | Two of four sites died, and nobody called it in 40 s | mended |
| 1446 | SIGTERM comes after a node has logged that it has stopped for its turn, and before it has restarted | It ran on in the new program | mended |

1446 was found by chance on `27b7ddb8`, and the others on `42653299`. The steps of 1440 to 1442 were repeated on `27b7ddb8`, and those of 1444 and 1445 on `3bb8f3d5`.

1440, 1443 and 1444 have one cause. A restore is an import, and an import assumes that it has made the bucket and knows its history. In the cluster that the export came from, neither holds.

## What held

| Subject | Cases | Commit |
|---|---|---|
| Exports | Eight runs while a plain and a versioned bucket moved, four of them with a node frozen, and a restore of one. A target that filled, and the next run. Lost blocks beside `--keep-runs 1` | `42653299` |
| Restores | A deleted account stayed deleted. A stranger who had a restored account's name got nothing by a policy with that name. An expired retention stayed so, and a default one was not applied to old versions | `42653299` |
| `rewind` | 20 odd keys, an upload in parts, an encrypted object, a default retention, a quota that ran out halfway, and 80 members' writes between its listing and its changes | `27b7ddb8` |
| Restarts in turn | Under load beside a dead node's stand-ins and a bucket's move. A frozen holder of the turn, and `upgrade resume`. A cut, and one or three full disks, where only nodes that could be spared restarted | `42653299` |
| Settings | Set and unset through nodes of 0.5 and 0.6. The webhook's address is not in the audit log. `settings show` of 0.5 does print it | `42653299` |
| New accounts and buckets | 24 were revoked, suspended or deleted right after they were made, with a node frozen. Requests waited at that node as it woke | `42653299`, `27b7ddb8` |
| `accept-loss` | Six cases with a backup from before one or two moves, with and without versions, after the move and amid it. Nothing was lost or revived | `42653299` |
| Bodies and listings beside 0.5 | 96 bodies of up to 3 MB, each of one byte value, read whole and in ranges through every node. 75 listings with odd delimiters against a model, before and after a mass deletion that one node missed | `42653299`, `27b7ddb8` |
| Listings behind a running deletion | 16,000 keys with folders, also with a replica that was catching up, and 8,000 with versions | `27b7ddb8` |
| Moves of the layout | Under a checked load, with a newcomer and an owner that were cut off or killed, stand-ins, and nodes of 0.5. No request failed. After kills the longest took 4.3 s | `27b7ddb8` |

**Not tried:** a restart in turn amid an import or beside nodes of 0.5, `accept-loss` amid a change of the layout beyond its own test, buckets in one triple of sites, and the page's dialog for going back to a date.
