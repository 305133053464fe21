//! What the planner is told of the sites: how far apart they are, and which of them operators expect to fail together.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use cobble_model::{
    Layout, LayoutNode, Site,
    layout::{Geography, SitePair, site_pair},
};
use cobble_peers::{Error, Result};
use futures::future::join_all;

use crate::{Cluster, gossip::names::TOGETHER};

cobble_model::record!(const WISH: (SitePair, bool) = "sites that fail together");

impl Cluster {
    /// Notes for the next [`Self::apply_layout`], on any node, whether two sites are likely to fail together.
    pub async fn stage_failing_together(self: &Arc<Self>, [a, b]: [Site; 2], together: bool) -> Result<()> {
        let sites: BTreeSet<Site> = self.nodes().into_iter().map(|node| node.site).collect();
        if let Some(unknown) = [&a, &b].into_iter().find(|site| together && !sites.contains(site)) {
            return Err(Error::Refused(format!("there is no site {unknown}; `cobble status` lists the sites")));
        } else if a == b {
            return Err(Error::Refused("name two different sites".into()));
        }
        let pair = site_pair(&a, &b);
        let name = [TOGETHER, pair[0].0.as_bytes(), &[0], pair[1].0.as_bytes()].concat();
        self.publish(&name, self.gossip.version(&name).saturating_add(1), WISH.encode(&(pair, together))).await
    }

    /// The pairs of `base`, with the changes that are staged.
    pub(super) fn failing_together(&self, base: &Layout) -> BTreeSet<SitePair> {
        let mut pairs = base.fail_together.clone();
        let decode = |(_, wanted): (_, Bytes)| WISH.decode(&wanted).ok();
        for (pair, together) in self.gossip.with_prefix(TOGETHER).into_iter().filter_map(decode) {
            _ = if together { pairs.insert(pair) } else { pairs.remove(&pair) };
        }
        pairs
    }

    /// Asks each site of `nodes` for its round trips. With three sites there is nothing to choose.
    pub(super) async fn geography(&self, nodes: &[LayoutNode], fail_together: BTreeSet<SitePair>) -> Geography {
        let sites: BTreeSet<&Site> = nodes.iter().map(|node| &node.site).collect();
        let mut geography = Geography { fail_together, ..Geography::default() };
        let ask = async |&from: &&Site| (from.clone(), self.round_trips_from(from).await);
        for (from, round_trips) in join_all(sites.iter().filter(|_| sites.len() > 3).map(ask)).await {
            for (to, round_trip) in round_trips.into_iter().filter(|(to, _)| *to != from && sites.contains(to)) {
                // The lesser of two measurements has less of a queue in it.
                let known = geography.round_trips.entry(site_pair(&from, &to)).or_insert(round_trip);
                *known = round_trip.min(*known);
            }
        }
        geography
    }
}
