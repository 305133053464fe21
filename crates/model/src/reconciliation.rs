//! What one replica can tell of a key's [versions](crate::versions), although it has missed some of their writes.
//!
//! A quorum always shows a head with the archive that goes with it. One replica may hold any mix of earlier and later writes,
//! and after an accepted loss that mix is all there is. A **reconciliation** makes the two agree again.
//!
//! Invariant: afterwards the head shows every live entry of the archive, and its token has passed all their stamps.

use crate::{
    Key, Stamp, Watermark,
    mutation::rule,
    shard_move::is_copy,
    verdict::Version,
    versions::{History, Number, Token, is_removed_copy},
};

/// What a replica holds under a key's own name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum HeldHead {
    Nothing,
    Tombstone(Stamp),
    Live(History<()>),
}

impl HeldHead {
    pub fn history(&self) -> Option<&History<()>> {
        if let Self::Live(history) = self { Some(history) } else { None }
    }

    /// An entry of the archive that is stamped above this comes from a later step.
    fn last_step(&self) -> Watermark {
        Watermark::at(match self {
            Self::Nothing => 0,
            Self::Tombstone(stamp) => stamp.time,
            Self::Live(history) => history.token.time,
        })
    }

    /// Whether a replica that holds this, and `archived` under `number`, has yet to get the write that brings that
    /// version. If so, it has got that write, or none will come, once it has resolved the result.
    pub fn awaits(&self, number: Number, archived: Option<Version>) -> Option<Watermark> {
        let awaited = self.last_step().max(Watermark::at(archived.map_or(0, |it| it.stamp.time)));
        let is_promoted_later = awaited > self.last_step()
            && self.history().is_none_or(|it| it.current != number && !it.has_deleted(number));
        let exists = self.history().is_some_and(|it| it.shows(number))
            || (is_promoted_later && rule("promotion_needs_no_earlier_head"));
        (exists && archived.is_none_or(is_removed_copy)).then_some(awaited)
    }
}

/// Of one key. It is shown each entry of the archive, and takes the same memory however many there are.
#[derive(Clone, Debug)]
pub struct Reconciliation {
    head: HeldHead,
    /// Whether the head's own version can be read.
    is_readable: bool,
    /// The newest version that can be read.
    newest: Option<Number>,
    /// The latest time that the head's token, or a later step, has stamped.
    latest: Watermark,
}

impl Reconciliation {
    pub fn new(head: HeldHead, is_readable: bool) -> Self {
        let newest = head.history().filter(|_| is_readable).map(|it| it.current);
        Self { newest, latest: head.last_step(), head, is_readable }
    }

    /// Returns whether the entry is a **stray**: the copy of a version that the head shows to be deleted. The key's next
    /// version would uncover it.
    pub fn note(&mut self, (key, number): (&Key, Number), entry: Version, is_readable: bool) -> bool {
        // A move stamps its copies anew, which says nothing of their steps.
        let is_later = self.head == HeldHead::Nothing
            || (entry.stamp > self.head.last_step() && !(is_copy(key, entry.stamp) && rule("moved_copy_is_no_step")));
        if is_later {
            self.latest = self.latest.max(Watermark::at(entry.stamp.time));
        }
        let history = self.head.history();
        let exists = (is_later && history.is_none_or(|it| !it.has_deleted(number)))
            || history.is_some_and(|it| it.shows(number) || number == it.current);
        if entry.live && is_readable && exists {
            self.newest = self.newest.max(Some(number));
        }
        entry.live && !exists && rule("loss_removes_stray_copies")
    }

    /// Whether the head's own version stays the current one.
    pub fn keeps_current(&self) -> bool {
        self.is_readable && self.head.history().is_some_and(|it| Some(it.current) == self.newest)
    }

    /// No head that the replica has missed is much older than this.
    pub fn latest(&self) -> Watermark {
        self.latest
    }

    /// The history that the head needs, unless it is right as it is. Its token is good for the archive of `head`, and passes
    /// `closed`.
    ///
    /// A head stays current although the archive has its version's deletion: if that is the `null` version, its successor
    /// may be what was lost. The token must pass that deletion, or the version's next copy would lose to it.
    pub fn history(&self, head: &Key, closed: Watermark) -> Option<History<()>> {
        let current = self.newest?;
        let is_outdated = self.latest > self.head.last_step() && rule("reconciled_token_passes_the_archive");
        if self.keeps_current() && !is_outdated {
            return None;
        }
        // Only a head says which version is `null`, but one from before versioning always is.
        let mut history = self.head.history().cloned().unwrap_or_else(History::unversioned);
        let replaced = std::mem::replace(&mut history.current, current);
        history.removed.retain(|&number| number != current && number != replaced);
        history.promotions = history.promotions.wrapping_add(1);
        Some(History { token: Token::after(None, head.bucket()?, self.latest.max(closed), 0), ..history })
    }
}
