//! Lists that may be too long for an entry: an object's blocks, and its parts.
//!
//! A short table lives in the entry. A long one is cut into pages, each stored as a block, and the entry keeps only
//! each page's reference and the number of the object's bytes that it covers. So the entry of the largest object stays
//! under 6 KiB, and a ranged read fetches just the pages that it needs.

use std::ops::Range;

use cobble_cluster::{
    Upload,
    requester::{note_progress, while_wanted},
};
use cobble_model::{
    BlockRef, UploadId,
    format::Record,
    mutation::{Limit, rule},
    record,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Error, Objects, Result, Segment};

/// About 2.5 KiB of block references, for objects of up to 64 MiB.
const ROWS_IN_ENTRY: Limit = Limit::new(64, 1);

/// A row takes at most 100 bytes, so a page fits a block.
const ROWS_IN_PAGE: Limit = Limit::new(8192, 2);

const PAGES_AT_ONCE: usize = 4;

record!(const PAGE_OF_BLOCKS: Vec<BlockRef> = "page of blocks");
record!(const PAGE_OF_SEGMENTS: Vec<Segment> = "page of parts");

/// A row of a table that may be cut into pages.
pub(crate) trait Paged: Row {
    const PAGE: Record<Vec<Self>>;
}

impl Paged for BlockRef {
    const PAGE: Record<Vec<Self>> = PAGE_OF_BLOCKS;
}

impl Paged for Segment {
    const PAGE: Record<Vec<Self>> = PAGE_OF_SEGMENTS;
}

pub(crate) trait Row: Clone + Send + Sync + Serialize + DeserializeOwned {
    /// How many of the object's bytes it covers.
    fn span(&self) -> u64;
}

impl Row for BlockRef {
    fn span(&self) -> u64 {
        self.len.into()
    }
}

impl Row for Segment {
    fn span(&self) -> u64 {
        self.size
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub block: BlockRef,
    span: u64,
}

impl Row for Page {
    fn span(&self) -> u64 {
        self.span
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Table<T> {
    Rows(Vec<T>),
    Pages(Vec<Page>),
}

impl<T> Table<T> {
    pub(crate) fn pages(&self) -> &[Page] {
        match self {
            Self::Rows(_) => &[],
            Self::Pages(pages) => pages,
        }
    }
}

/// The rows that hold bytes of `range`, each with the piece of it that does, counted from the row's own start.
pub(crate) fn overlapping<T: Row>(rows: &[T], range: Range<u64>) -> Vec<(T, Range<u64>)> {
    let mut start = 0u64;
    let mut pieces = Vec::new();
    for row in rows {
        let piece = range.start.saturating_sub(start)..range.end.saturating_sub(start).min(row.span());
        if !piece.is_empty() {
            pieces.push((row.clone(), piece));
        }
        start = start.saturating_add(row.span());
    }
    pieces
}

pub(crate) async fn store<T: Paged>(upload: &Upload, rows: Vec<T>) -> Result<Table<T>> {
    if rows.len() <= ROWS_IN_ENTRY.get() {
        return Ok(Table::Rows(rows));
    }
    let put = |rows: Vec<T>| async move {
        Result::<_>::Ok(Page {
            block: upload.put(T::PAGE.encode(&rows)).await.inspect(|_| note_progress())?,
            span: rows.iter().map(Row::span).sum(),
        })
    };
    let pages: Vec<_> = rows.chunks(ROWS_IN_PAGE.get()).map(<[T]>::to_vec).collect();
    while_wanted(stream::iter(pages).map(put).buffered(PAGES_AT_ONCE).try_collect()).await.map(Table::Pages)
}

/// Whether a block could not be read although at most one site has not answered.
fn is_lacked_by_most(error: &cobble_cluster::Error) -> bool {
    use cobble_cluster::Error::{MissingBlock, NoQuorum};
    matches!(error, MissingBlock) || matches!(error, NoQuorum { unreachable } if unreachable.len() == 1)
}

impl Objects {
    pub(crate) async fn load_page<T: Paged>(&self, page: Page) -> Result<Vec<T>> {
        Ok(T::PAGE.decode(&while_wanted(self.cluster.read_block(&page.block)).await.inspect(|_| note_progress())?)?)
    }

    pub(crate) async fn load<T: Paged>(&self, table: &Table<T>) -> Result<Vec<T>> {
        match table {
            Table::Rows(rows) => Ok(rows.clone()),
            Table::Pages(pages) => {
                stream::iter(pages.clone()).map(|page| self.load_page(page)).buffered(PAGES_AT_ONCE).try_concat().await
            }
        }
    }

    /// The blocks that a table names, and those that hold the table itself. They are kept for `upload` so far. A page that
    /// is missing may turn up again with its disk, so what it names must be found all the same.
    pub(crate) async fn blocks_of(&self, table: &Table<BlockRef>, upload: UploadId) -> Result<Vec<BlockRef>> {
        let Table::Pages(pages) = table else { return self.load(table).await };
        let with_rows = |page: Page| async move {
            let block = page.block;
            Result::<_>::Ok([self.load_page(page).await?, vec![block]].concat())
        };
        match stream::iter(pages.clone()).map(with_rows).buffered(PAGES_AT_ONCE).try_concat().await {
            Err(Error::Cluster(error)) if is_lacked_by_most(&error) && rule("references_stand_in_for_a_lost_list") => {
                let claimed = Box::pin(self.cluster.claimed_by(upload)).await?;
                // Otherwise the references are being released, or have been lost too.
                let is_kept = pages.iter().all(|page| claimed.contains(&page.block));
                if is_kept { Ok(claimed) } else { Err(error.into()) }
            }
            blocks => blocks,
        }
    }
}

#[cfg(test)]
mod tests {
    use cobble_model::BLOCK_SIZE;
    use proptest::prelude::*;

    use super::*;
    use crate::{Algorithm, Checksum};

    fn segment(size: u64) -> Segment {
        Segment { size, number: 1, checksum: None, nonce: None }
    }

    #[test]
    fn a_page_of_the_largest_rows_fits_a_block() {
        let checksum = Checksum { algorithm: Algorithm::Sha512, digest: vec![0; 64], composite: false };
        let row = Segment { number: u16::MAX, checksum: Some(checksum), nonce: Some([0; 16]), ..segment(u64::MAX) };
        assert!(PAGE_OF_SEGMENTS.encode(&vec![row; ROWS_IN_PAGE.get()]).len() <= BLOCK_SIZE);
    }

    proptest! {
        #[test]
        fn the_pieces_are_exactly_the_range(
            sizes in prop::collection::vec(0..9u64, 0..9), from in 0..80u64, to in 0..80u64,
        ) {
            let rows: Vec<_> = (0..).zip(&sizes).map(|(number, &size)| Segment { number, ..segment(size) }).collect();
            let bytes = |row: &Segment, piece: Range<u64>| piece.map(|offset| (row.number, offset)).collect::<Vec<_>>();
            let all = rows.iter().flat_map(|row| bytes(row, 0..row.size));
            let expected: Vec<_> = all.take(to as usize).skip(from as usize).collect();
            let found: Vec<_> =
                overlapping(&rows, from..to).into_iter().flat_map(|(row, piece)| bytes(&row, piece)).collect();
            prop_assert_eq!(found, expected);
        }
    }
}
