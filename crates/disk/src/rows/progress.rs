//! Telling a **witness** outside the folder how far the store has come.
//!
//! A snapshot below the file system takes the [marks](super::marks) back with the rows, and leaves no trace in the folder.
//!
//! Invariant: the witness hears of each commit after it is synced, and before anybody sees it. So a sound store never
//! lacks what the witness has noted, and one that lacks nothing of it holds all that was shown.

use std::sync::Arc;

use cobble_model::mutation::rule;

use super::{engine::Engine, index::Index};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Tells a store and its copies from any other.
    pub store: u64,
    pub commits: u64,
}

/// What a note must outlast before the commit may be seen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outlasts {
    Kill,
    PowerCut,
}

pub trait Witness: Send + Sync {
    /// Calls come one at a time, and hold up all commits.
    fn note(&self, progress: Progress, outlasts: Outlasts);
}

impl<I: Index> Engine<I> {
    /// Whether the store was opened without commits that a witness has noted. One that lists all rows as lost has said so.
    pub fn lacks(&self, noted: Progress) -> bool {
        let held = if noted.store == self.opened_at.store { self.opened_at.commits } else { 0 };
        held < noted.commits && !self.has_listed_all_as_lost
    }

    /// Call it before anybody sees the rows. A start may show a commit that had failed, and that must stay too.
    pub fn set_witness(&self, witness: Arc<dyn Witness>) {
        let _no_commit = self.log.lock();
        if rule("start_tells_the_witness") {
            witness.note(Progress { commits: self.marks.commits(), ..self.opened_at }, Outlasts::PowerCut);
        }
        let _ = self.witness.set(witness);
    }

    /// Call it once the commit with the next claim is synced.
    pub fn tell_witness(&self) {
        let Some(witness) = self.witness.get().filter(|_| rule("commit_tells_the_witness")) else { return };
        let commits = self.marks.commits() + 1;
        // After a power cut the marks expose any restored backup, except on ZFS, and one that holds no claim yet.
        let is_first = commits == 1 && rule("first_count_is_synced");
        let outlasts = if is_first || self.marks.are_on_zfs() { Outlasts::PowerCut } else { Outlasts::Kill };
        witness.note(Progress { commits, ..self.opened_at }, outlasts);
    }
}
