//! `cobble import accounts`. It reads the file, has the node say what it would do for each member, and then has it do that.

mod leftovers;

use std::{
    fs,
    path::PathBuf,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use cobble_admin::{
    Client, ClientError,
    api::{self, AccountImport, ImportedAccount, ImportedKey, ImportedRights},
    words::{counted, date},
};
use cobble_objects::{Date, OldAccount, OldKey, Permits};
use cobble_rosters::{Form, Member, Members, delimiter_named, encoding_named, key_list, minio};
use encoding_rs::{Encoding, UTF_8};

use super::{place::Passphrase, restore::Restore};
use crate::commands::{Consent, keys::describe_permits, say, spinner};

/// Each takes a dozen trips between sites, and a connection. Shells commonly allow a command 1,024 files.
const AT_ONCE: usize = 512;
/// Before each further try for one member.
const PAUSES: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(4), Duration::from_secs(16)];

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("file").required(true))]
pub struct Accounts {
    /// The folder or the address that `cobble export` has written to
    #[arg(long, value_name = "FOLDER_OR_URL", group = "file", conflicts_with_all = ["root", "column", "encoding", "delimiter", "merge"])]
    from: Option<String>,
    #[command(flatten)]
    passphrase: Passphrase,
    #[command(flatten)]
    restore: Restore,
    /// What `mc admin cluster iam export` has written
    #[arg(long, value_name = "FILE.zip", group = "file")]
    minio_iam: Option<PathBuf>,
    /// The name of MinIO's root user, so that its service accounts are imported too, with a claim to every bucket
    #[arg(long, value_name = "NAME", conflicts_with = "csv")]
    root: Option<String>,
    /// A list with the headings `access key` and `secret key`, and perhaps `account`, `status`, `expires` and `buckets`
    #[arg(long, value_name = "FILE", group = "file")]
    csv: Option<PathBuf>,
    /// The heading of the list's column that has the keys' ids [default: access key]
    #[arg(long, value_name = "HEADING", conflicts_with = "minio_iam")]
    column: Option<String>,
    /// The list's encoding, such as windows-1252, unless it has a byte order mark [default: UTF-8]
    #[arg(long, value_name = "NAME", conflicts_with = "minio_iam", value_parser = encoding_named)]
    encoding: Option<&'static Encoding>,
    /// What separates the list's cells: ',', ';', '|' or tab [default: the only one in the row of headings]
    #[arg(long, value_name = "CHARACTER", conflicts_with = "minio_iam", value_parser = delimiter_named)]
    delimiter: Option<u8>,
    /// Add keys to any account here that has the member's name. They can then use its buckets
    #[arg(long)]
    merge: bool,
    /// Only show what would be done
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    consent: Consent,
}

/// Nothing from the file can act on a terminal. A closed pipe would otherwise count as success.
pub(super) fn show(line: &str) -> Result<()> {
    let is_shown = say(line.replace(char::is_control, "\u{fffd}")).is_ok();
    ensure!(is_shown, "the import stopped, since nothing reads its output; run it again");
    Ok(())
}

fn describe_key(key: &OldKey, ImportedKey { fate, cause }: &ImportedKey) -> String {
    let terms = match (cause, &**fate) {
        (Some(cause), _) => format!(": {cause}"),
        (None, "unchanged") => String::new(),
        (None, _) => {
            let state = if key.is_off { ", switched off" } else { "" };
            let end = key.expires.map(|end| format!(", until {}", date(end))).unwrap_or_default();
            let rights = key.scope.permits().map_or("do everything".into(), |it| describe_permits(&it.lines()));
            format!("{state}{end}, may {rights}")
        }
    };
    format!("  key {}: {fate}{terms}", key.id)
}

fn show_member(Member { account, losses }: &Member, plan: &ImportedAccount) -> Result<()> {
    let fate = [(plan.is_new, "new"), (plan.changes, "changed"), (true, "nothing changes")];
    let fate = fate.into_iter().find_map(|(is, word)| is.then_some(word)).unwrap_or_default();
    show(&format!("account {}: {fate}{}", account.name, if plan.suspends { ", suspended" } else { "" }))?;
    account.keys.iter().zip(&plan.keys).try_for_each(|(key, fate)| show(&describe_key(key, fate)))?;
    for id in &plan.unlisted {
        show(&format!("  key {id}: not in the file, and works here until `cobble key revoke`"))?;
    }
    losses.iter().try_for_each(|loss| show(&format!("  cannot express: {loss}")))
}

/// As `import buckets` will, if these are all the imported accounts.
fn show_owners(accounts: &[&OldAccount]) -> Result<()> {
    let owners = leftovers::owners_among(accounts);
    owners.names().try_for_each(|bucket| {
        let proposal = owners.propose(&bucket, None);
        let words = Vec::from_iter(proposal.words().into_iter().chain(proposal.lack_of_owner()));
        show(&format!("bucket {bucket}: {}", words.join("; ")))
    })
}

fn skipped_of<'a>(member: &'a Member, done: &'a ImportedAccount) -> impl Iterator<Item = (String, String)> + use<'a> {
    let skipped = member.account.keys.iter().zip(&done.keys).filter(|(_, it)| it.fate == "skipped");
    skipped.map(|(key, it)| (key.id.clone(), it.cause.clone().unwrap_or_default()))
}

impl Accounts {
    fn read(&self) -> Result<Members> {
        let file = self.minio_iam.as_ref().or(self.csv.as_ref()).context("name a file")?;
        let (encoding, heading) = (self.encoding.unwrap_or(UTF_8), self.column.as_deref());
        let read = || match (fs::read(file)?, &self.csv) {
            (bytes, None) => minio::read(&bytes, self.root.as_deref()),
            (bytes, Some(_)) => key_list::read(&bytes, Form { encoding, delimiter: self.delimiter, heading }),
        };
        read().with_context(|| format!("nothing was imported from {}", file.display()))
    }

    fn send(&self, client: &Client, account: &OldAccount, dry_run: bool) -> Result<ImportedAccount, ClientError> {
        let key = |key: &OldKey| api::OldKey {
            access_key_id: key.id.clone(),
            secret_access_key: key.secret.clone(),
            name: key.name.clone(),
            expires_at: key.expires.map(Date::seconds),
            active: !key.is_off,
            permits: key.scope.permits().map(Permits::lines),
        };
        let request = AccountImport {
            name: account.name.clone(),
            suspended: account.is_suspended,
            claims: account.claims.lines(),
            secret_keys: account.keys.iter().map(key).collect(),
            merge: self.merge,
            dry_run,
        };
        // A cluster that refuses to look is not waited for.
        let mut pauses = PAUSES.into_iter().filter(|_| !dry_run);
        loop {
            match (client.post("imports/accounts", &request), pauses.next()) {
                (Err(ClientError::Refused(_)), Some(pause)) => thread::sleep(pause),
                (answer, _) => return answer,
            }
        }
    }

    /// It stops at the first failure.
    fn send_all(&self, client: &Client, members: &[&Member], dry_run: bool) -> Result<Vec<ImportedAccount>> {
        let (progress, verb) = (spinner(""), if dry_run { "Comparing" } else { "Importing" });
        let (next, failure, answers) =
            (AtomicUsize::new(0), OnceLock::new(), Vec::from_iter(members.iter().map(|_| OnceLock::new())));
        let work = || {
            while let (None, index) = (failure.get(), next.fetch_add(1, Relaxed))
                && let Some(Member { account, .. }) = members.get(index)
            {
                progress.set_message(format!("{verb} account {} of {}", index + 1, members.len()));
                match self.send(client, account, dry_run) {
                    Ok(answer) => drop(answers[index].set(answer)),
                    Err(error) => drop(failure.set(format!("at the account {:?}: {error}", account.name))),
                }
            }
        };
        thread::scope(|threads| (0..AT_ONCE.min(members.len())).for_each(|_| drop(threads.spawn(work))));
        match failure.into_inner() {
            Some(failure) if dry_run => bail!("nothing was imported, since the comparison stopped {failure}"),
            Some(failure) => bail!("the import stopped {failure}; run it again to resume"),
            None => Ok(answers.into_iter().filter_map(OnceLock::into_inner).collect()),
        }
    }

    /// A plain list may well be a part of all members, so only some of the others are named.
    fn show_departed(&self, names: &[&str]) -> Result<()> {
        let (named, more) = names.split_at(if self.csv.is_some() { names.len().min(20) } else { names.len() });
        for name in named {
            show(&format!("account {name}: not in the file, and works here until `cobble account suspend`"))?;
        }
        if more.is_empty() { Ok(()) } else { show(&format!("and so do {} more", more.len())) }
    }

    pub fn run(self, client: &Client) -> Result<()> {
        if let Some(from) = &self.from {
            return self.restore.run(client, (from, &self.passphrase), self.dry_run, &self.consent);
        }
        let Members { accounts, mut skipped } = self.read()?;
        let plans = self.send_all(client, &Vec::from_iter(&accounts), true)?;
        let planned = || accounts.iter().zip(&plans);
        planned().try_for_each(|(member, plan)| show_member(member, plan))?;
        skipped.iter().try_for_each(|(id, cause)| show(&format!("key {id}: skipped: {cause}")))?;
        let arrives = |plan: &ImportedAccount| plan.keys.iter().any(|key| key.cause.is_none());
        let arriving = Vec::from_iter(planned().filter(|(_, plan)| arrives(plan)).map(|(member, _)| &member.account));
        show_owners(&arriving)?;
        let here: ImportedRights = client.get("imports/rights")?;
        self.show_departed(&leftovers::departed(&here, &accounts, &skipped))?;
        let lacking = leftovers::lacking_rights(&here, &arriving);
        lacking.iter().try_for_each(|line| show(line))?;

        let due = Vec::from_iter(planned().filter(|(_, plan)| plan.changes).map(|(member, _)| member));
        let new = plans.iter().filter(|plan| plan.is_new).count();
        let extent = format!("{} and changes {}", counted(new, "new account"), due.len() - new);
        let is_left = |plan: &ImportedAccount| self.dry_run || !plan.changes;
        skipped.extend(planned().filter(|(_, plan)| is_left(plan)).flat_map(|(member, plan)| skipped_of(member, plan)));
        if due.is_empty() {
            show("Nothing changes.")?;
        } else if self.dry_run {
            show(&format!("A real run makes {extent}."))?;
        } else {
            self.consent.ask(&format!("This makes {extent}. Go ahead?"))?;
            let done = self.send_all(client, &due, false)?;
            skipped.extend(due.iter().zip(&done).flat_map(|(member, done)| skipped_of(member, done)));
            show(&format!("Imported {}.", counted(due.len(), "account")))?;
        }
        let Some((id, cause)) = skipped.first() else {
            let Some(first) = lacking.first().map(|it| it.replace(char::is_control, " ")) else { return Ok(()) };
            bail!(
                "{} in the old store cannot be given by an import. The first: {first}",
                counted(lacking.len(), "right")
            );
        };
        let (verb, cause) = (if self.dry_run { "would be" } else { "had to be" }, cause.replace(char::is_control, " "));
        bail!("{} {verb} skipped. The first is {id:?}: {cause}", counted(skipped.len(), "key"))
    }
}
