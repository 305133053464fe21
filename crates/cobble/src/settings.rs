//! What `cobble.toml` holds. A name that this release does not know is an error, so a typo never passes silently.

use std::{
    net::SocketAddr,
    num::{NonZeroU16, NonZeroUsize},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use cobble_admin::Webhook;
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
            ensure!(
                is_host_and_port(address),
                "the advertised address {address} is not a host and a port: write it as HOST:PORT, or as [IPV6]:PORT"
            );
        }
        for path in settings.data_disks.iter().chain(&settings.smart_reports).chain(&settings.generation_file) {
            let path = path.to_string_lossy();
            ensure!(
                !path.starts_with(['~', '$']),
                "no shell expands {path} here: write the whole path, or ./{path} for a folder inside the node's own"
            );
        }
        // The message leaves out the address, which usually holds a secret.
        let can_be_called = settings.webhook.as_deref().is_none_or(Webhook::can_call);
        ensure!(can_be_called, "`webhook` is not a URL: write it as https://HOST/PATH, or leave it out");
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

fn is_host_and_port(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_name = host.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.".contains(letter))
        && host.contains(|letter: char| letter.is_ascii_alphabetic());
    (is_name || address.parse::<SocketAddr>().is_ok()) && port.parse::<NonZeroU16>().is_ok()
}

#[test]
fn slips_in_addresses_and_paths_are_refused() {
    let with = |line: &str| {
        let ports = "listen = '[::]:1'\ns3_listen = '[::]:2'\nadmin_listen = '[::]:3'";
        let text = format!("zone = 'lyon'\ncapacity = '1GB'\ncluster = '1'\npartitions = 8\n{ports}\n{line}");
        Settings::parse(&text).err().map(|error| error.to_string()).unwrap_or_default()
    };
    for (line, advice) in [
        ("advertise = ['192.0.2.1']", "HOST:PORT"),
        ("advertise = ['2001:db8::1']", "HOST:PORT"),
        ("advertise = ['udp://lyon.example.org:3900']", "HOST:PORT"),
        ("advertise = ['192.0.2.300:3900']", "HOST:PORT"),
        ("advertise = [':3900']", "HOST:PORT"),
        ("advertise = ['lyon.example.org:0']", "HOST:PORT"),
        ("data_disks = ['/mnt/first', '~/second']", "whole path"),
        ("data_disks = ['$HOME/second']", "whole path"),
        ("generation_file = '~ada/id'", "whole path"),
        ("webhook = 'chat.example.org/secret'", "https://HOST"),
        ("webhook = 'chat.example.org:443'", "https://HOST"),
        ("webhook = 'htps://chat.example.org/secret'", "https://HOST"),
    ] {
        assert!(with(line).contains(advice) && !with(line).contains("secret"), "{line}: {}", with(line));
    }
    for line in [
        "advertise = ['192.0.2.1:3900', '[2001:db8::1]:3900', 'lyon.example.org.:3900', 'attic:3900']",
        "data_disks = ['/mnt/~second', 'third', './~/second']",
        "webhook = 'http://127.0.0.1:8080/hook?token=1'",
    ] {
        assert_eq!(with(line), "");
    }
}
