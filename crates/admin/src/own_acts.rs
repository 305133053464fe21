//! What the cluster does by itself, in the audit log.
//!
//! No such act waits for the log. The node that has done one logs it afterwards, or keeps it [on its disk](crate::unlogged)
//! while the log is out of reach.

use std::{sync::Arc, time::Duration};

use cobble_objects::{Act, Log, Outcome};
use tokio::{sync::Semaphore, time::timeout};

use crate::{Admin, unlogged};

/// For the log, before the act goes to the disk.
const PATIENCE: Duration = Duration::from_secs(1);
static WAITING: Semaphore = Semaphore::const_new(10_000);

impl Admin {
    pub(crate) fn record_own_act(self: Arc<Self>, action: &'static str, subject: String, reason: &'static str) {
        let Ok(turn) = WAITING.try_acquire() else {
            return tracing::warn!("the audit log does not have: {action} {subject}");
        };
        let act = Act {
            time: self.cluster.now(),
            operator: "(the cluster)".into(),
            node: self.name_in_the_log(),
            action: action.into(),
            subject,
            reason: reason.into(),
            outcome: Outcome::Done,
        };
        let (cluster, delays_a_stop) = (self.cluster.clone(), self.unsaved_acts.clone().try_read_owned());
        cluster.spawn(async move {
            let (mut id, number, _turn) = (None, self.cluster.random(), turn);
            if !matches!(timeout(PATIENCE, self.objects.log_act(Log::Cluster, &mut id, &act)).await, Ok(Ok(()))) {
                self.unlogged.save(number, Log::Cluster, &act).await;
                drop(delays_a_stop);
                unlogged::log_saved_act(&self, number, Log::Cluster, id, &act).await;
            }
        });
    }
}
