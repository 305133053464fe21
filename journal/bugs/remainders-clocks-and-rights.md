# What became of 0.4's known faults of clocks and rights

Models listed the faults that the journal and the guides of release 0.4 admitted. This is how these rows ended, by reading the present code and pages. A linked page names its tests.

| Row | What it was | End |
|---|---|---|
| A1, D1 | Behind a proxy, a request that was given up undid a later write | Mended for the guide's proxy as [305](bug-305-319-310-given-up-requests.md). The rest is marked: 530 |
| A2, D6 | So did one that was given up within 10 s on a broken line | Mended as [305](bug-305-319-310-given-up-requests.md) |
| A3, D2, D76 | A write without an answer undid one that followed at once, and the README denied it | Marked: 310. The README names it |
| D5 | A write that got an error undid a later one behind a full downlink | Mended as [307](bug-307-failed-writes-on-slow-lines.md) |
| A4, D8 | A disk lies about its syncs | Marked: 72 |
| A5, D17 | A machine is rolled back to a snapshot | Narrowed, and marked: 25 |
| A19, D20 | A machine is resumed from a snapshot of its memory | Mended with a generation id as [338](bug-338-resumed-virtual-machine.md). Without one it is 25 |
| A6 | What a node does after a power cut on ZFS was only reasoned | No bug is known. It still has not run on ZFS |
| A7, D4, D13 | `confirm-time` ended locks and expired objects early | Mended as [306](bug-306-confirmed-time.md). Its price is marked: 567 |
| D52 | Expiries are late after a blackout until an operator confirms the time | No bug: the alternative deletes early. See 567 |
| A18, D22 | One clock of two dates objects ahead | Marked: [751](bug-751-752-753-what-dates-cannot-tell.md). An object that is committed at the very moment of a jump was not staged |
| D69 | While stamps lead the date, a request that was held up takes older entries for newer ones | It gets 503, as under 59. Not staged apart |
| A32, D41 | Clocks that are behind prolong rights | Marked: [752](bug-751-752-753-what-dates-cannot-tell.md). A recorded request that is replayed within a day of a jump was not staged |
| A16 | Two objects of one key show the same second | No bug: HTTP's dates have whole seconds, and S3 does the same |
| D23, T10 | An upload in parts gets 412 for its own date | Marked: [753](bug-751-752-753-what-dates-cannot-tell.md), with the assertion that had been loosened |
| A14 | A form's file was cut short at a field with its boundary | Mended as [341](bug-341-343-372-462-467-470-what-tools-send.md) |
| A15, D24 | A listing missed a replaced `null` version | Marked as [345](bug-345-null-version-between-pages.md), with a README row: `tests/faults/buckets/test_pages_of_versions.py` |
| D27 | Quotas can be exceeded through many nodes | No bug: the guide promises a bound, which `test_quotas.py` checks in part. An exact quota needs a trip for each upload |
| D28 | The audit log says `done` for a deletion that goes on, and can miss an urgent act | No bug: from then on the deletion cannot be undone, and a revocation must not wait for the log. The guide says both. An urgent act [now waits on its node's disk](bug-852-859-admitted-shortfalls.md) |
| A24, D29, D30, D34 | A stolen node can do all, and its disk holds every secret | Marked: 71 |
| A26, D32 | A node that missed an expulsion trusts the thief | Marked: 15 |
| A25, D18, D31 | URLs of version 2 lasted for ever, listed more, and lost their condition | Mended as [367](bug-367-links-of-version-2.md) |
| A27, D42 | Links and sign-ins outlasted their key | Mended as [365](bug-365-374-375-ends-that-ended-too-little.md) and [663](bug-662-663-664-links.md). Those from before the upgrade are marked: 663 |
| D33 | A rotation leaves a thief's grants, policies and rules | No bug: they are the member's settings, and only she can tell them from her own. The guide has her look |
| A28 | Stalled transfers shut out visitors | Mended as [368](bug-364-368-369-others-room.md) and [665](bug-662-663-664-links.md) |
| A29 | Nobody had checked the dependencies' advisories | [Checked](../runs/advisories.md), but for npm's |
| A33 | A Deny with contradictory conditions is accepted. A replaced key deletes versions in its overlap | No bugs: S3 accepts the first, and the second is what an overlap is for |
| A33 | A grant of format 6 counts as an operator's. A `key expire` of format 7 under clocks that were ahead gains life by `confirm-time` | Those formats did not store what would tell. The key is [known issue 858](bug-852-859-admitted-shortfalls.md). The grant was not staged |
| D35 | Plain HTTP can be read, and a header passed for HTTPS | The header is mended as [372](bug-341-343-372-462-467-470-what-tools-send.md). HTTPS needs a domain, so it cannot be the default |
| D36 | `account quota` lifted a limit that was left out, and no quota is set by default | The first is mended as [372](bug-341-343-372-462-467-470-what-tools-send.md). The second is no bug: operators choose the size |
| D38 | Downloads can fill an uplink | Only slow |
| D39 | A batch of deletions took more than its share | Mended as [501](bug-501-batches-ahead-of-everybody.md) |
| D40 | A thief with a full key can lock rubbish, and spoil a rescue | The rescue is mended as [370](bug-370-371-372-rescue-names-and-quotas.md). That a lock binds is its purpose |
| D43, D44 | No DNSSEC, and the transport has had no audit | No bug is known. SECURITY.md names both |
| D45 | The page took over an unfinished upload with its ACL | Mended as [580](bug-469-580-581-smaller-faults-of-the-page.md) |
| D55 | A listing reads all deleted keys before its first item | Only slow |
