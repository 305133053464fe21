//! One run of an export: the accounts, then the buckets, then the manifest.
//!
//! Meanwhile it writes **checkpoints**, which are manifests under another name. The next attempt at the same run goes on from
//! the last of them, and nothing else reads one.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_cluster::Cluster;
use cobble_import::{Error, Event, Fault, Reporter, Subject};
use cobble_model::{BucketId, mutation::rule};
use cobble_objects::Objects;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{
    Export, Manifest, Members, Result,
    accounts::LostAccounts,
    bucket::Exporter,
    evidence::was_never_here,
    files::Namer,
    format::{BucketRow, Stored, VersionRow},
    signature::{Signer, signature_name},
    tree::{Found, Known, Walk, Writer},
};

/// A small bucket's time goes on a few trips, one after another.
const BUCKETS_AT_ONCE: usize = 8;
/// How often a run looks for its files, and so one more than it writes again those that are missing.
const LOOKS: usize = 3;
const LOOKUPS_AT_ONCE: usize = 64;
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
    /// Go on although this cluster does not have all that the last run has. That gives up the `buckets` that it lacks.
    pub adopts: bool,
}

/// What all the buckets of one run share.
pub(crate) struct Run {
    pub cluster: Arc<Cluster>,
    pub objects: Arc<Objects>,
    pub reporter: Arc<Reporter>,
    pub export: Export,
    pub namer: Arc<Namer>,
    pub adopts: bool,
    began: Instant,
    catalog: Mutex<BTreeMap<String, BucketRow>>,
    pages_of_catalog: Known,
    /// Those of the buckets that it has written.
    owners: Mutex<HashSet<String>>,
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

/// After a disaster, the nightly job must not make what is left of a cluster the latest backup.
pub(crate) fn needs_adoption(cause: &str) -> Fault {
    Fault::Refused(format!("this export is left as it is, since {cause}; restore from it, and then add --adopt"))
}

/// The number of the next run, the checkpoint or the newest readable run that it goes on from, and all runs.
async fn start_of(export: &Export, request: &Request) -> Result<(u32, Option<Manifest>, Vec<u32>)> {
    let runs = export.runs().await?;
    let last = runs.last().copied();
    let mut base = export.checkpoint(last).await?;
    if let Some(accounts) = base.as_ref().and_then(|it| it.accounts.as_ref().filter(|stored| stored.pack.run == it.run))
        && export.misses_part_of(accounts).await?
    {
        base = None;
    }
    for &run in runs.iter().rev() {
        if base.is_some() {
            break;
        }
        base = match export.manifest(Some(run)).await {
            Err(Fault::Unfit(_)) if request.is_full && request.buckets.is_empty() => None,
            Err(Fault::Unfit(cause)) => return Err(Fault::Unfit(format!("{cause}; export everything with --full"))),
            read => Some(read?),
        };
    }
    Ok((last.unwrap_or(0).saturating_add(1), base, runs))
}

/// `None` if the run is not to be signed. With a new passphrase it cannot check its `base`, so the operator vouches for that.
async fn signer_for(export: &Export, request: &Request, base: &Manifest) -> Result<Option<Signer>> {
    let Some(passphrase) = &request.passphrase else { return Ok(None) };
    if base.run == 0 || request.adopts || request.is_new_passphrase || export.is_genuine(base, passphrase).await? {
        return Signer::new(passphrase, rand::random()).await.map(Some);
    }
    Ok(None)
}

async fn write(
    cluster: &Arc<Cluster>,
    objects: Arc<Objects>,
    export: Export,
    request: Request,
    reporter: Arc<Reporter>,
) -> Result<(), Error> {
    let founder = cluster.founder().to_string();
    let (number, base, runs) = start_of(&export, &request).await?;
    if base.is_none() && !runs.is_empty() && !request.adopts {
        return Err(needs_adoption("none of its runs can be read").into());
    }
    let base = base.unwrap_or_default();
    let is_foreign = !["", &founder].contains(&&*base.cluster);
    let mut manifest =
        Manifest { run: number, cluster: founder, began: Some(objects.now()), ended: None, ..base.clone() };
    let run = &Arc::new(Run {
        cluster: cluster.clone(),
        objects,
        reporter,
        export,
        namer: Namer::new(number),
        adopts: request.adopts,
        began: Instant::now(),
        catalog: Mutex::default(),
        pages_of_catalog: Known::default(),
        owners: Mutex::default(),
        has_news: false.into(),
    });
    run.load_catalog(&base, &runs, &request).await?;
    let (names, domains) = run.names(&request).await?;
    run.look_for_lost_buckets(is_foreign).await?;

    let saved =
        HashSet::<String>::from_iter(names.iter().filter_map(|it| Some(run.objects.known_bucket(it)?.owner.clone())));
    let earlier = base.accounts.as_ref().filter(|_| !request.is_new_passphrase);
    manifest.accounts = run.write_accounts(&request, earlier).await?.or(manifest.accounts);

    let signer = signer_for(&run.export, &request, &base).await?;

    let exporter = &Exporter::new(run, domains, &request);
    let mut due = Vec::from_iter(names.into_iter().map(|name| (name, HashSet::new())));
    for look in 1..=LOOKS {
        let export = |(name, missing)| exporter.export(name, missing);
        tokio::select! {
            biased;
            outcome = stream::iter(due).map(Ok).try_for_each_concurrent(BUCKETS_AT_ONCE, export) => outcome?,
            Err(fault) = run.keep_checkpoints(&manifest, signer.as_ref()) => return Err(fault.into()),
        }
        // A bucket may have passed to a member who is younger than the run.
        if look > 1 || !run.owners.lock().is_subset(&saved) {
            manifest.accounts = run.write_accounts(&request, earlier).await?.or(manifest.accounts);
        }
        due = run.buckets_with_missing_files().await?;
        let whole = Manifest { ended: Some(run.objects.now()), ..run.with_catalog(&manifest).await? };
        let is_there = (due.is_empty() && run.has_top_of(&whole).await?) || !rule("export_looks_for_its_files");
        if is_there && (if let Some(signer) = &signer { signer.sign(&run.export, &whole).await? } else { true }) {
            return Ok(run.export.commit(&whole).await?);
        }
        run.pages_of_catalog.clear();
    }
    Err(Fault::Refused("the export's store does not keep all that it is given; check it, and run this again".into())
        .into())
}

impl Run {
    pub(crate) async fn tell_skipped(&self, bucket: &str, cause: String) {
        self.reporter.tell(Event::Skipped(Subject { bucket: bucket.into(), cause, ..Subject::default() })).await;
    }

    pub(crate) fn edit_row<T>(&self, name: &str, edit: impl FnOnce(&mut BucketRow) -> T) -> T {
        let new = || BucketRow { name: name.into(), ..BucketRow::default() };
        edit(self.catalog.lock().entry(name.into()).or_insert_with(new))
    }

    pub(crate) fn note_owner(&self, id: &str) {
        self.owners.lock().insert(id.into());
    }

    pub(crate) fn remove_row(&self, name: &str) -> Option<BucketRow> {
        self.catalog.lock().remove(name)
    }

    /// So a kill loses a tenth of the work at most.
    pub(crate) fn pause_between_checkpoints(&self) -> Duration {
        (self.began.elapsed() / 20).clamp(CHECKPOINT_PAUSES[0], CHECKPOINT_PAUSES[1])
    }

    /// Adds the rows that it does not have yet, and returns what is wrong with each page that it has to pass over.
    async fn add_rows_of(&self, manifest: &Manifest) -> Result<Vec<String>> {
        let mut walk = Walk::<BucketRow>::new(&self.export, manifest.catalog.as_ref(), String::new());
        let mut gaps = Vec::new();
        walk.known = self.pages_of_catalog.clone();
        while let Some(found) = walk.next().await? {
            match found {
                Found::Row(mut row) => {
                    // A checkpoint's is of this very run.
                    row.whole.iter_mut().for_each(|it| it.run = it.run.or(manifest.ended.map(|_| manifest.run)));
                    self.catalog.lock().entry(row.name.clone()).or_insert(row);
                }
                Found::Gap { cause, .. } => gaps.push(cause),
            }
        }
        Ok(gaps)
    }

    /// Where the `base` is damaged, earlier `runs` tell which buckets the export has.
    async fn load_catalog(&self, base: &Manifest, runs: &[u32], request: &Request) -> Result<()> {
        let gaps = self.add_rows_of(base).await?;
        let Some(first) = gaps.first() else { return Ok(()) };
        if !request.buckets.is_empty() {
            return Err(Fault::Unfit(format!("{first}; export all buckets")));
        }
        let mut is_known = runs.is_empty() || self.adopts;
        for &run in runs.iter().rev().filter(|&&run| run < base.run) {
            let earlier = match self.export.manifest(Some(run)).await {
                Err(Fault::Unfit(_)) => continue,
                read => read?,
            };
            if self.add_rows_of(&earlier).await?.is_empty() {
                is_known = true;
                break;
            }
        }
        if !is_known {
            return Err(needs_adoption(&format!("its list of buckets cannot be read ({first})")));
        }
        for cause in gaps {
            self.tell_skipped("the list of buckets", format!("{cause}, so they are written again")).await;
        }
        Ok(())
    }

    /// The founder's id does not tell a cluster from one that was formed anew around the same machine, but the buckets do.
    async fn look_for_lost_buckets(&self, is_foreign: bool) -> Result<()> {
        let names = Vec::from_iter(self.catalog.lock().keys().cloned());
        let look = |name: String| async move {
            tokio::task::coop::consume_budget().await;
            let saved = self.edit_row(&name, |row| row.whole.as_ref().filter(|_| !row.awaits_restore())?.bucket())?;
            if self.objects.known_bucket(&name).is_some_and(|it| it.id == saved.id) {
                return None;
            }
            // Without a quorum it is not dropped either.
            let found = self.objects.last_bucket_named(&name).await.ok()?;
            found.as_ref().is_none_or(|it| it.id != saved.id).then(|| (name, was_never_here(&saved, found.as_ref())))
        };
        let others: Vec<_> =
            stream::iter(names).map(look).buffered(LOOKUPS_AT_ONCE).filter_map(std::future::ready).collect().await;
        let cause = match others.iter().find(|(_, is_lost)| *is_lost && rule("export_keeps_a_lost_bucket")) {
            _ if is_foreign => "another cluster has written it".into(),
            Some((name, _)) => format!("this cluster has no record of the bucket {name:?} that it has"),
            None => return Ok(()),
        };
        if !self.adopts {
            return Err(needs_adoption(&cause));
        }
        others.iter().for_each(|(name, _)| self.edit_row(name, BucketRow::await_restore));
        Ok(())
    }

    /// `None` without a passphrase.
    async fn write_accounts(&self, request: &Request, earlier: Option<&Stored>) -> Result<Option<Stored>, Error> {
        let Some(passphrase) = request.passphrase.clone() else { return Ok(None) };
        let quota = self.reporter.patiently(|| async { Ok(self.objects.default_quota().await?) }).await?;
        let members = Members::gather(self.objects.clone(), request.settings.clone(), quota).await?;
        let is_given_up = |row: &BucketRow| self.adopts && request.buckets.contains(&row.name);
        let lost = if self.catalog.lock().values().any(|row| row.awaits_restore() && !is_given_up(row)) {
            LostAccounts::Keep
        } else if self.adopts {
            LostAccounts::Drop
        } else {
            LostAccounts::Refuse
        };
        Ok(Some(self.export.write_members((members, passphrase), (earlier, lost), self).await?))
    }

    /// The buckets to look at, and the domains of each.
    async fn names(&self, request: &Request) -> Result<(BTreeSet<String>, BTreeMap<BucketId, Vec<String>>), Error> {
        let (objects, asked) = (self.objects.clone(), &request.buckets);
        let (mut names, domains) = crate::aside(move || {
            let mut domains = BTreeMap::<_, Vec<_>>::new();
            for host in objects.domains() {
                objects
                    .known_bucket_at(&host)
                    .into_iter()
                    .for_each(|it| domains.entry(it.id).or_default().push(host.clone()));
            }
            Ok((BTreeSet::from_iter(objects.buckets().iter().map(|it| it.name.clone())), domains))
        })
        .await?;
        if asked.is_empty() || self.adopts {
            names.extend(self.catalog.lock().keys().cloned());
        }
        if let Some(unknown) = asked.iter().find(|&name| !names.contains(name)) {
            return Err(Error::Refused(format!("there is no bucket {unknown:?}; `cobble bucket list` shows them")));
        }
        Ok((if asked.is_empty() { names } else { asked.iter().cloned().collect() }, domains))
    }

    /// Each with the numbers of those files. An unfinished tree that leads to one is dropped.
    async fn buckets_with_missing_files(&self) -> Result<Vec<(String, HashSet<u64>)>> {
        let names = Vec::from_iter(self.catalog.lock().keys().cloned());
        let look = |name: String| async move {
            tokio::task::coop::consume_budget().await;
            let (resume, root) =
                self.edit_row(&name, |it| (it.resume.clone(), it.whole.as_ref().and_then(|it| it.root.clone())));
            let (run, body_of) = (self.namer.run(), |row: VersionRow| row.body);
            if !self.export.missing_under((run, resume.as_ref()), body_of).await?.is_empty() {
                self.edit_row(&name, |row| row.resume = None);
            }
            Ok((name, self.export.missing_under((run, root.as_ref()), body_of).await?))
        };
        let all = stream::iter(names).map(look).buffer_unordered(BUCKETS_AT_ONCE);
        all.try_filter(|(_, missing)| std::future::ready(!missing.is_empty())).try_collect().await
    }

    /// Whether the accounts and the catalog are there.
    async fn has_top_of(&self, manifest: &Manifest) -> Result<bool> {
        if let Some(accounts) = manifest.accounts.as_ref().filter(|it| it.pack.run == manifest.run)
            && self.export.misses_part_of(accounts).await?
        {
            return Ok(false);
        }
        Ok(self.export.missing_under((manifest.run, manifest.catalog.as_ref()), |_: BucketRow| None).await?.is_empty())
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

    async fn keep_checkpoints(&self, manifest: &Manifest, signer: Option<&Signer>) -> Result<Infallible> {
        let mut signature = None;
        loop {
            sleep(self.pause_between_checkpoints()).await;
            if self.has_news.swap(false, Relaxed) {
                let checkpoint = self.with_catalog(manifest).await?;
                if let Some(signer) = signer
                    && !signer.sign(&self.export, &checkpoint).await?
                {
                    continue;
                }
                self.export.write_checkpoint(&checkpoint).await?;
                let name = signer.map(|_| signature_name(&checkpoint));
                if let Some(old) = std::mem::replace(&mut signature, name).filter(|it| Some(it) != signature.as_ref()) {
                    let _ = self.export.shelf.delete(&old).await;
                }
            }
        }
    }
}
