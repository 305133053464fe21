//! Whether a [swap](crate::swap) that was prepared before a seal may take effect after it.
//!
//! Such a swap has the promises of a quorum that lacked the seal. So in any quorum that is sealed and then asked, one
//! replica shows that promise or a later one. The key's ballot is **open** unless their answers show it to be decided.

use serde::{Deserialize, Serialize};

use crate::{Stamp, Watermark, mutation::rule, swap::Promised};

/// What one replica knows of a key for which it has a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastBallot {
    /// The time of its highest promise.
    pub promised: u64,
    pub held: Option<Stamp>,
}

/// Takes the answer of each replica of a quorum, with its resolved watermark. If the ballot is open, it returns what a swap
/// must pass to bury it. That swap may reach another quorum, which has not promised it yet.
pub fn open_ballot(quorum: &[(Option<LastBallot>, Watermark)]) -> Option<Watermark> {
    let last = quorum.iter().filter_map(|(last, _)| *last).max_by_key(|it| it.promised)?;
    let mut passed = quorum.iter().map(|(_, resolved)| resolved.time >= last.promised);
    let is_resolved =
        if rule("ballot_is_open_until_a_quorum_has_resolved_it") { passed.all(|it| it) } else { passed.any(|it| it) };
    let is_unanswered = Promised { time: last.promised, in_time: None }.is_above(last.held);
    let differ = quorum.iter().any(|(other, _)| other.is_none_or(|it| it.held != last.held));
    let is_undecided =
        (is_unanswered && rule("unanswered_promise_is_open")) || (differ && rule("entry_on_one_replica_is_open"));
    (is_undecided && !is_resolved)
        .then(|| Watermark::at(if rule("burial_passes_the_promise") { last.promised } else { 0 }))
}
