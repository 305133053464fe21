# Clocks that were set back in a blackout revived URLs and keys

**How it showed.** A presigned URL has run out. All sites restart with their clocks behind, and it works again. So did forms, keys and invitations. Found by a reading of 6f2fd36.

**The cause.** Nothing remembered the time across a restart of all sites, or for over a day.

**The fix.** [The calendar](bug-23-clocks-ahead.md) also keeps the latest time on which most sites' clocks have agreed, and whatever ends before that is refused. The proven time would not do, since it lags by all earlier blackouts.
If the clocks are over a minute behind the calendar, six minutes are added, for what an idle node may not have saved. A site whose member's last key has run out is judged in the same way.

**The cost.** If the cluster has believed clocks that were ahead, and they are then set right, it looks just the same. URLs and keys that last less than the correction are then refused until the time gets there, or
an operator runs `cobble confirm-time`, as `doctor` says. While the clocks are behind the calendar stands still, so what had not run out lasts longer.

At first a new invitation's life was counted from the calendar, and so lasted a year too long once an operator had taken that back. An AI tester found it. Its node now also times it by the monotonic clock.

## Keys and invitations that `confirm-time` revived

The end of a key that was rotated while the clocks were believed ahead was dated ahead, and `confirm-time` went back below it. That was known issue 70. A key that had not yet ended gained the whole correction too.

| Option | Why not, or why |
|---|---|
| First revoke whatever has ended by the old calendar | That also kills the keys with a true end, which only the wrong calendar refuses. They are what the command is for |
| Refuse a key until the time at which its end was set | It would work again a year later, for its lifetime |
| Move back every end in an account that was changed while the clocks were ahead | No new record, but it hits true ends too, and a command that is repeated after a failure moves them twice |
| **Note when each end was set, and move back those that were set after the confirmed time** | Built (`objects/src/accounts/ends.rs`). Each keeps the life that the calendar had left it |

The note is made in one place, after any edit of an account, so a key that takes over another's end takes over its note. It costs some 16 bytes for each end, in format 8. Without a note, the making of the key or of its successor stands in.
So only a `key expire` that ran under format 7, with clocks ahead, is not found. The command now needs most sites, and a quorum of each such account. If it fails, the calendar stays as it was.

An invitation is stored under a name that includes the number of confirmations. A node that has run since it made one still finds it, and times it by the monotonic clock. After a restart and a confirmation it is gone, and the operator makes another.
One that was refused is also marked so on the disk.

## Clocks that lose a few minutes

An idle node saves its calendar every five minutes. Clocks that lost less than that in a blackout went unnoticed, and a URL that had been refused worked again.

| Option | Why not, or why |
|---|---|
| Add the six minutes after every blackout | A new URL that lasts a minute would be refused after each quick restart |
| Save every few seconds | An idle disk would never rest, and seconds would remain |
| **Have most sites save the calendar before the refusal leaves** | Built (`cluster/src/ends.rs`) |

Only an end within the last ten minutes costs anything, and one save covers all ends up to then. The first refusal waits up to 1.5 s for the calendar to pass the end, and for one trip and a sync. That wait also bounds what a stranger can cause, at
two syncs a second on each node. After 3 s the refusal leaves all the same, so a node that is cut off keeps it only on its own disk.

**What is assumed.** What ran out with nobody trying it, in the last five minutes before a blackout, lasts until the slow clocks reach its end. No node can tell that from clocks that are right. So does what was refused only by the margin of six minutes,
if the clocks are left behind until they have caught up with the calendar.

**Tests.** In `calendar.rs`: `clocks_that_go_back_in_a_blackout_revive_nothing`, `confirming_the_time_gives_no_key_more_life_than_it_had_left`, `nor_does_it_revive_an_invitation` and `what_was_refused_stays_so_when_clocks_lose_some_minutes_in_a_blackout`.
On real nodes: `test_clocks_that_are_set_back_revive_no_presigned_url`, `test_lost_seconds.py`, `test_confirmed_time.py` and `test_revived_invitations.py`.
