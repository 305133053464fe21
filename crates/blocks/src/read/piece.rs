//! Reading a piece of a block that this site does not hold.
//!
//! Only the piece crosses the line, with its [proof]. It passes the node that would cache the block,
//! which counts what is asked for. Once the pieces have paid for it, that node fetches the whole block, so a hot one still
//! comes to rest in the site.
//!
//! Invariant: unless a holder lags, no more crosses the line than twice what was read, and [`SLACK`] for each read.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use cobble_model::{
    BlockHash, BlockRef, NodeId,
    mutation::{self, Limit},
};
use cobble_peers::{Direction, Error, Result, rpc::Failure};
use futures::FutureExt;
use parking_lot::Mutex;

use super::BlockSource;
use crate::{
    Blocks,
    calls::ReadPiece,
    store::{format::Verified, proof},
    transfer::hedged::HedgedRequest,
};

/// With the packets' headers and the proof, this is under 64 kB.
const SLACK: Limit = Limit::new(48 << 10, 4 << 10);
/// Blocks whose pieces are counted.
const MAX_COUNTED: Limit = Limit::new(4096, 2);

/// The bytes that may still cross the line for each block.
#[derive(Default)]
pub(crate) struct Credits(Mutex<BTreeMap<BlockHash, usize>>);

impl Credits {
    /// Counts a read, and returns whether it is the one that pays for the whole block.
    fn pays(&self, block: BlockRef, piece: &Range<u32>) -> bool {
        let mut credits = self.0.lock();
        let credit = credits.remove(&block.hash).unwrap_or(0) + allowance(piece);
        if credit < block.len as usize {
            if credits.len() >= MAX_COUNTED.get() {
                credits.clear();
            }
            credits.insert(block.hash, credit - piece.len());
        }
        credit >= block.len as usize
    }
}

/// Headers add a twentieth to all that crosses.
fn allowance(piece: &Range<u32>) -> usize {
    piece.len() * 15 / 8 + SLACK.get()
}

struct Piece {
    bytes: Bytes,
    proof: Bytes,
}

impl Blocks {
    /// The bytes of `piece`, checked against the block's hash. It must lie within the block.
    pub async fn read_piece(self: &Arc<Self>, block: &BlockRef, piece: Range<u32>) -> Result<Bytes> {
        let is_worth_it = allowance(&piece) < block.len as usize && !self.has_block_in_site(block);
        if !is_worth_it || !mutation::rule("range_fetches_a_piece") {
            let whole = self.read_block(block).await?;
            return whole
                .get(piece.start as usize..piece.end as usize)
                .map(|it| whole.slice_ref(it))
                .ok_or(Error::MissingBlock);
        }
        loop {
            let (epoch, relay) = (self.table.newest_epoch(), self.relay_for(block.hash).map(BlockSource::Relay));
            let sources = relay.into_iter().chain(self.holders(*block)?.into_iter().map(BlockSource::Holder));
            match self.piece_from(*block, &piece, sources.collect()).await {
                // The block may have moved on while it was being looked for.
                Err(_) if self.table.newest_epoch() != epoch => {}
                found => return Ok(found?.bytes),
            }
        }
    }

    /// Returns the proof, which holds the bytes.
    pub(crate) async fn serve_piece(
        self: Arc<Self>,
        call: ReadPiece,
    ) -> Result<Option<Bytes>, cobble_peers::rpc::Refusal> {
        let ReadPiece { block, piece, is_relayed } = call;
        let whole = if !is_relayed {
            self.serve_block(block).await?
        } else if self.cache.0.peek(&block.hash).is_some() || self.credits.pays(block, &piece) {
            self.read_through_cache(block).await.ok()
        } else {
            let fetch = async {
                let _turn = self.peers.lines.admit_block(Direction::In, piece.len()).await?;
                self.piece_from(block, &piece, self.far_holders(block)?).await
            };
            return Ok(fetch.await.ok().map(|piece| piece.proof));
        };
        let prove = move |whole: Verified| proof::prove(&whole, piece);
        Ok(self.peers.compute(move || whole.and_then(prove)).await.flatten())
    }

    async fn piece_from(
        self: &Arc<Self>,
        block: BlockRef,
        piece: &Range<u32>,
        sources: Vec<BlockSource>,
    ) -> Result<Piece> {
        let ask = |hedged: &mut HedgedRequest<_>, source| {
            let call = |is_relayed| ReadPiece { block, piece: piece.clone(), is_relayed };
            match source {
                BlockSource::Relay(node) => hedged.start_relay(node, self.clone().receive_piece(node, call(true))),
                BlockSource::Holder(node) => {
                    hedged.start_transfer(
                        node,
                        self.expect(node, piece.len()),
                        self.clone().receive_piece(node, call(false)),
                    );
                }
            }
        };
        self.read_from(block, sources.into(), ask).await
    }

    fn receive_piece(
        self: Arc<Self>,
        node: NodeId,
        call: ReadPiece,
    ) -> futures::future::BoxFuture<'static, Result<Option<Piece>, Failure>> {
        async move {
            let Some(proof) = self.peers.call(node, &call).await? else { return Ok(None) };
            mutation::reached("piece_fetched");
            let verify = move || proof::verify(call.block, call.piece, &proof).map(|bytes| Piece { bytes, proof });
            Ok(self.peers.compute(verify).await.flatten())
        }
        .boxed()
    }
}
