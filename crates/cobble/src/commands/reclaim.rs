//! Taking the cluster back from a stolen node.

use std::{collections::BTreeSet, fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use cobble_admin::{
    api::{CharterDraft, NewCharter},
    words::{counted, listed, short},
};

use super::{Consent, say};
use crate::{charter, folder::Folder};

#[derive(clap::Args)]
pub struct Reclaim {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a charter: the nodes to trust from now on. This changes nothing
    Draft {
        /// The ids of the stolen nodes, or enough of their start
        #[arg(required = true)]
        stolen: Vec<String>,
        /// Undo whom they admitted and expelled in this much time, such as 3d
        #[arg(long, default_value = "30d", value_parser = humantime::parse_duration)]
        since: Duration,
    },
    /// Make this node trust the nodes of a charter, and no others
    Accept {
        /// The file that holds the charter
        charter: PathBuf,
        #[command(flatten)]
        consent: Consent,
    },
}

impl Reclaim {
    pub fn run(self, folder: &Folder) -> Result<()> {
        match self.action {
            Action::Draft { stolen, since } => {
                let wanted = NewCharter { stolen, since_seconds: since.as_secs() };
                say(charter::print(&folder.client()?.post::<CharterDraft>("charter/draft", &wanted)?))
            }
            Action::Accept { charter, consent } => {
                let text =
                    fs::read_to_string(&charter).with_context(|| format!("cannot read {}", charter.display()))?;
                accept(folder, &text, &consent)
            }
        }
    }
}

/// It needs no running node, so that nothing which a thief has done to this one can stand in the way.
fn accept(folder: &Folder, text: &str, consent: &Consent) -> Result<()> {
    let (charter, held) = (charter::parse(text)?, folder.generation()?);
    let name = format!("Charter {:016x}", charter.generation().fingerprint);
    if charter.generation() == held {
        return say(format!("{name} is accepted here already."));
    }
    charter.check(folder.key()?.id(), held)?;
    let (zone, sites) = (folder.settings()?.zone, BTreeSet::from_iter(charter.nodes.iter().map(|node| &node.zone)));
    let here =
        charter.nodes.iter().filter(|node| *node.zone.0 == zone).map(|node| short(&node.id.to_string()).to_owned());
    say(format!("{name} trusts {} in {}.", counted(charter.nodes.len(), "node"), listed(&sites)))?;
    say(format!("In {zone} it trusts {}.", listed(here)))?;
    consent.ask("Are those your machines, and do the other sites see the same charter? Trust no other node?")?;
    folder.save_charter(text)?;
    say(format!(
        "This node restarts by itself. The charter is in force once {} have accepted it, with node {}.",
        counted(sites.len() / 2 + 1, "site"),
        short(&charter.founder.to_string())
    ))
}
