# The page destroyed files that it had not shown

Models found these by using the page of `774372d` in Chromium.

| Bug | How it showed | Cause |
|---|---|---|
| 302 | Retry stored an old drop over a newer file. Of two drops of one name the slower won. Restore erased the current file while versioning was suspended | "Replace" was a flag on a row, which named no file and lasted for ever. Restore was a plain copy |
| 502 | Erasing the old `null` version erased the new file that had taken over that id. An erasure was sent again after Cancel | It deleted by id alone, and most forms dropped their abort signal |
| 503 | Restore made a public file private | A copy carries no ACL, redirect or storage class |

**The fix.** Every request that replaces or deletes a file names the one that was shown, as a condition (`page/src/api/changes.ts`).

| Act | What holds it |
|---|---|
| Upload | `If-Match` with the ETag that the question was about, or `If-None-Match`. A later drop takes the place of an unfinished one |
| Restore | Conditions on the source and on the current file. It keeps an ACL that both versions have, and asks if readers lose the file |
| Either, with versioning suspended | It asks if there is a `null` version to lose |
| Delete, Erase | The dialog lists and counts first. It deletes that list, by ETag, size and date |
| New folder | `If-None-Match` |
| Cancel | A form writes through `client.until(signal)`, which repeats nothing afterwards. If something had been sent, the page says that it may still happen |

**What would not have done.** The ETag alone: the same bytes stored again take over the id `null`, and erasing "the old one" then deletes the file. The date always: the store refuses the date of some
uploads in parts, which could then never be deleted. So after a refusal the page lists the file again, and leaves the date out if it is still the one shown. That second look also tells a lost answer from a changed file.
Giving a restored file the current ACL would publish a version that was private.

**What it costs.** Deletions are conditional writes, and a folder's whole listing is held in the browser first. To delete or replace by ETag, the key must be allowed to read the file. A drop reads the bucket's versioning once,
and Restore makes four reads. S3 has no condition on a bucket's settings, so the page reads them just before it acts, and a change in between is not caught.

**Tests.** `tests/test_page_changes.py`.
