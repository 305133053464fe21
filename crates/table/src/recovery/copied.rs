//! A node whose folder is a copy: it was restored from a backup, or only moved.
//!
//! Invariant: a copy votes in a partition only after both other replicas have answered it.
//!
//! The node cannot tell a stale copy from a current one, and the only peer that could tell may be away. So it joins
//! each partition again, as an old disk does. Two copies would wait for each other for ever, and one that joined from a
//! damaged replica would share its damage. Then a copy votes as it is, once it has asked both other replicas and neither
//! remembers it at a later log position.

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
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    Table,
    replica::{Acceptance, State, Txn},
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

/// Lets those partitions count that cannot join because another replica is a copy too, or is damaged.
pub(super) async fn break_ties(table: Arc<Table>) {
    while !waiting(&table.replica.state()).is_empty() && rule("copies_do_not_wait_for_each_other") {
        if let Err(error) = ask_and_release(&table).await {
            tracing::debug!("cannot let this copy count yet: {error}");
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn ask_and_release(table: &Arc<Table>) -> Result<(), Refusal> {
    let mut asked_about = waiting(&table.replica.state());
    asked_about.retain(|_, others| others.iter().all(|&node| table.peers.is_up(node)));
    let witnesses: BTreeSet<NodeId> = asked_about.values().flatten().copied().collect();
    let ask = async |node| Some((node, timeout(ASKING_LIMIT, table.peers.call(node, &AskAboutCopy)).await.ok()?.ok()?));
    let heard: BTreeMap<_, _> = join_all(witnesses.into_iter().map(ask)).await.into_iter().flatten().collect();
    for testimony in heard.values() {
        table.check_position(&testimony.remembered).await?;
    }
    asked_about.retain(|partition, others| {
        let all: Option<Vec<&CopyEvidence>> = others.iter().map(|node| heard.get(node)).collect();
        all.is_some_and(|all| all.iter().filter(|testimony| !testimony.is_no_source.contains(partition)).count() < 2)
    });
    let release = move |txn: &mut Txn| {
        for (partition, others) in waiting(txn.state()) {
            if txn.state().is_sound() && asked_about.get(&partition) == Some(&others) {
                txn.change_partition(partition, |state| (state.joining, state.may_be_whole) = (false, false));
            }
        }
    };
    table.replica.update(Vec::new(), release).await
}
