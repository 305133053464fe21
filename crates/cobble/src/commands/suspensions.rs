//! Suspending, restoring and deleting an account or a bucket, and the audit log.

use std::{collections::BTreeSet, thread, time::Duration};

use anyhow::{Context, Result};
use cobble_admin::{
    Client,
    api::{AccountDetails, Act, Acts, BucketDetails, Contents, Deletion, DeletionOrder, Reason, UsageDoubt},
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
                let (shown, doubt) = (!consent.yes).then(|| contents(kind, &name, client)).transpose()?.unzip();
                if let Some(Contents { buckets, bytes, objects, .. }) = &shown {
                    let (objects, buckets) = (counted(*objects, "object"), counted(buckets.len(), "bucket"));
                    let up_to = doubt.unwrap_or_default().words();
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

fn contents(kind: &str, name: &str, client: &Client) -> Result<(Contents, UsageDoubt)> {
    let path = format!("{kind}s/{}", escaped(name));
    let (buckets, usage, fingerprint, doubt) = match kind {
        "account" => client
            .get(&path)
            .map(|it: AccountDetails| (it.buckets, it.account.usage, it.fingerprint, it.account.doubt))?,
        _ => client
            .get(&path)
            .map(|it: BucketDetails| (vec![it.bucket.name], Some(it.usage), it.fingerprint, it.doubt))?,
    };
    let (bytes, objects) = usage.and_then(|it| it.bytes.zip(it.objects)).unwrap_or_default();
    Ok((Contents { buckets, bytes, objects, fingerprint: Some(fingerprint).filter(|it| !it.is_empty()) }, doubt))
}

#[derive(clap::Args)]
pub struct Audit {
    #[command(flatten)]
    output: Output,
}

impl Audit {
    pub fn run(self, client: &Client) -> Result<()> {
        let Acts { mut items, mut next, gaps } = client.get("audit")?;
        let mut gaps = BTreeSet::from_iter(gaps);
        while let Some(after) = next {
            let page: Acts = client.get(&format!("audit?after={after}"))?;
            items.extend(page.items);
            gaps.extend(page.gaps);
            next = page.next;
        }
        gaps.iter().for_each(|gap| eprintln!("{gap}"));
        self.output.print(&items, |acts| {
            let row = |Act { time, operator, node, action, subject, reason, outcome }: &Act| {
                [time, operator, node, &format!("{action} {subject}"), outcome, reason].map(String::clone)
            };
            table(["WHEN", "WHO", "ON NODE", "ACT", "OUTCOME", "WHY"], acts.iter().map(row))
        })
    }
}
