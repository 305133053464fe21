//! One run of an export as the source of an import. So a restore resumes, repeats and spares members' changes as any import does.

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use cobble_import::{
    Body, Cursor, Error, Event, Fault, Page, Request, Settings, Source, Subject, Summary, Version, names,
};
use cobble_model::id::short_hash;
use cobble_objects::{
    Acl, Attributes, Bucket, Document, Etag, Former, Import, ImportStage, Objects, Setting, Standing,
};
use futures::{StreamExt, future::BoxFuture, stream};
use tokio::sync::mpsc;

use crate::{
    Export, Manifest, Result,
    format::{BucketRow, VersionRow, Whole},
    tree::{Found, Walk, after},
};

/// Each page of the listing begins with a descent through the tree, which this many rows make up for.
const ROWS_IN_PAGE: usize = 4000;
pub(crate) const DOCUMENTS: [Document; 6] = {
    use Document::*;
    [Cors, Lifecycle, Policy, Tagging, Website, PublicAccessBlock]
};

pub(crate) struct Snapshot {
    pub export: Export,
    pub catalog: BTreeMap<String, BucketRow>,
    /// It lists only the keys that begin so.
    pub prefix: String,
    /// Whether its buckets have other names than they had. All in them is then private and unlocked.
    pub is_aside: bool,
    /// Whether it leaves out each key that has some of its versions in a damaged page. A later run could not put those
    /// beneath the others.
    pub lists_whole_keys: bool,
}

/// What to restore from.
pub struct Choice {
    pub export: Export,
    /// Otherwise the last.
    pub run: Option<u32>,
    /// Another name for the request's one bucket.
    pub new_name: Option<String>,
    /// With it, a run that it has not signed is refused.
    pub passphrase: Option<String>,
}

impl Snapshot {
    /// With what is wrong with each part of the catalog that it has to pass over.
    pub(crate) async fn open(export: Export, manifest: &Manifest) -> Result<(Self, Vec<String>)> {
        let mut walk = Walk::<BucketRow>::new(&export, manifest.catalog.as_ref(), String::new());
        let (mut catalog, mut gaps) = (BTreeMap::new(), Vec::new());
        while let Some(found) = walk.next().await? {
            match found {
                Found::Row(row) if row.whole.is_none() && row.lack.is_none() => {}
                Found::Row(row) => drop(catalog.insert(row.name.clone(), row)),
                Found::Gap { cause, .. } => gaps.push(cause),
            }
        }
        Ok((Self { export, catalog, prefix: String::new(), is_aside: false, lists_whole_keys: false }, gaps))
    }

    /// A mistyped key must not pass for one that needs nothing.
    async fn require(&self, bucket: &str, path: &str) -> Result<()> {
        let cause = match self.walk(bucket, path.into())?.next().await? {
            Some(Found::Gap { .. }) => return Ok(()),
            Some(Found::Row(row)) if names(path, &row.key) => {
                if self.is_aside || !row.marker || path.ends_with('/') {
                    return Ok(());
                }
                "had been deleted by then; choose an earlier --run, or get its old versions with --as"
            }
            _ => "is not in this run; end a folder with a slash, or choose another --run",
        };
        Err(Fault::Refused(format!("{path:?} {cause}")))
    }

    fn attributes_of(&self, row: &VersionRow) -> Attributes {
        let all = row.attributes();
        if self.is_aside { Attributes { acl: Acl::Private, lock: Default::default(), ..all } } else { all }
    }
}

/// `founder` is this cluster's.
pub fn restore(
    (objects, founder): (Arc<Objects>, String),
    Choice { export, run, new_name, passphrase }: Choice,
    mut request: Request,
    events: mpsc::Sender<Event>,
) -> BoxFuture<'static, Result<(), Error>> {
    Box::pin(async move {
        let manifest = export.manifest(run).await?;
        if let Some(passphrase) = passphrase {
            export.require_signature(&manifest, &passphrase).await?;
        }
        let (mut snapshot, gaps) = Snapshot::open(export, &manifest).await?;
        let is_last = snapshot.export.runs().await?.last() == Some(&manifest.run);
        (request.run, request.has_later_runs) = (manifest.run, !is_last);
        if gaps.is_empty()
            && request.buckets.is_empty()
            && (manifest.cluster != founder || snapshot.has_copies_in(&objects, manifest.run))
        {
            suspend_the_deleted(&objects, &snapshot, &request, &events).await?;
        }
        for cause in gaps {
            let subject = Subject { bucket: "the list of buckets".into(), cause, ..Subject::default() };
            let _ = events.send(Event::Skipped(subject)).await;
        }
        (snapshot.prefix, snapshot.is_aside) = (request.prefix().into(), new_name.is_some());
        snapshot.lists_whole_keys = !request.deletes_freely && !request.replaces;
        if let [bucket] = &mut request.buckets[..] {
            for path in &request.only {
                snapshot.require(bucket, path).await?;
            }
            if let Some(name) = new_name {
                snapshot.whole(bucket)?;
                snapshot.catalog = snapshot.catalog.remove(bucket).map(|row| (name.clone(), row)).into_iter().collect();
                *bucket = name;
            }
        }
        cobble_import::run(objects, Arc::new(snapshot), request, events).await
    })
}

impl Export {
    /// Whether another cluster has written this run. `founder` is this cluster's.
    pub async fn is_foreign(&self, manifest: &Manifest, (objects, founder): (&Objects, &str)) -> Result<bool> {
        if manifest.cluster != founder {
            return Ok(true);
        }
        let (snapshot, gaps) = Snapshot::open(self.clone(), manifest).await?;
        Ok(gaps.is_empty() && snapshot.has_copies_in(objects, manifest.run))
    }
}

/// Takes each bucket out of service that has come from this export, and that its cluster has deleted since.
async fn suspend_the_deleted(
    objects: &Objects,
    snapshot: &Snapshot,
    &Request { is_dry_run, run, has_later_runs, .. }: &Request,
    events: &mpsc::Sender<Event>,
) -> Result<(), Error> {
    // One that has come from a later run, or from an unknown one, may have been made after this.
    let is_earlier = |followed| !has_later_runs || (1..=run).contains(&followed);
    let follows = |it: &Import| it.stage == ImportStage::Open && it.run_of(snapshot.identity()).is_some_and(is_earlier);
    for bucket in objects.buckets() {
        if bucket.import.as_ref().is_some_and(follows)
            && bucket.standing == Standing::InService
            && snapshot.has_lost(&bucket).await
        {
            if !is_dry_run {
                objects.set_standing(&bucket, Standing::Suspended).await?;
            }
            let verb = if is_dry_run { "would suspend" } else { "suspended" };
            let rights = vec![format!("{verb} it, since the export no longer has it")];
            let _ =
                events.send(Event::Bucket(Summary { bucket: bucket.name.clone(), rights, ..Summary::default() })).await;
        }
    }
    Ok(())
}

fn unreadable() -> Fault {
    Fault::Unfit("the export has it in a form that this release cannot read".into())
}

fn row_of(version: &Version) -> Result<VersionRow> {
    let row: VersionRow = version.row.as_ref().and_then(|it| serde_json::from_slice(it).ok()).ok_or_else(unreadable)?;
    match &row.lack {
        Some(cause) => Err(Fault::Unfit(format!("the export could not read it from the cluster: {cause}"))),
        None => Ok(row),
    }
}

pub(crate) fn listed(row: VersionRow, has_versions: bool) -> (String, Version) {
    let text = serde_json::to_vec(&row).expect("rows have no map").into_boxed_slice();
    let VersionRow { key, id, modified, size, etag, marker, tags, acl, .. } = row;
    // An import takes tags in a listing for a sign that the version is private.
    let (id, tags) = (has_versions.then_some(id), (acl == Acl::Private).then_some(tags));
    (key, Version { id, modified, size, etag, is_marker: marker, tags, row: Some(text.into()) })
}

impl Snapshot {
    fn whole(&self, bucket: &str) -> Result<&Whole> {
        let row = self.catalog.get(bucket);
        row.and_then(|row| row.whole.as_ref()).ok_or_else(|| {
            Fault::Refused(match row.and_then(|row| row.lack.as_ref()) {
                Some(cause) => format!("the export could not read it from the cluster: {cause}"),
                None => "this run of the export has no such bucket; `cobble export --list` shows the others".into(),
            })
        })
    }

    /// Whether this `run` or an earlier one has brought a bucket that the cluster had never had. That tells a cluster which was
    /// formed anew around the same founder from the one that wrote the run.
    fn has_copies_in(&self, objects: &Objects, run: u32) -> bool {
        objects.buckets().iter().any(|bucket| {
            let followed = bucket.import.as_ref().and_then(|it| it.run_of(self.identity()));
            let is_of_another = |row: &BucketRow| {
                row.lack.is_none() && row.whole.as_ref().and_then(Whole::bucket).is_some_and(|it| it.id != bucket.id)
            };
            followed.is_some_and(|it| (1..=run).contains(&it))
                && bucket.is_first_of_its_name()
                && self.catalog.get(&bucket.name).is_none_or(is_of_another)
        })
    }

    /// Whether the run has no bucket of that name, or only one that was made later.
    async fn has_lost(&self, bucket: &Bucket) -> bool {
        let former = self.settings(&bucket.name).await.ok().and_then(|it| it.former);
        !self.catalog.contains_key(&bucket.name) || former.is_some_and(|it| it.record.created > bucket.created)
    }

    fn walk(&self, bucket: &str, from: String) -> Result<Walk<VersionRow>> {
        Ok(Walk::new(&self.export, self.whole(bucket)?.root.as_ref(), from))
    }
}

#[async_trait]
impl Source for Snapshot {
    fn identity(&self) -> u64 {
        let id = self.export.id.as_bytes();
        if self.is_aside { short_hash(&[id, b"aside"]) } else { short_hash(&[id]) }
    }

    async fn buckets(&self) -> Result<Vec<String>> {
        Ok(self.catalog.keys().cloned().collect())
    }

    async fn settings(&self, bucket: &str) -> Result<Settings> {
        let whole @ Whole { domains, run, .. } = self.whole(bucket)?;
        let record = whole.bucket().ok_or_else(unreadable)?;
        let former = Former { record, domains: domains.clone(), run: *run, is_aside: false };
        let former = if self.is_aside { former.set_aside(bucket) } else { former };
        let wanted = former.record.settings.clone();
        let lasting = [wanted.versioning.map(|_| Setting::Versioning), wanted.lock.map(|_| Setting::Lock)];
        let known = lasting.into_iter().flatten().chain([Setting::Quota]).chain(DOCUMENTS.map(Setting::Document));
        Ok(Settings { wanted, known: known.collect(), former: Some(former), ..Settings::default() })
    }

    async fn list(&self, bucket: &str, has_versions: bool, cursor: Cursor) -> Result<Page> {
        let mut walk = self.walk(bucket, cursor.first().map_or(self.prefix.clone(), |(_, key)| after(key)))?;
        let (mut page, mut last) = (Page { versions: Vec::new(), next: None, gaps: Vec::new() }, String::new());
        // The keys on either side of each gap.
        let mut edges = Vec::new();
        while let Some(found) = walk.next().await? {
            match found {
                Found::Row(row) if !row.key.starts_with(&self.prefix) => break,
                Found::Row(row) if page.versions.len() >= ROWS_IN_PAGE && row.key != last => {
                    page.next = Some(vec![("after", last)]);
                    break;
                }
                Found::Row(row) => {
                    last.clone_from(&row.key);
                    page.versions.push(listed(row, has_versions));
                }
                Found::Gap { cause, last: end } => {
                    page.gaps.push(cause);
                    edges.extend([std::mem::replace(&mut last, end.clone()), end]);
                }
            }
        }
        for key in edges.iter().filter(|_| self.lists_whole_keys) {
            match self.list_key(bucket, key, has_versions).await {
                Err(Fault::Unfit(_)) => page.versions.retain(|(of, _)| of != key),
                listed => drop(listed?),
            }
        }
        Ok(page)
    }

    async fn list_key(&self, bucket: &str, key: &str, has_versions: bool) -> Result<Vec<Version>> {
        let (mut walk, mut versions) = (self.walk(bucket, key.into())?, Vec::new());
        while let Some(row) = walk.next_of_key().await? {
            versions.push(listed(row, has_versions).1);
        }
        Ok(versions)
    }

    async fn has(&self, bucket: &str, key: &str, id: Option<&str>) -> Result<bool> {
        let mut walk = self.walk(bucket, key.into())?;
        while let Some(row) = walk.next_of_key().await? {
            match id {
                Some(id) if id != row.id => {}
                _ => return Ok(id.is_some() || !row.marker),
            }
        }
        Ok(false)
    }

    async fn attributes(&self, _: &str, _: &str, version: &Version) -> Result<Attributes> {
        Ok(self.attributes_of(&row_of(version)?))
    }

    async fn read(&self, _: &str, _: &str, version: &Version) -> Result<Body> {
        let row = row_of(version)?;
        let in_parts = row.parts.iter().try_fold(0, |sum, part| part.size.checked_add(sum));
        let adds_up = row.body.as_ref().map_or(0, |it| it.size) == row.size
            && (row.parts.is_empty() || in_parts == Some(row.size));
        let etag = Etag::parse(&row.etag).filter(|_| adds_up);
        let pieces = row.body.as_ref().map_or_else(|| stream::empty().boxed(), |stored| self.export.read(stored));
        Ok(Body {
            attributes: self.attributes_of(&row),
            etag: etag.ok_or_else(unreadable)?,
            loss: None,
            began: row.began,
            parts: row.parts,
            pieces,
        })
    }
}
