//! The **lineage** of registers' recent values, by which a change that was outbid learns whether it has taken effect.
//!
//! Each proposer tells the replicas which value its own was made from, and which changes made it. That is kept in memory
//! only, and may be lost. The change is then in doubt, and fails.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    NodeId, PartitionId,
    id::short_hash,
    register::{Fate, Step, fate_of},
};
use cobble_peers::rpc::{Call, Router};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Table;

/// The steps and their changes that a node remembers, of all registers together. They take up to 1 MB.
const MEMORY: usize = 16_384;
/// The steps of one answer. A change gives up long before so many others have had their turns.
const MOST_TOLD: usize = 512;
/// Well within a turn.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Lineage(Mutex<Steps>);

#[derive(Default)]
struct Steps {
    /// By the hashes of their registers' names, the newest last.
    all: VecDeque<(u64, Step)>,
    weight: usize,
}

impl Lineage {
    fn note(&self, name: &[u8], step: Step) {
        let steps = &mut *self.0.lock();
        steps.weight += 1 + step.changes.len();
        steps.all.push_back((short_hash(&[name]), step));
        while steps.weight > MEMORY
            && let Some((_, oldest)) = steps.all.pop_front()
        {
            steps.weight -= 1 + oldest.changes.len();
        }
    }

    fn since(&self, name: &[u8], round: u64) -> Vec<Step> {
        let (hash, steps) = (short_hash(&[name]), self.0.lock());
        let wanted = steps.all.iter().rev().filter(|(it, step)| *it == hash && step.round >= round);
        wanted.take(MOST_TOLD).map(|(_, step)| step.clone()).collect()
    }

    /// As far as this node knows. The change was `proposed` first in that round.
    pub(super) fn fate_of(&self, name: &[u8], change: u64, proposed: u64, base: Option<u64>) -> Fate {
        fate_of(change, proposed, base, &self.since(name, proposed))
    }
}

#[derive(Serialize, Deserialize)]
struct NoteStep {
    name: Bytes,
    step: Step,
}

impl Call for NoteStep {
    const ID: u8 = 184;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
struct AskSteps {
    name: Bytes,
    since: u64,
}

impl Call for AskSteps {
    const ID: u8 = 185;
    type Reply = Vec<Step>;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, NoteStep { name, step }| async move {
        table.coordinator.lineage.note(&name, step);
        Ok(())
    });
    router.on(|table, _, AskSteps { name, since }| async move { Ok(table.coordinator.lineage.since(&name, since)) });
}

impl Table {
    fn other_replicas_of(&self, name: &[u8]) -> Vec<NodeId> {
        let layout = self.newest_layout();
        let placement = layout.as_ref().and_then(|it| it.placement(PartitionId::of(name, self.partitions())));
        placement.into_iter().flat_map(|it| it.voters()).filter(|&node| node != self.peers.id()).collect()
    }

    /// Call it just before the step's value is sent to be accepted.
    pub(super) fn announce_step(self: &Arc<Self>, name: &Bytes, step: Step) {
        let note = NoteStep { name: name.clone(), step };
        for node in self.other_replicas_of(name).into_iter().filter(|&node| self.peers.is_up(node)) {
            let call = self.peers.call(node, &note);
            self.peers.straggle(async { drop(call.await) });
        }
        self.coordinator.lineage.note(name, note.step);
    }

    /// Like [`Lineage::fate_of`], but it asks the replicas if it must. This node's riders then find their answers here.
    pub(super) async fn trace_change(
        self: &Arc<Self>,
        name: &Bytes,
        change: u64,
        proposed: u64,
        base: Option<u64>,
    ) -> Fate {
        let lineage = &self.coordinator.lineage;
        let fate = || lineage.fate_of(name, change, proposed, base);
        let ask = &AskSteps { name: name.clone(), since: proposed };
        let learn = async {
            let mut answers = FuturesUnordered::from_iter(
                self.other_replicas_of(name).into_iter().map(|it| self.peers.call(it, ask)),
            );
            while fate() == Fate::Unknown
                && let Some(answer) = answers.next().await
            {
                let known = lineage.since(name, proposed);
                let new = answer.into_iter().flatten().filter(|step| known.iter().all(|it| it.round != step.round));
                new.for_each(|step| lineage.note(name, step));
            }
        };
        let _ = timeout(PATIENCE, learn).await;
        fate()
    }
}
