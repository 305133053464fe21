//! **Adopting** blocks that are stored already: taking references to them for a copy, a completed multipart upload, or
//! a renewal.
//!
//! Each node gets one call for all the blocks that it should hold. A block for which that makes no quorum, because a
//! holder is away and the third has no copy yet, or because its partition has just moved, is read and placed again.
//!
//! A version that only changes places **inherits** its blocks. They keep the copies that they have, and a quorum takes the
//! new references with or without the bytes. A holder that misses them asks a quorum before it frees anything.

use std::{collections::BTreeMap, sync::Arc};

use cobble_model::{
    BlockRef, NodeId,
    block::Fitness,
    mutation::{self, Limit},
    reference::Claim,
};
use cobble_peers::{
    Direction, Error, Result,
    quorum::{CallState, Calls, Event, Plan, Round, gather},
    requester::{note_progress, while_wanted},
    rpc::{Failure, Refusal},
};
use cobble_table::{
    coordinator::Votes,
    replica::{
        Rank,
        calls::{At, Voted},
    },
};
use futures::{FutureExt, StreamExt, TryStreamExt, future::join_all, stream};
use tokio::time::Instant;

use crate::{
    Blocks,
    calls::{AdoptBlocks, HintBlock, InheritBlocks, MAX_BATCH},
    transfer::hedged::HedgedRequest,
};

/// Blocks that are adopted in one trip: 4 GiB of body.
pub(super) const MAX_IN_TRIP: Limit = Limit::new(4096, 8);
/// Blocks that are read and placed again at once.
const MAX_MOVING: usize = 8;

/// Where a block that has to be placed again may go.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum BlockHome {
    /// The upload's entry will name the partition that it has now.
    Same,
    /// The same, for a version that exists already. One of its blocks that is lost does not stop it from moving.
    SameEvenIfLost,
    /// The same, where the references of its former place keep the blocks until it has the new ones.
    Inherited,
    /// The partition that it has now, unless that has no quorum for it.
    AnyCandidate,
}

/// One block whose reference a quorum has taken.
#[derive(Clone, Copy)]
pub(super) struct Adopted {
    /// Where it was asked for, and where the claim now keeps it.
    pub from: BlockRef,
    pub to: BlockRef,
    /// Otherwise its bytes had to be sent.
    pub was_kept: bool,
    /// When it was known to be in two sites.
    pub seen: Instant,
}

/// The votes of one node, with the positions of the blocks that they are for.
type NodeVotes = Vec<(usize, Option<Voted<()>>)>;

impl Blocks {
    /// Tells `note` of each block as soon as it is done, in order. It stops once the client has left.
    pub(super) async fn adopt(
        self: &Arc<Self>,
        blocks: &[BlockRef],
        claim: &Claim,
        home: BlockHome,
        note: &mut (dyn FnMut(Adopted) + Send),
    ) -> Result<()> {
        let inherits = matches!(home, BlockHome::Inherited)
            && mutation::rule("version_inherits_its_blocks")
            && mutation::rule("lost_block_is_claimed")
            && mutation::rule("promotion_needs_no_room");
        let trips = async {
            for blocks in blocks.chunks(MAX_IN_TRIP.get()) {
                let began = Instant::now();
                if inherits {
                    self.inherit(blocks, claim).boxed().await?;
                    note_progress();
                    blocks.iter().for_each(|&to| note(Adopted { from: to, to, was_kept: true, seen: began }));
                    continue;
                }
                let kept = self.refer_to(blocks, claim, None).await?;
                let seen = if kept.contains(&false) { began } else { Instant::now() };
                let settle = |(from, was_kept): (BlockRef, bool)| async move {
                    let to = if was_kept { from } else { self.place_again(from, claim, home).boxed().await? };
                    Ok::<_, Error>(Adopted { from, to, was_kept, seen })
                };
                let blocks: Vec<_> = blocks.iter().copied().zip(kept).collect();
                let mut settled = stream::iter(blocks).map(settle).buffered(MAX_MOVING);
                while let Some(adopted) = settled.try_next().await? {
                    note_progress();
                    note(adopted);
                }
            }
            Ok(())
        };
        while_wanted(trips).await
    }

    /// Gives a quorum each reference. Only those that have no quorum otherwise go deep into a full node's reserve.
    async fn inherit(self: &Arc<Self>, blocks: &[BlockRef], claim: &Claim) -> Result<()> {
        let (mut left, mut is_retry) = (blocks.to_vec(), false);
        while !left.is_empty() {
            let rank = if is_retry { Rank::Deletion } else { Rank::Successor };
            let mut kept = self.refer_to(&left, claim, Some(rank)).await?.into_iter();
            left.retain(|_| kept.next() != Some(true));
            // Placing one block waits out a restart or learns a new layout, or else finds the right error.
            if let Some(block) = left.pop_if(|_| is_retry) {
                self.place_again(block, claim, BlockHome::Inherited).await?;
            }
            is_retry = true;
        }
        Ok(())
    }

    async fn place_again(self: &Arc<Self>, block: BlockRef, claim: &Claim, home: BlockHome) -> Result<BlockRef> {
        mutation::reached("adoption_moved_bytes");
        let candidates = match home {
            BlockHome::Same | BlockHome::SameEvenIfLost | BlockHome::Inherited => vec![block.partition],
            BlockHome::AnyCandidate => {
                let votes = self.table.no_votes::<()>(block.partition)?;
                let may_stay = votes.would_save(|node| self.fitness(node) != Fitness::Unfit);
                let others = self.rank_candidates(block.hash, block.len as usize, &Default::default());
                may_stay.then_some(block.partition).into_iter().chain(others).collect()
            }
        };
        let exists_already = matches!(home, BlockHome::SameEvenIfLost | BlockHome::Inherited);
        let read = match self.read_verified(block).await {
            Err(Error::MissingBlock) if exists_already && mutation::rule("lost_block_is_claimed") => {
                return self.refer_without_bytes(block, claim, false).await.map(|()| block);
            }
            read => read?,
        };
        match self.place(&read, claim, &candidates).await {
            // The block keeps the copies that it has, since a holder that is away will ask a quorum before it frees one.
            Err(Error::DiskFull) if exists_already && mutation::rule("promotion_needs_no_room") => {
                self.refer_without_bytes(block, claim, true).await.map(|()| block)
            }
            placed => placed,
        }
    }

    /// Gives the reference to every replica, so that whichever has the block, or finds it again, keeps it.
    async fn refer_without_bytes(self: &Arc<Self>, block: BlockRef, claim: &Claim, quorum_will_do: bool) -> Result<()> {
        let (mut votes, time) = (self.table.no_votes(block.partition)?, self.peers.now().micros());
        let hint = &At(votes.partition_epoch(), HintBlock { block, claim: claim.clone(), time, sources: Vec::new() });
        let (asked, mut failed): (Vec<_>, Vec<_>) =
            votes.placement().voters().partition(|&node| self.peers.is_up(node) || !quorum_will_do);
        let ask = async |node| (node, self.while_answering(node, self.peers.call(node, hint)).await);
        let mut is_full = false;
        for (node, reply) in join_all(asked.into_iter().map(ask)).await {
            is_full |= matches!(reply, Err(Failure::Refused(Refusal::DiskFull)));
            match reply {
                Ok(voted) => {
                    voted.position.inspect(|&position| self.table.witness.hear(node, position));
                    votes.add(node, voted);
                }
                Err(_) => failed.push(node),
            }
        }
        match failed.is_empty() || quorum_will_do && votes.is_saved_by(|_| true) {
            true => Ok(()),
            false if is_full => Err(Error::DiskFull),
            false => Err(self.peers.unreachable(failed.into_iter())),
        }
    }

    /// For each block, whether a quorum holds both it and the new reference. With a rank for
    /// `inherited` references, it need not hold the block.
    async fn refer_to(
        self: &Arc<Self>,
        blocks: &[BlockRef],
        claim: &Claim,
        inherited: Option<Rank>,
    ) -> Result<Vec<bool>> {
        let votes: Vec<Votes<()>> =
            blocks.iter().map(|block| self.table.no_votes(block.partition)).collect::<Result<_>>()?;
        let mut by_node = BTreeMap::<NodeId, Vec<usize>>::new();
        for (index, votes) in votes.iter().enumerate() {
            // Placing the block again would need a node that seems down just as much.
            let needs_all = !votes.would_save(|node| self.peers.is_up(node));
            let asked = votes.placement().voters().filter(|&node| needs_all || self.peers.is_up(node));
            asked.for_each(|node| by_node.entry(node).or_default().push(index));
        }

        let (mut hedged, time) = (HedgedRequest::<NodeVotes>::new(self), self.peers.now().micros());
        for (&node, indexes) in &by_node {
            let call = |indexes: &[usize]| {
                let blocks = indexes.iter().map(|&index| (votes[index].partition_epoch(), blocks[index])).collect();
                let references = AdoptBlocks { blocks, claim: claim.clone(), time };
                match inherited {
                    Some(rank) => self.peers.call(node, &InheritBlocks { references, rank }).left_future(),
                    None => self.peers.call(node, &references).right_future(),
                }
            };
            let (calls, indexes): (Vec<_>, _) = (indexes.chunks(MAX_BATCH.get()).map(call).collect(), indexes.clone());
            let size = indexes.len() * size_of::<BlockRef>();
            let votes = async move {
                let replies = futures::future::try_join_all(calls).await?;
                Ok(indexes.into_iter().zip(replies.into_iter().flatten()).collect())
            };
            match cobble_peers::bulk::is_bulk() {
                true => hedged.start(node, votes),
                false => hedged.start_transfer(node, (Direction::Out, size), votes),
            }
        }
        let mut adoption = Adoption { blocks: self, votes, hedged };
        gather(&mut adoption).await?;
        adoption.hedged.leave_running(());
        Ok(adoption.votes.iter().map(|votes| votes.is_saved_by(|_| true)).collect())
    }
}

/// Many blocks' quorums, gathered with one call to each node.
struct Adoption<'a> {
    blocks: &'a Blocks,
    votes: Vec<Votes<()>>,
    hedged: HedgedRequest<NodeVotes>,
}

impl Adoption<'_> {
    /// A block waits for a lagging node only if placing it again would need such a node too. So when every disk is merely
    /// slow, a long body is not sent all over again.
    fn is_worth_waiting(&self, votes: &Votes<()>) -> bool {
        let state = |node| self.hedged.calls.state(node);
        let has_voted = |node| votes.votes.iter().any(|vote| vote.node == node);
        let is_prompt = |node| matches!(state(node), CallState::Awaited | CallState::Answered);
        let needs_laggards = !votes.would_save(is_prompt);
        let is_awaited = |node| *state(node) == CallState::Awaited || (needs_laggards && state(node).is_lagging());
        !votes.is_saved_by(|_| true) && votes.would_save(|node| has_voted(node) || is_awaited(node))
    }
}

impl Round for Adoption<'_> {
    type Vote = NodeVotes;
    type Outcome = ();

    fn calls(&mut self) -> &mut Calls<NodeVotes> {
        &mut self.hedged.calls
    }

    fn plan(&mut self) -> Result<Plan<()>> {
        Ok(if self.votes.iter().any(|votes| self.is_worth_waiting(votes)) { Plan::Wait(None) } else { Plan::Done(()) })
    }

    fn hear(&mut self, event: Event<NodeVotes>) {
        let Event::Done(node, Ok(votes)) = event else { return };
        for (index, voted) in votes.into_iter().filter_map(|(index, voted)| Some((index, voted?))) {
            voted.position.inspect(|&position| self.blocks.table.witness.hear(node, position));
            self.votes[index].add(node, voted);
        }
    }

    fn shortfall(&self) -> Error {
        self.blocks.peers.unreachable(self.hedged.calls.nodes(|state| *state != CallState::Answered))
    }
}
