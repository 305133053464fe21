//! One run of an export: the accounts, then the buckets, then the manifest.
//!
//! Meanwhile it writes **checkpoints**, which are manifests under another name. The next attempt at the same run goes on from
//! the last of them, and nothing else reads one.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_cluster::Cluster;
use cobble_import::{Error, Event, Fault, Reporter, Subject};
use cobble_objects::Objects;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{
    Export, Manifest, Members, Result,
    bucket::Exporter,
    files::Namer,
    format::BucketRow,
    tree::{Found, Known, Walk, Writer},
};

/// A small bucket's time goes on a few trips, one after another.
const BUCKETS_AT_ONCE: usize = 8;
const CHECKPOINT_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];

#[derive(Default)]
pub struct Request {
    /// None means all. The others stay as the last run has them.
    pub buckets: Vec<String>,
    /// Without one, so do the accounts.
    pub passphrase: Option<String>,
    pub is_new_passphrase: bool,
    /// Those of the cluster.
    pub settings: BTreeMap<String, String>,
    /// Rely on no body or page that an earlier run has written for these buckets.
    pub is_full: bool,
    /// Go on although another cluster has written the last run.
    pub adopts: bool,
}

/// What all the buckets of one run share.
pub(crate) struct Run {
    pub objects: Arc<Objects>,
    pub reporter: Arc<Reporter>,
    pub export: Export,
    pub namer: Arc<Namer>,
    began: Instant,
    catalog: Mutex<BTreeMap<String, BucketRow>>,
    pages_of_catalog: Known,
    /// Whether a kill would lose work that a checkpoint can save.
    pub has_news: AtomicBool,
}

/// Tells `events` what it does, and waits for whoever reads them. It may be dropped at any point. The node must just have
/// [caught up](Cluster::catch_up), since only gossip lists all accounts and buckets.
pub fn run(
    (cluster, objects): (Arc<Cluster>, Arc<Objects>),
    export: Export,
    request: Request,
    events: mpsc::Sender<Event>,
) -> BoxFuture<'static, Result<(), Error>> {
    let reporter = Reporter::new(events);
    Box::pin(async move {
        tokio::select! {
            biased;
            outcome = write(&cluster, objects, export, request, reporter.clone()) => outcome,
            never = reporter.keep_telling_progress() => match never {},
        }
    })
}

/// The number of the next run, and what it goes on from.
async fn start_of(export: &Export, request: &Request, cluster: &str) -> Result<(u32, Manifest)> {
    let last = export.runs().await?.last().copied();
    let base = match (export.checkpoint(last).await?, last) {
        (Some(checkpoint), _) => checkpoint,
        (None, None) => Manifest::default(),
        (None, last) => match export.manifest(last).await {
            Err(Fault::Unfit(_)) if request.is_full && request.buckets.is_empty() => Manifest::default(),
            Err(Fault::Unfit(cause)) => return Err(Fault::Unfit(format!("{cause}; export everything with --full"))),
            read => read?,
        },
    };
    // After a disaster, the nightly job must not make the empty new cluster the latest backup.
    if !["", cluster].contains(&&*base.cluster) && !request.adopts {
        let advice = "another cluster has written this export; if this one has been restored from it, add --adopt";
        return Err(Fault::Refused(advice.into()));
    }
    Ok((last.unwrap_or(0).saturating_add(1), base))
}

async fn write(
    cluster: &Arc<Cluster>,
    objects: Arc<Objects>,
    export: Export,
    request: Request,
    reporter: Arc<Reporter>,
) -> Result<(), Error> {
    let founder = cluster.founder().to_string();
    let (number, base) = start_of(&export, &request, &founder).await?;
    let mut manifest =
        Manifest { run: number, cluster: founder, began: Some(objects.now()), ended: None, ..base.clone() };
    let mut walk = Walk::new(&export, base.catalog.as_ref(), String::new());
    let run = &Arc::new(Run {
        objects,
        reporter,
        export,
        namer: Namer::new(number),
        began: Instant::now(),
        catalog: Mutex::default(),
        pages_of_catalog: walk.known.clone(),
        has_news: false.into(),
    });
    run.load_catalog(&mut walk, &base, &request).await?;

    // Before the accounts, so that each has its owner among them.
    let (names, domains) = run.names(&request.buckets).await?;
    if let Some(passphrase) = request.passphrase {
        let quota = run.reporter.patiently(|| async { Ok(run.objects.default_quota().await?) }).await?;
        let members = Members::gather(run.objects.clone(), request.settings, quota).await?;
        let earlier = base.accounts.as_ref().filter(|_| !request.is_new_passphrase);
        manifest.accounts = Some(run.export.write_members((members, passphrase), earlier, &run.namer).await?);
    }

    let exporter = &Exporter::new(run, domains, request.is_full);
    let buckets = stream::iter(names).map(Ok).try_for_each_concurrent(BUCKETS_AT_ONCE, |name| exporter.export(name));
    tokio::select! {
        biased;
        outcome = buckets => outcome?,
        Err(fault) = run.keep_checkpoints(&manifest) => return Err(fault.into()),
    }
    let manifest = Manifest { ended: Some(run.objects.now()), ..run.with_catalog(&manifest).await? };
    Ok(run.export.commit(&manifest).await?)
}

impl Run {
    pub(crate) async fn tell_skipped(&self, bucket: &str, cause: String) {
        self.reporter.tell(Event::Skipped(Subject { bucket: bucket.into(), cause, ..Subject::default() })).await;
    }

    pub(crate) fn edit_row<T>(&self, name: &str, edit: impl FnOnce(&mut BucketRow) -> T) -> T {
        let new = || BucketRow { name: name.into(), ..BucketRow::default() };
        edit(self.catalog.lock().entry(name.into()).or_insert_with(new))
    }

    pub(crate) fn remove_row(&self, name: &str) -> Option<BucketRow> {
        self.catalog.lock().remove(name)
    }

    /// So a kill loses a tenth of the work at most.
    pub(crate) fn pause_between_checkpoints(&self) -> Duration {
        (self.began.elapsed() / 20).clamp(CHECKPOINT_PAUSES[0], CHECKPOINT_PAUSES[1])
    }

    async fn load_catalog(&self, walk: &mut Walk<BucketRow>, base: &Manifest, request: &Request) -> Result<()> {
        while let Some(found) = walk.next().await? {
            match found {
                Found::Row(mut row) => {
                    // A checkpoint's is of this very run.
                    row.whole.iter_mut().for_each(|it| it.run = it.run.or(base.ended.map(|_| base.run)));
                    self.catalog.lock().insert(row.name.clone(), row);
                }
                Found::Gap { cause, .. } if request.buckets.is_empty() => {
                    self.tell_skipped("the list of buckets", format!("{cause}, so they are written again")).await;
                }
                Found::Gap { cause, .. } => return Err(Fault::Unfit(format!("{cause}; export all buckets"))),
            }
        }
        Ok(())
    }

    /// The buckets to look at, and their domains. One that the last run had is dropped only once a quorum has said so.
    async fn names(&self, asked: &[String]) -> Result<(BTreeSet<String>, BTreeMap<String, Vec<String>>), Error> {
        let objects = self.objects.clone();
        let (mut names, domains) = crate::aside(move || {
            let mut domains = BTreeMap::<_, Vec<_>>::new();
            for host in objects.domains() {
                objects
                    .known_bucket_at(&host)
                    .into_iter()
                    .for_each(|it| domains.entry(it.name).or_default().push(host.clone()));
            }
            Ok((BTreeSet::from_iter(objects.buckets().iter().map(|it| it.name.clone())), domains))
        })
        .await?;
        if let Some(unknown) = asked.iter().find(|&name| !names.contains(name)) {
            return Err(Error::Refused(format!("there is no bucket {unknown:?}; `cobble bucket list` shows them")));
        }
        names.extend(self.catalog.lock().keys().cloned());
        Ok((if asked.is_empty() { names } else { asked.iter().cloned().collect() }, domains))
    }

    async fn with_catalog(&self, manifest: &Manifest) -> Result<Manifest> {
        let mut writer = Writer::new(&self.export, &self.namer, self.pages_of_catalog.clone());
        let mut manifest = Manifest { buckets: 0, versions: 0, bytes: 0, lacking: 0, ..manifest.clone() };
        let mut from = String::new();
        loop {
            let next = self.catalog.lock().range(from..).next().map(|(_, row)| row.clone());
            let Some(row) = next else { break };
            manifest.lacking += u64::from(row.lack.is_some());
            if let Some(whole) = &row.whole {
                manifest.buckets += 1;
                manifest.versions += whole.versions;
                manifest.bytes += whole.bytes;
                manifest.lacking += whole.lacking;
            }
            writer.push(&row).await?;
            tokio::task::coop::consume_budget().await;
            from = crate::tree::after(&row.name);
        }
        Ok(Manifest { catalog: writer.finish().await?, ..manifest })
    }

    async fn keep_checkpoints(&self, manifest: &Manifest) -> Result<Infallible> {
        loop {
            sleep(self.pause_between_checkpoints()).await;
            if self.has_news.swap(false, Relaxed) {
                self.export.write_checkpoint(&self.with_catalog(manifest).await?).await?;
            }
        }
    }
}
