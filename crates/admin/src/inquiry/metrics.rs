//! The metrics of all nodes as one page for Prometheus, on which each series names its node and its site.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::NodeRecord;
use cobble_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Topic, aside, runs_0_5};
use crate::{Admin, words::short};

/// However often the token is used, the nodes are asked this seldom.
const SHARED_FOR: Duration = Duration::from_secs(5);

/// A node's page, with the values apart from the rest. The rest is nearly the same on all nodes, and so compresses to next to nothing.
#[derive(Serialize, Deserialize)]
pub(super) struct Series {
    /// A line for each comment and each series.
    names: String,
    /// A word for each series.
    values: String,
}

impl Series {
    pub(super) fn of(page: &str) -> Self {
        let (mut names, mut values) = (String::new(), String::new());
        for line in page.lines().filter(|&line| line != "# EOF") {
            let sample = line.rsplit_once(' ').filter(|_| !line.starts_with('#'));
            names.extend([sample.map_or(line, |(name, _)| name), "\n"]);
            values.extend(sample.into_iter().flat_map(|(_, value)| [value, " "]));
        }
        Self { names, values }
    }
}

/// OpenMetrics wants all series of a family together, behind one description of it.
#[derive(Default)]
struct Page(BTreeMap<String, String>);

impl Page {
    /// A series that is about a site keeps that as its `site`.
    fn add(&mut self, Series { names, values }: &Series, node: &str, site: &str) {
        let (mut values, mut family, mut is_new) = (values.split(' '), &mut String::new(), false);
        let (node, site) = (format!("node=\"{node}\""), format!(",site=\"{}\"", escaped(site)));
        for line in names.lines() {
            if let Some(name) = line.strip_prefix("# HELP ").and_then(|rest| rest.split(' ').next()) {
                family = self.0.entry(name.to_owned()).or_default();
                is_new = family.is_empty();
            }
            if line.starts_with('#') {
                family.extend([line, "\n"].into_iter().filter(|_| is_new));
                continue;
            }
            let (name, labels) = line.split_once('{').unwrap_or((line, "}"));
            let site = if labels.starts_with("site=") { "" } else { &site };
            let comma = if labels == "}" { "" } else { "," };
            family.extend([name, "{", &node, site, comma, labels, " ", values.next().unwrap_or("NaN"), "\n"]);
        }
    }

    fn into_text(self) -> String {
        self.0.into_values().chain(["# EOF\n".into()]).collect()
    }
}

fn escaped(value: &str) -> String {
    value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n")
}

impl Admin {
    pub(crate) async fn cluster_metrics(self: Arc<Self>) -> Bytes {
        let mut shared = self.shared_metrics.lock().await;
        if let Some((_, page)) = shared.as_ref().filter(|(at, _)| at.elapsed() < SHARED_FOR) {
            return page.clone();
        }
        // Only this node gives a verdict, since each one takes a survey.
        let ((answer, nodes), verdict) = futures::join!(self.inquire(Topic::Metrics), self.verdict_metrics());
        let mut parts = answer.metrics;
        parts.push((self.cluster.id(), Series::of(&verdict)));
        parts.extend(nodes.iter().map(|node| (node.id, self.presence(node, answer.heard.contains(&node.id)))));
        let page = aside(move || {
            let sites = BTreeMap::<NodeId, _>::from_iter(nodes.into_iter().map(|node| (node.id, node.site)));
            let mut page = Page::default();
            for (node, series) in parts {
                page.add(&series, short(&node.to_string()), sites.get(&node).map_or("", |site| &site.0));
            }
            Some(Bytes::from(page.into_text()))
        });
        shared.insert((Instant::now(), page.await.unwrap_or_default())).1.clone()
    }

    /// A node of 0.5 cannot answer, and is up if its heartbeats say so.
    fn presence(&self, node: &NodeRecord, has_answered: bool) -> Series {
        let is_up = has_answered || runs_0_5(node) && self.cluster.is_up(node.id);
        let host = escaped(&self.host_name_of(node.id).unwrap_or_default());
        let head = "# HELP cobble_node_up Whether a node has answered this scrape.\n# TYPE cobble_node_up gauge";
        Series::of(&format!("{head}\ncobble_node_up{{host=\"{host}\"}} {}\n", u8::from(is_up)))
    }
}

#[test]
fn families_stay_together_and_each_series_names_its_node() {
    let text = |value| {
        format!(
            "# HELP b B.\n# TYPE b gauge\nb {value}\n\
             # HELP a A.\n# TYPE a gauge\na{{site=\"x\"}} 1\na{{path=\"/a {{b}} c\"}} {value}\n# EOF\n"
        )
    };
    let mut page = Page::default();
    page.add(&Series::of(&text(2)), "n1", "lyon");
    page.add(&Series::of(&text(3)), "n2", "gent");
    let expected = r#"# HELP a A.
# TYPE a gauge
a{node="n1",site="x"} 1
a{node="n1",site="lyon",path="/a {b} c"} 2
a{node="n2",site="x"} 1
a{node="n2",site="gent",path="/a {b} c"} 3
# HELP b B.
# TYPE b gauge
b{node="n1",site="lyon"} 2
b{node="n2",site="gent"} 3
# EOF
"#;
    assert_eq!(page.into_text(), expected);
}
