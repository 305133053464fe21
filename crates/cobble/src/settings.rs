//! What `cobble.toml` holds. A name that this release does not know is an error, so a typo never passes silently.

use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use cobble_cluster::{Origin, Token, Tuning};
use serde::Deserialize;

use crate::cap::Schedule;

const MAX_SITE_NAME: usize = 64;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    #[serde(rename = "zone")]
    pub site: String,
    pub capacity: ByteSize,
    pub host_name: Option<String>,
    pub listen: SocketAddr,
    #[serde(default)]
    pub advertise: Vec<String>,
    /// These two caps keep a part of the line for the household: see `journal/decisions/capping-downloads.md`, and
    /// `journal/decisions/thin-lines.md` for how Cobble gives way without them. They are off since only the household
    /// knows its line, and a cap slows downloads and repair. Set them if the household finds its internet slow.
    #[serde(default)]
    pub site_send_mbit: Schedule,
    #[serde(default)]
    pub site_receive_mbit: Schedule,
    pub s3_listen: SocketAddr,
    pub admin_listen: SocketAddr,
    cluster: String,
    pub partitions: u16,
    join: Option<String>,
    #[serde(default)]
    pub data_disks: Vec<PathBuf>,
    /// The folder with the disks' reports from `smartctl --json`, if not the one that the package fills.
    pub smart_reports: Option<PathBuf>,
    /// With one, a virtual machine that is rolled back counts as a copy. It is off since some hypervisors change the id
    /// at every boot, and each power cut would then look like a rollback. Set it where only a rollback changes it. See
    /// `journal/bugs/bug-25-rolled-back-image.md`.
    pub generation_file: Option<PathBuf>,
    /// With it, the node hears both other replicas after every start, which exposes a disk that lies about its syncs or
    /// a machine that is rolled back whole. It is off since a restart with a site away then stops the partitions that the
    /// two share. Set it on such a machine. See `journal/bugs/bug-72-lying-disk.md`.
    #[serde(default)]
    pub doubt_every_start: bool,
    /// With one, operators are told when something needs a person. How much sooner they then act was not measured. It is
    /// off since only they can name an address, and each of its looks costs 51 kB between sites. Set it in any cluster
    /// that nobody watches. See `journal/decisions/operating.md`.
    pub webhook: Option<String>,
    #[serde(default, deserialize_with = "cobble_cluster::delays::deserialize")]
    pub webhook_delay: Option<Duration>,
    pub threads: Option<NonZeroUsize>,
    #[serde(default)]
    pub s3: cobble_s3::Settings,
    #[serde(default)]
    pub tuning: Tuning,
}

/// The settings that decide whether a node is let in: its token and its site.
pub type WayIn = (Option<String>, String);

impl Settings {
    pub fn way_in(&self) -> WayIn {
        (self.join.clone(), self.site.clone())
    }

    pub fn parse(text: &str) -> Result<Self> {
        // The library's own message quotes the line, which may hold a secret.
        let settings: Self = toml::from_str(text).map_err(|error: toml::de::Error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            anyhow!("line {}: {}", before.matches('\n').count() + 1, error.message())
        })?;
        let plain = |letter: char| letter.is_alphanumeric() || "-_.".contains(letter);
        ensure!(
            (1..=MAX_SITE_NAME).contains(&settings.site.len()) && settings.site.chars().all(plain),
            "a site's name is one word of at most {MAX_SITE_NAME} letters, digits, '-', '_' and '.'"
        );
        ensure!(settings.capacity >= ByteSize::mb(1), "the capacity is under 1MB: give it a unit, as in 100GB or 4TB");
        ensure!(settings.partitions > 0, "a cluster has at least one partition");
        for address in &settings.advertise {
            let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
            ensure!(has_port, "the advertised address {address} has no port: write it as HOST:PORT");
        }
        Ok(settings)
    }

    pub fn origin(&self) -> Result<Origin> {
        let cluster = u64::from_str_radix(&self.cluster, 16)
            .context("`cluster` in cobble.toml is damaged: copy it from another node")?;
        let token = self.join.as_deref().map(str::parse::<Token>).transpose();
        let token = token.context("`join` in cobble.toml is damaged: put a new token from `cobble invite` there")?;
        Ok(Origin { cluster, partitions: self.partitions, token })
    }
}
