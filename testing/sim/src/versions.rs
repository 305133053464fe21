//! Requests that deal in versions, recorded for the judge. Bodies are those of [`crate::member`].

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cobble_judge::{Action, Value, Version, VersionAction};
use cobble_model::{
    Entry, Key, Kind, NodeId, PartitionId,
    lock::{Locked, Mode},
    reference::Reference,
    versions::head_and_number,
};
use cobble_objects::{
    Attributes, Bucket, Error, ListRequest, Objects, Removal, SCHEMA, Summary, Tag, VersionId, VersionPage, Versioning,
};
use cobble_table::replica::rows::{HEAD, Keyspace, key_of_head};

use crate::{
    Started, World,
    member::{is_whole, upload, value_of},
};

fn version(summary: &Summary) -> Version {
    Version { id: summary.version.to_string(), value: (!summary.is_marker).then(|| value_of(summary.etag)) }
}

/// The version in a row of heads, if it is a live one of an object or of its archive.
pub(crate) fn version_in(row: &Bytes, value: &Bytes) -> Option<VersionId> {
    let (key, entry) = (key_of_head(row)?, HEAD.decode(value).ok()?);
    let (history, _) = (SCHEMA.split_head)(&entry.head?, entry.stamp)?;
    Some(VersionId::Numbered(if key.kind() == Kind::ARCHIVED { head_and_number(&key)?.1 } else { history.current }))
}

/// The name of the register that a version's tags are.
fn tags_of(key: &str, id: VersionId) -> String {
    format!("tags of {key} {id}")
}

/// Also returns the keys at which a page ended, and another followed.
pub(crate) async fn list_all(
    objects: &Objects,
    bucket: &Bucket,
    limit: usize,
) -> Result<(Vec<(String, Summary)>, Vec<String>), Error> {
    let (mut request, mut after_version) = (ListRequest { limit, ..ListRequest::default() }, None);
    let (mut all, mut split) = (Vec::new(), Vec::new());
    loop {
        let VersionPage { page, next_version } = objects.list_versions(bucket, request.clone(), after_version).await?;
        all.extend(page.items.into_iter().map(|(key, version)| (key, version.summary)));
        let Some(next) = page.next else { return Ok((all, split)) };
        split.push(next.clone());
        (request.after, after_version) = (next, next_version);
    }
}

/// Like those in [`crate::member`], each request trusts the record of the bucket that it is given.
impl World {
    pub fn set_versioning(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        to: Versioning,
    ) -> impl Started<Arc<Bucket>> + use<> {
        let name = bucket.name.clone();
        self.as_member(node, move |objects| async move {
            objects.set_versioning(&*objects.current_bucket(&name).await?, to).await
        })
    }

    pub fn put_version(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<VersionId> + use<> {
        let value = self.record.lock().new_value();
        self.put_version_of(node, bucket, key, value)
    }

    /// A version whose body is in blocks that no other has.
    pub fn put_large_version(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<VersionId> + use<> {
        let mut values = std::iter::repeat_with(|| self.record.lock().new_value());
        self.put_version_of(node, bucket, key, values.find(|&it| crate::member::has_own_block(it)).unwrap_or_default())
    }

    fn put_version_of(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        key: &str,
        value: Value,
    ) -> impl Started<VersionId> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        self.as_member(node, move |objects| async move {
            let index = request.note_version(&key, VersionAction::FailedToMake(Some(value)));
            let failed = |_: &_| request.end_version(index, VersionAction::FailedToMake(Some(value)));
            let summary = upload(&objects, &bucket, &key, value, &Attributes::default()).await.inspect_err(failed)?;
            request.end_version(index, VersionAction::Made(version(&summary)));
            Ok(summary.version)
        })
    }

    /// A DELETE that names no version.
    pub fn put_marker(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<VersionId> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        self.as_member(node, |objects| async move {
            let index = request.note_version(&key, VersionAction::FailedToMake(None));
            let id = objects
                .delete_if(&bucket, &key, &Default::default())
                .await?
                .map_or(VersionId::Null, |marker| marker.version);
            request.end_version(index, VersionAction::Made(Version { id: id.to_string(), value: None }));
            Ok(id)
        })
    }

    pub fn delete_versions(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        key: &str,
        ids: &[VersionId],
    ) -> impl Started<Vec<Removal>> + use<> {
        let (request, bucket, key, ids) = (self.request_in(node, bucket), bucket.clone(), key.to_owned(), ids.to_vec());
        self.as_member(node, |objects| async move {
            let begin = |id: &VersionId| request.note_version(&key, VersionAction::FailedToDelete(id.to_string()));
            let indexes: Vec<_> = ids.iter().map(begin).collect();
            let always = Default::default();
            let versions: Vec<_> = ids.iter().map(|&id| (id, &always)).collect();
            let removals = objects.delete_versions(&bucket, &key, &versions).await?;
            for ((index, id), removal) in indexes.into_iter().zip(ids).zip(&removals) {
                match *removal {
                    Removal::Locked(Locked::Retained(retention)) if retention.mode == Mode::Governance => {
                        request.read_lock(&key, id, Some(retention))
                    }
                    Removal::Locked(_) | Removal::Kept => {}
                    Removal::Removed { .. } | Removal::Absent => request.read_lock(&key, id, None),
                }
                let action = match removal {
                    Removal::Removed { .. } => VersionAction::Deleted(id.to_string()),
                    Removal::Absent => VersionAction::Read(id.to_string(), None),
                    Removal::Locked(_) | Removal::Kept => VersionAction::Kept(id.to_string()),
                };
                request.end_version(index, action);
            }
            Ok(removals)
        })
    }

    /// Reads the version with this id, or else the current one, with its tags and its whole body.
    pub fn get_version(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        key: &str,
        id: Option<VersionId>,
    ) -> impl Started<Option<VersionId>> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        self.as_member(node, move |objects| async move {
            let object = objects.get_version(&bucket, &key, id).await?;
            let found = object.as_ref().map(|object| version(&object.summary));
            request.note_version(
                &key,
                match id {
                    Some(id) => VersionAction::Read(id.to_string(), found),
                    None => VersionAction::Current(found),
                },
            );
            if let Some(id) = id {
                request.read_lock(&key, id, object.as_ref().and_then(|it| it.attributes.lock.retention));
            }
            let Some(object) = object else { return Ok(None) };
            if object.summary.version != VersionId::Null {
                let tag = object.attributes.tags.first().and_then(|tag| tag.value.parse().ok());
                request.read(&tags_of(&key, object.summary.version), Action::Read(tag));
            }
            if !object.summary.is_marker && !is_whole(&objects, &object).await? {
                request.read(&key, Action::Torn);
            }
            Ok(Some(object.summary.version))
        })
    }

    /// Gives a version other than the null one a new tag.
    pub fn tag_version(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        key: &str,
        id: VersionId,
    ) -> impl Started<()> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        let value = self.record.lock().new_value();
        self.as_member(node, move |objects| async move {
            let object = objects.get_version(&bucket, &key, Some(id)).await?.ok_or(Error::NoSuchVersion)?;
            let change = |it: &mut Attributes| it.tags = vec![Tag { key: "tag".into(), value: value.to_string() }];
            let edit = objects.edit_version(&bucket, (&key, Some(id)), object, change);
            request.write(&tags_of(&key, id), Some(value), edit).await.map(drop)
        })
    }

    /// The versions of `keys`, which are all that the bucket has ever had, in pages of this size.
    pub fn list_versions(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        (keys, page): (&[&str], usize),
    ) -> impl Started<BTreeMap<String, Vec<VersionId>>> + use<> {
        let (request, bucket) = (self.request_in(node, bucket), bucket.clone());
        let mut found: BTreeMap<_, _> = keys.iter().map(|&key| (key.to_owned(), Vec::new())).collect();
        self.as_member(node, move |objects| async move {
            let (all, split) = list_all(&objects, &bucket, page).await?;
            for (key, summary) in all {
                found.get_mut(&key).expect("a listing shows a key that nobody wrote").push(summary);
            }
            for (key, summaries) in &found {
                let listed = if split.contains(key) { VersionAction::ListedInPages } else { VersionAction::Listed };
                request.note_version(key, listed(summaries.iter().map(version).collect()));
            }
            Ok(found.into_iter().map(|(key, all)| (key, all.iter().map(|it| it.version).collect())).collect())
        })
    }

    /// The versions on this node's disk, of any bucket, with the keys of their entries. The node need not run.
    pub fn versions_held_by(&self, node: NodeId) -> Vec<(Key, VersionId)> {
        let image = self.disk(node).image();
        let rows = image.rows.range(Keyspace::Heads.key(&[])..Bytes::from(vec![Keyspace::Heads as u8 + 1]));
        let version = |(row, value)| {
            let key = key_of_head(row).filter(|key| [Kind::OBJECT, Kind::ARCHIVED].contains(&key.kind()))?;
            Some((key, version_in(row, value)?))
        };
        rows.filter_map(version).collect()
    }

    /// The live entries of the bucket's present shards and the references for them, on one replica of each partition.
    pub async fn remains_of(&self, bucket: &Bucket) -> Vec<Key> {
        let mut remains = Vec::new();
        let soon = self
            .nodes()
            .into_iter()
            .filter(|&node| self.is_running(node))
            .map(|node| self.cluster(node).stamp_time().micros())
            .min()
            .unwrap_or(0)
            + 120_000_000;
        let is_ours = |key: &Key| key.bucket().is_some_and(|prefix| bucket.has_prefix(prefix));
        for partition in (0..self.setup().partitions).map(PartitionId) {
            let replica = self.layout().placements[usize::from(partition.0)].replicas[0];
            for (key, Entry { content, .. }) in self.entries(replica, partition).await {
                let Some(content) = content else { continue };
                // A deadline that wrong clocks have put further ahead keeps its block until the time has come.
                let claim = Reference::parse(&key, &content).map(|it| it.claim).filter(|it| it.deadline < soon);
                if is_ours(&key) || (key.kind() == Kind::REFERENCE && claim.is_some_and(|it| is_ours(&it.object))) {
                    remains.push(key);
                }
            }
        }
        remains
    }
}
