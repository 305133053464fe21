//! Which time each use goes by, where the clocks leave several.

use std::time::Duration;

use cobble_model::{Date, mutation::rule};

use super::{AGREEMENT, JUMP};
use crate::Calendar;

/// More than the proven time can be ahead of that of a node which takes writes: by what a blackout kept from being saved,
/// and what a site that was cut off counted before it noticed.
const PROOF_MARGIN: Duration = Duration::from_secs(10 * 60);
/// After a blackout, nodes may start with the time at which they stopped, or an earlier one, until NTP corrects them.
const LONGEST_BLACKOUT: Duration = Duration::from_secs(30 * 24 * 3600);

/// What the time may be. The two are the same unless most clocks have jumped.
#[derive(Clone, Copy, Debug)]
pub struct Times {
    pub median: Date,
    pub steady: Date,
    /// The latest time that more than half of the reachable clocks have passed.
    pub(super) passed: Date,
    /// The upper one of two middle clocks, of which `passed` is the lower.
    pub(super) contested: Date,
    /// The latest time that at least half of the reachable sites say has come.
    pub(super) reached: Date,
    /// The calendar's two times, if there is one yet.
    pub proven: Option<Date>,
    pub remembered: Option<Date>,
    /// How often an operator has confirmed those.
    pub confirmations: u64,
    /// What the stamp clock reads, unless it may be about to jump.
    pub(super) stamp: Option<Date>,
}

impl Times {
    /// The time by which lifecycle rules delete. No clock makes it come early.
    pub fn of_rules(self) -> Date {
        let proven = self.proven.map_or(Date::UNIX_EPOCH, |proven| proven - PROOF_MARGIN);
        self.earliest().min(if rule("rules_wait_for_the_proven_time") { proven } else { Date::MAX })
    }

    /// The time by which a retention has ended. No clock makes it come early.
    pub fn of_locks(self) -> Date {
        let proven = self.proven.unwrap_or(Date::UNIX_EPOCH);
        self.earliest().min(if rule("locks_wait_for_the_proven_time") { proven } else { Date::MAX })
    }

    /// The time from which a default retention counts, in whole seconds. It follows no jump back, which would shorten
    /// the retention. It follows one ahead only if that may be a correction, since any other would lock versions for years.
    pub fn of_new_locks(self) -> Date {
        let before = self.steady.max(self.proven.unwrap_or(self.latest()));
        let may_be_right = self.median <= before + LONGEST_BLACKOUT && rule("default_follows_corrected_clocks");
        Date::from_seconds(if may_be_right { before.max(self.median) } else { before }.seconds() + 1)
    }

    /// The time by which to drop records that have had their day. Of two clocks it waits for both.
    pub fn earliest(self) -> Date {
        self.earlier().min(if rule("removal_waits_for_most_clocks") { self.passed } else { Date::MAX })
    }

    /// The time from which to count a new lifetime.
    pub fn earlier(self) -> Date {
        self.median.min(self.steady)
    }

    /// The time by which to refuse a URL or a key that has run out.
    pub fn later(self) -> Date {
        self.by_the_clocks().max(self.ended())
    }

    /// The same without the calendar.
    pub fn by_the_clocks(self) -> Date {
        self.median.max(self.steady)
    }

    /// What ran out before this time stays so, whatever the clocks say now. If they have gone back in a blackout, the
    /// calendar may have lost its last minutes.
    pub fn ended(self) -> Date {
        let remembered = self.remembered.filter(|_| rule("what_ran_out_stays_so")).unwrap_or(Date::UNIX_EPOCH);
        let have_gone_back = remembered.since(self.median.max(self.steady)) >= JUMP;
        if have_gone_back { remembered + Calendar::SAVE_EVERY + JUMP } else { remembered - AGREEMENT }
    }

    /// The date of what is stored now. Lifecycle rules count from it, so of two clocks it takes the one that is ahead.
    pub fn latest(self) -> Date {
        let reached = if rule("date_heeds_the_later_clock") { self.reached } else { Date::UNIX_EPOCH };
        let proven = self.proven.filter(|_| rule("no_date_before_the_proven_time")).unwrap_or(Date::UNIX_EPOCH);
        self.median.max(self.steady).max(reached).max(proven - AGREEMENT)
    }

    /// What a machine's clock that reads `own` is to be compared with. Where the sites' clocks fall into two halves, it is
    /// the other half's: the median would be that very clock. But if they are a jump apart, the steady time tells which half
    /// is right, and the median follows it.
    pub fn of_other_clocks(self, own: Date) -> Date {
        let other_half = std::cmp::max_by_key(self.passed, self.contested, |middle| middle.abs_diff(own));
        if self.contested.since(self.passed) < JUMP { other_half } else { self.median }
    }

    /// The date of a new object. One that carries none has its stamp's, which may be up to a second ahead, so all others
    /// follow such a lead too. Beyond that it fades, so that two nodes agree even where only one of them trusts its stamps.
    pub fn of_new_objects(self) -> Date {
        let lead = self.stamp.map_or(Duration::ZERO, |stamp| stamp.since(self.latest()));
        self.latest() + lead.min((2 * AGREEMENT).saturating_sub(lead))
    }

    /// The date that a new object must carry, unless its stamp is sure to be as good.
    pub fn date_beside_stamp(self) -> Option<Date> {
        let is_as_good = self.stamp.is_some_and(|stamp| stamp.abs_diff(self.latest()) < AGREEMENT);
        (!is_as_good && rule("doubtful_stamp_is_no_date")).then(|| self.of_new_objects())
    }
}
