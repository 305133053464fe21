//! Copies buckets from another store, and on each later run what has changed there.
//!
//! | Module | Its part |
//! |---|---|
//! | `source` | what is asked of the other store |
//! | `listing` | both stores' keys, side by side and in order |
//! | `doubts` | asks again about a key whose listing contradicts itself or the source |
//! | `plan` | the steps that make one key as it is in the source. It is pure |
//! | `review` | drops the steps that a trace or the source itself speaks against |
//! | `sink` | takes the steps |
//! | `cover` | hides a key whose newest version is missing |
//! | `settings` | closes the bucket before the copying, and opens it once it is whole |
//! | `tie` | what the bucket here is to the source, and so what needs consent |
//! | `log` | puts each step into the log of changes |
//! | `owners` | who is to own and share a new bucket, by the imported accounts' claims |
//! | `reporter` | tells of events and progress, and waits for a cluster that is in the way |
//! | `bucket` | a **survey** of one bucket, which changes nothing |
//! | `copying` | what follows a survey, as far as it has consent |
//!
//! A run keeps no state of its own: each imported version's [origin](cobble_objects::Origin) says what has been done. So a run
//! may be killed at any point, and several may work on one bucket. `docs/internals/protocols/import.md` says why that
//! is safe.
//!
//! An export runs the listing and the reporter the other way, and a restore is an import whose source is an export.
//!
//! This crate touches no socket and no clock but tokio's, so the simulator runs it.

// The future of a batch holds that of every protocol below it.
#![recursion_limit = "256"]

mod bucket;
mod copying;
mod cover;
mod doubts;
pub mod listing;
mod log;
mod owners;
mod plan;
mod report;
mod reporter;
mod review;
mod settings;
mod sink;
mod source;
mod tie;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, atomic::AtomicUsize},
};

use cobble_model::{id::short_hash, mutation::Limit};
use cobble_objects::{Format, Objects};
use futures::{
    StreamExt,
    channel::mpsc::unbounded,
    future::{BoxFuture, join},
    stream,
};
pub use owners::{Claimant, Owners};
pub use report::{Counts, Event, Progress, Subject, Summary};
pub use reporter::Reporter;
pub use source::{Address, Body, Cursor, Fault, Page, Settings, Source, Version};
use tokio::sync::{Semaphore, mpsc};

use crate::bucket::Survey;

/// A small bucket's time goes on a dozen trips, one after another.
const BUCKETS_AT_ONCE: usize = 8;
/// The bytes that surveys keep for the copying, which spares it a second listing. That is about 50,000 versions.
const REMEMBERED: Limit = Limit::new(32 << 20, 2000);
/// In KiB: what bodies may take that have left the source and are not yet blocks.
const BODY_MEMORY: usize = 64 << 10;
/// A small object takes four trips, so at 120 ms these make 2,000 a second. Each takes about 60 kB meanwhile.
const KEYS_AT_ONCE: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct Request {
    /// The id of the account that is to own the buckets. Without one, they must exist, or claims must tell.
    pub owner: Option<String>,
    /// None means all.
    pub buckets: Vec<String>,
    pub is_dry_run: bool,
    /// Also fill a bucket whose name an imported and since deleted one had.
    pub again: bool,
    /// Take only the keys of this part, counted from 0, of so many.
    pub part: Option<(u32, u32)>,
    /// Take only these keys, and all under those that end in a slash. None means all.
    pub only: Vec<String>,
    /// Put back each object that differs from an export's or is missing, whatever members have done, and change nothing else.
    pub replaces: bool,
    /// The number of the export's run, or 0 for a live store.
    pub run: u32,
    pub has_later_runs: bool,
    /// Consent to whatever needs it.
    pub deletes_freely: bool,
    /// Take a body that does not match its ETag, if two reads of it agree.
    pub etags_are_not_md5: bool,
    /// The number of changes that an operator has agreed to, by bucket.
    pub agreed_deletions: BTreeMap<String, u64>,
    /// Whether claims are about this source. Unless told, they are taken to be while no bucket has come from another.
    pub grants: Option<bool>,
}

/// What ends the work on a bucket, or a whole run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Source(#[from] Fault),
    #[error(transparent)]
    Cluster(#[from] cobble_objects::Error),
    #[error("{0}")]
    Refused(String),
}

type Result<T, E = Error> = std::result::Result<T, E>;

/// What all the buckets of one run share.
struct Run {
    objects: Arc<Objects>,
    source: Arc<dyn Source>,
    request: Request,
    reporter: Arc<Reporter>,
    remembered: AtomicUsize,
    body_memory: Semaphore,
    keys: Semaphore,
    known: OnceLock<owners::Known>,
}

/// Tells `events` what it does, and waits for whoever reads them. It may be dropped at any point.
pub fn run(
    objects: Arc<Objects>,
    source: Arc<dyn Source>,
    request: Request,
    events: mpsc::Sender<Event>,
) -> BoxFuture<'static, Result<()>> {
    // So callers' crates do not compile it again.
    Box::pin(import(objects, source, request, events))
}

async fn import(
    objects: Arc<Objects>,
    source: Arc<dyn Source>,
    request: Request,
    events: mpsc::Sender<Event>,
) -> Result<()> {
    objects.require_format(Format::RELEASE_0_6)?;
    let mut names = if request.buckets.is_empty() { source.buckets().await? } else { request.buckets.clone() };
    names.sort();
    names.dedup();
    let (reporter, (remembered, known)) = (Reporter::new(events), Default::default());
    let [body_memory, keys] = [BODY_MEMORY, KEYS_AT_ONCE].map(Semaphore::new);
    let run = &Arc::new(Run { objects, source, request, reporter, remembered, body_memory, keys, known });
    // Surveys go ahead, so that the whole of the work is known early.
    let (surveyed, surveys) = unbounded();
    let survey_all = async move {
        let surveys = stream::iter(names).map(|name| Survey::take(run.clone(), name)).buffer_unordered(BUCKETS_AT_ONCE);
        let _ = surveys.filter_map(async |survey| survey.map(Ok)).forward(surveyed).await;
        run.reporter.progress.lock().is_surveyed = true;
    };
    let copy_all = surveys.for_each_concurrent(BUCKETS_AT_ONCE, Survey::carry_out);
    tokio::select! {
        biased;
        _ = join(survey_all, copy_all) => Ok(()),
        never = run.reporter.keep_telling_progress() => match never {},
    }
}

/// Whether one of [`Request::only`] stands for this key.
pub fn names(path: &str, key: &str) -> bool {
    key == path || (path.ends_with('/') && key.starts_with(path))
}

impl Request {
    /// What all the keys that are meant begin with.
    pub fn prefix(&self) -> &str {
        let mut prefix = self.only.first().map_or("", |it| it);
        while !self.only.iter().all(|it| it.starts_with(prefix)) {
            prefix = &prefix[..prefix.floor_char_boundary(prefix.len() - 1)];
        }
        prefix
    }
}

impl Run {
    fn is_in_part(&self, key: &str) -> bool {
        let Request { part, only, .. } = &self.request;
        part.is_none_or(|(part, of)| short_hash(&[key.as_bytes()]) % u64::from(of) == u64::from(part))
            && (only.is_empty() || only.iter().any(|path| names(path, key)))
    }
}
