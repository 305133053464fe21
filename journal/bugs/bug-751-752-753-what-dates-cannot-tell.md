# Bugs 751 to 753: what dates cannot tell

A model found these by reading the journal of release 0.4, where each was the rest of an earlier fix, with no test. All three are **open**. Each has two histories that a node cannot tell apart.

| Bug | What a node sees | The two histories | Why it errs as it does |
|---|---|---|---|
| 751 | After a blackout two sites are up, and their clocks are days apart | The cut was short and one clock is ahead. Or it was long, and the other clock stood still | A date that is too late puts an expiry off. One that is too early [deletes early](bug-09-back-dating.md). Refusing would stop all uploads for one clock's sake |
| 752 | All clocks are just past the last saved time | They are right. Or they had run on for some minutes, and were set back | [Saving the time every few seconds](bug-70-revived-urls.md) would keep idle disks busy, and leave those seconds. An end that somebody has met is saved before he is refused |
| 753 | A condition names the date that an upload in parts shows, and the key changed during that upload | The client got the date from this object. Or from the one before it | Letting it pass [read and deleted other bytes](bug-82-date-of-an-upload.md) than the client had seen |

753 could be narrowed by keeping the dates of all objects that the key had during the upload. A plain PUT takes one trip, and so does not learn what it replaces.

**Tests.** `tests/faults/clocks/test_doubtful_dates.py`, all marked.
