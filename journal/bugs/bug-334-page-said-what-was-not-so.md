# The page said what was not so

A model found these by using the page of `774372d` in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A version that the switch called protected could be erased | A rolling default guards only versions that are or become current, and the words claimed more | The switch says which versions it leaves out |
| A bucket was locked for a year after Cancel | The request was repeated | [Nothing is sent after Cancel](bug-302-502-503-page-destroyed-what-it-had-not-shown.md) |
| "6 of 6 files uploaded" after stopping 40 | Stopped rows were removed | They stay, and count |
| Erasing all versions brought a deleted file back | Markers went last only within a batch | A key's current version goes only after all its older ones have |
| "Nothing here yet" during a long upload | The folder was listed only at the end | It is listed within 3 s of an arrival |
| A deletion that "failed" happened later | A 503 was shown as a refusal | The message says that it may still happen, and the count says "at least" |

**Rejected.** Locking every old version when protection begins would take a request for each, could be cut short, and would irrevocably lock what the member had meant to erase.

**What it costs.** One listing every 3 s while files arrive.

**Tests.** `tests/test_page_changes.py`.
