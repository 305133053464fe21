//! Editing or expiring one version of an entry, in three trips: prepare, propose, commit. The rules, and why they are
//! safe, are in [`cobble_model::edit`].
//!
//! Invariant: an edit takes effect directly after the version that it was made from, or not at all.

use std::{ops::ControlFlow, sync::Arc};

use cobble_model::{
    Content, Entry, Key, Stamp,
    edit::{self, Promise, Proposal},
    mutation::{reached, rule},
};
use cobble_peers::{Error, Result};
use tokio::time::Instant;

use super::quorum::Fanout;
use crate::{
    Table,
    replica::calls::{CommitEdit, PrepareEdit, Propose},
};

/// With the pauses between them, these outlast a crowd of rivals.
const MAX_BALLOTS: u32 = 10;
/// In microseconds: more than the watermarks rise in the longest pause between two ballots.
const HEAD_START: u64 = 10_000_000;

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
    /// What the next ballot has to pass.
    highest: Stamp,
}

impl Table {
    /// Replaces the version stamped `seen`, which a read or a listing has returned. `None` expires it.
    ///
    /// Two different edits of one version must differ in their heads, by which repair tells them apart.
    pub async fn edit(self: &Arc<Self>, key: &Key, seen: Stamp, content: Option<Content>) -> Result<Edited> {
        if content.is_some() && !seen.can_be_edited() {
            return Err(Error::Refused("this version has been edited too often; copy it onto itself first".into()));
        }
        let own = Proposal { of: seen, content };
        let mut proposer = EditProposer { table: self, key, own, has_proposed: false, highest: seen };
        for losses in 0..MAX_BALLOTS {
            let began = Instant::now();
            if let ControlFlow::Break(edited) = proposer.ballot().await? {
                return Ok(edited);
            }
            self.back_off(began, losses).await;
        }
        Err(Error::Overloaded)
    }
}

/// Watermarks that are ahead of the clock keep rising, so a bid just above them could be too low again at every
/// attempt.
fn to_outbid(Promise { promised, watermarks, .. }: &Promise<Content>) -> Stamp {
    let is_by_watermarks = *promised == watermarks.announced && rule("ballot_runs_ahead_of_the_watermarks");
    if is_by_watermarks { Stamp::last_at(promised.time.saturating_add(HEAD_START)) } else { *promised }
}

impl EditProposer<'_> {
    async fn ballot(&mut self) -> Result<ControlFlow<Edited>> {
        let Self { table, key, .. } = *self;
        let ballot = Stamp::after(self.highest, table.peers.now(), table.peers.random());
        let prepare = || PrepareEdit { name: key.name.clone(), of: self.own.of, ballot };
        let votes = table.gather(key.partition, Fanout::All, prepare).await?;
        let promises: Vec<_> = votes.answers().cloned().collect();
        self.highest = promises.iter().map(to_outbid).fold(ballot, Stamp::max);
        if self.is_too_late(&promises).await? {
            let has_lost =
                edit::chosen(&promises).is_some_and(|chosen| chosen.of == self.own.of && *chosen != self.own);
            let may_be_made = self.has_proposed && !has_lost;
            return Ok(ControlFlow::Break(if may_be_made { Edited::Unknown } else { Edited::NotMade }));
        } else if promises.iter().any(|promise| promise.promised != ballot) {
            return Ok(ControlFlow::Continue(()));
        }

        let proposal = edit::pending(&promises).unwrap_or(&self.own);
        let is_own = *proposal == self.own;
        self.has_proposed |= is_own;
        let propose = || Propose { name: key.name.clone(), ballot, proposal: proposal.clone() };
        let votes = table.gather(key.partition, Fanout::All, propose).await?;
        self.highest = votes.answers().copied().fold(ballot, Stamp::max);
        if self.highest != ballot {
            return Ok(ControlFlow::Continue(()));
        }

        let entry = Entry { stamp: edit::stamp(proposal, is_own, &promises), content: proposal.content.clone() };
        let commit_edit = |holder| CommitEdit { name: key.name.clone(), ballot, entry: entry.clone(), holder };
        match table.complete_past_closed_watermarks(&mut table.no_votes(key.partition)?, commit_edit).await {
            Ok(()) if is_own => Ok(ControlFlow::Break(Edited::Made)),
            Ok(()) => {
                reached("edit_finished_by_a_rival");
                Ok(ControlFlow::Break(Edited::NotMade))
            }
            Err(Error::Expired) => Ok(ControlFlow::Continue(())),
            Err(error) => Err(error),
        }
    }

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
