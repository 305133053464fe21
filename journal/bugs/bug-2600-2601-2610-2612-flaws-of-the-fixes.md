# Bugs 2600, 2601, 2610, 2611, 2612, 2630 and 2631: flaws of five fixes

Models that read those fixes and tried to break them found all seven on real nodes.

| Bug | Fix | How it showed | Cause | Cure |
|---|---|---|---|---|
| 2600 | [2320](bug-2313-2320-2505-whose-name-a-host-is.md) | A refused `PUT /` under `holidays.store.test` took the name `holidays` from everybody | A host was noted before its request was even read | It is noted once a change has succeeded, and counts no more once a listed domain explains it |
| 2601 | 2313 | A friend's refused upload noted the host, so the owner's next one went to another bucket. So did her reads | The same. And a deleted bucket counted only in a first change | The same. While a host is not noted, reads heed her deleted bucket by the node's copy |
| 2610 | [2310](bug-2310-folders-older-than-their-answers.md) | Once the cache folder had been deleted under a running node, a rolled-back disk went unnoticed | The folder was made only at a start | It is made again with the count and the note |
| 2611 | [1580](bug-1580-safe-just-after-a-refill.md) | Beside a refilling node of 0.5, a site was called spare that had the only copy of 11 blocks | That node relies on a late replica to name the holders, which no longer did | Before format 10, a late replica names no holder |
| 2612 | 1580 | The same where a holder's pack was unreadable or cut short | Only the node that has lost a copy reports it, and answering "have you this?" did not make it notice | It now reads such a block, or checks the partition's packs |
| 2630 | 2001 | With 202 buckets, 35 MB were stored under a quota of 20 | A count of some buckets and another node's published count hid each other | What partial counts have added is added to the published count |
| 2631 | 2077 | Under an imported `s3:Put*` a stranger could lock others' objects for years | MinIO honours that right for strangers only on an upload | It is left out of such an Allow, and the import says so |

We first left out only a holder that had denied a block, and the case of 2611 still failed. In every format, that would also make the verdict "not safe" for each upload that stops with one copy, which is 2004.

**Cost.** Until an upgrade's switch, the verdict is "not safe" while third copies of blocks are late, as it was. A failing disk reads a block once when it is asked about it.

**What stays.** Another member's successful change under a host notes it, and her deleted bucket then counts no more (known issue 2313). A package's user cannot make `/var/cache/cobble` again before the next start.
A node of e78254a in format 10 still judges its refill by a sample.

The tests are `test_refused_host_names.py`, `test_hosts_of_deleted_buckets.py`, `test_cleared_caches.py`, `test_refills_amid_an_upgrade.py`, `test_holders_that_deny_a_copy.py` and `test_quotas_of_many_buckets.py` under `tests/faults/`, and `tests/test_import_strangers_locks.py`.

**2603** is the outside checker's: it expected a rewind to make files public unasked, and now gives `--public`. It still counts the refusal of a rewind at a node of 0.5 as a breach, in `roll_path`.
