# Accounts, and keys that rotate

## The problem

In 0.2 a key was its own account. Buckets, grants, policies, the quota and the salt of the blocks all named the key's id.
So a key could not be replaced: the new one listed nothing, and its writes counted against the old one's quota. And the one key
on a laptop could erase the laptop's backups.

Whatever cures that must not need a migration that can stop half way, must cost a request no trip, and must keep bounded what one
member can make every node hold.

## Where keys live

| | A register for each key, and one for the account | One register for the account and all its keys |
|---|---|---|
| A 0.2 key | needs an account made for it, or two ways to find one | is already such a record |
| Rotating | two changes, which can stop half way | one |
| A member's limit of keys | holdings, as for buckets | the length of a list |
| A stolen key makes another while it is revoked | a race between two registers | one compare-and-set decides |
| A deleted key | a tombstone on every node | nothing |
| Finding the account of a key | the key's record | **the key's id must say** |

We chose the second. **An account's id is the id of its first key, and every later key's id is that with six more letters.**
Buckets, grants and policies therefore need no change. The record of 0.2 is the first version of the account's record, and is still written
whenever it can say everything, so nothing is ever migrated, and all that 0.2 could do works before the cluster has switched formats.

Rotating makes a new id, as Amazon does, so that a signature is checked against one secret, and the day of last use shows who still has the old one.

## Names

A name is a register that is not gossiped, and holds an account's id. Whoever finds there the id of an account that does not exist goes on to make
the account under *that* id. So two operators who race, or one who comes after a crash, meet in the account's register, where one wins. That needs
no lease and no clock. A name is given up only when its account is deleted, which is final; so renaming needs no fence either.

The labels of 0.2 were not unique. A command refuses a label that two old keys share, lists their ids, and points to `account rename`.
`key create NAME` has always made a new member. It still does, with a number after the name if that is taken: adding a key to somebody else's account
would hand out their data.

## Scopes

A scope only narrows. It is judged before the policy and the ACL, and names what it allows, so a new operation is refused until somebody lists it.
An add-only key writes with `If-None-Match: *`, whatever it asked for. If the object exists and has the same bytes, it gets 200 and nothing is written.

Only a key with no scope manages keys, never one that is being replaced, and what it makes ends no later than itself. Otherwise a thief would use
the overlap of a rotation to make a key that outlives it.

## The day of last use

| Option | Cost |
|---|---|
| In the account's record | 40,000 changes a day, each sent to every node |
| Each node keeps its own, and a question asks all | nothing on use, but lost with the node, and 120 calls for each question |
| A register for each account, not gossiped | chosen |

A gateway notes the day in memory, and looks at one account's register a second at most. Only the first gateway to get there on that day writes.
