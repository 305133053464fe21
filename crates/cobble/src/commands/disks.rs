//! The disks of one running node.

use std::{path::PathBuf, thread, time::Duration};

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use cobble_admin::{
    Client,
    api::{BlockDisk, BlockDiskState, Drain, NewDisk},
    words::size,
};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use super::{Output, say, table};

const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Disk {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show this node's folders for blocks
    List(Output),
    /// Use a folder on another disk too, or call off its drain
    Add {
        #[arg(id = "FOLDER")]
        folder: PathBuf,
        /// How much the whole node may store from now on, such as 8TB
        #[arg(long)]
        capacity: Option<ByteSize>,
    },
    /// Move a disk's blocks to this node's other disks, and stop using it. That goes on if the command is interrupted
    Drain {
        #[arg(id = "FOLDER")]
        folder: PathBuf,
        /// Stop using it at once, as for a dead disk. What is still on it is fetched from other sites
        #[arg(long)]
        force: bool,
    },
}

impl Disk {
    pub fn run(self, client: &Client) -> Result<()> {
        match self.action {
            Action::List(output) => output.print(&client.get("disks")?, |disks: &Vec<BlockDisk>| {
                table(["FOLDER", "USED", "FREE", "STATE"], disks.iter().map(row))
            }),
            Action::Add { folder, capacity } => {
                let disk = NewDisk { path: whole(folder)?, capacity: capacity.map(|it| it.as_u64()) };
                let path: String = client.post("disks", &disk)?;
                let next = match disk.capacity {
                    Some(bytes) => format!("Run `cobble layout apply` to give it the share of {}.", size(bytes)),
                    None => "Its capacity is as before: --capacity changes that.".into(),
                };
                say(format!("The node now uses {path}. {next}"))
            }
            Action::Drain { folder, force } => {
                follow_drain(client, &client.post::<String>("disks/drain", &Drain { path: whole(folder)?, force })?)
            }
        }
    }
}

fn whole(folder: PathBuf) -> Result<String> {
    Ok(std::path::absolute(folder)?.to_str().context("the folder's name must be UTF-8")?.into())
}

fn row(BlockDisk { disk, state, stuck }: &BlockDisk) -> [String; 4] {
    let state = match (stuck, &disk.problem, state) {
        (Some(why), ..) => format!("draining, but {why}"),
        (_, Some(why), _) => format!("set aside: {why}"),
        (.., BlockDiskState::InUse) => "in use".into(),
        (.., BlockDiskState::Draining) => "draining".into(),
        (.., BlockDiskState::Drained) => "drained".into(),
    };
    [disk.path.clone(), size(disk.used), size(disk.free), state]
}

fn follow_drain(client: &Client, path: &str) -> Result<()> {
    let look =
        ProgressStyle::with_template("{bar:40.blue} {percent}%  {decimal_bytes} of {decimal_total_bytes}, {eta} left")?;
    let (bar, mut most) = (ProgressBar::no_length().with_style(look).with_finish(ProgressFinish::AndClear), 0);
    loop {
        match client.get::<Vec<BlockDisk>>("disks")?.into_iter().find(|it| it.disk.path == path) {
            None => break,
            Some(BlockDisk { stuck: Some(why), .. }) => {
                bail!(
                    "{path} cannot be emptied, since {why}: try again, or add --force to fetch the rest from other sites"
                )
            }
            Some(BlockDisk { state: BlockDiskState::InUse, .. }) => bail!("the drain was called off: run this again"),
            Some(BlockDisk { state: BlockDiskState::Drained, .. }) => {
                drop(bar);
                return say(format!("{path} is empty and takes no more blocks. The node still needs its folder."));
            }
            Some(BlockDisk { disk, .. }) => {
                most = disk.used.max(most);
                bar.set_length(most);
                bar.set_position(most - disk.used);
            }
        }
        thread::sleep(POLL);
    }
    drop(bar);
    say(format!("The node no longer uses {path}, so that disk can be taken out."))
}
