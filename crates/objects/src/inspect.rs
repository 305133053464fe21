//! This node's own object entries, for comparing replicas. It repairs nothing, and asks other nodes only for the
//! pages of a long block list, and whether they have the blocks that are not this node's to hold.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use cobble_model::{BlockRef, BucketId, Content, Entry, Key, Kind, PartitionId};
use data_encoding::HEXLOWER;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Bucket, Error, Object, Objects, Result,
    schema::{
        body, names,
        object::{Data, Manifest},
        table::Table,
    },
};

/// Objects whose blocks are asked for at once. A page of 1,000 then takes 16 round trips.
const AT_ONCE: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct InspectedEntry {
    /// Its name, or its id after a `#` if it was deleted some time ago.
    pub bucket: String,
    pub key: String,
    pub stamp: String,
    pub deleted: bool,
    /// The object's blocks that this node should hold and does not, or that none of their holders can read.
    pub blocks_missing: usize,
}

pub struct Inspected {
    pub entries: Vec<InspectedEntry>,
    /// Where the next page starts.
    pub next: Option<Bytes>,
}

/// Buckets' names by the prefixes of their sets of shards, which never change. Filled only by inspections.
#[derive(Default)]
pub(crate) struct BucketNames(Mutex<BTreeMap<BucketId, String>>);

/// The blocks that an entry of an object or an old version names itself. Of a long list, those are only its pages.
pub fn blocks_named_in(key: &Key, content: &Content) -> Vec<BlockRef> {
    let is_version = [Kind::OBJECT, names::ARCHIVED].contains(&key.kind());
    match is_version.then(|| body::decode(&content.body).ok()?.1).flatten().as_deref() {
        Some(Manifest { blocks: Table::Rows(blocks), .. }) => blocks.clone(),
        Some(Manifest { blocks, .. }) => blocks.pages().iter().map(|page| page.block).collect(),
        None => Vec::new(),
    }
}

impl Objects {
    /// A page of one partition's object entries. The first page starts from no bytes.
    pub async fn inspect(&self, partition: PartitionId, from: Bytes, limit: usize) -> Result<Inspected> {
        let from = from.max(Bytes::from_static(&[Kind::OBJECT.0]));
        let mut rows = self.cluster.local_entries(partition, from, limit).await?;
        rows.retain(|(key, _)| key.kind() == Kind::OBJECT);
        let next = rows.last().map(|(key, _)| [&key.name[..], &[0]].concat().into());
        let inspect = |(key, entry): (Key, Entry)| async move {
            let (id, stamp) = (key.bucket().unwrap_or(BucketId([0; 8])), entry.stamp.to_string());
            let object = Object::decode(key.clone(), entry)?;
            let blocks_missing = match object.as_ref().map(|object| &object.data) {
                Some(Data::Blocks(manifest)) => self.blocks_missing(manifest).await,
                _ => 0,
            };
            let (bucket, key) = (self.bucket_name(id), names::parse_object(&key.name)?);
            Ok::<_, Error>(InspectedEntry { bucket, key, stamp, deleted: object.is_none(), blocks_missing })
        };
        let entries = stream::iter(rows).map(inspect).buffered(AT_ONCE).try_collect().await?;
        Ok(Inspected { entries, next })
    }

    /// What this node cannot prove the newest version of, in words. Each line stands for a key or a range of keys.
    pub fn unproven(&self, limit: usize) -> Vec<String> {
        let unproven = self.cluster.unproven();
        let ranges = unproven.iter().flat_map(|(&partition, names)| names.iter().map(move |range| (partition, range)));
        let describe = |(partition, Range { start, end }): (PartitionId, Range<Bytes>)| {
            let is_one = end.strip_suffix(&[0]) == Some(&start);
            let [first, end] = [start, end].map(|name| self.describe(&Key { partition, name }));
            if is_one { first } else { format!("{first} to {end} in partition {}", partition.0) }
        };
        ranges.take(limit).map(describe).collect()
    }

    /// Some of the objects with a block that no node can read, in words.
    pub fn lost(&self, limit: usize) -> Vec<String> {
        self.cluster.lost_objects().iter().take(limit).map(|key| self.describe(key)).collect()
    }

    fn describe(&self, key: &Key) -> String {
        let Some((&kind, rest)) = key.name.split_first() else { return "the first key".into() };
        let bucket = rest.split_first_chunk().map(|(id, rest)| (self.bucket_name(BucketId(*id)), rest));
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim_end_matches('\0').escape_debug().to_string();
        match (Kind(kind), bucket) {
            (Kind::OBJECT, Some((bucket, key))) => format!("{bucket}/{}", text(key)),
            (names::ARCHIVED, Some((bucket, key))) => {
                format!("an old version of {bucket}/{}", text(key.split(|&byte| byte == 0).next().unwrap_or_default()))
            }
            (Kind::SEAL, Some((bucket, _))) => format!("one shard of {bucket}"),
            (names::MULTIPART | names::PART, Some((bucket, _))) => format!("an unfinished upload to {bucket}"),
            (Kind::REGISTER | Kind::PROMISE, _) => format!("the record {}", text(rest)),
            (Kind::REFERENCE, _) => "a reference to a block".into(),
            (Kind(u8::MAX), _) => "the last key".into(),
            _ => "an internal record".into(),
        }
    }

    fn bucket_name(&self, id: BucketId) -> String {
        let mut names = self.bucket_names.0.lock();
        if !names.contains_key(&id) {
            names.extend(
                self.all_cached::<Bucket>()
                    .flat_map(|it| Vec::from_iter(it.sets().map(|set| (set.prefix, it.name.clone())))),
            );
        }
        names.entry(id).or_insert_with(|| format!("#{}", HEXLOWER.encode(&id.0))).clone()
    }

    pub(crate) async fn blocks_missing(&self, manifest: &Manifest) -> usize {
        let segment_pages = manifest.assembly.iter().flat_map(|(_, segments)| segments.pages());
        let mut blocks: Vec<_> = manifest.blocks.pages().iter().chain(segment_pages).map(|page| page.block).collect();
        let mut unreadable_lists = 0;
        match self.load(&manifest.blocks).await {
            Ok(listed) => blocks.extend(listed),
            Err(_) => unreadable_lists = 1,
        }
        unreadable_lists + self.cluster.blocks_missing(&blocks).await
    }
}
