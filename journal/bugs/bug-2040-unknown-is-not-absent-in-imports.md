# An import took "cannot tell" for "absent"

Bugs 2040, 2048, 2073, 2075, 2092, 2101 to 2104, 2108, 2109, 2112, 2113, 2118, 2119, 2224, 2331 and 2520.
Models that worked as testers found them, with real MinIO, Garage and SeaweedFS, and with proxies in front of those.

## How they showed

| Bugs | What happened | Exit |
|---|---|---|
| 2040, 2073, 2101 | A proxy's bare 404 dropped an object, an old version or a delete marker. Its maintenance page passed for "no versioning" | 0 |
| 2103 | SeaweedFS answers 404 for a delete marker that it lists, so the deleted file came back | 0 |
| 2048, 2075, 2104 | A store leaves out the headers of a lock that the key may not read. Locks were dropped, and lifted by later runs | 0 |
| 2102 | Ceph encodes keys but not the marker, so the listing jumped over keys | 0 |
| 2092, 2331 | A quota or a bucket's ACL that could not be read counted as none | 0 |
| 2224 | A file of an export that was away for one run kept its versions out for good | 1 |
| 2520 | So did a page of an export that ends amid a key. Reading the code for 2224 showed it | 1 |
| 2108, 2112, 2113 | Garage's empty 404 and ACL without an owner, and a listing or a body in answer to an unknown parameter, failed every run | 1 |
| 2109, 2118, 2119 | ETags that only look like MD5s, `RequestTimeout`, and an object with 120 headers each ended the work with no way on | 1 |

## The cause

Each caller in `remote` had its own list of statuses that meant "absent", and none asked who had sent the status.

## The fix

A request now says what it wants, and one function in `remote/src/answer.rs` judges the answer: there, absent, refused, or not the store's.
Absent needs one of S3's error codes, and a document needs its own root. An answer that is not the store's is asked for again for eight seconds, and is then a fault like any other.

- A version is gone only if a GET says so with a code, **and** a new listing of its key lacks it. The GET alone fails on SeaweedFS's markers, and the listing alone on MinIO's hidden folders. A HEAD never has a code.
- An empty 404 means "not set" only for CORS and lifecycle rules, and only if it comes again after a good answer. For a policy it would open the bucket.
- In a locked bucket, a version without a lock's header is asked for `?retention` or `?legal-hold`, which refuse aloud. If they do, the version is not copied.
- Tags are hidden in the same way, so any store but MinIO is asked for them. A later run no longer makes an object private because it cannot read the ACL.
- A file that an export lacks stops its key, and a key that has versions in a missing page is left out whole. `--yes` goes on, since true damage would otherwise withhold the newest version for good.
- An ETag that only looks like an MD5 cannot be told from damage, so that needs `--etags-are-not-md5`.

## What it costs

| Where | More requests |
|---|---|
| A bucket of MinIO without locks | none, but for deletions |
| A version that is gone from a bucket with versions, and each marker of SeaweedFS | one listing |
| Each object from another store | one, for its tags |
| Each version in a locked bucket | up to two |
| A body that does not match its ETag | a second read |

A wrong address that answers with a web page takes eight seconds to fail. None of this was timed.

**What is left.** A proxy that sends an empty 404 for `?cors` or `?lifecycle` twice, and passes `?versioning` between, removes those rules until the next run. Garage answers just so. That is known issue 2650.
The store of an export is still believed when it sends any 404 (`remote/src/shelf.rs`), so a restore with `--yes` passes over that version for good (2640).

## The tests

`test_import_unknowns.py` has the cases. It also fills a store at random, and replaces each request of a clean run in turn by a 404, a page, a 403 or a 503.
Either the stores are then equal or the exit is 1, nothing is opened or unlocked, and a clean run makes them equal.
`test_import_other_stores.py` imports from a real Garage and a real SeaweedFS, and `test_restoring_whole.py` has 2224 and 2520.
