//! Finding out whether a write fits, where the running counts [cannot tell](crate::buckets::usage).
//!
//! Invariant: a write that would fit by the lower bound is called too large only after a walk that began after it did. Without
//! one it gets an error that asks for a retry.

use std::{sync::Arc, time::Duration};

use cobble_cluster::{Error::Overloaded, bulk::in_bulk};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until, timeout_at},
};

use super::{BURST, QuotaLimit, TIME_PER_SHARD, estimate::Charge};
use crate::{Census, Objects, Result, Usage};

/// One gateway walks 1,000 entries a second for one quota on average, which is about 100 kB.
const TIME_PER_ENTRY: Duration = Duration::from_millis(1);
/// A longer walk gives way to members' requests.
const SHORT_WALK: u64 = 10_000;

#[derive(Default)]
pub(super) struct LastWalk {
    /// Of the last that succeeded.
    began: Option<Instant>,
    paid_at: Option<Instant>,
}

/// By how much the upper bound lay above the last walk. It stays so during these moves, so later counts need no walk.
#[derive(Default)]
pub(super) struct Overlap {
    moves: u64,
    charge: Charge,
}

impl Overlap {
    /// What a count amounts to. A walk can only lower it, and not below its lower bound.
    pub(super) fn charge(&mut self, census: &Census, walked: Option<Usage>) -> Charge {
        let [least, charged, most] = [census.least, census.charged, census.most].map(Charge::from);
        match walked {
            Some(walked) => *self = Self { moves: census.moves, charge: most.minus(walked.into()) },
            None if census.moves == 0 || census.moves != self.moves => *self = Self::default(),
            None => {}
        }
        most.minus(self.charge).combine(charged, u64::min).combine(least, u64::max)
    }
}

impl Objects {
    /// Corrects the estimate by a walk that began after `asked`. The walk outlasts the deadline, so that a retry gains by it.
    pub(super) async fn walk_for(
        self: &Arc<Self>,
        limit: &QuotaLimit,
        asked: Instant,
        deadline: Instant,
    ) -> Result<()> {
        let (objects, limit, (done, ended)) = (self.clone(), limit.clone(), oneshot::channel());
        self.cluster.spawn(async move { _ = done.send(objects.walk_in_turn(&limit, asked, deadline).await) });
        timeout_at(deadline, ended).await.ok().and_then(Result::ok).ok_or(Overloaded)?
    }

    async fn walk_in_turn(&self, limit: &QuotaLimit, asked: Instant, deadline: Instant) -> Result<()> {
        let mut last = timeout_at(deadline, limit.book.walking.lock()).await.map_err(|_| Overloaded)?;
        if last.began > Some(asked) {
            return Ok(());
        }
        match last.paid_at.and_then(|paid_at| paid_at.checked_sub(BURST)) {
            Some(turn) if turn > deadline => return Err(Overloaded.into()),
            Some(turn) => sleep_until(turn).await,
            None => {}
        }
        let (began, buckets) = (Instant::now(), self.buckets_under(&limit.holder).await?);
        let census = self.count(&buckets).await?;
        let (entries, shards) =
            (census.entries_to_walk(), buckets.iter().map(|it| it.shards().len() as u32).sum::<u32>());
        let cost = TIME_PER_SHARD * shards + TIME_PER_ENTRY * entries.try_into().unwrap_or(u32::MAX);
        last.paid_at = Some(last.paid_at.map_or(began, |paid_at| paid_at.max(began)) + cost);
        let walk = Box::pin(self.walk(&census));
        let walked = if entries > SHORT_WALK { in_bulk(walk).await } else { walk.await }?;
        self.recount(limit, &mut *limit.book.counting.lock().await, Some(walked)).await?;
        last.began = Some(began);
        Ok(())
    }
}
