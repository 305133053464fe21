//! The two steps of an upgrade that an operator may hurry: nodes' restarts, and the switch to the new format.

use anyhow::Result;
use cobble_admin::{
    Client,
    api::{FinishUpgrade, Switched},
    words::{listed, short},
};

use super::{Consent, say};

#[derive(clap::Args)]
pub struct Upgrade {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Switch to the newest format now, instead of a day after the last node was upgraded
    Finish {
        /// Pass over nodes that do not answer. They are shut out until they are upgraded, and keep their data
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Let nodes go on restarting into a new release, although one has not come back well
    Resume,
}

impl Upgrade {
    pub fn run(self, client: &Client) -> Result<()> {
        let Command::Finish { force, consent } = self.command else {
            return say(match client.post::<Option<String>>("upgrade/resume", &())? {
                Some(node) => format!("The other nodes no longer wait for node {}.", short(&node)),
                None => "No node holds the others up.".into(),
            });
        };
        consent.ask("No node can go back to the earlier release afterwards. Switch?")?;
        let Switched { format, passed_over } = client.post("upgrade/finish", &FinishUpgrade { force })?;
        say(format!("Format {format} is in force."))?;
        if passed_over.is_empty() {
            return Ok(());
        }
        let nodes = listed(passed_over.iter().map(|id| short(id)));
        say(format!("These did not answer, and must run the new release when they return: {nodes}."))
    }
}
