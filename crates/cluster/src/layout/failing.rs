//! Which nodes are fit to be voters. One whose store fails still answers, but can save neither a vote nor a change of rights.
//! So it keeps telling the voters, who then [appoint others](super::reappoint). It cannot save that version either.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{NodeId, mutation::rule};
use cobble_peers::rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Cluster;

const TELL_EVERY: Duration = Duration::from_secs(5);
/// Longer than a pause and two polls, and shorter than it takes to [lose a vote](super::reappoint).
const BELIEVED_FOR: Duration = Duration::from_secs(16);

#[derive(Serialize, Deserialize)]
struct MyStoreFails;

impl Call for MyStoreFails {
    const ID: u8 = 207;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, node, MyStoreFails| async move {
        cluster.layouts.failing.lock().insert(node, Instant::now());
        Ok(())
    });
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    loop {
        sleep(TELL_EVERY).await;
        if cluster.host.store.is_failing()
            && let Some(layout) = cluster.table.newest_layout()
            && rule("failing_store_costs_the_vote")
        {
            let told = BTreeSet::from_iter(layout.voters.iter().map(|voter| voter.node).chain([cluster.id()]));
            cluster.poll(told, &MyStoreFails).await;
        }
    }
}

impl Cluster {
    pub(super) fn says_its_store_fails(&self, node: NodeId) -> bool {
        self.layouts.failing.lock().get(&node).is_some_and(|said| said.elapsed() < BELIEVED_FOR)
    }

    /// Before the first layout, a node that seems down has only not been called yet.
    pub(super) fn can_vote(&self, node: NodeId) -> bool {
        (self.is_up(node) || self.layout().is_none()) && !self.says_its_store_fails(node)
    }
}
