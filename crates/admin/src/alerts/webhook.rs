//! The webhook: one message when something needs a person, and one when it is over.
//!
//! Nobody is on call, and some site is away most weeks, so a finding must last before it is worth anybody's evening.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_cluster::NodeRecord;
use cobble_model::Format;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{
    Lookout,
    channel::{post, web_address},
};
use crate::{
    Admin,
    api::{Finding, Severity},
    words::short,
};

/// What Cobble copes with by itself is reported only once it has lasted this long.
const WARNING_DELAY: Duration = Duration::from_secs(24 * 3600);
/// Longer than a reboot.
const DEFAULT_DELAY: Duration = Duration::from_secs(600);
const SETTINGS_READ_EVERY: Duration = Duration::from_secs(2);
const LOOK_EVERY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));

#[derive(Clone, PartialEq)]
pub struct Webhook {
    /// A secret, since it usually holds one.
    pub url: String,
    /// How long a critical finding lasts before it is reported.
    pub delay: Duration,
}

impl Webhook {
    pub fn new(url: String, delay: Option<Duration>) -> Self {
        Self { url, delay: delay.unwrap_or(DEFAULT_DELAY) }
    }

    pub fn can_call(url: &str) -> bool {
        web_address(url).is_some()
    }
}

/// The findings in force, and those last reported.
#[derive(Default)]
struct Watch {
    since: BTreeMap<String, Instant>,
    reported: Vec<Finding>,
    /// The last message could not say that all is well.
    owes_all_clear: bool,
}

impl Watch {
    /// Those of `findings` that have lasted, if they are not the ones last reported, or if all is well again.
    fn news(&mut self, mut findings: Vec<Finding>, delay: Duration, now: Instant) -> Option<Vec<Finding>> {
        self.since = findings
            .iter()
            .map(|finding| (finding.name.clone(), *self.since.get(&finding.name).unwrap_or(&now)))
            .collect();
        // While one trouble gives way to another that has not lasted yet, it is too early to say that all is well.
        let settling = findings
            .iter()
            .any(|finding| finding.severity == Severity::Critical && now - self.since[&finding.name] < delay);
        let is_all_clear = findings.is_empty() && self.owes_all_clear;
        findings.retain(|finding| {
            now - self.since[&finding.name]
                >= if finding.severity == Severity::Critical { delay } else { WARNING_DELAY }
        });
        let is_new =
            !findings.iter().map(|finding| &finding.name).eq(self.reported.iter().map(|finding| &finding.name));
        (is_all_clear || is_new && !(settling && findings.is_empty())).then_some(findings)
    }
}

pub(crate) async fn run(admin: Arc<Admin>, webhook: Webhook) {
    call_while(&admin, &webhook, |_| true).await
}

/// The cluster's webhook is called by the first node that is up, so by one on each side of a cut. A node that has
/// reported something goes on until it has said that this is over.
pub(crate) async fn run_for_cluster(admin: Arc<Admin>) {
    let (cluster, names) = (&admin.cluster, &admin.front.names);
    let set = || Some(Webhook::new(names.settings().webhook.clone()?, names.settings().webhook_delay));
    let is_first = || {
        // A node of 0.5 does not know the setting.
        let knows = |node: &NodeRecord| node.release.as_ref().is_some_and(|it| it.newest_format >= Format::RELEASE_0_6);
        let layout = cluster.layout().unwrap_or_default();
        let calls = |node: &NodeRecord| knows(node) && cluster.is_up(node.id) && layout.node(node.id).is_some();
        layout.node(cluster.id()).is_some() && !cluster.nodes().iter().any(|node| node.id < cluster.id() && calls(node))
    };
    loop {
        sleep(SETTINGS_READ_EVERY).await;
        if let Some(webhook) = set() {
            let goes_on = |watch: &Watch| set().as_ref() == Some(&webhook) && (watch.owes_all_clear || is_first());
            call_while(&admin, &webhook, goes_on).await;
        }
    }
}

async fn call_while(admin: &Admin, webhook: &Webhook, goes_on: impl Fn(&Watch) -> bool) {
    let (mut watch, mut failing) = (Watch::default(), false);
    let mut lookout = Lookout::default();
    while goes_on(&watch) {
        sleep((webhook.delay / 5).clamp(LOOK_EVERY.0, LOOK_EVERY.1)).await;
        if !goes_on(&watch) {
            return;
        }
        let (status, _) = lookout.look(admin).await;
        let Some(findings) = watch.news(lookout.in_force.clone(), webhook.delay, Instant::now()) else { continue };
        let mut text =
            format!("Cobble, seen from node {} in {}. {}", short(&status.node_id), status.site, status.summary);
        text.extend(findings.iter().map(|finding| format!("\n- {} {}", finding.problem, finding.advice)));
        let young = lookout.in_force.iter().filter(|it| findings.iter().all(|told| told.name != it.name));
        text.extend(young.map(|finding| format!("\n- Not urgent yet: {}", finding.problem)));
        if lookout.in_force.is_empty() {
            text += "\nNothing needs a person any more.";
        }
        let message = json!({ "text": text, "safety": status.safety, "findings": findings });
        match post(webhook.url.clone(), "application/json; charset=utf-8", message.to_string()).await {
            Ok(()) => (watch.reported, watch.owes_all_clear, failing) = (findings, !lookout.in_force.is_empty(), false),
            Err(_) if failing => {}
            Err(why) => {
                failing = true;
                tracing::warn!("cannot call the webhook, and will keep trying: {why}");
            }
        }
    }
}

#[test]
fn only_what_lasts_is_reported_and_only_until_it_is_delivered() {
    let finding =
        |name: &str, severity| Finding { name: name.into(), severity, problem: String::new(), advice: String::new() };
    let (away, stopped) = (finding("site_away", Severity::Warning), finding("no_quorum", Severity::Critical));
    let (mut watch, start) = (Watch::default(), Instant::now());
    let at = |watch: &mut Watch, minutes: u64, findings: &[&Finding]| {
        watch.news(
            findings.iter().copied().cloned().collect(),
            Duration::from_secs(300),
            start + Duration::from_secs(60 * minutes),
        )
    };
    assert_eq!(at(&mut watch, 0, &[&stopped, &away]), None);
    assert_eq!(at(&mut watch, 3, &[&away]), None);
    assert_eq!(at(&mut watch, 6, &[&stopped, &away]), None, "it had cleared in between");
    assert_eq!(at(&mut watch, 11, &[&stopped, &away]), Some(vec![stopped.clone()]));
    assert_eq!(at(&mut watch, 12, &[&stopped, &away]), Some(vec![stopped.clone()]), "it was not delivered");
    watch.reported = vec![stopped.clone()];
    assert_eq!(at(&mut watch, 13, &[&stopped, &away]), None);
    assert_eq!(at(&mut watch, 14, &[&away]), Some(Vec::new()));
    watch.reported.clear();
    assert_eq!(at(&mut watch, 24 * 60, &[&away]), Some(vec![away.clone()]));
    watch.owes_all_clear = true;
    assert_eq!(at(&mut watch, 24 * 60 + 1, &[]), Some(Vec::new()), "the last message named a warning");
    watch.owes_all_clear = false;
    assert_eq!(at(&mut watch, 24 * 60 + 2, &[]), None);
}
