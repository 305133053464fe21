//! Checking at a start that this node's disk is not old, by asking **witnesses**: peers that remember its log position.
//!
//! Invariant: after a start a node counts in no quorum until a witness in another site has answered. If any peer
//! remembers a later position than the disk has, the disk is old, and joins all its partitions again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Epoch, NodeId, PartitionId, mutation::rule};
use cobble_peers::rpc::{Refusal, Router};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Layouts, copied};
use crate::{
    Table,
    repair::calls::ComparePositions,
    replica::{Acceptance, Txn, positions},
};

/// How much longer the other witnesses are waited for, once one in another site has answered. It is what a restart
/// costs while a site is away. A witness that answers later is still believed.
const GRACE: Duration = Duration::from_secs(1);
/// How long the first witness is waited for before all are asked again.
const ASKING_LIMIT: Duration = Duration::from_secs(3);
/// The same for those that are asked once the node counts.
const LATE_LIMIT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// In a cluster of up to this many nodes, all are asked. In a larger one, only those that send this node heartbeats or
/// share a partition with it.
const ASK_ALL_UP_TO: usize = 165;

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, from, ComparePositions(position)| async move {
        table.peers.called_by(from);
        let remembered = table.witness.memory_of(from);
        table.witness.hear(from, position);
        table.peers.spawn(positions::save(table.clone()));
        Ok((remembered, table.epoch()))
    });
}

impl Table {
    fn witnesses(&self) -> BTreeSet<NodeId> {
        let nodes = self.peers.nodes();
        let mut witnesses: BTreeSet<NodeId> = if nodes.len() <= ASK_ALL_UP_TO {
            nodes.iter().map(|node| node.id).collect()
        } else {
            let relays =
                self.peers.links().into_iter().filter_map(|link| self.peers.relays(&link.site).first().copied());
            relays.chain(self.peers.site_mates()).chain(self.repair.anti_entropy.peers()).collect()
        };
        witnesses.remove(&self.peers.id());
        witnesses
    }
}

pub(crate) async fn run(table: Arc<Table>, layouts: Arc<impl Layouts>) {
    // A full or hung disk can still serve reads. The writer then records the start with the first batch that it syncs.
    let lineage = table.settings.lineage;
    let begin = move |txn: &mut Txn| txn.change_disk(|disk| _ = disk.lineage.get_or_insert(lineage));
    let _ = timeout(ASKING_LIMIT, table.replica.update(Vec::new(), begin)).await;
    while !matches!(confirm(&table).await, Ok(true)) {
        sleep(RETRY_PAUSE).await;
    }
    table.peers.spawn(copied::break_ties(table.clone()));
    let mut changes = table.replica.changes();
    while changes.wait_for(|state| state.disk.forgot).await.is_ok() {
        if let Err(error) = start_over(&table, &layouts).await {
            tracing::debug!("cannot begin to refill this disk yet: {error}");
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Asks the witnesses. Returns whether another site answered.
async fn confirm(table: &Arc<Table>) -> Result<bool, Refusal> {
    let mut unheard = table.witnesses();
    let mut hearings: FuturesUnordered<_> = unheard.iter().map(|&node| hear(table, node)).collect();
    let (mut deadline, mut confirmed) = (Instant::now() + ASKING_LIMIT, false);
    while let Ok(Some(hearing)) = timeout_at(deadline, hearings.next()).await {
        let Some((node, epoch)) = hearing? else { continue };
        unheard.remove(&node);
        // An empty disk knows of no voters to ask for the latest layout until it has some layout.
        if table.layout().is_none() {
            table.reach_epoch(node, epoch).await;
        }
        if !confirmed && table.peers.site_of(node).is_some_and(|site| site != *table.peers.site()) {
            (deadline, confirmed) = (Instant::now() + GRACE, true);
        }
    }
    if confirmed {
        let lineage = table.settings.lineage;
        let confirm = move |txn: &mut Txn| {
            copied::notice(txn, lineage);
            txn.confirm();
        };
        table.replica.update(Vec::new(), confirm).await?;
        table.peers.spawn(hear_the_rest(table.clone(), unheard));
    }
    Ok(confirmed)
}

/// Asks a witness, and acts on what it remembers. Returns it with its epoch, unless it did not answer.
async fn hear(table: &Arc<Table>, node: NodeId) -> Result<Option<(NodeId, Epoch)>, Refusal> {
    let Ok((remembered, epoch)) = table.peers.call(node, &ComparePositions(table.replica.position())).await else {
        return Ok(None);
    };
    table.check_position(&remembered).await?;
    Ok(Some((node, epoch)))
}

/// Goes on asking the witnesses that have not answered. The one that knows better may be away, and may share no
/// partition with this node.
async fn hear_the_rest(table: Arc<Table>, mut unheard: BTreeSet<NodeId>) {
    while !unheard.is_empty() && rule("every_witness_is_heard") {
        let within_reach = unheard.iter().filter(|&&node| table.peers.is_up(node));
        let hearings = join_all(within_reach.map(|&node| timeout(LATE_LIMIT, hear(&table, node)))).await;
        for (node, _) in hearings.into_iter().flatten().flatten().flatten() {
            unheard.remove(&node);
        }
        unheard.retain(|&node| table.peers.site_of(node).is_some());
        sleep(GRACE).await;
    }
}

/// Marks every partition of this node as joining. An old disk may hold an old layout, so the latest is fetched first.
async fn start_over(table: &Arc<Table>, layouts: &Arc<impl Layouts>) -> cobble_peers::Result<()> {
    let life = table.replica.position().life;
    layouts.fetch_latest().await?;
    let watermark = move |txn: &mut Txn| {
        let id = txn.state().id;
        let own: Vec<PartitionId> = txn.state().own_partitions().map(|(partition, _)| partition).collect();
        for partition in own {
            txn.change_partition(partition, |state| state.begin_joining(id));
            txn.change_acceptance(partition, Acceptance::doubt);
        }
        txn.change_disk(|disk| disk.forgot = disk.history.life() != life);
    };
    Ok(table.replica.update(Vec::new(), watermark).await?)
}
