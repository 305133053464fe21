//! How a node's state lies in its store.
//!
//! An entry is two rows, written together with its item in the [index]. The small one is found by name,
//! and is all that a listing, a write or a comparison of stamps reads. The large one lies in stamp order, so new
//! entries append and a catch-up reads in sequence.

use std::ops::Range;

use bytes::Bytes;
use cobble_host::{
    DiskError, Row, Rows, Scan,
    disk::{LARGE_TABLE, Leap, SMALL_TABLE},
};
use cobble_model::{
    Content, Entry, Key, Layout, PartitionId, Stamp, damage::ALL_NAMES, fast_write::ReplacedStamps, fixture,
    format::Record, record, verdict::Version,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::index;

/// The first byte of a row's key. The values are part of the disk format.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Keyspace {
    /// Partition and name, to [`Head`].
    Heads = SMALL_TABLE,
    /// Partition, stamp and name, to `Option<Content>`.
    Versions = LARGE_TABLE,
    /// Partition, time and id of each entry's item in the Merkle tree, to its name if it is a tombstone.
    Items = b'x',
    /// Partition and name of each entry that is an expiry marker, to nothing.
    ExpiryMarkers = b'g',
    /// Partition and name in the archive of each [displaced](super::displaced) version, to `Option<Content>`. No earlier
    /// release reads these rows, so they wait for no format.
    Displaced = b'k',
    Partitions = b'p',
    /// This disk's history, and its count of batches.
    Disk = b'd',
    /// The log positions remembered of each peer.
    Witnessed = b'w',
    Layout = b'L',
    /// This node's vote on the next epoch.
    VoterState = b'V',
    Gossip = b'b',
    Invitations = b'i',
    /// The key of a row that is [written twice](super::losses), to its value.
    Copies = b'z',
}

pub(super) const ENTRY_TABLES: [Keyspace; 4] =
    [Keyspace::Heads, Keyspace::Versions, Keyspace::Items, Keyspace::ExpiryMarkers];
/// The length of a table's byte and a partition's number.
pub(super) const PREFIX: usize = 3;

/// For whoever keeps a copy of the layout outside the store.
pub const LAYOUT_ROW: &[u8] = &[Keyspace::Layout as u8];
/// In [`Keyspace::Disk`]: the version up to which a record that [`Keyspace::Gossip`] lacks was deleted.
pub const DROPPED_GOSSIP_ROW: &[u8] = b"dropped gossip";

impl Keyspace {
    pub fn key(self, pieces: &[&[u8]]) -> Bytes {
        let mut key = Vec::with_capacity(1 + pieces.iter().map(|piece| piece.len()).sum::<usize>());
        key.push(self as u8);
        pieces.iter().for_each(|piece| key.extend_from_slice(piece));
        key.into()
    }
}

record!(pub const HEAD: Head = "head of an entry");
record!(pub const CONTENT: Option<Content> = "content of an entry");
record!(pub const LAYOUT: std::sync::Arc<Layout> = "layout");
fixture!("keys of rows", bytes {
    let key = Key { partition: PartitionId(258), name: "name".into() };
    let own = [Keyspace::Partitions, Keyspace::Witnessed, Keyspace::Layout, Keyspace::VoterState, Keyspace::Gossip, Keyspace::Invitations, Keyspace::Copies];
    let of_entries = [head_key(&key), version_key(&key, [7; 16].into()), expiry_marker_key(key.partition, &key.name)];
    [of_entries.concat(), own.map(|keyspace| keyspace as u8).into()].concat()
});

/// An entry without its body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub stamp: Stamp,
    /// `None` is a tombstone.
    pub head: Option<Bytes>,
    pub past: ReplacedStamps,
}

impl Head {
    pub fn version(&self) -> Version {
        Version { stamp: self.stamp, live: self.head.is_some() }
    }
}

pub fn head_key(key: &Key) -> Bytes {
    Keyspace::Heads.key(&[&key.partition.0.to_be_bytes(), &key.name])
}

/// The entry whose head this row is, if it is one.
pub fn key_of_head(row: &Bytes) -> Option<Key> {
    partition_of_head(row).map(|partition| Key { partition, name: row.slice(PREFIX..) })
}

/// The same, for those who need no name. The first slice of a row costs an allocation.
pub(super) fn partition_of_head(row: &[u8]) -> Option<PartitionId> {
    let &[table, high, low] = row.first_chunk()?;
    (table == Keyspace::Heads as u8).then(|| PartitionId(u16::from_be_bytes([high, low])))
}

pub fn version_key(key: &Key, stamp: Stamp) -> Bytes {
    Keyspace::Versions.key(&[&key.partition.0.to_be_bytes(), &<[u8; 16]>::from(stamp), &key.name])
}

/// What the writer would store for an object that is new, for benchmarks that fill a store without it.
pub fn of_new_entry(key: &Key, entry: &Entry) -> [Row; 3] {
    let head = Head { stamp: entry.stamp, head: entry.head().cloned(), past: ReplacedStamps::default() };
    [
        (head_key(key), HEAD.encode(&head)),
        (version_key(key, entry.stamp), CONTENT.encode(&entry.content)),
        index::item_row(key, index::item(key, entry.stamp, entry.head())),
    ]
}

/// The inverse of [`version_key`].
pub(crate) fn version_of(row: &Bytes) -> Option<(Key, Stamp)> {
    let (&[_, high, low], rest) = row.split_first_chunk()?;
    let (&stamp, name) = rest.split_first_chunk::<16>()?;
    Some((Key { partition: PartitionId(u16::from_be_bytes([high, low])), name: row.slice_ref(name) }, stamp.into()))
}

pub(crate) fn expiry_marker_key(partition: PartitionId, name: &[u8]) -> Bytes {
    Keyspace::ExpiryMarkers.key(&[&partition.0.to_be_bytes(), name])
}

/// The first name after `name`.
pub fn successor(name: &[u8]) -> Bytes {
    [name, &[0]].concat().into()
}

/// The first name after all that start with `prefix`, which must hold a byte below 0xff.
pub fn prefix_end(prefix: &[u8]) -> Bytes {
    let mut end = prefix.to_vec();
    while let Some(last) = end.pop() {
        if last < u8::MAX {
            end.push(last + 1);
            break;
        }
    }
    end.into()
}

pub async fn get<T: DeserializeOwned>(rows: &dyn Rows, key: Bytes, record: Record<T>) -> Result<Option<T>, DiskError> {
    Ok(rows.get(vec![key]).await?.pop().flatten().map(|value| record.decode(&value)).transpose()?)
}

pub async fn heads<'a>(
    rows: &dyn Rows,
    keys: impl IntoIterator<Item = &'a Key>,
) -> Result<Vec<Option<Head>>, DiskError> {
    let values = rows.get(keys.into_iter().map(head_key).collect());
    values.await?.into_iter().map(|value| Ok(value.map(|value| HEAD.decode(&value)).transpose()?)).collect()
}

/// The content that goes with `head`. Unless both come from one snapshot, an overwrite in between looks like damage.
pub async fn content(rows: &dyn Rows, key: &Key, head: &Head) -> Result<Option<Content>, DiskError> {
    if head.head.is_none() {
        return Ok(None);
    }
    let content: Option<Content> = get(rows, version_key(key, head.stamp), CONTENT).await?.flatten();
    let content = content.filter(|content| Some(&content.head) == head.head.as_ref());
    content.map(Some).ok_or_else(|| DiskError::Corrupt("an entry has lost its body".into()))
}

/// The content of each live version, read together so that the store can go in the order of its disk. `None` for one
/// that has been replaced.
pub async fn contents(rows: &dyn Rows, versions: &[(Key, Stamp)]) -> Result<Vec<Option<Content>>, DiskError> {
    let values = rows.get(versions.iter().map(|(key, stamp)| version_key(key, *stamp)).collect()).await?;
    values.into_iter().map(|value| value.map_or(Ok(None), |value| Ok(CONTENT.decode(&value)?))).collect()
}

/// Up to `limit` names that start with `prefix` and are not below `from`.
pub async fn scan_heads(
    rows: &dyn Rows,
    partition: PartitionId,
    from: &[u8],
    prefix: &[u8],
    limit: usize,
) -> Result<Vec<(Bytes, Head)>, DiskError> {
    scan_heads_in(rows, partition, names_with(prefix, from), limit).await
}

/// The names that start with `prefix` and are not below `from`.
pub fn names_with(prefix: &[u8], from: &[u8]) -> Range<Bytes> {
    let end = Some(prefix_end(prefix)).filter(|end| !end.is_empty());
    Bytes::copy_from_slice(from.max(prefix))..end.unwrap_or(ALL_NAMES.end)
}

pub async fn scan_heads_in(
    rows: &dyn Rows,
    partition: PartitionId,
    names: Range<Bytes>,
    limit: usize,
) -> Result<Vec<(Bytes, Head)>, DiskError> {
    leap_over_heads(rows, partition, names, limit, None).await
}

/// The same, perhaps without the rows that `leap` passes over.
pub(super) async fn leap_over_heads(
    rows: &dyn Rows,
    partition: PartitionId,
    names: Range<Bytes>,
    limit: usize,
    leap: Option<Leap>,
) -> Result<Vec<(Bytes, Head)>, DiskError> {
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let [from, until] = [names.start, names.end].map(|name| head_key(&Key { partition, name }));
    let scan = Scan { from, until, max_rows: limit, max_bytes: usize::MAX };
    let found = if let Some(leap) = leap { rows.scan_leaping(scan, leap) } else { rows.scan(scan) }.await?;
    found.into_iter().map(|(key, value)| Ok((key.slice(PREFIX..), HEAD.decode(&value)?))).collect()
}

/// The first partition from `from` on that has a row in `table`.
pub(super) async fn next_partition(
    rows: &dyn Rows,
    table: Keyspace,
    from: PartitionId,
) -> Result<Option<PartitionId>, DiskError> {
    let (from, until) = (table.key(&[&from.0.to_be_bytes()]), prefix_end(&table.key(&[])));
    let found = rows.scan(Scan { from, until, max_rows: 1, max_bytes: usize::MAX }).await?;
    let Some((key, _)) = found.first() else { return Ok(None) };
    let number = key[1..].first_chunk().ok_or_else(|| DiskError::Corrupt("a row names no partition".into()))?;
    Ok(Some(PartitionId(u16::from_be_bytes(*number))))
}

/// For the tables that a node keeps in memory.
pub async fn whole_table(rows: &dyn Rows, table: Keyspace) -> Result<Vec<Row>, DiskError> {
    all_in(rows, all_with(table.key(&[]))).await
}

pub fn all_with(prefix: Bytes) -> Range<Bytes> {
    prefix.clone()..prefix_end(&prefix)
}

pub(super) async fn all_in(rows: &dyn Rows, keys: Range<Bytes>) -> Result<Vec<Row>, DiskError> {
    rows.scan(Scan { from: keys.start, until: keys.end, max_rows: usize::MAX, max_bytes: usize::MAX }).await
}

/// Each key without its [`PREFIX`].
pub(super) async fn all_of_partition(rows: &dyn Rows, table: Keyspace, of: PartitionId) -> Result<Vec<Row>, DiskError> {
    let found = all_in(rows, all_with(table.key(&[&of.0.to_be_bytes()]))).await?;
    Ok(found.into_iter().map(|(key, value)| (key.slice(PREFIX..), value)).collect())
}
