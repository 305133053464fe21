# A members' list was misread

A model found these with the program of 774372d.

| How it showed | The cause | The fix (`cobble/src/commands/roster.rs`) |
|---|---|---|
| 362: after a stray quote, one member's link stood beside another's address | The CSV reader takes any text, and only a row's last cell was doubted | A quote must close at the end of its cell. A cell whose lines would be whole rows is refused |
| 339: `Liège` became the account `Ličge` | The encoding was guessed from a few bytes | The guess is gone. A file is UTF-8, has a byte order mark, or is named by `--encoding` |
| 339: totals, remarks, rows with another delimiter and second headings became accounts | Only rows of one cell were doubted, and only equal headings known | Each is refused with its line. Headings that differ only in case are passed over |
| 339: renewing links from the mailed file left the ended ones in the first column `link` | Three columns were always added | They are replaced where `link` and `expires` stand side by side. A lone column `link` is the operator's own, and stays |

Preferring Windows-1252 for short files was rejected, since it would garble the lists of central Europe instead.

A second model broke the first fix. Ditto marks in short rows still joined them, and an address with commas, `email` in two cells and a number like `#2027-01` were refused. All are mended and tested.

**The cost.** Whoever saves plain CSV on Windows must add `--encoding`, as the error says.

**Tests.** `tests/faults/operators/test_members_lists.py`, and those in `roster.rs`. The list in `tests/test_page_sign_in.py` is in Windows-1252, and now names that.
