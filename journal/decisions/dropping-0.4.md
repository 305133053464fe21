# Dropping release 0.4

**The problem.** 25 tests of the format in 21 files, two calls and a file in `meta/` existed only to run beside 0.4 or in format 8. Seven known issues had no other cause.

**The choice** is that of [dropping 0.3](dropping-0.3.md): `Format::OLDEST` is 9, a store that has confirmed format 8 is refused, and it goes by way of 0.5.
Each archive in `tests/stored/` has been taken through 0.5.0, and that of 0.4.0 also stays as it was, to be refused.

**What went.** The heartbeat and `OutlastLeases` of format 8, the 20 s after each start in which a node distrusted leases, `meta/last-turn` and the guesses about runs of 0.4,
`doctor`'s search for interrupted deletions, and the fallbacks for peers that lack a call.

**What stays,** since a cluster of 0.5 can hold it:

| On disk | Read by |
|---|---|
| every older record, edited stamps, expiry markers and listed attempts | the decoders, `stored_edits.rs`, `expiry_markers.rs`, `stored_attempts.rs` |
| a lineage without a turn | `lineage.rs`, which takes it for a backup's |
| a change of rights for which a relay spoke for its whole site | `gossip/from_registers.rs` |
| an absent node that is a voter although its site has others | `layout/reappoint.rs` |

**The cost.**

- A new cluster used to make its first layout in format 8. In format 9, sites that had not been called yet seemed away, and a dozen scenarios failed. Now no node is silent before the first layout.
- A change of rights from format 8 may be under way for 20 s after the switch to 9. So the changelog asks for a minute before the next upgrade.
- A node knows that it has been upgraded, but not from which release. So a cluster that 0.5 founded is now also taken to have had blackouts that nobody noted, and its first `confirm-time`
  ends the delay of expiries only for new objects. That errs towards keeping data. Telling the two apart would take a record that going back to 0.5 loses.
- Empty disks of 0.5 and 0.6 have different formats, so a new cluster cannot be founded with both.
