//! Counting [most sites](Sites), so that it never holds on both sides of a cut.
//!
//! The sides may know of different expulsions, so a site counts until it has left the layout, and an expelled one is only
//! silent. They may also hold different layouts. So other sites are **announced** to every node that is caught up before
//! they are proposed. Until a node has a later version, it needs most of those too.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{Layout, NodeId, Site, id::short_hash, layout::Sites, mutation::rule};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{GossipRecord, GossipRecords, RecordKind, SPREAD_WAIT, names::PROPOSED_SITES, to_all::Audience};
use crate::{Cluster, Error, Result};

cobble_model::record!(const PROPOSED: Sites = "proposed sites");

/// Names a version of the layout, as the one that a proposal would replace.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct BaseVersion {
    generation: u8,
    version: u32,
}

impl BaseVersion {
    pub(super) fn of(layout: &Layout) -> Self {
        Self { generation: layout.epoch.generation(), version: layout.version }
    }

    pub(super) fn prefix(self, kind: &[u8]) -> Vec<u8> {
        [kind, &[self.generation], &self.version.to_be_bytes()].concat()
    }
}

impl Cluster {
    /// The announcements of one `kind` that would replace `base` or a later version.
    pub(super) fn announcements(&self, kind: &[u8], base: BaseVersion) -> GossipRecords {
        let (from, map) = (base.prefix(kind), self.gossip.map.read());
        let later = map.starting_at(&from).take_while(|(name, _)| name.starts_with(&from[..=kind.len()]));
        later.map(|(name, record)| (name.clone(), record.clone())).collect()
    }

    /// The layout's sites, and any that may have taken their place.
    pub fn counted_sites(&self, layout: &Layout) -> Vec<Sites> {
        let announced = self.announcements(PROPOSED_SITES, BaseVersion::of(layout));
        announced
            .iter()
            .flat_map(|(_, record)| PROPOSED.decode(&record.value))
            .chain([Sites::present_in(layout)])
            .collect()
    }

    /// Whether this node's site and those that pass the test are most.
    pub(super) fn make_most(&self, counted: &[Sites], test: impl Fn(&Site) -> bool) -> bool {
        let counts = |site: &Site| site == self.site() || test(site);
        counted.iter().all(|sites| sites.are_most(|site, nodes| self.as_named_now(site, nodes, counts)))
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

    /// Announces the sites and the voters of `next`, where they are new. New voters are announced only if `quorum` succeeds.
    pub(crate) async fn announce_proposal(
        self: &Arc<Self>,
        base: &Layout,
        next: &Layout,
        quorum: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        if base.version == 0 {
            return Ok(());
        }
        let sites = async {
            let then = Sites::present_in(next);
            let are_new = !Sites::present_in(base).counts_like(&then) && rule("new_sites_are_announced");
            if are_new { self.announce(PROPOSED_SITES, base, PROPOSED.encode(&then)).await.map(drop) } else { Ok(()) }
        };
        futures::try_join!(sites, self.announce_grantors(base, next, quorum)).map(drop)
    }

    /// Spreads a proposal as a change of rights, and returns its record.
    pub(super) async fn announce(self: &Arc<Self>, kind: &[u8], base: &Layout, value: Bytes) -> Result<GossipRecords> {
        let name = [BaseVersion::of(base).prefix(kind), short_hash(&[&value]).to_be_bytes().into()].concat();
        let record = GossipRecord { version: 1, kind: RecordKind::Plain, value };
        // Earlier proposals are left out, or one that has failed could stand in the way of all others.
        self.spread_among(Audience { layout: base, with_proposals: false }, &name, record.clone()).await?;
        let records = vec![(name.into(), record)];
        if base.does_without_some() && rule("voters_hear_of_new_sites") {
            self.tell_voters(base, &records).await?;
        }
        Ok(records)
    }

    /// An absent or idle node may have answered for its site, and others [catch up without it](super::from_registers).
    async fn tell_voters(&self, base: &Layout, records: &GossipRecords) -> Result<()> {
        let (voters, mut told) = (base.voters(), Vec::new());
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
