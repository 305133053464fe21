//! What the sites agree on: the step from one epoch to the next.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{Layout, LayoutVoter};
use crate::PartitionId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// A new version, in full.
    Version(Arc<Layout>),
    MoveProgressStep(MoveProgressStep),
    /// Progress, after which these planned moves have begun. Since [`Format::RELEASE_0_6`](crate::Format::RELEASE_0_6).
    Handover {
        progress: MoveProgressStep,
        begun: BTreeSet<PartitionId>,
    },
}

/// The progress of moves within one layout version. A move takes many such steps, so they travel as differences.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveProgressStep {
    /// Partitions whose learners have all joined.
    pub moved: BTreeSet<PartitionId>,
    /// Partitions whose replicas all hold every block, so that the draining ones may let go.
    pub filled: BTreeSet<PartitionId>,
    /// Voters whose disks were replaced, with their new lives.
    pub reborn: Vec<LayoutVoter>,
}

impl Step {
    /// The layout that this step makes of the one that it was agreed for.
    pub fn take_from(&self, base: &Layout) -> Arc<Layout> {
        let (MoveProgressStep { moved, filled, reborn }, begun) = match self {
            Self::Version(layout) => return layout.clone(),
            Self::MoveProgressStep(progress) => (progress, &BTreeSet::new()),
            Self::Handover { progress, begun } => (progress, begun),
        };
        let mut layout = Layout { epoch: base.epoch.next(), ..base.clone() };
        for (partition, placement) in (0..=u16::MAX).map(PartitionId).zip(&mut layout.placements) {
            if moved.contains(&partition) {
                placement.finish_move(layout.epoch);
            } else if filled.contains(&partition) {
                placement.draining.retain(|&node| placement.stand_ins.iter().any(|it| it.absent == node));
            }
            if begun.contains(&partition) {
                placement.begin_planned_move(layout.epoch);
            }
        }
        for voter in &mut layout.voters {
            *voter = *reborn.iter().find(|reborn| reborn.node == voter.node).unwrap_or(voter);
        }
        Arc::new(layout)
    }
}
