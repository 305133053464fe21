//! Reading a partition in stamp order: whole entries from their large rows, and items from a narrow index beside them.
//!
//! The index lets a comparison, a purge, and the rebuilding of the Merkle trees after a start go without reading any
//! body.

use bytes::Bytes;
use cobble_host::{DiskError, Row, Rows, Scan};
use cobble_model::{
    Entry, Key, PartitionId, Stamp,
    mutation::{Limit, rule},
    tree::{Item, ItemId, Span},
    verdict::Version,
};

use super::rows::{self, Keyspace, PREFIX};

const ITEMS_PER_SCAN: Limit = Limit::new(4096, 3);

/// An entry as the Merkle tree sees it, given its head if it is live.
pub(crate) fn item(key: &Key, stamp: Stamp, head: Option<&Bytes>) -> Item {
    let mortal = key.kind().is_mortal(Version { stamp, live: head.is_some() });
    match head.filter(|_| stamp.edits() > 0 && rule("tree_tells_edits_apart")) {
        // An old disk may hold an edit that was given up, and whose stamp another has had since.
        Some(head) => Item::new(&[&key.name[..], head].concat(), stamp, mortal),
        None => Item::new(&key.name, stamp, mortal),
    }
}

pub(super) fn item_key(partition: PartitionId, item: Item) -> Bytes {
    Keyspace::Items.key(&[&partition.0.to_be_bytes(), &item.time.to_be_bytes(), &item.id.0.to_be_bytes()])
}

cobble_model::fixture!("item of a Merkle tree", bytes {
    let key = Key::new(PartitionId(258), cobble_model::Kind::OBJECT, &[b"a bucket and a key"]);
    item_key(key.partition, item(&key, [7; 16].into(), Some(&"head".into())))
});

pub(super) fn item_row(key: &Key, item: Item) -> Row {
    (item_key(key.partition, item), if item.mortal { key.name.clone() } else { Bytes::new() })
}

/// Whether this head is in the Merkle tree. One whose body is lost is not.
pub(crate) async fn has_item(rows: &dyn Rows, key: &Key, head: &rows::Head) -> Result<bool, DiskError> {
    let (row, _) = item_row(key, item(key, head.stamp, head.head.as_ref()));
    Ok(rows.get(vec![row]).await?.pop().flatten().is_some())
}

fn malformed() -> DiskError {
    DiskError::Corrupt("a row has a malformed key".into())
}

/// Goes through the rows of one partition whose keys begin with a time in one span.
struct Cursor {
    from: Bytes,
    until: Bytes,
}

impl Cursor {
    fn new(table: Keyspace, partition: PartitionId, span: Span) -> Self {
        let at = |time: u64| table.key(&[&partition.0.to_be_bytes(), &time.to_be_bytes()]);
        Self { from: at(span.first), until: rows::prefix_end(&at(span.last)) }
    }

    fn is_done(&self) -> bool {
        self.from >= self.until
    }

    async fn advance(&mut self, rows: &dyn Rows, max_rows: usize, max_bytes: usize) -> Result<Vec<Row>, DiskError> {
        if self.is_done() {
            return Ok(Vec::new());
        }
        let found = rows.scan(Scan { from: self.from.clone(), until: self.until.clone(), max_rows, max_bytes }).await?;
        let bytes: usize = found.iter().map(|(key, value)| key.len() + value.len()).sum();
        let cut_short = found.last().filter(|_| found.len() >= max_rows || bytes >= max_bytes);
        self.from = cut_short.map_or_else(|| self.until.clone(), |(last, _)| rows::successor(last));
        Ok(found)
    }
}

/// Shows `visit` the items of a span, oldest first.
pub(crate) async fn visit_items(
    rows: &dyn Rows,
    partition: PartitionId,
    span: Span,
    mut visit: impl FnMut(Item),
) -> Result<(), DiskError> {
    let mut cursor = Cursor::new(Keyspace::Items, partition, span);
    while !cursor.is_done() {
        for (key, value) in cursor.advance(rows, ITEMS_PER_SCAN.get(), usize::MAX).await? {
            let both = key.get(PREFIX..).and_then(|rest| rest.try_into().ok()).ok_or_else(malformed)?;
            let both = u128::from_be_bytes(both);
            visit(Item { time: (both >> 64) as u64, id: ItemId(both as u64), mortal: !value.is_empty() });
        }
    }
    Ok(())
}

/// The keys of the entries in a span that are to be purged some day.
pub(crate) async fn mortal_keys(rows: &dyn Rows, partition: PartitionId, span: Span) -> Result<Vec<Key>, DiskError> {
    let (mut cursor, mut keys) = (Cursor::new(Keyspace::Items, partition, span), Vec::new());
    while !cursor.is_done() {
        let names = cursor.advance(rows, ITEMS_PER_SCAN.get(), usize::MAX).await?.into_iter().map(|(_, name)| name);
        keys.extend(names.filter(|name| !name.is_empty()).map(|name| Key { partition, name }));
    }
    Ok(keys)
}

/// Goes through the entries of a span, oldest first.
pub(crate) struct Entries {
    partition: PartitionId,
    cursor: Cursor,
    /// The versions that were passed over so far, since their bodies cannot be read.
    pub unreadable: Vec<(Key, Stamp)>,
}

impl Entries {
    pub(crate) fn new(partition: PartitionId, span: Span) -> Self {
        Self { partition, cursor: Cursor::new(Keyspace::Versions, partition, span), unreadable: Vec::new() }
    }

    /// Where the next page begins, unless the last one has been read.
    pub(crate) fn bookmark(&self) -> Option<Bytes> {
        (!self.cursor.is_done()).then(|| self.cursor.from.slice(PREFIX..))
    }

    pub(crate) fn resume(&mut self, bookmark: &[u8]) {
        let from = Keyspace::Versions.key(&[&self.partition.0.to_be_bytes(), bookmark]);
        self.cursor.from = from.max(self.cursor.from.clone());
    }

    /// The next entries, up to the one that reaches `max_bytes`, or up to one that cannot be read.
    pub(crate) async fn page(&mut self, rows: &dyn Rows, max_bytes: usize) -> Result<Vec<(Key, Entry)>, DiskError> {
        let found = match self.cursor.advance(rows, usize::MAX, max_bytes).await {
            Err(DiskError::BadValue(bad)) if (&self.cursor.from..&self.cursor.until).contains(&&bad) => {
                let mut before = Cursor { from: self.cursor.from.clone(), until: bad.clone() };
                let found = before.advance(rows, usize::MAX, max_bytes).await?;
                self.cursor.from = if before.is_done() { rows::successor(&bad) } else { before.from.clone() };
                self.unreadable.extend(before.is_done().then(|| self.parse(&bad)).transpose()?);
                found
            }
            found => found?,
        };
        let mut page = Vec::with_capacity(found.len());
        for (row, value) in found {
            let (key, stamp) = self.parse(&row)?;
            match rows::CONTENT.decode(&value) {
                Ok(content) => page.push((key, Entry { stamp, content })),
                Err(_) => self.unreadable.push((key, stamp)),
            }
        }
        Ok(page)
    }

    fn parse(&self, row: &Bytes) -> Result<(Key, Stamp), DiskError> {
        let stamp: [u8; 16] = *row.get(PREFIX..).and_then(|rest| rest.first_chunk()).ok_or_else(malformed)?;
        Ok((Key { partition: self.partition, name: row.slice(PREFIX + stamp.len()..) }, stamp.into()))
    }
}
