//! A replica's side of a write in one trip. The rules are in [`cobble_model::offer`].

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use cobble_model::{
    NodeId, Stamp,
    offer::{Standing, trace, vouches},
};
use parking_lot::Mutex;

use super::{
    Haste, Txn,
    calls::{At, Confirm, Offer, Offered, Voted, Withdraw, Withdrawn},
    serve::{is_fenced, seal_of, take},
};
use crate::{
    Cluster,
    rpc::{Refusal, Router},
};

/// Over a minute of a node's share of the peak, in about 1 MiB. A writer needs its offer kept for a second or two.
const MAX_STANDINGS: usize = 16_384;

/// What has become of the offers that this replica accepted lately.
#[derive(Default)]
pub(super) struct Standings(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    standings: BTreeMap<Stamp, Standing>,
    oldest_first: VecDeque<Stamp>,
    withdrawals_forgotten: u64,
}

impl Standings {
    fn open(&self, offer: Stamp) {
        let mut recent = self.0.lock();
        recent.standings.insert(offer, Standing::Pending);
        recent.oldest_first.push_back(offer);
        if recent.oldest_first.len() > MAX_STANDINGS
            && let Some(oldest) = recent.oldest_first.pop_front()
            && recent.standings.remove(&oldest) == Some(Standing::Withdrawn)
        {
            recent.withdrawals_forgotten += 1;
        }
    }

    pub(super) fn settle(&self, offer: Stamp, outcome: Standing) -> Option<Standing> {
        let mut recent = self.0.lock();
        let standing = recent.standings.get_mut(&offer)?;
        standing.settle(outcome);
        Some(*standing)
    }

    /// Tells whether this replica vouches for a stamp. Take it before reading the row: by the time that a slow read
    /// ends, its entry may have been withdrawn and the withdrawal forgotten.
    pub(super) fn voucher(&self) -> impl Fn(Stamp) -> bool {
        let forgotten = self.0.lock().withdrawals_forgotten;
        move |stamp| {
            !stamp.is_offered() || {
                let recent = self.0.lock();
                recent.withdrawals_forgotten == forgotten && vouches(recent.standings.get(&stamp).copied())
            }
        }
    }
}

pub(super) fn routes(router: &mut Router) {
    router.on(offer);
    router.on(withdraw);
    router.on(|cluster, _, Confirm(offer)| async move {
        cluster.replica.standings.settle(offer, Standing::Confirmed);
        Ok(())
    });
}

async fn offer(cluster: Arc<Cluster>, gateway: NodeId, At(seat, offer): At<Offer>) -> Result<Voted<Offered>, Refusal> {
    let Offer { name, entry, haste } = offer;
    let (key, node) = (seat.key(name), cluster.clone());
    let keys = key.and_seal();
    let change = move |txn: &mut Txn| {
        let asked = node.asked(txn.held(&key), txn.state().partition(key.partition));
        let is_quiet = asked.held.is_none_or(|held| node.is_quiet(held, entry.stamp.time));
        let is_fenced = is_fenced(txn, &key, entry.stamp);
        if is_quiet && entry.stamp.time > asked.past_unknown.max(asked.announced) {
            node.replica.standings.open(entry.stamp);
            txn.merge(&key, &entry);
        } else if asked.held != Some(entry.stamp) {
            return Ok(Offered::Refused(asked));
        } else if is_fenced {
            return Err(Refusal::Fenced);
        }
        Ok(Offered::Taken { seal: seal_of(txn, &key) })
    };
    cluster.vote_writing(gateway, (seat, haste), keys, change).await
}

async fn withdraw(
    cluster: Arc<Cluster>,
    gateway: NodeId,
    At(seat, Withdraw { name, offer, greater }): At<Withdraw>,
) -> Result<Voted<Withdrawn>, Refusal> {
    let (key, node) = (seat.key(name), cluster.clone());
    let keys = key.and_seal();
    let change = move |txn: &mut Txn| {
        let held = txn.held(&key).map(|held| held.stamp);
        let past = txn.state().partition(key.partition).past_of(txn.held(&key));
        let seal = take(txn, &key, &greater)?;
        let standing = node.replica.standings.settle(offer, Standing::Withdrawn);
        tracing::debug!(%offer, ?standing, ?held, ?past, "an offer is withdrawn");
        Ok(Withdrawn { trace: trace(offer, standing, held, &past), is_fenced: is_fenced(txn, &key, offer), seal })
    };
    cluster.vote_writing(gateway, (seat, Haste::Now), keys, change).await
}
