//! Replacing whatever a key holds if that passes a test, in two trips: prepare and accept. The rules, and why they are
//! safe, are in [`cobble_model::swap`].
//!
//! A [`Swap`] is the request, its [`Progress`] what its ballots have done so far, and [`Decided`] its result.
//!
//! Invariant: a swap takes effect at most once, directly after a version that passed its test. It is said to be refused
//! only if none of its attempts has taken effect or ever will.

mod promise;
mod proposer;
mod survey;

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{
    Content, Entry, Key, Stamp, Watermark,
    mutation::rule,
    swap::{FirstAttempt, Lineage},
};
use cobble_peers::{Error, Result, requester::Requester};
use futures::FutureExt;

pub use self::promise::Promise;
use self::proposer::Proposer;
use super::{Doubt, Found, Obstacle, Outcome, References, ticket::Ticket};
use crate::{Table, replica::Rank};

/// A condition on the stamp and head of a key's live entry. It may be asked several times. Settling changes the stamp.
pub type Test<'a> = &'a (dyn Fn(Option<(Stamp, &Bytes)>) -> bool + Sync);

/// Makes a swap's content from the live entry that it is to replace. `None` refuses. It may be asked several times.
pub type Remake<'a> = &'a (dyn Fn(Entry) -> Option<Content> + Sync);

/// Gives the head that an entry has under a new stamp, from its head and its present stamp.
pub type Restamp = fn(&[u8], Stamp) -> Option<Bytes>;

/// One request to swap.
#[derive(Clone)]
pub struct Swap<'a> {
    /// `None` deletes.
    pub content: Option<Content>,
    pub test: Test<'a>,
    /// It takes the place of the content, once the test has passed.
    pub remake: Option<Remake<'a>>,
    /// The latest stamp that it may replace, live or not. A key without an entry may have had any up to its resolved
    /// watermark.
    pub base: Option<Stamp>,
    /// Whether the content names the blocks of the entry that it replaces, and no others.
    pub keeps_blocks: bool,
    /// Whether a full disk takes it too, as it does any remade entry whose body has not grown.
    pub frees_room: bool,
    /// Whether it knows of its bucket's versions. Otherwise a [fence](cobble_model::Seal::is_fence) turns it away.
    pub passes_fence: bool,
    /// What its stamp must pass.
    pub least: Watermark,
    /// The step of the bucket's record by whose settings it was made. A later seal refuses it, as a failed test does.
    pub latest_step: Option<u64>,
    /// Whether its request has a further step, for which it [keeps its place](Table::keeping_its_place) among rivals.
    pub keeps_turn: bool,
    /// It gets a [last look](cobble_peers::requester) before each attempt.
    pub requester: Option<&'a dyn Requester>,
    pub references: Option<&'a dyn References>,
    /// Its first trip, if the request has [read by that](Table::read_to_swap).
    pub promise: Option<&'a Promise>,
}

impl<'a> Swap<'a> {
    pub fn new(content: Option<Content>, test: Test<'a>) -> Self {
        let (remake, base, keeps_blocks, frees_room, passes_fence, least, latest_step) = Default::default();
        let (keeps_turn, requester, references, promise) = Default::default();
        Self {
            content,
            test,
            remake,
            base,
            keeps_blocks,
            frees_room,
            passes_fence,
            least,
            latest_step,
            keeps_turn,
            requester,
            references,
            promise,
        }
    }

    /// One that changes nothing, and so only finds out what the key holds.
    fn idle() -> Self {
        Self { passes_fence: true, ..Self::new(None, &|_| false) }
    }
}

/// What a request knows of the shard, in case its bucket is leaving it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum ShardIs {
    /// The request must start again if the bucket has left.
    #[default]
    Current,
    /// It began before the key was written anywhere else, and so may end here.
    Owner,
    /// The shard will never change again.
    Final,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Purpose {
    #[default]
    Change,
    /// To finish a plain write that was late.
    Finish,
    /// To read a key that is late at too many replicas.
    Read,
    /// To learn all that the key's lineage can tell, even if the key has to be settled for it.
    Explain,
    /// To settle a key unless its stamp has passed [`Swap::least`] already.
    Restamp(Rank),
    /// To settle a key in any case, on replicas that know of its bucket's move.
    Close(Rank),
}

/// How far one request has come. It outlives a call that has met a move of the bucket.
#[derive(Default)]
pub struct Progress {
    pub shard: ShardIs,
    /// No entry up to this time has [closed](Table::close_key) the key.
    pub open_until: Watermark,
    /// Set if a call has ended because a later one may have. Whoever closes the key from now on passes this time.
    pub may_be_closed: Option<Watermark>,
    /// While it is set the request makes no new attempt, as if its test had failed.
    pub is_leaving: bool,
    purpose: Purpose,
    /// The stamps under which the content may be out already.
    attempts: Vec<Stamp>,
    first: FirstAttempt,
    ticket: Option<Arc<Ticket>>,
    has_met_fence: bool,
    is_outbid: bool,
}

impl Progress {
    /// That of a plain write which was late. Its swap's test must pass everything.
    pub fn of_late_write(stamp: Stamp, has_passed_a_quorum: bool) -> Self {
        // Only a first trip shows that the write began before its bucket left the shard.
        let shard = if stamp.is_tentative() { ShardIs::Current } else { ShardIs::Owner };
        let first = if has_passed_a_quorum { FirstAttempt::Blind } else { FirstAttempt::Unexplored };
        Self { shard, purpose: Purpose::Finish, attempts: vec![stamp], first, ..Self::default() }
    }

    /// That of a request for the key's lineage.
    pub fn of_inquiry() -> Self {
        Self { purpose: Purpose::Explain, ..Self::default() }
    }

    pub fn first_attempt(&self) -> Option<Stamp> {
        self.attempts.first().copied()
    }

    fn moved(&self) -> Outcome<Decided> {
        self.first_attempt().map_or(Outcome::NotSent(Obstacle::Moved), |stamp| Outcome::InDoubt(stamp, Doubt::Moved))
    }

    /// Only for attempts that are known to have failed for good.
    pub fn forget_attempts(&mut self) {
        self.attempts.clear();
    }

    /// From now on the request makes no new attempt, as if a replica had shown it the fence.
    pub fn meet_fence(&mut self) {
        self.has_met_fence = true;
    }

    /// Whether it has lost a ballot to another proposer.
    pub fn is_outbid(&self) -> bool {
        self.is_outbid
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Swapped {
    /// It took effect under this stamp.
    Made(Stamp),
    /// The test failed. Nobody will ever see the content.
    Refused,
    /// The same, because of a fence.
    Fenced,
    /// An attempt may have taken effect, and been overwritten since.
    Unknown,
}

/// How a request has ended.
#[derive(Debug)]
pub struct Decided {
    pub swapped: Swapped,
    /// What the key held then. Its body is there only if the request needed that.
    pub found: Found,
    /// That of what the last ballot found.
    pub lineage: Lineage,
}

impl Table {
    /// Says how heads change when their entries are settled. Until then they stay as they are.
    pub fn restamp_with(&self, restamp: Restamp) {
        let _ = self.coordinator.restamp.set(restamp);
    }

    /// Unless it is done, it may be called again with the same `progress`.
    pub async fn swap(
        self: &Arc<Self>,
        key: &Key,
        swap: &Swap<'_>,
        progress: &mut Progress,
    ) -> Result<Outcome<Decided>> {
        self.pass_failed_writes(key.partition).await?;
        Proposer::new(self, key, swap, progress).run().await
    }

    /// Reads a key that is late at too many replicas.
    pub(super) async fn settle(self: &Arc<Self>, key: &Key, shard: ShardIs) -> Result<Found> {
        let mut progress = Progress { shard, purpose: Purpose::Read, ..Progress::default() };
        Ok(Proposer::new(self, key, &Swap::idle(), &mut progress).run().await?.done()?.found)
    }

    /// Stores whatever the key holds, or its absence, under a stamp that passes `least`.
    pub async fn restamp(self: &Arc<Self>, key: &Key, least: Watermark, rank: Rank) -> Result<()> {
        let mut progress = Progress { purpose: Purpose::Restamp(rank), ..Progress::default() };
        self.swap(key, &Swap { least, ..Swap::idle() }, &mut progress).await?.done().map(drop)
    }

    /// **Closes** a key in a shard that its bucket is leaving: settles it under a stamp that passes `least`. Every other swap
    /// has then taken effect, or never will, or is told by [`Progress::may_be_closed`] before its next attempt.
    pub async fn close_key(self: &Arc<Self>, key: &Key, least: Watermark, rank: Rank) -> Result<()> {
        let mut progress = Progress { shard: ShardIs::Owner, purpose: Purpose::Close(rank), ..Progress::default() };
        self.swap(key, &Swap { least, ..Swap::idle() }, &mut progress).await?.done().map(drop)
    }

    /// Reads a key in a shard that will never change again, where no promise can be kept or broken any more.
    pub async fn read_final(self: &Arc<Self>, key: &Key) -> Result<Found> {
        match self.read(key).await {
            Err(Error::Moved) if rule("final_shard_heeds_no_promise") => self.settle(key, ShardIs::Final).boxed().await,
            found => found,
        }
    }
}
