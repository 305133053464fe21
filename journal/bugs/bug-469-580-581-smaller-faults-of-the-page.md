# Smaller faults of the page

Models found these on `774372d`, by reading and in Chromium.

**580: a drop took over a tool's unfinished upload of the same bytes,** and so got its ACL, and Stop could abort it. No call shows an upload's ACL. The page now marks its uploads with a small part number 10,000, which it leaves out
at the end, and resumes only those. A list of ids in the browser would not work from another device. It costs one request for each upload in parts, and those that 0.4 began start again.

**581: Protect ended with an error if another rule's prefix had a carriage return,** since the browser does not escape that in XML. The page now does. Both are tested in `tests/test_page_changes.py`.

**469 is a list.** These are mended, each in its view:

| Fault | Now | Tested in |
|---|---|---|
| Signing out dropped uploads silently | It asks | `test_page_changes.py` |
| The erasing rule outlived Protect unseen | The switch shows it | the same |
| A failed download said nothing | A HEAD goes first | the same |
| "Show deleted files" was cleared in each folder, and one file's versions filled pages | It stays, and a page begins at the next file | `test_page_folders.py` |
| "Delete this bucket" was offered over deleted files | The page points to them | the same |
| A search hid a file's folder. An empty folder was not uploaded | Both are there | the same |
| A turned photo hid its box. Phones hid the account. Versions of one minute looked alike. Questions named no bucket. Suggested names collided. A drop beside a bucket, a bucket's name that she owns, an ended key, a full quota and a 503 got no clear word | Styles and words | no test |
| The settings of a second key replaced the first rclone remote | Only an account's sole key is called `cobble`, as in the guide | `test_page_sessions.py` |
| The dashboard showed no passkeys | It lists all other ways in | `test_page_sign_in.py` |
| It said "Some requests would fail" where all would | "Requests would fail" | `test_dashboard.py` |

**No bugs.** Restoring a whole folder at once would be a feature. The count of nodes is as old as the last minute's figures. In the audit log, `objects=null` is a limit that was lifted, and "unnamed" an operator who gave no name.
