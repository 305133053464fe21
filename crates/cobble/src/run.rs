//! `cobble run`: makes a node if its folder holds none, and serves. It is the same command at every start, so a container
//! needs nothing but its environment.
//!
//! Invariant: a node that has met another keeps its cluster, whatever token it is given.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use cobble_admin::api::{Applied, Invitation, NewInvitation};
use cobble_cluster::Token;
use toml_edit::DocumentMut;

use crate::{files::write_private, folder::Folder, init::Init, join, memory, serve::Serve};

/// The settings in `cobble.toml` that the flags decide at every start.
const FROM_FLAGS: [&str; 6] = ["zone", "capacity", "listen", "advertise", "s3_listen", "admin_listen"];
/// Those that a token decides.
const FROM_TOKEN: [&str; 3] = ["cluster", "partitions", "join"];
const TOKEN_LIFE: Duration = Duration::from_secs(24 * 3600);
const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    init: Init,
    /// A file with the token for joining. A new node waits until it exists
    #[arg(long, env = "COBBLE_JOIN_FILE", value_name = "FILE", conflicts_with = "join")]
    join_file: Option<PathBuf>,
    /// Found a cluster of this many nodes: write a token for the others to --join-file, and apply the first layout once
    /// they have joined
    #[arg(long, env = "COBBLE_FIRST_NODES", value_name = "N", requires = "join_file")]
    #[arg(value_parser = clap::value_parser!(u32).range(3..))]
    first_nodes: Option<u32>,
    #[command(flatten)]
    serve: Serve,
}

impl Run {
    pub fn run(mut self, folder: &Folder) -> Result<()> {
        memory::keep_lean();
        let has_cluster = folder.exists()? && join::has_met_others(folder, None)?;
        if let (Some(file), None, false) = (&self.join_file, self.first_nodes, has_cluster) {
            ensure!(self.init.partitions.is_none(), "a node that joins takes its cluster's partitions: set none");
            self.init.join = Some(await_token(file)?.to_string());
        }
        self.init.join.take_if(|_| has_cluster);
        if folder.exists()? {
            self.update(folder, !has_cluster && self.init.join.is_some())?;
        } else {
            self.init.create(folder)?;
        }
        if let (Some(file), Some(nodes)) = (self.join_file, self.first_nodes) {
            let mut founder = Founder { folder: folder.clone(), file, nodes, has_invited: false };
            thread::spawn(move || founder.until_there_is_a_layout());
        }
        self.serve.run(folder)
    }

    /// Writes nothing if nothing differs, so that a node starts on a full disk.
    fn update(&self, folder: &Folder, takes_token: bool) -> Result<()> {
        let wanted: DocumentMut = self.init.checked_settings()?.parse()?;
        // This says what is wrong with a file that cannot be parsed.
        folder.settings()?;
        let mut is_changed = false;
        let text = folder.try_settings(|old| {
            let Ok(mut settings) = old.parse::<DocumentMut>() else { return old.into() };
            for &name in FROM_FLAGS.iter().chain(FROM_TOKEN.iter().filter(|_| takes_token)) {
                settings[name] = wanted[name].clone();
            }
            let new = settings.to_string();
            is_changed = new != old;
            new
        })?;
        if is_changed { folder.edit_settings(|_| text) } else { Ok(()) }
    }
}

fn await_token(file: &Path) -> Result<Token> {
    let mut has_said = false;
    loop {
        match fs::read_to_string(file) {
            Ok(text) => return text.trim().parse().with_context(|| format!("correct {}", file.display())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", file.display())),
        }
        if !std::mem::replace(&mut has_said, true) {
            eprintln!("Waiting for {}, with a token from `cobble invite`.", file.display());
        }
        thread::sleep(POLL);
    }
}

/// Takes an operator's first steps, as a client of its own node.
struct Founder {
    folder: Folder,
    file: PathBuf,
    nodes: u32,
    has_invited: bool,
}

impl Founder {
    fn until_there_is_a_layout(&mut self) {
        let mut reported = BTreeSet::new();
        loop {
            thread::sleep(POLL);
            match self.step() {
                Ok(true) => return,
                Err(error) if reported.insert(format!("{error:#}")) => tracing::warn!("no first layout yet: {error:#}"),
                _ => {}
            }
        }
    }

    /// Returns whether there is a layout.
    fn step(&mut self) -> Result<bool> {
        let client = self.folder.client()?;
        // The node is still starting.
        let Ok(status) = client.status() else { return Ok(false) };
        if status.layout_version > 0 {
            // Its token is used up, and would mislead the nodes of a later cluster.
            let _ = fs::remove_file(&self.file);
            return Ok(true);
        }
        let missing = self.nodes.saturating_sub(status.nodes.len() as u32);
        if missing == 0 {
            client.post::<Applied>("layout/apply", &())?;
        } else if !self.has_invited {
            let wanted = NewInvitation { uses: missing, valid_seconds: TOKEN_LIFE.as_secs() };
            write_private(&self.file, &client.post::<Invitation>("invitations", &wanted)?.token)?;
            self.has_invited = true;
        }
        Ok(false)
    }
}
