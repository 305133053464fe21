//! The mark of a scenario that shows a bug which is still open.
//!
//! It excuses the failure that it names and no other, and fails if that failure does not come. So a mark can neither hide
//! a new bug, nor outlive its own.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::setup::Redrawn;

/// Far from the draws of `needs_rule`, inside which a mark may lie.
const BETWEEN_DRAWS: u64 = 1 << 40;

/// How surely a scenario shows its bug. It is drawn anew until it does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shows {
    Always,
    /// In a third of the draws or more.
    OnSomeDraws,
    /// Seeking it takes too long for every run. So the first draw may pass, unless `COBBLE_LONG` is set.
    Rarely,
}

impl Shows {
    /// So many that missing the bug in all of them is no matter of chance.
    fn draws(self) -> u64 {
        match self {
            Self::Always => 1,
            Self::OnSomeDraws => 32,
            Self::Rarely => 500,
        }
    }
}

/// The scenario must fail, with a message that contains `reason`.
pub fn known_issue(shows: Shows, reason: &str, scenario: impl Fn()) {
    known_issue_among(shows, reason, [()], |()| scenario());
}

/// Runs every case. At least one must fail, and only with a message that contains `reason`.
pub fn known_issue_among<C>(shows: Shows, reason: &str, cases: impl IntoIterator<Item = C> + Clone, run: impl Fn(C)) {
    eprintln!("This is a known issue, so a failure should follow: {reason:?}");
    let is_shown = |draw: &u64| {
        let _draw = Redrawn::by(draw * BETWEEN_DRAWS);
        cases.clone().into_iter().map(|case| fails_for(reason, || run(case))).filter(|&fails| fails).count() > 0
    };
    let is_sought = shows != Shows::Rarely || std::env::var_os("COBBLE_LONG").is_some();
    match (0..if is_sought { shows.draws() } else { 1 }).find(is_shown) {
        Some(draw) => eprintln!("The known issue showed in draw {}.", draw + 1),
        None => assert!(!is_sought, "it passes, so remove its mark and its row in docs/known-issues.md"),
    }
}

/// Any other failure is passed on.
fn fails_for(reason: &str, scenario: impl FnOnce()) -> bool {
    let Err(panic) = catch_unwind(AssertUnwindSafe(scenario)) else { return false };
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
    message.is_some_and(|message| message.contains(reason)) || resume_unwind(panic)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    fn passes(test: impl FnOnce()) -> bool {
        catch_unwind(AssertUnwindSafe(test)).is_ok()
    }

    #[test]
    fn a_known_issue_excuses_only_its_own_failure() {
        for shows in [Shows::Always, Shows::OnSomeDraws, Shows::Rarely] {
            assert!(passes(|| known_issue(shows, "the reason", || panic!("for the reason"))));
            assert!(!passes(|| known_issue(shows, "the reason", || panic!("for another"))));
            let cases = ["the reason", "another"];
            assert!(!passes(|| known_issue_among(shows, "the reason", cases, |why| panic!("for {why}"))));
        }
    }

    #[test]
    fn a_known_issue_must_show_within_its_draws() {
        let shows_in = |shows, draw| {
            let drawn = Cell::new(0);
            passes(|| known_issue(shows, "the reason", || assert!(drawn.replace(drawn.get() + 1) < draw, "the reason")))
        };
        for shows in [Shows::Always, Shows::OnSomeDraws] {
            assert!(shows_in(shows, shows.draws() - 1) && !shows_in(shows, shows.draws()));
        }
        assert_eq!(shows_in(Shows::Rarely, u64::MAX), std::env::var_os("COBBLE_LONG").is_none());
    }
}
