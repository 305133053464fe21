//! `cobble dev`: a cluster of real nodes on this machine, each its own process, made with the operators' own steps.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use cobble_admin::api::{Applied, ConfirmedFolder, Invitation, NewInvitation, NewKey, SecretKey};
use console::style;

use crate::{commands::spinner, files::write_private, folder::Folder, init::Init, lineage, serve::stop_requested};

const SITE_NAMES: [&str; 12] =
    ["lyon", "gent", "porto", "graz", "lund", "cork", "brno", "bari", "tartu", "split", "leeds", "basel"];
/// How long any one step of the start may take. Only a hang comes near it.
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Dev {
    /// Where the cluster keeps its data. Delete it to start afresh
    #[arg(long, default_value = ".dev")]
    dir: PathBuf,
    /// How many sites to start. A cluster that exists grows to this, and never shrinks
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..=100))]
    sites: u16,
    /// How many nodes each site has
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=100))]
    nodes: u16,
    /// The first node's S3 port. The other ports are the next free ones
    #[arg(long, default_value_t = 9000)]
    port: u16,
}

/// A running node. It stops when its standard input closes, so it cannot outlive this process, however that ends.
struct DevNode {
    folder: Folder,
    process: Child,
}

/// Dropping it stops every node, and waits for them.
#[derive(Default)]
struct DevNodes(Vec<DevNode>);

impl Drop for DevNodes {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|node| drop(node.process.stdin.take()));
        self.0.iter_mut().for_each(|node| drop(node.process.wait()));
    }
}

impl Dev {
    pub fn run(self) -> Result<()> {
        fs::create_dir_all(&self.dir).with_context(|| format!("cannot create {}", self.dir.display()))?;
        let lock = fs::File::open(&self.dir)?;
        ensure!(
            lock.try_lock().is_ok(),
            "a cluster already runs from {}: stop it, or choose another --dir",
            self.dir.display()
        );
        let progress = spinner("Starting the nodes");
        let mut nodes = DevNodes::default();
        for folder in self.existing()? {
            nodes.start(folder)?;
        }
        let known = nodes.0.len();
        self.add_missing(&mut nodes)?;

        progress.set_message("Agreeing on a layout");
        let (first, count) = (nodes.0[0].folder.client()?, nodes.0.len());
        nodes.wait_for("join", |_| {
            first.status().is_ok_and(|status| status.nodes.iter().filter(|node| node.up).count() >= count)
        })?;
        if count > known || first.status()?.layout_version == 0 {
            first.post::<Applied>("layout/apply", &())?;
        }
        nodes.wait_for("serve", |folder| {
            let serving = |client: cobble_admin::Client| {
                // All nodes lie in one folder, so a copy of that has no newer replica to wait for.
                if known > 0 && lineage::may_be_backup(&folder.meta()) {
                    let _ = client.post::<ConfirmedFolder>("layout/confirm-folder", &());
                }
                client.is_healthy() && client.status().is_ok_and(|status| status.recovering_partitions == 0)
            };
            folder.client().is_ok_and(serving)
        })?;

        let saved = self.dir.join("key.json");
        if !saved.try_exists()? {
            write_private(
                &saved,
                &serde_json::to_string(
                    &first.post::<SecretKey>("keys", &NewKey { name: "dev".into(), ..NewKey::default() })?,
                )?,
            )?;
        }
        let key = serde_json::from_slice(&fs::read(&saved)?)
            .with_context(|| format!("{} is damaged: delete it", saved.display()))?;
        progress.finish_and_clear();

        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let stop = stop_requested(false)?;
            self.welcome(&nodes, &key)?;
            stop.await;
            println!("\nStopping. The data stays in {}.", self.dir.display());
            Ok(())
        })
    }

    /// The nodes of earlier runs, with the founder first.
    fn existing(&self) -> Result<Vec<Folder>> {
        let mut paths = fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.sort_by_key(|path| (*path != self.node_dir(0, 0), path.clone()));
        let folders = paths.into_iter().map(Folder::new);
        folders.filter_map(|folder| folder.exists().map(|exists| exists.then_some(folder)).transpose()).collect()
    }

    fn add_missing(&self, nodes: &mut DevNodes) -> Result<()> {
        let mut ports = (self.port..u16::MAX).map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port))).filter(is_free);
        let mut next_port = || ports.next().context("no free port is left: try a lower --port");
        for (site, index) in (0..self.sites).flat_map(|site| (0..self.nodes).map(move |index| (site, index))) {
            let folder = Folder::new(self.node_dir(site, index));
            if folder.exists()? {
                continue;
            }
            let invite = |sponsor: &DevNode| {
                let wanted = NewInvitation { uses: 1, valid_seconds: TIMEOUT.as_secs() };
                anyhow::Ok(sponsor.folder.client()?.post::<Invitation>("invitations", &wanted)?.token.parse()?)
            };
            let init = Init {
                site: site_name(site),
                capacity: ByteSize::tb(1),
                s3: next_port()?,
                admin: next_port()?,
                listen: next_port()?,
                advertise: Vec::new(),
                join: nodes.0.first().map(invite).transpose()?,
                partitions: None,
            };
            init.create(&folder)?;
            nodes.start(folder)?;
        }
        Ok(())
    }

    fn node_dir(&self, site: u16, index: u16) -> PathBuf {
        self.dir.join(format!("{}-{}", site_name(site), index + 1))
    }

    fn welcome(&self, nodes: &DevNodes, key: &SecretKey) -> Result<()> {
        println!("{} {} nodes, each its own process:\n", style("Cobble is running.").green().bold(), nodes.0.len());
        for DevNode { folder, process } in &nodes.0 {
            println!(
                "  {:<24} http://{}  (pid {})",
                folder.path().display(),
                folder.settings()?.s3_listen,
                process.id()
            );
        }
        let first = &nodes.0[0].folder;
        let aws = format!("aws --endpoint-url http://{}", first.settings()?.s3_listen);
        println!("\nPaste this into another terminal. It needs the AWS CLI (apt install awscli):\n");
        println!(
            "  export AWS_ACCESS_KEY_ID={} AWS_SECRET_ACCESS_KEY={} AWS_DEFAULT_REGION=us-east-1",
            key.access_key_id, key.secret_access_key
        );
        println!("  {aws} s3 mb s3://photos");
        println!("  {aws} s3 cp /etc/os-release s3://photos/hello.txt");
        println!("  {aws} s3 ls s3://photos");
        println!("\nDashboard: {}", first.client()?.dashboard_url());
        println!("Kill a site's process to see the others carry on. Ctrl-C stops them all.");
        Ok(())
    }
}

impl DevNodes {
    fn start(&mut self, folder: Folder) -> Result<()> {
        let log = fs::File::options().create(true).append(true).open(log_path(folder.path()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["serve", "--supervised", "--dir"]).arg(folder.path());
        let process = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn()?;
        let mut node = DevNode { folder, process };
        let listening = node.wait_for("start", |folder| folder.client().is_ok_and(|client| client.status().is_ok()));
        self.0.push(node);
        listening
    }

    fn wait_for(&mut self, step: &str, done: impl Fn(&Folder) -> bool) -> Result<()> {
        self.0.iter_mut().try_for_each(|node| node.wait_for(step, &done))
    }
}

impl DevNode {
    fn wait_for(&mut self, step: &str, done: impl Fn(&Folder) -> bool) -> Result<()> {
        let (start, log) = (Instant::now(), log_path(self.folder.path()));
        loop {
            let finished = done(&self.folder);
            if self.process.try_wait()?.is_some() {
                let last_words = fs::read_to_string(&log)?.lines().last().unwrap_or_default().to_owned();
                bail!("{} stopped: {last_words}", self.folder.path().display());
            }
            if finished {
                return Ok(());
            }
            ensure!(
                start.elapsed() < TIMEOUT,
                "{} did not {step}: see {}",
                self.folder.path().display(),
                log.display()
            );
            thread::sleep(POLL);
        }
    }
}

fn site_name(site: u16) -> String {
    SITE_NAMES.get(usize::from(site)).map_or_else(|| format!("site{}", site + 1), |name| (*name).to_owned())
}

fn log_path(node_dir: &Path) -> PathBuf {
    node_dir.with_extension("log")
}

fn is_free(address: &SocketAddr) -> bool {
    TcpListener::bind(address).is_ok() && std::net::UdpSocket::bind(address).is_ok()
}
