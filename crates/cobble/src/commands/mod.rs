//! The commands that talk to a running node, and how they print.
//!
//! Answers go to standard output. Progress, questions and asides go to standard error, so scripts never see them.

pub mod accounts;
pub mod buckets;
pub mod changes;
pub mod disks;
pub mod export;
pub mod health;
pub mod import;
pub mod inspect;
mod invitations;
pub mod keys;
pub mod layout;
mod loss;
pub mod name;
pub mod nodes;
pub mod reclaim;
pub mod rewind;
pub mod suspensions;
mod text;
pub mod upgrade;
mod usage;

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
    time::Duration,
};

use anyhow::{Result, ensure};
use cobble_admin::Client;
use console::{Alignment, measure_text_width, pad_str, style};
use indicatif::ProgressBar;
use serde::{Serialize, de::DeserializeOwned};

#[derive(clap::Args)]
pub struct Output {
    /// Print JSON, and nothing else
    #[arg(long)]
    json: bool,
}

impl Output {
    fn print<T: Serialize>(&self, answer: &T, in_words: impl FnOnce(&T) -> String) -> Result<()> {
        say(if self.json { text::json(answer)? } else { in_words(answer) })
    }
}

#[derive(clap::Args)]
pub struct Consent {
    /// Do not ask first
    #[arg(long, short)]
    yes: bool,
}

impl Consent {
    fn ask(&self, question: &str) -> Result<()> {
        if self.yes {
            return Ok(());
        }
        ensure!(io::stdin().is_terminal(), "nothing was changed: add --yes to go ahead");
        eprint!("{question} [y/N] ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(matches!(answer.trim(), "y" | "Y" | "yes"), "nothing was changed");
        Ok(())
    }
}

/// Like `println!`, but a closed pipe is an error and not a panic.
pub fn say(text: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// Gets a list of what the node has heard of, and says so if that may not be all.
fn list<T: DeserializeOwned>(client: &Client, path: &str) -> Result<T> {
    let caught_up = client.post::<()>("catch-up", &());
    let list = client.get(path)?;
    if let Err(error) = caught_up {
        eprintln!("This list may be incomplete or out of date: {error}");
    }
    Ok(list)
}

/// Shows on a terminal that something is under way, until it is dropped.
pub fn spinner(message: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(message).with_finish(indicatif::ProgressFinish::AndClear);
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner
}

fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let headings = headings.map(|heading| style(heading).dim().to_string());
    let rows: Vec<_> = std::iter::once(headings).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| measure_text_width(&row[column])).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells: Vec<_> =
            row.iter().zip(widths).map(|(cell, width)| pad_str(cell, width, Alignment::Left, None)).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
