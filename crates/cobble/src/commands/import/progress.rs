//! How far an import or an export has come, on standard error: a line that changes on a terminal, and elsewhere a new one now and then.

use std::time::{Duration, Instant};

use cobble_admin::{
    api::import::{Counts, Progress},
    words::{about, counted, size},
};
use indicatif::ProgressBar;

use crate::commands::spinner;

const LINE_EVERY: Duration = Duration::from_secs(5);
/// What a step costs besides its body, in bytes on a line.
const BYTES_PER_STEP: f64 = 4000.0;

pub struct Meter {
    pub line: ProgressBar,
    /// When nothing had been done yet.
    began: Instant,
    last_line: Instant,
    has_total: bool,
}

fn work(counts: Counts) -> f64 {
    counts.bytes as f64 + counts.steps() as f64 * BYTES_PER_STEP
}

fn describe(progress: &Progress, spent: Duration) -> String {
    let Progress { listed, is_surveyed, due, done, .. } = progress;
    let mut text =
        format!("{} of {}, {} of {}", done.steps(), counted(due.steps(), "change"), size(done.bytes), size(due.bytes));
    if work(*done) > 0.0 {
        let left = spent.as_secs_f64() * (work(*due) / work(*done) - 1.0);
        text += &format!(", {}{} left", about(left as u64), if *is_surveyed { "" } else { " or more" });
    }
    if !is_surveyed {
        text += &format!("; still listing, {listed} so far");
    }
    text
}

impl Meter {
    pub fn new() -> Self {
        Self { line: spinner("Listing"), began: Instant::now(), last_line: Instant::now(), has_total: true }
    }

    /// For a run that finds its work as it goes.
    pub fn without_total() -> Self {
        Self { has_total: false, ..Self::new() }
    }

    pub fn show(&mut self, progress: &Progress) {
        if progress.done == Counts::default() {
            self.began = Instant::now();
        }
        let Progress { listed, done, waits_for, .. } = progress;
        let text = match self.has_total {
            true => describe(progress, self.began.elapsed()),
            false => format!("{} listed, {} written ({})", counted(listed, "version"), done.copied, size(done.bytes)),
        };
        let text = waits_for.iter().fold(text, |text, cause| format!("{text}; waiting: {cause}"));
        if self.line.is_hidden() && self.last_line.elapsed() >= LINE_EVERY {
            self.last_line = Instant::now();
            eprintln!("{text}");
        }
        self.line.set_message(text);
    }
}

#[test]
fn the_time_left_follows_the_pace_so_far() {
    let counts = |copied| Counts { copied, bytes: copied * 1_000_000, ..Counts::default() };
    let progress = Progress { due: counts(400), done: counts(100), is_surveyed: true, ..Progress::default() };
    assert_eq!(
        describe(&progress, Duration::from_secs(60)),
        "100 of 400 changes, 100.0 MB of 400.0 MB, about 3 minutes left"
    );
}
