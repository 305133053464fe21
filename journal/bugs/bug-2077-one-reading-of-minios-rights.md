# Bugs 2042, 2077, 2080 to 2084, 2087 to 2089, 2100, 2105, 2110, 2111, 2117, 2329 and 2330: rights that changed in a move

Models found them at e78254ac, acting as operators who leave a real MinIO, and by reading other projects' bug reports.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 2077, 2100 | A stranger read or erased by `?versionId` what a Deny had hidden, and `s3:Put*` let him publish objects | A bucket's policy was copied as text, and read as Amazon does | `s3/src/rules/policy_minio.rs` rewrites it |
| 2081, 2110 | A Deny shut the owner out, and an Allow let every member in | MinIO applies it to unsigned requests only | Each statement gets the principal for strangers |
| 2089 | A Deny of `GetObjectAttributes`, `GetBucketLocation` or `DeleteBucketCors` was dropped | Those requests are judged by other actions | The first and last are widened and told. The second holds |
| 2084, 2117 | An upload with tags or an ACL got 403 | MinIO asks only for `PutObject` | So does a scope, unless it denies tagging. The ACL is ignored, unless the key may set one |
| 2042, 2330 | A key could not abort an upload, or delete a version in a rotation's overlap | A second check, meant for other kinds of key | Imported keys are judged by the action alone |
| 2080, 2088 | A disabling was passed over with a new secret, and a nearer end missed a successor | Three places narrowed a key, each in its way | One `narrow`. With another secret the scope stays, since a namesake could widen it |
| 2082 | A disabled user owned a shared bucket, which closed it | The best claim won | The run asks for `--owner`. That can name her only while her account is restored |
| 2083, 2329 | A late grant was shown and never given, and a removed user stayed in, with no word | A run looked only at its file | It compares the file with `GET /v1/imports/rights`, and tells |
| 2087 | Two people of one name shared an account | The column `email` was ignored | The list is refused |
| 2105, 2111 | From an export of before April 2024, keys lost their ends or all their rights | A missing field passed for "never", or for a lost policy | The first is told. A key with no policy of its own inherits |

One table, `objects/src/accounts/minio_actions.rs`, now reads the actions of users' and of buckets' policies. It was written from the answers of MinIO 2025-01-20 to 39 requests under 42 policies.

## What was not done

- **The condition `aws:PrincipalType`** would say "unsigned" too. But a node of e78254ac cannot parse it, and would then refuse the bucket's owner as well. It takes the id that S3 gives
  anonymous callers for an account that nobody has. So it refuses strangers, and serves members as before.
- **Binding only the Denys to strangers** would open the hidden prefix to every member, under the Allow to `*`.
- **A new action for attributes** would change the stored set of all actions. An Allow of `GetObject` still gives an object's attributes, and one to list or write gives the bucket's location. MinIO asks for each by name. That is known issue 2649.
- **Three writes still need more than in MinIO, and nobody is named** (known issue 2632, which a model found). A copy drops its source's tags without `GetObjectTagging`, an upload with a hold needs `PutObjectLegalHold`,
  and `If-Match` needs `GetObject`. The test is `tests/test_imported_keys_writes.py`.
- **A removed user does not fail the run,** since a second store's export lacks all of the first one's members. She goes on working here (2648).

## What it costs

A node of e78254ac serves no stranger from a rewritten policy. A policy grows by up to a thousand bytes for each `s3:*`. Strangers can read old versions of public files, as in MinIO.
A key under a Deny of `GetObjectAttributes` reads no object there. Each `import accounts` fetches all imported accounts' claims once.

## Tests

`tests/test_import_rights.py` has a case for each. `tests/test_import_random_policies.py` draws policies for an owner, another member and strangers, sends both stores the same requests,
and demands that Cobble allow no more, and that the import has named whoever gets less.
