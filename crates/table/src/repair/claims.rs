//! Which source each partition is being repaired from, so that no entry is fetched from both.
//!
//! A source that [outpaces](super::paces) the holder of a claim takes it away. The holder is then asked for no
//! further page. Claims only save traffic: merging from two sources at once is safe.

use std::{collections::BTreeMap, time::Duration};

use cobble_model::{NodeId, PartitionId, mutation::rule};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{Repair, paces::Stint};

/// How often a source that waits for a claim compares its pace with the holder's.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Claims(Mutex<BTreeMap<PartitionId, Holder>>);

struct Holder {
    stint: Stint,
    /// A source that has taken the claim away keeps it for one stint, to show its own pace.
    safe_until: Instant,
    is_lost: watch::Sender<bool>,
}

/// Dropping it frees the partition.
pub(super) struct Claim(watch::Receiver<bool>);

impl Claim {
    pub(super) fn is_lost(&self) -> bool {
        *self.0.borrow()
    }
}

impl Repair {
    pub(super) fn try_claim(&self, partition: PartitionId, source: NodeId) -> Option<Claim> {
        let (mut holders, stint, mut safe_until) = (self.claims.0.lock(), self.paces.begin(source), Instant::now());
        let holder = holders.get_mut(&partition).filter(|it| !it.is_lost.is_closed() && rule("one_source_at_a_time"));
        if let Some(holder) = holder {
            // Utter silence may be this node's own line, and ends by the time limit of a call.
            if self.paces.has_delivered(&holder.stint) {
                self.paces.measure(&mut holder.stint);
            }
            if Instant::now() < holder.safe_until || !self.paces.outpaces(source, holder.stint.source) {
                return None;
            }
            holder.is_lost.send_replace(true);
            safe_until += stint.length;
        }
        let (is_lost, claim) = watch::channel(false);
        holders.insert(partition, Holder { stint, safe_until, is_lost });
        Some(Claim(claim))
    }

    /// Takes a partition for one pull. It does not wait for a heavy one, since there are others to get on with.
    pub(super) async fn claim(&self, partition: PartitionId, source: NodeId, is_heavy: bool) -> Option<Claim> {
        loop {
            let claim = self.try_claim(partition, source);
            if claim.is_some() || is_heavy {
                return claim;
            }
            let held = self.claims.0.lock().get(&partition)?.is_lost.clone();
            let _ = timeout(LOOK_EVERY, held.closed()).await;
        }
    }
}
