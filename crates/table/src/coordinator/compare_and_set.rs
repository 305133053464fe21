//! Editing or expiring one version of an entry, in three trips: prepare, propose, commit. The rules, and why they are
//! safe, are in [`cobble_model::edit`].
//!
//! Invariant: an edit takes effect directly after the version that it was made from, or not at all.

use std::{sync::Arc, time::Duration};

use cobble_model::{
    Ballot, Content, Entry, Key, Stamp, Watermark,
    edit::{self, Promise, Proposal},
    mutation::{reached, rule},
};
use cobble_peers::{
    Error, Result,
    paxos::{Decision, Phase, Stop, require_promises},
    requester::last_look,
};

use super::{Swapped, quorum::Fanout};
use crate::{
    Table,
    replica::calls::{CommitEdit, PrepareEdit, Propose},
};

/// In microseconds: more than the watermarks rise in the longest pause between two ballots.
pub(super) const HEAD_START: u64 = 10_000_000;

/// What became of an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edited {
    /// It is synced in two sites, or a write has replaced it since.
    Made,
    /// Nobody will ever see it.
    NotMade,
    /// The version has been replaced, perhaps by this very edit, which another proposer may have finished.
    Unknown,
}

/// One gateway's part in deciding the edit of one version.
struct EditProposer<'a> {
    table: &'a Arc<Table>,
    key: &'a Key,
    own: Proposal<Content>,
    has_proposed: bool,
    /// Whether it buries a half-made expiry, where it would otherwise finish it.
    spares: bool,
}

impl Table {
    /// Replaces the version stamped `seen`, which a read or a listing has returned. `None` expires it.
    ///
    /// Two different edits of one version must differ in their heads, by which repair tells them apart. The content
    /// must name no block that the version does not: it keeps that one's [upload](cobble_model::UploadId).
    pub async fn edit(self: &Arc<Self>, key: &Key, seen: Stamp, content: Option<Content>) -> Result<Edited> {
        self.edit_sparing(key, seen, content, false).await
    }

    /// The same. With `spares`, the version is no longer meant to expire. An expiry that was left half made is then not
    /// finished, but buried by a [swap](super::swap), and this edit is not made.
    pub async fn edit_sparing(
        self: &Arc<Self>,
        key: &Key,
        seen: Stamp,
        content: Option<Content>,
        spares: bool,
    ) -> Result<Edited> {
        if content.is_some() && !seen.can_be_edited() {
            return Err(Error::Refused("this version has been edited too often; copy it onto itself first".into()));
        }
        let own = Proposal { of: seen, content };
        self.peers
            .propose(EditProposer { table: self, key, own, has_proposed: false, spares }, Ballot::stored_as(seen))
            .await
    }
}

/// What the next ballot must exceed to be promised. Watermarks that are ahead of the clock keep rising, so a ballot
/// just above them could be too low again at every attempt.
fn to_outbid(Promise { promised, watermarks, .. }: &Promise<Content>) -> Ballot {
    let is_by_watermarks =
        *promised == Ballot::last_below(watermarks.announced) && rule("ballot_runs_ahead_of_the_watermarks");
    if is_by_watermarks {
        Ballot::last_below(Watermark::at(promised.round.saturating_add(HEAD_START)))
    } else {
        *promised
    }
}

impl Decision for EditProposer<'_> {
    /// With the stamp under which it is installed.
    type Value = (Proposal<Content>, Stamp);
    type Outcome = Edited;
    const IS_OF_AN_ENTRY: bool = true;

    async fn prepare(&mut self, ballot: Ballot) -> Phase<Self::Value, Self> {
        let prepare = || PrepareEdit { name: self.key.name.clone(), of: self.own.of, ballot };
        let votes = match self.table.gather(self.key.partition, Fanout::All, prepare).await {
            // Only a frozen shard refuses a prepare in this way.
            Err(Error::Expired) if self.has_proposed => return Err(Error::MovedMeanwhile(self.own.of).into()),
            Err(Error::Expired) => return Err(Error::Moved.into()),
            votes => votes?,
        };
        let promises: Vec<_> = votes.answers().cloned().collect();
        if self.is_too_late(&promises).await? {
            let has_lost =
                edit::chosen(&promises).is_some_and(|chosen| chosen.of == self.own.of && *chosen != self.own);
            return Err(Stop::Done(if self.has_proposed && !has_lost { Edited::Unknown } else { Edited::NotMade }));
        }
        require_promises(ballot, promises.iter().map(to_outbid))?;
        let proposal = edit::pending(&promises).unwrap_or(&self.own);
        if *proposal == self.own {
            // A stamp does not tell when its version was edited.
            let seen = self.own.of;
            last_look(if seen.edits() == 0 { self.table.peers.age_of(seen) } else { Duration::ZERO }).await?;
        }
        if self.spares && proposal.content.is_none() && rule("edit_buries_an_expiry_without_a_rule") {
            // Settling finds the expiry if a reader may have seen it, and otherwise stamps the version above it.
            return Err(match Box::pin(self.table.settle(self.key, vec![proposal.of.edited()])).await {
                Ok(_) => Stop::Done(if self.has_proposed { Edited::Unknown } else { Edited::NotMade }),
                Err(Error::Moved) if self.has_proposed => Error::MovedMeanwhile(self.own.of).into(),
                Err(error) => error.into(),
            });
        }
        Ok((proposal.clone(), edit::stamp(proposal, *proposal == self.own, &promises)))
    }

    async fn accept(&mut self, ballot: Ballot, (proposal, _): &Self::Value) -> Phase<(), Self> {
        self.has_proposed |= *proposal == self.own;
        let propose = || Propose { name: self.key.name.clone(), ballot, proposal: proposal.clone() };
        require_promises(ballot, self.table.gather(self.key.partition, Fanout::All, propose).await?.answers().copied())
    }

    async fn commit(&mut self, ballot: Ballot, (proposal, stamp): Self::Value) -> Phase<Edited, Self> {
        let (Self { table, key, .. }, is_own) = (&*self, proposal == self.own);
        let entry = Entry { stamp, content: proposal.content };
        let commit_edit = |holder| CommitEdit { name: key.name.clone(), ballot, entry: entry.clone(), holder };
        match table.complete_past_closed_watermarks(&mut table.no_votes(key.partition)?, commit_edit).await {
            Ok(()) if is_own => Ok(Edited::Made),
            Ok(()) => {
                reached("edit_finished_by_a_rival");
                Ok(Edited::NotMade)
            }
            Err(Error::Undecided) => match Box::pin(table.settle(key, vec![stamp])).await {
                Ok((Swapped::Made(_), _)) if is_own => Ok(Edited::Made),
                Ok((Swapped::Unknown, _)) if is_own => Ok(Edited::Unknown),
                Ok(_) => Ok(Edited::NotMade),
                Err(Error::Moved) => Err(Error::MovedMeanwhile(self.own.of).into()),
                Err(error) => Err(error.into()),
            },
            // A closed watermark has passed the ballot or the stamp.
            Err(Error::Expired) => Err(Stop::Outbid(ballot)),
            Err(error) => Err(error.into()),
        }
    }
}

impl EditProposer<'_> {
    /// Whether the version is no longer the latest.
    async fn is_too_late(&self, promises: &[Promise<Content>]) -> Result<bool> {
        let seen = self.own.of;
        if edit::is_overtaken(seen, promises) {
            return Ok(true);
        }
        // A later stamp may be a failed write's, on one replica only. A read either settles that one or finds `seen`.
        Ok(edit::must_read_again(seen, promises)
            && self.table.read(self.key).await?.entry.is_none_or(|entry| entry.stamp != seen))
    }
}
