# Going back to a date

**The problem.** A member who had deleted a folder of 2,300 files needed 2,300 dialogs to get it back. The guide's other way, `rclone` with `version_at`, makes a second bucket, so every tool and link must then be pointed there.

| Design | Why not |
|---|---|
| Delete the versions and markers that came later | It needs no quota and one request for 1,000 files. But a wrong date would then lose data for good, and a protected bucket refuses it |
| Remove only delete markers, and copy the rest | It spares the quota in the usual case. But the history would no longer show the deletion, so going back to the moment before the rewind would not undo it |
| An action of the server | One implementation, and no trips from the browser. But each key needs its own judgement of scopes, policies, locks and ACLs, which S3's requests have already, and a job of minutes needs a record and a way to stop it |
| **The client copies each old version on top, and gives each new file a delete marker** | chosen |

So the rule that picks a version is written twice, in 15 lines each, and one test file holds both to the same answers. A copy shares its source's blocks, so it moves no large body, but it counts against the quota again.

Each request has the ETag that the preview showed as its condition. A file with the same ETag and size as then is left alone, so a second run copies nothing. The price is that a change of headers alone is not put back.

**The time for undoing is the date of the newest version that the listing showed,** and not the client's clock, which may be wrong. Listings have whole seconds, so the first change waits for 2 s.

Restoring one file makes it private unless the current version is public too. A rewind gives each file its version's own ACL, or a website that was deleted would come back dark, and undoing would not be exact. The dialog says so.

**What is open.** The page takes three requests for each file, for four files at a time. An upload in parts is dated by its start, so one that was under way at the chosen time counts as there.
