# Bug 83: a long completion or copy began from nothing at each retry

**Found by** a model, by reading. A scenario with small limits showed it.

**Cause.** Such a request takes a reference to each block, 4,096 in a trip. By arithmetic 1 TiB takes 256 trips and 140 MB. The client heard nothing meanwhile. When it gave up, the work went on beside its retry, which took all references again
under a new id. And whenever storing the list of blocks ended over 3 s from the last trip, all blocks were counted a second time.

**Fix.**

- **The client gets signs of life, and the work stops when it has left** (`while_wanted` in `peers/src/requester.rs`).
- **The gateway keeps the claims for a retry** with the same key and blocks (`blocks/src/write/unfinished.rs`). That covers the pages of the list, and versions that are archived or promoted. Only references are kept. The retry reads, tests and
  stamps for itself, so nothing that was given up is committed. Once an entry may have left under the claims' id, no other request gets them.
- **The count of copies goes on too,** if the retry comes within 30 s (`blocks/src/write/claims.rs`). Otherwise the last count alone could outlast every attempt.

| Option | Why not |
|---|---|
| Finish in the background | It uses a thin line for nobody, and must still not commit |
| Take the id from the multipart upload, so that any node can go on | Two requests could send different entries under one stamp. And asking which references exist costs as much as taking them |
| Store the progress in the upload's entry | A new format, and a copy has no such entry |
| Count only a sample of the blocks again, those with the fewest votes | Built, and undone. A trip ends at its quorum, so votes do not show which blocks lack a third copy. In 8 of 10 draws a copy was acknowledged with a block on one disk |
| A sign of life every 2 s for an SDK's copy | Built, and undone. After 18 s they spell a `100 Continue`, on which Node's `fetch` fails |
| Send more in a trip | The line is the limit |

**Cost.** Up to 256 idle jobs and 1.1 million blocks stay in memory for ten minutes, about 130 MB by arithmetic. Of two equal requests for over 64 blocks at one node, the second waits for up to a second.
A count of many trips can miss a disk that is lost while it runs, and its pauses now add to that time. Objects without blocks are not touched.

**What stays open.** A retry that reaches another node, or a restarted one, begins again there. That matters only to a client whose timeout signs of life do not renew: under 45 s, or rclone's.

**Tests.** `uploads/long_jobs.rs`, `blocks/long_uploads.rs`, and `test_a_copy_whose_blocks_must_cross_a_thin_line_keeps_its_client_waiting`. Nothing was run at the real size.
