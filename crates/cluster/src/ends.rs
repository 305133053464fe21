//! Keeping a URL, a form or a key from working again once it has been refused for having run out.
//!
//! An idle node saves its [calendar](Calendar) only now and then, and clocks may lose those minutes in a blackout. So before
//! such a refusal leaves, most sites save a calendar that has passed the end.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Date, layout::Sites, mutation::rule};
use cobble_peers::{
    Calendar, CalendarNote, TICK,
    rpc::{Call, Router},
};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Cluster;

/// After this the refusal leaves all the same.
const PATIENCE: Duration = Duration::from_secs(3);

/// The reply comes once the receiver's disk has a calendar that has passed `end`.
#[derive(Serialize, Deserialize)]
struct SaveCalendar {
    note: CalendarNote,
    end: Date,
}

impl Call for SaveCalendar {
    const ID: u8 = 233;
    type Reply = ();
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, SaveCalendar { note, end }| async move {
        let calendar = cluster.peers.clock.calendar();
        if calendar.saved().is_some_and(|saved| saved.keeps_ended(end, note)) {
            return Ok(());
        }
        calendar.hear(note);
        cluster.peers.adjust_clock();
        cluster.table.save_calendar().await
    });
}

impl Cluster {
    /// Call it before refusing something because `end` has come. It costs nothing unless that was in the last minutes, and
    /// then one trip and one sync for all ends up to now.
    pub async fn remember_end(self: &Arc<Self>, end: Date) {
        let note = || self.peers.clock.calendar().note();
        // The calendar does not follow clocks that have jumped, and may be about to be set right.
        let recent = |note: CalendarNote| note.ended() - Calendar::SAVE_EVERY * 2..note.ended() + PATIENCE;
        let is_recent = note().is_some_and(|note| recent(note).contains(&end));
        if !is_recent || !rule("refusal_waits_for_the_calendar") {
            return;
        }
        let remember = async {
            let mut spread = self.spread_calendar.lock().await;
            let note = loop {
                match note() {
                    Some(note) if note.keeps_ended(end, note) => break note,
                    _ => sleep(TICK / 5).await,
                }
            };
            if !spread.is_some_and(|spread| spread.keeps_ended(end, note)) && self.save_in_most_sites(note).await {
                *spread = Some(note);
            }
        };
        let _ = timeout(PATIENCE, remember).await;
    }

    async fn save_in_most_sites(self: &Arc<Self>, note: CalendarNote) -> bool {
        let (sites, call) = (Sites::of(&self.layout().unwrap_or_default()), SaveCalendar { note, end: note.ended() });
        let nodes = self.first_relays().into_iter().filter(|&node| !self.peers.is_away(node));
        let save = async |node| self.peers.call(node, &call).await.ok().and_then(|()| self.peers.site_of(node));
        let (mut calls, mut saved) = (nodes.map(&save).collect::<FuturesUnordered<_>>(), BTreeSet::new());
        while let Some(site) = calls.next().await {
            saved.extend(site);
            if sites.are_most(|site, _| saved.contains(site)) {
                return true;
            }
        }
        false
    }
}
