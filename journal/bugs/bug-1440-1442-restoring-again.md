# Bugs 1440 to 1442, and 1444: exports beside changes, and restores into what is there

A tester who had not written the export found all four before it was released. `tests/test_restoring_again.py` has them.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 1440 | A restore into the live bucket put back a policy and a lifecycle rule that its owner had removed. A private object became public, and a new one was erased | An import leaves a setting alone if it differs from what an import last set. A removed one looks like one that was never set | Only a bucket that a restore has made gets the export's settings. Any other gets versioning and locks at most, which its versions need |
| 1441 | A second restore left a bucket public, shared or in service that had since been closed, copied new objects into it, and exited with 0. So it left revoked keys working | ACLs, grants, standing and keys are set only at the first restore | It refuses such a bucket, names such keys and accounts, and exits with 1 |
| 1442 | A key that got a new version and lost its old one between the listing and the read was in no row of the run | A version that had gone was passed over | The present current version takes its row |
| 1444 | A restore of all buckets into the cluster that they came from revived those that had been deleted, also by operators, and filled a new bucket of the old name | An import skips a deleted bucket only if that had been imported | Such a bucket is restored only if it is named, or with `--again` |

For 1441, narrowing the copy by itself would be wrong as often: a member of the new cluster may have given that grant, and nothing records who did. [It now does so all the same](bug-1441-1443-1446-getting-objects-back.md).
