//! The rules of object lock. `docs/internals/protocols/object-lock.md` has the whole argument.
//!
//! Invariant: a version's [`Lock`] is part of the version, so it changes only at a [step](crate::versions) of its key. A
//! step that removes a version or weakens its lock has judged the very head that it replaces.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Date, mutation::rule, skipped_time::Proven};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    /// It yields to [`Authority::Bypass`].
    Governance,
    Compliance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub mode: Mode,
    pub until: Date,
}

/// All that protects one version. Each part is enough by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub retention: Option<Retention>,
    /// Whether it is under a legal hold. S3 tells one that was lifted from one that was never set.
    pub hold: Option<bool>,
    /// What a [rolling](BucketLock::is_rolling) default gave it when it was replaced. No member can change that.
    pub kept_until: Option<Date>,
}

/// Which locks a request may override.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Authority {
    #[default]
    None,
    /// Governance retention.
    Bypass,
    /// All. No request of a member has it.
    Operator,
}

/// Why a version cannot be removed, or its retention changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Locked {
    Held,
    Retained(Retention),
    /// It is the current version under a rolling default.
    Current,
}

impl Retention {
    fn binds(self, proven: Date, authority: Authority) -> bool {
        self.until > proven && (self.mode, authority) != (Mode::Governance, Authority::Bypass)
    }
}

impl Lock {
    /// If so, the version's bucket has object lock, and so has versioning enabled for good.
    pub fn is_set(&self) -> bool {
        *self != Self::default()
    }

    /// `made` is the version's date.
    pub fn check_removal(&self, (now, made): (Proven, Date), authority: Authority) -> Result<(), Locked> {
        if authority == Authority::Operator || !rule("removal_heeds_the_lock") {
            return Ok(());
        } else if self.hold == Some(true) {
            return Err(Locked::Held);
        }
        let kept = self.kept_until.map(|until| Retention { mode: Mode::Compliance, until });
        let kept = kept.filter(|it| it.binds(now.for_any_since(made), authority));
        let binding = self.retention.filter(|it| it.binds(now.for_retention(made), authority)).into_iter().chain(kept);
        binding.max_by_key(|it| it.until).map_or(Ok(()), |it| Err(Locked::Retained(it)))
    }

    /// With another retention, or none. One that binds can only be made longer. Here and below, `proven` is a time that has certainly
    /// come.
    pub fn retained(self, new: Option<Retention>, proven: Date, authority: Authority) -> Result<Self, Locked> {
        let is_extended = |old: &Retention| new.is_some_and(|new| new.mode == old.mode && new.until >= old.until);
        match self.retention.filter(|old| old.binds(proven, authority) && !is_extended(old)) {
            Some(old) => Err(Locked::Retained(old)),
            None => Ok(Self { retention: new, ..self }),
        }
    }

    pub fn kept(self, until: Date) -> Self {
        Self { kept_until: self.kept_until.max(Some(until)), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Period {
    Days(u16),
    Years(u8),
}

impl Period {
    /// Years count as the most days that they can have.
    pub fn length(self) -> Duration {
        Duration::from_hours(24)
            * match self {
                Self::Days(days) => u32::from(days),
                Self::Years(years) => u32::from(years) * 365 + u32::from(years).div_ceil(4),
            }
    }
}

/// What each new version gets that brings no retention of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultRetention {
    pub mode: Mode,
    pub period: Period,
    /// Whether every version is also kept while it is current, and for the period after that. A backup needs this, since
    /// it goes on using files whose own retention has ended.
    pub is_rolling: bool,
}

/// A bucket's object lock. A bucket that has one never loses it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketLock {
    pub default: Option<DefaultRetention>,
    /// What rolling defaults had promised by the time that they were changed.
    pub promised: Option<Date>,
}

impl BucketLock {
    pub fn is_rolling(&self) -> bool {
        self.default.is_some_and(|it| it.is_rolling)
    }

    /// The lock of a version that is made `now`, and has `asked` for this one. A retention that has ended during the upload
    /// yields to the default. Since `now` may be ahead, a stronger mode still keeps the version until its end is proven.
    pub fn for_new_version(&self, asked: Lock, now: Date) -> Lock {
        let default = self.default.map(|it| Retention { mode: it.mode, until: now + it.period.length() });
        let retention = asked.retention.filter(|own| own.until >= now).or(default).or(asked.retention);
        let stronger = asked.retention.filter(|own| retention.is_some_and(|it| it.mode < own.mode));
        Lock { retention, ..stronger.map_or(asked, |own| asked.kept(own.until)) }
    }

    /// Until when a version must stay that is current `now`.
    pub fn keeps_current_until(&self, now: Date) -> Option<Date> {
        self.default.filter(|it| it.is_rolling).map(|it| now + it.period.length()).max(self.promised)
    }

    /// For the current version of a key, beside [its own lock](Lock::check_removal).
    pub fn check_removal(&self, proven: Date, authority: Authority) -> Result<(), Locked> {
        match self.keeps_current_until(proven).filter(|_| rule("rolling_default_keeps_the_current_version")) {
            Some(_) if self.is_rolling() && authority != Authority::Operator => Err(Locked::Current),
            kept_until => Lock { kept_until, ..Lock::default() }.check_removal((proven.into(), proven), authority),
        }
    }

    /// Whoever steals a key can do this too, so the end of a rolling default takes a whole period to tell.
    pub fn with_default(self, default: Option<DefaultRetention>, now: Date) -> Self {
        let is_change = default != self.default && rule("rolling_default_outlasts_its_end");
        Self { default, promised: if is_change { self.keeps_current_until(now) } else { self.promised } }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn day(number: u16) -> Date {
        Date::UNIX_EPOCH + Period::Days(number).length()
    }

    fn at(time: Date) -> (Proven, Date) {
        (time.into(), day(0))
    }

    fn retention() -> impl Strategy<Value = Retention> {
        let mode = prop_oneof![Just(Mode::Governance), Just(Mode::Compliance)];
        (mode, 0..10u16).prop_map(|(mode, until)| Retention { mode, until: day(until) })
    }

    #[test]
    fn a_retention_that_seems_to_have_ended_binds_beside_the_default() {
        let default = DefaultRetention { mode: Mode::Governance, period: Period::Days(30), is_rolling: false };
        let asked = Lock { retention: Some(Retention { mode: Mode::Compliance, until: day(5) }), ..Lock::default() };
        let lock = BucketLock { default: Some(default), promised: None }.for_new_version(asked, day(6));
        let binds =
            |today| [Authority::Bypass, Authority::None].map(|it| lock.check_removal(at(day(today)), it).is_err());
        assert_eq!([4, 7, 36].map(binds), [[true, true], [false, true], [false, false]]);
    }

    proptest! {
        #[test]
        fn no_series_of_changes_frees_a_version_early(
            first in retention(),
            changes in prop::collection::vec(prop::option::of(retention()), 0..4),
            today in 0..10u16,
            bypasses: bool,
        ) {
            let authority = if bypasses { Authority::Bypass } else { Authority::None };
            let lock = Lock { retention: Some(first), ..Lock::default() };
            let binds = first.until > day(today) && (first.mode == Mode::Compliance || !bypasses);
            prop_assert_eq!(lock.check_removal(at(day(today)), authority).is_err(), binds);
            let last = changes.into_iter().fold(lock, |it, new| it.retained(new, day(today), authority).unwrap_or(it));
            prop_assert!(!binds || last.check_removal(at(first.until - Duration::from_micros(1)), authority).is_err());
        }

        #[test]
        fn no_series_of_defaults_takes_back_what_a_rolling_one_promised(
            changes in prop::collection::vec(prop::option::of((1..40u16, any::<bool>())), 0..4),
        ) {
            let default = |(days, is_rolling)| DefaultRetention { mode: Mode::Compliance, period: Period::Days(days), is_rolling };
            let first = BucketLock::default().with_default(Some(default((30, true))), day(0));
            let last = changes.into_iter().fold(first, |it, new| it.with_default(new.map(default), day(100)));
            prop_assert!(last.keeps_current_until(day(100)) >= Some(day(130)));
            prop_assert!(last.check_removal(day(129), Authority::Bypass).is_err());
            prop_assert_eq!(last.check_removal(day(140), Authority::None).is_err(), last.is_rolling());
        }
    }

    #[test]
    fn a_hold_yields_only_to_an_operator() {
        let held = Lock { hold: Some(true), ..Lock::default() };
        assert_eq!(held.check_removal(at(Date::MAX), Authority::Bypass), Err(Locked::Held));
        assert_eq!(held.check_removal(at(day(0)), Authority::Operator), Ok(()));
    }
}
