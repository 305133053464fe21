//! Counting the missing entries that a comparison of counts overlooks.
//!
//! An overwrite and the version that it replaces cancel where one span has both. After an outage only the span in which it
//! began has, but that can hide most of the backlog. So a few partitions split it, and the others are taken to be alike.
//!
//! Invariant: this decides only what operators are told.

use cobble_model::{mutation::rule, tree::Span};
use futures::future::join_all;

use super::{backlog::IN_FLIGHT, pull::Pull, span_queue::ComparedSpan};

/// A smaller backlog ends too soon to be worth the calls.
const WORTH_COUNTING: u64 = 2048;
/// Partitions that are counted again.
const SAMPLE: usize = 4;
/// Spans that each of them splits. Each split leaves an eighth of the doubt.
const MAX_SPLITS: usize = 3;
/// The count may overlook one entry in this many.
const TOLERANCE: u64 = 16;

/// How many entries are missing for each that the surveys of these pulls have counted, if that is worth finding out.
pub(super) async fn factor(surveyed: Vec<(u64, &Pull)>) -> Option<f64> {
    let missing = surveyed.iter().map(|&(missing, _)| missing).fold(0, u64::saturating_add);
    if missing < WORTH_COUNTING || !rule("backlog_counts_overwrites") {
        return None;
    }
    let sample = surveyed.into_iter().filter(|&(missing, _)| missing >= IN_FLIGHT).take(SAMPLE);
    let counts = join_all(sample.map(|(_, pull)| count_twice(pull)).collect::<Vec<_>>()).await;
    let [coarse, fine] = [0, 1].map(|which| counts.iter().flatten().map(|both| both[which] as f64).sum::<f64>());
    (coarse > 0.0).then(|| fine / coarse)
}

/// By the outline as it is, and by a finer one. The walk meets any error again.
async fn count_twice(pull: &Pull) -> Option<[u64; 2]> {
    let (own, mut outline) = (pull.view().ok()?, pull.outline.clone());
    let mut differing = pull.compare_with(&own, &outline).await.ok()?;
    let coarse = missing(&differing);
    for _ in 0..MAX_SPLITS {
        let Some(span) = start_of_the_outage(&differing) else { break };
        let at = outline.iter().position(|part| part.0 == span)?;
        outline.splice(at..=at, pull.descend(span).await.ok()?);
        differing = pull.compare_with(&own, &outline).await.ok()?;
    }
    Some([coarse, missing(&differing)])
}

fn missing(differing: &[ComparedSpan]) -> u64 {
    differing.iter().map(ComparedSpan::missing).fold(0, u64::saturating_add)
}

/// The oldest span that lacks many entries, or else the one before it, if it may hide enough to matter.
fn start_of_the_outage(differing: &[ComparedSpan]) -> Option<Span> {
    let lacking = differing.iter().position(|part| part.missing() >= IN_FLIGHT)?;
    let enough = IN_FLIGHT.max(missing(differing) / TOLERANCE);
    let may_hide = |part: &&ComparedSpan| part.mine.count.min(part.theirs.count) > enough;
    differing[lacking.saturating_sub(1)..=lacking].iter().rfind(may_hide).map(|part| part.span)
}
