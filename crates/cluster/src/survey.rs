//! Surveys: asking every reachable node for a report, for `status`, `doctor` and the dashboard.
//!
//! A survey crosses the WAN once for each site: one node there asks the others over the LAN, and shares their answers
//! for a moment among all who ask. Nothing is sent while nobody asks. What a node reports is not this crate's business,
//! and nothing that the cluster does depends on it.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{NodeId, Site};
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use crate::Cluster;

/// How long a site's answers are shared.
const FRESH_FOR: Duration = Duration::from_millis(500);
pub(crate) const LAN_TIMEOUT: Duration = Duration::from_millis(500);
/// The LAN's wait, a handshake and two of the longest round trips.
pub(crate) const WAN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Depth {
    /// Only what is wrong, so that a healthy cluster answers with next to nothing.
    Brief,
    Full,
}

type Reporter = Box<dyn Fn(Depth) -> Option<Bytes> + Send + Sync>;

/// The nodes' reports. A node that is in neither list answered that it has nothing to report.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Survey {
    pub reports: Vec<(NodeId, Bytes)>,
    /// The nodes that were not heard from in time. Nothing may be assumed about them.
    pub silent: Vec<NodeId>,
}

impl Survey {
    fn note(&mut self, node: NodeId, answer: Option<Option<Bytes>>) {
        match answer {
            Some(report) => self.reports.extend(report.map(|report| (node, report))),
            None => self.silent.push(node),
        }
    }
}

#[derive(Default)]
pub(crate) struct Surveys {
    reporter: OnceLock<Reporter>,
    /// The other nodes of this site, as last asked at each depth.
    recent: [Mutex<Option<(Instant, Survey)>>; 2],
}

#[derive(Serialize, Deserialize)]
struct SurveyNode(Depth);

impl Call for SurveyNode {
    const ID: u8 = 112;
    type Reply = Option<Bytes>;
}

#[derive(Serialize, Deserialize)]
struct SurveySite(Depth);

impl Call for SurveySite {
    const ID: u8 = 113;
    type Reply = Survey;
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, SurveyNode(depth)| async move { cluster.own_report(depth).ok_or(Refusal::Busy) });
    router.on(|cluster, _, SurveySite(depth)| async move { Ok(cluster.survey_own_site(depth).await) });
}

impl Cluster {
    /// Says how this node answers surveys. Only the first call counts.
    pub fn report_with(&self, reporter: impl Fn(Depth) -> Option<Bytes> + Send + Sync + 'static) {
        self.surveys.reporter.get_or_init(|| Box::new(reporter));
    }

    pub async fn survey(self: &Arc<Self>, depth: Depth) -> Survey {
        let mut sites = BTreeMap::<Site, Vec<NodeId>>::new();
        self.nodes().into_iter().for_each(|record| sites.entry(record.site).or_default().push(record.id));
        let ask = async |site: &Site, nodes: &[NodeId]| {
            // Everybody picks the same node of a site, so that they share its answers.
            let relay = if site == self.site() { self.id() } else { *nodes.iter().find(|&&node| self.is_up(node))? };
            timeout(WAN_TIMEOUT, self.peers.call(relay, &SurveySite(depth))).await.ok()?.ok()
        };
        let answers = join_all(sites.iter().map(|(site, nodes)| ask(site, nodes))).await;
        let mut survey = Survey::default();
        for (answer, nodes) in answers.into_iter().zip(sites.into_values()) {
            let part = answer.unwrap_or(Survey { reports: Vec::new(), silent: nodes });
            survey.reports.extend(part.reports);
            survey.silent.extend(part.silent);
        }
        survey
    }

    /// `None` while the node is still starting.
    fn own_report(&self, depth: Depth) -> Option<Option<Bytes>> {
        self.surveys.reporter.get().map(|reporter| reporter(depth))
    }

    async fn survey_own_site(self: &Arc<Self>, depth: Depth) -> Survey {
        let mut recent = self.surveys.recent[depth as usize].lock().await;
        let mut survey = match &*recent {
            Some((asked, mates)) if asked.elapsed() < FRESH_FOR => mates.clone(),
            _ => {
                let mates = self.survey_mates(depth).await;
                *recent = Some((Instant::now(), mates.clone()));
                mates
            }
        };
        survey.note(self.id(), self.own_report(depth));
        survey
    }

    async fn survey_mates(self: &Arc<Self>, depth: Depth) -> Survey {
        let (up, silent): (Vec<NodeId>, _) = self.site_mates().into_iter().partition(|&mate| self.is_up(mate));
        let ask = async |mate| timeout(LAN_TIMEOUT, self.peers.call(mate, &SurveyNode(depth))).await.ok()?.ok();
        let answers = join_all(up.iter().copied().map(ask)).await;
        let mut survey = Survey { reports: Vec::new(), silent };
        up.into_iter().zip(answers).for_each(|(mate, answer)| survey.note(mate, answer));
        survey
    }
}
