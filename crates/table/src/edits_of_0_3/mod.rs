//! What is left of release 0.3's [edits](cobble_model::edits_of_0_3). It goes with format 7.
//!
//! Until the format has switched, nodes of 0.3 still edit, and as replicas they refuse to swap an upload's entry. So this
//! release votes on their edits, makes its own of uploads' entries, and clears away the markers that either leaves.

mod markers;
mod votes;

use std::{sync::Arc, time::Duration};

use cobble_model::{
    Ballot, Content, Entry, Key, Stamp, Watermark,
    edits_of_0_3::{self as edit, Promise, Proposal},
    mutation::rule,
};
use cobble_peers::{
    Error, Result,
    paxos::{Decision, Phase, Stop, require_promises},
    requester::last_look,
};

use self::votes::{CommitEdit, PrepareEdit, Propose};
pub(crate) use self::{markers::convert_expiry_markers, votes::routes};
use crate::{
    Table,
    coordinator::{Fanout, HEAD_START},
};

struct EditProposer<'a> {
    table: &'a Arc<Table>,
    key: &'a Key,
    own: Proposal<Content>,
}

impl Table {
    /// Replaces or deletes the version stamped `seen`. Unless it returns true, only a read tells what the key holds.
    ///
    /// Two different edits of one version must differ in their heads, by which repair tells them apart.
    pub async fn edit(self: &Arc<Self>, key: &Key, seen: Stamp, content: Option<Content>) -> Result<bool> {
        let own = Proposal { of: seen, content };
        self.peers.propose(EditProposer { table: self, key, own }, Ballot::stored_as(seen)).await
    }
}

/// What the next ballot must exceed to be promised. Watermarks that are ahead of the clock keep rising, so a ballot
/// just above them could be too low again at every attempt.
fn to_outbid(&Promise { promised, watermarks, .. }: &Promise<Content>) -> Ballot {
    match promised == Ballot::last_below(watermarks.announced) && rule("ballot_runs_ahead_of_the_watermarks") {
        true => Ballot::last_below(Watermark::at(promised.round.saturating_add(HEAD_START))),
        false => promised,
    }
}

impl Decision for EditProposer<'_> {
    type Value = Proposal<Content>;
    type Outcome = bool;
    const IS_OF_AN_ENTRY: bool = true;

    async fn prepare(&mut self, ballot: Ballot) -> Phase<Self::Value, Self> {
        let (Self { table, key, own }, seen) = (&*self, self.own.of);
        let prepare = || PrepareEdit { name: key.name.clone(), of: seen, ballot };
        let promises: Vec<_> = match table.gather(key.partition, Fanout::All, prepare).await {
            // Only a frozen shard refuses a prepare in this way.
            Err(Error::Expired) => return Err(Error::Moved.into()),
            votes => votes?.answers().cloned().collect(),
        };
        // A later stamp may be a failed write's, on one replica only. A read either settles that one or finds `seen`.
        if edit::is_overtaken(seen, &promises)
            || (edit::must_read_again(seen, &promises)
                && table.read(key).await?.entry.is_none_or(|it| it.stamp != seen))
        {
            return Err(Stop::Done(false));
        }
        require_promises(ballot, promises.iter().map(to_outbid))?;
        let proposal = edit::pending(&promises).unwrap_or(own);
        if proposal == own {
            // A stamp does not tell when its version was edited.
            last_look(if seen.edits() == 0 { table.peers.age_of(seen) } else { Duration::ZERO }).await?;
        }
        Ok(proposal.clone())
    }

    async fn accept(&mut self, ballot: Ballot, proposal: &Self::Value) -> Phase<(), Self> {
        let propose = || Propose { name: self.key.name.clone(), ballot, proposal: proposal.clone() };
        require_promises(ballot, self.table.gather(self.key.partition, Fanout::All, propose).await?.answers().copied())
    }

    async fn commit(&mut self, ballot: Ballot, proposal: Self::Value) -> Phase<bool, Self> {
        let (Self { table, key, .. }, is_own) = (&*self, proposal == self.own);
        let entry = Entry { stamp: proposal.of.edited(), content: proposal.content };
        let commit = |holder| CommitEdit { name: key.name.clone(), ballot, entry: entry.clone(), holder };
        match table.complete_past_closed_watermarks(&mut table.no_votes(key.partition)?, commit).await {
            Ok(()) => Ok(is_own),
            // It has met a swap.
            Err(Error::Undecided) => Ok(false),
            // A closed watermark has passed the ballot or the stamp.
            Err(Error::Expired) => Err(Stop::Outbid(ballot)),
            Err(error) => Err(error.into()),
        }
    }
}
