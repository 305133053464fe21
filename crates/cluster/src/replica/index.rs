//! Reading a partition in stamp order: whole entries from their large rows, and items from a narrow index beside them.
//!
//! The index lets a comparison, and the rebuilding of the hash trees after a start, go without reading any body.

use bytes::Bytes;
use cobble_host::{DiskError, Row, Rows, Scan};
use cobble_model::{
    Entry, Key, PartitionId, Stamp,
    probe::rule,
    tree::{Item, ItemId, Span},
    verdict::Version,
};

use super::rows::{self, Table};

/// A table's byte and a partition's number.
const PREFIX: usize = 3;
const ITEMS_PER_SCAN: usize = 4096;

/// An entry as the hash tree sees it, given its head if it is live.
pub(crate) fn item(key: &Key, stamp: Stamp, head: Option<&Bytes>) -> Item {
    let mortal = key.kind().is_mortal(Version { stamp, live: head.is_some() });
    match head.filter(|_| stamp.edits() > 0 && rule("tree_tells_edits_apart")) {
        // An old disk may hold an edit that was given up, and whose stamp another has had since.
        Some(head) => Item::new(&[&key.name[..], head].concat(), stamp, mortal),
        None => Item::new(&key.name, stamp, mortal),
    }
}

pub(super) fn item_row(partition: PartitionId, item: Item) -> Row {
    let key = Table::Items.key(&[&partition.0.to_be_bytes(), &item.time.to_be_bytes(), &item.id.0.to_be_bytes()]);
    (key, Bytes::from_static(if item.mortal { b"-" } else { b"" }))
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
    fn new(table: Table, partition: PartitionId, span: Span) -> Self {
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
    let mut cursor = Cursor::new(Table::Items, partition, span);
    while !cursor.is_done() {
        for (key, value) in cursor.advance(rows, ITEMS_PER_SCAN, usize::MAX).await? {
            let both = key.get(PREFIX..).and_then(|rest| rest.try_into().ok()).ok_or_else(malformed)?;
            let both = u128::from_be_bytes(both);
            visit(Item { time: (both >> 64) as u64, id: ItemId(both as u64), mortal: !value.is_empty() });
        }
    }
    Ok(())
}

/// Goes through the entries of a span, oldest first.
pub(crate) struct Entries {
    partition: PartitionId,
    cursor: Cursor,
}

impl Entries {
    pub(crate) fn new(partition: PartitionId, span: Span) -> Self {
        Self { partition, cursor: Cursor::new(Table::Versions, partition, span) }
    }

    /// Where the next page begins, unless the last one has been read.
    pub(crate) fn bookmark(&self) -> Option<Bytes> {
        (!self.cursor.is_done()).then(|| self.cursor.from.slice(PREFIX..))
    }

    pub(crate) fn resume(&mut self, bookmark: &[u8]) {
        let from = Table::Versions.key(&[&self.partition.0.to_be_bytes(), bookmark]);
        self.cursor.from = from.max(self.cursor.from.clone());
    }

    /// The next entries, up to the one that reaches `max_bytes`. It is empty at the end.
    pub(crate) async fn page(&mut self, rows: &dyn Rows, max_bytes: usize) -> Result<Vec<(Key, Entry)>, DiskError> {
        let decode = |(key, value): Row| {
            let stamp: [u8; 16] = *key.get(PREFIX..).and_then(|rest| rest.first_chunk()).ok_or_else(malformed)?;
            let key = Key { partition: self.partition, name: key.slice(PREFIX + stamp.len()..) };
            Ok((key, Entry { stamp: stamp.into(), content: rows::decode(&value)? }))
        };
        self.cursor.advance(rows, usize::MAX, max_bytes).await?.into_iter().map(decode).collect()
    }
}
