//! Members' access keys.

use std::{
    io::{self, Write},
    sync::{Mutex, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Result, bail};
use cobble_admin::{
    Client, ClientError,
    api::{self, Access, Accounts, CreatedKey, Expiry, KeyDetails, NewKey, Page, RotatedKey, Rotation, SecretKey},
    escaped,
    words::counted,
};

use super::{
    Output,
    accounts::{self, Quota, describe_buckets, describe_change, describe_usage},
    list, say, spinner, table,
};

/// Each takes about a second between distant sites, so 40,000 accounts take 20 minutes.
const ROTATIONS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Key {
    #[command(subcommand)]
    action: KeyAction,
}

#[derive(clap::Subcommand)]
enum KeyAction {
    /// Make a key for an account, or for a new member
    Create {
        /// A label, such as the device that will hold it. Without --account it names the new account too
        name: String,
        /// The account that gets it [default: a new one]
        #[arg(long)]
        account: Option<String>,
        /// End it after this long, such as 12h or 90d
        #[arg(long, value_name = "TIME", value_parser = cobble_cluster::delays::parse)]
        expires_in: Option<Duration>,
        #[command(flatten)]
        scope: Scope,
        #[command(flatten)]
        output: Output,
    },
    /// Replace keys by new ones with the same accounts, names, scopes and ends
    Rotate(Rotate),
    /// List the keys, without their secrets
    List(Output),
    /// Show a key, and the buckets, usage and quota of its account
    Show {
        access_key_id: String,
        #[command(flatten)]
        output: Output,
    },
    /// The same as `cobble account quota`, for the key's account
    #[command(hide = true)]
    Quota {
        access_key_id: String,
        #[command(flatten)]
        quota: Quota,
    },
    /// Set when a key stops working
    Expire {
        access_key_id: String,
        /// How long from now, such as 12h or 90d
        #[arg(long = "in", value_name = "TIME", value_parser = cobble_cluster::delays::parse)]
        #[arg(required_unless_present = "never")]
        after: Option<Duration>,
        /// Let it work for good
        #[arg(long, conflicts_with = "after")]
        never: bool,
    },
    /// Stop a key from working, for good, with its links and sign-ins. Its account keeps its buckets and its other keys
    Revoke { access_key_id: String },
}

#[derive(clap::Args)]
struct Scope {
    /// Let it work only here. May be repeated
    #[arg(long, value_name = "BUCKET[/PREFIX]")]
    only: Vec<String>,
    /// Let it only list and read
    #[arg(long, conflicts_with = "add_only")]
    read_only: bool,
    /// Let it read and add objects, but not replace or delete any, nor change a bucket's settings
    #[arg(long)]
    add_only: bool,
    /// Let an add-only key replace and delete objects here. May be repeated
    #[arg(long, value_name = "BUCKET/PREFIX", requires = "add_only")]
    except: Vec<String>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
struct Rotate {
    #[arg(group = "which")]
    access_key_id: Option<String>,
    /// Every key of this account. May be repeated
    #[arg(long, group = "which")]
    account: Vec<String>,
    /// Every key of every account
    #[arg(long, group = "which")]
    all: bool,
    /// How long the old secrets go on working. They cannot change keys or buckets' settings meanwhile
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = cobble_cluster::delays::parse)]
    overlap: Duration,
    #[command(flatten)]
    output: Output,
}

impl Key {
    pub fn run(self, client: &Client) -> Result<()> {
        match self.action {
            KeyAction::Create { name, account, expires_in, scope, output } => {
                let Scope { only, read_only, add_only, except } = scope;
                let access = [(read_only, Access::ReadOnly), (add_only, Access::AddOnly)].into_iter().find(|it| it.0);
                let scope =
                    api::Scope { only, access: access.map_or(Access::Full, |it| it.1), except, permits: Vec::new() };
                let new = NewKey { name, account, expires_in_seconds: expires_in.map(|time| time.as_secs()), scope };
                // A node of the release before would pass over all but the name, and make a key that may do everything.
                if new.account.is_some() || expires_in.is_some() || read_only || add_only || !new.scope.only.is_empty()
                {
                    client.get::<api::Amount>("default-quota")?;
                }
                let CreatedKey { key, account } = or_in_doubt(client.post("keys", &new), &output)?;
                if new.account.is_none() && !account.is_empty() && account != new.name {
                    eprintln!("The name {} is taken, so this key is in a new account called {account}.", new.name);
                }
                hand_over(&key, &output)
            }
            KeyAction::Rotate(rotate) => rotate.run(client),
            KeyAction::List(output) => output.print(&list::<Page<api::Key>>(client, "keys")?.items, |keys| {
                let row = |key: &api::Key| {
                    let (state, expires) = (describe_state(key), key.expires.as_deref().unwrap_or("never"));
                    [&key.access_key_id, &key.account, &key.name, &state, &key.created, expires].map(str::to_owned)
                };
                table(["ACCESS KEY", "ACCOUNT", "NAME", "STATE", "MADE", "EXPIRES"], keys.iter().map(row))
            }),
            KeyAction::Show { access_key_id, output } => {
                let progress = spinner("Counting its objects");
                let details = client.get(&path(&access_key_id))?;
                drop(progress);
                output.print(&details, describe)
            }
            KeyAction::Quota { access_key_id, quota } => {
                let key: api::Key = client.post(&format!("{}/quota", path(&access_key_id)), &quota.change()?)?;
                say(describe_change(&key.account, quota.change()?))
            }
            KeyAction::Expire { access_key_id, after, never: _ } => {
                let expiry = Expiry { in_seconds: after.map(|after| after.as_secs()) };
                let key: api::Key = client.post(&format!("{}/expire", path(&access_key_id)), &expiry)?;
                let when = key.expires.as_ref().map_or("never expires".into(), |time| format!("expires at {time}"));
                say(format!("{} {when}.", title(&key)))
            }
            KeyAction::Revoke { access_key_id } => {
                let key: api::Key = client.post(&format!("{}/revoke", path(&access_key_id)), &())?;
                if matches!(key.scope.access, Access::Full) && key.scope.only.is_empty() {
                    eprintln!("Any keys and passkeys that it has made stay. `cobble account show` lists them.");
                }
                say(format!("{} is revoked.", title(&key)))
            }
        }
    }
}

/// An imported key's id may hold any sign.
fn path(id: &str) -> String {
    format!("keys/{}", escaped(id))
}

impl Rotate {
    fn run(self, client: &Client) -> Result<()> {
        let rotation = Rotation { overlap_seconds: self.overlap.as_secs() };
        if let Some(id) = self.access_key_id {
            let RotatedKey { key, warning, .. } =
                or_in_doubt(client.post(&format!("{}/rotate", path(&id)), &rotation), &self.output)?;
            hand_over(&key, &self.output)?;
            return warning.map_or(Ok(()), |warning| bail!("{warning}: revoke it again when they are back"));
        }
        if self.all
            && let Err(error) = client.post::<()>("catch-up", &())
        {
            bail!("no key was rotated, since this node cannot be sure that it knows every account: {error}");
        }
        let accounts = match self.all {
            true => client.get::<Accounts>("accounts")?.items.into_iter().map(|it| (it.id, it.name)).collect(),
            false => Vec::from_iter(self.account.into_iter().map(|name| (name.clone(), name))),
        };
        let (queue, (done, results)) = (Mutex::new(accounts.iter()), mpsc::sync_channel(0));
        let failed = thread::scope(|threads| {
            for _ in 0..ROTATIONS_AT_ONCE {
                let (done, next, rotation) = (done.clone(), || queue.lock().ok()?.next(), &rotation);
                threads.spawn(move || {
                    while let Some((id, name)) = next()
                        && done.send((name, client.post(&format!("{}/rotate", accounts::path(id)), rotation))).is_ok()
                    {
                    }
                });
            }
            drop(done);
            print_rotated(results, self.output.json)
        })?;
        if let Some(error) = failed.first() {
            bail!("{} may still have old keys ({error}): rotate each with --account", counted(failed.len(), "account"));
        }
        Ok(())
    }
}

/// Prints each new secret as soon as it exists, since it is shown only once. Returns an error for each account that failed.
fn print_rotated(
    results: mpsc::Receiver<(&String, Result<Vec<RotatedKey>, ClientError>)>,
    json: bool,
) -> Result<Vec<String>> {
    let (mut failed, mut separator) = (Vec::new(), "");
    say(if json { "[" } else { "ACCOUNT\tNAME\tOLD KEY\tNEW KEY\tSECRET" })?;
    for (name, result) in results {
        let failure = match &result {
            Ok(keys) => keys.iter().find_map(|new| new.warning.clone()).map(|it| ("not known everywhere", it)),
            Err(error @ ClientError::InDoubt(..)) => Some(("perhaps rotated", error.to_string())),
            Err(error) => Some(("not rotated", error.to_string())),
        };
        if let Some((what, error)) = failure {
            eprintln!("{what}: {name}");
            failed.push(error);
        }
        let made = match result {
            Ok(keys) => keys,
            Err(ClientError::InDoubt(why, keys)) => {
                keys.into_iter().map(|key| RotatedKey { warning: Some(why.clone()), ..key }).collect()
            }
            Err(_) => Vec::new(),
        };
        for new in made {
            let RotatedKey { account, name, replaces, key: SecretKey { access_key_id, secret_access_key }, .. } = &new;
            let line = match json {
                true => format!("{}{}", std::mem::replace(&mut separator, ","), serde_json::to_string(&new)?),
                false => [account, name, replaces, access_key_id, secret_access_key].map(String::as_str).join("\t"),
            };
            // Not `say`, whose closed pipe counts as success.
            if let Err(error) = writeln!(io::stdout(), "{line}") {
                bail!("new secrets could not be written ({error}), and are lost: rotate the keys again");
            }
        }
    }
    if json {
        say("]")?;
    }
    Ok(failed)
}

/// Prints the secret of a key that may have been made, though the request failed.
pub(super) fn or_in_doubt<T>(result: Result<T, ClientError>, output: &Output) -> Result<T> {
    if let Err(ClientError::InDoubt(_, keys)) = &result {
        keys.iter().try_for_each(|new| hand_over(&new.key, output))?;
    }
    Ok(result?)
}

pub(super) fn hand_over(key: &SecretKey, output: &Output) -> Result<()> {
    output.print(key, |key| {
        eprintln!("Give these to the member now. The secret is not shown again.");
        format!("AWS_ACCESS_KEY_ID={}\nAWS_SECRET_ACCESS_KEY={}", key.access_key_id, key.secret_access_key)
    })
}

fn title(key: &api::Key) -> String {
    match key.name == key.account || key.account.is_empty() {
        true => format!("The key of {}", key.name),
        false => format!("The key {} of {}", key.name, key.account),
    }
}

pub(super) fn describe_state(key: &api::Key) -> String {
    format!("{}{}", key.state, if key.replaced_by.is_some() { ", replaced" } else { "" })
}

pub(super) fn describe_permits(permits: &[String]) -> String {
    if permits.is_empty() { "do nothing".into() } else { format!("do only this: {}", permits.join("; ")) }
}

pub(super) fn describe_scope(api::Scope { only, access, except, permits }: &api::Scope) -> String {
    let what = match access {
        Access::Full => "do everything",
        Access::ReadOnly => "read",
        Access::AddOnly => "read and add",
        Access::Permitted => return describe_permits(permits),
    };
    let places =
        |words, places: &[_]| if places.is_empty() { String::new() } else { format!("{words}{}", places.join(", ")) };
    format!("{what}{}{}", places(" in ", only), places("; replace and delete in ", except))
}

fn describe(KeyDetails { key, buckets, usage, doubt, overhead, quota }: &KeyDetails) -> String {
    let used = key.last_used.as_ref().map_or("has not been used".into(), |day| format!("was last used on {day}"));
    let own = format!("{} is {}, and {used}. It may {}.", title(key), describe_state(key), describe_scope(&key.scope));
    format!(
        "{own}\nIts account owns {}.\n{}",
        describe_buckets(buckets),
        describe_usage(*usage, *doubt, *overhead, *quota)
    )
}
