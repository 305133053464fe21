# Bugs 754 to 757: what came back, and what was cut short

Models found these on real nodes.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 757 | A join token for one use let a second node in, after its maker's `meta/` was restored | Its uses are counted only on that disk | A disk that is found to be a copy, or old, erases its tokens | `test_used_tokens.py` |
| 755 | A link that had ended with its key, and was no longer listed, worked again when an operator prolonged the key | Only the member's next change dropped it | So does `key expire`, before it moves the end | `test_prolonged_keys.py` |
| 754 | On a node of 2 GB, newcomers to a website broke off 10 of 39 downloads that were being read briskly | The share that a stranger may keep shrank with the memory, to under two transfers | It is always six. Idle requests, for which it shrank, give way since [665](bug-662-663-664-links.md) | `a_small_node_spares_the_browsers_that_are_reading`, `test_busy_websites.py` |
| 756 | The page signed a member out amid publishing or deleting, and did not say so | The notice of an unfinished step went with the view | The notice of the end says it. At first it left out uploads and Restore, as a model found later | The last of `test_page_sessions.py`, and `test_sign_ins_that_end_amid_uploads.py` |

The first fix of 757 also ended a token that an emptied node had made before it learned of its age. A scenario showed that, and tokens of the present run are now kept in memory too.

Another model then showed that a restored node honoured the token until another site had answered it: for a moment at each start, or for as long as it was cut off.
Now a token of an earlier run waits for that answer, and the new node tries again by itself. A cluster that has only one site has nobody to ask, so there it is enough that the folder is no copy.

**Costs.** A node whose folder is only moved also loses its tokens. On a small node, a few strangers who read six downloads each briskly can keep the room for large downloads until those end.
