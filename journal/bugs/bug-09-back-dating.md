# One clock that was behind dated new objects back, and a rule deleted them early

**How it showed.** One of three sites is away, and another boots with a flat battery. Objects that were stored through the third, whose clock was right, were dated to about when the first went away.
An expiry rule then deleted them early by that much.

**The cause.** A plain object's date is its stamp, and a stamp takes the lower of two clocks, so that one which is ahead leaves no stamps in the future. It had two cousins.
Versions and unfinished uploads were dated by their gateway's own time, which may be the wrong one of the two. And with every site up, a replica that had just started told writers its own clock before it had heard another.

**The fix** (`peers/src/clock/`).

- A date is the **latest** time: the upper middle one of the sites' steady times, or of their clocks if none has one, and never less than this node's own two times.
- Unless most sites' clocks agree, it is also no less than the time that [the calendar](bug-23-clocks-ahead.md) has reached. At first it was not. A clock crept back in steps of under a minute while
  a site was away, the only other node restarted and took its steady time, and what was stored through the creeping node was dated back. A time that was kept in memory mended that only until the creeping node restarted too.
- It is never less than the calendar's proven time, by which rules delete. So even if all clocks are behind, nothing expires early.
- A stamp is never more than a second below the gateway's steady time and median. One clock that jumps ahead by over a minute raises neither. One that creeps ahead while only two
  sites are up takes its own node's stamps and both nodes' dates with it.
- An object carries its date in its head unless those two make its stamp as good. So nothing changes while the clocks agree, and a key's dates then still rise with its stamps.

**The cost.** A date that is too late only puts an expiry off, so that is the side on which it errs. With two sites up, a clock that is ahead now dates objects ahead if they are stored through its own node after that has restarted,
or through either after both have. Versions were so already in the first case. A dated head takes 8 bytes more, in a field that 0.2 reads. Just after a start, a write waits up to 2 s for other clocks, as a signed request already did.

**Tests.** The scenarios in `dates.rs` assert the date of each kind of write, through both nodes, and that a rule takes the objects after their day and not before. On real nodes:
`test_one_clock_that_is_behind_does_not_make_new_objects_expire`. It has an operator confirm the three days that it fakes, or a back-dated object would stay as well.
