//! Going on where two replicas may have lost something: by accepting the loss, or by saying that there is none.

use anyhow::Result;
use cobble_admin::{
    Client,
    api::{AcceptLoss, ConfirmedFolder, Loss, LostNode},
    words::{counted, listed, short},
};

use super::{Consent, layout::preview, say, spinner};

const PATH: &str = "layout/accept-loss";

#[derive(clap::Args)]
pub struct Acceptance {
    /// The ids of the removed nodes that will never run again. They are shut out for good
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    shut_out: Vec<String>,
    /// Go on although the sites that answer are no majority. If the others are only cut off, this splits the cluster
    #[arg(long)]
    without_majority: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Acceptance {
    pub fn run(self, client: &Client) -> Result<()> {
        let Self { shut_out, without_majority, consent } = self;
        let loss: Loss = client.post(PATH, &AcceptLoss::default())?;
        if loss.partitions.is_empty() && loss.lost_votes.is_empty() {
            return say("No partition has lost two replicas, so there is no loss to accept.");
        }
        describe(&loss).into_iter().try_for_each(say)?;
        consent.ask("If a disk or a node could still come back, wait for it. Accept the loss?")?;
        let progress = spinner("Gathering what is left");
        let asked = AcceptLoss { confirm: true, shut_out, without_majority, shown: Some(loss.id) };
        let loss: Loss = client.without_time_limit().post(PATH, &asked)?;
        drop(progress);
        match loss.partitions.len() {
            0 => say("Accepted the loss of the votes. The layout can change again."),
            lost => say(format!("Accepted the loss in {}.", counted(lost, "partition"))),
        }
    }
}

pub fn confirm_folder(client: &Client, consent: &Consent) -> Result<()> {
    say("If this node's folder came from a backup, confirming it can lose writes, and bring deleted objects back.")?;
    consent.ask("Is it the folder with which this node last ran?")?;
    let ConfirmedFolder { released, waiting } = client.post("layout/confirm-folder", &())?;
    say(format!("Confirmed it in {}.", counted(released, "partition")))?;
    if waiting == 0 {
        return Ok(());
    }
    say(format!("It does not count yet in {}: see `cobble doctor`.", counted(waiting, "partition")))
}

fn named(nodes: &[LostNode]) -> String {
    listed(nodes.iter().map(|node| format!("{} in {}", short(&node.id), node.site)))
}

fn describe(loss: &Loss) -> Vec<String> {
    let mut lines = Vec::new();
    if !loss.partitions.is_empty() {
        let buckets = if loss.buckets.is_empty() { "none".into() } else { loss.buckets.join(", ") };
        lines.extend([
            format!(
                "Two replicas are gone, or damaged at the same keys, in {}. Going on with what can still be read may \
                 undo their latest writes and deletions. An object that no disk can read any more is lost, however old.",
                counted(loss.partitions.len(), "partition")
            ),
            "If a node's folder was only moved, run `cobble layout confirm-folder` on it first: nothing may be lost.".into(),
            format!("Buckets with entries there: {buckets}."),
            "Buckets and access keys are kept as the nodes that answer last knew them. A bucket of which none has a \
             record will be gone with all its objects, and is missing from that list."
                .into(),
            "Recent large objects of any bucket may lack blocks; reading those fails, and never returns wrong bytes."
                .into(),
        ]);
    }
    if !loss.silent.is_empty() {
        lines.push(format!(
            "Start these first if they can run, or what only they know is lost: {}.",
            named(&loss.silent)
        ));
    }
    if !loss.lost_votes.is_empty() {
        lines.push(format!("The layout cannot change, since the votes of {} are lost.", named(&loss.lost_votes)));
    }
    if !loss.shut_out.is_empty() {
        lines.push(format!("To be shut out for good, with all that only they hold: {}.", named(&loss.shut_out)));
    }
    if loss.lacks_majority {
        lines.push(
            "The sites that answer are no majority. If the others are only cut off, this splits the cluster.".into(),
        );
    }
    lines.extend(loss.change.iter().map(|change| preview(change, loss.all_partitions)));
    lines
}
