//! Members who make, read, list and delete the versions of a few keys, in a bucket of their own.
//!
//! A version's value is the start of its MD5, which is all that a listing shows of it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cobble_judge::{Version, VersionAction};
use http::Method;

use super::connection::Head;
use parking_lot::Mutex;
use rand::Rng;
use serde::Deserialize;
use tokio::time::{Instant, sleep, sleep_until};

use super::body::{self, Body};
use super::client::Refused;
use super::{Answer, Client, Family, Key, Members, Micros, Request, SECOND, SETUP_PATIENCE};

/// Requests name one of this many of a key's newest versions, so that they meet each other.
const RECENT: usize = 4;

#[derive(Deserialize)]
struct Page {
    #[serde(rename = "$value")]
    items: Vec<Item>,
}

#[derive(Deserialize)]
enum Item {
    Version(Listed),
    DeleteMarker(Listed),
    NextVersionIdMarker(String),
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    version_id: String,
    e_tag: Option<String>,
}

fn id_in(head: &Head) -> Result<String> {
    head.version_id.clone().context("an answer has no version id")
}

impl Client {
    /// Without a body, it makes a delete marker.
    async fn make_version(&self, path: &str, body: Option<Bytes>) -> Result<VersionAction> {
        let (method, value) =
            (if body.is_some() { Method::PUT } else { Method::DELETE }, body.as_deref().map(body::etag));
        let head = self.send(method, path, "", body.unwrap_or_default(), |_| ()).await?;
        Ok(VersionAction::Made(Version { id: id_in(&head)?, value }))
    }

    async fn delete_version(&self, path: &str, id: &str) -> Result<VersionAction> {
        self.send(Method::DELETE, path, &format!("versionId={id}"), Bytes::new(), |_| ()).await?;
        Ok(VersionAction::Deleted(id.into()))
    }

    async fn read_version(&self, path: &str, id: Option<&str>) -> Result<VersionAction> {
        let (query, mut bytes) = (id.map(|id| format!("versionId={id}")).unwrap_or_default(), Vec::new());
        let found = match self.send(Method::GET, path, &query, Bytes::new(), |piece| bytes.extend(piece)).await {
            Ok(head) => Some(Version { id: id_in(&head)?, value: Some(body::etag(&bytes)) }),
            Err(error) => match error.downcast_ref::<Refused>() {
                Some(Refused { head, .. }) if head.is_delete_marker => Some(Version { id: id_in(head)?, value: None }),
                Some(Refused { code, .. }) if code == "NoSuchKey" || code == "NoSuchVersion" => None,
                _ => return Err(error),
            },
        };
        Ok(id.map_or(VersionAction::Current(found.clone()), |id| VersionAction::Read(id.into(), found)))
    }

    async fn list_versions(&self, bucket: &str, key: &str) -> Result<VersionAction> {
        let (key, mut versions, mut after) = (urlencoding::encode(key), Vec::new(), None::<String>);
        loop {
            let query = match after.take() {
                Some(id) => format!("key-marker={key}&prefix={key}&version-id-marker={id}&versions="),
                None => format!("prefix={key}&versions="),
            };
            let reply = self.exchange(Method::GET, &format!("/{bucket}"), &query, Bytes::new()).await?;
            for item in quick_xml::de::from_reader::<_, Page>(&reply[..])?.items {
                match item {
                    Item::Version(Listed { version_id, e_tag }) | Item::DeleteMarker(Listed { version_id, e_tag }) => {
                        let value =
                            e_tag.map(|etag| u64::from_str_radix(etag.trim_matches('"').get(..16).unwrap_or(""), 16));
                        versions.push(Version { id: version_id, value: value.transpose()? });
                    }
                    Item::NextVersionIdMarker(id) => after = Some(id),
                    Item::Other => {}
                }
            }
            if after.is_none() {
                return Ok(VersionAction::Listed(versions));
            }
        }
    }
}

impl Members {
    fn versioned_keys(&self) -> impl Iterator<Item = Key> + use<> {
        (0..self.plan.scenario.load.versioned_keys).map(|number| Key { family: Family::Versioned, number })
    }

    pub(super) async fn make_versioned_bucket(&self) -> Result<()> {
        let Some(key) = self.versioned_keys().next().filter(|_| self.sender.site + self.sender.part == 0) else {
            return Ok(());
        };
        let (client, path) = (self.client(0, key), format!("/{}", self.plan.bucket_of(key)));
        let (enabled, deadline) = (
            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
            Instant::now() + SETUP_PATIENCE,
        );
        loop {
            let made = async {
                client.put(&path, Bytes::new()).await?;
                client.exchange(Method::PUT, &path, "versioning=", enabled.into()).await
            };
            let Err(error) = made.await else { return Ok(()) };
            ensure!(Instant::now() < deadline, "cannot enable versioning: {error:#}");
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// This sender's share of the requests, at even steps through all phases that are not preparation.
    pub(super) async fn use_versions(self: Arc<Self>) {
        let (scenario, keys) = (&self.plan.scenario, Vec::from_iter(self.versioned_keys()));
        let per_s = scenario.load.versioned_per_s / self.plan.senders().count() as f64;
        let known: Arc<Vec<Mutex<Vec<String>>>> = Arc::new(keys.iter().map(|_| Mutex::default()).collect());
        let (phase, mut in_flight) = (rand::random::<f64>(), tokio::task::JoinSet::new());
        let times = (0..).map(|count| ((f64::from(count) + phase) / per_s * SECOND as f64) as Micros);
        for due in times.take_while(|&due| !keys.is_empty() && scenario.phase_at(due).is_some()) {
            sleep_until(self.start + Duration::from_micros(due)).await;
            let (members, known, index) = (self.clone(), known.clone(), rand::rng().random_range(0..keys.len()));
            let key = keys[index];
            in_flight.spawn(async move { members.use_version(due, key, &known[index]).await });
        }
        in_flight.join_all().await;
    }

    /// `known` holds the ids that this sender has learned, the newest last.
    async fn use_version(&self, due: Micros, key: Key, known: &Mutex<Vec<String>>) {
        let (path, [choice, back]) = (&self.plan.path_of(key), [10, RECENT].map(|of| rand::rng().random_range(0..of)));
        let id = known.lock().iter().rev().nth(back).cloned();
        let answer = |action: &VersionAction| Answer::Versions(action.clone());
        let done = match (choice, id.as_deref()) {
            (0..=2, _) => {
                let size = self.plan.scenario.load.size_of(key);
                let bytes = (choice > 0).then(|| Body { version: rand::random(), size }.whole());
                let request = Request::MakeVersion(bytes.as_deref().map(body::etag));
                self.call(
                    due,
                    key,
                    size,
                    request,
                    |node| self.client(node, key).make_version(path, bytes.clone()),
                    answer,
                )
                .await
            }
            (3..=4, Some(id)) => {
                let Ok(number) = u128::from_str_radix(id, 16) else { return };
                let delete = |node| self.client(node, key).delete_version(path, id);
                self.call(due, key, 0, Request::DeleteVersion(number), delete, answer).await
            }
            (3..=8, id) => {
                let read = |node| self.client(node, key).read_version(path, id.filter(|_| choice < 8));
                self.call(due, key, 0, Request::Get, read, answer).await
            }
            _ => self.list_versions(due, key).await,
        };
        match done {
            Some(VersionAction::Made(version)) => known.lock().push(version.id),
            // Those that are deleted but stay known are read again.
            Some(VersionAction::Listed(versions)) if back == 0 => {
                *known.lock() = versions.into_iter().take(RECENT).rev().map(|version| version.id).collect();
            }
            _ => {}
        }
    }

    async fn list_versions(&self, due: Micros, key: Key) -> Option<VersionAction> {
        let (bucket, name) = (self.plan.bucket_of(key), key.name());
        let list = |node| self.client(node, key).list_versions(&bucket, &name);
        self.call(due, key, 0, Request::List, list, |action| Answer::Versions(action.clone())).await
    }

    /// Lists and reads every version, so that a lost one shows.
    pub(super) async fn sweep_versions(&self) {
        let ours = self.versioned_keys().skip(self.sender.site).step_by(self.plan.topology.sites());
        let sweep = async |key| {
            let Some(VersionAction::Listed(versions)) = self.list_versions(self.now(), key).await else { return };
            let path = &self.plan.path_of(key);
            for Version { id, .. } in &versions {
                let read = |node| self.client(node, key).read_version(path, Some(id));
                self.call(self.now(), key, 0, Request::Get, read, |action| Answer::Versions(action.clone())).await;
            }
        };
        futures::future::join_all(self.sender.turns(ours).map(sweep)).await;
    }
}
