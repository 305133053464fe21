//! Remembering the positions of peers, and having this node's own confirmed.
//!
//! Invariant: after a start a node counts in no quorum until another zone has vouched for its disk. A disk that any
//! peer remembers further along is old, and joins all its partitions again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_host::{DiskError, Rows};
use cobble_model::{
    Epoch, NodeId, PartitionId,
    position::{Memory, Position},
    probe::{reached, rule},
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{calls::Recall, copied};
use crate::{
    Cluster,
    replica::{
        Txn,
        rows::{self, Table},
    },
    rpc::{Refusal, Router, encode},
};

/// How much longer the other witnesses are waited for, once one in another zone has answered. It is what a restart
/// costs while a site is away. A witness that answers later is still believed.
const GRACE: Duration = Duration::from_secs(1);
/// How long the first witness is waited for before all are asked again.
const ASKING_LIMIT: Duration = Duration::from_secs(3);
/// The same for those that are asked once the node counts.
const LATE_LIMIT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Up to this many members are all asked. Of more, those that probe this node or share a partition with it are.
const ASK_ALL_UP_TO: usize = 165;

#[derive(Default)]
struct Memories {
    of: BTreeMap<NodeId, Memory>,
    unsaved: BTreeSet<NodeId>,
}

pub(crate) struct Witness(Mutex<Memories>);

impl Witness {
    pub(super) async fn load(store: &dyn Rows) -> Result<Self, DiskError> {
        let saved = rows::whole_table(store, Table::Witnessed).await?;
        let of = saved.iter().map(|(_, value)| rows::decode(value)).collect::<Result<_, _>>()?;
        Ok(Self(Mutex::new(Memories { of, unsaved: BTreeSet::new() })))
    }

    pub(crate) fn hear(&self, peer: NodeId, position: Position) {
        let mut memories = self.0.lock();
        if memories.of.entry(peer).or_default().hear(position) {
            memories.unsaved.insert(peer);
        }
    }

    pub(super) fn memory_of(&self, peer: NodeId) -> Memory {
        self.0.lock().of.get(&peer).cloned().unwrap_or_default()
    }
}

pub(super) fn routes(router: &mut Router) {
    router.on(|cluster, from, Recall(position)| async move {
        cluster.called_by(from);
        let remembered = cluster.repair.witness.memory_of(from);
        cluster.repair.witness.hear(from, position);
        cluster.spawn(save(cluster.clone()));
        Ok((remembered, cluster.epoch()))
    });
}

/// Puts what was heard on disk, so that it outlasts a restart of the whole cluster.
pub(super) async fn save(cluster: Arc<Cluster>) {
    let witness = &cluster.repair.witness;
    let unsaved = std::mem::take(&mut witness.0.lock().unsaved);
    if unsaved.is_empty() {
        return;
    }
    let (owner, peers) = (cluster.clone(), unsaved.clone());
    let note = move |txn: &mut Txn| {
        for peer in peers {
            txn.note(Table::Witnessed.key(&[&peer.0]), encode(&(peer, owner.repair.witness.memory_of(peer))));
        }
    };
    if cluster.replica.update(Vec::new(), note).await.is_err() {
        witness.0.lock().unsaved.extend(unsaved);
    }
}

impl Cluster {
    /// Stops this node from counting if a peer remembers more of its disk than the disk does.
    pub(super) async fn check_position(&self, remembered: &Memory) -> Result<(), Refusal> {
        let (batches, state) = (self.replica.position().batches, self.replica.state());
        let ahead = remembered.positions().iter().filter(|&&position| state.disk.history.is_behind(batches, position));
        let Some(&furthest) = ahead.max().filter(|_| rule("old_disk_is_detected")) else { return Ok(()) };
        reached("old_disk");
        tracing::warn!(
            "this disk is empty, or older than other nodes remember it; refilling it before it counts again"
        );
        let forget = move |txn: &mut Txn| {
            if txn.state().disk.history.is_behind(batches, furthest) {
                txn.change_disk(|disk| disk.forget(furthest));
            }
        };
        self.replica.update(Vec::new(), forget).await
    }

    fn witnesses(&self) -> BTreeSet<NodeId> {
        let members = self.members();
        let mut witnesses: BTreeSet<NodeId> = if members.len() <= ASK_ALL_UP_TO {
            members.iter().map(|member| member.id).collect()
        } else {
            let relays = self.links().into_iter().filter_map(|link| self.relays(&link.zone).first().copied());
            relays.chain(self.zone_mates()).chain(self.repair.exchanges.peers()).collect()
        };
        witnesses.remove(&self.id());
        witnesses
    }
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    // A full or hung disk can still serve reads. The writer then records the start with the first batch that it syncs.
    let lineage = cluster.settings.lineage;
    let begin = move |txn: &mut Txn| txn.change_disk(|disk| _ = disk.lineage.get_or_insert(lineage));
    let _ = timeout(ASKING_LIMIT, cluster.replica.update(Vec::new(), begin)).await;
    while !matches!(confirm(&cluster).await, Ok(true)) {
        sleep(RETRY_PAUSE).await;
    }
    cluster.spawn(copied::break_ties(cluster.clone()));
    let mut changes = cluster.replica.changes();
    while changes.wait_for(|state| state.disk.forgot).await.is_ok() {
        if let Err(error) = start_over(&cluster).await {
            tracing::debug!("cannot begin to refill this disk yet: {error}");
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Returns whether another zone answered.
async fn confirm(cluster: &Arc<Cluster>) -> Result<bool, Refusal> {
    let mut unheard = cluster.witnesses();
    let mut hearings: FuturesUnordered<_> = unheard.iter().map(|&node| hear(cluster, node)).collect();
    let (mut deadline, mut vouched) = (Instant::now() + ASKING_LIMIT, false);
    while let Ok(Some(hearing)) = timeout_at(deadline, hearings.next()).await {
        let Some((node, epoch)) = hearing? else { continue };
        unheard.remove(&node);
        // An empty disk knows of no electors to ask for the latest layout until it has some layout.
        if cluster.layout().is_none() {
            cluster.reach_epoch(node, epoch).await;
        }
        if !vouched && cluster.zone_of(node).is_some_and(|zone| zone != *cluster.zone()) {
            (deadline, vouched) = (Instant::now() + GRACE, true);
        }
    }
    if vouched {
        let lineage = cluster.settings.lineage;
        let confirm = move |txn: &mut Txn| {
            copied::notice(txn, lineage);
            txn.confirm();
        };
        cluster.replica.update(Vec::new(), confirm).await?;
        cluster.spawn(hear_the_rest(cluster.clone(), unheard));
    }
    Ok(vouched)
}

/// Asks a witness, and acts on what it remembers. Returns it with its epoch, unless it did not answer.
async fn hear(cluster: &Arc<Cluster>, node: NodeId) -> Result<Option<(NodeId, Epoch)>, Refusal> {
    let Ok((remembered, epoch)) = cluster.call(node, &Recall(cluster.replica.position())).await else {
        return Ok(None);
    };
    cluster.check_position(&remembered).await?;
    Ok(Some((node, epoch)))
}

/// The one witness that knows better may be away, and may share no partition with this node.
async fn hear_the_rest(cluster: Arc<Cluster>, mut unheard: BTreeSet<NodeId>) {
    while !unheard.is_empty() && rule("every_witness_is_heard") {
        let within_reach = unheard.iter().filter(|&&node| cluster.is_up(node));
        let hearings = join_all(within_reach.map(|&node| timeout(LATE_LIMIT, hear(&cluster, node)))).await;
        for (node, _) in hearings.into_iter().flatten().flatten().flatten() {
            unheard.remove(&node);
        }
        unheard.retain(|&node| cluster.zone_of(node).is_some());
        sleep(GRACE).await;
    }
}

/// Marks every partition of this node as joining. An old disk may hold an old layout, so the latest is fetched first.
async fn start_over(cluster: &Arc<Cluster>) -> crate::Result<()> {
    let life = cluster.replica.position().life;
    cluster.latest_layout().await?;
    let mark = move |txn: &mut Txn| {
        let id = txn.state().id;
        let own: Vec<PartitionId> = txn.state().own_partitions().map(|(partition, _)| partition).collect();
        own.into_iter().for_each(|partition| txn.change_partition(partition, |state| state.begin_joining(id)));
        txn.change_disk(|disk| disk.forgot = disk.history.life() != life);
    };
    Ok(cluster.replica.update(Vec::new(), mark).await?)
}
