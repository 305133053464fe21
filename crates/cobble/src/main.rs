//! The one binary. `init` and `serve` make and run a node, and `rewind` is a member's client of S3. Every other command is a
//! client of a node's admin API.

mod cap;
mod commands;
mod commit_count;
mod dev;
mod disks;
mod encryption;
mod files;
mod folder;
mod former;
mod generation;
mod init;
mod join;
mod last_run;
mod lineage;
mod logging;
mod machine;
mod memory;
mod meta_disk;
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
mod name_service;
mod panics;
mod program;
mod rot;
mod run;
mod runtime;
mod serve;
mod settings;
mod share;
mod spare_files;
mod spare_layout;
mod timed_store;
mod trust_list;

use std::{io, process::ExitCode};

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand, error::ErrorKind};

use crate::{
    commands::{accounts, buckets, health, inspect, keys, layout, name, nodes, reclaim, say, suspensions, upgrade},
    folder::Folder,
};

/// An S3 store for old desktops in many homes
#[derive(Parser)]
#[command(name = "cobble", version = program::VERSION.as_str(), after_help = "To try it on this machine, run `cobble dev`.")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

/// A command, and the node that it is for.
#[derive(clap::Args)]
struct On<T: clap::Args> {
    #[command(flatten)]
    command: T,
    #[command(flatten)]
    folder: Folder,
}

#[derive(Subcommand)]
enum Command {
    /// Run a small cluster on this machine, to try Cobble or to develop against it
    Dev(dev::Dev),
    /// Make a new node, which founds a cluster or joins one
    Init(On<Box<init::Init>>),
    /// Give a new token to a node that has not joined its cluster, or has lost touch with it
    Join(On<Box<join::Join>>),
    /// Run a node in the foreground, until SIGTERM or Ctrl-C
    Serve(On<serve::Serve>),
    /// Do both `init` and `serve`, with settings from the environment, as in a container
    Run(On<Box<run::Run>>),
    /// Say whether the data is safe, and whether it would be if another site failed
    Status(On<health::Status>),
    /// Name what is wrong, and what to do about it
    Doctor(On<health::Doctor>),
    /// Show progress until moves and catch-up have finished
    Wait(On<health::Wait>),
    /// Print a link that signs in to this node's dashboard
    Dashboard(Folder),
    /// Print a token with which Prometheus reads all nodes' metrics at this one, and can do nothing else
    MetricsToken(Folder),
    /// Print a token that lets new nodes join
    Invite(On<nodes::Invite>),
    /// Shut a stolen or lost node out of the cluster
    Expel(On<nodes::Expel>),
    /// Take the cluster back from a stolen node that has expelled or invited nodes, or changed the layout
    Reclaim(On<reclaim::Reclaim>),
    /// Show or change which nodes hold the data
    Layout(On<layout::Layout>),
    /// Add, list and drain this node's disks, with no restart
    Disk(On<commands::disks::Disk>),
    /// Finish an upgrade, once the nodes run the new release
    Upgrade(On<upgrade::Upgrade>),
    /// Vouch for the clocks, after most sites were off for long or had a wrong time
    ConfirmTime(On<health::ConfirmTime>),
    /// Make, find, limit, suspend and delete members' accounts
    Account(On<accounts::Account>),
    /// Make, rotate and revoke their access keys
    Key(On<keys::Key>),
    /// See, limit, share, suspend and delete members' buckets
    Bucket(On<buckets::Bucket>),
    /// Move in from another S3 store, or restore an export
    Import(On<commands::import::Import>),
    /// Back up accounts, settings and buckets to a folder or another S3 store
    Export(On<Box<commands::export::Export>>),
    /// For members: put a bucket or a folder that keeps versions back to a date
    Rewind(commands::rewind::Rewind),
    /// Show what operators and the cluster itself have done, with who and when
    Audit(On<suspensions::Audit>),
    /// Show who has written or deleted objects in the last week, when, and from where
    Changes(On<commands::changes::Changes>),
    /// Show or change what is set for the whole cluster, such as its domain
    Settings(On<name::Settings>),
    /// Try whether a site's contact can be reached
    Contact(On<name::Contact>),
    /// Check where the cluster's name leads, and its delegation
    Name(On<name::Name>),
    /// See and renew the certificates for HTTPS
    Certificate(On<name::Certificate>),
    /// Look at what this node alone holds
    Inspect(On<inspect::Inspect>),
    /// Print this node's id
    Id(Folder),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    fn run(self) -> Result<()> {
        match self {
            Self::Dev(dev) => dev.run(),
            Self::Init(On { command, folder }) => command.run(&folder),
            Self::Join(On { command, folder }) => command.run(&folder),
            Self::Serve(On { command, folder }) => command.run(&folder),
            Self::Run(On { command, folder }) => command.run(&folder),
            Self::Status(On { command, folder }) => command.run(&folder.client()?),
            Self::Doctor(On { command, folder }) => command.run(&folder),
            Self::Wait(On { command, folder }) => command.run(&folder.client()?),
            Self::Dashboard(folder) => say(folder.client()?.dashboard_url()),
            Self::MetricsToken(folder) => say(folder.client()?.metrics_token()),
            Self::Invite(On { command, folder }) => command.run(&folder.client()?),
            Self::Expel(On { command, folder }) => command.run(&folder.client()?),
            Self::Reclaim(On { command, folder }) => command.run(&folder),
            Self::Layout(On { command, folder }) => command.run(&folder.client()?),
            Self::Disk(On { command, folder }) => command.run(&folder.client()?),
            Self::Upgrade(On { command, folder }) => command.run(&folder.client()?),
            Self::ConfirmTime(On { command, folder }) => command.run(&folder.client()?),
            Self::Account(On { command, folder }) => command.run(&folder.client()?),
            Self::Key(On { command, folder }) => command.run(&folder.client()?),
            Self::Bucket(On { command, folder }) => command.run(&folder.client()?),
            Self::Import(On { command, folder }) => command.run(&folder.client()?),
            Self::Export(On { command, folder }) => command.run(&folder),
            Self::Rewind(rewind) => rewind.run(),
            Self::Audit(On { command, folder }) => command.run(&folder.client()?),
            Self::Changes(On { command, folder }) => command.run(&folder.client()?),
            Self::Settings(On { command, folder }) => command.run(&folder.client()?),
            Self::Contact(On { command, folder }) => command.run(&folder.client()?),
            Self::Name(On { command, folder }) => command.run(&folder.client()?),
            Self::Certificate(On { command, folder }) => command.run(&folder.client()?),
            Self::Inspect(On { command, folder }) => command.run(&folder.client()?),
            Self::Id(folder) => say(folder.key()?.id()),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Arguments::command(), "cobble", &mut script);
                say(String::from_utf8(script)?)
            }
        }
    }
}

fn main() -> ExitCode {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    name_service::use_only_what_is_built_in();
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand => {
            error.exit()
        }
        Err(error) => {
            eprintln!("{} (see --help)", one_line(&error.to_string()));
            return ExitCode::from(2);
        }
    };
    match arguments.command.run() {
        Ok(()) => ExitCode::SUCCESS,
        // Whoever reads the output has seen enough, as `head` does.
        Err(error)
            if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) =>
        {
            ExitCode::SUCCESS
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// What the argument parser says is wrong, and its tips, without the usage that follows them.
fn one_line(complaint: &str) -> String {
    let lines = complaint
        .lines()
        .map(str::trim)
        .take_while(|line| !line.starts_with("Usage:") && !line.starts_with("For more"));
    lines.filter(|line| !line.is_empty()).collect::<Vec<_>>().join(" ")
}

#[test]
fn the_arguments_are_well_formed() {
    Arguments::command().debug_assert();
}
