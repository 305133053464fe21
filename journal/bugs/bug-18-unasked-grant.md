# A grant that nobody asked for kept a revoked member's site public

**How it showed.** A member granted FULL_CONTROL of her bucket to any account whose id she had seen. After her last key was revoked, her pages were still served.

**Cause.** The public is served while somebody answers for a bucket, and any account with an owner's rights counted. That was meant for operators, who replaced a lost key of 0.2 by such a grant.
But a grant did not say who had made it, and a grantee is never asked.

**Fix.** A bucket's record lists the accounts that have an owner's rights only by a member's word, in PutBucketAcl or CreateBucket. They may do all that they could, but do not keep the bucket public.
An operator's grant takes an account off that list, and a member who puts an ACL that keeps such a grant does not put it back.

**Cost.** One more field in the second form of a bucket's record (format 7), and an id's bytes for each such grant. Format 6 cannot hold it, and a grant from then cannot be told from an operator's. So one that a member made
before the upgrade was finished still counts. `cobble bucket show` lists the grants, and `cobble bucket deny` or `suspend` ends it.

**Tests.** `test_a_member_cannot_keep_her_site_public_past_the_revocation_of_her_last_key`, and `tests/test_heirs.py`.
