# Bugs 865 to 868: wrong reports after a loss, or amid an upgrade

A model found these on real nodes, as it tried to break the fixes of 700 and 801. None loses data or gives a member a wrong answer. All are mended since: [865 to 867](bug-865-866-867-reports-after-a-loss.md) have a page of their own.
The tests are in `tests/faults/losses/test_reports_of_losses.py`.

| | What showed | Cause | What to try |
|---|---|---|---|
| 865 | `wait` said "Data is safe" just after `accept-loss`, and `status` said "at risk" 2 to 4 s later | The verdict does not count the walk that claims lost references again, and a reference that it brings back is only expected for 10 s. On a large store that may last much longer | Not safe while that walk is due |
| 866 | `accept-loss` changed the layout, and failed after 30 s | `check_acceptable` asks only the old holders for their release | Ask the holders of the planned layout too |
| 867 | `inspect entries` named 7 of 11 unreadable objects, and 14 of 25 | A node counts only the blocks that it should hold itself | Ask the block's replicas |
| 868 | A false error about a deleted file of values | Release 0.4 had deleted it rightly, and left its second name | [Mended](bug-868-false-alarm-after-going-back.md) |
