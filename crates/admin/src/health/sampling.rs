//! What the node does every few seconds: it reads its counters, for rates and waits over the last hour and for its
//! [history](super::history), and logs any change in the safety.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use cobble_model::Site;
use tokio::time::{Instant, sleep};

use super::requests::Requests;
use crate::{
    Admin,
    api::{Safety, Sample},
};

const SAMPLE_EVERY: Duration = Duration::from_secs(10);
/// One hour.
const SAMPLES_KEPT: usize = 360;
/// What a crash may cost of the history.
const SAVE_EVERY: Duration = Duration::from_secs(10 * 60);

#[derive(Default)]
pub(crate) struct Sampled {
    history: VecDeque<Sample>,
    /// In bytes a second.
    sending: BTreeMap<Site, u64>,
}

impl Sampled {
    pub(super) fn history(&self) -> Vec<Sample> {
        self.history.iter().cloned().collect()
    }

    pub(super) fn sending_to(&self, site: &Site) -> u64 {
        self.sending.get(site).copied().unwrap_or(0)
    }
}

/// The counters at one moment.
struct Reading {
    at: Instant,
    requests: Requests,
    sent: BTreeMap<Site, u64>,
}

impl Reading {
    fn take(admin: &Admin) -> Self {
        let mut sent = BTreeMap::new();
        for node in admin.cluster.nodes() {
            *sent.entry(node.site).or_default() += admin.machine.bytes_sent_to(node.id);
        }
        Self { at: Instant::now(), requests: Requests::parse(&admin.registered_metrics()), sent }
    }
}

pub(crate) async fn keep_sampling(admin: Arc<Admin>) {
    let mut before = Reading::take(&admin);
    let start = before.at;
    let (mut safety, mut saved) = (Safety::Safe, start);
    loop {
        admin.announce_host_name();
        sleep(SAMPLE_EVERY).await;
        if saved.elapsed() >= SAVE_EVERY {
            admin.save_history().await;
            saved = Instant::now();
        }
        safety = log_change(&admin, safety);
        admin.note_lateness(safety);
        let now = Reading::take(&admin);
        let seconds = (now.at - before.at).as_secs_f64();
        let rate = |(site, sent): (&Site, &u64)| {
            (site.clone(), (sent.saturating_sub(before.sent.get(site).copied().unwrap_or(0)) as f64 / seconds) as u64)
        };
        let requests = now.requests.since(&before.requests);
        add_to_history(&admin, &requests);
        let mut sampled = admin.sampled.lock();
        sampled.sending = now.sent.iter().map(rate).collect();
        if sampled.history.len() == SAMPLES_KEPT {
            sampled.history.pop_front();
        }
        sampled.history.push_back(requests.sample((now.at - start).as_secs(), seconds));
        before = now;
    }
}

impl Admin {
    /// A node that is cut off cannot tell what it misses.
    pub(crate) fn note_lateness(&self, safety: Safety) {
        if safety != Safety::CutOff {
            let whole_at = self.cluster.now() - self.cluster.lateness();
            self.history.lock().whole_at = Some(whole_at);
        }
    }
}

fn add_to_history(admin: &Admin, requests: &Requests) {
    let (cluster, now) = (&admin.cluster, admin.cluster.now());
    let (layout, me) = (cluster.layout().unwrap_or_default(), cluster.id());
    let partitions = layout.placements.iter().filter(|placement| placement.holders().any(|node| node == me)).count();
    let is_filling = admin.behind().is_some() || cluster.recovering_partitions() > 0;
    let nodes: Vec<_> = cluster.nodes().iter().map(|node| (node.id.to_string(), cluster.shows_life(node.id))).collect();

    let mut history = admin.history.lock();
    history.count(now, requests);
    history.weigh(now, cluster.room().used(), partitions as u32, is_filling);
    let seen = |(id, is_up): (String, bool)| {
        if is_up { Some((id, now)) } else { history.last_seen.get(&id).map(|&seen| (id, seen)) }
    };
    history.last_seen = nodes.into_iter().filter_map(seen).collect();
}

/// It asks nobody. Every node sees a cut at the same time, and a thousand surveys would be a million reports.
fn log_change(admin: &Admin, before: Safety) -> Safety {
    let now = admin.verdict_alone();
    match now.safety {
        Safety::NoLayout => return before,
        same if same == before => {}
        Safety::Safe => tracing::info!("every replica answers again"),
        _ => {
            let cause = now.cause.unwrap_or(now.summary);
            tracing::warn!("as seen from this node, {cause}; `cobble status` says whether data is safe");
        }
    }
    now.safety
}
