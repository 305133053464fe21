//! The register that holds the cluster's [skipped time](cobble_model::skipped_time).
//!
//! Invariant: a skip is in the register before the calendar makes it. So a node that reads the register after it has heard of a
//! confirmation knows what that has skipped.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::Times;
use cobble_model::{
    Date, Format,
    skipped_time::{Proven, SkippedTime},
};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{Objects, Result, record::Registered};

/// Many nodes note a blackout together. They pause for up to this long, so that the first spares most others the change.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// By then every node that takes writes has heard of a confirmation.
const SPREADING: Duration = Duration::from_secs(60);

cobble_model::record!(const SKIPPED_TIME: SkippedTime = "skipped time");

impl Registered for SkippedTime {
    const PREFIX: &str = "skipped-time/";

    fn encode(&self) -> Bytes {
        SKIPPED_TIME.encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(SKIPPED_TIME.decode(bytes)?)
    }
}

/// The register, as it was read after so many confirmations.
#[derive(Default)]
pub(crate) struct LastRead(Mutex<(u64, SkippedTime)>);

/// If this node has started after a blackout, it notes the first date that it gave.
pub(crate) async fn note_blackout(objects: Arc<Objects>) {
    let Some(date) = objects.cluster.end_of_blackout().await else { return };
    let noted = |held: Option<SkippedTime>| {
        let skipped = held.unwrap_or_default().after_restart(date);
        Some(if objects.cluster.was_upgraded() { skipped.with_unknown_past() } else { skipped })
            .filter(|&it| Some(it) != held)
    };
    loop {
        sleep(LONGEST_PAUSE * u32::from(objects.random::<1>()[0]) / 255).await;
        if objects.cluster.format() >= Format::RELEASE_0_5 && objects.change("", noted).await.is_ok() {
            return;
        }
    }
}

impl Objects {
    /// One of the [`Times`] that no clock can bring forward, with what operators have added to it.
    pub(crate) async fn proven(&self, of: fn(Times) -> Date) -> Result<Proven> {
        let times = self.times().await?;
        let (confirmations, mut skipped) = *self.skipped_time.0.lock();
        if confirmations != times.confirmations {
            skipped = Box::pin(self.lookup("")).await?.unwrap_or_default();
            *self.skipped_time.0.lock() = (times.confirmations, skipped);
        }
        Ok(Proven { time: of(times), skipped })
    }

    /// Has the calendar start again from the cluster's time.
    pub(crate) async fn skip_to_the_present(&self) -> Result<Date> {
        let (now, began) = (self.cluster.time_to_confirm()?, tokio::time::Instant::now());
        let length = now.since(self.known_times().proven.unwrap_or(now));
        let note =
            |held: Option<SkippedTime>| Some(held.unwrap_or_default().after_confirmation(length, now + SPREADING));
        self.change("", note).await?;
        // The clocks may have jumped meanwhile.
        let now = now + began.elapsed();
        self.cluster.confirm_time(now);
        Ok(now)
    }
}
