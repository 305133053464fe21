//! Another store for imports to copy, and the comparison of the two.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cobble_import::{Body, Cursor, Event, Fault, Page, Request, Settings, Source, Version};
use cobble_model::{Date, NodeId};
use cobble_objects::{Attributes, Bucket, BucketSettings, Error, Etag, Objects, Setting, Tag, Versioning};
use futures::{StreamExt, TryStreamExt, future::join, stream};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::{Started, World};

const PAGE: usize = 5;
/// Each way.
const LATENCY: Duration = Duration::from_millis(20);

/// It has one bucket, under any name. Its versions are numbered in one series, which gives each its date and its bytes.
#[derive(Default)]
pub struct OtherStore {
    pub versioning: Mutex<Option<Versioning>>,
    /// Newest first.
    keys: Mutex<BTreeMap<String, Vec<Version>>>,
    made: AtomicU64,
    /// How many bodies it has been asked for.
    pub reads: AtomicU64,
    /// Its listings leave out this key.
    pub hidden: Mutex<Option<String>>,
    /// Its listings fail after their first page.
    pub breaks_listings: Mutex<bool>,
    /// Its listings of versions leave out this key, unless they are of that key alone.
    pub overlooked: Mutex<Option<String>>,
    /// Those listings show this key's versions twice.
    pub repeated: Mutex<Option<String>>,
    /// It refuses a request about a key if this says so.
    pub refuses: Mutex<Option<Box<Refuser>>>,
    /// Its bucket's, but for versioning.
    pub settings: Mutex<BucketSettings>,
}

type Refuser = dyn FnMut() -> bool + Send;

/// A version as a client sees it: its id, date, tags and bytes.
type Shown = (String, Date, Vec<Tag>, Option<Bytes>);

fn bytes_of(version: &Version) -> Bytes {
    version.etag.bytes().cycle().take(version.size as usize).collect()
}

/// What a listing shows of a key's versions.
fn listed(mut all: Vec<Version>, has_versions: bool) -> Vec<Version> {
    if !has_versions {
        all.truncate(all.first().is_some_and(|it| !it.is_marker).into());
    }
    let id_of = |it: &Version| has_versions.then(|| it.id.clone().unwrap_or("null".into()));
    all.into_iter().map(|it| Version { id: id_of(&it), ..it }).collect()
}

impl OtherStore {
    pub fn new(versioning: Option<Versioning>) -> Arc<Self> {
        Arc::new(Self { versioning: versioning.into(), ..Self::default() })
    }

    /// Without a `size` it deletes, as S3 does.
    pub fn put(&self, key: &str, size: Option<u64>) {
        let (number, versioning) = (self.made.fetch_add(1, Relaxed) + 1, *self.versioning.lock());
        let id = (versioning == Some(Versioning::Enabled)).then(|| format!("v{number}"));
        let mut keys = self.keys.lock();
        let versions = keys.entry(key.into()).or_default();
        versions.retain(|it| id.is_some() || it.id.is_some());
        let (modified, etag, tags) = (Date::from_seconds(number), format!("{number:032x}"), Some(Vec::new()));
        if size.is_some() || versioning.is_some() {
            versions.insert(
                0,
                Version { id, modified, size: size.unwrap_or(0), etag, is_marker: size.is_none(), tags, row: None },
            );
        }
    }

    /// Removes the version that has so many newer ones, if there is one.
    pub fn remove(&self, key: &str, newer: usize) {
        self.keys.lock().get_mut(key).filter(|it| newer < it.len()).map(|it| it.remove(newer));
    }

    /// The same for giving it a new tag.
    pub fn retag(&self, key: &str, newer: usize) {
        let tag = Tag { key: "number".into(), value: self.made.fetch_add(1, Relaxed).to_string() };
        if let Some(version) = self.keys.lock().get_mut(key).and_then(|it| it.get_mut(newer)).filter(|it| !it.is_marker)
        {
            version.tags = Some(vec![tag]);
        }
    }

    pub fn keys(&self) -> Vec<String> {
        self.keys.lock().keys().cloned().collect()
    }

    pub fn shown(&self, key: &str) -> Vec<Shown> {
        let show = |it: Version| {
            let bytes = (!it.is_marker).then(|| bytes_of(&it));
            (it.id.unwrap_or("null".into()), it.modified, it.tags.unwrap_or_default(), bytes)
        };
        self.keys.lock().get(key).cloned().unwrap_or_default().into_iter().map(show).collect()
    }

    fn admit(&self) -> Result<(), Fault> {
        let refuses = self.refuses.lock().as_mut().is_some_and(|refuses| refuses());
        if refuses { Err(Fault::Refused("it refused".into())) } else { Ok(()) }
    }

    /// What it holds halfway through the call.
    async fn find(&self, key: &str, id: Option<&str>) -> Result<Option<Version>, Fault> {
        sleep(LATENCY).await;
        self.admit()?;
        let is_it = |it: &&Version| id.map_or(!it.is_marker, |id| it.id.as_deref().unwrap_or("null") == id);
        let candidates = if id.is_some() { usize::MAX } else { 1 };
        let found = self.keys.lock().get(key).and_then(|all| all.iter().take(candidates).find(is_it).cloned());
        sleep(LATENCY).await;
        Ok(found)
    }
}

#[async_trait]
impl Source for OtherStore {
    fn identity(&self) -> u64 {
        1
    }

    async fn buckets(&self) -> Result<Vec<String>, Fault> {
        Err(Fault::Refused("name the bucket".into()))
    }

    async fn settings(&self, _: &str) -> Result<Settings, Fault> {
        let mut settings = Settings { wanted: self.settings.lock().clone(), ..Settings::default() };
        settings.known.extend(settings.wanted.documents.keys().copied().map(Setting::Document));
        settings.wanted.versioning = *self.versioning.lock();
        settings.known.extend(settings.wanted.versioning.map(|_| Setting::Versioning));
        Ok(settings)
    }

    async fn list(&self, _: &str, has_versions: bool, cursor: Cursor) -> Result<Page, Fault> {
        sleep(LATENCY).await;
        let after = cursor.first().map(|(_, key)| key);
        if after.is_some() && *self.breaks_listings.lock() {
            return Err(Fault::Refused("its listing broke".into()));
        }
        let (keys, hidden) = (self.keys.lock().clone(), self.hidden.lock().clone());
        let page = keys.into_iter().filter(|(key, _)| Some(key) > after && Some(key) != hidden.as_ref()).take(PAGE);
        let page = Vec::from_iter(page);
        let next = page.get(PAGE - 1).map(|(key, _)| vec![("after", key.clone())]);
        let mut versions = Vec::new();
        for (key, all) in page {
            let is_it = |odd: &Mutex<Option<String>>| has_versions && odd.lock().as_ref() == Some(&key);
            let times = if is_it(&self.overlooked) { 0 } else { 1 + usize::from(is_it(&self.repeated)) };
            let rows = vec![listed(all, has_versions); times].concat();
            versions.extend(rows.into_iter().map(|it| (key.clone(), it)));
        }
        Ok(Page { versions, next, gaps: Vec::new() })
    }

    async fn list_key(&self, _: &str, key: &str, has_versions: bool) -> Result<Vec<Version>, Fault> {
        sleep(LATENCY).await;
        self.admit()?;
        let all = self.keys.lock().get(key).cloned().filter(|_| self.hidden.lock().as_deref() != Some(key));
        sleep(LATENCY).await;
        Ok(listed(all.unwrap_or_default(), has_versions))
    }

    async fn has(&self, _: &str, key: &str, id: Option<&str>) -> Result<bool, Fault> {
        Ok(self.find(key, id).await?.is_some())
    }

    async fn attributes(&self, _: &str, key: &str, version: &Version) -> Result<Attributes, Fault> {
        let found = self.find(key, version.id.as_deref()).await?.ok_or(Fault::Gone)?;
        let attributes = Attributes { tags: found.tags.unwrap_or_default(), ..Attributes::default() };
        (found.etag == version.etag).then_some(attributes).ok_or(Fault::Changed)
    }

    async fn read(&self, bucket: &str, key: &str, version: &Version) -> Result<Body, Fault> {
        self.reads.fetch_add(1, Relaxed);
        let (attributes, size) = (self.attributes(bucket, key, version).await?, version.size);
        let parts = if size % 2 == 1 { vec![size / 2, size - size / 2] } else { Vec::new() };
        let etag = Etag { digest: u128::from(version.modified.seconds()).to_be_bytes(), parts: parts.len() as u16 };
        Ok(Body::new(attributes, etag, &parts, stream::iter([Ok(bytes_of(version))]).boxed()))
    }
}

async fn shown(objects: Arc<Objects>, bucket: Arc<Bucket>, key: String) -> Result<Vec<Shown>, Error> {
    let mut shown = Vec::new();
    for listed in objects.versions_of(&bucket, &key, usize::MAX, |_| true).await? {
        let object = objects.get_version(&bucket, &key, Some(listed.id())).await?.ok_or(Error::NoSuchVersion)?;
        let pieces: Vec<_> = objects.body(&object, 0..listed.size).try_collect().await?;
        let bytes = (!listed.is_marker).then(|| pieces.concat().into());
        shown.push((listed.id().to_string(), listed.last_modified(), object.attributes.tags, bytes));
    }
    Ok(shown)
}

impl World {
    /// Imports the bucket with consent to any deletion, and gives the events other than progress.
    pub fn import(&self, node: NodeId, store: &Arc<OtherStore>, bucket: &str) -> impl Started<Vec<Event>> + use<> {
        self.import_for(Duration::from_hours(1), node, store, bucket)
    }

    /// The same, but the importer is killed after this long.
    pub fn import_for(
        &self,
        life: Duration,
        node: NodeId,
        store: &Arc<OtherStore>,
        bucket: &str,
    ) -> impl Started<Vec<Event>> + use<> {
        let buckets = vec![bucket.to_owned()];
        let request = Request { owner: Some("member".into()), buckets, deletes_freely: true, ..Request::default() };
        self.import_as(life, node, store.clone(), request)
    }

    /// The same for any source and request.
    pub fn import_as(
        &self,
        life: Duration,
        node: NodeId,
        store: Arc<dyn Source>,
        request: Request,
    ) -> impl Started<Vec<Event>> + use<> {
        let world = self.clone();
        self.on(node, move |_| {
            let (sender, mut receiver) = mpsc::channel(1);
            let run = timeout(life, cobble_import::run(world.objects(node), store, request, sender));
            let told = stream::poll_fn(move |context| receiver.poll_recv(context));
            async move {
                let (outcome, mut events) = join(run, told.collect::<Vec<_>>()).await;
                events.retain(|event| !matches!(event, Event::Progress(_)));
                events.extend(outcome.map(|it| Event::End { error: it.err().map(|error| error.to_string()) }));
                Ok::<_, Error>(events)
            }
        })
    }

    /// The versions of a key, newest first, each fetched by the id that a listing shows.
    pub fn shown(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<Vec<Shown>> + use<> {
        let (bucket, key) = (bucket.clone(), key.to_owned());
        self.as_member(node, |objects| shown(objects, bucket, key))
    }

    /// The record in force.
    pub async fn bucket_named(&self, name: &'static str) -> Arc<Bucket> {
        let find = || self.as_member(self.dice().pick(&self.nodes()), async move |it| it.current_bucket(name).await);
        self.until_ok(async || find().await.map_err(|error| error.to_string())).await
    }
}
