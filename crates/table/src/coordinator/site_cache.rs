//! The site's cache of small bodies, so that each crosses a thin line once and not once for every node.
//!
//! A key's hash picks the one node of the site that caches its entry for the others. A reader asks that node over the
//! LAN before it asks the replicas, who then send the body only if they have a newer one.
//!
//! Invariant: a cached entry is one that a request has returned or acknowledged, so it has reached a quorum. It is
//! never an answer by itself: a quorum must still show its stamp to be the newest.

use std::sync::Arc;

use cobble_model::{
    Entry, Key, NodeId, Stamp,
    id::short_hash,
    mutation::{reached, rule},
};
use cobble_peers::rpc::{Call, Router};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{is_short, peek::LAN_TIMEOUT};
use crate::Table;

/// Asks for the cached entry, if it is newer than the caller's own.
#[derive(Serialize, Deserialize)]
struct LookUpCached(Key, Option<Stamp>);

impl Call for LookUpCached {
    const ID: u8 = 120;
    type Reply = Option<Entry>;
}

#[derive(Serialize, Deserialize)]
struct CacheEntry(Key, Entry);

impl Call for CacheEntry {
    const ID: u8 = 121;
    type Reply = ();
}

pub(crate) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, LookUpCached(key, own)| async move {
        Ok(table.coordinator.settled.get(&key).filter(|kept| Some(kept.stamp) > own))
    });
    router.on(|table, from, CacheEntry(key, entry)| async move {
        let is_news = table.coordinator.settled.peek(&key).is_none_or(|kept| kept.stamp < entry.stamp);
        if is_news && table.peers.site_of(from).as_ref() == Some(table.peers.site()) {
            table.coordinator.settled.insert_for_site(key, entry);
        }
        Ok(())
    });
}

impl Table {
    /// The node that caches this key. `None` where that is not worth its CPU: on a line with room, or for a key with a
    /// replica in this site.
    pub(super) fn cache_node_of(&self, key: &Key) -> Option<NodeId> {
        if !self.peers.lines.is_thin() || !rule("site_shares_small_bodies") {
            return None;
        }
        let site = self.peers.membership.in_site(self.peers.site());
        if self.newest_layout()?.placement(key.partition)?.voters().any(|node| site.contains(&node)) {
            return None;
        }
        let cache_node = site[short_hash(&[&key.name]).checked_rem(site.len() as u64)? as usize];
        self.peers.is_up(cache_node).then_some(cache_node)
    }

    /// Copies the cache node's entry into this node's own cache, if it is newer. Returns the stamp of the one that it
    /// has then.
    pub(super) async fn borrow(self: &Arc<Self>, cache_node: NodeId, key: &Key) -> Option<Stamp> {
        let own = self.coordinator.settled.peek(key).map(|entry| entry.stamp);
        if cache_node == self.peers.id() {
            return own;
        }
        let Ok(Ok(Some(entry))) =
            timeout(LAN_TIMEOUT, self.peers.call(cache_node, &LookUpCached(key.clone(), own))).await
        else {
            return own;
        };
        reached("body_borrowed");
        let stamp = entry.stamp;
        self.coordinator.settled.insert(key.clone(), entry);
        Some(stamp)
    }

    /// Hands the cache node an entry that a request has just returned or acknowledged. The cache keeps no seal, so any
    /// that the request met must be on a quorum, where the entry's next reader is sure to meet it too.
    pub(super) fn lend(self: &Arc<Self>, cache_node: NodeId, key: &Key, entry: Entry) {
        if cache_node == self.peers.id() {
            self.coordinator.settled.insert_for_site(key.clone(), entry);
        } else if !is_short(&entry) {
            self.peers.straggle(self.peers.call(cache_node, &CacheEntry(key.clone(), entry)).map(drop));
        }
    }
}
