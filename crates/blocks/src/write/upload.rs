//! An upload: the blocks of one version of one key, and then its entry.
//!
//! Invariant: the entry is sent only when, for each block, a quorum holds the bytes and a reference whose deadline is
//! at or after the entry's stamp. A disk may be lost while an upload runs, so that must have been seen just before.

use std::{
    ops::{ControlFlow, RangeInclusive},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{
    BLOCK_SIZE, BlockRef, Content, Entry, Key, PartitionId, Salt, Site, Stamp, UploadId, mutation, reference::Claim,
};
use cobble_peers::{Direction, Error, Result};
use cobble_table::{
    coordinator::{Decided, Heard, LastLook, Outcome, Progress, Start, Swap, Write},
    replica::Rank,
};
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, Shared},
};
use tokio::{sync::oneshot, time::Instant};

use super::{
    adopt::BlockHome,
    claims::{UploadClaims, keep_renewing},
    moves::Moves,
    one_trip::Piggyback,
    unfinished::Job,
};
use crate::{Blocks, store::format::Verified, transfer::steering::Near};

const MIN_LEASE: Duration = Duration::from_secs(20);

/// Dropping an upload abandons it. Its blocks are freed once its references have run out.
pub struct Upload {
    claims: Arc<UploadClaims>,
    salt: Salt,
    near: Near,
    first_trip: Shared<BoxFuture<'static, Result<Heard>>>,
    /// Held by the one block that waits for a turn on the line, so that uploads share the turns equally.
    queueing: tokio::sync::Mutex<()>,
    _stops_renewing: oneshot::Sender<()>,
    /// Keeps other requests from [resuming](Self::resuming) the claims.
    job: Option<Job>,
}

fn claim_of(key: &Key, stamp: Stamp) -> Claim {
    Claim { object: key.clone(), upload: stamp.upload(), deadline: stamp.time }
}

async fn unless_cut_off<T>(work: impl Future<Output = Result<T>>, cut_off: impl Future<Output = Error>) -> Result<T> {
    tokio::select! {
        biased;
        done = work => done,
        error = cut_off, if mutation::rule("cut_off_upload_gives_up") => Err(error),
    }
}

impl Blocks {
    /// The write's first trip runs beside the blocks. `salt` is that of the bucket's owner.
    pub fn begin_upload(self: &Arc<Self>, key: Key, salt: Salt) -> Upload {
        self.begin(key, salt, true, BlockHome::Same)
    }

    /// For [`Upload::put_with_entry`], which may need no first trip.
    pub fn begin_short_upload(self: &Arc<Self>, key: Key, salt: Salt) -> Upload {
        self.begin(key, salt, false, BlockHome::Same)
    }

    /// For a version that exists already, and only takes another place. It [keeps](Upload::keep) lost blocks too.
    pub fn begin_promotion(self: &Arc<Self>, key: Key, salt: Salt) -> Upload {
        self.begin(key, salt, false, BlockHome::Inherited)
    }

    fn begin(self: &Arc<Self>, key: Key, salt: Salt, asks_at_once: bool, home: BlockHome) -> Upload {
        let (asker, asked) = (self.clone(), key.clone());
        let first_trip = async move { asker.table.ask(&asked).await }.boxed().shared();
        let claims = Arc::new(UploadClaims::new(self.clone(), key, home));
        let (stops_renewing, stopped) = oneshot::channel();
        let background = futures::future::join(
            OptionFuture::from(asks_at_once.then(|| first_trip.clone())),
            keep_renewing(claims.clone()),
        );
        self.peers.spawn(futures::future::select(stopped, background.boxed()).map(drop));
        Upload {
            claims,
            salt,
            near: Near::default(),
            first_trip,
            queueing: Default::default(),
            _stops_renewing: stops_renewing,
            job: None,
        }
    }

    /// Stores an entry under a stamp that is fixed already. It inherits `blocks` from the entry that it copies.
    pub async fn store_copy(
        self: &Arc<Self>,
        key: &Key,
        entry: Entry,
        blocks: &[BlockRef],
        rank: Rank,
    ) -> Result<Outcome> {
        if !blocks.is_empty() {
            let (claim, mut job) = (claim_of(key, entry.stamp), self.unfinished.take(key, entry.stamp, blocks).await);
            let left = &blocks[job.as_ref().map_or(0, |job| job.inherited)..];
            let mut note = |_| job.iter_mut().for_each(|job| job.inherited += 1);
            Box::pin(self.adopt(left, &claim, BlockHome::Inherited, &mut note)).await?;
        }
        self.table.store(key, entry, rank).await
    }

    /// Keeps blocks that are stored already, or lost, for the version with this stamp.
    pub async fn claim_for(self: &Arc<Self>, key: &Key, stamp: Stamp, blocks: &[BlockRef]) -> Result<()> {
        self.adopt(blocks, &claim_of(key, stamp), BlockHome::SameEvenIfLost, &mut drop).await
    }

    /// About how long the blocks of a failed upload stay. Its lease, the closed watermark, the sweep of references and
    /// the wait for readers each take up to a collection delay.
    pub fn abandoned_block_lifetime(&self) -> Duration {
        self.shortest_lease().saturating_mul(4)
    }

    pub(super) fn shortest_lease(&self) -> Duration {
        self.settings.collection_delay.max(MIN_LEASE)
    }

    /// The deadlines that are not worth asking about yet. A later one is a very long upload's or a wrong clock's, and
    /// the resolved watermarks may pass it long before the time does.
    pub(crate) fn running_deadlines(&self) -> RangeInclusive<u64> {
        let ahead = if mutation::rule("far_deadlines_are_checked") { self.shortest_lease() * 2 } else { Duration::MAX };
        self.peers.now().micros()
            ..=self.peers.now().micros().saturating_add(ahead.as_micros().try_into().unwrap_or(u64::MAX))
    }
}

impl Upload {
    /// Has its blocks lie in a bucket's `home`, and in the sites that hold its `shards`.
    #[must_use]
    pub fn near(mut self, home: Site, shards: impl IntoIterator<Item = PartitionId>) -> Self {
        let Blocks { table, peers, .. } = &*self.claims.blocks;
        if let Some(layout) = table.newest_layout().filter(|_| mutation::rule("blocks_lie_near_their_home")) {
            let nodes = shards.into_iter().filter_map(|shard| layout.placement(shard)).flat_map(|it| it.replicas);
            (self.near.home, self.near.sites) = (Some(home), nodes.filter_map(|node| peers.site_of(node)).collect());
        }
        self
    }

    /// Lets a block go to another partition if its own can no longer keep two copies. The commit then fails before its
    /// entry leaves, until the caller has [followed](Self::follow_moves).
    #[must_use]
    pub fn movable(self) -> Self {
        if mutation::rule("long_upload_moves_its_blocks") {
            *self.claims.moves.lock() = Moves::allowed();
        }
        self
    }

    /// For an upload that is about to adopt or keep `blocks`, and has done nothing yet. It goes on from where an
    /// [unfinished](super::unfinished) one with the same key and blocks has stopped.
    pub async fn resuming(mut self, blocks: &[BlockRef]) -> Self {
        let (owner, key) = (self.claims.blocks.clone(), self.key().clone());
        self.job = owner.unfinished.take(&key, Stamp::default(), blocks).await;
        let Some(job) = &mut self.job else { return self };
        if let Some(earlier) = job.claims.take().filter(|earlier| earlier.take_the_place_of(&self.claims)) {
            let (stops_renewing, stopped) = oneshot::channel();
            let background = futures::future::join(self.first_trip.clone(), keep_renewing(earlier.clone()));
            owner.peers.spawn(futures::future::select(stopped, background.boxed()).map(drop));
            (self.claims, self._stops_renewing) = (earlier, stops_renewing);
        }
        job.claims = Some(self.claims.clone());
        self
    }

    /// Gives `blocks` their new places. If it returns true, some had moved, and no commit so far can take effect.
    pub fn follow_moves(&self, blocks: &mut [BlockRef]) -> bool {
        self.claims.moves.lock().follow(blocks)
    }

    /// The claim with which an upload begins. A clock that no others agree with may be years ahead, and the references
    /// of a failed upload would stay that long. The deadline is then counted from the object's announced closed
    /// watermark, which the resolved watermarks are sure to pass.
    async fn claim(&self) -> Result<Claim> {
        let blocks = &self.claims.blocks;
        let is_trusted = blocks.peers.clock.is_agreed() || !mutation::rule("deadline_from_agreed_clock");
        Ok(self.claims.claim(if is_trusted {
            blocks.peers.now().micros()
        } else {
            self.first_trip.clone().await?.announced.time
        }))
    }

    /// Stores up to [`BLOCK_SIZE`] bytes. Resolves when they are synced in two sites. Many may run at once.
    pub async fn put(&self, bytes: Bytes) -> Result<BlockRef> {
        self.put_with(bytes, None, self.until_cut_off()).await
    }

    /// Stores the one block of an object, and says how to [write](Self::write) its entry. On a quiet key that may have
    /// [left with the block](super::one_trip).
    pub async fn put_with_entry(
        &mut self,
        bytes: Bytes,
        content: impl Fn(BlockRef) -> Content + Sync,
        look: LastLook<'_>,
    ) -> Result<(BlockRef, Start)> {
        let UploadClaims { blocks, key, id, moves, .. } = &*self.claims;
        if !blocks.table.should_write_fast(key) {
            return Ok((self.put(bytes).await?, Start::Ask(None)));
        }
        let partner = blocks.table.partner_of_own_site(key).filter(|_| mutation::rule("entry_travels_with_its_block"));
        self.near.companion = partner.and_then(|node| blocks.peers.site_of(node));
        let mut piggyback = match partner {
            Some(to) => {
                Some(Piggyback::new(to, &content, look, blocks.table.stamp_and_probe(key, id.writer(), look).await?))
            }
            None => None,
        };
        let cut_off = blocks.until_cut_off(!blocks.peers.health.is_cut_off(false));
        let block = self.put_with(bytes, piggyback.as_mut(), cut_off).await?;
        let sent = piggyback.and_then(|piggyback| piggyback.write).inspect(|_| *moves.lock() = Moves::default());
        Ok((block, sent.map_or(Start::Fast, |sent| Start::Sent(sent.into()))))
    }

    /// Stores the one block of a [movable](Self::movable) upload beside a `commit`, which is told where it is to lie and
    /// sends its entry only afterwards. If the block ends up elsewhere, that counts as a move.
    pub async fn put_beside<F: Future>(&self, bytes: Bytes, commit: impl FnOnce(BlockRef) -> F) -> Result<F::Output> {
        let UploadClaims { blocks, adopting, moves, .. } = &*self.claims;
        let (block, adopting) = (self.encode(bytes).await?, adopting.lock().await);
        let (tell, told) = oneshot::channel();
        let place = async {
            let (mut expected, cut_off) = (None, blocks.until_cut_off(!blocks.peers.health.is_cut_off(false)));
            let begins = |at| _ = tell.send(*expected.insert(at));
            let placed = unless_cut_off(self.place_in_turn(&block, None, begins), cut_off).await?;
            let is_followed = expected.is_some_and(|expected| expected == placed || moves.lock().add(expected, placed));
            drop(adopting);
            if is_followed { Ok(()) } else { Err(Error::Overloaded) }
        };
        tokio::select! {
            biased;
            Err(error) = place => Err(error),
            Ok(outcome) = async { Ok::<_, oneshot::error::RecvError>(commit(told.await?).await) } => Ok(outcome),
        }
    }

    async fn encode(&self, bytes: Bytes) -> Result<Verified> {
        assert!(bytes.len() <= BLOCK_SIZE, "a block of {} bytes is too large", bytes.len());
        self.claims.blocks.encode_block(self.salt, bytes).await.ok_or(Error::Overloaded)
    }

    async fn put_with(
        &self,
        bytes: Bytes,
        piggyback: Option<&mut Piggyback<'_>>,
        cut_off: impl Future<Output = Error>,
    ) -> Result<BlockRef> {
        let block = self.encode(bytes).await?;
        if let Some(placed) = self.job.as_ref().and_then(|_| self.claims.place_of(block.hash)) {
            return Ok(placed);
        }
        unless_cut_off(self.place_in_turn(&block, piggyback, drop), cut_off).await
    }

    /// Once the block has its turn on the line, `begins` is told of the place that is tried first.
    async fn place_in_turn(
        &self,
        block: &Verified,
        piggyback: Option<&mut Piggyback<'_>>,
        begins: impl FnOnce(BlockRef),
    ) -> Result<BlockRef> {
        let blocks = &self.claims.blocks;
        let _turn = {
            let _only_one = self.queueing.lock().await;
            blocks.peers.lines.admit_block(Direction::Out, block.plain.len()).await?
        };
        let (claim, seen) = (self.claim().await?, Instant::now());
        let candidates = blocks.rank_candidates(block.hash, block.stored.len(), &self.near);
        let partition = *candidates.first().ok_or(Error::NoLayout)?;
        begins(BlockRef { hash: block.hash, partition, len: block.plain.len() as u32 });
        let placed = blocks.place_with(block, &claim, &candidates, piggyback).await?;
        self.claims.note_sent(placed, seen, &claim);
        Ok(placed)
    }

    /// Inside a site that is cut off, a block would otherwise try one candidate partition after another.
    async fn until_cut_off(&self) -> Error {
        self.claims.blocks.until_cut_off(self.first_trip.clone().await.is_ok()).await
    }

    /// Keeps blocks that are stored already. The entry must name them as they are returned, since one may have moved.
    pub async fn adopt(&self, blocks: &[BlockRef]) -> Result<Vec<BlockRef>> {
        self.claims.adopt(blocks, &self.claim().await?, BlockHome::AnyCandidate).await
    }

    /// Adopts blocks beside a `commit` whose entry names them where they are, and which sends that only afterwards. If one
    /// of them has to move, the commit is dropped, and the caller continues with their new places.
    pub async fn adopt_beside<T>(
        &self,
        blocks: &[BlockRef],
        commit: impl Future<Output = T>,
    ) -> Result<ControlFlow<T, Vec<BlockRef>>> {
        let (adopting, mut commit) = (self.claims.adopting.lock().await, pin!(commit));
        let adopted = tokio::select! {
            biased;
            adopted = self.adopt(blocks) => adopted?,
            outcome = &mut commit => return Ok(ControlFlow::Break(outcome)),
        };
        drop(adopting);
        Ok(if adopted == blocks { ControlFlow::Break(commit.await) } else { ControlFlow::Continue(adopted) })
    }

    pub fn id(&self) -> UploadId {
        self.claims.id
    }

    pub fn key(&self) -> &Key {
        &self.claims.key
    }

    /// An upload to another key, which keeps all of this one's blocks where they are.
    pub async fn redirect(&self, key: Key) -> Result<Self> {
        drop(self.claims.adopting.lock().await);
        if self.claims.moves.lock().are_allowed() {
            self.claims.cover(0).await?;
        }
        let upload = self.claims.blocks.begin(key, self.salt, true, self.claims.home);
        upload.keep(&self.claims.all_placed()).await?;
        Ok(upload)
    }

    /// Keeps blocks that are stored already, each where it is.
    pub async fn keep(&self, blocks: &[BlockRef]) -> Result<()> {
        self.claims.adopt(blocks, &self.claim().await?, self.claims.home).await.map(drop)
    }

    /// Writes the entry, which may name any block that [`Self::put`] or [`Self::adopt`] has returned.
    pub async fn write(&self, mut write: Write<'_>) -> Result<Outcome> {
        if let Start::Ask(heard @ None) = &mut write.start {
            *heard = self.first_trip.clone().await.ok();
        }
        self.claims.blocks.table.write(self.key(), Write { references: Some(&*self.claims), ..write }).await
    }

    /// The part of a commit that may have to move bytes. It sends no entry, and may be dropped at any point.
    pub async fn await_blocks(&self) -> Result<()> {
        self.claims.prepare(0).await
    }

    /// Swaps the entry for one that may name those blocks.
    pub async fn swap(&self, swap: Swap<'_>, progress: &mut Progress) -> Result<Outcome<Decided>> {
        // Between its two trips, rivals would outbid it meanwhile.
        self.claims.count_copies().await?;
        self.claims.blocks.table.swap(self.key(), &Swap { references: Some(&*self.claims), ..swap }, progress).await
    }
}
