# Noticing that a folder came from a backup

## The problem

A node learnt that its disk was old only from peers that remembered it further along. The guide listed three cases in which
none would. A test from outside found a fourth: copy a folder while one site is away, delete objects, and restore the copy
while the other site is away. The only witness is then absent, the two replicas that are left agree, and deleted objects are
served with 200. Listing cases was the mistake. The guide now states the rule that they all follow from.

## The options

None of these differs in speed, so they were argued and not timed.

| Option | What is wrong with it |
|---|---|
| Wait for both other replicas at every start | A power cut at one site while another is away would stop the cluster, and some site is away most weeks |
| Keep a counter outside the folder | It is restored with the machine, or lost when the folder moves. And Cobble would write in a second place |
| Compare the inode of the folder, or of a file | `rsync --inplace` keeps inodes, and a file system reuses the numbers that `rm -r` has just freed |
| Compare the device too | Its number may change at a reboot |
| **Compare the inode and the time of change of an empty file, which is made anew at each start and stop** | It also fires on a faithful copy and on `chown -R`. It cannot see a rollback below the file system |

No program can set a time of change. The file is made anew so that a tool that skips equal files still has to restore the
record that describes it. `tests/faults/restores/test_copies.py` restores both into a new folder and in place.

## What a copy does

It cannot know whether it is stale, so it joins each partition again, as an old disk does. That alone would turn a harmless
act into an outage: two volunteers who move their folders to new disks on one evening would wait for each other for ever, and
be offered `accept-loss`. So a copy that cannot find two sources asks both other replicas what they remember of it, and counts
as it is if neither remembers more. A disk that was emptied has no memory, and is not accepted as such a witness.

The price: a folder that is moved while another site is away counts only when that site is back, in the partitions that they
share. Their requests get 503 meanwhile, which we prefer to a deleted object that returns.

**The 503 came too late at first.** A round waits up to 20 s for a replica that keeps answering, and one that answered "I do not
count yet" was taken for such a one. The test's clients gave up first, in 52 of 60 reads. That answer now ends the wait after 8 s.

## What is left

A snapshot of a disk or a machine restores inodes and times too. Only witnesses can expose it, or [a generation id](../bugs/bug-25-rolled-back-image.md), or the operator, by deleting
`meta/lineage`.
A backup from the run that a crash ended holds the current anchor, and is [noticed by the rows](../bugs/bug-07-restored-after-a-crash.md).
