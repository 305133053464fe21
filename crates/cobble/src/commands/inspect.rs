//! The entries that one node holds, and whether their blocks are there.

use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::Result;
use cobble_admin::{Client, api::Entries};
use indicatif::ProgressBar;

use super::spinner;

#[derive(clap::Args)]
pub struct Inspect {
    #[command(subcommand)]
    what: What,
}

#[derive(clap::Subcommand)]
enum What {
    /// Print this node's own object entries, a JSON line each. Nothing is repaired
    Entries,
}

impl Inspect {
    pub fn run(self, client: &Client) -> Result<()> {
        let What::Entries = self.what;
        let progress = if io::stdout().is_terminal() { ProgressBar::hidden() } else { spinner("Reading entries") };
        let mut out = BufWriter::new(io::stdout().lock());
        let mut path = "entries".to_owned();
        loop {
            let page: Entries = client.get(&path)?;
            page.entries.iter().try_for_each(|entry| writeln!(out, "{entry}"))?;
            let Some(from) = page.next else { return Ok(out.flush()?) };
            progress.set_message(format!("Reading the entries of partition {}", page.partition));
            path = format!("entries?partition={}&from={from}", page.partition);
        }
    }
}
