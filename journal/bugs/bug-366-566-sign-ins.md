# Sign-ins that gave too much, and one that failed

Models found these on `774372d`, in Chromium.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 366 | After Connect, Back and Sign out, the tab held a working key | Only a return from the provider removed the visit's key | The page forgets and ends it whenever it is shown without the provider's answer, also from the browser's cache |
| 366 | Signing out and in through the provider gave ten fresh minutes, with no password | The provider remembered the browser | Nodes send `max_age=60`, and date the sign-in by `auth_time`, up to ten minutes back. Without that claim it is ten minutes old |
| 366 | The key that the page gets for a typed one made keys at any age | Only the page asked for the secret again | Nodes refuse that after ten minutes, for a key with an end and the name `members-page` |
| 566 | A typed key could not sign in while too many sites were away for keys to change | The page needed its trade to succeed | After a 503 it uses the typed key, in memory only |

**Rejected.** Refusing a token without `auth_time` would lock out all members of such a provider. A mark on the key in place of its name would need a new format, and so not work during an upgrade.

**What it costs.** Members log in at the provider for each sign-in. If it sends no `auth_time`, a sign-in is ten minutes shorter, and makes keys only after an operator's link.
A trade that got 503 may still make its key, which takes one of the account's 20 until it ends.

**Tests.** `tests/test_page_sessions.py` and `tests/faults/rights/test_unattended_tabs.py`.
