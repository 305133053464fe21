//! Having another node [look a register up](super::lookup), where this one reaches no quorum of its replicas. That happens
//! where cuts are partial, to a node that can still serve the objects whose replicas it does reach.
//!
//! Invariant: the other node's lookup begins after this one's and ends before it, so its answer is good for both. It is never
//! forwarded again.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Ballot, NodeId, PartitionId, mutation::rule, quorum::is_quorum};
use cobble_peers::{
    Result,
    rpc::{Call, Router},
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Agreed;
use crate::Table;

/// Enough for two trips over the longest links, and short enough to refuse a request within five seconds.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct LookUpForMe(Bytes);

impl Call for LookUpForMe {
    const ID: u8 = 248;
    /// `None` if the lookup has failed there too.
    type Reply = Option<Option<(Ballot, Bytes)>>;
}

pub(crate) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, LookUpForMe(name)| async move {
        // The caller has picked this node blindly, and should not wait to hear that it is cut off too.
        if !table.reaches_a_quorum(&name) {
            return Ok(None);
        }
        let found = table.read_register_directly(&name, |_| false).await;
        Ok(found.ok().map(|found| found.map(|Agreed { ballot, value }| (ballot, value))))
    });
}

impl Table {
    /// A register's value, by quorum. It finishes a change that it finds half made.
    ///
    /// `is_chosen` says whether a value is known from elsewhere to have been chosen in that round. Such a one is returned
    /// without waiting for a change that has begun since.
    pub async fn read_register(
        self: &Arc<Self>,
        name: &[u8],
        is_chosen: impl Fn(&Agreed) -> bool + Send + Sync + 'static,
    ) -> Result<Option<Agreed>> {
        let mut own = pin!(self.read_register_directly(name, is_chosen));
        let Some(node) = self.go_between(name) else { return own.await };
        let mut forwarded = Box::pin(async {
            let reply = timeout(PATIENCE, self.peers.call(node, &LookUpForMe(Bytes::copy_from_slice(name)))).await;
            reply.ok()?.ok()?.map(|found| found.map(|(ballot, value)| Agreed { ballot, value }))
        });
        // A replica that seems away may just have returned, so this node asks too.
        tokio::select! {
            biased;
            found = &mut own => match found {
                Err(error) => forwarded.await.ok_or(error),
                found => found,
            },
            found = &mut forwarded => match found {
                Some(found) => Ok(found),
                None => own.await,
            },
        }
    }

    fn reaches_a_quorum(&self, name: &[u8]) -> bool {
        let votes = self.no_votes::<()>(PartitionId::of(name, self.partitions()));
        votes.is_ok_and(|votes| is_quorum(votes.placement(), |node| self.peers.is_up(node)))
    }

    /// A node of another site that answers, if one is needed. Trying one at random finds the right one among several.
    fn go_between(&self, name: &[u8]) -> Option<NodeId> {
        if self.reaches_a_quorum(name) || !rule("lookup_is_forwarded") {
            return None;
        }
        let sites = self.peers.links().into_iter().filter(|link| link.up && link.site != *self.peers.site());
        let in_reach = |site| self.peers.relays(&site).into_iter().find(|&node| self.peers.is_up(node));
        let nodes: Vec<_> = sites.filter_map(|link| in_reach(link.site)).collect();
        (!nodes.is_empty()).then(|| nodes[self.peers.random() as usize % nodes.len()])
    }
}
