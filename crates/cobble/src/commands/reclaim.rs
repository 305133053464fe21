//! Taking the cluster back from a stolen node.

use std::{collections::BTreeSet, fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use cobble_admin::{
    api::{NewTrustList, TrustListDraft},
    words::{counted, listed, short},
};

use super::{Consent, say};
use crate::{folder::Folder, trust_list};

#[derive(clap::Args)]
pub struct Reclaim {
    #[command(subcommand)]
    action: ReclaimAction,
}

#[derive(clap::Subcommand)]
enum ReclaimAction {
    /// Print a trust list: the nodes to trust from now on. This changes nothing
    Draft {
        /// The ids of the stolen nodes, or enough of their start
        #[arg(required = true)]
        stolen: Vec<String>,
        /// Undo the invitations and expulsions that they made within this time, such as 3d
        #[arg(long, default_value = "30d", value_parser = cobble_cluster::delays::parse)]
        since: Duration,
    },
    /// Make this node trust the nodes of a trust list, and no others
    Accept {
        /// The file that holds the trust list
        trust_list: PathBuf,
        #[command(flatten)]
        consent: Consent,
    },
}

impl Reclaim {
    pub fn run(self, folder: &Folder) -> Result<()> {
        match self.action {
            ReclaimAction::Draft { stolen, since } => {
                let wanted = NewTrustList { stolen, since_seconds: since.as_secs() };
                say(trust_list::print(&folder.client()?.post::<TrustListDraft>("trust-list/draft", &wanted)?))
            }
            ReclaimAction::Accept { trust_list, consent } => {
                let text =
                    fs::read_to_string(&trust_list).with_context(|| format!("cannot read {}", trust_list.display()))?;
                accept(folder, &text, &consent)
            }
        }
    }
}

/// It needs no running node, so that nothing which a thief has done to this one can stand in the way.
fn accept(folder: &Folder, text: &str, consent: &Consent) -> Result<()> {
    let (trust_list, held) = (trust_list::parse(text)?, folder.generation()?);
    let name = format!("Trust list {:016x}", trust_list.generation().fingerprint);
    if trust_list.generation() == held {
        return say(format!("{name} is accepted here already."));
    }
    trust_list.check(folder.key()?.id(), held)?;
    let (site, sites) = (folder.settings()?.site, BTreeSet::from_iter(trust_list.nodes.iter().map(|node| &node.site)));
    let here =
        trust_list.nodes.iter().filter(|node| *node.site.0 == site).map(|node| short(&node.id.to_string()).to_owned());
    say(format!("{name} trusts {} in {}.", counted(trust_list.nodes.len(), "node"), listed(&sites)))?;
    say(format!("In {site} it trusts {}.", listed(here)))?;
    consent.ask("Are those your machines, and do the other sites see the same trust list? Trust no other node?")?;
    folder.save_trust_list(text)?;
    say(format!(
        "This node restarts by itself. The trust list is in force once {} have accepted it, with node {}.",
        counted(sites.len() / 2 + 1, "site"),
        short(&trust_list.founder.to_string())
    ))
}
