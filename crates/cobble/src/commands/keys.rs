//! Members' access keys.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use cobble_admin::{
    Client,
    api::{self, Amount, Expiry, KeyDetails, NewKey, Page, SecretKey},
    words::{counted, listed, size},
};

use super::{Output, say, spinner, table};

#[derive(clap::Args)]
pub struct Key {
    #[command(subcommand)]
    action: KeyAction,
}

#[derive(clap::Subcommand)]
enum KeyAction {
    /// Make a key. It may create buckets, and owns those that it creates
    Create {
        /// A label, such as the member's name
        name: String,
        #[command(flatten)]
        output: Output,
    },
    /// List the keys, without their secrets
    List(Output),
    /// Show a key's buckets, usage and quota
    Show {
        access_key_id: String,
        #[command(flatten)]
        output: Output,
    },
    /// Limit what all of a key's buckets together may hold. A limit that is not named is lifted
    Quota {
        access_key_id: String,
        #[command(flatten)]
        quota: Quota,
    },
    /// Set when a key stops working
    Expire {
        access_key_id: String,
        /// How long from now, such as 12h or 90d
        #[arg(long = "in", value_name = "TIME", value_parser = humantime::parse_duration)]
        #[arg(required_unless_present = "never")]
        after: Option<Duration>,
        /// Let it work for good
        #[arg(long, conflicts_with = "after")]
        never: bool,
    },
    /// Stop a key from working, for good. Its buckets stay
    Revoke { access_key_id: String },
}

impl Key {
    pub fn run(self, client: &Client) -> Result<()> {
        match self.action {
            KeyAction::Create { name, output } => {
                output.print(&client.post("keys", &NewKey { name })?, |key: &SecretKey| {
                    eprintln!("Give these to the member now. The secret is not shown again.");
                    format!("AWS_ACCESS_KEY_ID={}\nAWS_SECRET_ACCESS_KEY={}", key.access_key_id, key.secret_access_key)
                })
            }
            KeyAction::List(output) => output.print(&client.get::<Page<api::Key>>("keys")?.items, |keys| {
                let row = |key: &api::Key| {
                    [&key.access_key_id, &key.name, &key.state, &key.created, key.expires.as_deref().unwrap_or("never")]
                        .map(str::to_owned)
                };
                table(["ACCESS KEY", "NAME", "STATE", "MADE", "EXPIRES"], keys.iter().map(row))
            }),
            KeyAction::Show { access_key_id, output } => {
                let progress = spinner("Counting its objects");
                let details = client.get(&format!("keys/{access_key_id}"))?;
                drop(progress);
                output.print(&details, describe)
            }
            KeyAction::Quota { access_key_id, quota } => {
                let key: api::Key = client.post(&format!("keys/{access_key_id}/quota"), &quota.amount())?;
                say(format!("The key of {} may hold {}.", key.name, amounts(quota.amount())))
            }
            KeyAction::Expire { access_key_id, after, never: _ } => {
                let expiry = Expiry { in_seconds: after.map(|after| after.as_secs()) };
                let key: api::Key = client.post(&format!("keys/{access_key_id}/expire"), &expiry)?;
                let when = key.expires.map_or("never expires".into(), |time| format!("expires at {time}"));
                say(format!("The key of {} {when}.", key.name))
            }
            KeyAction::Revoke { access_key_id } => {
                let key: api::Key = client.post(&format!("keys/{access_key_id}/revoke"), &())?;
                say(format!("The key of {} is revoked.", key.name))
            }
        }
    }
}

#[derive(clap::Args)]
pub(super) struct Quota {
    /// At most this much, such as 50GB
    #[arg(long)]
    size: Option<ByteSize>,
    /// At most this many objects
    #[arg(long)]
    objects: Option<u64>,
}

impl Quota {
    pub(super) fn amount(&self) -> Amount {
        Amount { bytes: self.size.map(|size| size.0), objects: self.objects }
    }
}

pub(super) fn amounts(amount: Amount) -> String {
    let limits =
        listed(amount.bytes.map(size).into_iter().chain(amount.objects.map(|objects| counted(objects, "object"))));
    if limits.is_empty() { "any amount".into() } else { limits }
}

pub(super) fn describe_usage(usage: Amount, overhead: Amount, quota: Amount) -> String {
    let (metadata, uploads) = (size(overhead.bytes.unwrap_or(0)), overhead.objects.unwrap_or(0));
    let besides = format!("{metadata} of metadata and {} count too", counted(uploads, "unfinished upload"));
    format!("It holds {}, and may hold {}.\n{besides}.", amounts(usage), amounts(quota))
}

fn describe(KeyDetails { key, buckets, usage, overhead, quota }: &KeyDetails) -> String {
    let owned = if buckets.is_empty() { "no bucket".into() } else { buckets.join(", ") };
    let usage = describe_usage(*usage, *overhead, *quota);
    format!("The key of {} is {}, and owns {owned}.\n{usage}", key.name, key.state)
}
