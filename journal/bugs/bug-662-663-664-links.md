# Links and their visitors, after their first fixes

A model found these on real nodes, as it tried to break the fixes of bugs 365 and 368.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 664 | Newcomers to a busy link broke off a third of the downloads that were being read | A request first asks for a tiny permit, beside which every download looked greedy | A newcomer counts as holding a whole transfer |
| 662 | Links whose key had expired kept their places, unseen. Those of a key that was switched off could not be ended | The list went by the key, and the count by the link's own date | Both go by whether the link has ended for good |
| 663 | A sign-in that switches its typed key off outlasts that key's revocation | Its maker is forgotten, so that the member is not signed out | Its maker stays noted, and only its own edits spare it. Meanwhile it can make no link or sign-in |
| 665 | Stalled uploads by presigned URLs shut out all links | Only unread downloads give way | The wait for a body counts likewise: 8 s for 64 KiB, added up over the times at which the node really waits for the client |
| 666 | In a rotation's overlap, the page signed a member out every ten minutes | It took the old key for one that may make keys | A refused trade shows that it may not |
| 667 | `bucket show` hid the suspension of an account that is being deleted | It knew only the older state | It knows both |

A member who ends the key that she typed must sign in again before she shares. A request whose body is waited for takes its connection's lock twice. The other fixes cost nothing.

For 663, letting such a sign-in's links end with the sign-in was rejected: a link for a year would end within 36 hours. What remains of 663 cannot be mended: 0.4 stores no maker, and drops one when it rewrites a record.
Ending all older links at any revocation would break links that members have given out.

The tests are the last of `tests/test_page_sessions.py`, `test_left_suspensions.py`, `test_busy_links.py`, `test_places_of_links.py`, `test_sign_ins_without_a_key.py` and `test_stalled_uploads.py`.
