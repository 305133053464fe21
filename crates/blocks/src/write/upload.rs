//! An upload: the blocks of one version of one key, and then its entry.
//!
//! Invariant: the entry is sent only when, for each block, a quorum holds the bytes and a reference whose deadline is
//! at or after the entry's stamp. A disk may be lost while an upload runs, so that must have been seen just before.

use std::{
    collections::BTreeMap,
    ops::{ControlFlow, RangeInclusive},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{
    BLOCK_SIZE, BlockRef, Content, Entry, Key, PartitionId, Salt, Site, Stamp, UploadId, Watermark, mutation,
    reference::Claim,
};
use cobble_peers::{Direction, Error, Result};
use cobble_table::{
    coordinator::{Heard, Outcome, Progress, Swap, Written},
    replica::Rank,
};
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, Shared},
};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{
    adopt::{Adopted, BlockHome},
    moves::Moves,
    one_trip::Piggyback,
};
use crate::{Blocks, store::format::Verified, transfer::steering::Near};

const MIN_LEASE: Duration = Duration::from_secs(20);
/// A block whose copies were counted longer ago than this is asked for again before its entry is sent.
const FRESH: Duration = Duration::from_secs(3);
/// Making up for lost copies takes time, after which they are counted once more. An upload fails after this many counts.
const MAX_COUNTS: usize = 4;

/// Dropping an upload abandons it. Its blocks are freed once its references have run out.
pub struct Upload {
    claims: Arc<UploadClaims>,
    salt: Salt,
    near: Near,
    first_trip: Shared<BoxFuture<'static, Result<Heard>>>,
    /// Held by the one block that waits for a turn on the line, so that uploads share the turns equally.
    queueing: tokio::sync::Mutex<()>,
    _stops_renewing: oneshot::Sender<()>,
}

struct UploadClaims {
    blocks: Arc<Blocks>,
    key: Key,
    id: UploadId,
    began: Instant,
    /// The deadline that new references get.
    deadline: Mutex<u64>,
    placed: Mutex<BTreeMap<BlockRef, Placed>>,
    /// What becomes of a block that is claimed again.
    home: BlockHome,
    /// Held while blocks are adopted that an entry names already.
    adopting: tokio::sync::Mutex<()>,
    moves: Mutex<Moves>,
}

#[derive(Clone, Copy)]
struct Placed {
    /// The latest that a quorum holds.
    deadline: u64,
    /// When a quorum was last known to hold the bytes.
    seen: Instant,
}

impl Blocks {
    /// The write's first trip runs beside the blocks. `salt` is that of the bucket's owner.
    pub fn begin_upload(self: &Arc<Self>, key: Key, salt: Salt) -> Upload {
        self.begin(key, salt, true, BlockHome::Same)
    }

    /// For [`Upload::put_and_commit`], which may need no first trip.
    pub fn begin_short_upload(self: &Arc<Self>, key: Key, salt: Salt) -> Upload {
        self.begin(key, salt, false, BlockHome::Same)
    }

    /// For a version that exists already, and only takes another place. It [keeps](Upload::keep) lost blocks too.
    pub fn begin_promotion(self: &Arc<Self>, key: Key, salt: Salt) -> Upload {
        self.begin(key, salt, false, BlockHome::SameEvenIfLost)
    }

    fn begin(self: &Arc<Self>, key: Key, salt: Salt, asks_at_once: bool, home: BlockHome) -> Upload {
        let (asker, asked) = (self.clone(), key.clone());
        let first_trip = async move { asker.table.ask(&asked).await }.boxed().shared();
        let claims = Arc::new(UploadClaims {
            blocks: self.clone(),
            key,
            id: UploadId::new(self.peers.random()),
            began: Instant::now(),
            deadline: Mutex::new(0),
            placed: Mutex::default(),
            home,
            adopting: Default::default(),
            moves: Mutex::default(),
        });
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
        }
    }

    /// Stores an entry under a stamp that is fixed already, and keeps for it `blocks` that are stored already, or lost.
    pub async fn store_copy(
        self: &Arc<Self>,
        key: &Key,
        entry: Entry,
        blocks: &[BlockRef],
        rank: Rank,
    ) -> Result<Written> {
        self.claim_for(key, entry.stamp, blocks).await?;
        self.table.store_ranked(key, entry, rank).await
    }

    /// Keeps blocks that are stored already, or lost, for the version with this stamp.
    pub async fn claim_for(self: &Arc<Self>, key: &Key, stamp: Stamp, blocks: &[BlockRef]) -> Result<()> {
        let claim = Claim { object: key.clone(), upload: stamp.upload(), deadline: stamp.time };
        self.adopt(blocks, &claim, BlockHome::SameEvenIfLost).await.map(drop)
    }

    /// About how long the blocks of a failed upload stay. Its lease, the closed watermark, the sweep of references and
    /// the wait for readers each take up to a collection delay.
    pub fn abandoned_block_lifetime(&self) -> Duration {
        self.shortest_lease().saturating_mul(4)
    }

    fn shortest_lease(&self) -> Duration {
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

    /// Stores the one block of an object, and then its entry. On a quiet key the two may take [one
    /// trip](super::one_trip).
    pub async fn put_and_commit(
        &mut self,
        bytes: Bytes,
        content: impl Fn(BlockRef) -> Content + Sync,
    ) -> Result<Written> {
        let claims = self.claims.clone();
        let UploadClaims { blocks, key, id, .. } = &*claims;
        if !blocks.table.should_write_fast(key) {
            let block = self.put(bytes).await?;
            return self.commit(content(block)).await;
        }
        let partner = blocks.table.partner_of_own_site(key).filter(|_| mutation::rule("entry_travels_with_its_block"));
        self.near.companion = partner.and_then(|node| blocks.peers.site_of(node));
        let mut piggyback = match partner {
            Some(to) => Some(Piggyback::new(to, &content, blocks.table.stamp_and_probe(key, id.writer()).await?)),
            None => None,
        };
        let block = self
            .put_with(bytes, piggyback.as_mut(), blocks.until_cut_off(!blocks.peers.health.is_cut_off(false)))
            .await?;
        let write = match piggyback.and_then(|piggyback| piggyback.write) {
            None => blocks.table.begin_fast_write(key, Some(content(block)), id.writer()).await?,
            write => write,
        };
        let Some(write) = write else {
            return self.commit(content(block)).await;
        };
        claims.cover(write.stamp().time).await?;
        match blocks.table.fast_write(write).await? {
            ControlFlow::Break(written) => Ok(written),
            ControlFlow::Continue(heard) => self.commit_after(Some(heard), content(block), Watermark::default()).await,
        }
    }

    async fn put_with(
        &self,
        bytes: Bytes,
        piggyback: Option<&mut Piggyback<'_>>,
        cut_off: impl Future<Output = Error>,
    ) -> Result<BlockRef> {
        assert!(bytes.len() <= BLOCK_SIZE, "a block of {} bytes is too large", bytes.len());
        let block = self.claims.blocks.encode_block(self.salt, bytes).await.ok_or(Error::Overloaded)?;
        tokio::select! {
            biased;
            placed = self.place_in_turn(&block, piggyback) => placed,
            error = cut_off, if mutation::rule("cut_off_upload_gives_up") => Err(error),
        }
    }

    async fn place_in_turn(&self, block: &Verified, piggyback: Option<&mut Piggyback<'_>>) -> Result<BlockRef> {
        let blocks = &self.claims.blocks;
        let _turn = {
            let _only_one = self.queueing.lock().await;
            blocks.peers.lines.admit_block(Direction::Out, block.plain.len()).await?
        };
        let (claim, seen) = (self.claim().await?, Instant::now());
        let placed = blocks
            .place_with(block, &claim, &blocks.rank_candidates(block.hash, block.stored.len(), &self.near), piggyback)
            .await?;
        self.claims.note(&Adopted { blocks: vec![placed], seen }, &claim);
        Ok(placed)
    }

    /// Inside a site that is cut off, a block would otherwise try one candidate partition after another.
    async fn until_cut_off(&self) -> Error {
        self.claims.blocks.until_cut_off(self.first_trip.clone().await.is_ok()).await
    }

    /// Keeps blocks that are stored already. The entry must name them as they are returned, since one may have moved.
    pub async fn adopt(&self, blocks: &[BlockRef]) -> Result<Vec<BlockRef>> {
        let claim = self.claim().await?;
        let adopted = self.claims.blocks.adopt(blocks, &claim, BlockHome::AnyCandidate).await?;
        self.claims.note(&adopted, &claim);
        Ok(adopted.blocks)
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
        let placed: Vec<BlockRef> = self.claims.placed.lock().keys().copied().collect();
        upload.keep(&placed).await?;
        Ok(upload)
    }

    /// Keeps blocks that are stored already, each where it is.
    pub async fn keep(&self, blocks: &[BlockRef]) -> Result<()> {
        let claim = self.claim().await?;
        self.claims.note(&self.claims.blocks.adopt(blocks, &claim, self.claims.home).await?, &claim);
        Ok(())
    }

    /// Writes the entry, which may name any block that [`Self::put`] or [`Self::adopt`] has returned.
    pub async fn commit(&self, content: Content) -> Result<Written> {
        self.commit_above(content, Watermark::default()).await
    }

    /// The same, under a stamp above `least`.
    pub async fn commit_above(&self, content: Content, least: Watermark) -> Result<Written> {
        self.commit_after(self.first_trip.clone().await.ok(), content, least).await
    }

    /// Swaps the entry for one that may name those blocks.
    pub async fn swap(&self, swap: &Swap<'_>, progress: &mut Progress) -> Result<Outcome> {
        let UploadClaims { blocks, key, id, .. } = &*self.claims;
        let is_due = || mutation::rule("swap_within_deadline");
        // Between its two trips, rivals would outbid it meanwhile.
        self.claims.count_copies().await?;
        let cover = |time| self.claims.cover(if is_due() { time } else { 0 });
        blocks.table.swap_upload(key, swap, progress, (*id, cover)).await
    }

    async fn commit_after(&self, heard: Option<Heard>, content: Content, least: Watermark) -> Result<Written> {
        let UploadClaims { blocks, key, id, .. } = &*self.claims;
        let heard = match heard {
            Some(heard) if !blocks.table.has_grown_old(&heard) => heard,
            _ => blocks.table.ask(key).await?,
        };
        let mut heard = blocks.table.wait_out_leads(key, heard, least).await?;
        // As in S3, of two uploads that overlap the one that ends last wins, so the stamp has the time of the end.
        let stamp = |heard: Heard| heard.next_stamp(blocks.peers.now(), id.writer());
        self.claims.cover(stamp(heard).time).await?;
        if blocks.table.has_grown_old(&heard) {
            heard = blocks.table.wait_out_leads(key, blocks.table.ask(key).await?, least).await?;
        }
        let stamp = stamp(heard);
        self.claims.cover(stamp.time).await?;
        let is_covered = self.claims.placed.lock().values().all(|placed| stamp.time <= placed.deadline);
        assert!(
            is_covered || !mutation::rule("commit_within_deadline"),
            "an entry outlasts the references to its blocks"
        );
        blocks.table.store_after(&heard, key, Entry { stamp, content: Some(content) }).await
    }
}

impl UploadClaims {
    /// How long new references run. It grows with the upload's age, so that even a very long upload renews only a few
    /// times.
    fn lease(&self) -> Duration {
        self.blocks.shortest_lease().max(self.began.elapsed())
    }

    /// A claim that runs for at least half a lease after `time`.
    fn claim(&self, time: u64) -> Claim {
        let (lease, mut deadline) = (self.lease().as_micros() as u64, self.deadline.lock());
        if *deadline < time.saturating_add(lease / 2) {
            *deadline = time.saturating_add(lease);
        }
        Claim { object: self.key.clone(), upload: self.id, deadline: *deadline }
    }

    fn note(&self, &Adopted { ref blocks, seen }: &Adopted, &Claim { deadline, .. }: &Claim) {
        let mut placed = self.placed.lock();
        for &block in blocks {
            let known = placed.entry(block).or_insert(Placed { deadline, seen });
            *known = Placed { deadline: deadline.max(known.deadline), seen: seen.max(known.seen) };
        }
    }

    fn placed_that(&self, test: impl Fn(&Placed) -> bool) -> Vec<BlockRef> {
        self.placed.lock().iter().filter(|(_, placed)| test(placed)).map(|(block, _)| *block).collect()
    }

    /// Sees to it that an entry which is stamped at `time` may be sent now.
    async fn cover(&self, time: u64) -> Result<()> {
        if mutation::rule("entry_waits_for_its_adoption") {
            drop(self.adopting.lock().await);
        }
        self.renew_through(time).await?;
        self.count_copies().await?;
        if self.moves.lock().end() { Ok(()) } else { Err(Error::Overloaded) }
    }

    /// Resolves once every block has just been seen in two sites. One that has lost a copy gets another.
    async fn count_copies(&self) -> Result<()> {
        let is_new_data = matches!(self.home, BlockHome::Same) && mutation::rule("copies_are_counted_again");
        for counts in 0.. {
            if !is_new_data
                || !mutation::rule("commit_within_deadline")
                || self.placed_that(|placed| placed.seen.elapsed() > FRESH).is_empty()
            {
                break;
            } else if counts == MAX_COUNTS {
                return Err(Error::Overloaded);
            }
            // The others would grow stale meanwhile.
            Box::pin(self.claim_again(&self.placed_that(|_| true), 0)).await?;
        }
        Ok(())
    }

    /// Takes a new reference to each block whose last one ends before `time`.
    async fn renew_through(&self, time: u64) -> Result<()> {
        let ending = self.placed_that(|placed| placed.deadline < time);
        if ending.is_empty() || !mutation::rule("commit_within_deadline") {
            return Ok(());
        }
        mutation::reached("references_renewed");
        self.claim_again(&ending, time.max(self.blocks.peers.now().micros())).await
    }

    async fn claim_again(&self, blocks: &[BlockRef], time: u64) -> Result<()> {
        let claim = self.claim(time);
        let home = if self.moves.lock().are_allowed() { BlockHome::AnyCandidate } else { self.home };
        let renewed = match self.blocks.adopt(blocks, &claim, home).await {
            Err(Error::MissingBlock) => return Err(Error::Expired),
            renewed => renewed?,
        };
        let mut moves = self.moves.lock();
        self.note(&renewed, &claim);
        for (&from, &to) in blocks.iter().zip(&renewed.blocks) {
            // A body may have the same block twice, and one of the two may have gone where the other was.
            if from != to && moves.add(from, to) && !renewed.blocks.contains(&from) {
                self.placed.lock().remove(&from);
            }
        }
        Ok(())
    }
}

/// A renewal that fails is tried again here, and last of all by the commit.
async fn keep_renewing(claims: Arc<UploadClaims>) {
    loop {
        sleep(claims.lease() / 8).await;
        let soon = claims.blocks.peers.now().micros().saturating_add(claims.lease().as_micros() as u64 / 4);
        if let Err(error) = claims.renew_through(soon).await {
            tracing::debug!("an upload could not renew its references: {error}");
        }
    }
}
