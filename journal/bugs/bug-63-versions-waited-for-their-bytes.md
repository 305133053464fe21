# Bug 63: with a site away, replacing a large version waited for its bytes

**Found by** a model, on real nodes.

**How it showed.** One site had missed an upload of 150 MB, and was fetching it over 20 Mbit/s when a second site went away. A DELETE of that versioned key got no answer in 20 s, although `status` had called the second site spare (333).
If the only holder of a block was away, the key could not be written at all.

**Cause.** A version that is archived, promoted or moved takes new references, and a replica voted for one only with the bytes. So each block was read and sent to the lagging replica first.

**Fix** (`blocks/src/write/adopt.rs`). Such a version **inherits** its blocks: a quorum takes the references, with the bytes or without. No data is new, so no copy is owed. What must hold is that no holder frees its copy. The old reference
is released only after the new one has its quorum, and since format 9 a holder asks a quorum before it frees anything. If a page of the list of blocks is out of reach while only one site is silent, the references stand in for it, as for [a lost one](bug-40-lost-block-stopped-its-entry.md).

The model is `testing/proofs/src/blocks/handover.rs`. It refutes two variants: a holder that goes by its own rows, and a reference with one vote.

| Option | Why not |
|---|---|
| A hint for each block, as for lost ones | It needs no new call, but one call to each replica for each MiB |
| Move the bytes in the background | Resyncing does that already |
| The same for copies and completions | They acknowledge a new object, which must be in two sites. The absent one may be gone for good. They [keep their clients waiting](bug-83-retries-began-from-nothing.md) instead |

**Cost.** One new call, `InheritBlocks`, with as many trips as before. Until the switch to format 9 the bytes still move, since 0.4 frees blocks without asking. Replacing a version no longer hastens the repair of its blocks.
Objects without blocks are not touched.

**Tests.** `versions/lacking_replicas.rs`, `test_a_large_version_is_deleted_promptly_with_one_site_away` and `test_spare_sites_beside_a_backlog.py`.
