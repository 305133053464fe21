//! A rate limit for each payer (the generic cell rate algorithm). Whoever is over it waits, and is refused only if the
//! wait would be long. When many are over it at once, each one's rate falls, so that their sum is bounded too.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Payer;

/// A payer who has been quiet may spend this much of their rate at once.
const BURST: Duration = Duration::from_secs(2);

const LONGEST_WAIT: Duration = Duration::from_secs(5);

const SWEEP_EVERY: Duration = Duration::from_millis(100);

pub(super) struct RateLimit {
    bytes_per_second: u64,
    payers_at_full_rate: usize,
    debts: Mutex<Debts>,
}

struct Debts {
    /// When each payer's rate will have covered all that they have spent.
    paid_at: HashMap<Payer, Instant>,
    swept: Instant,
    /// How many still owed something then, and how many have since spent enough to owe at the next sweep.
    debtors: usize,
}

impl RateLimit {
    pub(super) fn new(bytes_per_second: u64, payers_at_full_rate: usize) -> Self {
        let debts = Debts { paid_at: HashMap::new(), swept: Instant::now(), debtors: 0 };
        Self { bytes_per_second, payers_at_full_rate, debts: Mutex::new(debts) }
    }

    /// How long the payer must wait before spending `bytes`, or `None`, and no charge, if that is too long.
    pub(super) fn reserve(&self, payer: &Payer, bytes: u64, now: Instant) -> Option<Duration> {
        self.spend(payer, bytes, now, LONGEST_WAIT)
    }

    /// Spends `bytes`, however many, unless the payer's burst is used up already.
    pub(super) fn take_now(&self, payer: &Payer, bytes: u64, now: Instant) -> bool {
        self.spend(payer, 0, now, Duration::ZERO).inspect(|_| self.owe(payer, bytes, now)).is_some()
    }

    /// For bytes that are spent already. The payer's next requests wait for them.
    pub(super) fn owe(&self, payer: &Payer, bytes: u64, now: Instant) {
        self.spend(payer, bytes, now, Duration::MAX);
    }

    fn spend(&self, payer: &Payer, bytes: u64, now: Instant, longest_wait: Duration) -> Option<Duration> {
        let mut debts = self.debts.lock();
        if now >= debts.swept + SWEEP_EVERY {
            debts.paid_at.retain(|_, paid_at| *paid_at > now);
            (debts.swept, debts.debtors) = (now, debts.paid_at.len());
        }
        let crowding = (debts.debtors as f64 / self.payers_at_full_rate as f64).max(1.0);
        let cost = Duration::from_secs_f64(bytes as f64 * crowding / self.bytes_per_second as f64);
        let owed = debts.paid_at.get(payer).map_or(Duration::ZERO, |paid_at| paid_at.saturating_duration_since(now));
        let wait = Some((owed + cost).saturating_sub(BURST)).filter(|wait| *wait <= longest_wait)?;
        debts.debtors += usize::from(owed.is_zero() && cost >= SWEEP_EVERY);
        debts.paid_at.insert(payer.clone(), now + owed + cost);
        Some(wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn payer(number: u32) -> Payer {
        Payer::Member(number.to_string())
    }

    #[test]
    fn a_payer_gets_a_burst_then_waits_then_is_refused_and_others_feel_nothing() {
        let (limit, now) = (RateLimit::new(1000, 4), Instant::now());
        let waits: Vec<_> = (0..8).map(|_| limit.reserve(&payer(1), 1000, now).map(|wait| wait.as_secs())).collect();
        assert_eq!(waits, [Some(0), Some(0), Some(1), Some(2), Some(3), Some(4), Some(5), None]);
        assert_eq!(limit.reserve(&payer(2), 1000, now), Some(Duration::ZERO));
    }

    #[test]
    fn a_debt_of_any_size_is_paid_in_full() {
        let (limit, now) = (RateLimit::new(1000, 4), Instant::now());
        limit.owe(&payer(1), 100_000, now);
        let wait_after = |seconds| limit.reserve(&payer(1), 0, now + Duration::from_secs(seconds));
        assert_eq!([90, 95, 98].map(wait_after), [None, Some(Duration::from_secs(3)), Some(Duration::ZERO)]);
    }

    #[test]
    fn a_crowd_shares_a_few_payers_rate_and_a_light_payer_does_not_wait() {
        let (limit, start) = (RateLimit::new(1000, 4), Instant::now());
        let mut spent = 0;
        for second in 0..1000 {
            let now = start + Duration::from_secs(second);
            spent += (1..100).filter_map(|number| limit.reserve(&payer(number), 100, now)).count() * 100;
            assert_eq!(limit.reserve(&payer(0), 10, now), Some(Duration::ZERO));
        }
        assert!((3_500_000..4_500_000).contains(&spent), "{spent}");
    }
}
