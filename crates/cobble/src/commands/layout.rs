//! Seeing and changing which nodes hold the data.

use anyhow::{Result, bail, ensure};
use cobble_admin::{
    Client,
    api::{Applied, Change, FailTogether, LayoutNode, LayoutReport, Node, SitePair, Transfer},
    words::{about, counted, listed, short, size},
};
use console::style;

use super::{
    Consent, Output,
    loss::{Acceptance, confirm_folder},
    say, spinner, table,
};

/// How many of the busiest links a preview names. `--json` has them all.
const LINKS_SHOWN: usize = 12;
const NEXT_STEP: &str = "Look at it with `cobble layout show`, then run `cobble layout apply`.";

#[derive(clap::Args)]
pub struct Layout {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the layout in force, and what applying would change and move
    Show {
        /// Estimate how long a move takes for lines of this speed, in Mbit/s [default: 50]
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
        line_mbit: Option<u32>,
        #[command(flatten)]
        output: Output,
    },
    /// Stage the removal of nodes. They must keep running until `status` says that they are safe to stop
    Remove(Nodes),
    /// Undo a staged removal, or take back nodes that were removed or replaced, or expelled if named by id
    Restore(Nodes),
    /// Stage that two sites are likely to fail together, so that no partition has replicas in both
    Together {
        site: String,
        other_site: String,
        /// Stage that they no longer are
        #[arg(long)]
        remove: bool,
    },
    /// Make one new version, with every joined node, changed capacity and staged removal
    Apply(Consent),
    /// Let partitions that have lost two replicas for good go on with what is left
    AcceptLoss(Acceptance),
    /// Say that this node's folder was only moved, and is no backup. That can be needed if two were copied at once
    ConfirmFolder(Consent),
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Nodes {
    /// A node's id, or enough of its start
    node_id: Vec<String>,
    /// Every node of this site
    #[arg(long = "zone")]
    site: Option<String>,
}

impl Layout {
    pub fn run(self, client: &Client) -> Result<()> {
        match self.action {
            Action::Show { line_mbit, output } => {
                let path = line_mbit.map_or("layout".into(), |speed| format!("layout?line_mbit={speed}"));
                output.print(&client.get(&path)?, describe)
            }
            Action::Remove(nodes) => stage(client, nodes, "remove", "will leave"),
            Action::Restore(nodes) => stage(client, nodes, "restore", "will be in"),
            Action::Together { site, other_site, remove } => {
                let SitePair { sites: [a, b], .. } =
                    client.post("layout/together", &SitePair { sites: [site, other_site], fail_together: !remove })?;
                say(format!(
                    "In the next layout {a} and {b} {} partitions.",
                    if remove { "may share" } else { "avoid sharing" }
                ))?;
                say(NEXT_STEP)
            }
            Action::Apply(consent) => apply(client, &consent),
            Action::AcceptLoss(acceptance) => acceptance.run(client),
            Action::ConfirmFolder(consent) => confirm_folder(client, &consent),
        }
    }
}

fn stage(client: &Client, Nodes { node_id: mut ids, site }: Nodes, action: &str, effect: &str) -> Result<()> {
    // Restoring a whole site must not let its stolen node back in.
    let query = if site.is_none() && action == "restore" { "?readmit=true" } else { "" };
    if let Some(site) = site {
        ids.extend(client.status()?.nodes.into_iter().filter(|node| node.site == site).map(|node| node.id));
        ensure!(!ids.is_empty(), "no node is in the site {site}: `cobble status` lists them");
    }
    for id in ids {
        let node: Node = client.post(&format!("nodes/{id}/{action}{query}"), &())?;
        say(format!("Node {} in {} {effect} the next layout.", short(&node.id), node.site))?;
    }
    say(NEXT_STEP)
}

fn apply(client: &Client, consent: &Consent) -> Result<()> {
    let mut path = String::from("layout/apply");
    if !consent.yes {
        let report: LayoutReport = client.get("layout")?;
        match (&report.change, report.refusal) {
            (Some(change), _) => say(preview(change, report.partitions))?,
            (None, Some(refusal)) => bail!(refusal),
            (None, None) => {
                return say(format!("Layout version {} is in force, and there is nothing to apply.", report.version));
            }
        }
        consent.ask("Apply this?")?;
        path.extend(report.change.and_then(|change| change.id).map(|id| format!("?shown={id}")));
    }
    let progress = spinner("Agreeing on the layout with the other sites");
    let Applied { version } = client.post(&path, &())?;
    drop(progress);
    let next =
        if version == 1 { "Make a key with `cobble key create NAME`." } else { "Follow any move with `cobble wait`." };
    say(format!("Layout version {version} is in force. {next}"))
}

fn describe(report: &LayoutReport) -> String {
    let mut paragraphs = Vec::new();
    if report.version == 0 {
        paragraphs.push("There is no layout yet.".into());
    } else {
        let (version, usable) = (report.version, size(report.usable_capacity));
        let moving = if report.moving_partitions > 0 {
            format!(" ({} moving)", report.moving_partitions)
        } else {
            String::new()
        };
        paragraphs.push(format!(
            "Layout version {version}: {} partitions{moving}, and room for {usable} of members' data.",
            report.partitions
        ));
        paragraphs.push(table(["NODE", "SITE", "CAPACITY", "PARTITIONS"], report.nodes.iter().map(columns)));
        paragraphs.extend(Some(&report.fail_together).filter(|it| !it.pairs.is_empty()).map(describe_pairs));
    }
    paragraphs.push(match (&report.change, &report.refusal) {
        (Some(change), _) => preview(change, report.partitions),
        (None, Some(refusal)) => format!("Applying would be refused: {refusal}."),
        (None, None) => "There is nothing to apply.".into(),
    });
    paragraphs.join("\n\n")
}

fn describe_pairs(FailTogether { pairs, exposed_partitions }: &FailTogether) -> String {
    let named = pairs.iter().map(|[a, b]| format!("{a} with {b}"));
    match exposed_partitions {
        _ if pairs.is_empty() => "No sites are likely to fail together.".into(),
        0 => format!("Likely to fail together: {}. No partition is in both of a pair.", listed(named)),
        exposed => format!(
            "Likely to fail together: {}. In both of a pair: {}, since the other sites have too little room.",
            listed(named),
            counted(*exposed, "partition")
        ),
    }
}

fn columns(node: &LayoutNode) -> [String; 4] {
    [short(&node.id).into(), node.site.clone(), size(node.capacity), node.partitions.to_string()]
}

pub(super) fn preview(change: &Change, partitions: u16) -> String {
    let kinds = [
        (style("add").green(), &change.added),
        (style("remove").red(), &change.removed),
        (style("change").yellow(), &change.resized),
    ];
    let rows = kinds.iter().flat_map(|(verb, nodes)| {
        nodes
            .iter()
            .map(columns)
            .map(move |[id, site, capacity, partitions]| [verb.to_string(), id, site, capacity, partitions])
    });
    let mut paragraphs = vec![format!(
        "Applying makes version {}, with room for {} of members' data:",
        change.version,
        size(change.usable_capacity)
    )];
    if kinds.iter().any(|(_, nodes)| !nodes.is_empty()) {
        paragraphs.push(table(["", "NODE", "SITE", "CAPACITY", "PARTITIONS"], rows));
    }
    paragraphs.extend(change.fail_together.iter().map(describe_pairs));
    if !change.transfers.is_empty() {
        paragraphs.extend(moves(change, partitions));
    }
    paragraphs.join("\n\n")
}

fn moves(change: &Change, partitions: u16) -> [String; 2] {
    let replicas =
        |within: bool| change.transfers.iter().filter(|t| t.crosses_lines != within).map(|t| t.replicas).sum::<u32>();
    let (within, between) = (replicas(true), replicas(false));
    let summary = format!(
        "That moves {:.1}% of the replicas, about {}: {}. It takes {} if each site's line carries {} Mbit/s.",
        100.0 * f64::from(within + between) / (3.0 * f64::from(partitions)),
        size(change.transfers.iter().map(|transfer| transfer.bytes).sum()),
        listed([format!("{within} within sites"), format!("{between} between them")]),
        about(change.seconds),
        change.line_mbit,
    );
    let mut busiest: Vec<&Transfer> = change.transfers.iter().collect();
    busiest.sort_by_key(|transfer| (!transfer.crosses_lines, std::cmp::Reverse(transfer.replicas)));
    let row = |transfer: &&Transfer| {
        let Transfer { from, to, crosses_lines, replicas, bytes } = transfer;
        [
            match (from == to, crosses_lines) {
                (true, false) => format!("within {to}"),
                (true, true) => format!("into {to}, from other sites"),
                (false, _) => format!("into {to}, in place of {from}"),
            },
            replicas.to_string(),
            size(*bytes),
        ]
    };
    let mut links = table(["LINK", "REPLICAS", "SIZE"], busiest.iter().take(LINKS_SHOWN).map(row));
    if busiest.len() > LINKS_SHOWN {
        links += &format!("\nand {} more, which --json lists", busiest.len() - LINKS_SHOWN);
    }
    [summary, links]
}
