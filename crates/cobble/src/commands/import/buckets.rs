//! `cobble import buckets`. The node does the work, and this prints what it tells.

use std::io::{self, IsTerminal};

use anyhow::{Result, bail, ensure};
use cobble_admin::{
    Client,
    api::{
        BucketImport,
        import::{Event, Subject, Summary},
    },
    words::{counted, listed, size},
};

use super::{profile::credentials, progress::Meter};
use crate::commands::{Consent, say};

#[derive(clap::Args)]
pub struct Buckets {
    /// The other store, such as `https://s3.example.org`. Its key comes from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or
    /// from a profile of the AWS CLI
    #[arg(long, value_name = "URL")]
    from: String,
    /// The profile that has the key [default: AWS_PROFILE, or `default`]
    #[arg(long)]
    profile: Option<String>,
    /// Who is to own the buckets. It may be left out for those that exist here, or where the imported accounts tell
    #[arg(long, value_name = "ACCOUNT")]
    owner: Option<String>,
    /// Take no owner and no grant from the imported accounts, as for a store that they did not come from
    #[arg(long, conflicts_with = "grants")]
    no_grants: bool,
    /// Take them although other buckets have come from another address
    #[arg(long)]
    grants: bool,
    /// Only show what would be done
    #[arg(long)]
    dry_run: bool,
    /// Take only this share of each bucket's keys, such as 2/5, while other sites take the others
    #[arg(long)]
    part: Option<String>,
    /// Import a bucket anew that was imported before, and has been deleted here since
    #[arg(long, requires = "buckets")]
    again: bool,
    /// Print a line of JSON for each event, and nothing else
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    consent: Consent,
    /// [default: all]
    #[arg(value_name = "BUCKET")]
    buckets: Vec<String>,
}

/// What one run has left undone.
#[derive(Default)]
struct Undone {
    skipped: u64,
    /// The first of those.
    first: Option<String>,
    /// The buckets that have deletions withheld.
    withheld: Vec<Summary>,
}

/// Names are quoted, and nothing from the source can act on a terminal.
fn line_about(Subject { bucket, key, version, cause }: &Subject) -> String {
    let key = key.as_ref().map(|key| format!(" {key:?}")).unwrap_or_default();
    let version = version.as_ref().map(|id| format!(" version {id}")).unwrap_or_default();
    format!("{bucket}{key}{version}: {cause}").replace(char::is_control, "\u{fffd}")
}

fn line_of(summary: &Summary, is_dry_run: bool) -> String {
    let Summary { bucket, is_new, settings, counts, withheld, lifecycle_waits, rights, .. } = summary;
    let verb = |done: &str, due: &str| if is_dry_run { format!("would {due}") } else { done.to_owned() };
    let parts = [
        is_new.then(|| "new".to_owned()),
        (counts.copied > 0).then(|| format!("{} {} ({})", verb("copied", "copy"), counts.copied, size(counts.bytes))),
        (counts.updated > 0).then(|| format!("{} the tags or locks of {}", verb("updated", "update"), counts.updated)),
        (counts.deleted > 0).then(|| format!("{} {}", verb("deleted", "delete"), counts.deleted)),
        (!settings.is_empty()).then(|| format!("{} its {}", verb("set", "set"), listed(settings))),
        (*withheld > 0).then(|| format!("consent is needed for {}", counted(withheld, "deletion"))),
        lifecycle_waits.then(|| "its lifecycle rules wait for a run that finds all else here".to_owned()),
    ];
    let parts = Vec::from_iter(parts.into_iter().flatten().chain(rights.iter().cloned()));
    format!("{bucket}: {}", if parts.is_empty() { "nothing changed".into() } else { parts.join("; ") })
}

fn question(withheld: &[Summary]) -> String {
    let about = |it: &Summary| {
        let source = if it.has_other_source { ", which last came from another address" } else { "" };
        format!("{} of the {} imported into {}{source}", it.withheld, it.held, it.bucket)
    };
    format!("the source no longer has {}", listed(withheld.iter().map(about)))
}

impl Buckets {
    pub fn run(self, client: &Client) -> Result<()> {
        ensure!(
            !self.from.contains('@'),
            "--from takes no user or password: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        );
        let mut request = BucketImport {
            from: self.from.clone(),
            owner: self.owner.clone(),
            buckets: self.buckets.clone(),
            dry_run: self.dry_run,
            again: self.again,
            part: self.part.clone(),
            delete_freely: self.consent.yes,
            grants: (self.grants || self.no_grants).then_some(self.grants),
            ..credentials(self.profile.as_deref())?
        };
        let mut undone = self.follow(client, &request)?;
        while !undone.withheld.is_empty() && !self.dry_run {
            let question = question(&undone.withheld);
            let may_ask = io::stdin().is_terminal() && !self.consent.yes;
            ensure!(may_ask, "{question}, and they were not deleted here: check that, and run it again with --yes");
            self.consent.ask(&format!("All else is done, but {question}. Delete them here too?"))?;
            request.buckets = undone.withheld.iter().map(|it| it.bucket.clone()).collect();
            request.agreed_deletions = undone.withheld.iter().map(|it| (it.bucket.clone(), it.withheld)).collect();
            let later = self.follow(client, &request)?;
            // It has told of these buckets' skips once more.
            undone =
                Undone { skipped: undone.skipped.max(later.skipped), first: undone.first.or(later.first), ..later };
        }
        let Some(first) = undone.first else { return Ok(()) };
        let verb = if self.dry_run { "would be" } else { "had to be" };
        bail!(
            "{} {verb} skipped; mend what is listed, and run it again. The first is {first}",
            counted(undone.skipped, "thing")
        )
    }

    fn follow(&self, client: &Client, request: &BucketImport) -> Result<Undone> {
        let (mut meter, mut undone) = (Meter::new(), Undone::default());
        for event in client.follow::<Event>("imports/buckets", request)? {
            let Ok(event) = event else { break };
            let line = match &event {
                Event::End { error: None } => return Ok(undone),
                Event::End { error: Some(error) } => bail!("{}", error.replace(char::is_control, " ")),
                Event::Progress(progress) => {
                    meter.show(progress);
                    continue;
                }
                Event::Skipped(subject) => {
                    undone.skipped += 1;
                    undone.first.get_or_insert_with(|| line_about(subject));
                    format!("skipped {}", line_about(subject))
                }
                Event::Kept(subject) => format!("kept {}", line_about(subject)),
                Event::WouldDelete(subject) => format!("would delete {}", line_about(subject)),
                Event::Bucket(summary) => {
                    undone.withheld.extend((summary.withheld > 0).then(|| summary.clone()));
                    line_of(summary, self.dry_run)
                }
            };
            let line = if self.json { serde_json::to_string(&event)? } else { line };
            // A closed pipe would otherwise count as success.
            let said = meter.line.suspend(|| say(line));
            ensure!(said.is_ok(), "the import stopped, since nothing reads its output; run it again to resume");
        }
        bail!("the node stopped before the import had ended; run it again to resume")
    }
}
