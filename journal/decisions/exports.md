# Exports

**The problem.** Nothing could back up a cluster. A backup account needed a grant for each bucket, saw no policies, and got no accounts or keys at all.
[The guide](../../docs/operators/moving-in.md#backing-up) has the commands, and [the format's page](../../docs/internals/export-format.md) the files. This one has the choices.

## What lies in the folder

| Design | Why not |
|---|---|
| A file for each object, under its key | Members choose keys. `a` and `a/b`, `A` and `a`, `../x` and 1,024 bytes all need escaping, and versions need a second scheme. 400 million files, each with a sync or a PUT |
| A bucket for each bucket, in another S3 store | S3 lets no client set a date, a version's id or an ETag, so those need files beside the objects anyway. And a folder would need a second format |
| A log of changes for each bucket, merged when read | A restore reads one file for each night since the first, or needs compaction |
| One whole listing for each run | Simple, but 100 million unchanged rows are 6 GB every night |
| A database, such as SQLite | It cannot lie in an S3 store |
| **A tree of pages that end where a key's hash says so, and packs of bodies** | chosen |

A line of a page is a row or a link, at any height. That made a checkpoint one page: the lines that the writer has not yet written, and then what the last run has after that key. So resuming is no mechanism of its own, since the next attempt takes that tree for the last run's.

Bodies are not shared between keys. That needs an index of all hashes, which grows with the bucket. Buckets share no packs either, so that a deleted member's bytes go with the last run that has them.
The price of pages is that one changed key rewrites about 512 rows, or 30 kB.

**A listing does not show that tags or a lock have changed.** The import asks about every version for that, which would read every small body again. Each listed version now has an `edition`, a digest of its entry's stamp and of a change that waits in its head.
A move gives every entry a new stamp, so the next run reads the entries again, but writes no body.

Accounts and buckets are stored as the cluster's own records, in base 64. Spelling them out in JSON would be easier to read, but a field that is added later would be lost in silence, and those records are pinned for good already.

## One engine

A restore is `cobble import` with an export as its source, so it has the same swaps, traces, parts and consent. The export uses the import's walk over two listings, its events, its patience and its S3 client.
It does not use its plan and its steps: those are swaps beside members, in place and oldest first, where an export writes a new sorted tree that nobody else touches. Nor does it list twice for a survey, so it shows no time left.

## Who touches the folder

**I first meant the node to write the files.** But the package runs it as its own user, with `ProtectHome` and `PrivateTmp`, so `--to /tmp/x` would have gone elsewhere in silence. And whoever has the admin token could have written files as that user.

| Design | Why not |
|---|---|
| The engine in the command, with routes to list and read | A restore must run in the node, so it would need routes the other way too |
| **The command serves the folder as a bucket, on the loopback and under a random token** | chosen. The node has one kind of place, and a full disk is an error like any store's |

## Encryption

| Library | New crates | Shared crates whose features change |
|---|---|---|
| `age` 0.13 | 57, with a framework for translations and ML-KEM | 7, among them `memchr` and `zeroize` |
| `scrypt` and `ring` | 5, with second versions of two | none |
| **`argon2` and `ring`** | 1 | none |

So `age -d` cannot open the file, and the format's page says what can. A public key would let a nightly job run without the passphrase, but whoever can write to the store could then swap that key and be sent every secret.
Each run opens the last one's accounts, so a mistyped passphrase shows that night and not in the restore.

## Two runs at once

**I designed a lease first,** with a file that is renewed and a wait for its end after each kill. Only deleting old runs needs it. With the run's number in every file's name, that can spare whatever a later run has written, and a run that has lost the race for its manifest just fails. So there is no lock and no timer.
A store that ignores `If-None-Match` leaves a race of one round trip between two runs that end together.

A nightly job on a new, empty cluster would have made that the latest run, and with `--keep-runs` deleted the rest. So an export remembers its cluster's founder, and another needs `--adopt`.

## Rough figures

The method and its caveats are those of [the import's](imports.md#nearer-the-limits). The exporting node had a replica of everything, and wrote to memory, so these show the engine's limit and not a line's or a disk's.

| | First run | A second, with nothing changed |
|---|---|---|
| 30,000 objects of 1 kB | 2,700 a second, at 0.24 ms of the node's processor each | 13,000 a second |
| 300,000 of a few bytes | 5,200 a second | 21,000 a second, while the node grew from 403 to 437 MiB |
| 700 of 450 kB | 102 MB/s | |
| 16 of 20 MiB | 137 MB/s | |

## What is open

- An export whose bodies must cross the line has not been timed, nor what it then costs that site's members.
- A restore believes a row whose hashes are right, once its sizes add up.
- The fuzz target `export` has had only 42,000 blind mutations of its seed, which found nothing. libFuzzer has not run it yet.
- Objects are not encrypted, and hashes are not signed.
- A shared pack stays whole while any run needs one of its bodies.
- A large object begins again after a kill.
- A restore only takes rights from an account that exists, so a later run does not bring its new keys. It lists it as `kept`.
- Exports have no scenario in the simulator. They only read the cluster.
