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
`key create NAME` has always made a new member. It still does, with a few letters after the name if that is taken: adding a key to somebody else's account
would hand out their data.

## Scopes

A scope only narrows. It is judged before the policy and the ACL, by the kind of right that an action needs. Storing a private object and handling
one's own upload are a kind of their own, so any action that is added later is refused to an add-only key unless somebody says otherwise.

An add-only key writes with `If-None-Match: *`, whatever it asked for. If the object exists and has the same bytes, it gets 200 and nothing is written.
Comparing ETags is not enough, since they depend on where parts were cut. Where those differ, the gateway reads the object and cuts it as the request did.

A review of the first design found ways to destroy without overwriting, and each has a test in `tests/test_key_scopes.py`: tagging an object into a lifecycle rule,
spoiling another key's upload, and writing over a delete marker while versioning is suspended, which replaces the null version.

Only a key with no scope manages keys, never one that is being replaced, and what it makes ends no later than itself. Otherwise a thief would use
the overlap of a rotation to make a key that outlives it. For the same reason a key that is being replaced cannot change a bucket's settings.
Our first rotation passed over keys that had been replaced already, so a week's overlap could not be cut short. Now it ends those too.

**Asking for a scope through IAM.** Amazon's way is three calls: a user, a policy, a key. That would need users as a further level, and the policy language cannot say
"add-only, and the same bytes again succeed". So the words of the scope stand in the one parameter that `CreateAccessKey` has. It is odd to look at, but the key is limited from its
first moment, and the unchanged AWS CLI does it.

## The day of last use

| Option | Cost |
|---|---|
| In the account's record | 40,000 changes a day, each sent to every node |
| Each node keeps its own, and a question asks all | nothing on use, but lost with the node, and 120 calls for each question |
| An entry for each key, written without reading | a write from every gateway, and an entry to clear away for each deleted key |
| A register for each account, not gossiped | chosen |

A gateway notes the day in memory, and looks at one account's register at a time. Only the first gateway to get there on that day writes.
We guessed that one report a second would not show. With a backlog it took an idle node from 6 to 25 packets a second, and from 10 to 25 ms of CPU (`d04ba6b`).
So a gateway with a backlog now pauses ten seconds, which adds under 3 packets a second.

## What 40,000 accounts cost

`testing/checks/crowd.py` runs two clusters of six nodes on one virtual machine of 8 cores. One has ten accounts and buckets, and the other 40,000 accounts and 100,000 buckets.
Both hold 100,000 objects, and take 1,900 small requests a second in turns, which is a node's share of the peak. Requests are spread evenly over all buckets, the worst case
for caches. Every account has a quota, and every answer is checked.

| | Ten, before | 40,000, before | Ten, now | 40,000, now |
|---|---|---|---|---|
| Rounds | 2 | 2 | 6 | 6 |
| Packets between nodes for a request | 3.75 to 3.77 | 3.79 to 3.80 | 3.73 to 3.75 | 3.73 to 3.75 |
| Bytes for a request, the client's included | 6,060 | 6,080 to 6,170 | 5,870 to 6,020 | 5,890 to 6,040 |
| p99, ms | 3.8 to 4.8 | 2.7 to 3.2 | 3.8 to 6.6 | 4.1 to 7.1 |
| p99.9, ms | 6 to 7 | **49 to 61** | 5 to 14 | 6 to 13 |
| CPU for a request, µs | 870 to 1,008 | 792 to 895 | 920 to 1,236 | **1,082 to 1,346** |
| Packets a second from an idle node, gossip included | 6.0 | 6.0 | 6.0 | 6.0, and 8.7 while it has uses to report |
| A node's memory after the rounds, MiB | 170 | 471 | 242 | **615** |
| The same after a restart | | | 23 | **144** |

"Before" is `265f416`, and "now" is `2311797` before its last rebase. Before, the ten buckets were left to split by themselves, so that column's CPU is too high.

The long waits came from a search through all buckets for moves to resume, once a minute. The gossip map now keeps the few that are moving apart. Making a bucket
also copied the whole list, to sample it; filling the large cluster took 454 s, and now takes 250 to 300.

**Trips, packets and gossip do not grow, but CPU and memory do.** The large cluster took more CPU in each of the six pairs, by 9 to 30%, and 16% on average.
In a profile of the last pair, half of that was RocksDB compacting an index that has more rows, and half was on the threads that serve requests. We did not find out
how much of it would remain once the index has settled. Every node keeps the whole gossip map, which is about 120 MiB at this size; we take the rest of the
difference for caches and freed memory. Housekeeping still decodes every bucket three times an hour, which the rounds were too short to show.
