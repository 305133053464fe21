//! Members' accounts.

use std::str::FromStr;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use cobble_admin::{
    Client,
    api::{self, AccountDetails, AccountName, Accounts, Amount, CreatedKey, NewAccount, QuotaChange},
    escaped,
    words::{counted, listed, size},
};

use super::{Output, invitations::Links, keys, list, say, spinner, suspensions::Restriction, table};

#[derive(clap::Args)]
pub struct Account {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an account with the default quota, and a link by which its member joins in a browser
    Invite(Links),
    /// Make a link that restores a lost sign-in, or replaces an invitation. Using it removes the account's passkeys
    SignInLink(Links),
    /// Make an account with the default quota, and its first key
    Create {
        name: String,
        #[command(flatten)]
        output: Output,
    },
    /// List accounts by name, with their usage
    List {
        /// Part of a name, or the start of a key's id
        search: Option<String>,
        /// How many to show, with their usage
        #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u8).range(1..=200))]
        limit: u8,
        /// Show every account, without its usage. `account usage` counts them all
        #[arg(long, conflicts_with = "limit")]
        all: bool,
        #[command(flatten)]
        output: Output,
    },
    /// Show every account's usage and its traffic in a month, as a table, CSV or JSON
    Usage(super::usage::Usage),
    /// Show an account's keys, passkeys, links, buckets, usage and quota
    Show {
        account: String,
        #[command(flatten)]
        output: Output,
    },
    /// Limit what all of an account's buckets together may hold. A limit that is not named stays
    Quota {
        account: String,
        #[command(flatten)]
        quota: Quota,
    },
    /// Show or set the quota that new accounts get
    DefaultQuota {
        #[command(flatten)]
        quota: Quota,
        /// Let new accounts hold any amount
        #[arg(long, conflicts_with_all = ["size", "objects"])]
        none: bool,
    },
    /// Give an account another name
    Rename { account: String, new_name: String },
    #[command(flatten)]
    Restrict(Restriction),
}

/// The admin API's path of an account.
pub(super) fn path(account: &str) -> String {
    format!("accounts/{}", escaped(account))
}

impl Account {
    pub fn run(self, client: &Client) -> Result<()> {
        match self.action {
            Action::Invite(links) => links.invite(client),
            Action::SignInLink(links) => links.renew(client),
            Action::Create { name, output } => {
                let made = client.post::<CreatedKey>("accounts", &NewAccount { name, quota: None });
                keys::hand_over(&keys::or_in_doubt(made, &output)?.key, &output)
            }
            Action::List { search, limit, all, output } => {
                let limit = if all { String::new() } else { format!("&limit={limit}") };
                let progress = spinner("Counting their objects");
                let found: Accounts =
                    list(client, &format!("accounts?search={}{limit}", escaped(&search.unwrap_or_default())))?;
                drop(progress);
                if found.next.is_some() {
                    eprintln!(
                        "These are {} of {}. Give part of a name, or run `cobble account usage` for all.",
                        found.items.len(),
                        found.total
                    );
                }
                output.print(&found.items, |accounts| {
                    table(["ACCOUNT", "STATE", "KEYS", "HOLDS", "MAY HOLD"], accounts.iter().map(row))
                })
            }
            Action::Usage(usage) => usage.run(client),
            Action::Show { account, output } => {
                let progress = spinner("Counting its objects");
                let details = client.get(&path(&account))?;
                drop(progress);
                output.print(&details, describe)
            }
            Action::Quota { account, quota } => {
                let account: api::Account = client.post(&format!("{}/quota", path(&account)), &quota.change()?)?;
                say(format!("{} may hold {}.", account.name, amounts(account.quota)))
            }
            Action::DefaultQuota { quota, none } => {
                let quota = match quota.change() {
                    _ if none => client.post("default-quota", &QuotaChange { bytes: Some(None), objects: Some(None) }),
                    Ok(change) => client.post("default-quota", &change),
                    Err(_) => client.get("default-quota"),
                };
                say(format!("New accounts may hold {}.", amounts(quota?)))
            }
            Action::Restrict(restriction) => restriction.run("account", client),
            Action::Rename { account, new_name } => {
                let renamed: api::Account =
                    client.post(&format!("{}/rename", path(&account)), &AccountName { name: new_name })?;
                say(format!("{account} is now called {}.", renamed.name))
            }
        }
    }
}

#[derive(clap::Args)]
pub(super) struct Quota {
    /// At most this much, such as 50GB, or `none`
    #[arg(long)]
    size: Option<Limit<ByteSize>>,
    /// At most this many objects, or `none`
    #[arg(long)]
    objects: Option<Limit<u64>>,
}

/// An amount, or the word `none`.
#[derive(Clone, Copy)]
struct Limit<T>(Option<T>);

impl<T: FromStr> FromStr for Limit<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        (text != "none").then(|| text.parse()).transpose().map(Self)
    }
}

impl Quota {
    /// Fails if no limit is named.
    pub(super) fn change(&self) -> Result<QuotaChange> {
        ensure!(self.size.is_some() || self.objects.is_some(), "give --size or --objects; `none` lifts that limit");
        Ok(QuotaChange { bytes: self.size.map(|it| it.0.map(|size| size.0)), objects: self.objects.map(|it| it.0) })
    }
}

/// For a command whose answer does not have the quota.
pub(super) fn describe_change(holder: &str, QuotaChange { bytes, objects }: QuotaChange) -> String {
    let rest = match (bytes, objects) {
        (None, _) => " Any limit on its size stays.",
        (_, None) => " Any limit on its number of objects stays.",
        _ => "",
    };
    format!("{holder} may hold {}.{rest}", amounts(Amount { bytes: bytes.flatten(), objects: objects.flatten() }))
}

pub(super) fn amounts(amount: Amount) -> String {
    let limits =
        listed(amount.bytes.map(size).into_iter().chain(amount.objects.map(|objects| counted(objects, "object"))));
    if limits.is_empty() { "any amount".into() } else { limits }
}

pub(super) fn describe_usage(usage: Amount, doubt: api::UsageDoubt, overhead: Amount, quota: Amount) -> String {
    let (metadata, uploads) = (size(overhead.bytes.unwrap_or(0)), overhead.objects.unwrap_or(0));
    let besides = format!("{metadata} of metadata and {} count too", counted(uploads, "unfinished upload"));
    format!("It holds {}{}, and may hold {}.\n{besides}.", doubt.words(), amounts(usage), amounts(quota))
}

pub(super) fn describe_buckets(buckets: &[String]) -> String {
    if buckets.is_empty() { "no bucket".into() } else { buckets.join(", ") }
}

fn row(account: &api::Account) -> [String; 5] {
    let usage = account.usage.map_or("not counted".into(), |usage| account.doubt.words().to_owned() + &amounts(usage));
    [account.name.clone(), account.state.clone(), account.active_keys.to_string(), usage, amounts(account.quota)]
}

fn describe(AccountDetails { account, overhead, buckets, keys, other_access, .. }: &AccountDetails) -> String {
    let api::Account { name, id, state, usage, quota, .. } = account;
    let mut lines = vec![format!("{name} ({id}) is {state}, and owns {}.", describe_buckets(buckets))];
    lines.extend(usage.map(|usage| describe_usage(usage, account.doubt, *overhead, *quota)));
    let row = |key: &api::Key| {
        let [expires, last_used] = [&key.expires, &key.last_used].map(|time| time.as_deref().unwrap_or("never"));
        [
            &key.access_key_id,
            &key.name,
            &keys::describe_state(key),
            expires,
            last_used,
            &keys::describe_scope(&key.scope),
        ]
        .map(str::to_owned)
    };
    lines.push(table(["ACCESS KEY", "NAME", "STATE", "EXPIRES", "LAST USED", "MAY"], keys.iter().map(row)));
    if !other_access.is_empty() {
        lines.push(table(["OTHER ACCESS", "MADE", "EXPIRES", "OPENS"], other_access.iter().map(access_row)));
    }
    lines.join("\n")
}

fn access_row(api::OtherAccess { kind, created, expires, opens }: &api::OtherAccess) -> [String; 4] {
    // A member chooses the path, which may hold control characters.
    let opens = opens.as_ref().map_or("the account".into(), |place| place.escape_debug().to_string());
    [kind.clone(), created.clone().unwrap_or_default(), expires.as_deref().unwrap_or("never").into(), opens]
}
