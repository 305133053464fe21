# `confirm-time` ended locks and expired new objects

A model found it, by trying what the documents admitted on real nodes of 774372d.

**How it showed.** In three ways, each with the command run as `doctor` advised.

1. All sites were off for three days, and started with the time at which they had stopped. A backup was stored before NTP corrected them. After the right time was confirmed, a rule of one day deleted it within seconds, and a default retention of two days was over.
2. After 40 days off, a backup was stored with every clock right. Its default of 30 days counted from the time before the jump, so it had ended when it was given.
3. Two clocks of three were 40 days ahead. `date` on the operator's machine was right, and the command confirmed the median.

**The cause.** A confirmation adds the blackout's length to the proven time. That is right for what was stored before the blackout, and wrong for what was dated by clocks that had lost it. And the time that was confirmed was not the one that the operator had checked.

**The fix** (`model/src/skipped_time.rs`, `objects/src/skipped_time.rs`). A node that starts when no site has kept the steady time notes its first date in a register. A confirmation adds a **skip** to that register: from that date until now, dates may be too early by this length. Only then does the calendar move.
A node reads the register by quorum once for each confirmation that it hears of, so it never has the new time without the skip.

| End | Is put off by |
|---|---|
| A rule's, for a date within the skip | its length, but as if the object were no newer than the confirmation |
| A retention, for a version dated within it | its length, since in the second story the date is right and the retention is not |
| What a rolling default keeps, for a version or bucket from before the confirmation | its length, since nothing says when that period began |

The command is refused unless the node's own clock is within a minute of the median. Its question shows the time, and it stops if the clocks jump while it waits.

| Option | Why not |
|---|---|
| 503 for locked writes while the two times differ | It misses the first story, where nothing differs yet |
| The skips in the calendar's note | Every heartbeat would carry them |
| Count the skip against all that exists | The command would then end no delay, which is its purpose |

**The cost.** Locks that were given between a blackout and its confirmation end late by the blackout's length. The register is of format 9, so the command is refused until an upgrade has finished. Small requests do not pass this code.

**What a second model found in the fix.** A skip from a mistaken confirmation stayed after its correction. A later confirmation now takes the overshoot back.

If a blackout under 0.4 left the clocks behind, and a later one was noted before the confirmation, the skip began too late. We first noted at the switch that one may have come at any time, and a blackout within that second escaped.
Now a node that has had its trial of this release says so whenever it notes a blackout.
So the first confirmation of an upgraded cluster leaves all that is stored late, by the length that it confirms. Doing that only where the calendar lags at the switch would miss clocks that are still behind then.

**Tests.** `tests/faults/clocks/test_skipped_time.py`, which also demands that the command succeeds and that the lock ends. The property test `nothing_counts_as_older_than_it_is` is the model of the rule. The scenario is `confirming_the_right_time_expires_only_what_is_older_than_the_blackout`.

## What must remain

Known issue 567: a skip begins at the first blackout since the last confirmation, however short that was. We guessed that noting the lag after each blackout would end it. It cannot.
Take a first cut of one second, an upload, and a second cut of 40 days. Then take a first cut of 40 days after which the clocks go on from where they stopped, an upload, and a cut of one second after which NTP sets them.
Every clock and oscillator reads the same in both. The upload is 40 days old in one and seconds old in the other, so it must be kept in both. The marked test of 567 and the control of the upgrade's test stage just these two.
