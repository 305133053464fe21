//! A body that reaches its second replica by way of the first, so that it leaves the gateway's thin line once.
//!
//! The gateway still asks both replicas itself. The second only waits for the bytes that its request lacks, so the
//! write takes a triangle where it took a round trip, and nothing about the votes changes.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    Entry, Stamp,
    id::short_hash,
    mutation::{Limit, reached},
};
use cobble_peers::rpc::{Refusal, Router};
use futures::FutureExt;
use tokio::{sync::watch, time::timeout};

use super::calls::{BodyRoute, RelayedBody};
use crate::Table;

/// Up to 1 MiB. A body is of use for half a round trip.
const MAX_REMEMBERED: Limit = Limit::new(64, 2);
/// The longest detour, and a lost packet on it.
const LONGEST_WAIT: Duration = Duration::from_millis(600);

/// The latest that have arrived, the newest first.
pub(super) type Bodies = watch::Sender<VecDeque<(Stamp, Bytes)>>;

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, RelayedBody(stamp, body)| async move {
        table.replica.relayed.send_modify(|bodies| {
            bodies.truncate(MAX_REMEMBERED.get() - 1);
            bodies.push_front((stamp, body));
        });
        Ok(())
    });
}

/// Sends the entry's body on, or waits for it. Only if this succeeds is the entry whole.
pub(super) async fn follow(table: &Arc<Table>, entry: &mut Entry, route: BodyRoute) -> Result<(), Refusal> {
    let (stamp, Some(content)) = (entry.stamp, &mut entry.content) else { return Ok(()) };
    match route {
        BodyRoute::Direct => {}
        BodyRoute::RelayTo(to) => {
            table.peers.straggle(table.peers.call(to, &RelayedBody(stamp, content.body.clone())).map(drop));
        }
        BodyRoute::Relayed(hash) => {
            let mut bodies = table.replica.relayed.subscribe();
            let find = |bodies: &VecDeque<(Stamp, Bytes)>| {
                bodies
                    .iter()
                    .find(|(of, body)| *of == stamp && short_hash(&[body]) == hash)
                    .map(|(_, body)| body.clone())
            };
            let arrival = async { find(&*bodies.wait_for(|bodies| find(bodies).is_some()).await.ok()?) };
            content.body = timeout(LONGEST_WAIT, arrival).await.ok().flatten().ok_or(Refusal::NoBody)?;
            reached("body_relayed");
        }
    }
    Ok(())
}
