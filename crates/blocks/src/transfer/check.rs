//! The **check**: a tiny call that shows whether a peer still answers, while transfers wait for it.
//!
//! All those transfers share one check. If each made its own, then the slower the transfers went the more calls there
//! would be, and nodes that are short of CPU would spend it on those.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use cobble_host::priority::{Priority, Urgency};
use cobble_model::{NodeId, mutation::rule};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::{
    Blocks,
    calls::{CheckCondition, Condition},
};

/// The pause between one check's answer and the next check. Each costs about 400 bytes.
pub(super) const CHECK_EVERY: Duration = Duration::from_millis(200);
/// Whatever a bad spell has made of a link's estimates, its peer is taken to be silent after this.
const LONGEST_SILENCE: Duration = Duration::from_secs(1);

type Asking = BoxFuture<'static, Outcome>;

#[derive(Clone, Copy)]
pub(super) struct Outcome {
    /// `None` if the call failed.
    pub condition: Option<Condition>,
    pub next_check: Instant,
}

/// The call is given up once nobody holds its check.
pub(super) struct Check<O = Shared<Asking>> {
    pub asked: Instant,
    /// From when the lack of an answer is a bad sign.
    pub silent_at: Instant,
    pub outcome: O,
}

/// The latest check of each peer.
#[derive(Default)]
pub(crate) struct Checks(Mutex<BTreeMap<NodeId, Check<WeakShared<Asking>>>>);

impl Check<WeakShared<Asking>> {
    /// Shares the check that is under way, unless it is overdue: it may then date from a cut that has since ended.
    fn join(&self, now: Instant) -> Option<Check> {
        let outcome = self.outcome.upgrade()?;
        let is_fresh = now < outcome.peek().map_or(self.silent_at, |outcome| outcome.next_check);
        (is_fresh && rule("transfers_share_a_check")).then_some(Check {
            asked: self.asked,
            silent_at: self.silent_at,
            outcome,
        })
    }
}

impl Blocks {
    pub(super) fn check(self: &Arc<Self>, peer: NodeId) -> Check {
        let (mut checks, asked) = (self.checks.0.lock(), Instant::now());
        if let Some(check) = checks.get(&peer).and_then(|latest| latest.join(asked)) {
            return check;
        }
        // Twice the usual lateness lets one lost packet be sent again.
        let silent_at = asked + (self.peers.health.asking(peer, asked) * 2 + CHECK_EVERY / 2).min(LONGEST_SILENCE);
        // It serves every transfer, and must not be refused for the sake of the one that happens to begin it.
        let outcome = Urgency::new(Priority::VITAL).scope(ask(self.clone(), peer, asked, silent_at)).boxed().shared();
        checks.extend(outcome.downgrade().map(|outcome| (peer, Check { asked, silent_at, outcome })));
        Check { asked, silent_at, outcome }
    }
}

async fn ask(blocks: Arc<Blocks>, peer: NodeId, asked: Instant, silent_at: Instant) -> Outcome {
    let mut call = pin!(blocks.peers.call(peer, &CheckCondition));
    let mut request = PendingCheck(Some((&blocks, peer)));
    let in_time = timeout_at(silent_at, &mut call).await;
    request.0 = None;
    let (reply, round_trip) = match in_time {
        Ok(reply) => (reply, Some(asked.elapsed())),
        Err(_) => {
            blocks.peers.missed(peer);
            (call.await, None)
        }
    };
    if let Ok(condition) = reply {
        blocks.peers.health.answered(peer, round_trip);
        blocks.steering.heard(peer, condition);
    }
    Outcome { condition: reply.ok(), next_check: Instant::now() + CHECK_EVERY }
}

/// A check that may be dropped before its answer, because the transfers have ended. Its site must not count as silent
/// for that.
struct PendingCheck<'a>(Option<(&'a Blocks, NodeId)>);

impl Drop for PendingCheck<'_> {
    fn drop(&mut self) {
        if let Some((blocks, peer)) = self.0.filter(|_| rule("ended_transfer_leaves_no_silence")) {
            blocks.peers.health.abandoned(peer);
        }
    }
}
