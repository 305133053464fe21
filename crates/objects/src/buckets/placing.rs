//! This node's [`Patterns`], from which buckets get their shards.
//!
//! They take about 10 ms to work out and a trip to every site, so one set serves all the buckets of a minute.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    Layout, PartitionId, Site,
    layout::SitePair,
    shards::{self, MAX_SHARDS, Patterns},
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Bucket, Objects, Result};

/// Enough to tell each site's share of the shards within a tenth, in about a millisecond.
const SAMPLED_BUCKETS: usize = 512;
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const MEASURE_EVERY: Duration = Duration::from_secs(60);

type RoundTrips = Arc<BTreeMap<SitePair, Duration>>;

#[derive(Default)]
pub(crate) struct Placing {
    /// With the time at which they were asked for.
    round_trips: Mutex<Option<(Instant, RoundTrips)>>,
    /// Held while the sites are asked.
    measuring: tokio::sync::Mutex<()>,
    current: Mutex<Option<Current>>,
}

struct Current {
    patterns: Patterns,
    layout: Arc<Layout>,
    round_trips: RoundTrips,
    sampled: Instant,
    /// The buckets that each home has got.
    turns: BTreeMap<Option<Site>, u64>,
}

impl Objects {
    pub(crate) async fn choose_shards(&self, home: Option<Site>, wanted: u16) -> Result<Vec<PartitionId>> {
        let round_trips = Box::pin(self.round_trips()).await;
        let layout = self.cluster.layout().ok_or(cobble_cluster::Error::NoLayout)?;
        let mut current = self.placing.current.lock();
        // A new epoch can wait for the next sample, since there are many in a move.
        current.take_if(|it| it.layout.version != layout.version || !Arc::ptr_eq(&it.round_trips, &round_trips));
        if let Some(known) = current.as_mut().filter(|it| it.sampled.elapsed() >= SAMPLE_EVERY) {
            known.sampled = Instant::now();
            current.take_if(|it| it.layout.epoch != layout.epoch || *it.patterns.crowded() != self.crowded(&layout));
        }
        let current = current.get_or_insert_with(|| Current {
            patterns: Patterns::new(&layout, (*round_trips).clone(), self.crowded(&layout), self.cluster.random()),
            layout,
            round_trips,
            sampled: Instant::now(),
            turns: BTreeMap::new(),
        });
        let turn = current.turns.entry(home.clone()).or_default();
        *turn += 1;
        Ok(current.patterns.choose(home.as_ref(), wanted.clamp(1, MAX_SHARDS).into(), *turn))
    }

    fn crowded(&self, layout: &Layout) -> BTreeSet<Site> {
        let buckets = self.sample_cached(SAMPLED_BUCKETS).filter(Bucket::exists);
        shards::crowded(layout, buckets.flat_map(|bucket| bucket.shards.partitions))
    }

    /// Between all sites. While one request asks for new ones, the others make do with the old.
    pub(super) async fn round_trips(&self) -> RoundTrips {
        let Placing { round_trips, measuring, .. } = &self.placing;
        let known = || round_trips.lock().clone();
        let usable = |is_measuring| known().filter(|(at, _)| is_measuring || at.elapsed() < MEASURE_EVERY);
        if let Some((_, known)) = usable(measuring.try_lock().is_err()) {
            return known;
        }
        let _alone = measuring.lock().await;
        if let Some((_, known)) = usable(false) {
            return known;
        }
        // The others tell how far away a site is that would keep this request waiting.
        let (links, asked) = (self.cluster.links(), Instant::now());
        let answers = |site: &Site| links.iter().any(|link| link.site == *site && link.up);
        let found = Arc::new(self.cluster.round_trips_among(links.iter().map(|it| &it.site).collect(), answers).await);
        *round_trips.lock() = Some((asked, found.clone()));
        found
    }
}
