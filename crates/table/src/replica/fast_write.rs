//! A replica's side of a write in one trip. The rules are in [`cobble_model::offer`].

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use cobble_model::{
    Epoch, Key, NodeId, Stamp,
    offer::{Standing, copy_is_pending, is_fresh, speaks_alone, trace, vouches},
};
use cobble_peers::{
    Result,
    rpc::{Refusal, Router},
};
use futures::FutureExt;
use parking_lot::Mutex;

use super::{
    Haste, Txn,
    calls::{Acknowledged, At, Confirm, Hint, Offer, Offered, PassOn, Read, Source, Store, Voted, Withdraw, Withdrawn},
    room,
    serve::{is_fenced, read, seal_of, take},
};
use crate::Table;

/// Over a minute of a node's share of the peak, in under 2 MiB. A writer needs its offer kept for a second or two.
const MAX_STANDINGS: usize = 16_384;
/// Readers beyond these get no word of an offer, and take their second trip.
const MAX_READERS: usize = 32;

/// What has become of the offers that this replica accepted lately.
#[derive(Default)]
pub(super) struct Standings(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    standings: BTreeMap<Stamp, Accepted>,
    oldest_first: VecDeque<Stamp>,
    withdrawals_forgotten: u64,
}

struct Accepted {
    standing: Standing,
    /// The last move in which this replica had joined the partition by then. `None` if it was about to.
    joined: Option<Epoch>,
    /// The seal in the writer's confirmation, once that has come.
    acknowledged: Option<u64>,
    left_out: Option<Hint>,
    /// The gateways that have read the offer before then.
    readers: Vec<NodeId>,
}

impl Standings {
    fn open(&self, offer: Stamp, joined: Option<Epoch>) {
        let mut recent = self.0.lock();
        recent.standings.insert(
            offer,
            Accepted { standing: Standing::Pending, joined, acknowledged: None, left_out: None, readers: Vec::new() },
        );
        recent.oldest_first.push_back(offer);
        if recent.oldest_first.len() > MAX_STANDINGS
            && let Some(oldest) = recent.oldest_first.pop_front()
            && recent.standings.remove(&oldest).is_some_and(|accepted| accepted.standing == Standing::Withdrawn)
        {
            recent.withdrawals_forgotten += 1;
        }
    }

    pub(super) fn settle(&self, offer: Stamp, outcome: Standing) -> Option<Standing> {
        let mut recent = self.0.lock();
        let standing = &mut recent.standings.get_mut(&offer)?.standing;
        standing.settle(outcome);
        Some(*standing)
    }

    /// Whether the offer came before this replica joined in that move.
    fn is_early(&self, offer: Stamp, joined: Epoch) -> bool {
        self.0.lock().standings.get(&offer).is_some_and(|accepted| accepted.joined != Some(joined))
    }

    /// Takes the writer's confirmation, and returns the readers that wait for it.
    fn acknowledge(&self, Confirm { offer, seal, left_out }: Confirm) -> Option<Vec<NodeId>> {
        let mut recent = self.0.lock();
        let accepted = recent.standings.get_mut(&offer)?;
        accepted.standing.settle(Standing::Confirmed);
        (accepted.acknowledged, accepted.left_out) = (Some(seal), left_out);
        Some(std::mem::take(&mut accepted.readers))
    }

    /// The replica that the writer sent no copy of its offer.
    pub(super) fn left_out(&self, offer: Stamp) -> Option<Hint> {
        self.0.lock().standings.get(&offer)?.left_out
    }

    /// The seal with which the writer has acknowledged an offer. If it has yet to, `reader` will be told.
    pub(super) fn acknowledged(&self, offer: Stamp, reader: NodeId) -> Option<u64> {
        let mut recent = self.0.lock();
        let Accepted { standing, acknowledged, readers, .. } = recent.standings.get_mut(&offer)?;
        if speaks_alone(*standing, acknowledged.is_some()) {
            return acknowledged.or(Some(0));
        }
        if readers.len() < MAX_READERS && !readers.contains(&reader) {
            readers.push(reader);
        }
        None
    }

    /// Tells whether this replica vouches for a stamp. Take it before reading the row: by the time that a slow read
    /// ends, its entry may have been withdrawn and the withdrawal forgotten.
    pub(super) fn voucher(&self) -> impl Fn(Stamp) -> bool {
        let forgotten = self.0.lock().withdrawals_forgotten;
        move |stamp| {
            !stamp.is_offered() || {
                let recent = self.0.lock();
                recent.withdrawals_forgotten == forgotten
                    && vouches(recent.standings.get(&stamp).map(|accepted| accepted.standing))
            }
        }
    }
}

impl Table {
    /// Comes before the merge of any entry that another replica has supplied, directly or through a gateway.
    pub(crate) fn expect_copy(&self, txn: &Txn, key: &Key, copy: Stamp) {
        if is_fresh(copy, self.peers.now()) && txn.state().has_joined(key.partition) && !is_fenced(txn, key, copy) {
            let (held, state) = (txn.held(key), txn.state().partition(key.partition));
            if copy_is_pending(copy, held.map(|held| held.stamp), &state.past_of(held)) {
                self.replica.standings.open(copy, Some(state.joined));
            }
        }
    }

    /// Whether a key that was last written at `held` takes an offer at `time`. Reading an entry between its offer and
    /// its confirmation costs extra trips, so a key that is written often is better off without offers.
    pub(crate) fn is_quiet(&self, held: Stamp, time: u64) -> bool {
        self.settings.quiet_after.is_some_and(|quiet| time.saturating_sub(held.time) > quiet.as_micros() as u64)
    }
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(offer);
    router.on(withdraw);
    router.on(pass_on);
    router.on(|table, _, confirm: Confirm| async move {
        for reader in table.replica.standings.acknowledge(confirm).unwrap_or_default() {
            table.peers.straggle(table.peers.call(reader, &Acknowledged(confirm)).map(drop));
        }
        Ok(())
    });
}

async fn offer(table: Arc<Table>, gateway: NodeId, At(seat, offer): At<Offer>) -> Result<Voted<Offered>, Refusal> {
    let Offer { name, entry, haste } = offer;
    let (key, node) = (seat.key(name), table.clone());
    room::admit(table.room(), &key, &entry)?;
    let keys = key.and_seal();
    let change = move |txn: &mut Txn| {
        let asked = node.asked(txn.held(&key), txn.state().partition(key.partition));
        let is_quiet = asked.held.is_none_or(|held| node.is_quiet(held, entry.stamp.time));
        let is_fenced = is_fenced(txn, &key, entry.stamp);
        if is_quiet && entry.stamp.time > asked.past_unknown.max(asked.announced) {
            let joined = txn.state().has_joined(key.partition).then_some(txn.state().partition(key.partition).joined);
            node.replica.standings.open(entry.stamp, joined);
            txn.merge(&key, &entry);
        } else if asked.held != Some(entry.stamp) {
            return Ok(Offered::Refused(asked));
        } else if is_fenced {
            return Err(Refusal::Fenced);
        }
        Ok(Offered::Taken { seal: seal_of(txn, &key) })
    };
    table.vote_writing(gateway, (seat, haste), keys, change).await
}

/// Whatever has replaced the offer here has a third copy of its own on the way.
async fn pass_on(table: Arc<Table>, _: NodeId, PassOn { seat, name, offer, to }: PassOn) -> Result<(), Refusal> {
    let whole = Read { name: name.clone(), want_content: true, cached: None, confirm: None, first: None };
    let held = read(table.clone(), table.peers.id(), At(seat, whole)).await.ok().and_then(|voted| voted.answer.entry());
    if let Some(entry) = held.filter(|entry| entry.stamp == offer) {
        table.peers.straggle(table.peers.call(to, &At(seat, Store { name, entry, source: Source::Spare })).map(drop));
    }
    Ok(())
}

async fn withdraw(
    table: Arc<Table>,
    gateway: NodeId,
    At(seat, Withdraw { name, offer, greater }): At<Withdraw>,
) -> Result<Voted<Withdrawn>, Refusal> {
    let (key, node) = (seat.key(name), table.clone());
    let keys = key.and_seal();
    let change = move |txn: &mut Txn| {
        let held = txn.held(&key).map(|held| held.stamp);
        let past = txn.state().partition(key.partition).past_of(txn.held(&key));
        node.expect_copy(txn, &key, greater.stamp);
        let seal = take(txn, &key, &greater)?;
        let standing = node.replica.standings.settle(offer, Standing::Withdrawn);
        tracing::debug!(%offer, ?standing, ?held, ?past, "an offer is withdrawn");
        let is_early = node.replica.standings.is_early(offer, txn.state().partition(key.partition).joined);
        let trace = trace(offer, standing, held, &past).given(is_early);
        Ok(Withdrawn { trace, is_fenced: is_fenced(txn, &key, offer), seal })
    };
    table.vote_writing(gateway, (seat, Haste::Now), keys, change).await
}
