//! `cobble import buckets`. The node does the work, and this prints what it tells.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use cobble_admin::{
    Client,
    api::{BucketImport, Store, import::Summary},
    words::{counted, listed, size},
};

use super::{
    events::{Undone, follow},
    place::{Place, Signature, is_a_store},
    profile::credentials,
    progress::Meter,
};
use crate::commands::Consent;

#[derive(clap::Args)]
pub struct Buckets {
    /// The other store, such as `https://s3.example.org`. Its key comes from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or
    /// from a profile of the AWS CLI. A folder, or an address with a bucket, is an export to restore
    #[arg(long, value_name = "URL_OR_FOLDER")]
    from: String,
    /// The export's run [default: the last]
    #[arg(long, value_name = "NUMBER")]
    run: Option<u32>,
    #[command(flatten)]
    signature: Signature,
    /// The profile that has the key [default: AWS_PROFILE, or `default`]
    #[arg(long)]
    profile: Option<String>,
    /// Who is to own the buckets. It may be left out once they have had an import, or where the imported accounts tell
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
    /// Restore only this key, or all under it if it ends in a slash. It may be repeated
    #[arg(long, value_name = "KEY", requires = "buckets")]
    only: Vec<String>,
    /// Restore the bucket under this name, as a private one with no settings but versioning
    #[arg(long = "as", value_name = "NAME", requires = "buckets")]
    new_name: Option<String>,
    /// Put the export's objects back, even those that members have deleted or overwritten since
    #[arg(long, requires = "buckets", conflicts_with_all = ["new_name", "again"])]
    replace: bool,
    /// Take an object that does not match its ETag if two reads of it agree, as from `minio server --no-compat`
    #[arg(long)]
    etags_are_not_md5: bool,
    /// Print a line of JSON for each event, and nothing else
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    consent: Consent,
    /// [default: all]
    #[arg(value_name = "BUCKET")]
    buckets: Vec<String>,
}

fn line_of(summary: &Summary, is_dry_run: bool, replaces: bool) -> String {
    let Summary {
        bucket,
        is_new,
        settings,
        counts,
        withheld,
        doubt,
        lifecycle_waits,
        policy_waits,
        overdue,
        rights,
        ..
    } = summary;
    let verb = |done: &str, due: &str| if is_dry_run { format!("would {due}") } else { done.to_owned() };
    let (deleted, delete) = if replaces { ("overwrote", "overwrite") } else { ("deleted", "delete") };
    let parts = [
        is_new.then(|| "new".to_owned()),
        (counts.copied > 0).then(|| format!("{} {} ({})", verb("copied", "copy"), counts.copied, size(counts.bytes))),
        (counts.updated > 0).then(|| format!("{} the tags or locks of {}", verb("updated", "update"), counts.updated)),
        (counts.deleted > 0).then(|| format!("{} {}", verb(deleted, delete), counts.deleted)),
        (!settings.is_empty()).then(|| format!("{} its {}", verb("set", "set"), listed(settings))),
        (*withheld > 0).then(|| {
            format!("consent is needed for {}", counted(withheld, if doubt.is_some() { "change" } else { "deletion" }))
        }),
        policy_waits.then(|| "it stays closed to strangers until a run finds all else here".to_owned()),
        (*overdue > 0)
            .then(|| format!("its rules will expire {} at `cobble import finish`", counted(overdue, "object"))),
        lifecycle_waits.then(|| "its lifecycle rules wait for a run that finds all else here".to_owned()),
    ];
    let parts = Vec::from_iter(parts.into_iter().flatten().chain(rights.iter().cloned()));
    format!("{bucket}: {}", if parts.is_empty() { "nothing changed".into() } else { parts.join("; ") })
}

fn question(withheld: &[Summary], replaces: bool) -> String {
    if let ([it], true) = (withheld, replaces) {
        return format!(
            "{} in {} would be lost, which the export does not have",
            counted(it.withheld, "object"),
            it.bucket
        );
    }
    let about = |it: &Summary| {
        let source = if it.has_other_source { ", which last came from another address" } else { "" };
        format!("{} of the {} imported into {}{source}", it.withheld, it.held, it.bucket)
    };
    let gone = Vec::from_iter(withheld.iter().filter(|it| it.doubt.is_none()).map(about));
    let gone = (!gone.is_empty()).then(|| format!("the source no longer has {}", listed(gone)));
    let doubts = withheld.iter().filter_map(|it| Some(format!("{} {}", it.bucket, it.doubt.as_ref()?)));
    Vec::from_iter(gone.into_iter().chain(doubts)).join("; ")
}

impl Buckets {
    pub fn run(self, client: &Client) -> Result<()> {
        ensure!(
            !(self.from.contains("://") && self.from.contains('@')),
            "--from takes no user or password: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        );
        let place = (!is_a_store(&self.from)).then(|| Place::new(&self.from, self.profile.as_deref())).transpose()?;
        ensure!(place.is_some() || self.run.is_none(), "--run is for an export, whose address has its bucket");
        let (store, run, passphrase) = match &place {
            Some(place) => {
                let manifest = place.choose(self.run)?;
                (place.store.clone(), Some(manifest.run), self.signature.passphrase()?)
            }
            None => (Store { url: self.from.clone(), ..credentials(self.profile.as_deref())? }, None, None),
        };
        let mut request = BucketImport {
            folder: place.as_ref().map(|it| it.name.clone()).filter(|name| *name != store.url),
            from: store.url,
            run,
            passphrase,
            region: store.region,
            access_key_id: store.access_key_id,
            secret_access_key: store.secret_access_key,
            session_token: store.session_token,
            ca_bundle: store.ca_bundle,
            owner: self.owner.clone(),
            buckets: self.buckets.clone(),
            dry_run: self.dry_run,
            again: self.again,
            part: self.part.clone(),
            only: self.only.clone(),
            new_name: self.new_name.clone(),
            replace: self.replace,
            etags_are_not_md5: self.etags_are_not_md5,
            delete_freely: self.consent.yes,
            grants: (self.grants || self.no_grants).then_some(self.grants),
            agreed_deletions: Default::default(),
        };
        let mut undone = self.follow(client, &request)?;
        while !undone.withheld.is_empty() && !self.dry_run {
            let question = question(&undone.withheld, self.replace);
            let may_ask = io::stdin().is_terminal() && !self.consent.yes;
            let (undone_here, ask) = match undone.withheld.iter().all(|it| it.doubt.is_none()) {
                true => (", and they were not deleted here", "Delete them here too?"),
                false => (". That was not done", "Do that too?"),
            };
            ensure!(may_ask, "{question}{undone_here}: check that, and run it again with --yes");
            self.consent.ask(&format!("All else is done, but {question}. {ask}"))?;
            if self.new_name.is_none() {
                request.buckets = undone.withheld.iter().map(|it| it.bucket.clone()).collect();
            }
            request.agreed_deletions = undone.withheld.iter().map(|it| (it.bucket.clone(), it.withheld)).collect();
            let later = self.follow(client, &request)?;
            // It has told of these buckets' skips once more.
            undone =
                Undone { skipped: undone.skipped.max(later.skipped), first: undone.first.or(later.first), ..later };
        }
        let verb = if self.dry_run { "would be" } else { "had to be" };
        undone.judge(&format!("{verb} skipped; mend what is listed, and run it again"))
    }

    fn follow(&self, client: &Client, request: &BucketImport) -> Result<Undone> {
        let events = client.follow("imports/buckets", request)?;
        follow(events, ("import", Meter::new(), self.json), |summary| {
            Some(line_of(summary, self.dry_run, self.replace))
        })
    }
}
