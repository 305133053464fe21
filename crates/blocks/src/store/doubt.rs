//! Whether some block of a partition may be in fewer than two sites, as far as this replica answers for it.
//!
//! A block is acknowledged in two sites, so a late third copy endangers nothing. Only a lost copy does.
//!
//! Invariant: a replica that may have lost a copy, or that has to make up for another's, names no holder until it has
//! [counted](crate::resync::count) the copies of every block that it lacks. Any other reports nothing, however late it is.
//!
//! A replica that takes another's place knows every reference once it has joined, so its count covers the leaver's copies.
//! A stand-in does without the old blocks. Beside one, the regular replicas count, once they have caught up.

use std::collections::BTreeMap;

use cobble_model::{BlockRef, NodeId};
use tokio::time::Instant;

/// Which copies may be gone. The difference matters only to a stand-in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Loss {
    /// Another node's, or some here that are known to be damaged.
    Known,
    /// Any that this node had: it has started, a disk has changed, or lost references have come back.
    Own,
}

/// What a count has found.
#[derive(Clone, PartialEq)]
pub(crate) struct Counted {
    pub loss: Loss,
    /// The nodes that had every block that this replica lacked, and that is not listed.
    pub holders: Vec<NodeId>,
    /// Blocks that are followed one by one until they are here, each with the nodes that are known to have it. `None` if
    /// both other replicas do, or no object needs it.
    pub short: BTreeMap<BlockRef, Option<Vec<NodeId>>>,
    /// When to count again, if another replica may lack a block that is not listed.
    pub again_at: Option<Instant>,
}

impl Counted {
    pub(crate) fn new(loss: Loss, holders: Vec<NodeId>) -> Self {
        Self { loss, holders, short: BTreeMap::new(), again_at: None }
    }

    pub(crate) fn is_partial(&self) -> bool {
        self.again_at.is_some()
    }
}

/// The default is that there is none.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Doubt {
    /// The loss for which a count is owed.
    owed: Option<Loss>,
    /// It was raised after the latest audit began, whose count therefore proves nothing.
    is_new: bool,
    /// The latest count, while it leaves anything open.
    counted: Option<Counted>,
}

impl Doubt {
    pub(crate) fn raise(&mut self, loss: Loss) {
        let open = self.counted.take().map(|counted| counted.loss);
        (self.owed, self.is_new) = (self.owed.max(open).max(Some(loss)), true);
    }

    /// Call it before an audit looks at anything. Returns the loss for which it has to count.
    pub(crate) fn begin_count(&mut self) -> Option<Loss> {
        self.is_new = false;
        let is_due = |counted: &&Counted| counted.again_at.is_some_and(|at| at <= Instant::now());
        self.owed.or(self.counted.as_ref().filter(is_due).map(|counted| counted.loss))
    }

    pub(crate) fn end_count(&mut self, counted: Counted) {
        if !self.is_new {
            (self.owed, self.counted) = (None, Some(counted));
            self.revise(|_| ());
        }
    }

    /// Changes what the latest count has left open.
    pub(crate) fn revise(&mut self, change: impl FnOnce(&mut Counted)) {
        self.counted.as_mut().map(change);
        self.counted.take_if(|counted| counted.short.is_empty() && !counted.is_partial());
    }

    pub(crate) fn counted(&self) -> Option<&Counted> {
        self.counted.as_ref()
    }

    /// Whether this block may have lost a copy.
    pub(crate) fn covers(&self, block: &BlockRef) -> bool {
        self.owed.is_some() || self.counted().is_some_and(|it| it.is_partial() || it.short.contains_key(block))
    }

    /// The nodes that are known to have all the blocks in doubt. `None` if no block that matters is in doubt.
    pub(crate) fn holders(&self) -> Option<Vec<NodeId>> {
        if self.owed.is_some() {
            return Some(Vec::new());
        }
        let counted = self.counted()?;
        let mut all = counted.short.values().flatten().chain(counted.is_partial().then_some(&counted.holders));
        let mut common = all.next()?.clone();
        all.for_each(|holders| common.retain(|node| holders.contains(node)));
        Some(common)
    }
}

#[test]
fn a_count_proves_nothing_about_a_loss_that_came_while_it_ran() {
    let mut doubt = Doubt::default();
    assert!(doubt.begin_count().is_none() && doubt.holders().is_none());
    doubt.raise(Loss::Own);
    let loss = doubt.begin_count().unwrap();
    doubt.raise(Loss::Known);
    doubt.end_count(Counted::new(loss, vec![NodeId([1; 32])]));
    assert_eq!(doubt.holders(), Some(Vec::new()));
    assert!(doubt.begin_count() == Some(Loss::Own));
    doubt.end_count(Counted::new(loss, Vec::new()));
    assert!(doubt == Doubt::default());
}
