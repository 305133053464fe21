//! The register that holds the cluster's [skipped time](cobble_model::skipped_time).
//!
//! Invariant: a skip is in the register before the calendar makes it. So a node that reads the register after it has heard of a
//! confirmation knows what that has skipped.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::Times;
use cobble_model::{
    Date,
    mutation::rule,
    skipped_time::{Proven, SkippedTime},
};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{Objects, Result, record::Registered};

/// Many nodes note a blackout together. They pause for up to this long, so that the first spares most others the change.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// What the change itself usually takes.
const NOTING: Duration = Duration::from_secs(1);
/// How long a confirmation waits for that.
const NOTING_LIMIT: Duration = Duration::from_secs(10);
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

#[derive(Default)]
pub(crate) struct Skips {
    /// The register, as it was read after so many confirmations.
    last_read: Mutex<(u64, SkippedTime)>,
    /// Whether the blackout after which this node has started, if any, is in the register.
    is_noted: watch::Sender<bool>,
}

/// If this node has started after a blackout, it notes the first date that it gave.
pub(crate) async fn note_blackout(objects: Arc<Objects>) {
    if let Some(date) = objects.cluster.end_of_blackout().await {
        note_first_date(&objects, date).await;
    }
    // Another node may have started first, and still pause. It may also have been the only one to see the blackout.
    sleep(LONGEST_PAUSE + NOTING).await;
    objects.skipped_time.is_noted.send_replace(true);
}

async fn note_first_date(objects: &Objects, date: Date) {
    let noted = |held: Option<SkippedTime>| {
        let skipped = held.unwrap_or_default().after_restart(date);
        Some(if objects.cluster.was_upgraded() { skipped.with_unknown_past() } else { skipped })
            .filter(|&it| Some(it) != held)
    };
    loop {
        sleep(LONGEST_PAUSE * u32::from(objects.random::<1>()[0]) / 255).await;
        if objects.change("", noted).await.is_ok() {
            return;
        }
    }
}

impl Objects {
    /// One of the [`Times`] that no clock can bring forward, with what operators have added to it.
    pub(crate) async fn proven(&self, of: fn(Times) -> Date) -> Result<Proven> {
        let times = self.times().await?;
        let (confirmations, mut skipped) = *self.skipped_time.last_read.lock();
        if confirmations != times.confirmations {
            skipped = Box::pin(self.lookup("")).await?.unwrap_or_default();
            *self.skipped_time.last_read.lock() = (times.confirmations, skipped);
        }
        Ok(Proven { time: of(times), skipped })
    }

    /// Has the calendar start again from the cluster's time.
    pub(crate) async fn skip_to_the_present(&self) -> Result<Date> {
        let (now, began) = (self.cluster.time_to_confirm()?, tokio::time::Instant::now());
        let length = now.since(self.known_times().proven.unwrap_or(now));
        // Without that note the skip would reach back to the last one, and put off all that was stored since.
        let mut is_noted = self.skipped_time.is_noted.subscribe();
        if rule("confirmation_awaits_the_blackouts_note")
            && timeout(NOTING_LIMIT, is_noted.wait_for(|&it| it)).await.is_err()
        {
            let why = "the cluster has not yet noted when it came back; run this again once most sites answer";
            return Err(cobble_cluster::Error::Refused(why.into()).into());
        }
        let note =
            |held: Option<SkippedTime>| Some(held.unwrap_or_default().after_confirmation(length, now + SPREADING));
        self.change("", note).await?;
        // The clocks may have jumped meanwhile.
        let now = now + began.elapsed();
        self.cluster.confirm_time(now);
        Ok(now)
    }
}
