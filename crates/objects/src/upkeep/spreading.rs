//! Deciding when a bucket that everybody uses leaves its home.
//!
//! Shards at home spare the home's line while its own members use them, and burden it when **visitors** do: requests through
//! other sites. Such a bucket gets shards as if it had no home. Its record keeps the home, so [fitting](super::fitting) brings
//! it back once the visitors have gone.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{Layout, PartitionId, Site, mutation::rule, shards::Traffic};
use tokio::time::sleep;

use crate::{Bucket, Objects, Result};

const WATCH_EVERY: Duration = Duration::from_secs(5);
/// Visitors' requests a second for each node of the home: a third of a node's share of the peak.
const BURDEN: f32 = 100.0;
/// A bucket stays away while it has this part of that.
const STAYS_AT: f32 = 0.1;
/// No shorter burst moves a bucket, since a move adds to the load while it lasts.
const LEAST_SECONDS: f32 = 120.0;
/// What moving one entry costs, in requests.
const COST_OF_A_COPY: f32 = 3.0;

/// Who uses a bucket.
#[derive(Clone, Copy)]
struct Audience {
    locals: Traffic,
    visitors: Traffic,
    /// [`BURDEN`] for the whole home.
    burden: f32,
}

impl Audience {
    fn new(mut by_site: BTreeMap<Site, Traffic>, home: &Site, layout: &Layout) -> Self {
        let locals = by_site.remove(home).unwrap_or_default();
        Self { locals, visitors: by_site.into_values().sum(), burden: BURDEN * nodes_in(layout, home) }
    }

    fn is_mostly_visitors(self) -> bool {
        let Self { locals, visitors, burden } = self;
        visitors.lately > 2.0 * locals.lately && visitors.now.max(visitors.lately) > burden * STAYS_AT
    }

    /// Whether the visitors have been a burden for a good part of an hour, or have cost more than moving `entries` will.
    fn is_worth_a_move(self, entries: u64) -> bool {
        let Self { locals, visitors, burden } = self;
        let has_paid = visitors.lately > burden || visitors.count() > COST_OF_A_COPY * entries as f32;
        self.is_mostly_visitors()
            && visitors.now > burden.max(2.0 * locals.now)
            && visitors.count() > visitors.now * LEAST_SECONDS
            && has_paid
    }
}

fn nodes_in(layout: &Layout, site: &Site) -> f32 {
    layout.nodes.iter().filter(|node| node.site == *site).count() as f32
}

/// Whether the home has a quarter of the shards more than its size would give it.
fn is_huddled(layout: &Layout, home: &Site, shards: &[PartitionId]) -> bool {
    let is_home = |id| layout.node(id).is_some_and(|node| node.site == *home);
    let placements = shards.iter().filter_map(|&shard| layout.placement(shard));
    let at_home = placements.filter(|placement| placement.replicas.into_iter().any(is_home)).count();
    at_home as f32 / shards.len() as f32 > 3.0 * nodes_in(layout, home) / layout.nodes.len() as f32 + 0.25
}

pub(crate) async fn run(objects: Arc<Objects>) {
    loop {
        sleep(WATCH_EVERY).await;
        let gateways = objects.cluster.node_count().max(1);
        for (name, _) in objects.cluster.own_traffic(BURDEN / gateways as f32) {
            // Of all the gateways that serve a bucket, about one looks at it each time.
            if let Some(bucket) = objects.known_bucket(&name)
                && objects.cluster.random().is_multiple_of(gateways as u64)
                && rule("popular_bucket_leaves_its_home")
                && let Err(error) = objects.spread_if_due(&bucket).await
            {
                tracing::debug!(bucket = bucket.name, %error, "did not spread a bucket that is used everywhere");
            }
        }
    }
}

impl Objects {
    /// The site near which new shards of the bucket belong.
    pub(super) async fn home_for_now(&self, bucket: &Bucket, layout: &Layout) -> Option<Site> {
        let home = Site::from(bucket.home.as_deref()?);
        let stays_away = !bucket.has_fixed_shards
            && Audience::new(self.bucket_traffic(bucket).await, &home, layout).is_mostly_visitors()
            && rule("popular_bucket_stays_away");
        (!stays_away).then_some(home)
    }

    async fn spread_if_due(self: &Arc<Self>, bucket: &Bucket) -> Result<()> {
        let Some((home, layout)) = bucket.home.as_deref().map(Site::from).zip(self.cluster.layout()) else {
            return Ok(());
        };
        let is_free_to_go = !bucket.has_fixed_shards && bucket.moving.is_none() && self.can_move(bucket);
        if !(is_free_to_go && self.cluster.is_line_short_of_room(&home) && is_huddled(&layout, &home, bucket.shards()))
        {
            return Ok(());
        }
        let by_site = self.bucket_traffic(bucket).await;
        // Without the home's own count, any bucket would seem to have only visitors.
        let audience = by_site.contains_key(&home).then(|| Audience::new(by_site, &home, &layout));
        let Some(audience) = audience.filter(|audience| audience.is_worth_a_move(0)) else { return Ok(()) };
        let usage = self.bucket_usage(bucket).await?;
        if audience.is_worth_a_move(usage.objects + usage.uploads) {
            let fresh = self.choose_shards(None, bucket.shards().len() as u16).await?;
            let current = self.current(bucket).await?;
            if !is_huddled(&layout, &home, &fresh) && current.state == bucket.state {
                self.begin_move(&current, fresh).await?;
                tracing::info!(
                    bucket = bucket.name,
                    "is being spread, since other sites' requests fill the line of {home}"
                );
            }
        }
        Ok(())
    }
}

#[test]
fn only_lasting_visitors_move_a_bucket_and_a_large_one_later() {
    let after = |seconds: f32, now: f32| Traffic {
        now,
        lately: now * (1.0 - (-seconds / Traffic::MEMORY.as_secs_f32()).exp()),
    };
    let moves = |seconds, locals, visitors, entries| {
        Audience { locals: after(seconds, locals), visitors: after(seconds, visitors), burden: 300.0 }
            .is_worth_a_move(entries)
    };
    assert!(!moves(100.0, 0.0, 30_000.0, 10) && moves(130.0, 0.0, 30_000.0, 10));
    assert!(!moves(130.0, 100.0, 1000.0, 100_000_000) && moves(1500.0, 100.0, 1000.0, 100_000_000));
    assert!(!moves(9999.0, 1000.0, 1000.0, 10) && !moves(9999.0, 0.0, 200.0, 10));
}
