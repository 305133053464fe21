//! `cobble join`: gives a new token to a node whose first one did not get it in, or leads a node back to its cluster.
//!
//! Only a node that has never met another takes one of another cluster, so no data ever changes from one cluster to another.
//! A node that is running notices its new settings, and starts again by itself.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use cobble_admin::api::{Invitation, Status};
use cobble_cluster::Token;

use crate::{commands::spinner, folder::Folder, spare_layout};

/// A restart, and a first try that meets silence, with time to spare on a busy machine.
const OUTCOME_AWAITED: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Join {
    /// From `cobble invite` on a node of the cluster
    token: Token,
}

impl Join {
    pub fn run(self, folder: &Folder) -> Result<()> {
        let Token { cluster, partitions, .. } = self.token;
        let client = folder.client()?;
        if has_met_others(folder, client.status().ok().as_ref())? && folder.settings()?.origin()?.cluster == cluster {
            client.post::<()>("rejoin", &Invitation { token: self.token.to_string() })?;
            eprintln!("The node has reached its cluster, and catches up by itself.");
            return Ok(());
        }
        let lines = format!("cluster = \"{cluster:016x}\"\npartitions = {partitions}\njoin = \"{}\"", self.token);
        try_again(folder, &lines)
    }
}

pub fn has_met_others(folder: &Folder, status: Option<&Status>) -> Result<bool> {
    let knows_others = status.is_some_and(|status| status.nodes.len() != 1);
    Ok(knows_others || !folder.peers()?.is_empty() || spare_layout::exists(folder)?)
}

/// Puts the settings of `lines` in place of the folder's, and reports what comes of that.
pub fn try_again(folder: &Folder, lines: &str) -> Result<()> {
    let client = folder.client()?;
    let status = client.status().ok();
    ensure!(
        !has_met_others(folder, status.as_ref())?,
        "{} already holds a node that is in a cluster, and needs no token: for a new node, choose another --dir",
        folder.path().display()
    );
    folder.edit_settings(|text| with_settings(text, lines))?;
    if status.is_none() {
        eprintln!("The node has its new token, and joins when you start it.");
        return Ok(());
    }
    let (start, progress, mut problem) = (Instant::now(), spinner("Joining"), None);
    while start.elapsed() < OUTCOME_AWAITED {
        match client.status() {
            Ok(status) if status.nodes.len() > 1 => {
                drop(progress);
                eprintln!("The node has joined. It stores nothing until an operator runs `cobble layout apply`.");
                return Ok(());
            }
            status => problem = status.ok().and_then(|status| status.join_problem),
        }
        thread::sleep(POLL);
    }
    bail!("the node keeps trying, but {}", problem.as_deref().unwrap_or("has not joined yet: see `cobble status`"))
}

/// Keeps the comments of `text`, and every setting that `lines` does not have.
fn with_settings(text: &str, lines: &str) -> String {
    let name = |line: &str| Some(line.split_once('=')?.0.trim().to_owned()).filter(|name| !name.starts_with('#'));
    let mut merged: Vec<&str> = text.lines().collect();
    // A setting that is new goes after the one before it.
    let mut next = 0;
    for line in lines.lines().filter(|line| name(line).is_some()) {
        let mut before_any_table = merged.iter().take_while(|old| !old.starts_with('['));
        match before_any_table.position(|old| name(old) == name(line)) {
            Some(at) => (merged[at], next) = (line, at),
            None => merged.insert(next, line),
        }
        next += 1;
    }
    merged.join("\n") + "\n"
}

#[test]
fn new_settings_replace_their_own_lines_and_no_others() {
    let text = "# a = 0\na = 1\nb=2\nmine = 3\n[tuning]\nc = 4\n";
    assert_eq!(
        with_settings(text, "# b = 0\nb = 5\nc = 6"),
        "# a = 0\na = 1\nb = 5\nc = 6\nmine = 3\n[tuning]\nc = 4\n"
    );
}
