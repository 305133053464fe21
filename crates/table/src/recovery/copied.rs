//! A node whose folder is a copy: it was restored from a backup, or only moved.
//!
//! Invariant: a copy votes in a partition only after both other replicas have answered it, and one that may be a backup
//! votes beside a replica that does not count only on an operator's word.
//!
//! The folder alone does not tell a stale copy from a current one, and the only peer that could tell may be away. So it joins
//! each partition again, as an old disk does. Where it cannot begin or end that, it votes as it is, once neither other replica remembers it at a
//! later log position, and
//!
//! - both count, but one is damaged, and joining would spread that. Or
//! - its machine shows that no tool has touched it: it lost power on ZFS, or doubts every start. Or
//! - an operator says that it is no backup. A backup may lack writes that only a replica had which has lost them too.
//!
//! An emptied disk remembers nothing. Its answer will do, unless the folder may be a snapshot that only a witness would expose.
//!
//! The model is `testing/proofs/src/copies.rs`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    NodeId, PartitionId,
    mutation::{reached, rule},
    position::Memory,
};
use cobble_peers::rpc::{Call, Failure, Refusal, Router};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::sources::find_sources;
use crate::{
    Table,
    replica::{Acceptance, State, Txn, calls::PartitionEpoch},
};

const ASKING_LIMIT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct AskAboutCopy;

#[derive(Serialize, Deserialize)]
struct CopyEvidence {
    /// The log positions of the asker that this node remembers.
    remembered: Memory,
    /// The partitions in which this node is a copy too, or is damaged.
    is_no_source: BTreeSet<PartitionId>,
}

impl Call for AskAboutCopy {
    const ID: u8 = 79;
    type Reply = CopyEvidence;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, from, AskAboutCopy| async move {
        let state = table.replica.state();
        if !state.is_sound() {
            return Err(Refusal::NotCounting);
        }
        let own = || state.own_partitions().map(|(partition, _)| partition);
        let joining: BTreeSet<_> = own().filter(|&partition| state.partition(partition).joining).collect();
        let damaged = own().filter(|&partition| !state.partition(partition).damage.names().is_empty());
        // A disk that is known to be empty or old has lost its memory of the asker too.
        if !joining.is_empty() && state.disk.copied_in_life != Some(state.disk.history.life()) {
            return Err(Refusal::Damaged);
        }
        Ok(CopyEvidence { remembered: table.witness.memory_of(from), is_no_source: damaged.chain(joining).collect() })
    });
}

/// Checks whether the folder is a copy, before the node votes. `lineage` is [`crate::Settings::lineage`].
pub(super) fn notice(txn: &mut Txn, lineage: u64) {
    if txn.state().disk.lineage.is_none_or(|recorded| recorded == lineage) || !rule("copied_folder_is_noticed") {
        return;
    }
    reached("copied_folder");
    tracing::warn!(
        "this folder was copied, moved or restored; it counts again in each partition once both other replicas answer"
    );
    txn.change_disk(|disk| (disk.lineage, disk.copied_in_life) = (Some(lineage), Some(disk.history.life())));
    txn.erase_invitations();
    let own: Vec<PartitionId> = txn.state().own_partitions().map(|(partition, _)| partition).collect();
    for partition in own {
        txn.change_partition(partition, |state| {
            state.may_be_whole |= !state.joining;
            state.joining = true;
        });
        txn.change_acceptance(partition, Acceptance::doubt);
    }
}

/// The partitions that join only because the folder is a copy, each with its other replicas.
fn waiting(state: &State) -> BTreeMap<PartitionId, Vec<NodeId>> {
    let is_waiting = |partition| state.partition(partition).joining && state.partition(partition).may_be_whole;
    let own = state.own_partitions().filter(|&(partition, _)| is_waiting(partition));
    own.map(|(partition, at)| (partition, at.owners().into_iter().filter(|&node| node != state.id).collect())).collect()
}

/// Lets those partitions count that cannot join, and need no operator.
pub(super) async fn break_ties(table: Arc<Table>) {
    while !waiting(&table.replica.state()).is_empty() {
        if let Err(error) = release_unasked(&table).await {
            tracing::debug!("cannot let this copy count yet: {error}");
        }
        sleep(RETRY_PAUSE).await;
    }
}

impl Table {
    /// Whether no other site has answered since the start, so that the disk may yet turn out to be old.
    pub fn is_unconfirmed(&self) -> bool {
        !self.replica.state().confirmed
    }

    /// Whether the folder is a copy, and nothing has been done about that yet.
    pub fn is_an_unnoticed_copy(&self) -> bool {
        self.replica.state().disk.lineage.is_some_and(|recorded| recorded != self.settings.lineage)
    }

    /// False once it is certain that no partition waits because this folder is a copy.
    pub fn may_wait_as_copy(&self) -> bool {
        let state = self.replica.state();
        !state.confirmed || !waiting(&state).is_empty()
    }

    /// Takes the machine's word that this folder is no backup, for as long as the node runs. A machine that doubts every
    /// start says that it `may_be_snapshot` all the same.
    pub fn vouch_for_folder(self: &Arc<Self>, may_be_snapshot: bool) {
        let table = self.clone();
        self.peers.spawn(async move {
            while table.may_wait_as_copy() && rule("copies_do_not_wait_for_each_other") {
                if let Ok(ties) = ties(&table, may_be_snapshot).await
                    && !ties.is_empty()
                {
                    let _ = release(&table, ties).await;
                }
                sleep(RETRY_PAUSE).await;
            }
        });
    }

    /// Takes an operator's word that this folder is the one that the node last used. Returns in how many partitions it
    /// counts because of that, and in how many it still waits.
    pub async fn confirm_folder(self: &Arc<Self>) -> Result<(usize, usize), Refusal> {
        let released = release(self, ties(self, false).await?).await?;
        let state = self.replica.state();
        Ok((released, state.own_partitions().filter(|&(partition, _)| !state.counts(partition)).count()))
    }
}

async fn release_unasked(table: &Arc<Table>) -> Result<(), Refusal> {
    let mut ties = ties(table, true).await?;
    if rule("backups_wait_for_an_operator") {
        let due = beside_damage(table, &ties).await;
        ties.retain(|partition, _| due.contains(partition));
    }
    release(table, ties).await.map(drop)
}

/// The partitions in which both other replicas count, and one of them is damaged.
async fn beside_damage(table: &Arc<Table>, ties: &Ties) -> BTreeSet<PartitionId> {
    let (state, mut by_others) = (table.replica.state(), BTreeMap::<&Vec<NodeId>, Vec<PartitionEpoch>>::new());
    for (&partition, others) in ties {
        let since = state.placement(partition).map(|it| it.since).unwrap_or_default();
        by_others.entry(others).or_default().push(PartitionEpoch { partition, since });
    }
    let mut due = BTreeSet::new();
    for (others, some) in by_others {
        for (it, sources) in some.iter().zip(find_sources(table, others.clone(), &some).await) {
            if sources.len() == 2 && sources.iter().any(|(_, status)| status.is_damaged) {
                due.insert(it.partition);
            }
        }
    }
    due
}

/// The partitions that this copy cannot join, and in which no replica shows it to be old, each with its other replicas.
type Ties = BTreeMap<PartitionId, Vec<NodeId>>;

async fn ties(table: &Arc<Table>, may_be_snapshot: bool) -> Result<Ties, Refusal> {
    let mut asked_about = waiting(&table.replica.state());
    asked_about.retain(|_, others| others.iter().all(|&node| table.peers.is_up(node)));
    let witnesses: BTreeSet<NodeId> = asked_about.values().flatten().copied().collect();
    let needs_memory = may_be_snapshot && rule("emptied_disk_is_no_witness");
    let ask = async |node| match timeout(ASKING_LIMIT, table.peers.call(node, &AskAboutCopy)).await.ok()? {
        Err(Failure::Refused(Refusal::Damaged)) if !needs_memory => {
            let is_no_source = asked_about.keys().copied().collect();
            Some((node, CopyEvidence { remembered: Memory::default(), is_no_source }))
        }
        evidence => Some((node, evidence.ok()?)),
    };
    let heard: BTreeMap<_, _> = join_all(witnesses.into_iter().map(ask)).await.into_iter().flatten().collect();
    for testimony in heard.values() {
        table.check_position(&testimony.remembered).await?;
    }
    let tie = |(partition, others): (PartitionId, Vec<NodeId>)| {
        let all: Vec<&CopyEvidence> = others.iter().map(|node| heard.get(node)).collect::<Option<_>>()?;
        let sources = all.iter().filter(|testimony| !testimony.is_no_source.contains(&partition)).count();
        (sources < 2).then_some((partition, others))
    };
    Ok(asked_about.into_iter().filter_map(tie).collect())
}

/// Lets this copy count as it is. Returns in how many partitions.
async fn release(table: &Table, ties: Ties) -> Result<usize, Refusal> {
    let release = move |txn: &mut Txn| {
        let mut due = waiting(txn.state());
        due.retain(|it, others| txn.state().is_sound() && ties.get(it).is_some_and(|tie| tie == others));
        let id = txn.state().id;
        for &partition in due.keys() {
            txn.change_partition(partition, |state| {
                // That ends the pulls of a join under way.
                state.hear_incarnation(id, state.incarnation(id).saturating_add(1));
                (state.joining, state.may_be_whole) = (false, false);
            });
        }
        due.len()
    };
    table.replica.update(Vec::new(), release).await
}
