//! A body on its way out. Blocks are fetched ahead of the reader and handed over in order. A block that cannot be had
//! ends the stream with an error, so a reader never gets a body with a gap in it.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::{Direction, Error::Overloaded};
use cobble_model::{BLOCK_SIZE, BlockRef, mutation::rule};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Object, Objects, Result, Segment,
    schema::{
        object::Data,
        table::{Page, Table, overlapping},
    },
    window::Window,
};

/// How long a download that has begun waits for busy holders. Clients wait a minute for the next byte.
const BUSY_TIMEOUT: Duration = Duration::from_secs(20);
const BUSY_PAUSE: Duration = Duration::from_millis(500);

/// The blocks that are asked for before the reader has taken any: a part of 8 MiB, as the SDKs read, wherever it begins.
const FIRST_BLOCKS: usize = 9;

struct Reader {
    objects: Arc<Objects>,
    /// The pages of the block list that are still to be opened.
    pages: VecDeque<(Page, Range<u64>)>,
    /// The blocks that are still to be asked for.
    blocks: VecDeque<(BlockRef, Range<u64>)>,
    window: Window<Bytes>,
    /// No more blocks are in flight than the greater of these: that of the start, and how many the reader has taken.
    first: usize,
    taken: usize,
    owed: u64,
    has_begun: bool,
}

impl Reader {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        while !self.window.is_full() && self.window.in_flight() < self.first.max(self.taken) {
            if let Some((block, piece)) = self.blocks.pop_front() {
                let (cluster, piece) = (self.objects.cluster.clone(), piece.start as u32..piece.end as u32);
                let is_first = !std::mem::replace(&mut self.has_begun, true);
                if is_first && !cluster.has_block_in_site(&block) {
                    cluster.admit_transfer(Direction::In, piece.len()).await?;
                }
                let limit = if is_first { Duration::ZERO } else { BUSY_TIMEOUT };
                self.window.start(async move { while_busy(limit, || cluster.read_piece(&block, piece.clone())).await });
            } else if let Some((page, piece)) = self.pages.pop_front() {
                self.blocks = overlapping(&self.objects.load_page(page).await?, piece).into();
            } else {
                break;
            }
        }
        let bytes = self.window.next().await?;
        self.taken += 1;
        match &bytes {
            Some(bytes) => self.owed = self.owed.saturating_sub(bytes.len() as u64),
            None if self.owed > 0 => return Err(Error::Unreadable),
            None => {}
        }
        Ok(bytes)
    }
}

/// Only the first block can be refused with a 503. To give up on a later one wastes all that has been sent.
async fn while_busy<T, F: Future<Output = cobble_cluster::Result<T>>>(
    limit: Duration,
    read: impl Fn() -> F,
) -> Result<T> {
    let began = Instant::now();
    loop {
        match read().await {
            Err(Overloaded) if began.elapsed() < limit => sleep(BUSY_PAUSE).await,
            read => return Ok(read?),
        }
    }
}

fn slice(bytes: &Bytes, range: Range<u64>) -> Result<Bytes> {
    let piece = bytes.get(range.start as usize..range.end as usize).ok_or(Error::Unreadable)?;
    Ok(bytes.slice_ref(piece))
}

impl Objects {
    /// The bytes in `range`, which must lie within the object.
    pub fn body(self: &Arc<Self>, object: &Object, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        let owed = range.end.saturating_sub(range.start);
        // A player that seeks asks for all the rest, and may leave after the first frames.
        let is_seek = range.start > 0 && range.end == object.summary.size && owed > (FIRST_BLOCKS * BLOCK_SIZE) as u64;
        let first = if is_seek && rule("seek_reads_little_ahead") { 1 } else { FIRST_BLOCKS };
        let (pages, blocks) = match &object.data {
            Data::Inline(bytes) => return stream::iter([slice(bytes, range)]).boxed(),
            Data::Blocks(manifest) => match &manifest.blocks {
                Table::Rows(blocks) => (VecDeque::new(), overlapping(blocks, range).into()),
                Table::Pages(pages) => (overlapping(pages, range).into(), VecDeque::new()),
            },
        };
        let reader = Reader {
            objects: self.clone(),
            pages,
            blocks,
            window: Window::new(self.clone()),
            first,
            taken: 0,
            owed,
            has_begun: false,
        };
        stream::try_unfold(reader, |mut reader| async { Ok(reader.next().await?.map(|bytes| (bytes, reader))) }).boxed()
    }

    /// Whether both consist of the same blocks, which proves their stored bytes equal without reading them.
    pub async fn have_same_blocks(&self, one: &Object, other: &Object) -> Result<bool> {
        let (Data::Blocks(one), Data::Blocks(other)) = (&one.data, &other.data) else { return Ok(false) };
        let (one, other) = futures::try_join!(self.load(&one.blocks), self.load(&other.blocks))?;
        Ok(one.iter().map(|block| block.hash).eq(other.iter().map(|block| block.hash)))
    }

    /// The parts of a multipart object in order, and none for any other.
    pub async fn segments(&self, object: &Object) -> Result<Vec<Segment>> {
        match object.assembly() {
            Some((_, segments)) => self.load(segments).await,
            None => Ok(Vec::new()),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_holder_is_asked_again_until_the_limit() {
    for (limit, is_read) in [(Duration::ZERO, false), (Duration::from_secs(2), false), (BUSY_TIMEOUT, true)] {
        let free_at = Instant::now() + Duration::from_secs(5);
        let read = || std::future::ready(if Instant::now() < free_at { Err(Overloaded) } else { Ok(()) });
        assert_eq!(while_busy(limit, read).await.is_ok(), is_read);
    }
}
