//! Reading a block from the nearest node that has it.
//!
//! A block never changes, so any copy that matches its hash will do, and no cache needs invalidating. One that the
//! site does not hold comes through the one node of the site that its hash picks, which remembers it for the others.
//! So a hot block crosses the WAN once for each site, and the site's cache is the sum of its nodes'.

pub(crate) mod piece;

use std::{collections::VecDeque, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{BLOCK_SIZE, BlockHash, BlockRef, Layout, NodeId, block::Fitness, id::short_hash, mutation};
use cobble_peers::{
    Direction, Error, Result,
    quorum::Event,
    rpc::{Call, Failure, Refusal},
};
use futures::FutureExt;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use tokio::time::sleep;

use crate::{
    Blocks,
    calls::{Carried, ReadBlock, RelayBlock},
    store::format::Verified,
    transfer::hedged::HedgedRequest,
};

const CACHE_BYTES: u64 = 64 * BLOCK_SIZE as u64;
/// The mean block is about half the largest, and the cache should also remember the names of those that it dropped.
const CACHE_ITEMS: usize = 1024;
/// A block of this size costs a line less time than it costs a disk. It comes from another site if that is sooner,
/// unless this site's line is thin and its own holder is well.
const SMALL_BLOCK: u32 = 64 << 10;
/// How long a site that has just been cut off tries all sources together. It keeps a refusal within five seconds.
const CUT_OFF_TIMEOUT: Duration = Duration::from_secs(4);

pub(super) struct SiteCache(Cache<BlockHash, Verified, BlockBytes>);

#[derive(Clone)]
struct BlockBytes;

impl Weighter<BlockHash, Verified> for BlockBytes {
    fn weight(&self, _: &BlockHash, block: &Verified) -> u64 {
        block.memory() as u64
    }
}

impl Default for SiteCache {
    fn default() -> Self {
        // One shard, since blocks are few and large, and so that what is evicted does not depend on a random hasher.
        let mut options = OptionsBuilder::new();
        let options = options.shards(1).weight_capacity(CACHE_BYTES).estimated_items_capacity(CACHE_ITEMS).build();
        Self(Cache::with_options(options.expect("constants"), BlockBytes, Default::default(), Default::default()))
    }
}

#[derive(Clone, Copy)]
enum BlockSource {
    Holder(NodeId),
    Relay(NodeId),
}

impl BlockSource {
    fn node(self) -> NodeId {
        let (Self::Holder(node) | Self::Relay(node)) = self;
        node
    }
}

impl Blocks {
    /// The block's bytes, checked against its hash.
    pub async fn read_block(self: &Arc<Self>, block: &BlockRef) -> Result<Bytes> {
        Ok(self.read_verified(*block).await?.plain)
    }

    /// Whether the block can probably be read without this site's line.
    pub fn has_block_in_site(&self, block: &BlockRef) -> bool {
        let is_held = |layout: Arc<Layout>| {
            layout.placement(block.partition).is_some_and(|it| {
                it.holders().any(|node| self.is_in_site(node) && !it.is_absent(node) && !it.defers_blocks(node))
            })
        };
        self.table.newest_layout().is_some_and(is_held) || self.cache.0.peek(&block.hash).is_some()
    }

    pub(super) async fn read_verified(self: &Arc<Self>, block: BlockRef) -> Result<Verified> {
        if let Some(cached) = self.cache.0.get(&block.hash) {
            return Ok(cached);
        }
        let holders = self.holders(block)?;
        let leaves_site = block.len <= SMALL_BLOCK && holders.first().is_some_and(|&node| !self.is_in_site(node));
        let spares_line = || self.peers.lines.is_thin() && holders.iter().any(|&node| self.is_fit_and_in_site(node));
        let leaves_site = leaves_site && !spares_line() && mutation::rule("small_block_comes_from_the_sooner_site");
        let (near, far): (Vec<_>, Vec<_>) = holders.into_iter().partition(|&node| self.is_in_site(node));
        let (near, near_but_late): (Vec<_>, Vec<_>) =
            near.into_iter().partition(|&node| self.peers.is_up(node) && !leaves_site);
        let relay = self.relay_for(block.hash).filter(|_| mutation::rule("site_cache"));
        let sources = near.into_iter().map(BlockSource::Holder).chain(relay.map(BlockSource::Relay));
        let sources = sources.chain(far.into_iter().chain(near_but_late).map(BlockSource::Holder));
        let (epoch, found) = (self.table.newest_epoch(), self.block_from(block, sources.collect()).await);
        if found.is_err() && self.table.newest_epoch() != epoch {
            // The block may have moved on while it was being looked for.
            return Box::pin(self.read_verified(block)).await;
        }
        found
    }

    /// Fetches the block from other sites, once for all who ask at the same time or soon after.
    pub(super) async fn read_through_cache(self: &Arc<Self>, block: BlockRef) -> Result<Verified> {
        let fetch = async {
            let _turn = self.peers.lines.admit_block(Direction::In, block.len as usize).await?;
            self.block_from(block, self.far_holders(block)?.into()).await
        };
        self.cache.0.get_or_insert_async(&block.hash, fetch).await
    }

    fn is_fit_and_in_site(self: &Arc<Self>, node: NodeId) -> bool {
        self.is_in_site(node) && self.fitness(node) == Fitness::Fit
    }

    fn holders(self: &Arc<Self>, block: BlockRef) -> Result<Vec<NodeId>> {
        let layout = self.table.newest_layout().ok_or(Error::NoLayout)?;
        let placement = layout.placement(block.partition).ok_or(Error::MissingBlock)?;
        let mut holders = self.soonest_first(placement.holders(), Direction::In, block.len as usize);
        if !placement.stand_ins.is_empty() {
            // A stand-in has only the newest blocks, so asking it would mostly waste a trip.
            holders.sort_by_key(|&it| (!self.peers.is_up(it), placement.defers_blocks(it) && !self.is_in_site(it)));
        }
        Ok(holders)
    }

    fn far_holders(self: &Arc<Self>, block: BlockRef) -> Result<Vec<BlockSource>> {
        let far = self.holders(block)?.into_iter().filter(|&node| !self.is_in_site(node) && self.peers.is_up(node));
        Ok(far.map(BlockSource::Holder).collect())
    }

    fn relay_for(&self, hash: BlockHash) -> Option<NodeId> {
        let site = self.peers.site_mates().into_iter().filter(|&node| self.peers.is_up(node)).chain([self.peers.id()]);
        site.max_by_key(|node| short_hash(&[&node.0, &hash.0]))
    }

    async fn block_from(self: &Arc<Self>, block: BlockRef, sources: VecDeque<BlockSource>) -> Result<Verified> {
        self.read_from(block, sources, |hedged, source| self.ask_for_block(hedged, source, block)).await
    }

    /// Asks one source at a time, and the next as soon as one fails or lags.
    async fn read_from<T: Send + 'static>(
        self: &Arc<Self>,
        block: BlockRef,
        mut sources: VecDeque<BlockSource>,
        ask: impl Fn(&mut HedgedRequest<Option<T>>, BlockSource),
    ) -> Result<T> {
        let (mut hedged, mut failures, mut newest) = (HedgedRequest::new(self), Vec::new(), None);
        let mut cut_off = pin!(sleep(CUT_OFF_TIMEOUT).then(|()| self.until_cut_off(false)));
        loop {
            if newest.is_none() {
                newest = sources.pop_front().inspect(|&source| ask(&mut hedged, source)).map(BlockSource::node);
            }
            let event = tokio::select! {
                biased;
                event = hedged.calls.next(None) => event,
                error = &mut cut_off, if mutation::rule("cut_off_download_gives_up") => return Err(error),
            };
            let node = match event {
                Some(Event::Done(_, Ok(Some(found)))) => return Ok(found),
                Some(Event::Done(node, Err(failure))) => {
                    failures.push((node, failure));
                    node
                }
                Some(Event::Done(node, Ok(None))) => node,
                Some(Event::Late(node) | Event::Doubt(node)) => {
                    self.put_off_its_site(node, &mut sources);
                    node
                }
                None if failures.is_empty() => return Err(Error::MissingBlock),
                None if failures.iter().any(|(_, failure)| *failure == Refusal::Busy.into()) => {
                    return Err(Error::Overloaded);
                }
                None => return Err(self.peers.unreachable(failures.into_iter().map(|(node, _)| node))),
            };
            tracing::debug!(?block, ?node, "a source of a block is not relied on");
            newest = newest.filter(|&newest| newest != node);
        }
    }

    /// Moves the other holders in the site of a lagging node to the end, since its whole site may lag. After moves, one
    /// site may have several.
    fn put_off_its_site(&self, lagging: NodeId, sources: &mut VecDeque<BlockSource>) {
        if !self.is_in_site(lagging) && mutation::rule("next_holder_in_another_site") {
            let site = self.peers.site_of(lagging);
            sources.make_contiguous().sort_by_key(|source| self.peers.site_of(source.node()) == site);
        }
    }

    fn ask_for_block(
        self: &Arc<Self>,
        hedged: &mut HedgedRequest<Option<Verified>>,
        source: BlockSource,
        block: BlockRef,
    ) {
        let (blocks, node) = (self.clone(), source.node());
        match (source, node == self.peers.id()) {
            (BlockSource::Holder(_), true) => hedged.start(node, async move { Ok(blocks.serve_block(block).await?) }),
            (BlockSource::Holder(_), false) => {
                let size = self.expect(node, block.len as usize);
                hedged.start_transfer(node, size, self.receive_block(node, block.hash, ReadBlock(block)));
            }
            (BlockSource::Relay(_), true) => hedged.start_relay(node, blocks.relay_to_self(block)),
            (BlockSource::Relay(_), false) => {
                hedged.start_relay(node, self.receive_block(node, block.hash, RelayBlock(block)))
            }
        }
    }

    /// Lets a long reply start at this site's rate. Returns the size of its transfer.
    fn expect(&self, holder: NodeId, len: usize) -> (Direction, usize) {
        if len > SMALL_BLOCK as usize {
            self.peers.expect_reply(holder, len as u32);
        }
        (Direction::In, len)
    }

    fn relay_to_self(self: Arc<Self>, block: BlockRef) -> futures::future::BoxFuture<'static, ReceivedBlock> {
        Box::pin(async move { Ok(self.read_through_cache(block).await.ok()) })
    }

    /// Makes a call that returns a block. Bytes that do not match the hash count as none.
    pub(super) fn receive_block<C: Call<Reply = Option<Carried>>>(
        self: &Arc<Self>,
        node: NodeId,
        hash: BlockHash,
        call: C,
    ) -> impl Future<Output = ReceivedBlock> + Send + use<C> {
        let blocks = self.clone();
        async move {
            match blocks.peers.call(node, &call).await? {
                Some(Carried(stored)) => Ok(blocks.verify_block(hash, stored).await),
                None => Ok(None),
            }
        }
    }
}

type ReceivedBlock = std::result::Result<Option<Verified>, Failure>;
