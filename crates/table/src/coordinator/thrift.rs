//! What a read does so that a body crosses no line twice.
//!
//! A long queue keeps writes under way for longer, so more reads meet one. If each of those moved the body again, the
//! queue would feed itself.
//!
//! Invariant: nothing here decides a read. It only waits, supplies content that belongs to a stamp, or sends a copy that
//! the writer might have sent.

use std::{sync::Arc, time::Duration};

use cobble_model::{
    Entry, Key, NodeId,
    mutation::{reached, rule},
    verdict::Holding,
};
use futures::FutureExt;

use super::{Votes, decide::Winner, is_short};
use crate::{
    Table,
    replica::calls::{At, Held, Source, Store},
};

/// By this age a fast write's acknowledgement has reached its readers, even over the longest links and behind queues.
const WRITERS_TIME: Duration = Duration::from_secs(1);

impl Table {
    /// How long to wait for [the writer's word](super::acknowledged) before writing its body back over a full line.
    pub(super) fn time_left_to_writer(&self, winner: &Winner) -> Option<Duration> {
        let is_full = |node| self.peers.lines.room(self.peers.id(), node) < 1.0;
        let waits = winner.is_in_doubt()
            && winner.needs_write_back()
            && !is_short(&winner.entry)
            && winner.holders.placement().voters().any(is_full)
            && rule("reader_leaves_the_body_to_its_writer");
        waits.then(|| WRITERS_TIME.checked_sub(self.peers.age_of(winner.entry.stamp)))?
    }

    /// Makes the third copy of an acknowledged fast write, if this site's replica has just shown that it lacks it.
    pub(super) fn complete_own_site(self: &Arc<Self>, key: &Key, winner: &Winner, votes: &Votes<Held>) {
        let lacks_it = |node: &NodeId| winner.holders.votes.iter().all(|vote| vote.node != *node);
        let mut lacking = votes.votes.iter().map(|vote| vote.node).filter(lacks_it);
        if winner.is_acknowledged
            && let Some(node) = lacking.find(|&node| self.peers.lines.is_in_site(node))
            && rule("reader_makes_its_sites_copy")
        {
            reached("reader_made_the_third_copy");
            let store = Store { name: key.name.clone(), entry: winner.entry.clone(), source: Source::Spare };
            self.peers.straggle(self.peers.call(node, &At(votes.partition_epoch(), store)).map(drop));
        }
    }
}

impl Votes<Held> {
    /// Puts in the content that replicas have left out because the gateway has this entry.
    pub(super) fn fill_in(&mut self, entry: &Entry) {
        for vote in self.votes.iter_mut().filter(|vote| vote.answer.holding == Holding::Version(entry.version())) {
            vote.answer.content.clone_from(&entry.content);
        }
    }
}
