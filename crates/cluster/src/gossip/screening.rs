//! Learning who has been expelled before listening to anybody, after a start or an absence.
//!
//! A node that missed an expulsion still trusts its subject, who may well be the first to call. So it asks every site for
//! its expulsions, and until they have answered, other nodes' calls and its own pulls of gossip wait. The wait is
//! bounded, since the sites that know may be away.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{NodeId, mutation::rule};
use cobble_peers::{
    TICK,
    rpc::{Call, Router},
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout, timeout_at},
};

use super::{
    GossipRecords,
    expulsions::DEED,
    names::{EXPELLED, name_of},
};
use crate::{Cluster, HEARTBEAT_ID};

/// How long the other sites have to answer, once the first has: a handshake and a call over the longest link.
const ANSWER_WAIT: Duration = Duration::from_millis(1500);
/// The longest that a call waits, which it does if no other site answers at all.
const CALL_WAIT: Duration = Duration::from_secs(3);
/// How many nodes of each site are asked.
const ASKED_IN_SITE: usize = 3;

#[derive(Default)]
pub(crate) struct Screening {
    /// The [`in_touch_since`](cobble_peers::Health::in_touch_since) for which it is done.
    done: watch::Sender<Option<Instant>>,
    wanted: Notify,
}

#[derive(Serialize, Deserialize)]
pub(super) struct AskExpulsions;

impl Call for AskExpulsions {
    const ID: u8 = 157;
    /// The lifted ones too.
    type Reply = GossipRecords;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskExpulsions| async move { Ok(cluster.gossip.records(EXPELLED)) });
}

impl Cluster {
    pub(super) fn is_screened(&self) -> bool {
        let done = *self.screening.done.borrow();
        (done.is_some() && done == self.peers.health.in_touch_since())
            || self.layout().is_none()
            || !rule("returning_node_hears_expulsions_first")
    }

    /// Whether this request must wait for [`Self::screened`]. Those that only ask how this node is need not.
    pub(crate) fn must_screen(&self, from: NodeId, request: &[u8]) -> bool {
        let is_harmless = matches!(request.first(), Some(..=7 | 112..=119 | &HEARTBEAT_ID | &AskExpulsions::ID));
        !is_harmless && from != self.id() && !self.is_screened() && self.peers.knows(from)
    }

    /// Resolves once this node has heard of the expulsions that it may have missed, or has waited long enough.
    pub(crate) async fn screened(&self) {
        if !self.is_screened() {
            self.screening.wanted.notify_one();
            let mut done = self.screening.done.subscribe();
            let _ = timeout(CALL_WAIT, async { while !self.is_screened() && done.changed().await.is_ok() {} }).await;
        }
    }

    /// Resolves when a screening next ends.
    pub(super) async fn next_screening(&self) {
        let _ = self.screening.done.subscribe().changed().await;
    }

    /// Call it when another node has answered.
    pub(crate) fn screen_soon(&self) {
        if !self.is_screened() {
            self.screening.wanted.notify_one();
        }
    }

    async fn screen(self: &Arc<Self>) {
        let (until, mut awaited) = (Instant::now() + ANSWER_WAIT, self.peers.membership.sites());
        let mut asked: Vec<_> = self.site_mates().into_iter().take(ASKED_IN_SITE).collect();
        awaited.retain(|site| site != self.site());
        asked.extend(awaited.iter().flat_map(|site| self.peers.relays(site).into_iter().take(ASKED_IN_SITE)));
        let ask = |node| self.peers.call(node, &AskExpulsions).map(move |reply| (node, reply));
        let (mut calls, mut reports) = (asked.into_iter().map(ask).collect::<FuturesUnordered<_>>(), Vec::new());
        while !awaited.is_empty()
            && let Ok(Some((node, reply))) = timeout_at(until, calls.next()).await
        {
            if reply.is_ok() {
                awaited.retain(|site| self.peers.site_of(node).as_ref() != Some(site));
            }
            reports.extend(reply.ok().map(|records| (node, records)));
        }

        // A thief may have expelled those who expelled him. The side with more sites is believed, or else the one that
        // acted first.
        let charges_against = |node| {
            let (name, mut sites, mut first) = (name_of(EXPELLED, node), BTreeSet::new(), None);
            for (reporter, records) in &reports {
                for deed in records.iter().filter(|it| it.0.starts_with(&name)).flat_map(|it| DEED.decode(&it.1.value))
                {
                    sites.insert(self.peers.site_of(*reporter));
                    first = first.max(Some(Reverse(deed.at)));
                }
            }
            (sites.len(), first)
        };
        let mut in_order: Vec<_> = reports.iter().collect();
        in_order.sort_by_cached_key(|(node, _)| charges_against(*node));
        for (_, records) in in_order.into_iter().filter(|(node, _)| !self.is_expelled(*node)) {
            self.take_records(records);
        }
    }
}

pub(crate) async fn run(cluster: Arc<Cluster>) {
    loop {
        if let Some(since) = cluster.peers.health.in_touch_since().filter(|_| !cluster.is_screened()) {
            cluster.screen().await;
            cluster.screening.done.send_replace(Some(since));
        }
        let _ = timeout(TICK, cluster.screening.wanted.notified()).await;
    }
}
