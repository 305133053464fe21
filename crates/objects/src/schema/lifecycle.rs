//! Lifecycle rules: when an object expires, and when an unfinished upload is given up.

use std::time::Duration;

use cobble_model::{Date, skipped_time::Proven};
use serde::{Deserialize, Serialize};

use crate::{BucketSettings, Summary, Tag};

pub const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub id: String,
    pub prefix: String,
    /// An object must have all of these.
    pub tags: Vec<Tag>,
    pub larger_than: Option<u64>,
    pub smaller_than: Option<u64>,
    pub expiry: Option<Expiry>,
    pub abort_after_days: Option<u32>,
}

/// What a rule says of old versions and delete markers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRule {
    /// Only its filters count.
    pub filter: Rule,
    /// How long an old version stays after the next was made.
    pub keep_days: Option<u32>,
    /// So many of a key's newest old versions stay in any case.
    pub keep_newest: u32,
    /// Whether a delete marker goes once it is its key's only version.
    pub removes_lone_markers: bool,
}

impl VersionRule {
    /// When this rule expires an old version, supposing that it has the tags. `newer` old versions lie above it, and
    /// the next version was made at `replaced`.
    pub(crate) fn expires(&self, key: &str, summary: &Summary, (newer, replaced): (u32, Date)) -> Option<Date> {
        let days = self.keep_days.filter(|_| self.filter.applies(key, summary) && newer >= self.keep_newest)?;
        Some(days_after(replaced, days))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    AfterDays(u32),
    At(Date),
}

/// As in S3, days are added and the sum is rounded up to midnight UTC.
fn days_after(time: Date, days: u32) -> Date {
    time.rounded_up_to_midnight() + days * DAY
}

impl Rule {
    /// Whether it applies to an object, supposing that it has the tags.
    pub(crate) fn applies(&self, key: &str, summary: &Summary) -> bool {
        key.starts_with(&self.prefix)
            && self.larger_than.is_none_or(|size| summary.size > size)
            && self.smaller_than.is_none_or(|size| summary.size < size)
    }

    pub(crate) fn matches(&self, tags: &[Tag]) -> bool {
        self.tags.iter().all(|tag| tags.contains(tag))
    }

    /// When this rule expires an object, supposing that it has the tags.
    pub(crate) fn expires(&self, key: &str, summary: &Summary) -> Option<Date> {
        self.expiry.filter(|_| self.applies(key, summary)).map(|expiry| match expiry {
            Expiry::AfterDays(days) => days_after(summary.modified, days),
            Expiry::At(time) => time,
        })
    }
}

impl BucketSettings {
    /// Whether some rule expires the object by `now`, if it has the right tags.
    pub(crate) fn may_expire(&self, key: &str, summary: &Summary, now: Proven) -> bool {
        let now = now.for_age(summary.modified);
        self.lifecycle.iter().any(|rule| rule.expires(key, summary).is_some_and(|time| time <= now))
    }

    pub(crate) fn has_expired(&self, key: &str, summary: &Summary, tags: &[Tag], now: Proven) -> bool {
        self.expiry(key, summary, tags).is_some_and(|(time, _)| time <= now.for_age(summary.modified))
    }

    /// When an object expires, and by which rule.
    pub fn expiry(&self, key: &str, summary: &Summary, tags: &[Tag]) -> Option<(Date, &Rule)> {
        let rules = self.lifecycle.iter().filter(|rule| rule.matches(tags));
        rules.filter_map(|rule| Some((rule.expires(key, summary)?, rule))).min_by_key(|(time, _)| *time)
    }

    /// When an unfinished upload is given up, and by which rule.
    pub fn abandonment(&self, key: &str, initiated: Date) -> Option<(Date, &Rule)> {
        let rules = self.lifecycle.iter().filter(|rule| key.starts_with(&rule.prefix));
        rules
            .filter_map(|rule| Some((days_after(initiated, rule.abort_after_days?), rule)))
            .min_by_key(|(time, _)| *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expiry(rules: &[Rule], key: &str, size: u64, tags: &[Tag]) -> Option<u64> {
        let settings = BucketSettings { lifecycle: rules.to_vec(), ..Default::default() };
        let summary = Summary {
            size,
            etag: Default::default(),
            began: None,
            class: Default::default(),
            modified: Date::UNIX_EPOCH + 10 * DAY + Duration::from_micros(1),
            version: crate::VersionId::Null,
            is_marker: false,
            origin: None,
        };
        settings.expiry(key, &summary, tags).map(|(time, _)| time.seconds() / DAY.as_secs())
    }

    fn after(days: u32) -> Rule {
        Rule { expiry: Some(Expiry::AfterDays(days)), ..Rule::default() }
    }

    #[test]
    fn the_earliest_rule_wins_and_rounds_up_to_midnight() {
        assert_eq!(expiry(&[after(30), after(3)], "a", 1, &[]), Some(14));
    }

    #[test]
    fn every_filter_must_hold() {
        let tags = vec![Tag { key: "kind".into(), value: "log".into() }];
        let rules =
            [Rule { prefix: "x/".into(), tags: tags.clone(), larger_than: Some(5), smaller_than: Some(7), ..after(1) }];
        assert_eq!(expiry(&rules, "x/a", 6, &tags), Some(12));
        for (key, size, tags) in [("y/a", 6, &tags[..]), ("x/a", 5, &tags), ("x/a", 7, &tags), ("x/a", 6, &[])] {
            assert_eq!(expiry(&rules, key, size, tags), None);
        }
    }
}
