//! `cobble init`: makes a node's folder. It needs no network; the node joins when it first serves.

use std::{net::SocketAddr, path::Path};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use cobble_cluster::Token;

use crate::{
    folder::{Folder, SERVICE_FOLDER},
    join,
    settings::Settings,
};

const DEFAULT_PARTITIONS: u16 = 4096;

#[derive(clap::Args)]
pub struct Init {
    /// The site that this node is in. Nodes that share a building or an internet connection are one site
    #[arg(long = "zone", env = "COBBLE_ZONE")]
    pub site: String,
    /// How much this node may store, such as 100GB or 4TB. It also sets the node's share of the data. Nothing is
    /// reserved
    #[arg(long, env = "COBBLE_CAPACITY")]
    pub capacity: ByteSize,
    /// The one port between nodes
    #[arg(long, env = "COBBLE_LISTEN", value_name = "IP:PORT", default_value = "0.0.0.0:9002")]
    pub listen: SocketAddr,
    /// How other nodes reach that port, if this machine cannot tell. May be repeated, or be a list with commas
    #[arg(long, env = "COBBLE_ADVERTISE", value_name = "HOST:PORT", value_delimiter = ',')]
    pub advertise: Vec<String>,
    /// Where S3 is served
    #[arg(long, env = "COBBLE_S3", value_name = "IP:PORT", default_value = "0.0.0.0:9000")]
    pub s3: SocketAddr,
    /// Where the dashboard, the admin API, /health and /metrics are served
    #[arg(long, env = "COBBLE_ADMIN", value_name = "IP:PORT", default_value = "127.0.0.1:9001")]
    pub admin: SocketAddr,
    /// A token from `cobble invite`. Without one, this node founds a new cluster. Until a node has joined, `init` may be
    /// run on its folder again
    #[arg(long, env = "COBBLE_JOIN", hide_env_values = true, value_name = "TOKEN")]
    // It is parsed only where it is needed, and not by clap, whose errors quote a value.
    pub join: Option<String>,
    /// How many partitions a new cluster has, for good [default: 4096]
    #[arg(long, env = "COBBLE_PARTITIONS", conflicts_with = "join", value_parser = clap::value_parser!(u16).range(1..))]
    pub partitions: Option<u16>,
}

impl Init {
    pub fn run(self, folder: &Folder) -> Result<()> {
        if self.join.is_some() && folder.exists()? {
            return join::try_again(folder, &self.checked_settings()?);
        }
        self.create(folder)?;
        let free = fs4::available_space(folder.blocks())?;
        if free < self.capacity.0 {
            eprintln!("warning: the disk has only {} free, less than the capacity", ByteSize(free).display().si());
        }
        let role = if self.join.is_some() { "joins its cluster" } else { "founds a cluster" };
        eprintln!("Made node {} in site {}.", folder.key()?.id(), self.site);
        if folder.path() == Path::new(SERVICE_FOLDER) {
            eprintln!("It {role} when you start it: sudo systemctl enable --now cobble");
        } else {
            eprintln!("It {role} when you start it: cobble serve --dir {}", folder.path().display());
        }
        Ok(())
    }

    pub fn create(&self, folder: &Folder) -> Result<()> {
        folder.create(&self.checked_settings()?, self.join.is_some())
    }

    pub fn checked_settings(&self) -> Result<String> {
        ensure!(self.s3 != self.admin, "--s3 and --admin are the same address: give each its own port");
        let token = self.join.as_deref().map(|text| text.trim().parse()).transpose();
        let text = self.settings(token.context("correct --join, or COBBLE_JOIN")?);
        Settings::parse(&text).map(|_| text)
    }

    fn settings(&self, token: Option<Token>) -> String {
        let (cluster, partitions) = match &token {
            Some(token) => (token.cluster, token.partitions),
            None => (rand::random(), self.partitions.unwrap_or(DEFAULT_PARTITIONS)),
        };
        let quoted = |text: String| toml::Value::from(text);
        format!(
            include_str!("cobble.toml"),
            site = quoted(self.site.clone()),
            capacity = quoted(exactly(self.capacity)),
            listen = self.listen,
            advertise = toml::Value::from(self.advertise.clone()),
            s3 = self.s3,
            admin = self.admin,
            cluster = cluster,
            partitions = partitions,
            join = token.map(|token| format!("join = \"{token}\"\n")).unwrap_or_default(),
        )
    }
}

/// The size in the largest unit that does not round it.
fn exactly(size: ByteSize) -> String {
    let units = [("TB", bytesize::TB), ("GB", bytesize::GB), ("GiB", bytesize::GIB), ("MB", bytesize::MB)];
    let (name, unit) = units.into_iter().find(|(_, unit)| size.0.is_multiple_of(*unit)).unwrap_or(("B", 1));
    format!("{}{name}", size.0 / unit)
}
