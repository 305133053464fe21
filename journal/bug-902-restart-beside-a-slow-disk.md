# Bug 902: a write waits twice for a slow disk, and then begins again (open)

A model found it in random runs. It loses nothing, and gives no wrong answer.

**How it showed.** In two runs a PUT of one block succeeded after 4.4 s and 4.5 s. The runs allow 4 s.

**The cause.** Round trips took 250 to 360 ms, and a nearby replica's disk was slow or hung. Placing the block took about 1.5 s, since it waited for that disk. The fast write then went to the same replica,
and cost over a second more. By then a later write of the key had arrived. So the PUT read, aborted its fast write, claimed its block again, and took two more trips.

**No fix was tried.** The entry could avoid a replica that has just kept its own block waiting. That changes which replicas writes choose, and came too late for release 0.5.

**Tests.** `a_plain_write_beside_a_slow_disk_succeeds_promptly` seeks it among many seeds, and is marked. The random runs list it as a known failure only if a disk was slow in the write's first second,
its fast write was aborted within 4 s, and it took at most 6 s.
