//! The round trips from a site to the others, as that site has measured them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::Site;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Peers,
    rpc::{Call, Router},
};

/// A handshake and two of the longest round trips.
const DEADLINE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct GetRoundTrips;

impl Call for GetRoundTrips {
    const ID: u8 = 4;
    type Reply = BTreeMap<Site, Duration>;
}

pub(super) fn routes(router: &mut Router<Peers>) {
    router.on(|peers, _, GetRoundTrips| async move { Ok(peers.own_round_trips()) });
}

impl Peers {
    /// The round trips from `site` to the sites that it has heard from. None are known of a site that does not answer.
    pub async fn round_trips_from(self: &Arc<Self>, site: &Site) -> BTreeMap<Site, Duration> {
        if site == self.site() {
            return self.own_round_trips();
        }
        let Some(&relay) = self.relays(site).first() else { return BTreeMap::new() };
        timeout(DEADLINE, self.call(relay, &GetRoundTrips)).await.ok().and_then(Result::ok).unwrap_or_default()
    }

    fn own_round_trips(&self) -> BTreeMap<Site, Duration> {
        self.links().into_iter().filter_map(|link| Some((link.site, link.round_trip?))).collect()
    }
}
