//! What a request has waited for. It is only for metrics, and decides nothing.
//!
//! A quorum is as slow as the last vote that it needed, so a request's first quorum is split by that vote's way.
//!
//! Invariant: no moment counts twice, even where a request has several rounds under way.

use std::{cell::Cell, time::Duration};

use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The round trip to the replica when nothing is queued.
    Distance,
    /// What the call took beyond that and the disk: queues on lines, lost packets, and the replica's processor.
    Line,
    /// The replica's read of the body, with its time in the disk's queue.
    DiskRead,
    /// The replica's commit, with the wait for the one before.
    Commit,
    /// Replicas that were asked first, and were late or refused.
    LateReplica,
    /// All rounds after the first quorum, such as a write-back.
    FurtherRounds,
    /// No round was under way: the gateway's own work, the client's body, or another request's round.
    Rest,
}

impl Cause {
    /// In the order of a [`Split`].
    pub const NAMES: [&str; 7] = ["distance", "line", "disk_read", "commit", "late_replica", "further_rounds", "rest"];
}

/// By [`Cause`].
pub type Split = [Duration; Cause::NAMES.len()];

/// The vote that completed a quorum.
#[derive(Clone, Copy)]
pub struct LastVote {
    /// From the call to the reply.
    pub took: Duration,
    pub distance: Duration,
    pub disk: (Cause, Duration),
}

#[derive(Clone, Copy, Default)]
struct Tally {
    split: Split,
    counted_until: Option<Instant>,
    has_had_quorum: bool,
}

tokio::task_local! {
    static TALLY: Cell<Tally>;
}

/// Runs a request, and says what it has waited for since it `began`. Rounds in tasks that it spawns count as the rest.
pub async fn split<F: Future + Unpin>(began: Instant, request: F) -> (F::Output, Split) {
    let run = async { (request.await, TALLY.with(Cell::get).split) };
    let (output, mut split) = TALLY.scope(Cell::default(), run).await;
    split[Cause::Rest as usize] = began.elapsed().saturating_sub(split.iter().sum());
    (output, split)
}

/// A round of the running request has just ended. Without a `vote` it has failed.
pub fn note_round(began: Instant, vote: impl FnOnce() -> Option<LastVote>) {
    let _ = TALLY.try_with(|cell| {
        let (mut tally, now) = (cell.get(), Instant::now());
        let mut left = now - tally.counted_until.map_or(began, |until| until.max(began));
        let mut count = |cause: Cause, time: Duration| {
            tally.split[cause as usize] += time.min(left);
            left = left.saturating_sub(time);
        };
        if tally.has_had_quorum {
            count(Cause::FurtherRounds, Duration::MAX);
        } else if let Some(LastVote { took, distance, disk: (work, on_disk) }) = vote() {
            let in_flight = took.saturating_sub(on_disk);
            count(work, on_disk);
            count(Cause::Distance, distance.min(in_flight));
            count(Cause::Line, in_flight.saturating_sub(distance));
            tally.has_had_quorum = true;
        }
        count(Cause::LateReplica, Duration::MAX);
        cell.set(Tally { counted_until: Some(now), ..tally });
    });
}

#[tokio::test(start_paused = true)]
async fn every_moment_of_a_request_has_one_cause() {
    let ms = Duration::from_millis;
    let round = async |takes, vote| {
        let began = Instant::now();
        tokio::time::sleep(ms(takes)).await;
        note_round(began, || vote);
    };
    let vote = Some(LastVote { took: ms(170), distance: ms(100), disk: (Cause::Commit, ms(50)) });
    let request = async {
        tokio::time::sleep(ms(3)).await;
        round(10, None).await;
        futures::join!(round(200, vote), round(240, vote));
    };
    let ((), found) = split(Instant::now(), std::pin::pin!(request)).await;
    assert_eq!(found, [100, 20, 0, 50, 10 + 30, 40, 3].map(ms));
}
