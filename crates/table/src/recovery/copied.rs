//! A node whose folder is a copy: it was restored from a backup, or only moved.
//!
//! Invariant: a copy votes in a partition only after both other replicas have answered it, and beside just one other copy
//! only on an operator's word.
//!
//! The node cannot tell a stale copy from a current one, and the only peer that could tell may be away. So it joins
//! each partition again, as an old disk does. Where it cannot, it votes as it is, once neither other replica remembers it at a
//! later log position, and
//!
//! - both count, but one is damaged, and joining would spread that. Or
//! - all three are copies, as after a power cut on ZFS, so that none can know better. Or
//! - an operator says that it is no backup. Two backups may both lack writes of which the third replica never heard.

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

use super::join::find_sources;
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

/// The caller has seen all three replicas of these partitions wait as copies. The reply names those in which this one counts
/// now.
#[derive(Serialize, Deserialize)]
struct AllAreCopies(BTreeSet<PartitionId>);

impl Call for AllAreCopies {
    const ID: u8 = 197;
    type Reply = BTreeSet<PartitionId>;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, AllAreCopies(partitions)| async move {
        let mut ties = ties(&table).await?;
        ties.retain(|partition, _| partitions.contains(partition));
        release(&table, ties).await?;
        let state = table.replica.state();
        Ok(partitions.into_iter().filter(|&partition| state.counts(partition)).collect())
    });
    router.on(|table, from, AskAboutCopy| async move {
        let state = table.replica.state();
        let own = || state.own_partitions().map(|(partition, _)| partition);
        let joining: BTreeSet<_> = own().filter(|&partition| state.partition(partition).joining).collect();
        let damaged = own().filter(|&partition| !state.partition(partition).damage.names().is_empty());
        // A disk that is known to be empty or old has lost its memory of the asker too.
        let remembers = joining.is_empty() || state.disk.copied_in_life == Some(state.disk.history.life());
        if !state.is_sound() || (!remembers && rule("emptied_disk_is_no_witness")) {
            return Err(Refusal::NotCounting);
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
    let own: Vec<PartitionId> = txn.state().own_partitions().map(|(partition, _)| partition).collect();
    for partition in own {
        txn.change_partition(partition, |state| {
            state.may_be_whole |= !state.joining;
            state.joining = true;
        });
        txn.change_acceptance(partition, Acceptance::doubt);
    }
}

/// The partitions whose join has not begun, each with its other replicas.
fn waiting(state: &State) -> BTreeMap<PartitionId, Vec<NodeId>> {
    let is_waiting = |partition| state.partition(partition).joining && state.partition(partition).may_be_whole;
    let own = state.own_partitions().filter(|&(partition, _)| is_waiting(partition));
    own.map(|(partition, at)| (partition, at.owners().into_iter().filter(|&node| node != state.id).collect())).collect()
}

/// Lets those partitions count that cannot join, and need no operator.
pub(super) async fn break_ties(table: Arc<Table>) {
    let mut all_were_copies = BTreeSet::new();
    while !waiting(&table.replica.state()).is_empty() && rule("copies_do_not_wait_for_each_other") {
        if let Err(error) = release_unasked(&table, &mut all_were_copies).await {
            tracing::debug!("cannot let this copy count yet: {error}");
        }
        sleep(RETRY_PAUSE).await;
    }
}

impl Table {
    /// Takes an operator's word that this folder is the one that the node last used. Returns in how many partitions it
    /// counts because of that, and in how many it still waits.
    pub async fn confirm_folder(self: &Arc<Self>) -> Result<(usize, usize), Refusal> {
        let released = release(self, ties(self).await?).await?;
        let state = self.replica.state();
        Ok((released, state.own_partitions().filter(|&(partition, _)| !state.counts(partition)).count()))
    }
}

async fn release_unasked(table: &Arc<Table>, all_were_copies: &mut BTreeSet<PartitionId>) -> Result<(), Refusal> {
    let (mut ties, state) = (ties(table).await?, table.replica.state());
    let mut by_others = BTreeMap::<Vec<NodeId>, Vec<PartitionEpoch>>::new();
    for (&partition, tie) in &ties {
        let since = state.placement(partition).map(|it| it.since).unwrap_or_default();
        by_others.entry(tie.others.clone()).or_default().push(PartitionEpoch { partition, since });
    }
    let mut due = BTreeSet::new();
    for (others, some) in by_others {
        for (it, sources) in some.iter().zip(find_sources(table, others.clone(), &some).await) {
            match sources.len() {
                0 if ties[&it.partition].sources == 0 => _ = all_were_copies.insert(it.partition),
                2 if sources.iter().any(|(_, status)| status.is_damaged) => _ = due.insert(it.partition),
                _ => {}
            }
        }
        let of_three: BTreeSet<_> =
            some.iter().map(|it| it.partition).filter(|it| all_were_copies.contains(it)).collect();
        // If this one went ahead alone, the other two would be left to an operator.
        for node in others.into_iter().filter(|_| !of_three.is_empty()) {
            match timeout(ASKING_LIMIT, table.peers.call(node, &AllAreCopies(of_three.clone()))).await {
                Ok(Ok(counting)) => due.extend(&counting & &of_three),
                Ok(Err(Failure::Refused(Refusal::UnknownCall(_)))) => due.extend(&of_three),
                _ => {}
            }
        }
    }
    ties.retain(|partition, _| due.contains(partition) || !rule("two_copies_wait_for_an_operator"));
    release(table, ties).await.map(drop)
}

/// A partition that this copy cannot join, and in which no replica shows it to be old.
struct Tie {
    others: Vec<NodeId>,
    /// How many of them are neither copies nor damaged.
    sources: usize,
}

async fn ties(table: &Arc<Table>) -> Result<BTreeMap<PartitionId, Tie>, Refusal> {
    let mut asked_about = waiting(&table.replica.state());
    asked_about.retain(|_, others| others.iter().all(|&node| table.peers.is_up(node)));
    let witnesses: BTreeSet<NodeId> = asked_about.values().flatten().copied().collect();
    let ask = async |node| Some((node, timeout(ASKING_LIMIT, table.peers.call(node, &AskAboutCopy)).await.ok()?.ok()?));
    let heard: BTreeMap<_, _> = join_all(witnesses.into_iter().map(ask)).await.into_iter().flatten().collect();
    for testimony in heard.values() {
        table.check_position(&testimony.remembered).await?;
    }
    let tie = |(partition, others): (PartitionId, Vec<NodeId>)| {
        let all: Vec<&CopyEvidence> = others.iter().map(|node| heard.get(node)).collect::<Option<_>>()?;
        let sources = all.iter().filter(|testimony| !testimony.is_no_source.contains(&partition)).count();
        (sources < 2).then_some((partition, Tie { others, sources }))
    };
    Ok(asked_about.into_iter().filter_map(tie).collect())
}

/// Lets this copy count as it is. Returns in how many partitions.
async fn release(table: &Table, ties: BTreeMap<PartitionId, Tie>) -> Result<usize, Refusal> {
    let release = move |txn: &mut Txn| {
        let mut due = waiting(txn.state());
        due.retain(|it, others| txn.state().is_sound() && ties.get(it).is_some_and(|tie| tie.others == *others));
        for &partition in due.keys() {
            txn.change_partition(partition, |state| (state.joining, state.may_be_whole) = (false, false));
        }
        due.len()
    };
    table.replica.update(Vec::new(), release).await
}
