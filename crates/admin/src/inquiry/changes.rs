//! Searching every gateway's log of changes.

use cobble_activity::{Change, Gap, Search};
use cobble_model::NodeId;

use super::Topic;
use crate::{
    Admin, api,
    words::{counted, date, exact_date, short},
};

impl Admin {
    pub(crate) async fn changes(&self, mut search: Search) -> api::Changes {
        let kept_for = self.front.names.settings().keep_changes_for;
        // A file is removed only once all that it holds is too old.
        search.since = search.since.max(self.cluster.times().earlier() - kept_for);
        let limit = search.most() - 1;
        let (mut answer, nodes) = self.inquire(Topic::Changes(search)).await;
        let next = answer.changes.get(limit).and(answer.changes.get(limit - 1)).map(|(_, it)| exact_date(it.time));
        answer.changes.truncate(limit);
        let site_of = |id: NodeId| nodes.iter().find(|node| node.id == id).map(|node| node.site.to_string());
        let describe = |(node, change): &(NodeId, Change)| {
            let Change { time, bucket, key, version, action, is_done, via, account, account_id, access_key_id, .. } =
                change.clone();
            api::ObjectChange {
                time: exact_date(time),
                bucket,
                key,
                version,
                action,
                outcome: if is_done { "done" } else { "unknown" }.into(),
                via,
                account,
                account_id,
                access_key_id,
                address: change.address.map(|it| it.to_string()).unwrap_or_default(),
                forwarded_for: change.forwarded_for.map(|it| it.to_string()).unwrap_or_default(),
                node: node.to_string(),
                site: site_of(*node).unwrap_or_default(),
            }
        };
        let describe_gap = |&(node, gap): &(NodeId, Gap)| {
            format!("Node {} in {} {}.", short(&node.to_string()), site_of(node).unwrap_or_default(), in_words(gap))
        };
        api::Changes {
            items: answer.changes.iter().map(describe).collect(),
            next,
            kept_seconds: kept_for.as_secs(),
            silent_nodes: self.silent_among(&nodes, &answer),
            gaps: answer.gaps.iter().map(describe_gap).collect(),
        }
    }
}

fn in_words(gap: Gap) -> String {
    match gap {
        Gap::Dropped { until } => format!("has dropped changes from before {} to make room", date(until)),
        Gap::Unrecorded { count, from, until } => format!(
            "did not log {} between {} and {}, since its disk was full or too slow",
            counted(count, "change"),
            date(from),
            date(until)
        ),
        Gap::Unreadable { from, until } => {
            format!("cannot read a part of its log between {} and {}", date(from), date(until))
        }
        Gap::NotSearched { until } => format!("ran out of time before {}: search again until then", date(until)),
    }
}
