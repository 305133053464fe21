//! A replica as a witness of the [stamp clock](cobble_peers::StampClock): it keeps a reservation in the store, and answers
//! the gateways that cannot go by their own. Like the calendar, a reservation does not advance the log position.

use std::sync::Arc;

use cobble_host::{DiskError, Store};
use cobble_model::{Date, NodeId, mutation::rule, record};
use cobble_peers::{
    StampClock, TICK,
    rpc::{Refusal, Router},
};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{
    SyncPriority, Txn,
    calendar::PAUSE_AFTER_FAILURE,
    calls::{At, FAR_AHEAD, QuorumRequest, Voted},
    rows::{self, Keyspace},
};
use crate::Table;

record!(const RESERVATION: Date = "reservation of the stamp clock");
/// In [`Keyspace::Disk`].
const RESERVATION_ROW: &[u8] = b"reservation";

/// The vote says that the replica's stamp clock has passed this time for good, and where it stands.
#[derive(Serialize, Deserialize)]
pub(crate) struct Advance(pub Date);

impl QuorumRequest for Advance {
    const ID: u8 = 25;
    type Answer = Date;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(advance);
}

pub(crate) async fn load(store: &dyn Store, clock: &StampClock) -> Result<(), DiskError> {
    if let Some(time) = rows::get(store, Keyspace::Disk.key(&[RESERVATION_ROW]), RESERVATION).await? {
        clock.mark_reserved(time);
    }
    Ok(())
}

/// It is worked out in the writer's turn, so that no reservation replaces a later one.
fn reserve(txn: &mut Txn, clock: &StampClock) -> Option<Date> {
    clock.next_reservation().inspect(|time| txn.note(Keyspace::Disk.key(&[RESERVATION_ROW]), RESERVATION.encode(time)))
}

async fn advance(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, Advance(time)): At<Advance>,
) -> Result<Voted<Date>, Refusal> {
    let clock = table.peers.clock.stamps();
    let (reached, node) = (clock.advance_to(time).ok_or(Refusal::NotCounting)?, table.clone());
    let change = move |txn: &mut Txn| Ok(reserve(txn, node.peers.clock.stamps()));
    let Voted { incarnations, position, disk, answer } =
        table.vote_writing(gateway, (partition_epoch, SyncPriority::Now), Vec::new(), change).await?;
    answer.into_iter().for_each(|reserved| clock.mark_reserved(reserved));
    Ok(Voted { incarnations, position, disk, answer: reached })
}

impl Table {
    /// Release 0.3 left watermarks in the future when clocks went back, and no fast write can be finished below them. All
    /// partitions raise theirs together, so any will tell.
    fn pass_own_watermarks(&self) {
        let state = self.replica.state();
        let announced = state.own_partitions().next().map(|(own, _)| state.partition(own).watermarks.announced.time);
        let is_ahead = |time: &u64| time.saturating_sub(self.peers.now().micros()) > FAR_AHEAD;
        if let Some(time) = announced.filter(|time| is_ahead(time) && rule("stamp_clock_passes_own_watermarks")) {
            self.peers.clock.stamps().advance_to(Date::from_micros(time));
        }
    }
}

pub(crate) async fn keep_reserving(table: Arc<Table>) {
    let clock = table.peers.clock.stamps();
    loop {
        table.pass_own_watermarks();
        sleep(TICK).await;
        if clock.next_reservation().is_some() {
            let node = table.clone();
            match table.replica.update(Vec::new(), move |txn| reserve(txn, node.peers.clock.stamps())).await {
                Ok(reserved) => reserved.into_iter().for_each(|reserved| clock.mark_reserved(reserved)),
                Err(_) => sleep(PAUSE_AFTER_FAILURE).await,
            }
        }
    }
}
