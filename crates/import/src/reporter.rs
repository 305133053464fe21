//! How a run keeps its caller informed, also while the cluster holds it up.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use cobble_model::id::short_hash;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{Error, Event, Progress, Result, Subject};

const PROGRESS_EVERY: Duration = Duration::from_millis(500);
/// How long one step waits for a cluster that has no quorum.
const PATIENCE: Duration = Duration::from_secs(15 * 60);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// A run remembers so many things that it has told of, in about 4 MB. It may tell of any others twice.
const MOST_REMEMBERED: usize = 250_000;

pub struct Reporter {
    events: mpsc::Sender<Event>,
    pub progress: Mutex<Progress>,
    told: Mutex<BTreeSet<u64>>,
}

impl Reporter {
    pub fn new(events: mpsc::Sender<Event>) -> Arc<Self> {
        Arc::new(Self { events, progress: Mutex::default(), told: Mutex::default() })
    }

    /// It drops repeats. So whoever looks at a key again tells all that they find, and nothing is left out by mistake.
    pub async fn tell(&self, event: Event) {
        if !matches!(&event, Event::Skipped(it) | Event::Kept(it) if self.has_told(it)) {
            let _ = self.events.send(event).await;
        }
    }

    fn has_told(&self, Subject { bucket, key, version, cause }: &Subject) -> bool {
        let digest = short_hash(&[format!("{bucket:?} {key:?} {version:?} {cause}").as_bytes()]);
        let mut told = self.told.lock();
        if told.len() < MOST_REMEMBERED { !told.insert(digest) } else { told.contains(&digest) }
    }

    pub async fn keep_telling_progress(&self) -> Infallible {
        loop {
            sleep(PROGRESS_EVERY).await;
            let progress = self.progress.lock().clone();
            self.tell(Event::Progress(progress)).await;
        }
    }

    /// Repeats `step` while the cluster is short of sites, busy or in its way.
    pub async fn patiently<T, F: Future<Output = Result<T>>>(&self, step: impl Fn() -> F) -> Result<T> {
        let (began, mut pause) = (Instant::now(), LONGEST_PAUSE / 64);
        loop {
            match step().await {
                Err(Error::Cluster(error)) if may_pass(&error) && began.elapsed() < PATIENCE => {
                    self.progress.lock().waits_for = Some(error.to_string());
                    sleep(pause).await;
                    self.progress.lock().waits_for = None;
                    pause = LONGEST_PAUSE.min(pause * 2);
                }
                outcome => return outcome,
            }
        }
    }
}

fn may_pass(error: &cobble_objects::Error) -> bool {
    use cobble_cluster::Error::{DiskFull, MissingBlock, NoLayout};
    use cobble_objects::Error::*;
    match error {
        Cluster(error) => !matches!(error, DiskFull | MissingBlock | NoLayout),
        _ => matches!(error, Contended | Conflict | ChangedTooOften | StillMoving | VersioningNeedsAllReplicas),
    }
}
