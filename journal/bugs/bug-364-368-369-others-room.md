# Bugs 364, 368 and 369: using up what others need

Models found them on real nodes of 0.4.0. In each, somebody spent from a share that was not his, or from none.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 364 | A stolen read-only key kept its member from deleting it, and a guest held up the end of his grant | Both spent her rate of changes, and the key also her rate of lookups | Whoever holds a right pays apart from those who can end it. A guest pays from his own account, and an account's limited keys together pay apart from its full ones |
| 369 | Repeating CreateBucket put 35 to 86 MB a second on the network | Neither its lookup nor the spreading of a new bucket's record was charged | Both are |
| 368 | One visitor who stalled downloads by eight members' links made all members' large requests fail | Each account's links counted as a member | All links share a room of their own |
| 368 | 23 addresses that stalled shut all other visitors out | A stalled download kept its room for 120 s | It gives way to a request that finds none |

## Who gives way

A connection is closed for a visitor without room if it has taken no 64 KiB for 8 s. After 1 s it is, if its address holds over twice what the newcomer's would (`s3/src/admission/visitors.rs`).
These options were weighed, and not built:

| Option | Why not |
|---|---|
| Always close the slowest download | On a full uplink each newcomer would end an honest one, and none would finish |
| Only the 8 s | One address could renew its stalls every 7 s |
| Watch the socket | Over HTTP/2 a client stalls a stream while TCP sees nothing wrong. So the pieces of the body are watched |
| Make the holders of links strangers | Any stranger's flood would stop members' presigned URLs |
| Let a change that takes a right away pass the rate | It needs a bound of its own, which a thief can use up too |

## What it costs

- An account can use three shares of a node instead of two, and two rates of changes instead of one. Links can take a further thirty-second of a node's memory, and one account's links half as much room as before.
- A visitor's download is handed on in pieces of 64 KiB. One that is paused can be broken off when the node is full, and its client must resume it. A visitor's refusal comes 0.5 s later.
- Each request notes its connection in a task-local value. That was not measured.

Full keys of one account still share their rates. Each can delete the others, so holding them up gains a thief nothing, and an operator's revocation is charged to nobody.

**Tests.** `tests/faults/rights/test_ends_of_rights.py`, `tests/faults/clients/test_visitors.py`, and the unit tests of `visitors.rs`.
