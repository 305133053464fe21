//! Deciding when a bucket moves by itself: to fit its size and its traffic, or to come back to its home.
//!
//! Size, quiet and place are judged in the daily housekeeping. A bucket that turns busy cannot wait for that, so each
//! gateway watches the buckets that it serves often, and asks the others only when its own part suggests a move.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{
    Date, Site,
    shards::{self, Traffic},
};
use tokio::time::{Instant, sleep};

use crate::{Bucket, DAY, Objects, Result};

const WATCH_EVERY: Duration = Duration::from_secs(5);
/// Between two surveys of one bucket by one gateway, and between two looks for moves that nobody is working on.
const LONG_PAUSE: Duration = Duration::from_secs(60);
/// Requests a second through one gateway. Through each of 120, that is one node's share of the peak.
const WORTH_WATCHING: f32 = 3.0;

pub(crate) async fn run(objects: Arc<Objects>) {
    let (mut surveyed, mut resumed) = (BTreeMap::<String, Instant>::new(), None::<Instant>);
    loop {
        sleep(WATCH_EVERY).await;
        if resumed.is_none_or(|at| at.elapsed() >= LONG_PAUSE) {
            resumed = Some(Instant::now());
            objects.resume_moves();
        }
        surveyed.retain(|_, at| at.elapsed() < LONG_PAUSE);
        let gateways = objects.cluster.node_count() as f32;
        for (name, own) in objects.cluster.own_traffic(WORTH_WATCHING) {
            let Some(bucket) = objects.known_bucket(&name).filter(|_| !surveyed.contains_key(&name)) else { continue };
            let at_most = Traffic { now: own.now * gateways, lately: own.lately * gateways };
            if objects.fitting_shards(&bucket, 0, at_most) > bucket.shards().len() && bucket.moving.is_none() {
                surveyed.insert(name, Instant::now());
                let wanted = objects.fitting_shards(&bucket, 0, objects.total_traffic(&bucket).await);
                if wanted > bucket.shards().len()
                    && let Err(error) = objects.move_if_better(&bucket, wanted).await
                {
                    tracing::debug!(bucket = bucket.name, %error, "did not spread a busy bucket");
                }
            }
        }
    }
}

impl Objects {
    /// The requests to a bucket through each site that answers.
    pub async fn bucket_traffic(&self, bucket: &Bucket) -> BTreeMap<Site, Traffic> {
        self.cluster.traffic(bucket.id).await
    }

    async fn total_traffic(&self, bucket: &Bucket) -> Traffic {
        self.bucket_traffic(bucket).await.into_values().sum()
    }

    fn fitting_shards(&self, bucket: &Bucket, entries: u64, traffic: Traffic) -> usize {
        let wanted = shards::wanted(bucket.shards().len() as u16, entries, traffic).min(self.cluster.partitions());
        if bucket.has_fixed_shards { bucket.shards().len() } else { wanted.into() }
    }

    /// Begins the move that is due at the time `now`, if any.
    pub(crate) async fn fit(self: &Arc<Self>, bucket: &Bucket, now: Date) -> Result<()> {
        if bucket.moving.is_some() {
            return Ok(());
        }
        let (usage, has) = (self.bucket_usage(bucket).await?, bucket.shards().len());
        let entries = usage.objects + usage.uploads;
        let wanted = match self.fitting_shards(bucket, entries, Traffic::default()) {
            fewer if fewer < has && now < bucket.created + DAY => has,
            fewer if fewer < has => self.fitting_shards(bucket, entries, self.total_traffic(bucket).await),
            wanted => wanted,
        };
        self.move_if_better(bucket, wanted).await
    }

    async fn move_if_better(self: &Arc<Self>, bucket: &Bucket, count: usize) -> Result<()> {
        let layout = self.cluster.layout().ok_or(cobble_cluster::Error::NoLayout)?;
        let home = bucket.home.as_deref().map(Site::from);
        let is_due = |fresh: &[_]| {
            count != bucket.shards().len() || shards::have_strayed(&layout, home.as_ref(), bucket.shards(), fresh)
        };
        if is_due(&[]) && self.can_move(bucket) {
            let fresh = self.choose_shards(home.clone(), count as u16).await?;
            let current = self.current(bucket).await?;
            if is_due(&fresh) && current.state == bucket.state {
                self.begin_move(&current, fresh).await?;
                let subject = format!("{} from {} to {count} shards", bucket.name, bucket.shards().len());
                self.cluster.note_act("move bucket", subject, "to fit its size, its traffic or its home");
            }
        }
        Ok(())
    }
}
