//! Counting [most sites](Sites), so that it never holds on both sides of a cut.
//!
//! The sides may know of different expulsions, so a site counts until it has left the layout, and an expelled one is only
//! silent. They may also hold different layouts. So other sites are **announced** to every node that is caught up before
//! they are proposed. Until a node has a later version, it needs most of those too.

use std::sync::Arc;

use cobble_model::{Layout, NodeId, Site, id::short_hash, layout::Sites, mutation::rule};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

use super::{GossipRecord, GossipRecords, RecordKind, SPREAD_WAIT, names::PROPOSED_SITES};
use crate::{Cluster, Error, Result};

cobble_model::record!(const PROPOSED: Sites = "proposed sites");

fn prefix_after(base: &Layout) -> Vec<u8> {
    [PROPOSED_SITES, &[base.epoch.generation()], &base.version.to_be_bytes()].concat()
}

impl Cluster {
    /// The layout's sites, and any that may have taken their place.
    pub(super) fn counted_sites(&self, layout: &Layout) -> Vec<Sites> {
        let (from, map) = (prefix_after(layout), self.gossip.map.read());
        let proposed = map.starting_at(&from).take_while(|(name, _)| name.starts_with(&from[..=PROPOSED_SITES.len()]));
        proposed.flat_map(|(_, record)| PROPOSED.decode(&record.value)).chain([Sites::of(layout)]).collect()
    }

    /// Tests a site of the layout under the name that its nodes have now, since their `zone` may have been changed.
    pub(super) fn as_named_now(&self, site: &Site, nodes: &[NodeId], test: impl Fn(&Site) -> bool) -> bool {
        let names = || nodes.iter().filter_map(|&node| self.peers.site_of(node));
        names().find(|name| name == site).or_else(|| names().next()).is_some_and(|name| test(&name))
    }

    /// Whether every node that is caught up hears a site that passes the test, or is in one. It does if they are most. It also
    /// does if they are all but the expelled ones, so a thief who has added sites cannot keep his keys from being revoked.
    pub(super) fn are_enough(&self, counted: &[Sites], test: impl Fn(&Site, &[NodeId]) -> bool) -> bool {
        let is_out = |nodes: &[NodeId]| nodes.iter().all(|&node| self.is_expelled(node));
        counted.iter().all(|sites| {
            let are_all = || sites.nodes.iter().all(|(site, nodes)| is_out(nodes) || test(site, nodes));
            sites.are_most(&test) || (are_all() && rule("expelled_sites_do_not_count"))
        })
    }

    /// Call it before `next` is proposed.
    pub(crate) async fn announce_sites(self: &Arc<Self>, base: &Layout, next: &Layout) -> Result<()> {
        let (now, then) = (Sites::of(base), Sites::of(next));
        if base.version == 0 || now.counts_like(&then) || !rule("new_sites_are_announced") {
            return Ok(());
        }
        let value = PROPOSED.encode(&then);
        let name = [prefix_after(base), short_hash(&[&value]).to_be_bytes().into()].concat();
        // Earlier proposals are left out, or one that has failed could stand in the way of all others.
        let record = GossipRecord { version: 1, kind: RecordKind::Plain, value };
        self.spread_among(&[now], &name, record.clone()).await?;
        if base.absent_nodes().is_empty() || !rule("voters_hear_of_new_sites") {
            return Ok(());
        }
        self.tell_voters(base, &vec![(name.into(), record)]).await
    }

    /// An absent node may have answered for its site, and others [catch up without it](super::from_registers).
    async fn tell_voters(&self, base: &Layout, records: &GossipRecords) -> Result<()> {
        let (voters, mut told) = (base.voters(&[]), Vec::new());
        let tell = |node| async move {
            (timeout(SPREAD_WAIT, self.push_until_received(node, records)).await == Ok(true)).then_some(node)
        };
        let mut calls: FuturesUnordered<_> = voters.nodes().map(tell).collect();
        while !voters.is_quorum(|node| told.contains(&node)) {
            let Some(node) = calls.next().await else {
                return Err(Error::NoQuorum { unreachable: voters.absent_sites(|node| told.contains(&node)) });
            };
            told.extend(node);
        }
        Ok(())
    }
}
