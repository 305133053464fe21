//! Members' buckets.

use anyhow::Result;
use cobble_admin::{
    Client,
    api::{self, BucketDetails, Domain, Grant, Page},
    words::listed,
};

use super::{
    Output,
    keys::{Quota, amounts, describe_usage},
    say, spinner, table,
};

#[derive(clap::Args)]
pub struct Bucket {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List every bucket
    List(Output),
    /// Show a bucket's usage, overhead, quota, grants and domains
    Show {
        bucket: String,
        #[command(flatten)]
        output: Output,
    },
    /// Limit what a bucket may hold. A limit that is not named is lifted
    Quota {
        bucket: String,
        #[command(flatten)]
        quota: Quota,
    },
    /// Set what another key may do in a bucket
    Grant {
        bucket: String,
        access_key_id: String,
        #[command(flatten)]
        rights: Rights,
    },
    /// Take a key's grant back
    Deny { bucket: String, access_key_id: String },
    /// Serve a bucket's website at a host of the member's own
    Domain {
        bucket: String,
        host: String,
        /// Stop serving it there
        #[arg(long)]
        remove: bool,
    },
}

#[derive(Default, clap::Args)]
#[group(required = true)]
struct Rights {
    /// List and read objects
    #[arg(long)]
    read: bool,
    /// Store and delete objects
    #[arg(long)]
    write: bool,
    /// Everything that the owner may
    #[arg(long)]
    owner: bool,
}

impl Bucket {
    pub fn run(self, client: &Client) -> Result<()> {
        match self.action {
            Action::List(output) => output.print(&client.get::<Page<api::Bucket>>("buckets")?.items, |buckets| {
                let row = |bucket: &api::Bucket| [&bucket.name, &bucket.owner, &bucket.created].map(String::clone);
                table(["BUCKET", "OWNER", "MADE"], buckets.iter().map(row))
            }),
            Action::Show { bucket, output } => {
                let progress = spinner("Counting its objects");
                let details = client.get(&format!("buckets/{bucket}"))?;
                drop(progress);
                output.print(&details, describe)
            }
            Action::Quota { bucket, quota } => {
                client.post::<api::Bucket>(&format!("buckets/{bucket}/quota"), &quota.amount())?;
                say(format!("{bucket} may hold {}.", amounts(quota.amount())))
            }
            Action::Grant { bucket, access_key_id, rights } => grant(client, &bucket, access_key_id, rights),
            Action::Deny { bucket, access_key_id } => grant(client, &bucket, access_key_id, Rights::default()),
            Action::Domain { bucket, host, remove } => {
                client.post::<api::Bucket>(
                    &format!("buckets/{bucket}/domains"),
                    &Domain { host: host.clone(), served: !remove },
                )?;
                say(format!("{host} {} serves the website of {bucket}.", if remove { "no longer" } else { "now" }))
            }
        }
    }
}

fn grant(client: &Client, bucket: &str, access_key_id: String, Rights { read, write, owner }: Rights) -> Result<()> {
    let grant = Grant { access_key_id, read, write, owner };
    client.post::<api::Bucket>(&format!("buckets/{bucket}/grants"), &grant)?;
    say(format!("In {bucket}, {}.", describe_grant(&grant)))
}

fn describe_grant(grant: &Grant) -> String {
    let rights = [(grant.read, "read"), (grant.write, "write"), (grant.owner, "act as the owner")];
    let rights = listed(rights.into_iter().filter(|(given, _)| *given).map(|(_, name)| name));
    if rights.is_empty() {
        format!("{} has no grant", grant.access_key_id)
    } else {
        format!("{} may {rights}", grant.access_key_id)
    }
}

fn describe(BucketDetails { bucket, usage, overhead, quota, grants, domains }: &BucketDetails) -> String {
    let mut lines = vec![
        format!("{} belongs to {}, and was made at {}.", bucket.name, bucket.owner, bucket.created),
        bucket.home.as_ref().map_or("It has no home.".into(), |home| format!("Its home is {home}.")),
        describe_usage(*usage, *overhead, *quota),
    ];
    lines.extend(grants.iter().map(|grant| format!("{}.", describe_grant(grant))));
    lines.extend(domains.iter().map(|host| format!("Its website is served at {host}.")));
    lines.join("\n")
}
