//! Printing what a node tells of an import or an export.

use anyhow::{Result, bail, ensure};
use cobble_admin::{
    api::import::{Event, Subject, Summary},
    words::counted,
};

use super::progress::Meter;
use crate::commands::say;

/// What one run has left undone.
#[derive(Default)]
pub struct Undone {
    pub skipped: u64,
    /// The first of those.
    pub first: Option<String>,
    /// The buckets that have deletions withheld.
    pub withheld: Vec<Summary>,
}

/// Names are quoted, and nothing from the source can act on a terminal.
pub fn line_about(Subject { bucket, key, version, cause }: &Subject) -> String {
    let key = key.as_ref().map(|key| format!(" {key:?}")).unwrap_or_default();
    let version = version.as_ref().map(|id| format!(" version {id}")).unwrap_or_default();
    format!("{bucket}{key}{version}: {cause}").replace(char::is_control, "\u{fffd}")
}

impl Undone {
    pub fn note(&mut self, subject: &Subject) {
        self.skipped += 1;
        self.first.get_or_insert_with(|| line_about(subject));
    }

    /// Fails if there is anything, of which it says `what`.
    pub fn judge(self, what: &str) -> Result<()> {
        let Some(first) = self.first else { return Ok(()) };
        bail!("{} {what}. The first is {first}", counted(self.skipped, "thing"))
    }
}

/// `job` is "import" or "export". A bucket for which `line_of` has nothing is shown only in JSON.
pub fn follow(
    events: impl Iterator<Item = serde_json::Result<Event>>,
    (job, mut meter, json): (&str, Meter, bool),
    line_of: impl Fn(&Summary) -> Option<String>,
) -> Result<Undone> {
    let mut undone = Undone::default();
    for event in events.map_while(Result::ok) {
        let line = match &event {
            Event::End { error: None } => return Ok(undone),
            Event::End { error: Some(error) } => bail!("{}", error.replace(char::is_control, " ")),
            Event::Progress(progress) => {
                meter.show(progress);
                continue;
            }
            Event::Skipped(subject) => {
                undone.note(subject);
                Some(format!("skipped {}", line_about(subject)))
            }
            Event::Kept(subject) => Some(format!("kept {}", line_about(subject))),
            Event::WouldDelete(subject) => Some(format!("would delete {}", line_about(subject))),
            Event::Bucket(summary) => {
                undone.withheld.extend((summary.withheld > 0).then(|| summary.clone()));
                line_of(summary)
            }
        };
        let Some(line) = (if json { Some(serde_json::to_string(&event)?) } else { line }) else { continue };
        // A closed pipe would otherwise count as success.
        let said = meter.line.suspend(|| say(line));
        ensure!(said.is_ok(), "the {job} stopped, since nothing reads its output; run it again to resume");
    }
    bail!("the node stopped before the {job} had ended; run it again to resume")
}
