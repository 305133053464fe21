//! When a certificate is ordered. Times are seconds of the cluster's clock.
//!
//! The limits are those of Let's Encrypt: 300 orders in three hours for an account, five failed validations in an hour
//! for a name, and five certificates in a week for the same names. An order is counted before it is made, so that a
//! node which dies halfway is counted too.

use serde::{Deserialize, Serialize};

use crate::Validity;

/// With the burst, at most 280 in three hours. That renews 86,000 certificates every 60 days.
const SECONDS_PER_ORDER: u64 = 60;
const ORDER_BURST: u64 = 100;
/// After the first failure of a name, and then six times as long each time: four orders in the first hour.
const FIRST_RETRY: u64 = 20;
const LONGEST_RETRY: u64 = 86_400;
/// The clocks of two nodes differ by far less.
const CLOCK_SLACK: u64 = 60;

/// A span of time. It is over if the clock is before its start, so that what a wrong clock has written holds nothing
/// up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Wait {
    from: u64,
    until: u64,
}

impl Wait {
    pub(crate) fn new(now: u64, seconds: u64) -> Self {
        Self { from: now, until: now.saturating_add(seconds) }
    }

    pub(crate) fn left(self, now: u64) -> u64 {
        if now + CLOCK_SLACK < self.from { 0 } else { self.until.saturating_sub(now) }
    }
}

/// The account's orders, as the time that they take to be paid off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Budget(Wait);

impl Budget {
    pub(crate) fn wait(self, now: u64) -> u64 {
        self.0.left(now).saturating_sub((ORDER_BURST - 1) * SECONDS_PER_ORDER)
    }

    pub(crate) fn spend(&mut self, now: u64) {
        self.0 = Wait::new(now, self.0.left(now) + SECONDS_PER_ORDER);
    }
}

/// Stands for the authority and the account. A certificate from another is replaced.
pub(crate) type Issuer = u64;

/// All about one certificate but its text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// A member's host name, or `*.DOMAIN` for the cluster's own names.
    pub name: String,
    pub validity: Option<Validity>,
    /// Why the last order failed.
    pub problem: Option<String>,
    pub(crate) failures: u32,
    pub(crate) issued_by: Issuer,
    ordered_from: Issuer,
    pause: Wait,
}

impl Status {
    pub(crate) fn new(name: &str) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    pub fn is_wildcard(&self) -> bool {
        self.name.starts_with('*')
    }

    /// Until it is due.
    pub(crate) fn wait(&self, issuer: Issuer, now: u64) -> u64 {
        let renewal = self.validity.filter(|_| self.issued_by == issuer).map_or(0, Validity::renewal);
        renewal.saturating_sub(now).max(if self.ordered_from == issuer { self.pause.left(now) } else { 0 })
    }

    /// The least comes first: the cluster's own, and names that keep failing last.
    pub(crate) fn rank(&self) -> impl Ord + use<> {
        (!self.is_wildcard(), self.failures, self.validity.map_or(u64::MAX, |validity| validity.until))
    }

    /// The order counts as failed until it has succeeded.
    pub(crate) fn ordering(&mut self, issuer: Issuer, now: u64) {
        let failures = if self.ordered_from == issuer { self.failures } else { 0 };
        let pause = FIRST_RETRY.saturating_mul(6u64.saturating_pow(failures)).min(LONGEST_RETRY);
        (self.ordered_from, self.failures, self.pause) = (issuer, failures.saturating_add(1), Wait::new(now, pause));
    }

    pub(crate) fn failed(&mut self, problem: &str, retry_after: u64, now: u64) {
        const LONGEST_PROBLEM: usize = 300;
        self.problem = Some(problem.chars().take(LONGEST_PROBLEM).collect());
        self.pause = Wait::new(now, self.pause.left(now).max(retry_after));
    }

    /// To a clock that is months ahead, every new certificate looks expired. The pause keeps that from ordering more.
    pub(crate) fn issued(&mut self, validity: Validity, now: u64) {
        (self.validity, self.issued_by, self.failures, self.problem) = (Some(validity), self.ordered_from, 0, None);
        self.pause = Wait::new(now, validity.lifetime() / 2);
    }

    pub(crate) fn make_due(&mut self) {
        (self.issued_by, self.ordered_from) = (0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 86_400;
    const START: u64 = 20_000 * DAY;

    /// The times of the orders within `span`, if each gets what `outcome` makes of its time.
    fn orders(span: u64, outcome: impl Fn(u64) -> Option<Validity>) -> Vec<u64> {
        let (mut status, mut now, mut times) = (Status::new("a.example"), START, Vec::new());
        while now < START + span {
            times.push(now - START);
            status.ordering(1, now);
            outcome(now).inspect(|&validity| status.issued(validity, now));
            now += status.wait(1, now).max(1);
        }
        times
    }

    fn ninety_days(from: u64) -> Option<Validity> {
        Some(Validity { from, until: from + 90 * DAY })
    }

    #[test]
    fn renewal_comes_with_a_third_of_the_life_left() {
        assert_eq!(orders(130 * DAY, ninety_days), [0, 60 * DAY, 120 * DAY]);
    }

    #[test]
    fn a_name_that_fails_is_tried_four_times_in_an_hour_and_then_daily() {
        assert_eq!(orders(3600, |_| None), [0, 20, 140, 860]);
        assert_eq!(orders(10 * DAY, |_| None).len(), 15);
    }

    #[test]
    fn a_clock_that_is_ahead_does_not_order_again_and_again() {
        assert_eq!(orders(30 * DAY, |now| ninety_days(now - 365 * DAY)), [0]);
    }

    #[test]
    fn the_authoritys_own_wait_is_kept_unless_the_authority_changes_or_the_clock_was_wrong() {
        let mut status = Status::new("a.example");
        status.ordering(1, START);
        status.failed("too many", 7 * DAY, START);
        assert_eq!([status.wait(1, START + DAY), status.wait(2, START), status.wait(1, START - DAY)], [6 * DAY, 0, 0]);
    }

    #[test]
    fn thousands_of_new_names_stay_within_the_accounts_limit() {
        let (mut budget, mut now, mut orders) = (Budget::default(), START, 0);
        while now < START + 3 * 3600 {
            budget.spend(now);
            (now, orders) = (now + budget.wait(now), orders + 1);
        }
        assert_eq!(orders, 279);
    }
}
