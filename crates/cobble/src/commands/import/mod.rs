//! Moving in from another store, and restoring an export.

mod accounts;
mod buckets;
pub(super) mod events;
pub(super) mod place;
pub(super) mod profile;
pub(super) mod progress;
mod restore;

use anyhow::Result;
use cobble_admin::{Client, api::FinishedImports, words::counted};

use super::{Consent, say};

#[derive(clap::Args)]
pub struct Import {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Take in members and their keys, from an export, MinIO's export or a list. Run it before `import buckets`
    Accounts(Box<accounts::Accounts>),
    /// Copy buckets from an S3 store or an export. Run it again to resume, or to bring what has changed
    Buckets(Box<buckets::Buckets>),
    /// End imports into buckets for good, once their members have switched over. Imported lifecycle rules then act on
    /// imported objects
    Finish {
        /// [default: all that have been imported]
        buckets: Vec<String>,
        #[command(flatten)]
        consent: Consent,
    },
}

impl Import {
    pub fn run(self, client: &Client) -> Result<()> {
        let client = &client.without_time_limit();
        match self.action {
            Action::Accounts(accounts) => accounts.run(client),
            Action::Buckets(buckets) => buckets.run(client),
            Action::Finish { buckets, consent } => {
                let which = if buckets.is_empty() { "any bucket that has had one" } else { "them" };
                let rules = "Imported lifecycle rules then delete whatever is due by its old date";
                consent.ask(&format!("No import can then bring more into {which}. {rules}. Go ahead?"))?;
                let finished: FinishedImports = client.post("imports/finish", &FinishedImports { buckets })?;
                say(format!("Finished the import of {}.", counted(finished.buckets.len(), "bucket")))
            }
        }
    }
}
