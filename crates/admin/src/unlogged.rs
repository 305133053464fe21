//! The urgent acts that the audit log does not have yet. Each lies in a file of this node, so that it outlasts a stop.
//!
//! Invariant: a file goes only once the log has its act. A node that stops between the two logs that act again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_objects::{Act, ActId, Log};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::Admin;

/// Changes that wait for the disk.
const MAX_WAITING: usize = 10_000;
/// A hung disk holds up an urgent act for this long.
const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub struct UnloggedAct {
    log: Log,
    act: Act,
}

pub(crate) enum Change {
    Save(u64, Box<UnloggedAct>, oneshot::Sender<()>),
    Remove(u64),
}

/// Changes the files in the order of its calls. Each act has a random number.
pub(crate) struct Unlogged(mpsc::Sender<Change>);

impl Unlogged {
    /// The receiver is for [`keep_files`].
    pub(crate) fn new() -> (Self, mpsc::Receiver<Change>) {
        let (sender, changes) = mpsc::channel(MAX_WAITING);
        (Self(sender), changes)
    }

    pub(crate) async fn save(&self, number: u64, log: Log, act: &Act) {
        let (done, is_done) = oneshot::channel();
        let _ = self.0.try_send(Change::Save(number, Box::new(UnloggedAct { log, act: act.clone() }), done));
        let _ = timeout(PATIENCE, is_done).await;
    }

    pub(crate) fn remove(&self, number: u64) {
        let _ = self.0.try_send(Change::Remove(number));
    }
}

pub(crate) async fn keep_files(admin: Arc<Admin>, mut changes: mpsc::Receiver<Change>) {
    let loader = admin.clone();
    let earlier = spawn_blocking(move || loader.machine.load_unlogged()).await.unwrap_or_default();
    let mut saved: BTreeSet<u64> = earlier.iter().map(|(number, _)| *number).collect();
    admin.cluster.spawn(log_earlier_acts(admin.clone(), earlier));
    while let Some(change) = changes.recv().await {
        let (number, act, _done) = match change {
            Change::Save(number, act, done) => {
                saved.insert(number);
                (number, Some(act), Some(done))
            }
            Change::Remove(number) if saved.remove(&number) => (number, None, None),
            Change::Remove(_) => continue,
        };
        let writer = admin.clone();
        let _ = spawn_blocking(move || writer.machine.save_unlogged(number, act.as_deref())).await;
    }
}

async fn log_earlier_acts(admin: Arc<Admin>, mut acts: Vec<(u64, UnloggedAct)>) {
    acts.sort_by_key(|(_, it)| it.act.time);
    for (number, UnloggedAct { log, act }) in acts {
        log_saved_act(&admin, number, log, None, &act).await;
    }
}

/// Tries for as long as the node runs, and then removes the act's file.
pub(crate) async fn log_saved_act(admin: &Admin, number: u64, log: Log, mut id: Option<ActId>, act: &Act) {
    while admin.cluster.layout().is_none() || admin.objects.log_act(log, &mut id, act).await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
    admin.unlogged.remove(number);
}
