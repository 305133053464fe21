//! Letting nodes in, and shutting them out.

use std::time::Duration;

use anyhow::Result;
use cobble_admin::{
    Client,
    api::{Invitation, NewInvitation, Node},
    words::short,
};

use super::{Consent, say};

#[derive(clap::Args)]
pub struct Invite {
    /// How many nodes may join with it
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    uses: u32,
    /// How long it works, such as 30m or 7d
    #[arg(long, default_value = "24h", value_parser = cobble_cluster::delays::parse)]
    valid_for: Duration,
}

impl Invite {
    pub fn run(self, client: &Client) -> Result<()> {
        let wanted = NewInvitation { uses: self.uses, valid_seconds: self.valid_for.as_secs() };
        say(client.post::<Invitation>("invitations", &wanted)?.token)
    }
}

#[derive(clap::Args)]
pub struct Expel {
    /// The node's id, or enough of its start
    node_id: String,
    #[command(flatten)]
    consent: Consent,
}

impl Expel {
    pub fn run(self, client: &Client) -> Result<()> {
        let node: Node = client.get(&format!("nodes/{}", self.node_id))?;
        let name = format!("{} in {}", short(&node.id), node.site);
        self.consent.ask(&format!("Shut node {name} out?"))?;
        client.post::<Node>(&format!("nodes/{}/expel", node.id), &())?;
        say(format!("Node {name} is shut out. Give its partitions to the others with `cobble layout apply`."))?;
        say("Every node holds all access keys, so if it was stolen, go on with stolen-node.md.")
    }
}
