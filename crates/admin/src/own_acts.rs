//! What the cluster does by itself, in the audit log.
//!
//! No such act waits for the log. The node that has done one logs it afterwards, or keeps it [on its disk](crate::unlogged)
//! while the log is out of reach.

use std::{sync::Arc, time::Duration};

use cobble_objects::{Act, Log, Outcome};
use tokio::{sync::Semaphore, time::timeout};

use crate::{Admin, unlogged};

/// For the log, before the act goes to the disk.
const PATIENCE: Duration = Duration::from_secs(1);
static WAITING: Semaphore = Semaphore::const_new(10_000);
const OPERATOR: &str = "(the cluster)";

/// Shows each change of layout once. Nodes that propose the same one all succeed, and all log it with its version.
pub(crate) fn without_repeats(acts: Vec<Act>) -> Vec<Act> {
    let mut kept: Vec<Act> = Vec::new();
    for act in acts {
        let is_the_same =
            |it: &Act| (&it.operator, &it.action, &it.subject) == (&act.operator, &act.action, &act.subject);
        let is_of_layout = act.operator == OPERATOR && act.subject.contains("(layout version ");
        if !is_of_layout || !kept.iter().any(is_the_same) {
            kept.push(act);
        }
    }
    kept
}

impl Admin {
    pub(crate) fn record_own_act(self: Arc<Self>, action: &'static str, subject: String, reason: &'static str) {
        let Ok(turn) = WAITING.try_acquire() else {
            return tracing::warn!("the audit log does not have: {action} {subject}");
        };
        let act = Act {
            time: self.cluster.now(),
            operator: OPERATOR.into(),
            node: self.name_in_the_log(),
            action: action.into(),
            subject,
            reason: reason.into(),
            outcome: Outcome::Done,
        };
        let (cluster, delays_a_stop) = (self.cluster.clone(), self.unsaved_acts.clone().try_read_owned());
        cluster.spawn(async move {
            let (mut id, number, _turn) = (None, self.cluster.random(), turn);
            if !matches!(timeout(PATIENCE, self.objects.log_act(Log::Cluster, &mut id, &act)).await, Ok(Ok(()))) {
                self.unlogged.save(number, Log::Cluster, &act).await;
                drop(delays_a_stop);
                unlogged::log_saved_act(&self, number, Log::Cluster, id, &act).await;
            }
        });
    }
}

#[test]
fn only_a_change_of_layout_that_two_nodes_log_is_shown_once() {
    let shown = |operator: &str, subject: &str| {
        let act = |node: &str| Act {
            time: cobble_model::Date::UNIX_EPOCH,
            operator: operator.into(),
            node: node.into(),
            action: "an action".into(),
            subject: subject.into(),
            reason: String::new(),
            outcome: Outcome::Done,
        };
        without_repeats(vec![act("gent"), act("lyon")]).len()
    };
    let removed = "1a2b3c4d in graz (layout version 2)";
    assert_eq!([shown(OPERATOR, removed), shown(OPERATOR, "1.2.0"), shown("ada", removed)], [1, 2, 2]);
}
