//! What a quorum's replies to a read mean. It sends nothing and keeps nothing.

use cobble_model::{
    Entry, NodeId,
    mutation::rule,
    verdict::{Holding, Verdict, verdict},
};

use super::Votes;
use crate::replica::calls::{Held, Kept, Stored};

pub(super) enum Decision {
    /// This is the answer: the key is absent, or holds the entry that the gateway knows to have reached a quorum.
    Known(Option<Entry>),
    Winner(Winner),
    /// One replica holds a live version that another, `empty`, calls dead. Usually the replies straddle a purge.
    Contradiction {
        empty: Option<NodeId>,
    },
    /// No reply has the content of the newest version. It is `held_by` some replicas, and others have lost a body.
    NoContent {
        held_by: Vec<NodeId>,
        lost_by: Vec<NodeId>,
    },
}

/// The newest version that the quorum holds.
pub(super) struct Winner {
    pub entry: Entry,
    /// The replicas that are known to hold it. A write-back adds to them.
    pub holders: Votes<Stored>,
    /// Whether it is a fast write that its writer has acknowledged, and so has on a quorum.
    pub is_acknowledged: bool,
}

impl Winner {
    pub(super) fn needs_write_back(&self) -> bool {
        !self.is_acknowledged && !self.holders.is_quorum() && rule("write_back")
    }

    /// Until a quorum reports it as confirmed, a tentative entry may come back under a new stamp. Any other is final.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.entry.stamp.is_tentative()
            && !self.is_acknowledged
            && !self.holders.is_quorum_of(|vote| vote.answer.kept == Kept::Confirmed)
    }
}

/// `settled` is an entry of the key that is known to have reached a quorum.
pub(super) fn decide(votes: &Votes<Held>, settled: Option<&Entry>) -> Decision {
    let nodes =
        |test: fn(&Held) -> bool| votes.votes.iter().filter(move |vote| test(&vote.answer)).map(|vote| vote.node);
    let newest = match verdict(votes.answers().map(|held| held.holding)) {
        Verdict::Winner(newest) => newest,
        Verdict::Absent => return Decision::Known(None),
        Verdict::Contradiction => {
            return Decision::Contradiction {
                empty: nodes(|held| matches!(held.holding, Holding::Nothing { .. })).next(),
            };
        }
    };
    if let Some(entry) = settled.filter(|entry| entry.stamp == newest.stamp) {
        return Decision::Known(Some(entry.clone()));
    }
    let has_it = |held: &Held| held.holding == Holding::Version(newest);
    let Some(entry) = votes.answers().filter(|held| has_it(held)).find_map(Held::entry) else {
        let holders = votes.votes.iter().filter(|vote| has_it(&vote.answer) && !vote.answer.has_lost_body);
        let held_by = holders.map(|vote| vote.node).collect();
        return Decision::NoContent { held_by, lost_by: nodes(|held| held.has_lost_body).collect() };
    };
    Decision::Winner(Winner {
        entry,
        holders: votes
            .carry(|held| has_it(held).then(|| Stored { seal: held.seal, kept: Kept::held(held.reports_confirmed) })),
        is_acknowledged: votes.answers().any(|held| has_it(held) && held.acknowledged),
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cobble_model::{Content, Epoch, Layout, PartitionId, Placement, Stamp, Watermark};

    use super::*;
    use crate::replica::calls::Voted;

    const NODES: [NodeId; 3] = [NodeId([0; 32]), NodeId([1; 32]), NodeId([2; 32])];

    /// An odd time makes it a fast write.
    fn entry(time: u64) -> Entry {
        Entry { stamp: Stamp { time, writer: Stamp::writer(1) }, content: Some(Content::default()) }
    }

    fn holds(time: u64) -> Held {
        let holding = Holding::Version(entry(time).version());
        Held {
            holding,
            content: entry(time).content,
            has_lost_body: false,
            reports_confirmed: true,
            acknowledged: false,
            seal: Default::default(),
        }
    }

    fn nothing(resolved: u64) -> Held {
        Held { holding: Holding::Nothing { resolved: Watermark::at(resolved) }, content: None, ..holds(0) }
    }

    fn votes(replies: [Held; 2]) -> Votes<Held> {
        let layout = Layout { placements: vec![Placement::settled(Epoch(1), NODES)], ..Layout::default() };
        let mut votes = Votes::new(Arc::new(layout), PartitionId(0));
        for (node, answer) in NODES.into_iter().zip(replies) {
            votes.add(node, Voted { incarnations: vec![0; 3], position: None, disk: Default::default(), answer });
        }
        votes
    }

    /// The winner's time, whether it needs a write-back, and whether it is in doubt.
    fn winner(replies: [Held; 2]) -> (u64, bool, bool) {
        let Decision::Winner(winner) = decide(&votes(replies), None) else { panic!("there is no winner") };
        (winner.entry.stamp.time, winner.needs_write_back(), winner.is_in_doubt())
    }

    #[test]
    fn the_newest_version_wins_and_is_written_back_unless_both_hold_it() {
        assert_eq!(winner([holds(10), Held { content: None, ..holds(10) }]), (10, false, false));
        assert_eq!(winner([holds(10), holds(12)]), (12, true, false));
        assert_eq!(winner([holds(10), nothing(8)]), (10, true, false));
    }

    #[test]
    fn a_fast_write_is_in_doubt_until_a_quorum_vouches_for_it_or_its_writer_has_acknowledged_it() {
        assert_eq!(winner([holds(11), holds(11)]), (11, false, false));
        assert_eq!(winner([holds(11), Held { reports_confirmed: false, ..holds(11) }]), (11, false, true));
        assert_eq!(winner([holds(11), holds(10)]), (11, true, true));
        assert_eq!(winner([Held { acknowledged: true, ..holds(11) }, holds(10)]), (11, false, false));
        assert_eq!(winner([holds(13), Held { acknowledged: true, ..holds(11) }]), (13, true, true));
    }

    #[test]
    fn a_settled_entry_is_the_answer_only_while_it_is_the_newest() {
        let replies = |newest| votes([Held { content: None, ..holds(newest) }, holds(8)]);
        assert!(matches!(decide(&replies(10), Some(&entry(10))), Decision::Known(Some(known)) if known == entry(10)));
        assert!(matches!(decide(&replies(12), Some(&entry(10))), Decision::NoContent { .. }));
    }

    #[test]
    fn an_older_body_never_stands_in_for_a_lost_one() {
        let replies = votes([holds(10), Held { content: None, has_lost_body: true, ..holds(12) }]);
        assert!(
            matches!(decide(&replies, None), Decision::NoContent { held_by, lost_by } if held_by.is_empty() && lost_by == [NODES[1]])
        );
    }

    #[test]
    fn a_version_below_the_resolved_watermark_of_an_empty_replica_is_not_returned() {
        assert!(matches!(decide(&votes([nothing(0), nothing(20)]), None), Decision::Known(None)));
        let decision = decide(&votes([holds(10), nothing(20)]), Some(&entry(10)));
        assert!(matches!(decision, Decision::Contradiction { empty } if empty == Some(NODES[1])));
    }
}
