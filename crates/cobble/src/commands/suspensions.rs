//! Suspending, restoring and deleting an account or a bucket, and the audit log.

use std::{thread, time::Duration};

use anyhow::{Context, Result};
use cobble_admin::{
    Client,
    api::{
        AccountDetails, Accounts, Act, Acts, BucketDetails, Buckets, Contents, Deletion, DeletionOrder, Finding,
        Reason, Severity,
    },
    escaped,
    words::{counted, size},
};

use super::{Consent, Output, say, spinner, table};

const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Subject {
    name: String,
    /// Why, for the audit log
    #[arg(long, default_value = "", hide_default_value = true)]
    reason: String,
}

#[derive(clap::Subcommand)]
pub enum Restriction {
    /// Have every S3 and website request for it refused with 403. Nothing is deleted
    Suspend(Subject),
    /// End a suspension
    Restore(Subject),
    /// Delete it with all that it holds, whatever its policies say
    Delete {
        #[command(flatten)]
        subject: Subject,
        /// Return once it is closed to members, without waiting until it is empty
        #[arg(long)]
        no_wait: bool,
        /// Delete buckets with object lock too, whatever their retention and legal holds. The audit log shows that
        #[arg(long)]
        even_if_locked: bool,
        #[command(flatten)]
        consent: Consent,
    },
}

impl Restriction {
    /// `kind` is `account` or `bucket`.
    pub fn run(self, kind: &str, client: &Client) -> Result<()> {
        let path = |name: &str, verb: &str| format!("{kind}s/{}/{verb}", escaped(name));
        match self {
            Self::Suspend(Subject { name, reason }) => {
                client.post::<()>(&path(&name, "suspend"), &Reason { reason })?;
                say(format!("The {kind} {name} is suspended. `cobble {kind} restore` undoes that."))
            }
            Self::Restore(Subject { name, reason }) => {
                client.post::<()>(&path(&name, "restore"), &Reason { reason })?;
                say(format!("The {kind} {name} is restored."))
            }
            Self::Delete { subject: Subject { name, reason }, no_wait, even_if_locked, consent } => {
                let (shown, is_a_bound) = (!consent.yes).then(|| contents(kind, &name, client)).transpose()?.unzip();
                if let Some(Contents { buckets, bytes, objects, .. }) = &shown {
                    let (objects, buckets) = (counted(*objects, "object"), counted(buckets.len(), "bucket"));
                    let up_to = if is_a_bound == Some(true) { "up to " } else { "" };
                    let what = format!("{up_to}{objects} of {} in {buckets}", size(*bytes));
                    consent.ask(&format!("Delete the {kind} {name}? That destroys {what}, and cannot be undone."))?;
                }
                let deletion: Deletion =
                    client.post(&path(&name, "delete"), &DeletionOrder { reason, shown, even_if_locked })?;
                if no_wait {
                    return say(format!("The {kind} {name} is closed, and is being deleted."));
                }
                let progress = spinner("Deleting. It goes on if you stop waiting");
                let under_way = || client.get::<Vec<Deletion>>("deletions").context("the deletion goes on by itself");
                while under_way()?.contains(&deletion) {
                    thread::sleep(POLL);
                }
                drop(progress);
                say(format!("The {kind} {name} is deleted."))
            }
        }
    }
}

fn contents(kind: &str, name: &str, client: &Client) -> Result<(Contents, bool)> {
    let path = format!("{kind}s/{}", escaped(name));
    let (buckets, usage, fingerprint, is_a_bound) = match kind {
        "account" => client
            .get(&path)
            .map(|it: AccountDetails| (it.buckets, it.account.usage, it.fingerprint, it.usage_is_a_bound))?,
        _ => client
            .get(&path)
            .map(|it: BucketDetails| (vec![it.bucket.name], Some(it.usage), it.fingerprint, it.usage_is_a_bound))?,
    };
    let (bytes, objects) = usage.and_then(|it| it.bytes.zip(it.objects)).unwrap_or_default();
    Ok((Contents { buckets, bytes, objects, fingerprint: Some(fingerprint).filter(|it| !it.is_empty()) }, is_a_bound))
}

/// The buckets and accounts that are suspended, and whose last act on the audit log's first page is a deletion with no outcome.
/// Before format 9 nothing else tells such a suspension from an operator's.
pub fn unfinished_deletions(client: &Client) -> Result<Vec<Finding>> {
    let (acts, mut findings) = (client.get::<Acts>("audit")?.items, Vec::new());
    for kind in ["bucket", "account"] {
        let actions = ["delete", "suspend", "restore"].map(|verb| format!("{verb} {kind}"));
        let acts = || acts.iter().filter(|act| actions.contains(&act.action) && act.outcome != "refused");
        let is_unfinished = |act: &Act| act.action == actions[0] && act.outcome == "unknown";
        if !acts().any(is_unfinished) {
            continue;
        }
        let states: Vec<_> = match kind {
            "account" => client.get::<Accounts>("accounts")?.items.into_iter().map(|it| (it.name, it.state)).collect(),
            _ => client.get::<Buckets>("buckets")?.items.into_iter().map(|it| (it.name, it.state)).collect(),
        };
        for (name, _) in states.into_iter().filter(|(_, state)| state == "suspended") {
            let is_its =
                |act: &&Act| act.subject == name || act.subject.starts_with(&format!("{name} even_if_locked="));
            if acts().find(is_its).is_some_and(is_unfinished) {
                findings.push(Finding {
                    name: format!("deletion_unfinished:{kind}:{name}"),
                    severity: Severity::Warning,
                    problem: format!("The {kind} {name} is suspended, and its deletion has not ended."),
                    advice: format!(
                        "Unless `cobble {kind} delete` is still running, run it again. To keep the {kind}, run `cobble {kind} \
                         restore`, or `cobble {kind} suspend` if it is to stay closed."
                    ),
                });
            }
        }
    }
    Ok(findings)
}

#[derive(clap::Args)]
pub struct Audit {
    #[command(flatten)]
    output: Output,
}

impl Audit {
    pub fn run(self, client: &Client) -> Result<()> {
        let Acts { mut items, mut next, gaps } = client.get("audit")?;
        for gap in gaps {
            eprintln!("{gap}");
        }
        while let Some(after) = next {
            let page: Acts = client.get(&format!("audit?after={after}"))?;
            items.extend(page.items);
            next = page.next;
        }
        self.output.print(&items, |acts| {
            let row = |Act { time, operator, node, action, subject, reason, outcome }: &Act| {
                [time, operator, node, &format!("{action} {subject}"), outcome, reason].map(String::clone)
            };
            table(["WHEN", "WHO", "ON NODE", "ACT", "OUTCOME", "WHY"], acts.iter().map(row))
        })
    }
}
