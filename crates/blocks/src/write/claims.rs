//! What an upload knows of its blocks: until when their references run, and when their copies were last counted.
//!
//! Invariant: once [`UploadClaims::cover`] has let an entry leave, no other request gets these claims. So all entries
//! under one upload's id are of one request.
//!
//! A count asks about every block. That of a very long body may outlast a client's patience, so a prompt retry goes on with it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use cobble_model::{BlockHash, BlockRef, Key, PartitionId, Stamp, UploadId, mutation, reference::Claim};
use cobble_peers::{Error, Result, requester::check_wanted};
use cobble_table::coordinator::References;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    adopt::{Adopted, BlockHome, MAX_IN_TRIP},
    moves::Moves,
    unfinished::FEW_BLOCKS,
};
use crate::Blocks;

/// A block whose copies were counted longer ago than this is asked for again before its entry is sent.
const FRESH: Duration = Duration::from_secs(3);
/// Making up for lost copies takes time, after which they are counted once more. An upload fails after this many counts.
const MAX_COUNTS: usize = 4;
/// A count that has been interrupted for longer begins again. The SDKs pause for up to 20 s before a retry.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub(super) struct UploadClaims {
    pub blocks: Arc<Blocks>,
    pub key: Key,
    pub id: UploadId,
    /// What becomes of a block that is claimed again.
    pub home: BlockHome,
    /// Held while blocks are adopted that an entry names already.
    pub adopting: tokio::sync::Mutex<()>,
    pub moves: Mutex<Moves>,
    began: Instant,
    /// The deadline that new references get.
    deadline: Mutex<u64>,
    ledger: Mutex<Ledger>,
    /// An entry may have left, or a block is gone.
    is_spent: AtomicBool,
}

#[derive(Default)]
struct Ledger {
    placed: BTreeMap<BlockRef, Placed>,
    /// Where adopted blocks went that could not stay.
    relocated: BTreeMap<BlockRef, BlockRef>,
    /// When the count that has yet to end last made progress.
    counting: Option<Instant>,
    /// Whether it has found a block short of copies.
    has_found_loss: bool,
    /// When the latest count ended, if it found none.
    counted: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Placed {
    /// The latest that a quorum holds.
    deadline: u64,
    /// When a quorum was last known to hold the bytes.
    seen: Instant,
    /// Whether the latest count has come to it.
    is_counted: bool,
}

impl Ledger {
    fn note(&mut self, block: BlockRef, seen: Instant, &Claim { deadline, .. }: &Claim) -> &mut Placed {
        let known = self.placed.entry(block).or_insert(Placed { deadline, seen, is_counted: false });
        (known.deadline, known.seen) = (deadline.max(known.deadline), seen.max(known.seen));
        known
    }

    /// Begins a count or goes on with one, and returns the blocks that are left. Fresh ones are among them, since they
    /// would grow stale meanwhile.
    fn begin_count(&mut self) -> Vec<BlockRef> {
        if self.counting.is_none_or(|at| at.elapsed() > LONGEST_PAUSE) {
            (self.counting, self.counted, self.has_found_loss) = (None, None, false);
            self.placed.values_mut().for_each(|placed| placed.is_counted = false);
        }
        self.placed.iter().filter(|(_, placed)| !placed.is_counted).map(|(block, _)| *block).collect()
    }

    /// Every trip asks about blocks on all disks, so if none was missing then no disk has been lost since the first.
    fn end_count(&mut self) {
        let now = Instant::now();
        self.counting = None;
        if !self.has_found_loss {
            self.placed.values_mut().for_each(|placed| placed.seen = now);
            self.counted = Some(now);
        }
    }

    /// A client that left just after a count is no worse off than one that left a trip sooner.
    fn reopen_last_trip(&mut self) {
        if let Some(ended) = self.counted.take() {
            self.counting = Some(ended);
            self.placed.values_mut().rev().take(MAX_IN_TRIP.get()).for_each(|placed| placed.is_counted = false);
        }
    }
}

impl UploadClaims {
    pub(super) fn new(blocks: Arc<Blocks>, key: Key, home: BlockHome) -> Self {
        let (adopting, moves, deadline, ledger, is_spent) = Default::default();
        let id = UploadId::new(blocks.peers.random());
        Self { blocks, key, id, home, adopting, moves, began: Instant::now(), deadline, ledger, is_spent }
    }

    pub(super) fn is_spent(&self) -> bool {
        self.is_spent.load(SeqCst)
    }

    /// Readies the claims of an upload that was dropped for use in place of `new` ones, and says whether it could.
    pub(super) fn take_the_place_of(&self, new: &Self) -> bool {
        let (now, moves) = (self.blocks.peers.now().micros(), new.moves.lock().clone());
        let mut own_moves = self.moves.lock();
        *own_moves = moves;
        let mut ledger = self.ledger.lock();
        ledger.placed.retain(|_, placed| placed.deadline > now);
        ledger.reopen_last_trip();
        self.home == new.home && !self.is_spent()
    }

    /// How long new references run. It grows with the upload's age, so that even a very long upload renews only a few
    /// times.
    fn lease(&self) -> Duration {
        self.blocks.shortest_lease().max(self.began.elapsed())
    }

    /// A claim that runs for at least half a lease after `time`.
    pub(super) fn claim(&self, time: u64) -> Claim {
        let (lease, mut deadline) = (self.lease().as_micros() as u64, self.deadline.lock());
        if *deadline < time.saturating_add(lease / 2) {
            *deadline = time.saturating_add(lease);
        }
        Claim { object: self.key.clone(), upload: self.id, deadline: *deadline }
    }

    pub(super) fn note_sent(&self, block: BlockRef, seen: Instant, claim: &Claim) {
        self.ledger.lock().note(block, seen, claim);
    }

    pub(super) fn place_of(&self, hash: BlockHash) -> Option<BlockRef> {
        let first = BlockRef { hash, partition: PartitionId(0), len: 0 };
        self.ledger.lock().placed.range(first..).next().map(|(block, _)| *block).filter(|block| block.hash == hash)
    }

    fn placed_that(&self, test: impl Fn(&Placed) -> bool) -> Vec<BlockRef> {
        self.ledger.lock().placed.iter().filter(|(_, placed)| test(placed)).map(|(block, _)| *block).collect()
    }

    pub(super) fn all_placed(&self) -> Vec<BlockRef> {
        self.placed_that(|_| true)
    }

    fn ending_before(&self, time: u64) -> Vec<BlockRef> {
        self.placed_that(|placed| placed.deadline < time)
    }

    /// Adopts those of the blocks that it does not keep yet, and returns where all of them are kept.
    pub(super) async fn adopt(&self, blocks: &[BlockRef], claim: &Claim, home: BlockHome) -> Result<Vec<BlockRef>> {
        let (mut places, mut left) = (blocks.to_vec(), Vec::new());
        {
            let Ledger { placed, relocated, .. } = &*self.ledger.lock();
            for (index, place) in places.iter_mut().enumerate() {
                match relocated.get(place).copied().into_iter().chain([*place]).find(|it| placed.contains_key(it)) {
                    Some(kept) => *place = kept,
                    None => left.push(index),
                }
            }
        }
        let (wanted, mut left): (Vec<_>, _) = (left.iter().map(|&index| blocks[index]).collect(), left.iter());
        let mut note = |Adopted { from, to, seen, .. }| {
            let mut ledger = self.ledger.lock();
            ledger.note(to, seen, claim);
            ledger.relocated.extend((from != to).then_some((from, to)));
            left.next().inspect(|&&index| places[index] = to);
        };
        self.blocks.adopt(&wanted, claim, home, &mut note).await?;
        Ok(places)
    }

    /// The part of [`Self::cover`] that takes time. It spends nothing.
    pub(super) async fn prepare(&self, time: u64) -> Result<()> {
        if mutation::rule("entry_waits_for_its_adoption") {
            drop(self.adopting.lock().await);
        }
        self.renew_through(time).await?;
        self.count_copies().await
    }

    /// Sees to it that an entry which is stamped at `time` may be sent now.
    pub(super) async fn cover(&self, time: u64) -> Result<()> {
        self.prepare(time).await?;
        // The last look would refuse it too, but only after the claims are spent.
        if self.ledger.lock().placed.len() > FEW_BLOCKS.get() {
            check_wanted()?;
        }
        if !self.moves.lock().end() {
            return Err(Error::Overloaded);
        }
        let is_covered = self.ending_before(time).is_empty();
        assert!(
            is_covered || !mutation::rule("commit_within_deadline"),
            "an entry outlasts the references to its blocks"
        );
        self.is_spent.fetch_or(mutation::rule("sent_entry_spends_its_claims"), SeqCst);
        Ok(())
    }

    /// Resolves once the blocks have just been seen in two sites. One that has lost a copy gets another.
    pub(super) async fn count_copies(&self) -> Result<()> {
        let is_new_data = self.home == BlockHome::Same && mutation::rule("copies_are_counted_again");
        for counts in 0.. {
            if !is_new_data
                || !mutation::rule("commit_within_deadline")
                || self.ledger.lock().placed.values().map(|it| it.seen).min().is_none_or(|it| it.elapsed() <= FRESH)
            {
                break;
            } else if counts == MAX_COUNTS {
                return Err(Error::Overloaded);
            }
            let blocks = self.ledger.lock().begin_count();
            Box::pin(self.claim_again(&blocks, 0, true)).await?;
            self.ledger.lock().end_count();
        }
        Ok(())
    }

    /// Takes a new reference to each block whose last one ends before `time`.
    async fn renew_through(&self, time: u64) -> Result<()> {
        let ending = self.ending_before(time);
        if ending.is_empty() || !mutation::rule("commit_within_deadline") {
            return Ok(());
        }
        mutation::reached("references_renewed");
        self.claim_again(&ending, time.max(self.blocks.peers.now().micros()), false).await
    }

    async fn claim_again(&self, blocks: &[BlockRef], time: u64, is_count: bool) -> Result<()> {
        let claim = self.claim(time);
        let home = if self.moves.lock().are_allowed() { BlockHome::AnyCandidate } else { self.home };
        let mut note = |Adopted { from, to, was_kept, seen }| {
            let (mut moves, mut ledger) = (self.moves.lock(), self.ledger.lock());
            ledger.note(to, seen, &claim).is_counted |= is_count;
            ledger.has_found_loss |= !was_kept;
            if is_count {
                ledger.counting = Some(Instant::now());
            }
            if from != to && moves.add(from, to) {
                ledger.placed.remove(&from);
                ledger.relocated.insert(from, to);
            }
        };
        let has_lapsed = !self.ending_before(self.blocks.peers.now().micros()).is_empty();
        match self.blocks.adopt(blocks, &claim, home, &mut note).await {
            Err(Error::MissingBlock) => {
                self.is_spent.store(true, SeqCst);
                Err(Error::Expired)
            }
            // The holders in reach may have freed a block, so that only one which is away could still have it.
            Err(Error::NoQuorum { .. }) if has_lapsed => Err(Error::Expired),
            renewed => renewed,
        }
    }
}

impl References for UploadClaims {
    fn upload(&self) -> UploadId {
        self.id
    }

    fn prepare(&self, stamp: Stamp) -> BoxFuture<'_, Result<()>> {
        self.prepare(stamp.time).boxed()
    }

    fn cover(&self, stamp: Stamp) -> BoxFuture<'_, Result<()>> {
        self.cover(if !stamp.is_swapped() || mutation::rule("swap_within_deadline") { stamp.time } else { 0 }).boxed()
    }
}

/// A renewal that fails is tried again here, and last of all by the commit.
pub(super) async fn keep_renewing(claims: Arc<UploadClaims>) {
    loop {
        sleep(claims.lease() / 8).await;
        let soon = claims.blocks.peers.now().micros().saturating_add(claims.lease().as_micros() as u64 / 4);
        if let Err(error) = claims.renew_through(soon).await {
            tracing::debug!("an upload could not renew its references: {error}");
        }
    }
}
