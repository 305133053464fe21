//! `cobble import accounts --from`. The node reads the export and does the work.

use anyhow::{Result, bail};
use cobble_admin::{
    Client,
    api::{AccountsRestore, RestoredAccounts},
    words::counted,
};

use super::{
    accounts::show,
    place::{Passphrase, Place},
};
use crate::commands::{Consent, spinner};

#[derive(clap::Args)]
#[group(conflicts_with_all = ["minio_iam", "csv"])]
pub struct Restore {
    /// The export's run [default: the last]
    #[arg(long, value_name = "NUMBER")]
    run: Option<u32>,
    /// Leave out the cluster's settings, as for a trial beside the real cluster
    #[arg(long)]
    no_settings: bool,
    /// Take a run that was not signed with the passphrase, as after an export with --no-accounts
    #[arg(long)]
    unsigned: bool,
    /// The profile of the AWS CLI that has the key of the export's store
    #[arg(long)]
    profile: Option<String>,
}

impl Restore {
    pub fn run(
        &self,
        client: &Client,
        (from, passphrase): (&str, &Passphrase),
        dry_run: bool,
        consent: &Consent,
    ) -> Result<()> {
        let place = Place::new(from, self.profile.as_deref())?;
        let mut request = AccountsRestore {
            secret_store: place.store.clone(),
            from: Some(place.name.clone()),
            run: Some(place.choose(self.run)?.run),
            passphrase: passphrase.get(false)?,
            no_settings: self.no_settings,
            unsigned: self.unsigned,
            dry_run: true,
        };
        let send = |request: &AccountsRestore| {
            let _progress = spinner(if request.dry_run { "Comparing" } else { "Restoring" });
            client.post::<RestoredAccounts>("imports/exported-accounts", request)
        };
        let extent = |it: &RestoredAccounts| {
            let closed =
                (!it.closed.is_empty()).then(|| format!(", with {} closed", counted(it.closed.len(), "thing")));
            format!(
                "{} and {}{}",
                counted(it.new, "account"),
                counted(it.settings.len(), "setting"),
                closed.unwrap_or_default()
            )
        };
        let plan = send(&request)?;
        plan.settings.iter().try_for_each(|key| show(&format!("setting {key}: new")))?;
        plan.kept.iter().try_for_each(|line| show(&format!("kept {line}")))?;
        plan.closed.iter().try_for_each(|line| show(&format!("close {line}")))?;
        plan.skipped.iter().try_for_each(|line| show(line))?;
        let mut skipped = plan.skipped.clone();
        if plan.new == 0 && plan.settings.is_empty() && plan.closed.is_empty() {
            show("Nothing changes.")?;
        } else if dry_run {
            show(&format!("A real run restores {}.", extent(&plan)))?;
        } else {
            consent.ask(&format!("This restores {}. Go ahead?", extent(&plan)))?;
            request.dry_run = false;
            let done = send(&request)?;
            done.skipped.iter().filter(|line| !plan.skipped.contains(line)).try_for_each(|line| show(line))?;
            show(&format!("Restored {}.", extent(&done)))?;
            skipped = done.skipped;
        }
        let Some(first) = skipped.first() else { return Ok(()) };
        bail!(
            "not all is as it was, in {}. The first is {}",
            counted(skipped.len(), "place"),
            first.replace(char::is_control, " ")
        )
    }
}
