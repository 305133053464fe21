//! Has this gateway's log of changes and its counts of traffic written to the disk.

use std::{io, sync::Arc, time::Duration};

use cobble_activity::{Change, Maker};
use cobble_objects::OwnChange;
use tokio::{task::spawn_blocking, time::timeout};

use crate::Admin;

/// What a crash may cost of the log. The kernel gathers several such writes into one for the disk.
const WRITE_EVERY: Duration = Duration::from_secs(5);

/// One round follows the other, so a stalled disk holds one thread.
pub(crate) async fn keep_written(admin: Arc<Admin>) {
    let mut was_failing = false;
    loop {
        let _ = timeout(WRITE_EVERY, admin.activity.changes.until_batch_is_full()).await;
        let outcome = admin.write_activity(false).await;
        if let Err(error) = &outcome
            && !was_failing
        {
            tracing::warn!("cannot write to meta/activity ({error}), so the log of changes waits in memory");
        }
        was_failing = outcome.is_err();
    }
}

impl Admin {
    pub(crate) async fn write_activity(&self, is_stopping: bool) -> io::Result<()> {
        // Clocks that have jumped ahead must not empty the log.
        let (activity, now) = (self.activity.clone(), self.cluster.times().earlier());
        let keep_for = self.front.names.settings().keep_changes_for;
        spawn_blocking(move || activity.tend(now, keep_for, is_stopping)).await?
    }

    pub(crate) fn note_own_change(&self, OwnChange { bucket, key, action, via, is_done }: OwnChange<'_>) {
        if !self.front.names.settings().keep_changes_for.is_zero() {
            let (time, (version, account, account_id, access_key_id, address, forwarded_for)) =
                (self.cluster.now(), Default::default());
            let change = Change {
                time,
                bucket,
                key,
                version,
                action,
                is_done,
                via,
                account,
                account_id,
                access_key_id,
                address,
                forwarded_for,
            };
            self.activity.changes.note(Maker::Cluster, change);
        }
    }
}
