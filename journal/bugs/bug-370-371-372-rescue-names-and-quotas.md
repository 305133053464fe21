# Bugs 370, 371 and 372: a rescue, a name and a quota

Models found them on real nodes of 0.4.0.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 370 | The guide's rescue of a protected restic backup failed | A thief removed the markers of pruned indexes, so the copy by date had them again | The rescue rebuilds the index. It leaves out the locks, since old ones that he brings back would stop that | `test_the_guide_rescues_a_protected_backup_whatever_the_thief_deletes` |
| 371 | A shared link's listings showed the account's name, often an e-mail address | A link's caller is the owner | No answer to a link has a name | `test_a_shared_link_does_not_show_the_name_of_its_account` |
| 372 | `account quota --objects` lifted the limit on size | The command sent `null` for what was left out. So did those for buckets, keys and the default | It stays, and `none` lifts it | `test_account_quota_keeps_a_limit_that_is_left_out` |

For 370, locking the markers was rejected: members could no longer undo a deletion by removing one.

**What it costs.** Scripts that lifted a limit by leaving it out must say `none`.
