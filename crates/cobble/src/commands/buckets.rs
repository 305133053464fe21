//! Members' buckets.

use anyhow::Result;
use cobble_admin::{
    Client,
    api::{self, BucketDetails, Destination, Domain, Grant, Page, Shards, SiteRequests},
    words::{counted, listed},
};

use super::{
    Output,
    accounts::{Quota, describe_change, describe_usage},
    list, say, spinner,
    suspensions::Restriction,
    table,
};

#[derive(clap::Args)]
pub struct Bucket {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List every bucket
    List {
        /// Only those that cannot be listed now, since too many nodes are away
        #[arg(long)]
        out_of_reach: bool,
        #[command(flatten)]
        output: Output,
    },
    /// Show a bucket's home, shards, usage, quota, policy, ACL, grants and domains, and where its requests come from
    Show {
        bucket: String,
        #[command(flatten)]
        output: Output,
    },
    /// Move a bucket to new shards, while it is in use
    Move {
        bucket: String,
        /// The site where its members are, or `none` if they are everywhere [default: as it is]
        #[arg(long)]
        home: Option<String>,
        /// How many shards it keeps, or 0 to let that follow its size and traffic [default: as it is]
        #[arg(long)]
        shards: Option<u16>,
    },
    /// Limit what a bucket may hold. A limit that is not named stays
    Quota {
        bucket: String,
        #[command(flatten)]
        quota: Quota,
    },
    /// Set what another account may do in a bucket
    Grant {
        bucket: String,
        account: String,
        #[command(flatten)]
        rights: Rights,
    },
    /// Take an account's grant back
    Deny { bucket: String, account: String },
    /// Serve a bucket's website at a host of the member's own
    Domain {
        bucket: String,
        host: String,
        /// Stop serving it there
        #[arg(long)]
        remove: bool,
    },
    #[command(flatten)]
    Restrict(Restriction),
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
            Action::List { out_of_reach, output } => {
                let path = if out_of_reach { "buckets?out_of_reach=true" } else { "buckets" };
                output.print(&list::<Page<api::Bucket>>(client, path)?.items, |buckets| {
                    let row = |it: &api::Bucket| [&it.name, &it.account, &it.created].map(String::clone);
                    table(["BUCKET", "OWNER", "MADE"], buckets.iter().map(row))
                })
            }
            Action::Show { bucket, output } => {
                let progress = spinner("Counting its objects");
                let details = client.get(&format!("buckets/{bucket}"))?;
                drop(progress);
                output.print(&details, describe)
            }
            Action::Move { bucket, home, shards } => {
                client.post::<api::Bucket>(&format!("buckets/{bucket}/move"), &Destination { home, shards })?;
                say(format!("{bucket} is moving, and stays in use. Follow it with `cobble bucket show {bucket}`."))
            }
            Action::Quota { bucket, quota } => {
                client.post::<api::Bucket>(&format!("buckets/{bucket}/quota"), &quota.change()?)?;
                say(describe_change(&bucket, quota.change()?))
            }
            Action::Grant { bucket, account, rights } => grant(client, &bucket, account, rights),
            Action::Restrict(restriction) => restriction.run("bucket", client),
            Action::Deny { bucket, account } => grant(client, &bucket, account, Rights::default()),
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

fn grant(client: &Client, bucket: &str, account: String, Rights { read, write, owner }: Rights) -> Result<()> {
    let grant = Grant { access_key_id: account.clone(), account, read, write, owner };
    client.post::<api::Bucket>(&format!("buckets/{bucket}/grants"), &grant)?;
    say(format!("In {bucket}, {}.", describe_grant(&grant)))
}

fn describe_grant(grant: &Grant) -> String {
    let rights = [(grant.read, "read"), (grant.write, "write"), (grant.owner, "act as the owner")];
    let rights = listed(rights.into_iter().filter(|(given, _)| *given).map(|(_, name)| name));
    if rights.is_empty() {
        format!("{} has no grant", grant.account)
    } else {
        format!("{} may {rights}", grant.account)
    }
}

fn describe_shards(Shards { count, at_home, fixed, moving }: &Shards, home: Option<&str>) -> String {
    let shards = format!("{}{}", counted(*count, "shard"), if *fixed { ", a fixed number" } else { "" });
    let place = home.map_or(format!("It has no home, and {shards}."), |home| {
        format!("Its home is {home}. It has {shards}, of which {at_home} there.")
    });
    moving.as_ref().map_or(place.clone(), |moving| format!("{place}\n{}", moving.sentence("It")))
}

fn describe_requests(sites: &[SiteRequests]) -> String {
    let total: u64 = sites.iter().map(|site| site.per_hour).sum();
    let busy = sites.iter().filter(|site| site.per_hour > 0 && site.per_hour * 100 >= total);
    let shares = listed(busy.map(|it| format!("{}% through {}", it.per_hour * 100 / total, it.site)));
    if total == 0 {
        "It has had no requests lately.".into()
    } else {
        format!("It had about {} in the last hour: {shares}.", counted(total as usize, "request"))
    }
}

fn describe(details: &BucketDetails) -> String {
    let BucketDetails { bucket, usage, overhead, quota, acl, policy, grants, domains, shards, requests, .. } = details;
    let mut lines = vec![
        format!("{} belongs to {}, and was made at {}.", bucket.name, bucket.account, bucket.created),
        describe_shards(shards, bucket.home.as_deref()),
        describe_requests(requests),
        describe_usage(*usage, details.doubt, *overhead, *quota),
    ];
    if bucket.open_to_imports {
        lines.push("It is open to imports, which slows its deletions until `cobble import finish`.".into());
    }
    if bucket.state != "active" {
        let state = if bucket.state == "deleting" { "being deleted" } else { &bucket.state };
        lines.insert(1, format!("It is {state}, and every request for it gets 403. `cobble audit` says why."));
    }
    if bucket.account_suspended {
        lines.insert(1, "Its owner's account is suspended, so every request for it gets 403.".into());
    }
    if bucket.object_lock {
        lines.push("It has object lock, so deleting it takes `--even-if-locked`.".into());
    }
    lines.push(match policy {
        // The owner wrote it, and JSON leaves some control characters as they are.
        Some(policy) => format!("Its ACL is {acl}, and its policy is:\n{policy:#}")
            .replace(|it: char| it.is_control() && it != '\n', "\u{fffd}"),
        None => format!("Its ACL is {acl}, and it has no policy."),
    });
    lines.extend(grants.iter().map(|grant| format!("{}.", describe_grant(grant))));
    lines.extend(domains.iter().map(|host| format!("Its website is served at {host}.")));
    lines.join("\n")
}
