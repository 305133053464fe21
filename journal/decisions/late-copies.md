# Seeing and bounding late third copies

**The problem.** A full line leaves third copies to repair. Nothing said how many objects then had only two copies, or for how long: `entries_missing` ignores a partition that lacks
under 64 entries, and at the real size a node can be a minute and a half behind before any partition lacks that many. Repair took the newest first, and on a full line it got a fixed 70 kB/s a node.

**Who counts.**

| Option | For | Against |
|---|---|---|
| A holder queues the copies that it owes, and sends them in order | Exact counts, and an exact order | A restart loses the queue. Anti-entropy fetches the same entries meanwhile, so they cross twice |
| The writer tells the replica that it left out | Exact, and at once | 130 bytes more for each write, on the line that is full |
| **The replica counts at each comparison** | No bytes, and it also sees copies that were lost | It learns of a gap 10 to 30 s late |

Only the last was built. An acknowledged entry that one replica lacks lies on both others, so a finished pull from either proves that nothing older than its start is missing. That, and the
stamps of the spans that differ, bound the age from above. After a restart the age is counted from the restart. The counts follow the survey's report as a record of their own, from format 8 on.

**The oldest first.** Pages and blocks wait for the line in the order of that age, and a pull begins with its oldest span. We expected that to cost bytes, since new entries replace old ones. The scenarios that
bound a catch-up's bytes still pass: what matters is only that spans with missing entries precede those with surplus ones. The first pages of a pull, some eighty entries in a scenario, leave before the older spans have been compared.

**The share.** Repair gets at least a tenth of the bytes that its node moves over the line. That bounds the lag only while third copies are under a tenth of the line, and at the whole
peak they are a third. So `doctor` warns after 25 minutes.
